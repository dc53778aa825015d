//! Adds timed events to a stream, and removes those that have left its window.

mod breaks;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use livetier_cmaf::{Splice, SpliceError};
use livetier_timeline::{
    Event, EventContent, Record, Scte35Message, SpliceSignal, Stream, validate_name,
};
use serde::{Deserialize, Serialize};

use self::breaks::{is_break_signal, list_cancellations};
use crate::{
    Outcome, Rejection, RuleVersion, Sequencer, editor::StreamEditor, parts::validate_size,
};

/// Limits the events that a standby keeps, and by [`RuleVersion::V3`] those of a stream.
pub(crate) const MAX_EVENTS: usize = 1024;
/// Limits a stream's events within the window, because every playlist and every cold node has them.
/// Those of advert breaks have this much, and so have all others.
const MAX_EVENT_BYTES: usize = 2 << 20;
/// An event counts for its SCTE-35 message, or for this much.
const MIN_EVENT_BYTES: usize = 512;
/// The longest SCTE-35 message.
const MAX_SECTION_BYTES: usize = 4096;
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
        Splice::Cancel { .. } | Splice::Other => (SpliceSignal::Other, None),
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
        let (id, dates_us) = (Some(request.id.clone()), (date_us, offset_us));
        check_event_capacity(
            self.stream(),
            self.rule_version,
            [&request.content].into_iter(),
        )?;
        self.check_event_dates(date_us, &request.content)?;
        let (ends, starts) = self.list_further_signals(&request.content);
        self.add_missing_events(dates_us, ends);
        self.add_event(id, dates_us, request.content.clone());
        self.add_missing_events(dates_us, starts);
        Ok(Outcome::Applied)
    }

    /// Adds an encoder's event, unless the stream has it. Renditions, segments and redundant encoders
    /// all repeat an event, the last with dates of their own.
    pub fn add_encoder_event(
        &mut self,
        dates_us: (i64, i64),
        content: EventContent,
    ) -> Result<(), Rejection> {
        check_event_capacity(self.stream(), self.rule_version, [&content].into_iter())?;
        self.check_event_dates(dates_us.0, &content)?;
        let (ends, starts) = self.list_further_signals(&content);
        self.add_missing_events(dates_us, ends.into_iter().chain([content]).chain(starts));
        Ok(())
    }

    /// Removes the events that end before the oldest retained segment. The start and the end of a break
    /// remain together.
    pub fn expire_events(&mut self) {
        if self.stream().events.is_empty() {
            return;
        }
        let window_start_us = self.get_first_date_us();
        let mut first_date_us = window_start_us;
        let has_expired = |date_us| (self.iter_events()).any(|event| event.end_date_us() < date_us);
        if self.rule_version >= RuleVersion::V4 && has_expired(first_date_us) {
            let ends = Event::index_break_ends(self.iter_events().map(|event| &**event));
            for event in self.iter_events() {
                let end = ends.get(&event.number).copied();
                if event.compute_last_date_us(end).max(event.end_date_us()) >= window_start_us {
                    let end_us = end.map_or(i64::MAX, Event::end_date_us);
                    first_date_us = first_date_us.min(event.end_date_us()).min(end_us);
                }
            }
        }
        if has_expired(first_date_us) {
            self.recorder.emit_record(Record::EventsExpired {
                epoch: self.epoch,
                first_date_us,
            });
        }
    }

    fn check_event_dates(&self, date_us: i64, content: &EventContent) -> Result<(), Rejection> {
        let end_us = date_us.saturating_add_unsigned(content.duration_us.unwrap_or(0));
        if date_us < 0 || end_us < self.get_first_date_us() {
            return Err(Rejection::Invalid(
                "the event at start_date ends before the stream's window".into(),
            ));
        }
        if date_us - self.state.get_end_date(self.stream()).unwrap_or(date_us) > MAX_LEAD_US {
            return Err(Rejection::Invalid(
                "start_date is over 24 hours after the end of the stream's media".into(),
            ));
        }
        Ok(())
    }

    fn emit_event(
        &mut self,
        id: Option<String>,
        (date_us, program_date_offset_us): (i64, i64),
        content: EventContent,
        break_start: Option<Arc<Event>>,
    ) {
        let number = self.state.event_count.wrapping_add(1);
        self.state.event_count = number;
        let event = Event {
            number,
            id: id.unwrap_or_else(|| format!("{ENCODER_ID_PREFIX}{number}")),
            date_us,
            program_date_offset_us,
            content,
            break_start,
        };
        self.recorder.emit_record(Record::EventAdded {
            epoch: self.epoch,
            event: event.into(),
        });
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

impl Sequencer {
    /// Returns the limit of the stream `name` that an encoder's next event may exceed. No request fails for
    /// an event that comes with the media, or from a gateway's spool.
    pub fn describe_event_limit(&self, name: &str) -> Option<String> {
        let stream = self.timeline.find_stream(name)?;
        [true, false].into_iter().find_map(|is_break| {
            let event = (is_break, MAX_SECTION_BYTES);
            let result = check_capacity(stream, self.rule_version, [event].into_iter());
            result.err().map(|rejection| rejection.to_string())
        })
    }
}

/// Fails if `contents` would exceed the limit of their kind in `stream`.
pub(crate) fn check_event_capacity<'a>(
    stream: &Stream,
    rule_version: RuleVersion,
    contents: impl Iterator<Item = &'a EventContent>,
) -> Result<(), Rejection> {
    check_capacity(stream, rule_version, contents.map(measure_event))
}

/// Returns whether an event with `content` counts as one of a break, and for how many bytes.
fn measure_event(content: &EventContent) -> (bool, usize) {
    let is_break = is_break_signal(content) || list_cancellations(content).next().is_some();
    (is_break, count_bytes(content))
}

fn count_bytes(content: &EventContent) -> usize {
    let length = content.scte35.as_ref().map(|message| message.section.len());
    length.unwrap_or(0).max(MIN_EVENT_BYTES)
}

/// Fails if `stream` has no room for the `events`, each of which is a result of [`measure_event`].
fn check_capacity(
    stream: &Stream,
    rule_version: RuleVersion,
    events: impl Iterator<Item = (bool, usize)>,
) -> Result<(), Rejection> {
    if rule_version < RuleVersion::V4 {
        let count = stream.events.len() + events.count();
        return validate_size(
            "the number of events in the stream's window",
            count as u64,
            MAX_EVENTS as u64,
        );
    }
    let mut added_bytes = BTreeMap::new();
    for (is_break, byte_count) in events {
        *added_bytes.entry(is_break).or_default() += byte_count;
    }
    for (is_break, added_bytes) in added_bytes {
        let events = (stream.events.iter().map(|listed| &listed.event)).filter(|event| {
            (is_break_signal(&event.content) || event.break_start.is_some()) == is_break
        });
        if events
            .map(|event| count_bytes(&event.content))
            .chain([added_bytes])
            .sum::<usize>()
            > MAX_EVENT_BYTES
        {
            return Err(Rejection::Invalid(format!(
                "the stream's window has reached its limit of {} events, or {MAX_EVENT_BYTES} bytes of SCTE-35, that {} a break",
                MAX_EVENT_BYTES / MIN_EVENT_BYTES,
                if is_break {
                    "start or end"
                } else {
                    "neither start nor end"
                },
            )));
        }
    }
    Ok(())
}
