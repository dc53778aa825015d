//! Carries an encoder's events from its source to the timeline.

use livetier_timeline::{Epoch, EventContent};
use serde::{Deserialize, Serialize};

use super::{Source, append::validate_time, publisher::Publisher};
use crate::{Rejection, RuleVersion, Sequencer, editor::StreamEditor, events::MAX_EVENTS};

/// The largest number of events in one [`TrackAppend`](super::TrackAppend).
pub const MAX_APPEND_EVENTS: usize = 64;
/// An event of a standby can fall between the last media of its predecessor and its own first. One that
/// ends up to this many target durations before the latter is still published.
const TAKEOVER_MARGIN: i64 = 3;

/// An event that an encoder has sent. The times are on its run's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceEvent {
    /// The event is published with the first part that starts at or after this decode time.
    pub announced_us: i64,
    pub time_us: i64,
    pub content: EventContent,
}

/// What a stream has published since one selection of a source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PublishedSpan {
    pub source: String,
    /// The decode times of the media.
    pub start_us: i64,
    pub end_us: i64,
    /// The arrivals of the first and of the latest published part.
    pub first_published_at_us: i64,
    pub published_at_us: i64,
    /// What gives a decode time its date, and that date its program date.
    pub date_offsets_us: (i64, i64),
}

impl Sequencer {
    /// Returns the span of the latest selection, once it has media.
    pub(crate) fn find_published_span(&self, epoch: Epoch) -> Option<PublishedSpan> {
        let publication = self.streams[&epoch].publication.as_ref()?;
        let ends_us = publication
            .cursors
            .values()
            .map(|cursor| cursor.last.end_us);
        Some(PublishedSpan {
            source: publication.source.clone(),
            start_us: publication.start_us,
            end_us: ends_us
                .max()
                .filter(|&end_us| end_us > publication.start_us)?,
            first_published_at_us: publication.published_at_us,
            published_at_us: publication.published_at_us,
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
            let takeover_us = (!is_continued).then_some(publication.start_us);
            self.editor
                .add_source_event(&event, offsets_us, takeover_us);
        }
    }
}

impl StreamEditor<'_> {
    /// `takeover_us` is the decode time from which the event's run is published, if it was standing by.
    pub(crate) fn add_source_event(
        &mut self,
        event: &SourceEvent,
        (date_offset_us, program_date_offset_us): (i64, i64),
        takeover_us: Option<i64>,
    ) {
        let margin_us = TAKEOVER_MARGIN * self.stream().definition.target_duration_us() as i64;
        if takeover_us.is_none_or(|start_us| event.get_end_us() + margin_us >= start_us) {
            let dates_us = (event.time_us + date_offset_us, program_date_offset_us);
            // An event that is outside the window, or over the limit, must not stop the media.
            let _ = self.add_encoder_event(dates_us, event.content.clone());
        }
    }
}
