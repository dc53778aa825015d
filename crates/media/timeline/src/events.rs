//! Timed events, such as advert breaks.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DefinitionError, Position, Stream, Track, TrackId, definition::validate_range,
    keys::validate_uri,
};

/// The longest event: one day.
const MAX_EVENT_DURATION_US: u64 = 86_400_000_000;
/// A break without a duration and without an end counts as running for this long.
const MAX_OPEN_BREAK_US: i64 = 3_600_000_000;
/// The largest number of [`InbandEventStream`]s of one track.
pub const MAX_INBAND_EVENT_STREAMS: usize = 8;
/// The largest `splice_info_section`.
const MAX_SECTION_BYTES: usize = 4098;
const MAX_SCHEME_BYTES: usize = 256;

/// One event of a stream. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Counts the stream's events from 1.
    pub number: u32,
    /// Unique among the retained events, and safe without escaping in every manifest.
    pub id: String,
    /// On the clock of [`SegmentHeader::date_us`](crate::SegmentHeader::date_us).
    pub date_us: i64,
    /// What HLS playlists add to `date_us`.
    pub program_date_offset_us: i64,
    pub content: EventContent,
    /// The event that started the break which this one ends or cancels.
    pub break_start: Option<Arc<Event>>,
}

/// What the sender of an event states, apart from its time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct EventContent {
    pub duration_us: Option<u64>,
    pub scte35: Option<Scte35Message>,
    /// The URL of the asset list of an HLS interstitial.
    pub asset_list: Option<String>,
}

/// A binary `splice_info_section`, with its meaning.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scte35Message {
    pub signal: SpliceSignal,
    pub section: Bytes,
}

/// The numbers are SCTE-35 event identifiers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpliceSignal {
    /// Starts a break.
    Out(u32),
    /// Ends a break.
    In(u32),
    Other,
}

/// An event, and the point from which the playlists have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedEvent {
    pub event: Arc<Event>,
    /// For each track, the lowest position that was free when the event was committed.
    next_positions: Arc<[Option<Position>]>,
}

/// A kind of `emsg` box that a track's media carries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InbandEventStream {
    pub scheme: String,
    #[serde(default)]
    pub value: String,
}

impl Event {
    /// The date at which the event ends, or starts if it has no duration.
    pub fn end_date_us(&self) -> i64 {
        (self.date_us).saturating_add_unsigned(self.content.duration_us.unwrap_or(0))
    }

    /// Whether it withdraws `break_start`, which then had not begun.
    pub fn is_cancellation(&self) -> bool {
        self.break_start.is_some()
            && !matches!(self.content.get_signal(), Some(SpliceSignal::In(_)))
    }

    /// Returns those of `events` that end or cancel a break, by the number of its start.
    pub fn index_break_ends<'a>(events: impl Iterator<Item = &'a Self>) -> BTreeMap<u32, &'a Self> {
        let ends = events.filter_map(|event| Some((event.break_start.as_ref()?.number, event)));
        ends.collect()
    }

    /// The date up to which the event really lasts. `end` is the event whose `break_start` it is.
    pub fn compute_last_date_us(&self, end: Option<&Self>) -> i64 {
        match (end, self.content.get_signal(), self.content.duration_us) {
            (Some(end), ..) => end.date_us.max(self.date_us),
            (None, Some(SpliceSignal::Out(_)), None) => {
                self.date_us.saturating_add(MAX_OPEN_BREAK_US)
            }
            _ => self.end_date_us(),
        }
    }
}

impl EventContent {
    /// Checks every limit.
    pub fn validate(&self) -> Result<(), DefinitionError> {
        let duration_s = self.duration_us.unwrap_or(0) as f64 / 1e6;
        validate_range(
            "duration_s",
            duration_s,
            0.0..=MAX_EVENT_DURATION_US as f64 / 1e6,
        )?;
        if let Some(message) = &self.scte35 {
            validate_range(
                "the length of scte35",
                message.section.len(),
                1..=MAX_SECTION_BYTES,
            )?;
        }
        (self.asset_list.as_deref()).map_or(Ok(()), |url| validate_uri("asset_list", url))
    }

    pub fn get_signal(&self) -> Option<SpliceSignal> {
        Some(self.scte35.as_ref()?.signal)
    }
}

impl ListedEvent {
    /// Whether a playlist of `track` that ends at `last` has the event. An event appears together with
    /// each track's next part, so a playlist's position determines its events on every edge.
    pub fn is_listed(&self, track: TrackId, last: Option<Position>) -> bool {
        last >= self
            .next_positions
            .get(usize::from(track))
            .copied()
            .flatten()
    }
}

impl InbandEventStream {
    /// Checks that both fields fit an XML attribute, once they are escaped.
    pub fn validate(&self) -> Result<(), DefinitionError> {
        for (field, text, min_length) in [("scheme", &self.scheme, 1), ("value", &self.value, 0)] {
            let name = format!("the length of an in-band event's {field}");
            validate_range(&name, text.len(), min_length..=MAX_SCHEME_BYTES)?;
            if text.contains(|character: char| {
                character.is_control() || ('\u{fffe}'..='\u{ffff}').contains(&character)
            }) {
                return Err(DefinitionError(format!(
                    "an in-band event's {field} {text:?} must not contain a control character"
                )));
            }
        }
        Ok(())
    }
}

impl Stream {
    pub(crate) fn add_event(&mut self, event: Arc<Event>) {
        let listed = ListedEvent {
            event,
            next_positions: self.tracks.iter().map(Track::next_position).collect(),
        };
        self.events = self.events.iter().cloned().chain([listed]).collect();
    }

    pub(crate) fn expire_events(&mut self, first_date_us: i64) {
        let events = self.events.iter().cloned();
        self.events =
            (events.filter(|listed| listed.event.end_date_us() >= first_date_us)).collect();
    }
}
