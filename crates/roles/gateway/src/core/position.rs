//! How far one track of a named run has got, and whether a fragment continues it.

use serde::{Deserialize, Serialize};

use livetier_cmaf::MAX_OVERLAP_US;
use livetier_sequencer::sources::EncoderPosition;

use super::{clock::TimeShift, types::Context};

/// The tracks of one period are within this many target durations of each other.
const MAX_TRACK_DISTANCE: i64 = 3;
/// No late request precedes the first media that the gateway has had by this much.
const MAX_LATE_US: i64 = 60_000_000;
/// A smaller rise of a track's delay at a step is jitter, and no dropout.
const MIN_DROPOUT_US: i64 = 500_000;

/// The segment number and the `mfhd` number of a fragment.
pub(crate) type Numbers = (Option<u64>, u32);

/// What a fragment and its request say about its order. The times include the track's shift.
#[derive(Clone, Copy)]
pub(crate) struct Order {
    pub start_us: i64,
    pub end_us: i64,
    pub arrived_at_us: i64,
    /// The least difference between arrival and end, of the fragment and the later ones of its request.
    pub delay_us: i64,
    /// From the request's path.
    pub segment_number: Option<u64>,
    /// From the `mfhd` box.
    pub sequence_number: u32,
    /// From the start of the last sample to the end of the request's previous fragment.
    pub previous_us: Option<(i64, i64)>,
    pub is_independent: bool,
}

/// Where a fragment lies in its track's current source.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Placement {
    /// It starts after the newest sample.
    Newest,
    Repetition,
    /// It is no repetition, and does not start after the newest sample.
    Behind {
        /// From the `mfhd` box of the newest fragment, which a restart reads from the spool.
        newest_sequence_number: u32,
        /// The track has other samples for its time, and nothing else suggests a second encoder.
        replaces_samples: bool,
    },
}

/// How the timestamps of a fragment leave those of its track.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    Back,
    Forward,
}

/// How directly a fragment follows its track's newest, in rising order of certainty.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Succession {
    /// No number shows that the encoder has produced it later.
    Unproven,
    /// Media is missing between the two, or still on its way.
    Later,
    /// It is in the next segment. The request of the previous one may be incomplete.
    NextSegment,
    NextFragment,
}

/// The fragment with the highest decode time. The stored one can be an earlier fragment.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Position {
    pub start_us: i64,
    pub end_us: i64,
    pub segment_number: Option<u64>,
    pub sequence_number: u32,
    /// 0 if the gateway has not seen the fragment, or an earlier release has stored it.
    pub arrived_at_us: i64,
    /// The arrival and the end of the least delayed of the recent fragments.
    reference_us: (i64, i64),
    /// The lowest decode time that the track has had.
    pub first_us: i64,
    /// A later fragment has had a lower `mfhd` number.
    pub has_unordered_numbers: bool,
    /// False if it comes from an earlier process, after which any number of requests can be lost.
    #[serde(skip)]
    is_live: bool,
}

impl Order {
    /// Returns the segment number, the `mfhd` number and the start, by which a burst is sorted.
    pub fn get_key(&self) -> (Option<u64>, u32, i64) {
        (self.segment_number, self.sequence_number, self.start_us)
    }

    pub fn get_numbers(&self) -> Numbers {
        (self.segment_number, self.sequence_number)
    }

    /// `shift_us` is the track's shift.
    pub fn to_position(self, shift_us: i64) -> EncoderPosition {
        EncoderPosition {
            segment_number: self.segment_number,
            sequence_number: self.sequence_number,
            start_us: self.start_us,
            arrived_at_us: self.arrived_at_us,
            shift_us,
        }
    }

    pub fn shift_times(self, shift_us: i64) -> Self {
        Self {
            start_us: self.start_us + shift_us,
            end_us: self.end_us + shift_us,
            delay_us: self.delay_us - shift_us,
            ..self
        }
    }
}

impl Position {
    pub fn new(order: &Order) -> Self {
        Self {
            start_us: order.start_us,
            end_us: order.end_us,
            segment_number: order.segment_number,
            sequence_number: order.sequence_number,
            arrived_at_us: order.arrived_at_us,
            reference_us: (order.arrived_at_us, order.end_us),
            first_us: order.start_us,
            has_unordered_numbers: false,
            is_live: true,
        }
    }

    pub fn get_numbers(&self) -> Numbers {
        (self.segment_number, self.sequence_number)
    }

    pub fn record_fragment(&mut self, order: &Order, context: &Context) {
        self.first_us = self.first_us.min(order.start_us);
        if order.start_us <= self.start_us {
            return;
        }
        let (previous, next) = (*self, Self::new(order));
        let keeps_reference = previous.get_delay_us() < next.get_delay_us()
            && order.end_us - previous.reference_us.1 < 2 * context.get_target_duration_us();
        *self = Self {
            reference_us: (if keeps_reference { previous } else { next }).reference_us,
            first_us: previous.first_us,
            has_unordered_numbers: previous.has_unordered_numbers
                || order.sequence_number < previous.sequence_number,
            ..next
        };
    }

    /// Returns the step of the timestamps that precedes a fragment, unless it is new or late media of
    /// the same timeline.
    pub fn find_step(
        &self,
        order: &Order,
        placement: Placement,
        context: &Context,
    ) -> Option<(Direction, Succession)> {
        let succession = self.find_succession(order, placement);
        let is_proven = succession > Succession::Unproven;
        let steps_back = match placement {
            // An encoder that loops a clip repeats its samples under new numbers.
            Placement::Repetition => {
                self.is_live && is_proven && self.end_us - order.start_us >= MAX_OVERLAP_US
            }
            Placement::Newest if order.start_us >= self.start_us => {
                let is_jump = self.measure_jump_us(order, succession, context)
                    > context.get_max_track_distance_us();
                return (is_proven && is_jump).then_some((Direction::Forward, succession));
            }
            _ => {
                // An encoder that has restarted under its old name cannot have got that far in the pause.
                let pause_us = order.arrived_at_us - self.arrived_at_us;
                let is_inside_run = matches!(
                    placement,
                    Placement::Behind {
                        replaces_samples: true,
                        ..
                    }
                ) && self.is_live
                    && self.end_us - order.start_us >= MAX_OVERLAP_US
                    && order.start_us - self.first_us
                        > pause_us + context.get_max_track_distance_us();
                is_proven
                    || (order.is_independent
                        && (order.start_us < self.first_us - MAX_LATE_US || is_inside_run)
                        && pause_us >= 0)
            }
        };
        steps_back.then_some((Direction::Back, succession))
    }

    pub fn find_succession(&self, order: &Order, placement: Placement) -> Succession {
        let newest_number = match placement {
            Placement::Behind {
                newest_sequence_number,
                ..
            } => newest_sequence_number,
            _ => self.sequence_number,
        };
        let is_next = newest_number > 0 && order.sequence_number == newest_number.wrapping_add(1);
        // The spool has later fragments than a position that an earlier process has stored. The next
        // one can overlap it.
        let is_outdated = placement != Placement::Newest
            && !(self.is_live && self.count_segments(order) > Some(1))
            && order.start_us >= (self.end_us - MAX_OVERLAP_US).max(self.start_us + 1);
        let is_ordered =
            !self.has_unordered_numbers && order.sequence_number > self.sequence_number;
        let is_behind_request =
            (order.previous_us).is_some_and(|(last_us, _)| order.start_us <= last_us);
        if is_outdated {
            let is_later = is_behind_request || (is_next && placement != Placement::Repetition);
            if is_later {
                Succession::Later
            } else {
                Succession::Unproven
            }
        } else if (is_next && (self.is_live || !self.has_unordered_numbers))
            || (order.previous_us).is_some_and(|(_, end_us)| end_us == self.end_us)
        {
            Succession::NextFragment
        } else if self.count_segments(order) == Some(1) && self.is_live {
            Succession::NextSegment
        } else if self.count_segments(order) > Some(0)
            || is_behind_request
            || (is_ordered && (!self.is_live || placement == Placement::Newest))
        {
            Succession::Later
        } else {
            Succession::Unproven
        }
    }

    /// Returns the shift with which a fragment at `start_us` continues the track. It leaves a hole if
    /// `delay_us` shows that media is missing.
    pub fn compute_seamless_shift_us(&self, start_us: i64, delay_us: i64) -> i64 {
        let contiguous_us = self.end_us.max(self.start_us + 1) - start_us;
        let punctual_us = delay_us - self.get_delay_us();
        match self.arrived_at_us > 0 && punctual_us - contiguous_us > MIN_DROPOUT_US {
            true => punctual_us,
            false => contiguous_us,
        }
    }

    pub fn shift_times(&mut self, shift: TimeShift) {
        shift.apply_to(&mut self.arrived_at_us);
        shift.apply_to(&mut self.reference_us.0);
    }

    /// Returns how much of the time before a fragment neither lost requests nor a dropout explain.
    fn measure_jump_us(&self, order: &Order, succession: Succession, context: &Context) -> i64 {
        let fragment_count = (order.sequence_number.checked_sub(self.sequence_number))
            .filter(|&count| count > 0)
            .map(u64::from);
        let counts = fragment_count.into_iter().chain(self.count_segments(order));
        let missing_count = match succession {
            Succession::NextFragment => 0,
            _ => counts.min().unwrap_or(0).min(u32::MAX.into()) as i64,
        };
        let unexplained_us =
            order.start_us - self.end_us - 2 * missing_count * context.get_target_duration_us();
        unexplained_us.min(self.get_delay_us() - order.delay_us)
    }

    /// Returns by how much the segment number of `order` exceeds that of the track.
    fn count_segments(&self, order: &Order) -> Option<u64> {
        order.segment_number?.checked_sub(self.segment_number?)
    }

    /// Returns the least difference between arrival and end of the recent fragments.
    pub fn get_delay_us(&self) -> i64 {
        self.reference_us.0 - self.reference_us.1
    }
}

impl Context<'_> {
    pub fn get_max_track_distance_us(&self) -> i64 {
        MAX_TRACK_DISTANCE * self.get_target_duration_us()
    }
}
