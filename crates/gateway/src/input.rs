//! Passes the items of a stream's requests to its segmenter, and the resulting parts to its spool.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use livetier_cmaf::InitSection;

use crate::{
    buffer::attach_permits,
    clock::{get_time, get_time_us},
    definition,
    health::{Failure, FailureReason},
    paths,
    receipt::Receipt,
    segmenter::{Environment, Part, RequestKey, Segmenter},
    spool::{Spool, SpooledPart},
    stream::{ABANDONED_US, Stream, StreamState},
};

pub(crate) const MAX_TRACKS: usize = 64;
/// How long a segment waits for an initialization section that is on another connection.
const INIT_TIMEOUT_US: i64 = 2_000_000;
/// The resolution of the segmenter's timeouts.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The latest upload of a track's initialization section.
pub(crate) struct InitUpload {
    track: String,
    path: String,
    /// Why the section is unusable.
    failure: Option<Failure>,
}

impl Stream {
    /// Parses a section that was uploaded to `path`. A failure is kept for the track's segments.
    pub fn parse_init(
        &self,
        track: &str,
        path: &str,
        bytes: &[u8],
    ) -> Result<InitSection, Failure> {
        let result = InitSection::parse(bytes).map_err(Failure::from);
        let uploads = &mut self.state.lock().init_uploads;
        uploads.retain(|upload| upload.track != track);
        uploads.truncate(MAX_TRACKS);
        uploads.push_front(InitUpload {
            track: track.into(),
            path: path.into(),
            failure: result.as_ref().err().cloned(),
        });
        result
    }

    /// Opens a request that starts with `init`.
    pub fn open_init_request(
        self: &Arc<Self>,
        track: &str,
        init: InitSection,
    ) -> Result<RequestKey, Failure> {
        let state = &mut *self.state.lock();
        if state.segmenter.get_init(track).is_none()
            && state.segmenter.list_tracks().count() >= MAX_TRACKS
        {
            let Some(abandoned) = state
                .segmenter
                .remove_idle_track(get_time_us() - ABANDONED_US)
            else {
                return Err(FailureReason::InvalidInput
                    .with_message(format!("a stream can have at most {MAX_TRACKS} tracks")));
            };
            state.checkpoints.remove_track(&self.directory, &abandoned);
        }
        self.changed.notify_waiters();
        Ok(self.run_segmenter(state, |segmenter, environment| {
            segmenter.open_init_request(track, init, environment)
        }))
    }

    /// Opens a request for the track of the segment at `path`, if there is such a track.
    pub fn open_segment_request(&self, path: &str) -> Option<RequestKey> {
        let state = &mut *self.state.lock();
        let init_path = find_upload(&state.init_uploads, &paths::derive_init_track(path))
            .map(|upload| &*upload.path);
        let mut tracks = paths::list_segment_tracks(path, init_path).into_iter();
        tracks.find_map(|(track, number)| state.segmenter.open_request(&track, number))
    }

    /// Waits for the section of the segment at `path`, and opens its request.
    pub async fn wait_for_track(&self, path: &str) -> Result<RequestKey, Failure> {
        let deadline_us = get_time().running_us + INIT_TIMEOUT_US;
        while get_time().running_us < deadline_us {
            let changed = self.changed.notified();
            if let Some(key) = self.open_segment_request(path) {
                return Ok(key);
            }
            tokio::time::timeout(POLL_INTERVAL, changed).await.ok();
        }
        Err(self.describe_missing_init(path))
    }

    /// Returns the verdict on the request's next fragment.
    pub async fn submit_fragment(
        self: &Arc<Self>,
        key: &RequestKey,
        bytes: Bytes,
        receipt: Receipt,
    ) -> Result<Receipt, Failure> {
        let mut fragment = Some((bytes, receipt));
        loop {
            let changed = self.changed.notified();
            let verdict = self.update_segmenter(|segmenter, environment| {
                if let Some((bytes, receipt)) = fragment.take() {
                    segmenter.submit_fragment(key, bytes, receipt, environment);
                }
                segmenter.poll_verdict(key, environment)
            });
            if let Some(verdict) = verdict {
                self.changed.notify_waiters();
                return verdict;
            }
            tokio::time::timeout(POLL_INTERVAL, changed).await.ok();
        }
    }

    /// Returns once the queued parts of a fragment are acknowledged or synced to disk.
    pub async fn confirm_fragment(self: &Arc<Self>, receipt: &Receipt) -> Result<(), Failure> {
        let parts = receipt.list_unconfirmed_parts().into_iter();
        try_join_all(parts.map(|part| self.confirm_part(part))).await?;
        Ok(())
    }

    /// Checks the section of `track`. A track that the stream lacks can be added with its first fragment.
    pub fn check_init(&self, track: &str, init: &InitSection) -> Result<(), Failure> {
        let state = self.state.lock();
        match state.spool.get_status() {
            Some(status) if !status.ended && definition::find_track(status, track).is_none() => {
                Ok(())
            }
            _ => check_media(&state.spool, track, Some(init), 0),
        }
    }

    /// Checks that the stream can take the run of `track`, which may have been accepted before the
    /// origins had described the stream.
    pub fn check_accepted_run(&self, track: &str) -> Result<(), Failure> {
        let state = self.state.lock();
        let status = state.spool.get_status();
        if status.is_none() && !state.has_lookup_result {
            return Err(FailureReason::UnknownDefinition.with_message(format!(
                "the media of track {track:?} is spooled, but no origin has answered yet whether the stream can take it"
            )));
        }
        let description = status.and_then(|status| definition::find_track(status, track));
        let Some((description, init)) = description.zip(state.segmenter.get_run_init(track)) else {
            return Ok(());
        };
        definition::check_codec(track, init, &description.codecs)
            .map_err(|error| FailureReason::Incompatible.with_message(error))
    }

    /// Checks that the stream has `track` and has not ended, by its latest known status.
    pub fn check_track(&self, track: &str) -> Result<(), Failure> {
        check_media(&self.state.lock().spool, track, None, 0)
    }

    /// Runs `update`, and queues the parts that it has finished.
    pub fn update_segmenter<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut Segmenter, Environment) -> T,
    ) -> T {
        self.run_segmenter(&mut self.state.lock(), update)
    }

    fn run_segmenter<T>(
        self: &Arc<Self>,
        state: &mut StreamState,
        update: impl FnOnce(&mut Segmenter, Environment) -> T,
    ) -> T {
        let (spool, config) = (&state.spool, self.services.context.config());
        let environment = Environment {
            now: get_time(),
            reorder_timeout_us: i64::from(config.gateway.reorder_timeout_ms) * 1000,
            check_media: &|track, init, duration_us| {
                check_media(spool, track, Some(init), duration_us)
            },
        };
        let result = update(&mut state.segmenter, environment);
        for part in state.segmenter.take_parts() {
            self.queue_part(state, part);
        }
        result
    }

    fn queue_part(
        self: &Arc<Self>,
        state: &mut StreamState,
        Part {
            info,
            bytes,
            receipts,
        }: Part,
    ) {
        let final_count = receipts.len() - usize::from(!info.source.ends_with_fragment);
        let unfinished = receipts.get(final_count);
        let bytes = attach_permits(
            bytes,
            receipts.iter().filter_map(Receipt::get_permit).collect(),
        );
        let part = state.spool.push_part(info, bytes);
        for receipt in &receipts {
            receipt.add_part(&part, Some(receipt) != unfinished);
        }
        self.changed.notify_waiters();
        let stream = self.clone();
        self.services.writes.spawn(async move {
            match stream.confirm_part(part.clone()).await {
                Ok(()) => receipts
                    .iter()
                    .for_each(|receipt| receipt.record_durable_part(&part)),
                Err(failure) => stream.report_failure(failure.reason, failure),
            }
        });
    }

    async fn confirm_part(self: &Arc<Self>, part: Arc<SpooledPart>) -> Result<(), Failure> {
        part.clone().make_durable().await?;
        if self.state.lock().checkpoints.record_part(part.info()) {
            self.spawn_checkpoint_write(&part.info().track);
        }
        Ok(())
    }

    fn describe_missing_init(&self, path: &str) -> Failure {
        let (state, track) = (self.state.lock(), paths::derive_segment_track(path));
        let mut failures = state
            .init_uploads
            .iter()
            .filter_map(|upload| Some((upload, upload.failure.as_ref()?)));
        let own_failure = failures.clone().find(|(upload, _)| upload.track == track);
        if let Some((upload, failure)) =
            own_failure.or(failures.next().filter(|_| state.get_idle_us().is_none()))
        {
            return failure
                .reason
                .with_message(format!("{failure}, in {}", upload.path));
        }
        let unused_tracks = state.segmenter.list_unused_tracks();
        let remedy = if unused_tracks.is_empty() {
            "restart the encoder so that it sends one".into()
        } else {
            format!(
                "the tracks {unused_tracks:?} have one and no media; name the files like TRACK/init.mp4 and TRACK/1.m4s"
            )
        };
        FailureReason::MissingInit.with_message(format!(
            "track {track:?} has no initialization section; {remedy}"
        ))
    }
}

fn find_upload<'a>(uploads: &'a VecDeque<InitUpload>, track: &str) -> Option<&'a InitUpload> {
    uploads.iter().find(|upload| upload.track == track)
}

/// A stream that does not exist yet will get the codec of each track's oldest spooled part.
fn check_media(
    spool: &Spool,
    track: &str,
    init: Option<&InitSection>,
    duration_us: i64,
) -> Result<(), Failure> {
    let result = match spool.get_status() {
        Some(status) => definition::check_media(status, track, init, duration_us),
        None => {
            let head = spool.list_parts(track).next();
            let spooled = head.and_then(|part| InitSection::parse(part.info().init.as_ref()?).ok());
            init.zip(spooled).map_or(Ok(()), |(init, spooled)| {
                definition::check_codec(track, init, &spooled.codecs)
            })
        }
    };
    result.map_err(|error| FailureReason::Incompatible.with_message(error))
}
