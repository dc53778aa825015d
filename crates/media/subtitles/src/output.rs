//! Renders the files of a text track. A media path never refers to other bytes, so a change of this
//! output needs a higher protocol version.

use std::{fmt::Write, ops::Range};

use bytes::Bytes;
use livetier_cmaf::{
    CueBox, TextSample, write_cue_boxes, write_imsc_section, write_text_fragment,
    write_webvtt_section,
};
use livetier_timeline::{Cue, TextFormat};

use crate::{ClockTime, imsc, webvtt};

/// The header of the segments whose definitions have none.
const V3_HEADER: &str = "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0\n\n";

/// Renders the cues that overlap `range_us` as a file for HLS. Each has its whole duration, so that
/// players recognize its repetition in later files. `definitions` are the header, and `STYLE` and
/// `REGION` blocks.
pub fn render_webvtt_file(definitions: &[u8], cues: &[Cue], range_us: Range<i64>) -> Bytes {
    let definitions = String::from_utf8_lossy(definitions);
    let mut text = match definitions.starts_with(webvtt::SIGNATURE) {
        true => definitions.into_owned(),
        false => format!("{V3_HEADER}{}", definitions.trim_start()),
    };
    let mut cues = Vec::from_iter(cues.iter().filter(|cue| cue.overlaps(&range_us)));
    cues.sort_by_key(|cue| cue.start_us);
    for cue in cues {
        let (start, end) = (ClockTime(cue.start_us), ClockTime(cue.end_us));
        let separator = cue.settings.as_ref().map_or("", |_| " ");
        let settings = cue.settings.as_deref().unwrap_or_default();
        let payload = webvtt::shift_payload(cue);
        let _ = write!(
            text,
            "{start} --> {end}{separator}{settings}\n{payload}\n\n"
        );
    }
    text.into()
}

/// Renders the initialization section of the chunks of `format`.
pub fn render_section(format: TextFormat) -> Bytes {
    match format {
        TextFormat::WebVtt => write_webvtt_section().into(),
        TextFormat::Imsc => write_imsc_section().into(),
    }
}

/// Renders the part with `index`, which lasts `range_us`, as CMAF.
pub fn render_chunk(format: TextFormat, index: u64, cues: &[Cue], range_us: Range<i64>) -> Bytes {
    let cues = Vec::from_iter(cues.iter().filter(|cue| cue.overlaps(&range_us)));
    let times_us = cues.iter().flat_map(|cue| [cue.start_us, cue.end_us]);
    let mut times_us = Vec::from_iter(times_us.filter(|time_us| range_us.contains(time_us)));
    times_us.extend([range_us.start, range_us.end]);
    times_us.sort_unstable();
    times_us.dedup();
    let samples = times_us.windows(2).map(|pair| {
        let range_us = pair[0]..pair[1];
        let displayed = cues.iter().copied().filter(|cue| cue.overlaps(&range_us));
        let data = render_sample(format, displayed).into();
        TextSample { range_us, data }
    });
    let (samples, sequence_number) = (Vec::from_iter(samples), (index as u32).wrapping_add(1));
    // hls.js takes each `mdat` box for one document.
    let samples_per_fragment = match format {
        TextFormat::WebVtt => usize::MAX,
        TextFormat::Imsc => 1,
    };
    let fragments = samples.chunks(samples_per_fragment);
    (fragments.flat_map(|samples| write_text_fragment(sequence_number, samples))).collect()
}

/// Only one IMSC document is active at a time, so a later one replaces an earlier one.
fn render_sample<'a>(format: TextFormat, cues: impl Iterator<Item = &'a Cue>) -> Vec<u8> {
    match format {
        TextFormat::Imsc => {
            let document = cues.last().map(imsc::shift_document);
            document.as_deref().unwrap_or(imsc::EMPTY_DOCUMENT).into()
        }
        TextFormat::WebVtt => {
            let cues = Vec::from_iter(cues.map(|cue| (cue, webvtt::shift_payload(cue))));
            let boxes = cues.iter().map(|(cue, payload)| CueBox {
                settings: cue.settings.as_deref().unwrap_or_default().as_bytes(),
                payload: payload.as_bytes(),
            });
            write_cue_boxes(&Vec::from_iter(boxes))
        }
    }
}
