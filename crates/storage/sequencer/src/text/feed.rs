//! The cues of one track, or the events, that one sender has uploaded, and that are not published yet.

use std::{collections::BTreeSet, ops::Range};

use livetier_encoding::is_default;
use livetier_timeline::{Checksum, Cue, TrackDefinition};
use serde::{Deserialize, Serialize};

use super::{
    CueClock, MAX_DELAY_US, TextExtent, TextSection, TextUpload, progress::Progress, schedule::Slot,
};
use crate::sources::{Source, SourceEvent};

/// The period of MPEG-2 timestamps: 2^33 ticks of 90 kHz.
const MPEG2_PERIOD_US: i64 = 95_443_717_689;
/// An upload that spans more than this is a prepared file.
pub(super) const MAX_LIVE_SPAN_US: i64 = 30_000_000;
/// A packager may upload text this long after the media that it covers.
pub(super) const MAX_TRAILING_US: i64 = 500_000;
/// What a pending cue or event counts for beyond its text.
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
    /// Each with its arrival on the cluster clock.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<(i64, SourceEvent)>,
    /// The stream has published media of the feed's timeline since the feed exists.
    #[serde(skip_serializing_if = "is_default")]
    pub was_published: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub progress: Option<Progress>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub section: Option<TextSection>,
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
        count_cue_bytes(self.cues.iter().map(|pending| &pending.cue))
            + count_event_bytes(self.events.iter().map(|(_, event)| event))
            + self.definitions.len()
            + self.section.as_ref().map_or(0, TextSection::count_bytes)
    }

    /// Returns the size of the cues of `upload` that this feed lacks.
    pub fn count_new_bytes(&self, upload: &TextUpload) -> usize {
        let pending = self.cues.iter().filter(|old| old.clock == upload.clock);
        let pending = BTreeSet::from_iter(pending.map(|old| get_identity(&old.cue)));
        count_cue_bytes((upload.cues.iter()).filter(|cue| !pending.contains(&get_identity(cue))))
    }

    /// Removes the cues and the events that arrived before `time_us`.
    pub fn remove_arrivals_before(&mut self, time_us: i64) {
        self.cues.retain(|pending| pending.arrived_at_us >= time_us);
        (self.events).retain(|(arrived_at_us, _)| *arrived_at_us >= time_us);
    }
}

impl PendingCue {
    /// Returns what converts the cue's times to decode times, near `segment`.
    pub fn compute_offset_us(&self, segment: SegmentTimes) -> i64 {
        self.clock.compute_offset_us(self.cue.start_us, segment)
    }

    /// Equal for the repetitions of a cue.
    pub fn compute_hash(&self) -> Checksum {
        let (start_us, end_us, text, settings) = get_identity(&self.cue);
        let identity = format!(
            "{start_us} {end_us} {}\n{text}",
            settings.unwrap_or_default()
        );
        Checksum::compute(identity.as_bytes())
    }
}

impl ActiveFeed<'_> {
    /// Removes and returns the cues that start before the end of `slot`, on a timeline that is published from
    /// the decode time `first_us` on.
    pub fn extract_due_cues(&mut self, slot: &Slot, first_us: i64) -> Vec<PendingCue> {
        let later_at_us =
            (self.feed.progress.as_mut()).and_then(|progress| progress.find_later_arrival_us(slot));
        let is_segmented = self.feed.coverage.is_some();
        let due = self.feed.cues.extract_if(.., |pending| {
            let start_us = pending.cue.start_us + pending.compute_offset_us(slot.segment);
            let is_own = match pending.arrived_at_us.saturating_sub(self.received_at_us) {
                ..=0 => true,
                1..=MAX_TRAILING_US => is_segmented && start_us >= slot.segment.decode_time_us,
                _ => false,
            };
            // A cue that precedes all media of its source may follow a step back of the timestamps, whose media the stream has not reached.
            let end_us = start_us + (pending.cue.end_us - pending.cue.start_us);
            let awaits_step = self.run_media.is_some_and(|media| {
                end_us <= first_us.min(media.start_us)
                    && media.last_arrival_us - pending.arrived_at_us < MAX_DELAY_US
            });
            is_own
                && (pending.is_prepared || !awaits_step)
                && later_at_us.is_none_or(|time_us| pending.arrived_at_us < time_us)
                && self.arrivals_us.contains(&pending.arrived_at_us)
                && start_us < slot.range_us.end
        });
        due.collect()
    }

    /// Returns the first and the last start among the pending cues of prepared files.
    pub fn find_prepared_starts_us(&self, segment: SegmentTimes) -> Option<Range<i64>> {
        let cues = (self.feed.cues.iter()).filter(|pending| {
            pending.is_prepared && self.arrivals_us.contains(&pending.arrived_at_us)
        });
        let starts_us =
            cues.map(|pending| pending.cue.start_us + pending.compute_offset_us(segment));
        Some(starts_us.clone().min()?..starts_us.max()?)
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
#[derive(Clone, Copy, Default)]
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

pub(super) fn count_event_bytes<'a>(events: impl Iterator<Item = &'a SourceEvent>) -> usize {
    let messages = events.map(|event| event.content.scte35.as_ref());
    (messages
        .map(|message| message.map_or(0, |message| message.section.len()) + CUE_OVERHEAD_BYTES))
    .sum()
}

/// Two cues with the same identity are one, which its sender has repeated.
pub(super) fn get_identity(cue: &Cue) -> (i64, i64, &str, Option<&str>) {
    (cue.start_us, cue.end_us, &cue.text, cue.settings.as_deref())
}

/// A feed of the timeline that is being published, with the arrivals that belong to it.
pub(super) struct ActiveFeed<'a> {
    pub feed: &'a mut Feed,
    pub arrivals_us: Range<i64>,
    /// A cue that arrived later may be of a run that the origins do not know yet.
    pub received_at_us: i64,
    /// Only for a named run, which can continue in another source.
    pub run_media: Option<SourceMedia>,
}

/// What the published source has stored.
#[derive(Clone, Copy)]
pub(super) struct SourceMedia {
    /// The lowest decode time.
    pub start_us: i64,
    pub last_arrival_us: i64,
}

impl SourceMedia {
    pub fn new(source: &Source) -> Option<Self> {
        let first_parts = source
            .tracks
            .values()
            .filter_map(|track| track.parts.front());
        Some(Self {
            start_us: first_parts.map(|part| part.start_us).min()?,
            last_arrival_us: source.get_newest_arrival_us(),
        })
    }
}
