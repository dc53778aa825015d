//! Lets dash.js play on and reload again after a reload has failed.
//!
//! dash.js then schedules no further reload. Only an expiry event starts one, and events fire on
//! the playback position. So a reloaded or steered manifest predicts segments with which playback
//! can go on, and has expiry events throughout them. See `journal/bugs/m2-dash-timeline.md`.

use super::periods::{Period, TrackRun};

/// The time of each expiry event, from the end of the listed media. A player whose reloads succeed
/// has a newer manifest before it gets to the first.
const EXPIRY_OFFSETS_MS: [i64; 12] = [
    -600, -200, 300, 1000, 2000, 3500, 5500, 8000, 12_000, 18_000, 27_000, 40_000,
];
/// Reaches past the last expiry event by more than a browser needs to have buffered.
const FORECAST_DURATION_US: u32 = 45_000_000;
const NAMESPACE: &str = "urn:livetier:forecast";

/// How a manifest prepares its player for a failure of the edge.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Recovery {
    None,
    /// It predicts segments.
    OtherHost,
    /// It also asks a stale edge to hold its requests. dash.js ignores `Retry-After`, and stops
    /// loading a track after 16 refusals unless it has another host.
    SameHost,
}

/// Returns the attribute that declares the prefix of `element`, if it is an extension for dash.js.
pub(super) fn format_namespace_declaration(element: &str) -> String {
    match element.starts_with("next:") {
        true => format!(" xmlns:next=\"{NAMESPACE}\""),
        false => String::new(),
    }
}

/// The identifiers are constant, so that each manifest replaces the events of the previous one.
pub(super) fn write_expiry_events(text: &mut String, period: &Period) {
    text.push_str(
        "  <EventStream schemeIdUri=\"urn:mpeg:dash:event:2012\" value=\"1\" timescale=\"1000\">\n",
    );
    let end_ms = period.get_shortest_track_us() / 1000;
    for (id, offset_ms) in (1..).zip(EXPIRY_OFFSETS_MS) {
        let time_ms = (end_ms + offset_ms).max(0);
        append!(
            text,
            "   <Event id=\"{id}\" presentationTime=\"{time_ms}\" duration=\"1\"/>\n"
        );
    }
    text.push_str("  </EventStream>\n");
}

/// Continues the `SegmentTimeline` of `run` with segments of its expected duration.
///
/// The elements are extensions in a namespace of their own. dash.js disregards namespaces, and
/// Shaka, which would never correct a prediction, skips them. The first is longer than its segment,
/// so that it becomes available only when a reload is overdue.
pub(super) fn write_predicted_segments(text: &mut String, run: &TrackRun) {
    let duration_us = u64::from(run.expected_duration_us);
    let repeat_count = FORECAST_DURATION_US / run.expected_duration_us;
    for (duration_us, repeat_count) in [(duration_us * 5 / 3, 0), (duration_us, repeat_count)] {
        append!(
            text,
            "<next:S xmlns:next=\"{NAMESPACE}\" d=\"{duration_us}\" r=\"{repeat_count}\"/>"
        );
    }
}

/// Adds a segment after the end of `period`, which dash.js therefore never requests.
///
/// That keeps it from preloading the next period, after which it would wait through the outage in real
/// time. It stalls and seeks instead. See `journal/bugs/v3-dash-js-encoder-outage.md`.
pub(super) fn write_unreachable_segment(text: &mut String, period: &Period) {
    let time_us = period.decode_time_us + period.duration_us + i64::from(FORECAST_DURATION_US);
    append!(
        text,
        "<next:S xmlns:next=\"{NAMESPACE}\" t=\"{time_us}\" d=\"{FORECAST_DURATION_US}\"/>"
    );
}

/// Returns a service location that changes with the manifest's `version`.
///
/// A predicted segment that becomes a gap gets 404. dash.js then blacklists the service location, and
/// stops loading if it has no other. See `journal/bugs/v20-dash-js-freezes-on-predicted-gap.md`.
pub(super) fn format_versioned_location(version: u128) -> String {
    format!("_version.{version}")
}
