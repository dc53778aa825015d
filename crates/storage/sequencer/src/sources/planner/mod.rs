//! Decides what a stream publishes. No stored log depends on this module, so it may change freely.

mod backlog;
mod copies;
mod dates;
mod handover;
mod limits;
mod locked_switch;
mod mapping;
mod pauses;
mod rejoin;
mod repair;
mod selection;
mod switching;
mod timing;

use std::collections::BTreeMap;

pub use backlog::Backlog;
use livetier_timeline::{Stream, TrackId};
pub(super) use mapping::{Target, map_tracks};

use self::timing::STUCK_BACKLOG_US;
use super::{Action, Plan, PlanCondition, Source, StreamSources, count_parts, publication::Grid};
use crate::{Sequencer, editor::StreamState};

/// Players read the list of tracks once, so a run's further tracks are awaited for this long.
const TRACK_DISCOVERY_US: i64 = 1_000_000;
const MAX_SEGMENT_US: i64 = 30_000_000;
/// Bounds the sources that one plan considers.
const NEIGHBOR_COUNT: usize = 8;

/// The leader's clocks and a random number.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlannerInput {
    /// The cluster clock.
    pub now_us: i64,
    /// Microseconds since the Unix epoch. Only dates depend on it.
    pub wall_us: i64,
    pub random: u64,
}

/// Actions, and the tracks in which a further part would make them stale.
#[derive(Default)]
struct Decision {
    actions: Vec<Action>,
    track_mask: u64,
}

/// The sources of one name.
#[derive(Clone, Copy)]
struct Inputs<'a> {
    sequencer: &'a Sequencer,
    name: &'a str,
    entry: &'a StreamSources,
    clocks: &'a PlannerInput,
    /// The longest segment that the stream allows, or that any stream does if it does not exist.
    max_segment_us: i64,
}

/// A stream that has not ended, with its sources.
struct Planner<'a> {
    inputs: Inputs<'a>,
    stream: &'a Stream,
    state: &'a StreamState,
    /// The sources that may have something to publish.
    recent_sources: BTreeMap<&'a str, &'a Source>,
}

/// Returns what should happen next to the stream called `name`, if anything.
pub fn plan_stream(sequencer: &Sequencer, name: &str, input: &PlannerInput) -> Option<Plan> {
    let stream = sequencer.timeline.find_stream(name);
    let inputs = Inputs {
        sequencer,
        name,
        entry: sequencer.sources.streams.get(name)?,
        clocks: input,
        max_segment_us: stream.map_or(MAX_SEGMENT_US, |stream| {
            stream.definition.max_segment_duration_us() as i64
        }),
    };
    let decision = match stream {
        None => inputs.plan_creation()?.into(),
        Some(stream) if stream.ended => return None,
        Some(stream) => Planner::new(inputs, stream).decide_next_step()?,
    };
    Some(Plan {
        stream: name.into(),
        condition: PlanCondition {
            track_mask: decision.track_mask,
            part_count: stream.map_or(0, |stream| count_parts(stream, decision.track_mask)),
            ..sequencer.get_plan_condition(name)
        },
        actions: decision.actions,
    })
}

impl<'a> Planner<'a> {
    fn new(inputs: Inputs<'a>, stream: &'a Stream) -> Self {
        let state = &inputs.sequencer.streams[&stream.epoch];
        let publication = state.publication.as_ref();
        let published_at_us = publication.map_or(0, |old| old.published_at_us);
        let mut recent_sources = inputs.list_sources_around(published_at_us);
        let previous = publication.and_then(|old| inputs.entry.sources.get_key_value(&old.source));
        recent_sources.extend(previous.map(|(id, source)| (id.as_str(), source)));
        Self {
            inputs,
            stream,
            state,
            recent_sources,
        }
    }

    fn list_recent_sources(&self) -> impl Iterator<Item = (&'a str, &'a Source)> {
        self.recent_sources
            .iter()
            .map(|(id, source)| (*id, *source))
    }

    fn decide_next_step(&self) -> Option<Decision> {
        let Some((grid, source)) = self.get_selected() else {
            return self.filter_decision(self.plan_first_selection()?);
        };
        let filter = |decision| self.filter_decision(decision);
        (self.plan_continuation(grid, source).and_then(filter))
            .or_else(|| self.plan_repairs(grid, source).and_then(filter))
            .or_else(|| self.plan_new_tracks(grid, source).and_then(filter))
            .or_else(|| self.plan_switch(grid, source).and_then(filter))
            .or_else(|| self.plan_limits(grid, source).and_then(filter))
            .or_else(|| self.plan_dates(grid, source).and_then(filter))
            .or_else(|| self.plan_descriptions(grid, source).and_then(filter))
    }

    /// Returns `decision`, unless it has no action that has not just failed.
    fn filter_decision(&self, decision: Decision) -> Option<Decision> {
        let is_suspended = (decision.actions.iter()).all(|action| self.is_suspended(action));
        (!is_suspended).then_some(decision)
    }

    fn is_suspended(&self, action: &Action) -> bool {
        let publication = self.state.publication.as_ref();
        let selected = publication.map(|publication| publication.source.as_str());
        self.inputs.is_suspended(selected, action)
    }

    /// Lists the recent actions for the source `id` that have failed.
    fn list_failed_actions(&self, id: &str) -> impl Iterator<Item = &'a Action> {
        let failures = self.inputs.entry.attempts.list_failures();
        (failures.filter(move |attempt| attempt.source == id)).map(|attempt| &attempt.action)
    }

    fn get_selected(&self) -> Option<(Grid<'a>, &'a Source)> {
        let publication = (self.state.publication.as_ref()).filter(|current| current.is_active)?;
        let grid = Grid {
            stream: self.stream,
            publication,
        };
        Some((grid, self.inputs.entry.sources.get(&publication.source)?))
    }

    fn get_track_name(&self, track: TrackId) -> String {
        self.stream.definition.tracks[usize::from(track)]
            .name
            .clone()
    }
}

impl<'a> Inputs<'a> {
    /// Whether `action` has just failed, while `selected` is the stream's latest source.
    fn is_suspended(self, selected: Option<&str>, action: &Action) -> bool {
        let clock_us = self.sequencer.sources.clock_us;
        (self.entry.attempts).is_suspended(action.get_source(selected), action, clock_us)
    }

    /// Lists the sources that may be published and stopped last before `time_us`, those that stopped
    /// first after it, and the newest. An encoder that keeps restarting leaves thousands of others.
    fn list_sources_around(self, time_us: i64) -> BTreeMap<&'a str, &'a Source> {
        let (index, key) = (&self.entry.arrival_index, (time_us, String::new()));
        // A run's last request can arrive long after the first of its successor.
        let earlier = index
            .range((time_us - STUCK_BACKLOG_US, String::new())..key.clone())
            .rev();
        let entries = (earlier.take(NEIGHBOR_COUNT))
            .chain(index.range(key.clone()..).take(NEIGHBOR_COUNT))
            .chain(index.range(key..).rev().take(NEIGHBOR_COUNT));
        let deleted_at_us = self.sequencer.get_deleted_at_us(self.name);
        (entries.map(|(_, id)| (id.as_str(), &self.entry.sources[id])))
            .filter(|(_, source)| {
                Some(source.started_at_us) > deleted_at_us && source.get_last_arrival_us().is_some()
            })
            .collect()
    }
}

impl Decision {
    fn push_action(&mut self, track: TrackId, action: Action) {
        self.track_mask |= 1 << track.0;
        self.actions.push(action);
    }
}

impl From<Vec<Action>> for Decision {
    fn from(actions: Vec<Action>) -> Self {
        Self {
            actions,
            track_mask: 0,
        }
    }
}

impl From<Action> for Decision {
    fn from(action: Action) -> Self {
        vec![action].into()
    }
}
