//! A scripted LL-HLS stream, as a pure function of the clock.

use std::fmt::Write;

use livetier_synthetic::{PayloadHeader, get_unix_time_us};

pub const PART_US: u64 = 250_000;
pub const PARTS_PER_SEGMENT: u64 = 4;
pub const PART_BYTES: usize = 20_000;
/// Above 2^63, where signed or floating-point arithmetic would fail.
pub const FIRST_MSN: u64 = 10_000_000_000_000_000_000;
const WINDOW_SEGMENTS: u64 = 200;
const HISTORY_SEGMENTS: u64 = 600;

/// Video tracks 0 and 1 and audio track 2, with a history longer than the window.
#[derive(Clone, Copy)]
pub struct Stream {
    pub start_us: u64,
    /// Whether the bytes are not synthetic payloads.
    pub is_opaque: bool,
    /// Whether parts are listed as byte ranges of their segment.
    pub has_byte_ranges: bool,
    /// The number of parts after which the stream ends.
    pub final_part_count: u64,
}

impl Stream {
    pub fn new() -> Self {
        let start_us = get_unix_time_us() - HISTORY_SEGMENTS * PARTS_PER_SEGMENT * PART_US;
        Self {
            start_us,
            is_opaque: false,
            has_byte_ranges: false,
            final_part_count: u64::MAX,
        }
    }

    /// Returns the number of parts published so far in each track.
    pub fn count_parts(&self) -> u64 {
        ((get_unix_time_us() - self.start_us) / PART_US).min(self.final_part_count)
    }

    pub fn render_variants(base_url: &str, pathway: &str) -> String {
        format!(
            "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{pathway}\",NAME=\"a\",URI=\"{base_url}2/media.m3u8\"\n\
             #EXT-X-STREAM-INF:BANDWIDTH=640000,AUDIO=\"{pathway}\",PATHWAY-ID=\"{pathway}\"\n{base_url}0/media.m3u8\n\
             #EXT-X-STREAM-INF:BANDWIDTH=6400000,AUDIO=\"{pathway}\",PATHWAY-ID=\"{pathway}\"\n{base_url}1/media.m3u8\n"
        )
    }

    /// Renders the playlist of `track` as it is when `part_count` parts are published.
    pub fn render_playlist(&self, track: u8, part_count: u64, is_delta: bool) -> String {
        let open_segment = part_count / PARTS_PER_SEGMENT;
        let skipped_count = if is_delta { WINDOW_SEGMENTS - 6 } else { 0 };
        let first_segment = open_segment - WINDOW_SEGMENTS;
        let mut text = format!(
            "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PART-INF:PART-TARGET=0.25\n\
             #EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=0.75,CAN-SKIP-UNTIL=6\n\
             #EXT-X-MEDIA-SEQUENCE:{}\n",
            FIRST_MSN + first_segment
        );
        match is_delta {
            true => writeln!(text, "#EXT-X-SKIP:SKIPPED-SEGMENTS={skipped_count}").unwrap(),
            false => text.push_str("#EXT-X-MAP:URI=\"init.0\"\n"),
        }
        for index in (first_segment + skipped_count) * PARTS_PER_SEGMENT..part_count {
            let (segment, part) = (index / PARTS_PER_SEGMENT, index % PARTS_PER_SEGMENT);
            if part == 0 {
                let date = jiff::Timestamp::from_second(segment as i64).unwrap();
                writeln!(text, "#EXT-X-PROGRAM-DATE-TIME:{date}").unwrap();
            }
            let offset = part as usize * PART_BYTES;
            match self.has_byte_ranges {
                _ if segment + 3 < open_segment => Ok(()),
                true => writeln!(text, "#EXT-X-PART:DURATION=0.25,URI=\"segment.{segment}\",BYTERANGE=\"{PART_BYTES}@{offset}\""),
                false => writeln!(text, "#EXT-X-PART:DURATION=0.25,URI=\"part.{index}\""),
            }
            .unwrap();
            if part + 1 == PARTS_PER_SEGMENT {
                writeln!(text, "#EXTINF:1.0,\nsegment.{segment}").unwrap();
            }
        }
        if part_count == self.final_part_count {
            return text + "#EXT-X-ENDLIST\n";
        }
        if !self.has_byte_ranges {
            writeln!(
                text,
                "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"part.{part_count}\""
            )
            .unwrap();
        }
        let last = self.create_header(track, part_count - 1);
        let other = u8::from(track == 0);
        text + &format!(
            "#EXT-X-RENDITION-REPORT:URI=\"../{other}/media.m3u8\",LAST-MSN={},LAST-PART={}\n",
            last.msn, last.part
        )
    }

    pub fn create_header(&self, track: u8, index: u64) -> PayloadHeader {
        let part = index % PARTS_PER_SEGMENT;
        PayloadHeader {
            track,
            msn: FIRST_MSN + index / PARTS_PER_SEGMENT,
            part: part as u16,
            index,
            length: PART_BYTES as u32
                * if track == 1 && !self.has_byte_ranges {
                    10
                } else {
                    1
                },
            duration_us: PART_US as u32,
            scheduled_us: self.start_us + (index + 1) * PART_US,
            last: part + 1 == PARTS_PER_SEGMENT,
            ..PayloadHeader::default()
        }
    }

    pub fn generate_bytes(&self, header: PayloadHeader) -> Vec<u8> {
        let mut bytes = header.generate_payload();
        bytes[0] ^= u8::from(self.is_opaque);
        bytes
    }
}
