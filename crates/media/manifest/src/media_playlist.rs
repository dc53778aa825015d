//! LL-HLS media playlists. Section numbers refer to draft-pantos-hls-rfc8216bis.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use livetier_timeline::{
    Incarnations, InitId, StreamDefinition, TextFormat, TrackDefinition, TrackId,
};

use crate::{
    Date, Document, MediaFile, MediaName, Span, StreamListing, TrackListing,
    document::Fragment,
    encryption::{SegmentKey, write_key_tags},
    extent::{Extent, SKIP_BOUNDARY},
    format::Seconds,
    listing::{Block, BlockText, Entry, GROUP_LENGTH},
};

/// Shaka takes parts for the same if their times differ by at most 2 ms, of which dates use 1 ms.
const HINT_TOLERANCE_US: u64 = 1000;

impl StreamListing {
    /// Renders the playlist of `extent`. It reuses the text of whole blocks of old segments.
    pub(crate) fn render_playlist(&self, extent: Extent) -> Document {
        let Extent { track, span, .. } = extent;
        let (definition, listing) = (&*self.definition, &*self.tracks[usize::from(track)]);
        let (first_msn, next_msn) = (extent.first_msn, extent.first_written_msn);
        let writer = SegmentWriter {
            stream: self,
            leading_end_msn: self.find_leading_end_msn(track, span),
            track,
            has_encryption: self.has_encryption(),
            incarnations: &self.incarnations,
            definition,
            listing,
            first_msn,
            first_written_msn: next_msn,
            first_msn_with_parts: extent.first_msn_with_parts,
        };
        // A track whose segments have all expired still has its last period.
        let first = (listing.get_entry(first_msn).map(|entry| entry.header))
            .or(listing.period_starts.last().copied());
        let discontinuity_sequence = first.map_or(0, |header| header.discontinuity_sequence);
        let mut text = String::with_capacity(4096);
        write_header(&mut text, definition, first_msn, discontinuity_sequence);
        if let Span::Clip(clip) = span {
            let offset_us = match first_msn < clip.first_msn {
                true => self.find_common_duration_us(first_msn..clip.first_msn),
                false => 0,
            };
            // Shaka ignores an offset of 0.
            let offset =
                Seconds(offset_us + self.find_audio_delay_us(track, clip).unwrap_or(0) + 1000);
            append!(text, "#EXT-X-START:TIME-OFFSET={offset}\n");
        }
        if next_msn > first_msn {
            writer.write_skip(&mut text, next_msn);
        }

        let (end_msn, date_ranges) = (self.find_end_msn(extent), self.render_date_ranges(extent));
        let [block_index, block_end] = [next_msn, end_msn]
            .map(|msn| (listing.history).partition_point(|block| block.msns().end <= msn));
        let blocks @ [first, .., last] = &listing.history[block_index..block_end] else {
            writer.write_segments(&mut text, next_msn..end_msn);
            let Some(date_ranges) = date_ranges else {
                write_trailer(&mut text, self, extent);
                return text.into();
            };
            let mut trailer = String::new();
            write_trailer(&mut trailer, self, extent);
            let [text, trailer] = [text, trailer].map(Fragment::new);
            return Document::from_fragments(vec![text, date_ranges, trailer]);
        };
        // The head is the same in many versions, and the tail for every span. Only the trailer is new.
        let (mut tail, mut trailer) = (String::new(), String::new());
        writer.write_segments(&mut text, next_msn..first.msns().end);
        writer.write_segments(&mut tail, last.msns().end..end_msn);
        write_trailer(&mut trailer, self, extent);
        let mut fragments = vec![listing.recent_fragments.get_or_insert(text)];
        writer.render_blocks(&mut fragments, &blocks[1..]);
        fragments.push(listing.recent_fragments.get_or_insert(tail));
        fragments.extend(date_ranges);
        fragments.push(Fragment::new_stored(trailer));
        Document::from_fragments(fragments)
    }
}

fn write_header(
    text: &mut String,
    definition: &StreamDefinition,
    first_msn: u64,
    discontinuity_sequence: u64,
) {
    append!(
        text,
        "#EXTM3U\n#EXT-X-VERSION:9\n#EXT-X-TARGETDURATION:{}\n\
         #EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK={},CAN-SKIP-UNTIL={}\n\
         #EXT-X-PART-INF:PART-TARGET={}\n\
         #EXT-X-MEDIA-SEQUENCE:{first_msn}\n#EXT-X-DISCONTINUITY-SEQUENCE:{discontinuity_sequence}\n",
        definition.target_duration_s,
        Seconds(3 * definition.part_target_us()),
        SKIP_BOUNDARY * u64::from(definition.target_duration_s),
        Seconds(definition.part_target_us()),
    );
}

fn write_trailer(text: &mut String, stream: &StreamListing, extent: Extent) {
    let Extent { track, span, .. } = extent;
    if extent.has_end_tag {
        return text.push_str("#EXT-X-ENDLIST\n");
    }
    let listing = &stream.tracks[usize::from(track)];
    let is_last_part = stream.has_playlist_ended(track, span)
        || matches!(span, Span::Clip(clip) if stream.has_reached_clip_end(track, clip));
    // Shaka would wait for the hinted part instead of loading the substitutes.
    if !listing.is_substituted()
        && !is_last_part
        && stream.find_undecided_msn(track, span).is_none()
    {
        let hint =
            MediaName::for_part(&stream.incarnations[usize::from(track)], listing.part_end())
                .to_hls_name(&stream.definition.tracks[usize::from(track)]);
        append!(text, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{hint}\"");
        if let Some(duration_us) = predict_hint_duration_us(listing, &stream.definition) {
            append!(text, ",DURATION={}", Seconds(duration_us));
        }
        text.push('\n');
    }
    for (index, other) in stream.tracks.iter().enumerate() {
        if let Some(last) = other
            .last_position()
            .filter(|_| index != usize::from(track))
        {
            append!(
                text,
                "#EXT-X-RENDITION-REPORT:URI=\"../{}/{}\",LAST-MSN={},LAST-PART={}\n",
                stream.definition.tracks[index].name,
                stream.format_playlist_name(span),
                last.msn,
                last.part,
            );
        }
    }
}

/// Returns the duration of the open segment's first part, if the hinted part is likely to begin the next
/// segment. Shaka takes it for a part of the open one, and loads it twice unless it had the right
/// duration for it. See `journal/bugs/v22-shaka-repeats-after-restart.md`.
fn predict_hint_duration_us(listing: &TrackListing, definition: &StreamDefinition) -> Option<u64> {
    let segment = listing.get_recent_segment(listing.last_position()?.msn)?;
    let duration_us = u64::from(segment.parts.first()?.duration_us);
    let is_full =
        listing.open_duration_us() + HINT_TOLERANCE_US >= definition.segment_duration_us?.into();
    (is_full && duration_us + HINT_TOLERANCE_US < definition.part_target_us())
        .then_some(duration_us)
}

struct SegmentWriter<'a> {
    definition: &'a StreamDefinition,
    listing: &'a TrackListing,
    track: TrackId,
    stream: &'a StreamListing,
    /// Whether any track is encrypted.
    has_encryption: bool,
    /// For each track of the stream.
    incarnations: &'a [Incarnations],
    /// The first segment of the full playlist.
    first_msn: u64,
    /// The first segment that is not skipped.
    first_written_msn: u64,
    first_msn_with_parts: u64,
    /// The gaps before this segment name a substitute.
    leading_end_msn: u64,
}

impl SegmentWriter<'_> {
    fn get_entry(&self, msn: u64) -> Option<Entry> {
        let mut entry = self.listing.get_entry(msn)?;
        if msn < self.leading_end_msn && entry.is_gap && entry.substitute.is_none() {
            entry.substitute = self.stream.find_leading_substitute(self.track, msn);
        }
        Some(entry)
    }

    /// Appends the text of `blocks`. None of their segments is the first of the playlist or has parts, so
    /// the text is the same in every playlist in which all or none of their gaps are leading ones.
    fn render_blocks(&self, fragments: &mut Vec<Arc<Fragment>>, blocks: &[Arc<Block>]) {
        let end_msn = self.leading_end_msn;
        let (leading, mut later) =
            blocks.split_at(blocks.partition_point(|block| block.msns().end <= end_msn));
        self.render_shared_blocks(fragments, leading, |block| &block.leading_text);
        if let [block, rest @ ..] = later
            && block.msns().start <= end_msn
        {
            let mut text = String::new();
            self.write_segments(&mut text, block.msns());
            fragments.push(self.listing.recent_fragments.get_or_insert(text));
            later = rest;
        }
        self.render_shared_blocks(fragments, later, |block| &block.text);
    }

    fn render_shared_blocks(
        &self,
        fragments: &mut Vec<Arc<Fragment>>,
        blocks: &[Arc<Block>],
        get_text: fn(&Block) -> &BlockText,
    ) {
        let mut append_text = |fragment: &OnceLock<Arc<Fragment>>, msns| {
            let render_text = || {
                let mut text = String::new();
                self.write_segments(&mut text, msns);
                text.shrink_to_fit();
                Fragment::new(text)
            };
            fragments.push(fragment.get_or_init(render_text).clone());
        };
        for group in
            blocks.chunk_by(|first, second| first.get_group_number() == second.get_group_number())
        {
            match group {
                [first, .., last] if group.len() == GROUP_LENGTH => {
                    append_text(
                        &get_text(first).group_fragment,
                        first.msns().start..last.msns().end,
                    );
                }
                _ => group
                    .iter()
                    .for_each(|block| append_text(&get_text(block).fragment, block.msns())),
            }
        }
    }

    /// Replaces the segments before `next_msn`. The `EXT-X-MAP` that still applies is repeated:
    /// Shaka does not take it from its earlier playlist, and then appends media without it.
    fn write_skip(&self, text: &mut String, next_msn: u64) {
        let count = next_msn - self.first_msn;
        append!(text, "#EXT-X-SKIP:SKIPPED-SEGMENTS={count}\n");
        let find_init = |msn| self.find_init(self.get_entry(msn)?);
        if let Some(init) =
            find_init(next_msn).filter(|&init| find_init(next_msn - 1) == Some(init))
        {
            self.write_map(text, init);
        }
    }

    fn write_segments(&self, text: &mut String, msns: Range<u64>) {
        let previous_msn = (self.first_msn..msns.start).next_back();
        let mut previous = previous_msn.and_then(|msn| self.get_entry(msn));
        for entry in msns.filter_map(|msn| self.get_entry(msn)) {
            self.write_segment(text, entry, previous);
            previous = Some(entry);
        }
    }

    fn write_segment(&self, text: &mut String, entry: Entry, previous: Option<Entry>) {
        let is_date_implied = entry.header.msn != self.first_written_msn
            && previous.is_some_and(|previous| previous.implies_date_of(entry));
        let header = entry.header;
        for _ in
            previous.unwrap_or(entry).header.discontinuity_sequence..header.discontinuity_sequence
        {
            text.push_str("#EXT-X-DISCONTINUITY\n");
        }
        if let Some(init) = self.find_init(entry)
            && previous.and_then(|previous| self.find_init(previous)) != Some(init)
        {
            self.write_map(text, init);
        }
        if self.has_encryption {
            let (key, length) = (self.find_key(entry), text.len());
            write_key_tags(
                text,
                key,
                previous.and_then(|previous| self.find_key(previous)),
            );
            // Some players take the keys of a delta's segments from the delta alone.
            if header.msn == self.first_written_msn && text.len() == length {
                write_key_tags(text, key, None);
            }
        }
        if !is_date_implied {
            let date_us = header.date_us + header.program_date_offset_us;
            append!(text, "#EXT-X-PROGRAM-DATE-TIME:{}\n", Date(date_us));
        }
        if header.msn >= self.first_msn_with_parts {
            self.write_parts(text, header.msn);
        }
        if entry.is_gap && entry.substitute.is_none() {
            text.push_str("#EXT-X-GAP\n");
        }
        if entry.closed {
            let duration = Seconds(entry.duration_us.into());
            let substitute = entry.substitute.map(|substitute| substitute.track);
            let incarnations = &self.incarnations[usize::from(substitute.unwrap_or(self.track))];
            append!(
                text,
                "#EXTINF:{duration},\n{}{}\n",
                self.format_directory(substitute),
                MediaName::for_segment(incarnations, header.msn)
                    .to_hls_name(self.get_description())
            );
        }
    }

    fn write_map(&self, text: &mut String, (track, init): (Option<TrackId>, InitId)) {
        // Each WebVTT file has its own header.
        if self.get_description().get_text_format() == Some(TextFormat::WebVtt) {
            return;
        }
        let (directory, file) = (self.format_directory(track), MediaFile::Init(init));
        append!(text, "#EXT-X-MAP:URI=\"{directory}{file}\"\n");
    }

    fn get_description(&self) -> &TrackDefinition {
        &self.definition.tracks[usize::from(self.track)]
    }

    /// Returns the relative URL of the directory of `track`. `None` is the playlist's own track.
    fn format_directory(&self, track: Option<TrackId>) -> String {
        track.map_or_else(String::new, |track| {
            format!("../{}/", self.definition.tracks[usize::from(track)].name)
        })
    }

    /// Returns the initialization section of `entry`, with its track if that is a substitute.
    ///
    /// The gaps before a track's first retained part take that part's section. That of an earlier run
    /// has expired.
    fn find_init(&self, entry: Entry) -> Option<(Option<TrackId>, InitId)> {
        if let Some(substitute) = entry.substitute {
            return Some((Some(substitute.track), substitute.init));
        }
        let find_later =
            || (self.listing.iter_runs_from(entry.header.msn)).find_map(|(start, _)| start.init);
        Some((None, entry.header.init.or_else(find_later)?))
    }

    fn find_key(&self, entry: Entry) -> Option<SegmentKey<'_>> {
        let (substitute, init) = self.find_init(entry)?;
        let track = substitute.unwrap_or(self.track);
        (self.stream).find_segment_key(track, init, entry.header.msn)
    }

    fn write_parts(&self, text: &mut String, msn: u64) {
        let Some(segment) = self.listing.get_recent_segment(msn) else {
            return;
        };
        for (index, part) in segment.part_indices().zip(&segment.parts) {
            append!(
                text,
                "#EXT-X-PART:DURATION={},URI=\"{}\"{}\n",
                Seconds(part.duration_us.into()),
                MediaName::for_part(&self.incarnations[usize::from(self.track)], index)
                    .to_hls_name(self.get_description()),
                if part.independent {
                    ",INDEPENDENT=YES"
                } else {
                    ""
                },
            );
        }
    }
}
