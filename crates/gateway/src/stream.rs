//! The state that a stream's requests share with its forwarder.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use livetier_node::status::EncoderStatus;
use livetier_publisher::{IngestError, api::StreamStatus};
use parking_lot::Mutex;
use tokio::{sync::Notify, task::JoinHandle, time::Instant};

use crate::{
    clock::{advance_time_to, get_time_us},
    files,
    health::{Failure, FailureReason},
    registry::Services,
    segmenter::{PartInfo, Segmenter},
    spool::{BufferPermit, Spool},
};

const MAX_TRACKS: usize = 64;
/// Ends the wait of a repeated segment, whose track keeps advancing without reaching it.
const MAX_REORDER_DELAY: Duration = Duration::from_secs(10);
/// A track or stream without input for this long may be forgotten to make room for another.
const ABANDONED_US: i64 = 600_000_000;

pub(crate) struct Stream {
    pub name: String,
    pub directory: PathBuf,
    pub services: Arc<Services>,
    pub state: Mutex<StreamState>,
    /// Wakes all waiters after each initialization section and fragment.
    pub changed: Notify,
    /// Orders the writes of initialization sections.
    init_write_lock: Mutex<()>,
}

pub(crate) struct StreamState {
    pub segmenter: Segmenter,
    pub spool: Spool,
    /// The track and start time of each fragment that waits for earlier ones.
    waiting_fragments: Vec<(String, i64)>,
}

/// Completes when received media is acknowledged or synced to disk.
pub(crate) type PendingWrite = JoinHandle<Result<(), Failure>>;

impl Stream {
    /// Loads the stream's initialization sections and spool from `directory`.
    pub fn open(
        name: &str,
        directory: PathBuf,
        services: Arc<Services>,
    ) -> anyhow::Result<Arc<Self>> {
        let spool = Spool::open(&directory, services.health.spool.clone())?;
        for part in spool.list_queues().flatten() {
            advance_time_to(part.info().received_at_us);
        }
        // The clock keeps a gateway with an old or empty disk from reusing a published period's number.
        let next_period = spool.find_newest_period().map_or(0, |period| period + 1);
        let mut segmenter = Segmenter::new(next_period.max(get_time_us() as u64));
        segmenter.set_durations(spool.get_status().map(crate::definition::get_durations));
        let load_init = |path: &_| {
            Ok((
                files::read_value::<String>(path)?,
                files::read_payload(path)?,
            ))
        };
        for (_, (track, bytes)) in files::load_files(&directory, "init", load_init)? {
            segmenter.handle_init(&track, InitSection::parse(&bytes)?, get_time_us());
        }
        let state = Mutex::new(StreamState {
            segmenter,
            spool,
            waiting_fragments: Vec::new(),
        });
        let stream = Self {
            name: name.into(),
            directory,
            services,
            state,
            changed: Notify::new(),
            init_write_lock: Mutex::new(()),
        };
        Ok(Arc::new(stream))
    }

    pub fn get_init(&self, track: &str) -> Option<InitSection> {
        self.state.lock().segmenter.get_init(track).cloned()
    }

    pub fn accept_init(
        self: &Arc<Self>,
        track: &str,
        init: InitSection,
    ) -> Result<PendingWrite, Failure> {
        let (segmenter, now_us) = (&mut self.state.lock().segmenter, get_time_us());
        if segmenter.get_init(track).is_none() && segmenter.list_tracks().count() >= MAX_TRACKS {
            let abandoned = segmenter
                .list_tracks()
                .find(|(_, time_us)| now_us - time_us > ABANDONED_US);
            let Some(abandoned) = abandoned.map(|(name, _)| name.to_owned()) else {
                return Err(FailureReason::InvalidInput
                    .with_message(format!("a stream can have at most {MAX_TRACKS} tracks")));
            };
            segmenter.remove_track(&abandoned);
            files::remove_file(&self.get_init_path(&abandoned));
        }
        segmenter.handle_init(track, init, now_us);
        self.changed.notify_waiters();
        let (stream, track) = (self.clone(), track.to_owned());
        Ok(self.services.writes.spawn_blocking(move || {
            let _guard = stream.init_write_lock.lock();
            let latest = stream.get_init(&track);
            latest.map_or(Ok(()), |init| {
                files::write_file(&stream.get_init_path(&track), &track, &init.bytes).map_err(
                    |error| {
                        FailureReason::Storage
                            .with_message(format!("cannot write to the spool: {error}"))
                    },
                )
            })
        }))
    }

    /// Waits until the track has reached `start_us`, or until it has stopped advancing and no
    /// earlier fragment waits: a backlog arrives on many connections at once. Must not be cancelled.
    pub async fn wait_for_predecessors(&self, track: &str, start_us: i64) {
        let key = (track.to_owned(), start_us);
        self.state.lock().waiting_fragments.push(key.clone());
        let timeout = Duration::from_millis(
            self.services
                .context
                .config()
                .gateway
                .reorder_timeout_ms
                .into(),
        );
        let final_deadline = Instant::now() + MAX_REORDER_DELAY;
        let (mut progress_us, mut deadline) = (None, Instant::now());
        loop {
            let changed = self.changed.notified();
            {
                let mut state = self.state.lock();
                let updated_at_us = state
                    .segmenter
                    .list_tracks()
                    .find_map(|(name, time_us)| (name == track).then_some(time_us));
                let has_predecessor = state
                    .waiting_fragments
                    .iter()
                    .any(|(name, time_us)| name == track && *time_us < start_us);
                if has_predecessor || updated_at_us != progress_us {
                    (progress_us, deadline) =
                        (updated_at_us, final_deadline.min(Instant::now() + timeout));
                }
                if state.segmenter.is_next_fragment(track, start_us) || Instant::now() >= deadline {
                    state.waiting_fragments.retain(|waiting| *waiting != key);
                    return;
                }
            }
            tokio::time::timeout_at(deadline, changed).await.ok();
        }
    }

    pub fn accept_fragment(
        &self,
        track: &str,
        fragment: Fragment,
        permit: BufferPermit,
    ) -> Result<Vec<PendingWrite>, Failure> {
        self.check_admission(&self.state.lock())?;
        Ok(self.queue_parts(permit, |segmenter| {
            segmenter.handle_fragment(track, fragment, get_time_us())
        }))
    }

    /// Queues the fragments that the segmenter still holds, since their request has ended.
    pub fn finish_request(&self, track: &str) -> Vec<PendingWrite> {
        self.queue_parts(None, |segmenter| segmenter.release_fragments(track))
    }

    /// Checks that the stream's share of the spool can take another fragment.
    pub fn check_admission(&self, state: &StreamState) -> Result<(), Failure> {
        let limit_mib = self.services.context.config().gateway.spool_limit_mib;
        let stream_count = self.services.stream_count.load(Ordering::Relaxed);
        if state
            .spool
            .has_capacity(i64::from(limit_mib) << 20, stream_count)
        {
            return Ok(());
        }
        Err(FailureReason::Storage.with_message(format!(
            "the stream's share of the spool is full: gateway.spool_limit_mib is {limit_mib}, and the number of streams is {stream_count}"
        )))
    }

    /// Fetches the stream's status from the origins, and passes it to the spool and the segmenter.
    pub async fn refresh_status(&self) -> Result<Option<StreamStatus>, IngestError> {
        let request = self.state.lock().spool.begin_status_request();
        let lookup = self.services.client.lookup_stream(&self.name).await?;
        let mut state = self.state.lock();
        state.spool.apply_status(request, lookup);
        let status = state.spool.get_status().cloned();
        state
            .segmenter
            .set_durations(status.as_ref().map(crate::definition::get_durations));
        Ok(status)
    }

    pub fn report_failure(&self, reason: FailureReason, message: impl ToString) {
        self.services
            .health
            .report_failure(&self.name, &reason.with_message(message));
    }

    /// Whether the stream has no parts, no open request and no recent input.
    pub fn is_abandoned(self: &Arc<Self>) -> bool {
        const REGISTRY_AND_FORWARDER: usize = 2;
        let state = self.state.lock();
        Arc::strong_count(self) <= REGISTRY_AND_FORWARDER
            && state.spool.count_parts() == 0
            && state
                .get_idle_us()
                .is_none_or(|idle_us| idle_us > ABANDONED_US)
    }

    pub fn fill_status(&self, status: &mut EncoderStatus) {
        let state = self.state.lock();
        status.stream.clone_from(&self.name);
        status.idle_ms = state
            .get_idle_us()
            .map(|idle_us| idle_us.max(0) as u64 / 1000);
        status.pending_parts = state.spool.count_parts() as u64;
    }

    fn queue_parts(
        &self,
        permit: BufferPermit,
        create_parts: impl FnOnce(&mut Segmenter) -> Vec<(PartInfo, Bytes)>,
    ) -> Vec<PendingWrite> {
        let mut state = self.state.lock();
        let parts = create_parts(&mut state.segmenter).into_iter();
        for (track, first_period) in state.segmenter.take_merged_tracks() {
            state.spool.remove_periods(&track, first_period);
            tracing::warn!(
                stream = self.name,
                track,
                "the track restarted alone: shifting its timestamps to those of the other tracks"
            );
        }
        let parts = parts.map(|(info, bytes)| state.spool.push_part(info, bytes, permit.clone()));
        let writes = parts
            .map(|part| self.services.writes.spawn(part.make_durable()))
            .collect();
        self.changed.notify_waiters();
        writes
    }

    fn get_init_path(&self, track: &str) -> PathBuf {
        self.directory.join(format!("{track}.init"))
    }
}

impl StreamState {
    /// The time since the latest input of any track.
    pub fn get_idle_us(&self) -> Option<i64> {
        self.segmenter
            .list_tracks()
            .map(|(_, time_us)| get_time_us() - time_us)
            .min()
    }
}
