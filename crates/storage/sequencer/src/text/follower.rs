//! Gives a text track the segments of the video, part by part, whether or not it has cues.

use bytes::Bytes;
use livetier_timeline::{
    Checksum, InitId, Part, Segment, SegmentHeader, Stream, TextFormat, TrackChange, TrackId,
    TrackKind,
};

use super::{
    feed::{ActiveFeed, SegmentTimes},
    schedule::{LogTime, Schedule, Slot},
    v3,
};
use crate::{RuleVersion, editor::StreamEditor};

/// Bounds the work of one command for a track that is added to a long stream, and so gets the whole
/// window. The next command or tick continues.
const MAX_PARTS_PER_COMMAND: usize = 2048;
/// Text follows audio that leads its video by this time and this many target durations. The video has
/// then been padded, unless its writer declares the gaps.
const MAX_AUDIO_LEAD_US: i64 = 6_000_000;
const MAX_AUDIO_LEAD_TARGETS: i64 = 4;
/// Keeps sums of a direct writer's decode times in range.
const MAX_DECODE_TIME_US: u64 = 1 << 60;

/// Maps each time to itself. With `MPEGTS:0`, hls.js would place the cues after a discontinuity before it
/// knows the times of that video.
const WEBVTT_HEADER: &str = "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.001,MPEGTS:90\n\n";
/// A section cannot be empty.
const NO_DEFINITIONS: Bytes = Bytes::from_static(b"\n");

/// Extends one text track.
pub(super) struct Follower<'a, 'b> {
    pub editor: &'b mut StreamEditor<'a>,
    pub track: TrackId,
    pub schedule: &'b mut Schedule,
    pub feeds: Vec<ActiveFeed<'b>>,
    /// The stream ends with this command, so no later one can continue.
    pub is_last_command: bool,
    /// The sender's cues have no later part, so even a short one is published.
    pub ends_sender: bool,
}

/// What a text track does next.
enum Step {
    Close,
    /// With the header, if the part begins a segment, and whether it ends the segment.
    Append(Slot, Option<SegmentHeader>, bool),
}

impl Follower<'_, '_> {
    /// Publishes the segments before `end_msn`. Without `time`, nothing waits.
    /// Returns whether the track has reached that segment, or the end of the video.
    pub fn publish_parts(&mut self, end_msn: u64, time: Option<LogTime>) -> bool {
        let max_part_count = match self.completes_track() {
            true => usize::MAX,
            false => MAX_PARTS_PER_COMMAND,
        };
        for _ in 0..max_part_count {
            match self.find_next_step(end_msn) {
                None => return true,
                Some(Step::Close) => {
                    (self.editor).emit_change(self.track, TrackChange::SegmentClosed)
                }
                Some(Step::Append(slot, header, is_last)) => {
                    if time.is_some_and(|time| {
                        self.schedule.should_wait(
                            &slot,
                            &self.feeds,
                            time,
                            self.editor.rule_version,
                        )
                    }) {
                        return false;
                    }
                    self.append_part(&slot, header, is_last);
                }
            }
        }
        false
    }

    /// Whether the track gets all segments of the media now, the open one included.
    fn completes_track(&self) -> bool {
        self.is_last_command && self.editor.rule_version >= RuleVersion::V4
    }

    fn find_next_step(&self, end_msn: u64) -> Option<Step> {
        let (stream, track) = (self.editor.stream(), self.editor.get_track(self.track));
        let msn = (track.next_position().map(|next| next.msn)).or_else(|| self.find_first_msn())?;
        let open = track.get_open_segment();
        let max_lead_us = (self.editor.rule_version >= RuleVersion::V4
            && !self.is_last_command
            && end_msn == u64::MAX)
            .then(|| {
                MAX_AUDIO_LEAD_US
                    + MAX_AUDIO_LEAD_TARGETS * stream.definition.target_duration_us() as i64
            });
        let select_reference = |msn| {
            let (segment, is_decided) = find_candidate(stream, msn, max_lead_us)?;
            (is_decided || self.completes_track() || self.ends_sender).then_some(segment)
        };
        let reference = match select_reference(msn).filter(|_| msn < end_msn) {
            Some(reference) => reference,
            // Only a full disk makes the video's open segment expire.
            None if open.is_some() && Some(msn) < find_oldest_msn(stream) => {
                return Some(Step::Close);
            }
            None => return None,
        };
        let header = open.map_or_else(|| create_header(stream, reference), |open| open.header);
        let published_us = open.map_or(0, |open| i64::from(open.duration_us));
        let max_duration_us = stream.definition.max_segment_duration_us() as i64;
        let duration_us = (reference.end_date_us() - header.date_us).clamp(1, max_duration_us);
        let (remaining_us, target_us) = (
            duration_us - published_us,
            stream.definition.part_target_us() as i64,
        );
        if remaining_us <= 0 {
            return (reference.closed || self.completes_track()).then_some(Step::Close);
        }
        // The parts of the renditions end at slightly different times.
        let fills_part = |segment: &Segment, duration_us: i64| {
            segment.closed
                || 2 * duration_us >= target_us
                || self.completes_track()
                || self.ends_sender
        };
        if !fills_part(reference, remaining_us) {
            return None;
        }
        let has_next_segment = reference.closed
            && select_reference(msn + 1)
                .is_some_and(|next| fills_part(next, next.duration_us.into()));
        let part_count = (remaining_us + target_us - 1) / target_us;
        let segment = get_segment_times(header);
        let start_us = segment.decode_time_us + published_us;
        let slot = Slot {
            segment,
            range_us: start_us..start_us + remaining_us / part_count,
            segment_duration_us: get_segment_duration_us(stream),
            discontinuity_sequence: header.discontinuity_sequence,
            is_exclusive: stream.definition.tracks[usize::from(self.track)].get_text_format()
                == Some(TextFormat::Imsc),
            is_newest: part_count == 1 && !has_next_segment,
            video_end_us: find_newest_reference(stream, max_lead_us)
                .map_or(0, Segment::end_date_us),
        };
        let header = open.is_none().then_some(header);
        Some(Step::Append(
            slot,
            header,
            reference.closed && part_count == 1,
        ))
    }

    fn find_first_msn(&self) -> Option<u64> {
        let earliest_msn = match self.editor.rule_version >= RuleVersion::V4 {
            true => 0,
            false => (self.editor.get_next_common_msn()).saturating_sub(v3::MAX_EARLIER_SEGMENTS),
        };
        Some(find_oldest_msn(self.editor.stream())?.max(earliest_msn))
    }

    fn append_part(&mut self, slot: &Slot, header: Option<SegmentHeader>, is_last: bool) {
        let header = header.map(|header| SegmentHeader {
            init: self.select_definitions(),
            ..header
        });
        let open = self.editor.get_track(self.track).get_open_segment();
        let (feeds, segment_cues) = (&mut self.feeds, open.map(Segment::cues));
        let cues = match self.editor.rule_version >= RuleVersion::V4 {
            true => self.schedule.take_cues(slot, feeds, segment_cues),
            false => self.schedule.take_cues_v3(slot, feeds, segment_cues),
        };
        let part = Part {
            duration_us: (slot.range_us.end - slot.range_us.start) as u32,
            length: 0,
            checksum: Checksum([0; 16]),
            independent: true,
            last: is_last,
        };
        let index = self.editor.get_track(self.track).part_indices().end;
        (self.editor).emit_change(
            self.track,
            TrackChange::TextAdded {
                index,
                header,
                part,
                cues,
            },
        );
        self.editor.record_segment_time(self.track);
    }

    /// The initialization section of a text track holds its header, and its `STYLE` and `REGION` blocks.
    fn select_definitions(&mut self) -> Option<InitId> {
        let newest = self.editor.get_track(self.track).segments().back();
        let previous = newest.and_then(|segment| segment.header.init);
        let mut texts = self.feeds.iter().map(|active| &active.feed.definitions);
        let text = texts.find(|text| !text.is_empty());
        let bytes = match self.editor.rule_version >= RuleVersion::V4 {
            true => {
                let section =
                    previous.and_then(|id| self.editor.get_track(self.track).get_init(id));
                let blocks = text
                    .map(String::as_bytes)
                    .or(section.map(|bytes| &**bytes))
                    .unwrap_or_default();
                let blocks = blocks
                    .strip_prefix(WEBVTT_HEADER.as_bytes())
                    .unwrap_or(blocks);
                Some(
                    [WEBVTT_HEADER.as_bytes(), blocks.trim_ascii_start()]
                        .concat()
                        .into(),
                )
            }
            false => text.map(|text| Bytes::copy_from_slice(text.as_bytes())),
        };
        (bytes.and_then(|bytes| self.editor.add_init(self.track, bytes).ok()))
            .or(previous)
            .or_else(|| self.editor.add_init(self.track, NO_DEFINITIONS).ok())
    }
}

/// Returns the segment whose times segment `msn` of a text track has: the longest of the video, or
/// else of the audio. `None` while the video may still begin it. That ends once any track has a later
/// segment, which for audio must start `max_lead_us` later.
pub(super) fn find_reference(
    stream: &Stream,
    msn: u64,
    max_lead_us: Option<i64>,
) -> Option<&Segment> {
    let (segment, is_decided) = find_candidate(stream, msn, max_lead_us)?;
    is_decided.then_some(segment)
}

/// Returns the best segment so far for [`find_reference`], and whether the video can no longer replace it.
fn find_candidate(stream: &Stream, msn: u64, max_lead_us: Option<i64>) -> Option<(&Segment, bool)> {
    let (mut best, mut awaits_video, mut later_date_us) = (None, false, None);
    for (track, definition) in stream.tracks.iter().zip(&stream.definition.tracks) {
        let is_video = match definition.kind {
            TrackKind::Text => continue,
            kind => kind == TrackKind::Video,
        };
        let newest = track.segments().back();
        let later = newest.filter(|newest| newest.header.msn > msn);
        later_date_us = later_date_us.max(later.map(|later| {
            if is_video {
                i64::MAX
            } else {
                later.header.date_us
            }
        }));
        match track.get_segment(msn) {
            Some(segment) => {
                let rank = (
                    !segment.is_gap(),
                    is_video,
                    segment.end_date_us(),
                    segment.closed,
                );
                if best.is_none_or(|(best_rank, _)| rank > best_rank) {
                    best = Some((rank, segment));
                }
            }
            None => awaits_video |= is_video && !newest.is_some_and(Segment::is_gap),
        }
    }
    let ((has_media, is_video, ..), segment) = best?;
    let has_later_segment = later_date_us.is_some_and(|date_us| {
        max_lead_us.is_none_or(|lead_us| date_us >= segment.header.date_us + lead_us)
    });
    Some((
        segment,
        (has_media && is_video) || !awaits_video || has_later_segment,
    ))
}

fn find_newest_reference(stream: &Stream, max_lead_us: Option<i64>) -> Option<&Segment> {
    let tracks = (stream.definition.media_track_ids()).map(|id| &stream.tracks[usize::from(id)]);
    let msns = tracks.filter_map(|track| Some(track.segments().back()?.header.msn));
    (msns.filter_map(|msn| find_reference(stream, msn, max_lead_us)))
        .max_by_key(|segment| segment.header.msn)
}

/// Returns the header of the text segment that follows `reference`. It always has a decode time.
pub(super) fn create_header(stream: &Stream, reference: &Segment) -> SegmentHeader {
    let header = reference.header;
    // Without a stated decode time, media counts from 0 after each discontinuity, as in DASH.
    let derive_time_us = || {
        let tracks = stream.tracks.iter().zip(&stream.definition.tracks);
        let starts = tracks.filter_map(|(track, definition)| {
            let mut starts = track.period_starts().iter();
            let start = starts
                .find(|start| start.discontinuity_sequence == header.discontinuity_sequence)?;
            Some((start, definition.kind != TrackKind::Video))
        });
        let (start, _) = starts.min_by_key(|(start, is_other_kind)| (start.msn, *is_other_kind))?;
        (start.decode_time_us.unwrap_or(0)).checked_add_signed(header.date_us - start.date_us)
    };
    let time_us = header.decode_time_us.or_else(derive_time_us).unwrap_or(0);
    SegmentHeader {
        decode_time_us: Some(time_us.min(MAX_DECODE_TIME_US)),
        ..header
    }
}

/// `header` is the result of [`create_header`].
pub(super) fn get_segment_times(header: SegmentHeader) -> SegmentTimes {
    SegmentTimes {
        decode_time_us: header.decode_time_us.unwrap_or(0) as i64,
        program_date_us: header.date_us + header.program_date_offset_us,
    }
}

pub(super) fn get_segment_duration_us(stream: &Stream) -> i64 {
    let definition = &stream.definition;
    (definition.segment_duration_us).map_or(definition.target_duration_us() as i64, i64::from)
}

fn find_oldest_msn(stream: &Stream) -> Option<u64> {
    let tracks = stream.definition.media_track_ids();
    (tracks.filter_map(|track| stream.tracks[usize::from(track)].first_listed_msn())).min()
}
