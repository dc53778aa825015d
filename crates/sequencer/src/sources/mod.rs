//! Encoder runs in the log.
//!
//! Gateways append every run's parts to its [`Source`]. The state machine publishes the selected
//! source for as long as that is safe without a decision. Every decision is a [`Plan`] of the
//! planner, a pure function that the leader calls, and that stored logs do not depend on.

mod append;
mod clock;
mod plan;
mod protocol;
mod recording;

use std::collections::BTreeMap;

pub use clock::ClusterClock;
use livetier_timeline::{Record, Stream, StreamDefinition};
pub use plan::{Action, Plan, PlanCondition, SegmentRules, SourceCommand};
pub use protocol::{
    AppendRequest, Fingerprint, MAX_APPEND_PARTS, SourcePart, SourceSettings, SourceState,
    SourceStatus, StreamLimits, TrackAppend, TrackStatus,
};
pub use recording::{Recording, Source};
use serde::{Deserialize, Serialize};

use crate::{Outcome, Rejection, Sequencer};

/// A recording outlives the window by this time, which covers the resolution of the clock.
const RETENTION_MARGIN_MS: u64 = 2000;

/// The sources of all streams.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct SourceTable {
    /// The highest cluster time in the log.
    clock_us: i64,
    /// By name, because a source precedes its stream and can outlive it.
    streams: BTreeMap<String, StreamSources>,
    /// For each name, the time after which a run must have begun to be published.
    deleted_at_us: BTreeMap<String, i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct StreamSources {
    sources: BTreeMap<String, Source>,
    gateways: BTreeMap<String, GatewayReport>,
    /// The time of the first request after the latest outage.
    reachable_at_us: i64,
    /// See [`PlanCondition::version`].
    version: u64,
}

/// What a gateway has last reported about a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GatewayReport {
    /// All media that reached the gateway before this time is in the log.
    pub complete_at_us: i64,
    /// The gateway has no media and no running encoder.
    pub is_idle: bool,
    pub received_at_us: i64,
    sent_at_us: i64,
    clock_ms: u64,
}

/// The leader's clocks and a random number.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlannerInput {
    /// The cluster clock.
    pub now_us: i64,
    /// Microseconds since the Unix epoch. Only dates depend on it.
    pub wall_us: i64,
    pub random: u64,
}

/// Returns what should happen next to the stream called `name`, if anything.
pub fn plan_stream(_sequencer: &Sequencer, _name: &str, _input: &PlannerInput) -> Option<Plan> {
    None
}

impl Sequencer {
    /// Returns the highest cluster time in the log.
    pub fn get_cluster_time_us(&self) -> i64 {
        self.sources.clock_us
    }

    /// Lists the stream names that have a source or a gateway's report.
    pub fn list_source_streams(&self) -> impl Iterator<Item = &str> {
        self.sources.streams.keys().map(String::as_str)
    }

    /// Lists the sources of the name `stream`, with their identifiers.
    pub fn list_sources(&self, stream: &str) -> impl Iterator<Item = (&str, &Source)> {
        let entry = self.sources.streams.get(stream).into_iter();
        entry.flat_map(|entry| entry.sources.iter().map(|(id, source)| (&**id, source)))
    }

    /// Returns the source `id` of the name `stream`.
    pub fn get_source(&self, stream: &str, id: &str) -> Option<&Source> {
        self.sources.streams.get(stream)?.sources.get(id)
    }

    /// Lists the gateways that have reported on the name `stream` within its window.
    pub fn list_backlogs(&self, stream: &str) -> impl Iterator<Item = (&str, &GatewayReport)> {
        let entry = self.sources.streams.get(stream).into_iter();
        entry.flat_map(|entry| entry.gateways.iter().map(|(id, report)| (&**id, report)))
    }

    /// Returns the strictest condition that a plan for the name `stream` meets now.
    pub fn get_plan_condition(&self, stream: &str) -> PlanCondition {
        let entry = self.sources.streams.get(stream);
        let stream = self.timeline.find_stream(stream);
        PlanCondition {
            epoch: stream.map(|stream| stream.epoch),
            version: entry.map_or(0, |entry| entry.version),
            part_count: stream.map(count_parts),
        }
    }

    /// Returns what happens to the media of source `id`, which began at `started_at_us`.
    pub fn get_source_state(&self, stream: &str, id: &str, started_at_us: i64) -> SourceState {
        let source = self.get_source(stream, id);
        let started_at_us = source.map_or(started_at_us, |source| source.started_at_us);
        if self.sources.deleted_at_us.get(stream) >= Some(&started_at_us) {
            SourceState::Deleted
        } else if (self.timeline.find_stream(stream)).is_some_and(|stream| stream.ended) {
            SourceState::Ended
        } else {
            SourceState::Standby
        }
    }

    /// Returns the reply to `request`, which has been applied.
    pub fn get_source_status(&self, request: &AppendRequest, now_us: i64) -> SourceStatus {
        let stream = self.timeline.find_stream(&request.stream);
        let source = self.get_source(&request.stream, &request.source);
        let recordings = source.into_iter().flat_map(|source| &source.tracks);
        let tracks = recordings.map(|(name, recording)| {
            let append = request.tracks.iter().find(|append| append.track == *name);
            let pending_from_us = append.and_then(|append| append.pending_from_us);
            let status = recording.get_status(pending_from_us, request.include_sections);
            (name.clone(), status)
        });
        SourceStatus {
            sent_at_us: now_us.max(self.sources.clock_us),
            state: self.get_source_state(&request.stream, &request.source, request.started_at_us),
            limits: stream.map(|stream| StreamLimits::from(&*stream.definition)),
            boundary_us: None,
            tracks: tracks.collect(),
        }
    }

    pub(crate) fn apply_source_command(
        &mut self,
        command: &SourceCommand,
        _records: &mut [Record],
    ) -> Result<Outcome, Rejection> {
        match command {
            SourceCommand::Append {
                request,
                received_at_us,
            } => Ok(match self.record_request(request, *received_at_us)? {
                true => Outcome::Applied,
                false => Outcome::Unchanged,
            }),
            SourceCommand::AdvanceClock { now_us } => {
                self.sources.raise_clock(*now_us);
                Ok(Outcome::Unchanged)
            }
            SourceCommand::Plan(_) => Err(Rejection::Invalid("plans are not supported".into())),
        }
    }

    /// Returns for how long the name `stream` keeps the recording of a source with `settings`.
    fn get_retention_ms(&self, stream: &str, settings: SourceSettings) -> u64 {
        let stream = self.timeline.find_stream(stream);
        let window_ms = stream.map_or(u64::from(settings.window_s) * 1000, |stream| {
            stream.definition.window_us() / 1000
        });
        window_ms + RETENTION_MARGIN_MS
    }

    /// Removes the parts that have left the window.
    pub(crate) fn expire_recordings(&mut self) {
        let mut streams = std::mem::take(&mut self.sources.streams);
        for (name, entry) in &mut streams {
            for source in entry.sources.values_mut() {
                let retention_ms = self.get_retention_ms(name, source.settings);
                for recording in source.tracks.values_mut() {
                    recording.remove_parts_before(self.clock_ms.saturating_sub(retention_ms));
                }
            }
        }
        self.sources.streams = streams;
    }
}

impl SourceTable {
    /// Returns the new value of the clock.
    fn raise_clock(&mut self, time_us: i64) -> i64 {
        self.clock_us = self.clock_us.max(time_us);
        self.clock_us
    }
}

impl From<&StreamDefinition> for StreamLimits {
    fn from(definition: &StreamDefinition) -> Self {
        Self {
            target_duration_s: definition.target_duration_s,
            part_target_us: definition.part_target_us() as u32,
            segment_duration_us: (definition.segment_duration_us)
                .unwrap_or(definition.target_duration_us() as u32),
        }
    }
}

fn count_parts(stream: &Stream) -> u64 {
    let tracks = stream.tracks.iter();
    tracks.map(|track| track.part_indices().end).sum()
}
