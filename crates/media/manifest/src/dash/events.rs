//! Timed events as the event streams of a period, and the declaration of in-band events.

use base64::{display::Base64Display, engine::general_purpose::STANDARD};
use livetier_timeline::TrackDefinition;

use super::periods::Period;
use crate::{StreamListing, date_ranges::DatedEvent, format::XmlText};

/// SCTE 214-1.
const SCTE35_SCHEME: &str = "urn:scte:scte35:2014:xml+bin";
const SCTE35_NAMESPACE: &str = "http://www.scte.org/schemas/35/2016";
/// The content of each event is a JSON object with `id`, and any `asset_list`.
const JSON_SCHEME: &str = "urn:livetier:event";

/// Writes the events of `periods[index]`: those that start after the previous period, and before its own
/// end. The last period of a live stream has no end.
pub(super) fn write_event_streams(
    text: &mut String,
    stream: &StreamListing,
    events: &[DatedEvent],
    periods: &[Period],
    index: usize,
) {
    if events.is_empty() {
        return;
    }
    let period = &periods[index];
    let get_end_us =
        |period: &Period| period.first.date_us + period.omitted_us + period.duration_us;
    let start_us = periods[..index].last().map_or(i64::MIN, get_end_us);
    let end_us = match stream.ended || index + 1 < periods.len() {
        true => get_end_us(period),
        false => i64::MAX,
    };
    let first_entries =
        (periods[0].tracks.iter()).filter_map(|run| run.listing.get_entry(run.msns.start));
    let window_start_us = first_entries.map(|entry| entry.header.date_us).min();
    let origin_us = period.first.date_us + period.omitted_us;
    let events = events.iter().filter(|dated| {
        (start_us..end_us).contains(dated.dates_us.start())
            && Some(*dated.dates_us.end()) >= window_start_us
            && !dated.is_cancelled
            && (dated.event.content.scte35.is_some() || !dated.event.is_cancellation())
    });
    let mut events = Vec::from_iter(events);
    events.sort_by_key(|dated| *dated.dates_us.start());
    let mut messages = Vec::from_iter(
        (events.iter())
            .filter_map(|&dated| Some((dated, &dated.event.content.scte35.as_ref()?.section))),
    );
    // A message that starts or ends several breaks has an event for each, but a player needs it once.
    messages.dedup_by(|next, previous| {
        let is_copy = (next.0.event.date_us, next.1) == (previous.0.event.date_us, previous.1)
            && (next.0.event.content.get_signal() != previous.0.event.content.get_signal()
                || next.0.event.break_start != previous.0.event.break_start);
        if is_copy && next.0.event.content.duration_us > previous.0.event.content.duration_us {
            *previous = *next;
        }
        is_copy
    });
    let scte35_events = messages.into_iter().map(|(dated, section)| {
        let section = Base64Display::new(section, &STANDARD);
        let signal =
            format!("<Signal xmlns=\"{SCTE35_NAMESPACE}\"><Binary>{section}</Binary></Signal>");
        (dated, signal)
    });
    write_event_stream(text, SCTE35_SCHEME, scte35_events, origin_us);
    let json_events = (events.iter())
        .filter(|dated| {
            dated.event.content.scte35.is_none() || dated.event.content.asset_list.is_some()
        })
        .map(|&dated| {
            let event = dated.event;
            let mut json = serde_json::json!({"id": event.id});
            if let Some(url) = &event.content.asset_list {
                json["asset_list"] = url.as_str().into();
            }
            // dash.js does not decode `&quot;`, and element content needs no such escape.
            (dated, json.to_string().replace('&', "\\u0026"))
        });
    write_event_stream(text, JSON_SCHEME, json_events, origin_us);
}

/// Declares the `emsg` boxes of `track`. DASH players read no others.
pub(super) fn write_inband_event_streams(text: &mut String, track: &TrackDefinition) {
    for stream in &track.inband_events {
        let scheme = XmlText(&stream.scheme);
        append!(text, "    <InbandEventStream schemeIdUri=\"{scheme}\"");
        if !stream.value.is_empty() {
            append!(text, " value=\"{}\"", XmlText(&stream.value));
        }
        text.push_str("/>\n");
    }
}

/// `events` yields each event with the XML of its content. One that precedes its period, as in an
/// encoder's outage, gets the time 0 and its remaining duration.
fn write_event_stream<'a>(
    text: &mut String,
    scheme: &str,
    events: impl Iterator<Item = (&'a DatedEvent<'a>, String)>,
    origin_us: i64,
) {
    let mut events = events.peekable();
    if events.peek().is_none() {
        return;
    }
    append!(
        text,
        "  <EventStream schemeIdUri=\"{scheme}\" timescale=\"1000000\">\n"
    );
    for (
        DatedEvent {
            event, dates_us, ..
        },
        content,
    ) in events
    {
        let planned_us = event.end_date_us() - event.date_us;
        let [start_us, end_us] =
            [0, planned_us].map(|offset_us| (dates_us.start() + offset_us - origin_us).max(0));
        append!(
            text,
            "   <Event id=\"{}\" presentationTime=\"{start_us}\"",
            event.number
        );
        if event.content.duration_us.is_some() {
            append!(text, " duration=\"{}\"", end_us - start_us);
        }
        append!(text, ">{content}</Event>\n");
    }
    text.push_str("  </EventStream>\n");
}
