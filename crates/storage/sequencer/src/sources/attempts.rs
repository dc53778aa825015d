//! Remembers the actions that the log refuses, or that change nothing, so that the planner tries others.
//!
//! Only the planner and the status read this. The effect of no command depends on it.

use serde::{Deserialize, Serialize};

use super::Action;
use crate::{Rejection, Sequencer};

/// A failed action is proposed again after this time.
const RETRY_INTERVAL_US: i64 = 1_000_000;
/// An action that has not been proposed for this long is forgotten.
const RETENTION_US: i64 = 10_000_000;
/// Twice the number of tracks, each of which can have a failed action and a new one.
const MAX_ATTEMPTS: usize = 2 * livetier_timeline::MAX_TRACKS;

/// The recent actions of one stream, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempts(Vec<Attempt>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempt {
    /// The source that the action names, or else the selected one.
    pub source: String,
    pub action: Action,
    pub rejection: Option<String>,
    /// The number of parts and segments that the stream has had after the action's plan.
    pub progress: u64,
    pub applied_at_us: i64,
    /// The same action was refused before, or the stream has not advanced since it was applied before.
    /// A single refusal is no failure, because an append can overtake a plan.
    pub has_failed: bool,
}

impl Attempts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn record_attempt(&mut self, mut attempt: Attempt) {
        let index = (self.0.iter()).position(|old| old.is_of(&attempt.source, &attempt.action));
        attempt.has_failed = index.map(|index| self.0.remove(index)).is_some_and(|old| {
            old.progress == attempt.progress
                || (old.rejection.is_some() && attempt.rejection.is_some())
        });
        (self.0).retain(|old| {
            old.has_failed || old.rejection.is_some() || old.progress == attempt.progress
        });
        if self.0.len() == MAX_ATTEMPTS {
            self.0.remove(0);
        }
        self.0.push(attempt);
    }

    pub fn remove_expired(&mut self, clock_us: i64) {
        (self.0).retain(|attempt| clock_us - attempt.applied_at_us < RETENTION_US);
    }

    pub fn list_failures(&self) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.0.iter().filter(|attempt| attempt.has_failed)
    }

    /// Whether `action` for `source` has failed, and its retry is not due at the log's time `clock_us`.
    pub fn is_suspended(&self, source: &str, action: &Action, clock_us: i64) -> bool {
        self.list_failures().any(|attempt| {
            attempt.is_of(source, action) && clock_us - attempt.applied_at_us < RETRY_INTERVAL_US
        })
    }
}

impl Attempt {
    /// Ignores the fields that differ in each proposal.
    fn is_of(&self, source: &str, action: &Action) -> bool {
        self.source == source
            && match (&self.action, action) {
                (Action::Select { start, .. }, Action::Select { start: other, .. }) => {
                    start.start_us == other.start_us
                }
                (
                    Action::CreateStream { definition, .. },
                    Action::CreateStream {
                        definition: other, ..
                    },
                ) => definition == other,
                (own, other) => own == other,
            }
    }

    fn describe_failure(&self) -> String {
        let step = match &self.action {
            Action::CreateStream { .. } => "create the stream".into(),
            Action::SetLimits(_) => "raise the stream's limits".into(),
            Action::PutTrack { description, .. } => {
                format!("describe track {:?}", description.name)
            }
            Action::Select { .. } | Action::Continue { .. } => "select the run".into(),
            Action::Deselect => "leave the run".into(),
            Action::Attach { track, .. } | Action::Rejoin { track, .. } => {
                format!("resume track {track:?}")
            }
            Action::Detach { track, .. } => format!("stop track {track:?}"),
            Action::InsertGaps { track, .. } | Action::AppendGap { track, .. } => {
                format!("declare a gap in track {track:?}")
            }
            Action::SetRules(_) => "change the segment rules".into(),
            Action::ShiftDates { .. } => "correct the dates".into(),
        };
        let run = match self.source.as_str() {
            "" => String::new(),
            source => format!(" (run {source:?})"),
        };
        let cause = (self.rejection.as_deref()).unwrap_or("the step publishes nothing");
        format!("the origins cannot {step}{run}: {cause}")
    }
}

impl Action {
    /// Returns the source that this action concerns while `selected` is the stream's latest.
    pub(super) fn get_source<'a>(&'a self, selected: Option<&'a str>) -> &'a str {
        match self {
            Self::Select { source, .. } | Self::Continue { source, .. } => source,
            _ => selected.unwrap_or_default(),
        }
    }
}

impl Sequencer {
    /// Describes the latest step for the name `stream` that the log refuses, or that changes nothing.
    pub fn describe_plan_failure(&self, stream: &str) -> Option<String> {
        let attempts = &self.sources.streams.get(stream)?.attempts;
        Some(attempts.list_failures().next_back()?.describe_failure())
    }

    /// Records the `actions` of a plan that has just been applied, each with its result.
    pub(super) fn record_attempts(
        &mut self,
        name: &str,
        actions: &[Action],
        results: &[Result<(), Rejection>],
    ) {
        let stream = self.timeline.find_stream(name);
        let tracks = stream.iter().flat_map(|stream| stream.iter_media_tracks());
        let progress = tracks
            .map(|(_, track)| (track.part_indices().end, track.next_segment_msn()))
            .fold(0, |sum: u64, (part_count, next_msn)| {
                (sum.wrapping_add(part_count)).wrapping_add(next_msn.unwrap_or(0))
            });
        let publication =
            stream.and_then(|stream| self.streams[&stream.epoch].publication.as_ref());
        let selected = publication.map(|publication| publication.source.as_str());
        let Some(entry) = self.sources.streams.get_mut(name) else {
            return;
        };
        for (action, result) in actions.iter().zip(results) {
            entry.attempts.record_attempt(Attempt {
                source: action.get_source(selected).into(),
                action: action.clone(),
                rejection: result.as_ref().err().map(Rejection::to_string),
                progress,
                applied_at_us: self.sources.clock_us,
                has_failed: false,
            });
        }
    }
}
