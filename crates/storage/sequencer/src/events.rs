//! Adds timed events to a stream, and removes those that have left its window.

use std::sync::Arc;

use bytes::Bytes;
use livetier_cmaf::{Splice, SpliceError};
use livetier_timeline::{Event, EventContent, Record, Scte35Message, SpliceSignal, validate_name};
use serde::{Deserialize, Serialize};

use crate::{Outcome, Rejection, editor::StreamEditor, parts::validate_size};

/// Limits a stream's events within the window, because every playlist and every cold node has them.
pub(crate) const MAX_EVENTS: usize = 1024;
/// An event may be announced up to a day before it starts.
const MAX_LEAD_US: i64 = 86_400_000_000;
/// Starts the identifier of an event from an encoder. No request can use it: see [`validate_name`].
const ENCODER_ID_PREFIX: &str = "scte35:";

/// The parameters of `POST /v1/streams/{stream}/events`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventRequest {
    pub id: String,
    /// On the clock of `EXT-X-PROGRAM-DATE-TIME`. The default is the end of the stream's media.
    pub program_date_us: Option<i64>,
    pub content: EventContent,
}

/// Returns the event of the SCTE-35 message `section`, or `None` for a heartbeat. The proposer calls
/// this, so stored logs do not depend on it.
pub fn parse_scte35(section: Bytes) -> Result<Option<EventContent>, SpliceError> {
    let (signal, duration_us) = match Splice::parse(&section)? {
        Splice::Out {
            event_id,
            duration_us,
        } => (SpliceSignal::Out(event_id), duration_us),
        Splice::In { event_id } => (SpliceSignal::In(event_id), None),
        Splice::Other => (SpliceSignal::Other, None),
        Splice::Heartbeat => return Ok(None),
    };
    Ok(Some(EventContent {
        duration_us,
        scte35: Some(Scte35Message { signal, section }),
        asset_list: None,
    }))
}

impl StreamEditor<'_> {
    pub fn add_requested_event(&mut self, request: &EventRequest) -> Result<Outcome, Rejection> {
        validate_name("id", &request.id)?;
        request.content.validate()?;
        if let Some(event) = self.iter_events().find(|event| event.id == request.id) {
            let program_date_us = event.date_us + event.program_date_offset_us;
            let is_repetition = event.content == request.content
                && (request.program_date_us).is_none_or(|date_us| date_us == program_date_us);
            return match is_repetition {
                true => Ok(Outcome::Unchanged),
                false => Err(Rejection::EventConflict(request.id.clone())),
            };
        }
        self.check_not_ended(livetier_timeline::TrackId(0))?;
        let (Some(period), Some(end_date_us)) =
            (self.state.period, self.state.get_end_date(self.stream()))
        else {
            return Err(Rejection::Invalid(
                "the stream has no media yet, so it has no dates for an event".into(),
            ));
        };
        let offset_us = period.program_date_offset_us;
        let date_us = (request.program_date_us)
            .map_or(end_date_us, |date_us| date_us.saturating_sub(offset_us));
        let id = Some(request.id.clone());
        self.add_event(id, (date_us, offset_us), request.content.clone())?;
        Ok(Outcome::Applied)
    }

    /// Adds an encoder's event, unless the stream has it. Renditions, segments and redundant encoders
    /// all repeat an event, the last with dates of their own.
    pub fn add_encoder_event(
        &mut self,
        (date_us, program_date_offset_us): (i64, i64),
        content: EventContent,
    ) -> Result<(), Rejection> {
        let tolerance_us = self.stream().definition.max_segment_duration_us();
        let is_copy = |event: &Arc<Event>| {
            event.date_us.abs_diff(date_us) <= tolerance_us
                && match content.get_signal() {
                    Some(SpliceSignal::Other) => event.content.scte35 == content.scte35,
                    signal => event.content.get_signal() == signal,
                }
        };
        if self.iter_events().any(is_copy) {
            return Ok(());
        }
        self.add_event(None, (date_us, program_date_offset_us), content)
    }

    /// Removes the events that end before the oldest retained segment.
    pub fn expire_events(&mut self) {
        if self.stream().events.is_empty() {
            return;
        }
        let first_date_us = self.get_first_date_us();
        if (self.iter_events()).any(|event| event.end_date_us() < first_date_us) {
            self.recorder.emit_record(Record::EventsExpired {
                epoch: self.epoch,
                first_date_us,
            });
        }
    }

    fn add_event(
        &mut self,
        id: Option<String>,
        (date_us, program_date_offset_us): (i64, i64),
        content: EventContent,
    ) -> Result<(), Rejection> {
        validate_size(
            "the number of events in the stream's window",
            self.stream().events.len() as u64 + 1,
            MAX_EVENTS as u64,
        )?;
        let number = self.state.event_count.wrapping_add(1);
        let event = Event {
            number,
            id: id.unwrap_or_else(|| format!("{ENCODER_ID_PREFIX}{number}")),
            date_us,
            program_date_offset_us,
            break_start: self.find_break_start(date_us, &content),
            content,
        };
        let end_date_us = self.state.get_end_date(self.stream()).unwrap_or(date_us);
        if date_us < 0 || event.end_date_us() < self.get_first_date_us() {
            return Err(Rejection::Invalid(
                "the event at start_date ends before the stream's window".into(),
            ));
        }
        if date_us - end_date_us > MAX_LEAD_US {
            return Err(Rejection::Invalid(
                "start_date is over 24 hours after the end of the stream's media".into(),
            ));
        }
        self.state.event_count = number;
        self.recorder.emit_record(Record::EventAdded {
            epoch: self.epoch,
            event: event.into(),
        });
        Ok(())
    }

    /// Returns the start of the break that `content` ends, unless another event has ended that.
    fn find_break_start(&self, date_us: i64, content: &EventContent) -> Option<Arc<Event>> {
        let Some(SpliceSignal::In(id)) = content.get_signal() else {
            return None;
        };
        let start = self.iter_events().rfind(|event| {
            event.content.get_signal() == Some(SpliceSignal::Out(id)) && event.date_us <= date_us
        })?;
        (self.iter_events())
            .all(|event| event.break_start.as_ref() != Some(start))
            .then(|| start.clone())
    }

    fn iter_events(&self) -> impl DoubleEndedIterator<Item = &Arc<Event>> {
        self.stream().events.iter().map(|listed| &listed.event)
    }

    /// Returns the date of the oldest retained segment, or else the end of the expired media.
    fn get_first_date_us(&self) -> i64 {
        let segments = (self.stream().tracks.iter()).filter_map(|track| track.segments().front());
        (segments.map(|segment| segment.header.date_us).min())
            .or_else(|| self.state.get_end_date(self.stream()))
            .unwrap_or(0)
    }
}
