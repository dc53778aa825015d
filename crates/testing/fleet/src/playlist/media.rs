//! Media playlists, full and delta.

use std::mem;

use anyhow::{Context, ensure};
use livetier_history::Position;

use super::tags::{ActiveKeys, DateRange};
use super::{Attributes, parse_duration_us, parse_integer, parse_lines};
use crate::site::{ByteRange, Resolver, Resource};

/// One version of a media playlist.
#[derive(Debug, Default)]
pub struct MediaPlaylist {
    pub target_duration_us: u64,
    /// `None` if the stream is not low-latency.
    pub part_target_us: Option<u64>,
    pub hold_back_us: Option<u64>,
    pub part_hold_back_us: Option<u64>,
    pub skip_boundary_us: Option<u64>,
    pub can_block: bool,
    pub is_ended: bool,
    /// EXT-X-MEDIA-SEQUENCE.
    pub first_msn: u64,
    /// EXT-X-DISCONTINUITY-SEQUENCE.
    pub discontinuity_sequence: u64,
    /// The number of `segments[0]`, which is above `first_msn` in a delta.
    pub first_listed_msn: u64,
    /// The first segment and its number, if a [`super::KnownRun`] after it was left out.
    pub head: Option<(u64, Segment)>,
    /// Only the last may be open.
    pub segments: Vec<Segment>,
    /// The hinted part, unless it is an open-ended byte range.
    pub hint: Option<Resource>,
    /// The playlist and last part of each rendition report.
    pub reports: Vec<(Resource, Position)>,
    pub date_ranges: Vec<DateRange>,
}

/// A segment, closed or open.
#[derive(Clone, Debug, Default)]
pub struct Segment {
    /// `None` while the segment is open.
    pub whole: Option<MediaEntry>,
    /// All parts so far, or none.
    pub parts: Vec<MediaEntry>,
    /// `None` also if a delta skipped the tag.
    pub init: Option<Resource>,
    /// A hash of the EXT-X-KEY tags that apply to a closed segment. `None` if a delta skipped them.
    pub keys: Option<u64>,
    /// `None` in a delta, which hides the tags of skipped segments.
    pub discontinuity: Option<u64>,
    /// Whether EXT-X-DISCONTINUITY precedes the segment.
    pub starts_discontinuity: bool,
    /// The stated EXT-X-PROGRAM-DATE-TIME.
    pub date_us: Option<i64>,
    /// Whether a playlist left the date to be derived from an earlier one.
    pub has_derived_date: bool,
}

/// A part or a whole segment.
#[derive(Clone, Debug)]
pub struct MediaEntry {
    pub resource: Resource,
    pub duration_us: u64,
    pub is_independent: bool,
    pub is_gap: bool,
}

impl MediaPlaylist {
    /// Bounds the base of deltas to a day of 2-second segments.
    pub const MAX_KNOWN_SEGMENTS: usize = 43_200;

    /// Parses `text`.
    pub fn parse(text: &str, resolver: &mut Resolver) -> anyhow::Result<Self> {
        let mut parser = Parser::default();
        parse_lines(text, |name, value| {
            parser.handle_line(name, value, resolver)
        })?;
        parser.finish_playlist()
    }

    /// Iterates over the listed segments and their numbers.
    pub fn iter_segments(&self) -> impl DoubleEndedIterator<Item = (u64, &Segment)> {
        self.segments
            .iter()
            .enumerate()
            .map(|(index, segment)| (self.first_listed_msn + index as u64, segment))
    }

    /// Returns the listed segment numbered `msn`.
    pub fn get_segment(&self, msn: u64) -> Option<&Segment> {
        self.segments
            .get(msn.checked_sub(self.first_listed_msn)? as usize)
    }

    /// Returns the highest part that the playlist names.
    pub fn get_last_position(&self) -> Option<Position> {
        let (msn, segment) = self.iter_segments().next_back()?;
        Some(Position::new(
            msn,
            (segment.parts.len() as u32)
                .checked_sub(1)
                .unwrap_or(Position::LAST_PART),
        ))
    }

    /// Returns the first part that the playlist does not name.
    pub fn get_next_position(&self) -> Position {
        match self.iter_segments().next_back() {
            Some((
                msn,
                Segment {
                    whole: None, parts, ..
                },
            )) => Position::new(msn, parts.len() as u32),
            Some((msn, _)) => Position::new(msn.saturating_add(1), 0),
            None => Position::new(self.first_listed_msn, 0),
        }
    }
}

impl Segment {
    /// Rounding in a playlist makes a segment's duration differ from its parts' by less than this.
    pub const DURATION_TOLERANCE_US: u64 = 10_000;

    /// Whether the segment is closed and lists parts that do not add up to it.
    pub fn has_missing_parts(&self) -> bool {
        let parts_us: u64 = self.parts.iter().map(|part| part.duration_us).sum();
        !self.parts.is_empty()
            && self
                .whole
                .as_ref()
                .is_some_and(|whole| parts_us + Self::DURATION_TOLERANCE_US < whole.duration_us)
    }
}

#[derive(Default)]
struct Parser {
    playlist: MediaPlaylist,
    /// The segment whose tags are being read.
    segment: Segment,
    duration_us: Option<u64>,
    range: Option<ByteRange>,
    is_gap: bool,
    keys: ActiveKeys,
    skipped_count: u64,
    /// Where a byte range without an offset starts.
    segment_offset: u64,
    part_offset: u64,
}

impl Parser {
    fn handle_line(
        &mut self,
        name: &str,
        value: &str,
        resolver: &mut Resolver,
    ) -> anyhow::Result<()> {
        let (playlist, attributes) = (&mut self.playlist, Attributes(value));
        match name {
            "" => self.close_segment(resolver.resolve_uri(value)?)?,
            "#EXTINF" => {
                self.duration_us = value.split(',').next().map(parse_duration_us).transpose()?
            }
            "#EXT-X-BYTERANGE" => self.range = Some(parse_range(value, &mut self.segment_offset)?),
            "#EXT-X-GAP" => self.is_gap = true,
            "#EXT-X-DISCONTINUITY" => self.segment.starts_discontinuity = true,
            "#EXT-X-PROGRAM-DATE-TIME" => {
                self.segment.date_us = Some(value.parse::<jiff::Timestamp>()?.as_microsecond());
            }
            "#EXT-X-KEY" => self.keys.apply_tag(attributes)?,
            "#EXT-X-DATERANGE" => playlist.date_ranges.push(DateRange::parse(attributes)?),
            "#EXT-X-MAP" => self.segment.init = Some(parse_resource(attributes, &mut 0, resolver)?),
            "#EXT-X-PART" => self.segment.parts.push(MediaEntry {
                resource: parse_resource(attributes, &mut self.part_offset, resolver)?,
                duration_us: parse_duration_us(attributes.require_text("DURATION")?)?,
                is_independent: self.segment.parts.is_empty() || attributes.has_flag("INDEPENDENT"),
                is_gap: attributes.has_flag("GAP"),
            }),
            "#EXT-X-PRELOAD-HINT"
                if attributes.get_text("TYPE") == Some("PART") && playlist.hint.is_none() =>
            {
                playlist.hint = parse_hint(attributes, resolver)?;
            }
            "#EXT-X-RENDITION-REPORT" => {
                let part = attributes
                    .get_integer("LAST-PART")?
                    .unwrap_or(Position::LAST_PART);
                if let Some(msn) = attributes.get_integer("LAST-MSN")? {
                    playlist.reports.push((
                        parse_resource(attributes, &mut 0, resolver)?,
                        Position::new(msn, part),
                    ));
                }
            }
            "#EXT-X-TARGETDURATION" => playlist.target_duration_us = parse_duration_us(value)?,
            "#EXT-X-PART-INF" => {
                playlist.part_target_us = attributes.get_duration_us("PART-TARGET")?
            }
            "#EXT-X-SERVER-CONTROL" => {
                playlist.can_block = attributes.has_flag("CAN-BLOCK-RELOAD");
                playlist.hold_back_us = attributes.get_duration_us("HOLD-BACK")?;
                playlist.part_hold_back_us = attributes.get_duration_us("PART-HOLD-BACK")?;
                playlist.skip_boundary_us = attributes.get_duration_us("CAN-SKIP-UNTIL")?;
            }
            "#EXT-X-MEDIA-SEQUENCE" => playlist.first_msn = parse_integer(value)?,
            "#EXT-X-DISCONTINUITY-SEQUENCE" => {
                playlist.discontinuity_sequence = parse_integer(value)?
            }
            "#EXT-X-SKIP" => {
                self.skipped_count = parse_integer(attributes.require_text("SKIPPED-SEGMENTS")?)?
            }
            "#EXT-X-ENDLIST" => playlist.is_ended = true,
            _ => {}
        }
        Ok(())
    }

    fn close_segment(&mut self, resource: Resource) -> anyhow::Result<()> {
        self.segment.whole = Some(MediaEntry {
            resource: Resource {
                range: self.range.take(),
                ..resource
            },
            duration_us: self.duration_us.take().context("a segment has no EXTINF")?,
            is_independent: true,
            is_gap: mem::take(&mut self.is_gap),
        });
        self.segment.keys =
            (self.skipped_count == 0 || self.keys.is_stated).then(|| self.keys.compute_hash());
        self.part_offset = self.segment_offset;
        let next = Segment {
            init: self.segment.init.clone(),
            ..Segment::default()
        };
        self.playlist
            .segments
            .push(mem::replace(&mut self.segment, next));
        Ok(())
    }

    fn finish_playlist(self) -> anyhow::Result<MediaPlaylist> {
        let mut playlist = self.playlist;
        ensure!(
            playlist.target_duration_us >= 1000,
            "EXT-X-TARGETDURATION is missing or 0"
        );
        ensure!(
            playlist
                .part_target_us
                .is_none_or(|target_us| target_us >= 1000),
            "PART-TARGET is under 1 ms"
        );
        ensure!(self.duration_us.is_none(), "the last EXTINF has no URI");
        if !self.segment.parts.is_empty() {
            playlist.segments.push(self.segment);
        }
        let first_listed_msn = playlist.first_msn.checked_add(self.skipped_count);
        playlist.first_listed_msn = first_listed_msn
            .filter(|msn| {
                msn.checked_add(playlist.segments.len().saturating_sub(1) as u64)
                    .is_some()
            })
            .context("a media sequence number exceeds 64 bits")?;
        let mut discontinuity = playlist.discontinuity_sequence;
        let mut is_dated = false;
        for segment in &mut playlist.segments {
            is_dated = segment.date_us.is_some() || (is_dated && !segment.starts_discontinuity);
            segment.has_derived_date = is_dated && segment.date_us.is_none();
            discontinuity = discontinuity.wrapping_add(segment.starts_discontinuity.into());
            segment.discontinuity = (self.skipped_count == 0).then_some(discontinuity);
        }
        // A server may drop part tags one by one, and the indexes of the rest are then unknown.
        let oldest = playlist
            .segments
            .iter_mut()
            .find(|segment| !segment.parts.is_empty());
        if let Some(segment) = oldest.filter(|segment| segment.has_missing_parts()) {
            segment.parts.clear();
        }
        Ok(playlist)
    }
}

fn parse_resource(
    attributes: Attributes,
    next_offset: &mut u64,
    resolver: &mut Resolver,
) -> anyhow::Result<Resource> {
    let range = attributes
        .get_text("BYTERANGE")
        .map(|text| parse_range(text, next_offset))
        .transpose()?;
    Ok(Resource {
        range,
        ..resolver.resolve_uri(attributes.require_text("URI")?)?
    })
}

fn parse_hint(attributes: Attributes, resolver: &mut Resolver) -> anyhow::Result<Option<Resource>> {
    let range = match (
        attributes.get_integer("BYTERANGE-START")?,
        attributes.get_text("BYTERANGE-LENGTH"),
    ) {
        (None, None) => None,
        (Some(_), None) => return Ok(None),
        (offset, Some(length)) => Some(parse_range(length, &mut offset.unwrap_or(0))?),
    };
    Ok(Some(Resource {
        range,
        ..parse_resource(attributes, &mut 0, resolver)?
    }))
}

/// Parses `LENGTH[@OFFSET]`, and moves `next_offset` to the end of the range.
fn parse_range(text: &str, next_offset: &mut u64) -> anyhow::Result<ByteRange> {
    let (length, offset) = match text.split_once('@') {
        Some((length, offset)) => (parse_integer(length)?, parse_integer(offset)?),
        None => (parse_integer(text)?, *next_offset),
    };
    *next_offset = offset
        .checked_add(length)
        .filter(|_| length > 0)
        .with_context(|| format!("{text:?} is not a valid byte range"))?;
    Ok(ByteRange { offset, length })
}
