//! The order in which an encoder has produced the fragments of one track.
//!
//! Decode times show that order only between two steps back. A gateway that has missed one side of
//! such a step finds the right source for a fragment by these numbers.

use std::cmp::Ordering;

use livetier_encoding::is_default;
use serde::{Deserialize, Serialize};

/// A smaller step back is an overlap, which continues its track.
const MIN_STEP_US: i64 = 1_000_000;
/// No request is overtaken by one that arrives this much earlier.
const MAX_LATE_US: i64 = 60_000_000;

/// One fragment of a named run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct EncoderPosition {
    /// From the request's path.
    pub segment_number: Option<u64>,
    /// From the `mfhd` box.
    pub sequence_number: u32,
    /// The decode time, which includes `shift_us`.
    pub start_us: i64,
    pub arrived_at_us: i64,
    /// What the gateway has added to the encoder's decode times.
    #[serde(skip_serializing_if = "is_default")]
    pub shift_us: i64,
}

/// The known fragments of a recording with the lowest and the highest decode time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Numbering {
    pub first: EncoderPosition,
    pub last: EncoderPosition,
    /// The numbers have fallen while the decode times rose, so they show no order.
    #[serde(skip_serializing_if = "is_default")]
    pub is_unordered: bool,
}

impl EncoderPosition {
    pub(super) fn get_numbers(&self) -> (Option<u64>, u32) {
        (self.segment_number, self.sequence_number)
    }

    /// Either number alone can wrap around, or start again.
    fn is_numbered_before(&self, later: &Self) -> bool {
        self.segment_number.is_some() == later.segment_number.is_some()
            && self.get_numbers() < later.get_numbers()
            && self.sequence_number <= later.sequence_number
    }

    /// Whether the timestamps went back between this fragment and `later`. An encoder that restarts its
    /// numbers has lower numbers at higher decode times too, but those do not run ahead of the arrivals.
    pub fn precedes_step_to(&self, later: &Self) -> bool {
        let lateness_us = self.arrived_at_us - later.arrived_at_us;
        self.has_step_back_to(later)
            && lateness_us <= MAX_LATE_US
            && self.start_us - later.start_us - lateness_us >= MIN_STEP_US
    }

    /// Whether the request of `later` can have overtaken that of this fragment.
    pub fn is_overtaken_by(&self, later: &Self) -> bool {
        self.is_numbered_before(later)
            && self.sequence_number < later.sequence_number
            && self.arrived_at_us - later.arrived_at_us <= MAX_LATE_US
    }

    fn has_step_back_to(&self, later: &Self) -> bool {
        self.is_numbered_before(later)
            && self.start_us - later.start_us >= MIN_STEP_US
            && self.shift_us == later.shift_us
    }
}

impl Numbering {
    /// Returns `numbering` with a further fragment of its recording.
    pub(super) fn add_position(numbering: Option<Self>, position: EncoderPosition) -> Self {
        let mut numbering = numbering.unwrap_or(Self {
            first: position,
            last: position,
            is_unordered: false,
        });
        if position.start_us < numbering.first.start_us {
            numbering.is_unordered |= position.get_numbers() > numbering.first.get_numbers();
            numbering.first = position;
        } else if position.start_us > numbering.last.start_us {
            numbering.is_unordered |= position.get_numbers() < numbering.last.get_numbers();
            numbering.last = position;
        }
        numbering
    }

    /// Returns whether `position` precedes a step back before the recording, follows one after it, or
    /// fits the recording's timeline.
    pub fn compare_position(&self, position: &EncoderPosition) -> Ordering {
        if self.is_unordered {
            Ordering::Equal
        } else if position.precedes_step_to(&self.first) {
            Ordering::Less
        } else if self.last.has_step_back_to(position) {
            Ordering::Greater
        } else {
            Ordering::Equal
        }
    }
}
