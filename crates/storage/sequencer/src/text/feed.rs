//! The cues that one sender has uploaded for one track, and that are not published yet.

use std::{collections::BTreeSet, ops::Range};

use livetier_timeline::{Cue, TrackDefinition};
use serde::{Deserialize, Serialize};

use super::{CueClock, TextExtent, TextUpload};

/// The period of MPEG-2 timestamps: 2^33 ticks of 90 kHz.
const MPEG2_PERIOD_US: i64 = 95_443_717_689;
/// An upload that spans more than this is a prepared file. Its cues are never moved in time.
const MAX_LIVE_SPAN_US: i64 = 30_000_000;
/// What a pending cue counts for beyond its text.
const CUE_OVERHEAD_BYTES: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Feed {
    pub description: TrackDefinition,
    pub definitions: String,
    /// In the order of their arrival.
    pub cues: Vec<PendingCue>,
    /// `None` if the sender does not say how far it has got.
    pub coverage: Option<Coverage>,
    /// The time of the latest upload, on the replicated clock.
    pub updated_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PendingCue {
    pub cue: Cue,
    pub clock: CueClock,
    pub is_prepared: bool,
    /// On the cluster clock.
    pub arrived_at_us: i64,
}

/// How far the sender has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Coverage {
    /// No further cue starts before this decode time. `None` before the first fragment.
    pub until_us: Option<i64>,
    /// The number of the latest WebVTT segment. It also covers the rest of the segment of `until_us`.
    pub segment_number: Option<u64>,
    pub clock: CueClock,
    pub arrived_at_us: i64,
}

/// The stream at the arrival of an upload.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub at_us: i64,
    pub clock_ms: u64,
    pub segment_duration_us: i64,
    /// The decode time of the newest complete segment, if the sender's timeline is being published.
    pub segment_start_us: Option<i64>,
}

impl Feed {
    pub fn insert_upload(&mut self, upload: &TextUpload, arrival: Arrival) {
        self.description = merge_descriptions(&self.description, upload.track.clone());
        self.updated_at_ms = arrival.clock_ms;
        if !upload.definitions.is_empty() {
            self.definitions.clone_from(&upload.definitions);
        }
        let starts_us = upload.cues.iter().map(|cue| cue.start_us);
        let (first_us, last_us) = (starts_us.clone().min(), starts_us.max());
        let is_prepared = last_us.unwrap_or(0) - first_us.unwrap_or(0) > MAX_LIVE_SPAN_US;
        let uploaded = BTreeSet::from_iter(upload.cues.iter().map(get_identity));
        // A repetition renews the arrival, because it may come from a later run.
        (self.cues)
            .retain(|old| old.clock != upload.clock || !uploaded.contains(&get_identity(&old.cue)));
        self.cues.extend(upload.cues.iter().map(|cue| PendingCue {
            cue: cue.clone(),
            clock: upload.clock,
            is_prepared,
            arrived_at_us: arrival.at_us,
        }));
        let previous = self.coverage.unwrap_or_default();
        let (until_us, segment_number) = match upload.extent {
            TextExtent::Unknown => return,
            TextExtent::Announced => (None, None),
            TextExtent::Until(time_us) => (Some(time_us), None),
            TextExtent::Segment(number) => {
                let expected_us = match previous
                    .segment_number
                    .and_then(|old| number.checked_sub(old))
                {
                    Some(0) => previous.until_us,
                    Some(1) => {
                        (previous.until_us).map(|time_us| time_us + arrival.segment_duration_us)
                    }
                    _ => None,
                };
                let start_us =
                    last_us.or(arrival.segment_start_us.filter(|_| expected_us.is_none()));
                (
                    expected_us.max(start_us.map(|time_us| time_us + 1)),
                    Some(number),
                )
            }
        };
        self.coverage = Some(Coverage {
            until_us,
            segment_number,
            clock: upload.clock,
            arrived_at_us: arrival.at_us,
        });
    }

    pub fn count_bytes(&self) -> usize {
        count_cue_bytes(self.cues.iter().map(|pending| &pending.cue)) + self.definitions.len()
    }
}

impl CueClock {
    /// Returns what converts `time_us` on this clock to a decode time, near `segment`.
    pub(super) fn compute_offset_us(self, time_us: i64, segment: SegmentTimes) -> i64 {
        match self {
            Self::Media => 0,
            Self::Date => segment.decode_time_us - segment.program_date_us,
            Self::Mpeg2 => {
                let distance_us = segment.decode_time_us - time_us + MPEG2_PERIOD_US / 2;
                distance_us.div_euclid(MPEG2_PERIOD_US) * MPEG2_PERIOD_US
            }
        }
    }
}

/// The start of a segment on two clocks.
#[derive(Clone, Copy)]
pub(super) struct SegmentTimes {
    pub decode_time_us: i64,
    pub program_date_us: i64,
}

/// Returns `new`, with what it no longer states from `old`.
pub(super) fn merge_descriptions(
    old: &TrackDefinition,
    mut new: TrackDefinition,
) -> TrackDefinition {
    new.language = new.language.or(old.language.clone());
    new.label = new.label.or(old.label.clone());
    if new.roles.is_empty() {
        new.roles.clone_from(&old.roles);
    }
    new
}

pub(super) fn count_cue_bytes<'a>(cues: impl Iterator<Item = &'a Cue>) -> usize {
    cues.map(|cue| cue.count_bytes() + CUE_OVERHEAD_BYTES).sum()
}

/// Two cues with the same identity are one, which its sender has repeated.
pub(super) fn get_identity(cue: &Cue) -> (i64, i64, &str, Option<&str>) {
    (cue.start_us, cue.end_us, &cue.text, cue.settings.as_deref())
}

/// A feed of the timeline that is being published, with the arrivals that belong to it.
pub(super) struct ActiveFeed<'a> {
    pub feed: &'a mut Feed,
    pub arrivals_us: Range<i64>,
}
