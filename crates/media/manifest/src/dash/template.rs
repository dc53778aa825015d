//! The segment template and the segment timeline of one track in one period.

use std::ops::Range;

use super::{
    forecast::{Recovery, write_predicted_segments, write_unreachable_segment},
    periods::{Period, Presentation, TrackRun},
};
use crate::{MediaFile, StreamListing, format::Seconds, paths::NamePrefix};

pub(super) fn write_segment_template(
    text: &mut String,
    stream: &StreamListing,
    period: &Period,
    run: &TrackRun,
    recovery: Recovery,
) {
    let offset_us = period.decode_time_us + period.omitted_us;
    let query = if recovery == Recovery::SameHost {
        "?hold=true"
    } else {
        ""
    };
    // The incarnation of the run's next segment names all earlier ones too.
    let prefix =
        NamePrefix(stream.incarnations[usize::from(run.id)].find_for_segment(run.msns.end));
    let directory = format!("{}/{}", stream.epoch, run.definition.name);
    append!(
        text,
        "    <SegmentTemplate timescale=\"1000000\" presentationTimeOffset=\"{offset_us}\" \
         initialization=\"{directory}/{}\" media=\"{directory}/{prefix}s$Number$.m4s{query}\"",
        MediaFile::Init(run.init),
    );
    if period.presentation == Presentation::LiveWithoutTimeline
        && let Some(duration_us) = stream.definition.segment_duration_us
    {
        let msn = period.first.msn;
        append!(
            text,
            " startNumber=\"{msn}\" duration=\"{duration_us}\"/>\n"
        );
        return;
    }
    let entries = run
        .msns
        .clone()
        .filter_map(|msn| run.listing.get_entry(msn));
    let mut ranges_us: Vec<_> = entries
        .map(|entry| period.get_decode_range_us(run, entry))
        .collect();
    let omitted_count = match period.omitted_us {
        0 => 0,
        _ => ranges_us
            .iter()
            .take_while(|range| range.end <= offset_us)
            .count()
            .min(ranges_us.len().saturating_sub(1)),
    };
    close_rounding_errors(&mut ranges_us);
    append!(
        text,
        " startNumber=\"{}\"",
        run.msns.start + omitted_count as u64
    );
    if !stream.ended {
        let offset_us = u64::from(run.expected_duration_us)
            .saturating_sub(stream.definition.part_target_us() / 2);
        append!(
            text,
            " availabilityTimeOffset=\"{}\" availabilityTimeComplete=\"false\"",
            Seconds(offset_us)
        );
    }
    text.push_str("><SegmentTimeline>");
    let ranges = ranges_us[omitted_count..].iter();
    write_timeline(
        text,
        ranges.map(|range| range.start as u64..range.end as u64),
    );
    if period.precedes_seek && !stream.ended {
        write_unreachable_segment(text, period);
    } else if recovery != Recovery::None && period.is_live_media(run) {
        write_predicted_segments(text, run);
    }
    text.push_str("</SegmentTimeline></SegmentTemplate>\n");
}

/// Ends each segment where the next one starts, unless over a millisecond lies between them.
fn close_rounding_errors(ranges_us: &mut [Range<i64>]) {
    for index in 1..ranges_us.len() {
        let (next_start_us, range) = (ranges_us[index].start, &mut ranges_us[index - 1]);
        if (range.start + 1..range.end + 1000).contains(&next_start_us) {
            range.end = next_start_us;
        }
    }
}

fn write_timeline(text: &mut String, ranges: impl Iterator<Item = Range<u64>>) {
    let (mut ranges, mut end) = (ranges.peekable(), None);
    while let Some(first) = ranges.next() {
        text.push_str("<S");
        if end.replace(first.end) != Some(first.start) {
            append!(text, " t=\"{}\"", first.start);
        }
        let (duration, mut repeat_count) = (first.end - first.start, 0);
        while let Some(next) =
            ranges.next_if(|next| Some(next.start) == end && next.end - next.start == duration)
        {
            (end, repeat_count) = (Some(next.end), repeat_count + 1);
        }
        append!(text, " d=\"{}\"", duration.max(1));
        if repeat_count > 0 {
            append!(text, " r=\"{repeat_count}\"");
        }
        text.push_str("/>");
    }
}
