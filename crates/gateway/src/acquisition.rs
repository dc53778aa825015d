//! Maps the next period of spooled media onto the stream's timeline.
//!
//! A period starts with a discontinuity request that names a new writer. The origins then refuse
//! every other writer, so all tracks of a segment come from one encoder. While another writer
//! advances the stream, this gateway is its standby and discards its own parts.

use std::{collections::BTreeMap, path::Path, time::Duration};

use livetier_publisher::{IngestError, api::StreamStatus};
use livetier_synthetic::compute_hash;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    clock::{convert_to_date_us, get_time_us},
    definition, files,
    health::FailureReason,
    stream::Stream,
};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The other writer's last part was acknowledged up to this long before a poll showed it.
const OBSERVATION_DELAY_US: i64 = 200_000;
/// A period waits for its missing tracks for one segment and this long.
const TRACK_WAIT_MARGIN_US: i64 = 1_000_000;

/// How the parts of one period are published. It is stored, so that a restart continues the period.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeriodMapping {
    pub period: u64,
    pub writer: String,
    /// The period's first published segment, its number on the origins, its media time and its date.
    pub first_segment: i64,
    pub first_msn: u64,
    pub start_us: i64,
    pub date_us: i64,
    pub init_hashes: InitHashes,
    /// Those of the previous period: `None` if there was none, and empty if it was another writer's.
    previous_init_hashes: Option<InitHashes>,
}

/// The hash of each track's initialization section.
pub(crate) type InitHashes = BTreeMap<String, u64>;

/// The state that outlives a period.
#[derive(Default)]
pub(crate) struct Acquisition {
    /// Parts of earlier periods are late.
    pub min_period: u64,
    /// The date at which the published media ends.
    pub end_date_us: i64,
    /// Those of this gateway's latest period.
    pub init_hashes: InitHashes,
    /// Another writer has covered the time before this.
    covered_until_us: i64,
    observation: Option<Observation>,
    is_standby: bool,
}

/// What polls have shown about another writer.
struct Observation {
    status: StreamStatus,
    polled_at: Instant,
    unchanged_since: Instant,
}

impl PeriodMapping {
    pub fn load(directory: &Path) -> anyhow::Result<Option<Self>> {
        Ok(files::load_files(directory, "period", files::read_value)?
            .pop()
            .map(|(_, mapping)| mapping))
    }

    /// Whether the track's initialization section may differ from that of the previous period.
    pub fn has_new_init(&self, track: &str) -> bool {
        let previous = self.previous_init_hashes.as_ref();
        previous.is_some_and(|previous| previous.get(track) != self.init_hashes.get(track))
    }

    /// Without the stored mapping, a restart costs one more discontinuity, so uploads do not wait
    /// for a slow disk.
    async fn store(&self, stream: &Stream) {
        let (path, mapping) = (stream.directory.join("current.period"), self.clone());
        let write = stream
            .services
            .writes
            .spawn_blocking(move || files::write_file(&path, &mapping, &[]));
        if let Ok(Ok(Err(error))) = tokio::time::timeout(POLL_INTERVAL, write).await {
            stream.report_failure(
                FailureReason::Storage,
                format!("cannot write to the spool: {error}"),
            );
        }
    }
}

/// Returns the stream's status on the origins, caches it, and passes its durations to the segmenter.
pub(crate) async fn fetch_status(stream: &Stream) -> Option<StreamStatus> {
    loop {
        match stream.refresh_status().await {
            Ok(status) => return status,
            Err(error) => stream.services.report_origin_error(&stream.name, &error),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl Acquisition {
    /// Waits until the spool has a period that this gateway may publish.
    pub async fn acquire_period(&mut self, stream: &Stream) -> (PeriodMapping, StreamStatus) {
        loop {
            wait_for_input(stream).await;
            match self.try_acquire_period(stream).await {
                Ok(Some(acquired)) => return acquired,
                // A conflict means that another gateway has just created the stream.
                Ok(None) | Err(IngestError::Conflict { .. }) => {}
                Err(error) => stream.services.report_origin_error(&stream.name, &error),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Records that another writer is publishing the stream now.
    pub fn enter_standby(&mut self, stream: &Stream) {
        self.covered_until_us = get_time_us() - OBSERVATION_DELAY_US;
        if !std::mem::replace(&mut self.is_standby, true) {
            stream.services.health.standby_streams.inc();
            tracing::info!(
                stream = stream.name,
                "another writer is active: this gateway is the standby"
            );
        }
    }

    async fn try_acquire_period(
        &mut self,
        stream: &Stream,
    ) -> Result<Option<(PeriodMapping, StreamStatus)>, IngestError> {
        let mut status = fetch_status(stream).await;
        if status.is_none() && self.create_stream(stream).await? {
            status = fetch_status(stream).await;
        }
        let Some(status) = status else {
            return Ok(None);
        };
        let is_available = self.observe_writer(stream, &status);
        self.discard_unusable_parts(stream, Some(&status));
        let Some(mut mapping) = self.plan_period(stream, &status).filter(|_| is_available) else {
            return Ok(None);
        };
        // Gateways that contend for one term send the same identifier, so only the first succeeds.
        let request_id = compute_hash(&status.writer_term.to_le_bytes());
        let client = &stream.services.client;
        mapping.first_msn = client
            .insert_discontinuity(&stream.name, request_id, Some(&mapping.writer), false)
            .await?;
        mapping.store(stream).await;
        self.observation = None;
        if std::mem::take(&mut self.is_standby) {
            stream.services.health.standby_streams.dec();
        }
        stream.services.health.periods.inc();
        tracing::info!(
            stream = stream.name,
            first_msn = mapping.first_msn,
            previous_writer = status.writer,
            "publishing a new period"
        );
        Ok(Some((mapping, status)))
    }

    /// Returns `false` if the spool does not show the definition yet.
    async fn create_stream(&self, stream: &Stream) -> Result<bool, IngestError> {
        self.discard_unusable_parts(stream, None);
        let window_s = stream.services.context.config().gateway.window_s;
        let derived = {
            let state = stream.state.lock();
            let period = state
                .spool
                .list_heads()
                .map(|part| part.info().period)
                .min();
            period.and_then(|period| definition::derive_from_spool(&state, period, window_s))
        };
        let Some(definition) = derived else {
            return Ok(false);
        };
        stream
            .services
            .client
            .create_stream(&stream.name, &definition)
            .await?;
        tracing::info!(
            stream = stream.name,
            track_count = definition.tracks.len(),
            definition.part_target_s,
            "created the stream"
        );
        Ok(true)
    }

    /// Returns whether the stream is unused, this gateway's own, or left by its writer.
    fn observe_writer(&mut self, stream: &Stream, status: &StreamStatus) -> bool {
        if is_own_stream(stream, status) || (status.writer.is_none() && !status.started) {
            return true;
        }
        let delay_ms = stream.services.context.config().gateway.takeover_delay_ms;
        let timeout = Duration::from_micros(status.definition.part_target_us() as u64)
            + Duration::from_millis(delay_ms.into());
        let now = Instant::now();
        let status = StreamStatus {
            idle_ms: 0,
            ..status.clone()
        };
        let unchanged_since = match self.observation.take() {
            Some(previous) if previous.status != status => {
                self.enter_standby(stream);
                now
            }
            // A long interval means that the origins were unavailable, to the other writer too.
            Some(previous) if now - previous.polled_at < timeout => previous.unchanged_since,
            _ => now,
        };
        self.observation = Some(Observation {
            status,
            polled_at: now,
            unchanged_since,
        });
        now - unchanged_since >= timeout
    }

    /// Leaves a publishable part 0 at the head of each queue.
    fn discard_unusable_parts(&self, stream: &Stream, status: Option<&StreamStatus>) {
        stream.discard_parts(|part| {
            if let Some(Err(error)) = status.map(|status| definition::check_part(status, part)) {
                stream.report_failure(FailureReason::Incompatible, error);
                return true;
            }
            let is_covered =
                self.is_standby && part.received_at_us - part.duration_us < self.covered_until_us;
            part.part != 0 || part.period < self.min_period || is_covered
        });
    }

    /// Chooses the first segment that all tracks have. Tracks can resume at different segments, and
    /// starting earlier would leave a gap in some. `first_msn` is left 0.
    fn plan_period(&self, stream: &Stream, status: &StreamStatus) -> Option<PeriodMapping> {
        let state = stream.state.lock();
        let heads = state.spool.list_heads().map(|part| part.info());
        let period = heads.clone().map(|part| part.period).min()?;
        let has_all_tracks = heads.clone().count() == status.definition.tracks.len();
        let heads = heads.filter(|part| part.period == period);
        let waited_us = get_time_us() - heads.clone().map(|part| part.received_at_us).min()?;
        if !has_all_tracks
            && waited_us < definition::get_durations(status).nominal_us + TRACK_WAIT_MARGIN_US
        {
            return None;
        }
        let init_hashes = heads
            .clone()
            .filter_map(|part| Some((part.track.clone(), compute_hash(part.init.as_ref()?))));
        let own_hashes = is_own_stream(stream, status).then(|| self.init_hashes.clone());
        let first = heads.max_by_key(|part| part.segment)?;
        // The part that arrived with the least delay gives the best estimate of the encoder's clock.
        let parts = state.spool.list_queues().flatten().map(|part| part.info());
        let parts = parts.filter(|part| part.period == period && part.segment == first.segment);
        let clock_offset_us = parts
            .map(|part| part.received_at_us - part.start_us - part.duration_us)
            .min()?;
        Some(PeriodMapping {
            period,
            writer: format!("{}{:x}", get_writer_prefix(stream), status.writer_term),
            first_segment: first.segment,
            first_msn: 0,
            start_us: first.start_us,
            date_us: self
                .end_date_us
                .max(convert_to_date_us(first.start_us + clock_offset_us)),
            init_hashes: init_hashes.collect(),
            previous_init_hashes: status.started.then(|| own_hashes.unwrap_or_default()),
        })
    }
}

fn is_own_stream(stream: &Stream, status: &StreamStatus) -> bool {
    status
        .writer
        .as_ref()
        .is_some_and(|writer| writer.starts_with(&get_writer_prefix(stream)))
}

/// Returns the start of this gateway's writer names. The hash keeps truncated node names distinct.
fn get_writer_prefix(stream: &Stream) -> String {
    let name = &stream.services.context.node().name;
    format!("{name:.32}.{:08x}.", compute_hash(name.as_bytes()) as u32)
}

/// Returns while the spool has parts or the encoder is active, so that an idle stream is not polled.
async fn wait_for_input(stream: &Stream) {
    const ACTIVE_US: i64 = 30_000_000;
    loop {
        let changed = stream.changed.notified();
        {
            let state = stream.state.lock();
            if state.spool.count_parts() > 0
                || state
                    .get_idle_us()
                    .is_some_and(|idle_us| idle_us < ACTIVE_US)
            {
                return;
            }
        }
        changed.await;
    }
}
