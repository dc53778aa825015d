//! Uploads a stream's spooled parts: in order within a track, and all tracks concurrently.

use std::{collections::HashMap, io, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use livetier_publisher::{
    IngestError,
    api::{ConflictReason, PartUpload, StreamStatus},
};
use tokio::time::Instant;

use crate::{
    acquisition::{Acquisition, POLL_INTERVAL, PeriodMapping, fetch_status},
    clock::get_time_us,
    definition,
    health::FailureReason,
    pacing::{BatchSizer, Pacer},
    segmenter::PartInfo,
    spool::SpooledPart,
    stream::Stream,
};

/// A track that has begun a later period while the others continue this one for so long has
/// restarted alone, and has stopped again before the segmenter could merge it.
const MAX_PERIOD_OVERLAP_US: i64 = 10_000_000;
/// A track has no more parts in a period once its next one is overdue by this much.
const TRACK_IDLE_MARGIN_US: i64 = 600_000;
/// A larger body is among the first that an origin refuses when it is short of memory.
const MAX_BATCH_BYTES: usize = 2 << 20;
/// A batch of this size is acknowledged about as fast as one part, so its duration is not limited.
const SMALL_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_PARTS: usize = 256;

/// Publishes one period after another. `stored` is the period that was open before a restart.
pub(crate) async fn forward_stream(stream: Arc<Stream>, stored: Option<PeriodMapping>) {
    let mut acquisition = Acquisition::default();
    let mut resumed = resume_period(&stream, stored).await;
    loop {
        let (mapping, status) = match resumed.take() {
            Some(period) => period,
            None => acquisition.acquire_period(&stream).await,
        };
        let mut forwarder = PeriodForwarder {
            stream: &stream,
            mapping,
            status,
            tracks: HashMap::new(),
            pacer: Pacer::default(),
            newest_arrival_us: None,
            end_date_us: 0,
        };
        let end = forwarder.forward_parts().await;
        acquisition.min_period = forwarder.mapping.period + u64::from(end == PeriodEnd::Complete);
        acquisition.end_date_us = acquisition.end_date_us.max(forwarder.end_date_us);
        acquisition.init_hashes = forwarder.mapping.init_hashes.clone();
        if end == PeriodEnd::Superseded {
            resumed = resume_period(&stream, Some(forwarder.mapping)).await;
            if resumed.is_none() {
                acquisition.enter_standby(&stream);
            }
        }
    }
}

/// Fetches the stream's status, and returns it with `mapping` if that still names the writer.
async fn resume_period(
    stream: &Stream,
    mapping: Option<PeriodMapping>,
) -> Option<(PeriodMapping, StreamStatus)> {
    let period = mapping.zip(fetch_status(stream).await);
    period.filter(|(mapping, status)| status.writer.as_ref() == Some(&mapping.writer))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PeriodEnd {
    /// Every track has finished the period, and a later one waits.
    Complete,
    /// A part could not be published, so the period's remainder needs a discontinuity.
    Interrupted,
    /// Another writer may have taken over.
    Superseded,
}

struct PeriodForwarder<'a> {
    stream: &'a Stream,
    mapping: PeriodMapping,
    status: StreamStatus,
    tracks: HashMap<String, TrackProgress>,
    pacer: Pacer,
    /// The latest arrival time and end date among the acknowledged parts.
    newest_arrival_us: Option<i64>,
    end_date_us: i64,
}

#[derive(Default)]
struct TrackProgress {
    upload_started_at: Option<Instant>,
    batch_sizer: BatchSizer,
    retry_time: Option<Instant>,
    /// The track has missed segments, and waits until the origin has padded it with gaps.
    is_rejoining: bool,
    sent_init: Option<Bytes>,
    /// The rest of this segment is discarded.
    skipped_segment: Option<i64>,
    /// A batch of this segment has failed, so each of its parts gets a reply of its own.
    unbatched_segment: Option<i64>,
    /// Media time that earlier parts could not declare because of the part target.
    excess_us: i64,
}

/// Consecutive parts of one segment.
type Batch = Vec<Arc<SpooledPart>>;

enum UploadError {
    Spool(io::Error),
    Origin(IngestError),
}

impl<'a> PeriodForwarder<'a> {
    async fn forward_parts(&mut self) -> PeriodEnd {
        let mut uploads = FuturesUnordered::new();
        let mut end = None;
        loop {
            let changed = self.stream.changed.notified();
            end = end.or_else(|| self.discard_unusable_parts());
            match end {
                Some(end) if uploads.is_empty() => return end,
                Some(_) => {}
                None if uploads.is_empty() && self.is_complete() => return PeriodEnd::Complete,
                None => {
                    let heads: Vec<_> = self
                        .stream
                        .state
                        .lock()
                        .spool
                        .list_heads()
                        .cloned()
                        .collect();
                    uploads.extend(heads.into_iter().filter_map(|part| self.start_upload(part)));
                }
            }
            let has_parts = self.stream.state.lock().spool.count_parts() > 0;
            tokio::select! {
                Some((batch, result)) = uploads.next() => end = self.finish_batch(&batch, result).or(end),
                () = changed => {}
                () = tokio::time::sleep(POLL_INTERVAL), if has_parts => {}
            }
        }
    }

    fn discard_unusable_parts(&mut self) -> Option<PeriodEnd> {
        let mut end = None;
        self.stream.discard_parts(|part| {
            if part.period > self.mapping.period {
                return self.has_restarted_alone(part);
            }
            if self.is_skipped(part) {
                return true;
            }
            let Err(error) = definition::check_part(&self.status, part) else {
                return false;
            };
            self.stream
                .report_failure(FailureReason::Incompatible, error);
            let track = self.tracks.entry(part.track.clone()).or_default();
            track.skipped_segment = Some(part.segment);
            end = end.or(track.sent_init.is_some().then_some(PeriodEnd::Interrupted));
            true
        });
        end
    }

    fn is_skipped(&self, part: &PartInfo) -> bool {
        (part.period, part.segment) < (self.mapping.period, self.mapping.first_segment)
            || self
                .tracks
                .get(&part.track)
                .is_some_and(|track| track.skipped_segment == Some(part.segment))
    }

    fn has_restarted_alone(&self, part: &PartInfo) -> bool {
        self.newest_arrival_us
            .is_some_and(|time_us| time_us - part.received_at_us > MAX_PERIOD_OVERLAP_US)
    }

    fn is_complete(&self) -> bool {
        let state = self.stream.state.lock();
        let heads = state.spool.list_heads().map(|part| part.info());
        let idle_before_us =
            get_time_us() - self.status.definition.part_target_us() - TRACK_IDLE_MARGIN_US;
        let has_finished = |(name, updated_at_us): (&str, i64)| match heads
            .clone()
            .find(|part| part.track == name)
        {
            Some(part) => {
                part.period > self.mapping.period
                    || self
                        .tracks
                        .get(name)
                        .is_some_and(|track| track.is_rejoining)
            }
            None => updated_at_us < idle_before_us,
        };
        heads.clone().any(|part| part.period > self.mapping.period)
            && state.segmenter.list_tracks().all(has_finished)
    }

    fn start_upload(
        &mut self,
        part: Arc<SpooledPart>,
    ) -> Option<impl Future<Output = (Batch, Result<(), UploadError>)> + use<'a>> {
        let (info, stream) = (part.info(), self.stream);
        // The part may have arrived after `discard_unusable_parts`.
        if info.period != self.mapping.period
            || self.is_skipped(info)
            || !self.pacer.is_due(info, get_time_us())
            || definition::check_part(&self.status, info).is_err()
        {
            return None;
        }
        let track = self.tracks.entry(info.track.clone()).or_default();
        if track.upload_started_at.is_some()
            || track.retry_time.is_some_and(|time| time > Instant::now())
        {
            return None;
        }
        track.upload_started_at = Some(Instant::now());
        let init = info.init.clone().filter(|_| info.init != track.sent_init);
        let mut excess_us = track.excess_us;
        let mut batch = vec![part.clone()];
        if track.unbatched_segment != Some(info.segment) {
            let max_duration_us = track.batch_sizer.get_batch_duration_us();
            batch.extend(self.list_successors(&part, max_duration_us));
        }
        let uploads = batch.iter().map(|part| {
            let upload = self.describe_upload(part.info(), excess_us);
            excess_us += part.info().duration_us - i64::from(upload.duration_us);
            upload
        });
        let uploads = uploads.collect();
        Some(async move {
            let result = upload_parts(stream, &batch, init, uploads).await;
            (batch, result)
        })
    }

    /// Returns the queued parts that can share a commit with `head`. With one part for each commit,
    /// a track would fall behind for as long as a commit takes longer than a part lasts.
    fn list_successors(&self, head: &Arc<SpooledPart>, max_duration_us: i64) -> Batch {
        let state = self.stream.state.lock();
        let queue = state
            .spool
            .list_queues()
            .find(|queue| Arc::ptr_eq(&queue[0], head));
        let (mut total_bytes, mut total_us) = (head.header.length, head.info().duration_us);
        let can_join = |part: &&Arc<SpooledPart>| {
            let (info, first) = (part.info(), head.info());
            total_bytes += part.header.length;
            total_us += info.duration_us;
            total_bytes <= MAX_BATCH_BYTES
                && (total_us <= max_duration_us || total_bytes <= SMALL_BATCH_BYTES)
                && (info.period, info.segment) == (first.period, first.segment)
                && definition::check_part(&self.status, info).is_ok()
        };
        let successors = queue.into_iter().flatten().take(MAX_BATCH_PARTS).skip(1);
        successors.take_while(can_join).cloned().collect()
    }

    /// The bytes of the result are only those that precede the fragment.
    fn describe_upload(&self, info: &PartInfo, excess_us: i64) -> PartUpload {
        let segment_offset = info.segment.abs_diff(self.mapping.first_segment);
        let starts_period = segment_offset == 0 && info.part == 0;
        // A player that follows preload hints gets this part before any playlist has named the new
        // section, and Shaka then fails to decode it. So the part carries a copy of the section.
        let prefix = info
            .init
            .clone()
            .filter(|_| starts_period && self.mapping.has_new_init(&info.track));
        PartUpload {
            stream: self.stream.name.clone(),
            track: info.track.clone(),
            msn: self.mapping.first_msn.saturating_add(segment_offset),
            part: info.part,
            duration_us: (info.duration_us + excess_us).min(self.status.definition.part_target_us())
                as u32,
            independent: info.independent,
            writer: Some(self.mapping.writer.clone()),
            date_us: starts_period.then_some(self.mapping.date_us),
            decode_time_us: Some(info.start_us.max(0) as u64),
            last: info.last,
            bytes: prefix.unwrap_or_default(),
        }
    }

    fn finish_batch(
        &mut self,
        batch: &Batch,
        result: Result<(), UploadError>,
    ) -> Option<PeriodEnd> {
        let first = batch[0].info();
        let track = self.tracks.entry(first.track.clone()).or_default();
        track.is_rejoining = false;
        if let Some(started_at) = track.upload_started_at.take().filter(|_| result.is_ok()) {
            track
                .batch_sizer
                .record_upload(started_at.elapsed().as_micros() as i64);
        }
        match result {
            Ok(()) => batch.iter().fold(None, |end, part| {
                self.handle_acknowledgement(part.info()).or(end)
            }),
            Err(error) if batch.len() == 1 => self.handle_error(first, error),
            Err(_) => {
                track.unbatched_segment = Some(first.segment);
                None
            }
        }
    }

    fn handle_error(&mut self, part: &PartInfo, error: UploadError) -> Option<PeriodEnd> {
        let track = self.tracks.entry(part.track.clone()).or_default();
        let error = match error {
            UploadError::Origin(error) => error,
            UploadError::Spool(error) => {
                self.stream.report_failure(
                    FailureReason::Storage,
                    format!("cannot read a spooled part: {error}"),
                );
                self.stream.discard_parts(|head| head == part);
                return Some(PeriodEnd::Interrupted);
            }
        };
        let conflict = match error {
            IngestError::Conflict { reason, .. } => Some(reason),
            _ => None,
        };
        match conflict {
            Some(ConflictReason::OtherWriter) => return Some(PeriodEnd::Superseded),
            // This gateway's previous process may have declared another duration for the part.
            Some(ConflictReason::OtherValue) => {
                self.stream.discard_parts(|head| head == part);
                return Some(PeriodEnd::Superseded);
            }
            Some(ConflictReason::PositionAhead) if part.part == 0 => {
                (track.is_rejoining, track.retry_time) =
                    (true, Some(Instant::now() + POLL_INTERVAL));
                return None;
            }
            _ => self
                .stream
                .services
                .report_origin_error(&self.stream.name, &error),
        }
        // A track whose part 0 was discarded must not interrupt the other tracks.
        let lacks_segment_start =
            matches!(conflict, Some(ConflictReason::PositionAhead)) && track.sent_init.is_none();
        if lacks_segment_start || matches!(conflict, Some(ConflictReason::PositionPassed)) {
            track.skipped_segment = Some(part.segment);
        } else if matches!(
            error,
            IngestError::Unavailable(_) | IngestError::Rejected { status: 401, .. }
        ) {
            track.retry_time = Some(Instant::now() + POLL_INTERVAL);
        } else {
            // After a deletion, the part can start the new stream.
            if !matches!(error, IngestError::Rejected { status: 404, .. }) {
                self.stream.discard_parts(|head| head == part);
            }
            return Some(PeriodEnd::Interrupted);
        }
        None
    }

    fn handle_acknowledgement(&mut self, part: &PartInfo) -> Option<PeriodEnd> {
        self.stream
            .state
            .lock()
            .spool
            .remove_while(|head| head == part);
        self.stream
            .services
            .health
            .report_acknowledgement(&self.stream.name);
        if part.part == 0 && !part.independent {
            let message = format!(
                "track {:?} has no key frame at the start of a segment; set its key frame interval (-g in ffmpeg) to {} ms",
                part.track,
                definition::get_durations(&self.status).nominal_us / 1000
            );
            self.stream
                .report_failure(FailureReason::MissingKeyFrame, message);
        }
        self.pacer.record_acknowledgement(part, get_time_us());
        self.newest_arrival_us = self.newest_arrival_us.max(Some(part.received_at_us));
        let end_date_us =
            self.mapping.date_us + part.start_us + part.duration_us - self.mapping.start_us;
        self.end_date_us = self.end_date_us.max(end_date_us);

        let (track, target_us) = (
            self.tracks.get_mut(&part.track)?,
            self.status.definition.part_target_us(),
        );
        track.sent_init = part.init.clone().or(track.sent_init.take());
        track.excess_us = (track.excess_us + part.duration_us - target_us).max(0);
        if track.excess_us <= target_us {
            return None;
        }
        let message = format!(
            "the fragments of track {:?} keep exceeding the stream's part target of {target_us} µs",
            part.track
        );
        self.stream
            .report_failure(FailureReason::Incompatible, message);
        Some(PeriodEnd::Interrupted)
    }
}

/// Appends the bytes of each part of `batch` to those of its upload, and sends them after `init`.
async fn upload_parts(
    stream: &Stream,
    batch: &Batch,
    init: Option<Bytes>,
    mut uploads: Vec<PartUpload>,
) -> Result<(), UploadError> {
    let client = &stream.services.client;
    for (part, upload) in batch.iter().zip(&mut uploads) {
        let bytes = part.read_bytes().await.map_err(UploadError::Spool)?;
        upload.bytes = if upload.bytes.is_empty() {
            bytes
        } else {
            [&upload.bytes[..], &bytes].concat().into()
        };
    }
    if let Some(init) = init {
        client
            .put_init(
                &stream.name,
                &uploads[0].track,
                uploads[0].writer.as_deref(),
                init,
            )
            .await
            .map_err(UploadError::Origin)?;
    }
    client
        .put_parts(&uploads)
        .await
        .map_err(UploadError::Origin)
}
