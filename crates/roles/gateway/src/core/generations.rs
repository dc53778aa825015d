//! Splits a named run into sources wherever its timestamps go back.
//!
//! A source's decode times only rise. Earlier times are normally late or repeated media, but not if
//! the request shows that the encoder produced them after everything else.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{sources::derive_source_id, types::Context};

/// A track follows another into a new source only if their times are within this many target durations.
const MAX_TRACK_DISTANCE: i64 = 3;
/// The origins' sources are searched for this many generations after the newest known one.
const MAX_UNKNOWN_GENERATIONS: u32 = 4096;

/// Counts the steps back of one run. Each generation is a source.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Generations {
    newest: u32,
    /// The generation of a track that has had no fragment.
    initial: u32,
    tracks: BTreeMap<String, TrackGeneration>,
    /// The running time at which the newest generation began, and its latest decode time.
    #[serde(skip)]
    progress_us: Option<(i64, i64)>,
    #[serde(skip)]
    is_changed: bool,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct TrackGeneration {
    current: u32,
    previous: u32,
    /// A segment with a lower number belongs to the previous generation.
    first_segment_number: Option<u64>,
    /// The number of the newest fragment's segment. An older value would make a delayed request look
    /// like a step back, so after a restart `position` replaces it.
    #[serde(skip)]
    max_segment_number: Option<u64>,
    /// The fragment of `current` with the highest decode time. The stored one can be an earlier fragment.
    position: Option<Position>,
    /// A later fragment has had a lower `mfhd` number.
    has_unordered_sequence_numbers: bool,
}

/// The numbers of one fragment. A fragment with an earlier time and a higher number follows a step back.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
struct Position {
    start_us: i64,
    segment_number: Option<u64>,
    sequence_number: u32,
    /// False if it comes from an earlier process, after which any number of requests can be lost.
    #[serde(skip)]
    is_live: bool,
}

/// What a fragment and its request say about its order.
pub(crate) struct Order {
    pub start_us: i64,
    /// From the request's path.
    pub segment_number: Option<u64>,
    /// From the `mfhd` box.
    pub sequence_number: u32,
    /// It does not start after the previous fragment of its request.
    pub is_behind_request: bool,
}

/// Where a fragment lies in its track's current generation.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Placement {
    /// It starts after the newest sample.
    Newest,
    Repetition,
    /// It is no repetition, and does not start after the newest sample.
    Behind {
        /// From the `mfhd` box of the newest fragment, which a restart reads from the spool.
        newest_sequence_number: u32,
    },
}

impl Generations {
    pub fn get_newest(&self) -> u32 {
        self.newest
    }

    pub fn get_current(&self, track: &str) -> u32 {
        self.tracks
            .get(track)
            .map_or(self.initial, |track| track.current)
    }

    /// Continues with the newest generation among the origins' `sources` of the run `name`, if an
    /// old or empty disk lacks it. Returns whether it does.
    pub fn restore_newest(&mut self, name: &str, sources: &[String]) -> bool {
        let sources = BTreeSet::from_iter(sources);
        let count = if sources.is_empty() {
            0
        } else {
            MAX_UNKNOWN_GENERATIONS
        };
        let mut unknown = self.newest + 1..=self.newest + count;
        let newest =
            unknown.rfind(|&generation| sources.contains(&format_source(name, generation)));
        if let Some(newest) = newest {
            *self = Self {
                newest,
                initial: newest,
                ..Self::default()
            };
        }
        newest.is_some()
    }

    /// Returns the generation of a fragment of `track`.
    pub fn assign_fragment(
        &mut self,
        track: &str,
        order: &Order,
        placement: Placement,
        context: &Context,
    ) -> u32 {
        let track = self.tracks.entry(track.into()).or_insert(TrackGeneration {
            current: self.initial,
            ..TrackGeneration::default()
        });
        if order.segment_number.is_some() && order.segment_number < track.first_segment_number {
            return track.previous;
        }
        let stored = track.position.filter(|stored| {
            !stored.is_live
                && order.start_us < stored.start_us
                && placement != Placement::Repetition
        });
        let max_segment_number =
            (track.max_segment_number).max(stored.and_then(|stored| stored.segment_number));
        let has_new_number = (order.segment_number.zip(max_segment_number))
            .is_some_and(|(number, max_number)| number > max_number);
        let follows_stored = stored.is_some_and(|stored| {
            has_new_number
                || (!track.has_unordered_sequence_numbers
                    && order.sequence_number > stored.sequence_number)
        });
        let steps_back = match placement {
            _ if follows_stored => true,
            Placement::Behind {
                newest_sequence_number,
            } => {
                let is_next = newest_sequence_number > 0
                    && order.sequence_number == newest_sequence_number.wrapping_add(1);
                has_new_number || is_next || order.is_behind_request
            }
            _ => false,
        };
        if steps_back && track.current == self.newest {
            self.newest += 1;
            self.progress_us = Some((context.running_us, order.start_us));
        }
        // A track that has not stepped back by now never will, and must stay with the others.
        let target_us = context.get_target_duration_us();
        let is_left_behind = self.progress_us.is_some_and(|(began_at_us, time_us)| {
            context.running_us - began_at_us > target_us
                && (order.start_us - time_us).abs() <= MAX_TRACK_DISTANCE * target_us
        });
        let changes_generation = track.current < self.newest && (steps_back || is_left_behind);
        if changes_generation {
            (track.previous, track.current) = (track.current, self.newest);
            track.first_segment_number = order.segment_number.filter(|_| has_new_number);
            (track.max_segment_number, track.position) = (None, None);
        }
        self.is_changed |= changes_generation;
        self.is_changed |= track.advance_position(order);
        if placement == Placement::Newest || changes_generation {
            track.max_segment_number = track.max_segment_number.max(order.segment_number);
        }
        if let Some((_, time_us)) = self
            .progress_us
            .as_mut()
            .filter(|_| track.current == self.newest)
        {
            *time_us = order.start_us;
        }
        track.current
    }

    /// Returns whether the value must be stored again.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_changed)
    }
}

impl TrackGeneration {
    /// Returns whether the fragment is the first to show that the `mfhd` numbers have no order.
    fn advance_position(&mut self, order: &Order) -> bool {
        if (self.position).is_some_and(|position| order.start_us <= position.start_us) {
            return false;
        }
        let previous = self.position.replace(Position {
            start_us: order.start_us,
            segment_number: order.segment_number,
            sequence_number: order.sequence_number,
            is_live: true,
        });
        previous.is_some_and(|previous| order.sequence_number < previous.sequence_number)
            && !std::mem::replace(&mut self.has_unordered_sequence_numbers, true)
    }
}

/// Returns the source of a generation of the run `name`. Every gateway derives the same one.
pub(crate) fn format_source(name: &str, generation: u32) -> String {
    match generation {
        0 => name.into(),
        _ => derive_source_id(name, &generation.to_string()),
    }
}
