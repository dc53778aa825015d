//! The files of a text track, which are rendered from the cues of the timeline.

use bytes::Bytes;
use livetier_manifest::{MediaFile, MediaName};
use livetier_subtitles::{render_chunk, render_section, render_webvtt_file};
use livetier_timeline::{PartLookup, Segment, TextFormat, Track};

use super::media::MediaError;

/// The bytes of a file so far. A later version has further chunks.
pub struct RenderedFile {
    pub chunks: Vec<Bytes>,
    pub is_complete: bool,
}

/// Renders the file `name`. A segment consists only of its parts before the index `part_end`.
/// `unloaded` is the requested segment, if `track` lacks it.
pub fn render_file(
    track: &Track,
    unloaded: Option<&Segment>,
    format: TextFormat,
    name: MediaName,
    part_end: u64,
) -> Result<RenderedFile, MediaError> {
    let (msn, part_index) = match name.file {
        MediaFile::Init(_) => {
            return Ok(RenderedFile {
                chunks: vec![render_section(format)],
                is_complete: true,
            });
        }
        MediaFile::Part(index) => match track.find_part(index) {
            PartLookup::Found { position, .. } => (position.msn, Some(index)),
            PartLookup::Expired => return Err(MediaError::Gone),
            PartLookup::Future | PartLookup::NotLoaded => return Err(MediaError::NotLoaded),
        },
        MediaFile::Segment(msn) => (msn, None),
    };
    let segment = match unloaded.or(track.get_segment(msn)) {
        Some(segment) => segment,
        None if Some(msn) >= track.first_msn() => return Err(MediaError::NotLoaded),
        None => return Err(MediaError::Gone),
    };
    let is_complete =
        part_index.is_some() || (segment.closed && segment.part_indices().end <= part_end);
    let parts = (segment.part_indices().zip(segment.iter_part_ranges()))
        .filter(|(index, _)| part_index.map_or(*index < part_end, |expected| *index == expected));
    let chunks = match name.is_webvtt {
        false => parts
            .map(|(index, range_us)| render_chunk(format, index, segment.cues(), range_us))
            .collect(),
        // A WebVTT file lists each cue once, so a segment is not the concatenation of its parts.
        true => {
            let ranges_us = parts.map(|(_, range_us)| range_us);
            let range_us = ranges_us.reduce(|first, last| first.start..last.end);
            let definitions = segment.header.init.and_then(|id| track.get_init(id));
            let definitions = definitions.map_or(&[][..], |bytes| bytes);
            (range_us.filter(|_| is_complete).into_iter())
                .map(|range_us| render_webvtt_file(definitions, segment.cues(), range_us))
                .collect()
        }
    };
    Ok(RenderedFile {
        chunks,
        is_complete,
    })
}
