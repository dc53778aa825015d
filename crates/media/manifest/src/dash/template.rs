//! The segment template and the segment timeline of one track in one period.

use std::{ops::Range, sync::Arc};

use super::{
    forecast::{Recovery, write_predicted_segments, write_unreachable_segment},
    periods::{Period, Presentation, TrackRun},
};
use crate::{MediaFile, StreamListing, document::Fragment, format::Seconds, paths::NamePrefix};

/// A long timeline consists of pieces of this many segments, which all versions and clips share.
const PIECE_LENGTH: u64 = 512;
/// A shorter piece is copied, and compressed with the text around it.
const MIN_SHARED_PIECE_BYTES: usize = 512;

/// The result is `fragments`, followed by `text`.
pub(super) fn write_segment_template(
    fragments: &mut Vec<Arc<Fragment>>,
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
    let is_omitted = |msn| {
        let entry = run.listing.get_entry(msn).filter(|_| period.omitted_us > 0);
        entry.is_some_and(|entry| period.get_decode_range_us(run, entry).end <= offset_us)
    };
    let mut msns = run.msns.clone();
    while msns.start + 1 < msns.end && is_omitted(msns.start) {
        msns.start += 1;
    }
    append!(text, " startNumber=\"{}\"", msns.start);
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
    let first_piece_msn = msns.start.next_multiple_of(PIECE_LENGTH);
    // The last segment can grow, and decides where its predecessor ends.
    let piece_end_msn = msns.end.saturating_sub(1) / PIECE_LENGTH * PIECE_LENGTH;
    if first_piece_msn < piece_end_msn {
        write_segments(text, period, run, msns.start..first_piece_msn);
        for msn in (first_piece_msn..piece_end_msn).step_by(PIECE_LENGTH as usize) {
            let piece = get_piece(period, run, msn);
            if piece.len() < MIN_SHARED_PIECE_BYTES {
                text.push_str(piece.as_str());
            } else {
                fragments.extend((!text.is_empty()).then(|| Fragment::new(std::mem::take(text))));
                fragments.push(piece);
            }
        }
        msns.start = piece_end_msn;
    }
    write_segments(text, period, run, msns);
    if period.precedes_seek && !stream.ended {
        write_unreachable_segment(text, period);
    } else if recovery != Recovery::None && period.is_live_media(run) {
        write_predicted_segments(text, run);
    }
    text.push_str("</SegmentTimeline></SegmentTemplate>\n");
}

/// Returns the elements of [`PIECE_LENGTH`] segments from `first_msn` on. `run` has a further one.
fn get_piece(period: &Period, run: &TrackRun, first_msn: u64) -> Arc<Fragment> {
    let render_piece = || {
        let mut text = String::new();
        write_segments(&mut text, period, run, first_msn..first_msn + PIECE_LENGTH);
        text.shrink_to_fit();
        Fragment::new(text)
    };
    // It gives the times of segments that state none.
    let offset_us = period.decode_time_us - period.first.date_us;
    let block = run.listing.find_block(first_msn);
    match block.map(|block| (block.timeline_fragment).get_or_init(|| (offset_us, render_piece()))) {
        Some((shared_offset_us, piece)) if *shared_offset_us == offset_us => piece.clone(),
        _ => render_piece(),
    }
}

/// Writes the elements for `msns` of `run`.
fn write_segments(text: &mut String, period: &Period, run: &TrackRun, msns: Range<u64>) {
    let entries =
        (msns.start..run.msns.end.min(msns.end + 1)).filter_map(|msn| run.listing.get_entry(msn));
    let mut ranges_us = Vec::from_iter(entries.map(|entry| period.get_decode_range_us(run, entry)));
    close_rounding_errors(&mut ranges_us);
    let ranges = ranges_us.iter().take((msns.end - msns.start) as usize);
    write_timeline(
        text,
        ranges.map(|range| range.start as u64..range.end as u64),
    );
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
