//! Encoder runs in the log.
//!
//! Gateways append every run's parts to its [`Source`]. The state machine publishes the selected
//! source for as long as that is safe without a decision. Every decision is a [`Plan`] of the
//! planner, a pure function that the leader calls, and that stored logs do not depend on.

mod actions;
mod alignment;
mod append;
mod attempts;
mod clock;
mod continuation;
mod event_tracks;
mod events;
mod keys;
mod numbering;
mod packing;
mod plan;
mod planner;
mod protocol;
mod publication;
mod publisher;
mod recording;
mod retention;
mod run_order;

use std::collections::{BTreeMap, BTreeSet};

pub use clock::{ClusterClock, LocalTime, OriginClock};
pub use event_tracks::EventUpload;
pub(crate) use events::PublishedSpan;
pub use events::{MAX_APPEND_EVENTS, SourceEvent};
use livetier_timeline::{Checksum, InitId, Record, Stream, StreamDefinition};
pub use numbering::{EncoderPosition, Numbering};
pub use plan::{Action, PeriodStart, Plan, PlanCondition, SegmentRules, SourceCommand};
pub use planner::{Backlog, PlannerInput, plan_stream};
pub use protocol::{
    AppendRequest, Fingerprint, MAX_APPEND_PARTS, SourcePart, SourceSettings, SourceState,
    SourceStatus, StreamLimits, TrackAppend, TrackStatus, format_derived_prefix,
};
pub(crate) use publication::Publication;
pub use recording::{Recording, Source};
use serde::{Deserialize, Serialize};

use self::{
    actions::{Candidates, reject},
    planner::Target,
    publication::Grid,
};
use crate::{Outcome, Rejection, RuleVersion, Sequencer, editor::StreamEditor};

/// The sources of all streams.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct SourceTable {
    /// The highest cluster time in the log.
    clock_us: i64,
    /// The log's time when it last may have lost entries.
    recovered_at_us: Option<i64>,
    /// The first cluster time after the latest outage of the origins.
    resumed_at_us: i64,
    /// Added to the latest leader's wall clock, it gives the cluster time.
    wall_offset_us: i64,
    /// By name, because a source precedes its stream and can outlive it.
    streams: BTreeMap<String, StreamSources>,
    /// For each name, the time after which a run must have begun to be published.
    deleted_at_us: BTreeMap<String, i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct StreamSources {
    sources: BTreeMap<String, Source>,
    /// The `indexed_at_us` and the identifier of each source that may be published.
    arrival_index: BTreeSet<(i64, String)>,
    gateways: BTreeMap<String, GatewayReport>,
    #[serde(skip_serializing_if = "event_tracks::UnassignedEvents::is_empty")]
    unassigned_events: event_tracks::UnassignedEvents,
    /// The times of the last request before the latest outage, and of the first after it.
    unreachable_at_us: i64,
    reachable_at_us: i64,
    /// See [`PlanCondition::version`].
    version: u64,
    #[serde(skip_serializing_if = "attempts::Attempts::is_empty")]
    attempts: attempts::Attempts,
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
    /// The start and the end of the latest [`AppendRequest::clock_step_us`].
    clock_step_us: Option<(i64, i64)>,
    /// When the gateway last returned, or its backlog last shrank, and the backlog's largest age since.
    #[serde(skip_serializing_if = "Option::is_none")]
    drain_us: Option<(i64, i64)>,
    /// See [`AppendRequest::has_new_section`].
    #[serde(skip_serializing_if = "livetier_encoding::is_default")]
    has_new_section: bool,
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
        let lease = stream.and_then(|stream| self.get_writer_lease(stream.epoch));
        PlanCondition {
            epoch: stream.map(|stream| stream.epoch),
            version: entry.map_or(0, |entry| entry.version)
                + lease.map_or(0, |lease| lease.writer_term),
            track_mask: u64::MAX,
            part_count: stream.map_or(0, |stream| count_parts(stream, u64::MAX)),
        }
    }

    /// Returns what happens to the media of source `id`, which began at `started_at_us`.
    pub fn get_source_state(&self, stream: &str, id: &str, started_at_us: i64) -> SourceState {
        let source = self.get_source(stream, id);
        let started_at_us = source.map_or(started_at_us, |source| source.started_at_us);
        if (self.timeline.find_stream(stream)).is_some_and(|stream| stream.ended) {
            SourceState::Ended
        } else if self.get_deleted_at_us(stream) >= Some(started_at_us) {
            SourceState::Deleted
        } else if self.find_grid(stream, id).is_some() {
            SourceState::Selected
        } else {
            SourceState::Standby
        }
    }

    /// Returns the time after which a run must have begun to be published under the name `stream`.
    /// A deletion that precedes all sources has only the wall clock of its origin.
    fn get_deleted_at_us(&self, stream: &str) -> Option<i64> {
        let deleted_at_us = self.sources.deleted_at_us.get(stream).copied();
        deleted_at_us.or_else(|| self.get_deletion_time_us(stream))
    }

    /// Returns the reply to `request`, which has been applied.
    pub fn get_source_status(&self, request: &AppendRequest, now_us: i64) -> SourceStatus {
        let stream = self.timeline.find_stream(&request.stream);
        let source = self.get_source(&request.stream, &request.source);
        let grid = self.find_grid(&request.stream, &request.source);
        let mut targets = stream.zip(source).map(|(stream, source)| {
            planner::map_tracks(stream, source, grid.map(|grid| grid.publication))
        });
        let recordings = source.into_iter().flat_map(|source| &source.tracks);
        let tracks = recordings.map(|(name, recording)| {
            let append = request.tracks.iter().find(|append| append.track == *name);
            let pending_from_us = append.and_then(|append| append.pending_from_us);
            let mut status = recording.get_status(pending_from_us, request.include_sections);
            match targets.as_mut().and_then(|map| map.remove(&**name)) {
                Some(Target::Refused(cause)) => status.refusal = Some(cause),
                Some(Target::Existing(track)) => {
                    status.gap_us = grid.and_then(|grid| grid.find_latest_gap_us(track));
                }
                Some(Target::New(_)) | None => {}
            }
            (name.clone(), status)
        });
        let boundary_us = grid.map(|grid| grid.publication.anchor.time_us);
        SourceStatus {
            sent_at_us: now_us.max(self.sources.clock_us),
            state: self.get_source_state(&request.stream, &request.source, request.started_at_us),
            deleted_at_us: self.get_deleted_at_us(&request.stream).filter(|&time_us| {
                time_us >= source.map_or(request.started_at_us, |source| source.started_at_us)
            }),
            limits: stream.map(|stream| StreamLimits::from(&*stream.definition)),
            boundary_us: boundary_us.or_else(|| source?.find_key_frame_us()),
            published_sections: stream.map(list_published_sections).unwrap_or_default(),
            stream_sections: (stream
                .filter(|_| request.include_sections && request.continues_stream))
            .map(continuation::list_stream_sections)
            .unwrap_or_default(),
            derived_sources: match request.include_sections {
                true => self.list_derived_sources(request),
                false => Vec::new(),
            },
            tracks: tracks.collect(),
        }
    }

    fn list_derived_sources(&self, request: &AppendRequest) -> Vec<String> {
        let prefix = format_derived_prefix(&request.source);
        let ids = self.list_sources(&request.stream).map(|(id, _)| id);
        Vec::from_iter(ids.filter(|id| id.starts_with(&prefix)).map(String::from))
    }

    /// Returns the track and the checksum of the part that the reply to `request` must include. The
    /// log does not have its bytes.
    pub fn find_requested_part(&self, request: &AppendRequest) -> Option<(String, Checksum)> {
        let append = request.tracks.iter().find(|append| append.include_part)?;
        let source = self.get_source(&request.stream, &request.source)?;
        let (parts, from_us) = (
            &source.tracks.get(&append.track)?.parts,
            append.pending_from_us?,
        );
        let part = parts.get(parts.partition_point(|part| part.last_sample.time_us < from_us))?;
        Some((append.track.clone(), part.checksum))
    }

    /// Whether `stream` has a selected source, and a gateway may still be receiving it.
    pub(crate) fn has_running_source(&self, stream: &str) -> bool {
        let mut sources = self.list_sources(stream);
        let selected = sources.find(|(id, _)| self.find_grid(stream, id).is_some());
        selected.is_some_and(|(_, source)| {
            (self.list_backlogs(stream))
                .any(|(name, report)| !report.is_idle && source.gateways.contains(name))
        })
    }

    /// Returns the publication of the name `stream`, if its selected source is `id`.
    fn find_grid(&self, stream: &str, id: &str) -> Option<Grid<'_>> {
        let stream = self.timeline.find_stream(stream)?;
        let publication = self.streams[&stream.epoch].publication.as_ref()?;
        (publication.is_active && publication.source == id).then_some(Grid {
            stream,
            publication,
        })
    }

    pub(crate) fn apply_source_command(
        &mut self,
        command: &SourceCommand,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        match command {
            SourceCommand::Append {
                request,
                received_at_us,
            } => {
                let is_stored = self.record_request(request, *received_at_us)?;
                if self.rule_version < RuleVersion::V4 && self.proves_lost_removal(request) {
                    return self.delete_stream(&request.stream, records);
                }
                if !is_stored {
                    return Ok(Outcome::Unchanged);
                }
                self.publish_announced_events(&request.stream, records);
                self.publish_source(&request.stream, records);
                Ok(Outcome::Applied)
            }
            SourceCommand::AdvanceClock { now_us, wall_us } => {
                self.sources.raise_clock(*now_us);
                if let Some(wall_us) = wall_us {
                    self.sources.wall_offset_us = now_us.saturating_sub(*wall_us);
                }
                Ok(Outcome::Unchanged)
            }
            SourceCommand::AddEvents {
                upload,
                received_at_us,
            } => self.record_event_upload(upload, *received_at_us),
            SourceCommand::Plan(plan) => self.apply_plan(plan, records),
        }
    }

    /// A run that began after a stream's end is selected only once that stream is gone. So if it has
    /// been, a recovery has brought the stream back. Version 3 then deletes it again.
    fn proves_lost_removal(&self, request: &AppendRequest) -> bool {
        let stream = self.timeline.find_stream(&request.stream);
        let source = self.get_source(&request.stream, &request.source);
        let started_at_us = source.map_or(request.started_at_us, |source| source.started_at_us);
        request.was_selected
            && stream.is_some_and(|stream| stream.ended)
            && (self.get_deleted_at_us(&request.stream)).is_some_and(|ended_at_us| {
                ended_at_us < started_at_us && Some(ended_at_us) <= self.sources.recovered_at_us
            })
    }

    /// Returns the rejection of the first action that was skipped, if any.
    fn apply_plan(&mut self, plan: &Plan, records: &mut Vec<Record>) -> Result<Outcome, Rejection> {
        let (name, track_mask) = (plan.stream.as_str(), plan.condition.track_mask);
        let stream = self.timeline.find_stream(name);
        let condition = PlanCondition {
            track_mask,
            part_count: stream.map_or(0, |stream| count_parts(stream, track_mask)),
            ..self.get_plan_condition(name)
        };
        let entry = self.sources.streams.get_mut(name);
        let entry = entry.filter(|_| condition == plan.condition);
        entry.ok_or(Rejection::StaleRequest)?.version += 1;
        let actions = plan.actions.iter();
        let results =
            Vec::from_iter(actions.map(|action| self.apply_action(name, action, records)));
        self.publish_source(name, records);
        if self.rule_version >= RuleVersion::V4 {
            self.record_attempts(name, &plan.actions, &results);
        }
        Result::<(), _>::from_iter(results).map(|()| Outcome::Applied)
    }

    fn apply_action(
        &mut self,
        name: &str,
        action: &Action,
        records: &mut Vec<Record>,
    ) -> Result<(), Rejection> {
        let deleted_at_us = self.get_deleted_at_us(name);
        if let Action::CreateStream { definition, epoch } = action {
            if (self.list_sources(name))
                .all(|(_, source)| Some(source.started_at_us) <= deleted_at_us)
            {
                return Err(reject("no source began after the stream's deletion"));
            }
            return self
                .create_stream(name, definition, *epoch, records)
                .map(drop);
        }
        if let Action::Continue { source, .. } = action
            && self.rule_version >= RuleVersion::V4
            && self.find_grid(name, source).is_none()
        {
            self.flush_text(name, records);
        }
        self.edit_with_sources(name, records, |editor, sources| {
            editor.apply_action(
                action,
                &mut Candidates {
                    sources,
                    deleted_at_us,
                },
            )
        })
    }

    /// Publishes what continues the selected source of the name `stream`, if it has one.
    fn publish_source(&mut self, stream: &str, records: &mut Vec<Record>) {
        let _ = self.edit_with_sources(stream, records, |editor, sources| {
            editor.get_publisher(sources)?.publish_parts();
            Ok(())
        });
    }

    fn edit_with_sources(
        &mut self,
        name: &str,
        records: &mut Vec<Record>,
        edit: impl FnOnce(&mut StreamEditor, &mut BTreeMap<String, Source>) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let entry = self.sources.streams.remove_entry(name);
        let (key, mut entry) = entry.ok_or_else(|| reject("the stream has no source"))?;
        let result = (self.edit_stream(name, records))
            .and_then(|mut editor| edit(&mut editor, &mut entry.sources));
        self.sources.streams.insert(key, entry);
        result
    }
}

impl SourceTable {
    pub(crate) fn record_recovery(&mut self) {
        self.recovered_at_us = Some(self.clock_us);
    }

    /// Returns the new value of the clock.
    fn raise_clock(&mut self, time_us: i64) -> i64 {
        if time_us - self.clock_us > clock::MIN_OUTAGE_US {
            self.resumed_at_us = time_us;
        }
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

fn list_published_sections(stream: &Stream) -> BTreeMap<String, InitId> {
    let tracks = stream.tracks.iter().zip(&stream.definition.tracks);
    let sections = tracks.filter_map(|(track, definition)| {
        Some((
            definition.name.clone(),
            track.segments().back()?.header.init?,
        ))
    });
    sections.collect()
}

/// Counts the parts that the tracks in `track_mask` have had.
fn count_parts(stream: &Stream, track_mask: u64) -> u64 {
    let tracks = stream
        .iter_media_tracks()
        .filter(|(id, _)| track_mask >> id.0 & 1 == 1);
    tracks.map(|(_, track)| track.part_indices().end).sum()
}
