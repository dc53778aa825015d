//! Carries an encoder's events from its source to the timeline.

use livetier_timeline::{Epoch, EventContent, SpliceSignal, Stream, TrackKind};
use serde::{Deserialize, Serialize};

use super::{
    Source, SourcePart, append::validate_time, publisher::Publisher,
    recording::ROUNDING_TOLERANCE_US,
};
use crate::{Rejection, RuleVersion, Sequencer, editor::StreamEditor, events::MAX_EVENTS};

/// The largest number of events in one [`TrackAppend`](super::TrackAppend).
pub const MAX_APPEND_EVENTS: usize = 64;
/// An event of a standby can fall between the last media of its predecessor and its own first. One that
/// ends up to this many target durations before the latter is still published.
const TAKEOVER_MARGIN: i64 = 3;
/// The dates that two runs give one instant differ by about this much.
const DATE_TOLERANCE_US: i64 = 250_000;

/// An event that an encoder has sent. The times are on its run's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceEvent {
    /// The event is published with the first part that starts at or after this decode time.
    pub announced_us: i64,
    pub time_us: i64,
    pub content: EventContent,
}

/// The media that a source has published since it took over.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PublishedExtent {
    /// The decode times, over all tracks.
    pub start_us: i64,
    pub end_us: i64,
    /// The arrival of the first part, and the latest arrival of any.
    pub first_arrival_us: i64,
    pub last_arrival_us: i64,
    /// The decode time that has the date at which the earlier media ends.
    pub previous_end_us: Option<i64>,
}

/// What a stream has published since one selection of a source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PublishedSpan {
    pub source: String,
    pub extent: PublishedExtent,
    /// What gives a decode time its date, and that date its program date.
    pub date_offsets_us: (i64, i64),
}

impl PublishedExtent {
    /// Returns by how much the decode time `time_us` is outside the media.
    pub fn measure_distance_us(&self, time_us: i64) -> i64 {
        (self.start_us - ROUNDING_TOLERANCE_US - time_us)
            .max(time_us + ROUNDING_TOLERANCE_US - self.end_us)
            .max(0)
    }
}

impl Sequencer {
    /// Returns the span of the latest selection, once it has media.
    pub(crate) fn find_published_span(&self, epoch: Epoch) -> Option<PublishedSpan> {
        let publication = self.streams[&epoch].publication.as_ref()?;
        Some(PublishedSpan {
            source: publication.source.clone(),
            extent: publication.extent?,
            date_offsets_us: (
                publication.date_offset_us,
                publication.program_date_offset_us,
            ),
        })
    }

    /// Whether `source` began before the end or the deletion of a stream called `name`.
    pub(crate) fn is_source_excluded(&self, name: &str, source: &Source) -> bool {
        self.get_deleted_at_us(name) >= Some(source.started_at_us)
    }
}

impl SourceEvent {
    pub(crate) fn get_end_us(&self) -> i64 {
        self.time_us + self.content.duration_us.unwrap_or(0) as i64
    }

    /// Whether the event is not long past at a takeover from the decode time `start_us` on.
    pub(crate) fn is_within_takeover_margin(&self, stream: &Stream, start_us: i64) -> bool {
        let margin_us = TAKEOVER_MARGIN * stream.definition.target_duration_us() as i64;
        self.get_end_us() + margin_us >= start_us
    }

    /// Whether the event ends a break, or starts one that lasts until such an end.
    pub(crate) fn is_open_ended(&self) -> bool {
        self.content.duration_us.is_none() && self.content.get_signal() != Some(SpliceSignal::Other)
    }

    /// Checks every limit.
    pub fn validate(&self) -> Result<(), Rejection> {
        validate_time("the time of an event's announcement", self.announced_us)?;
        validate_time(
            "the magnitude of an event's time",
            self.time_us.saturating_abs(),
        )?;
        Ok(self.content.validate()?)
    }

    /// Whether `other` is the same event, perhaps announced at another time.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        (self.time_us, &self.content) == (other.time_us, &other.content)
    }
}

impl Source {
    /// Returns the latest arrival of a part at a gateway.
    pub(crate) fn get_newest_arrival_us(&self) -> i64 {
        self.indexed_at_us
    }

    /// Returns the decode time of the last media that arrived before `arrived_at_us`, or has expired.
    pub(crate) fn find_time_at_arrival_us(&self, arrived_at_us: i64) -> Option<i64> {
        let (_, recording) = self.find_leading_track()?;
        let index = (recording.parts).partition_point(|part| part.arrived_at_us < arrived_at_us);
        Some(recording.get_predecessor(index)?.start_us)
    }

    /// Returns a part that has the decode time `time_us`, preferably of video, or else the nearest one.
    pub(crate) fn find_nearest_part(&self, time_us: i64) -> Option<&SourcePart> {
        let neighbours = self.tracks.values().flat_map(|recording| {
            let index = recording.find_index_after(time_us + ROUNDING_TOLERANCE_US);
            let parts = [recording.parts.get(index), recording.get_predecessor(index)];
            (parts.into_iter().flatten()).map(|part| (part, recording.description.kind))
        });
        let (part, _) = neighbours.min_by_key(|(part, kind)| {
            let distance_us = (part.start_us - ROUNDING_TOLERANCE_US - time_us)
                .max(time_us + ROUNDING_TOLERANCE_US - part.end_us);
            (distance_us.max(0), *kind != TrackKind::Video)
        })?;
        Some(part)
    }

    /// Whether a track has stored media after the decode time `time_us`.
    pub(crate) fn has_media_after(&self, time_us: i64) -> bool {
        (self.tracks.values())
            .any(|track| track.parts.back().is_some_and(|part| part.end_us > time_us))
    }

    /// Whether `event` is for media that this source had before it took over, at dates for which the stream has
    /// another run's. That run may have stopped before it sent the marker, so no break is left open.
    pub(crate) fn is_event_superseded(
        &self,
        event: &SourceEvent,
        previous_end_us: Option<i64>,
    ) -> bool {
        let end_us = event.get_end_us();
        Some(end_us + DATE_TOLERANCE_US) < previous_end_us
            && !event.is_open_ended()
            && (self.tracks.values()).any(|track| {
                track
                    .get_predecessor(track.find_index_after(end_us))
                    .is_some()
            })
    }

    /// Keeps `events` until they are published. A standby keeps only the newest ones.
    pub(super) fn insert_events(&mut self, events: &[SourceEvent]) {
        for event in events {
            match self.events.iter_mut().find(|other| event.is_copy_of(other)) {
                Some(other) => other.announced_us = other.announced_us.min(event.announced_us),
                None => self.events.push(event.clone()),
            }
        }
        (self.events).drain(..self.events.len().saturating_sub(MAX_EVENTS));
    }
}

impl Publisher<'_, '_> {
    /// Publishes the events that were announced by the decode time `time_us`.
    pub(super) fn publish_events(&mut self, time_us: i64) {
        let events = (self.source.events).extract_if(.., |event| event.announced_us <= time_us);
        for event in Vec::from_iter(events) {
            let publication = self.get_grid().publication;
            // A source that continues after a hole has not been standing by.
            let is_continued = self.editor.rule_version >= RuleVersion::V4
                && (publication.cursors.values())
                    .any(|cursor| cursor.last.end_us <= publication.start_us);
            let offsets_us = (
                publication.date_offset_us,
                publication.program_date_offset_us,
            );
            let start_us = publication.start_us;
            // A locked run shares the period, so its events have the right dates on earlier media too.
            let previous_end_us = self.find_previous_end_us().min(Some(start_us));
            let is_passed = !event.is_within_takeover_margin(self.editor.stream(), start_us)
                || (self.editor.rule_version >= RuleVersion::V4
                    && self.source.is_event_superseded(&event, previous_end_us));
            if is_continued || !is_passed {
                self.editor.add_source_event(&event, offsets_us);
            }
        }
    }

    /// See [`PublishedExtent::previous_end_us`].
    fn find_previous_end_us(&self) -> Option<i64> {
        let publication = self.get_grid().publication;
        match publication.extent {
            Some(extent) => extent.previous_end_us,
            None => (self.editor.state.get_end_date(self.editor.stream()))
                .map(|date_us| date_us - publication.date_offset_us),
        }
    }

    /// Returns the publication's extent with `part`, which is about to be published.
    pub(super) fn extend_extent(&self, part: &SourcePart) -> Option<PublishedExtent> {
        let grid = self.get_grid();
        let mut extent = grid.publication.extent.unwrap_or_else(|| PublishedExtent {
            start_us: part.start_us,
            end_us: part.start_us,
            first_arrival_us: part.arrived_at_us,
            last_arrival_us: part.arrived_at_us,
            previous_end_us: self.find_previous_end_us(),
        });
        extent.start_us = extent.start_us.min(part.start_us);
        extent.end_us = extent.end_us.max(part.end_us);
        extent.last_arrival_us = extent.last_arrival_us.max(part.arrived_at_us);
        (self.editor.rule_version >= RuleVersion::V4).then_some(extent)
    }
}

impl StreamEditor<'_> {
    pub(crate) fn add_source_event(
        &mut self,
        event: &SourceEvent,
        (date_offset_us, program_date_offset_us): (i64, i64),
    ) {
        let dates_us = (event.time_us + date_offset_us, program_date_offset_us);
        // An event that is outside the window, or over the limit, must not stop the media.
        let _ = self.add_encoder_event(dates_us, event.content.clone());
    }
}
