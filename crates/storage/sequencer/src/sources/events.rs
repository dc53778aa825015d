//! Carries an encoder's events from its source to the timeline.

use livetier_timeline::EventContent;
use serde::{Deserialize, Serialize};

use super::{Source, append::validate_time, publisher::Publisher};
use crate::{Rejection, events::MAX_EVENTS};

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

impl SourceEvent {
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
            let grid = self.get_grid();
            let (publication, content) = (grid.publication, event.content);
            let margin_us = TAKEOVER_MARGIN * grid.stream.definition.target_duration_us() as i64;
            let end_us = event.time_us + content.duration_us.unwrap_or(0) as i64;
            if end_us + margin_us >= publication.start_us {
                let date_us = event.time_us + publication.date_offset_us;
                let dates_us = (date_us, publication.program_date_offset_us);
                // An event that is outside the window, or over the limit, must not stop the media.
                let _ = self.editor.add_encoder_event(dates_us, content);
            }
        }
    }
}
