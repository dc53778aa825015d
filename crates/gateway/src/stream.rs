//! The state that a stream's requests share with its forwarder.

use std::{
    collections::VecDeque,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
};

use livetier_node::status::EncoderStatus;
use livetier_publisher::{IngestError, api::StreamStatus};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::{
    buffer::BufferShare,
    checkpoint::Checkpoints,
    clock::{advance_time_to, get_time_us},
    declarations::Declarations,
    health::{Failure, FailureReason},
    input::InitUpload,
    registry::Services,
    segmenter::Segmenter,
    spool::Spool,
    track_updates::TrackUpdates,
};

/// A quarter of the server's connections, so that one stream's backlog leaves some for the others.
pub(crate) const MAX_OPEN_REQUESTS: usize = 512;
/// A track or stream without input for this long may be forgotten to make room for another.
pub(crate) const ABANDONED_US: i64 = 600_000_000;

pub(crate) struct Stream {
    pub name: String,
    pub directory: PathBuf,
    pub services: Arc<Services>,
    pub state: Mutex<StreamState>,
    /// Wakes all waiters after each initialization section and fragment.
    pub changed: Notify,
    pub buffer: BufferShare,
    /// One permit for each open media request.
    pub request_permits: Semaphore,
}

pub(crate) struct StreamState {
    pub segmenter: Segmenter,
    pub spool: Spool,
    /// The spool does not advance, or a track is silent.
    pub is_degraded: bool,
    /// Present while this gateway is the writer.
    pub publish_delay_us: Option<i64>,
    /// An origin has told this process whether the stream exists.
    pub has_lookup_result: bool,
    pub checkpoints: Checkpoints,
    pub declarations: Declarations,
    /// From the latest MPD that had one.
    pub encoder_start_time: Option<String>,
    pub track_updates: TrackUpdates,
    pub init_uploads: VecDeque<InitUpload>,
}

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
        let spooled = spool.list_queues().flatten().map(|part| part.info());
        let checkpoints = Checkpoints::load(&directory, spooled, &mut segmenter)?;
        let state = Mutex::new(StreamState::new(segmenter, spool, checkpoints));
        let stream = Self {
            name: name.into(),
            directory,
            request_permits: Semaphore::new(MAX_OPEN_REQUESTS),
            buffer: BufferShare::new(services.buffer_permits.clone()),
            services,
            state,
            changed: Notify::new(),
        };
        let stream = Arc::new(stream);
        tokio::spawn(Self::renew_checkpoints(Arc::downgrade(&stream)));
        Ok(stream)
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
        state.spool.apply_status(request, lookup, get_time_us());
        state.has_lookup_result = true;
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
        status.is_degraded = state.is_degraded;
        status.publish_delay_ms = state
            .publish_delay_us
            .and_then(|delay_us| u32::try_from(delay_us / 1000).ok());
        status.pending_age_ms = (state.spool.list_heads())
            .map(|part| (get_time_us() - part.info().received_at_us).max(0) as u64 / 1000)
            .max();
        status.pending_parts = state.spool.count_parts() as u64;
    }
}

impl StreamState {
    pub fn new(segmenter: Segmenter, spool: Spool, checkpoints: Checkpoints) -> Self {
        Self {
            segmenter,
            spool,
            is_degraded: false,
            publish_delay_us: None,
            has_lookup_result: false,
            checkpoints,
            declarations: Declarations::new(),
            encoder_start_time: None,
            track_updates: TrackUpdates::default(),
            init_uploads: VecDeque::new(),
        }
    }

    /// The time since the latest input of any track.
    pub fn get_idle_us(&self) -> Option<i64> {
        self.segmenter
            .list_tracks()
            .map(|(_, time_us)| get_time_us() - time_us)
            .min()
    }
}
