//! Formats the trace of one seed.

use livetier_sequencer::{
    Rejection,
    sources::{AppendRequest, SourcePart, SourceStatus},
};
use livetier_timeline::{Record, TrackChange};

use crate::{encoder::START_UNIX_TIME_US, history::Entry, media::SampleId};

pub fn describe_append(
    request: &AppendRequest,
    result: &Result<SourceStatus, Rejection>,
) -> String {
    let tracks = request
        .tracks
        .iter()
        .filter(|track| !track.parts.is_empty());
    let tracks = tracks.map(|track| {
        let status = result
            .as_ref()
            .ok()
            .and_then(|status| status.tracks.get(&track.track));
        let ranges = status.iter().flat_map(|status| &status.ranges);
        let ranges = ranges
            .map(|range| format!(" {}..{}", format_time(range.start), format_time(range.end)));
        let parts = String::from_iter(track.parts.iter().map(describe_part));
        format!(" | {}{parts} =>{}", track.track, String::from_iter(ranges))
    });
    format!(
        "APPEND {} {} started={} complete={} idle={} {:?}{}",
        request.gateway,
        request.source,
        format_time(request.started_at_us),
        format_time(request.complete_at_us),
        request.is_idle,
        result.as_ref().map(|status| status.state),
        String::from_iter(tracks)
    )
}

/// Describes a part or a gap of the track `name`.
pub fn describe_entry(name: &str, entry: &Entry) -> String {
    let media = entry.media.as_ref().map_or("gap".into(), |media| {
        let last = SampleId::decode(&media.bytes[media.bytes.len() - SampleId::BYTES as usize..]);
        let last = last.map(|id| (id.run, id.index, format_time(id.capture_time_us)));
        format!(
            "{} us, last (run, index, capture) {last:?}",
            media.part.duration_us
        )
    });
    let header = &entry.header;
    format!(
        "PUBLISH {name} msn={} period={} {media}",
        header.msn, header.discontinuity_sequence
    )
}

/// Describes an added event, or a part of a text track.
pub fn describe_signal(record: &Record) -> Option<String> {
    match record {
        Record::EventAdded { event, .. } => Some(format!(
            "EVENT {:?} date={}",
            event.content.scte35.as_ref()?.section,
            format_time(event.date_us)
        )),
        Record::TrackChanged {
            change: TrackChange::TextAdded {
                header, part, cues, ..
            },
            ..
        } => {
            let header = header.map(|header| {
                (
                    header.msn,
                    format_time(header.decode_time_us.unwrap_or(0) as i64),
                )
            });
            let cues = cues
                .iter()
                .map(|cue| (&cue.text, format_time(cue.start_us)));
            Some(format!(
                "TEXT {header:?} {} us {:?}",
                part.duration_us,
                Vec::from_iter(cues)
            ))
        }
        _ => None,
    }
}

fn describe_part(part: &SourcePart) -> String {
    let flags = [(part.independent, " key"), (part.follows_hole, " hole")];
    format!(
        " [{}..{} at {}{}]",
        format_time(part.start_us),
        format_time(part.end_us),
        format_time(part.arrived_at_us),
        String::from_iter(flags.iter().filter(|flag| flag.0).map(|flag| flag.1))
    )
}

/// Formats a Unix time as virtual time, and any other time as it is.
fn format_time(time_us: i64) -> String {
    let offset_us = START_UNIX_TIME_US * i64::from(time_us > START_UNIX_TIME_US / 2);
    format!("{:.3}", (time_us - offset_us) as f64 / 1e6)
}
