//! Forms a track's parts from its accepted fragments.
//!
//! A fragment that fits the part target is one part, with its bytes unchanged. Short fragments are
//! joined, and a long one is cut between its samples.

use std::ops::Range;

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection, SampleTable};

use super::{
    Part, PartInfo, PartSource,
    numbering::Cursor,
    run::FragmentId,
    session::{TARGET_MARGIN_US, Timing},
};
use crate::receipt::Receipt;

/// Shorter fragments are joined, since players stall with a hold-back of three such parts.
const MIN_FRAGMENT_US: i64 = 150_000;
/// HLS requires this share of the part target, except of independent and last parts.
const MIN_PART_PERCENT: i64 = 85;

/// An accepted fragment, with its timestamps on the clock of its session.
pub(super) struct PlacedFragment {
    pub fragment: Fragment,
    pub init: InitSection,
    pub id: FragmentId,
    /// Without fragments.
    pub source: PartSource,
    pub receipt: Receipt,
    pub received_at_us: i64,
    pub follows_break: bool,
    /// It starts a part, so that a retry of its request after a restart continues a stored part.
    pub starts_request: bool,
    /// The index of a sample that starts a segment, although it is no regular boundary.
    pub boundary_index: Option<usize>,
}

#[derive(Default)]
pub(super) struct Assembler {
    pub track: String,
    pub cursor: Option<Cursor>,
    pub next_part: u32,
    open_part: Option<OpenPart>,
    /// The time of the latest key frame, and the longest interval between two.
    key_frame_us: Option<i64>,
    pub key_frame_interval_us: i64,
    pub finished_parts: Vec<Part>,
}

struct OpenPart {
    info: PartInfo,
    pieces: Vec<Bytes>,
    receipts: Vec<Receipt>,
}

impl Assembler {
    pub fn new(track: &str) -> Self {
        Self {
            track: track.into(),
            ..Self::default()
        }
    }

    /// Returns the index and time of a key frame in `fragment`, which continues the track, after
    /// which the segment has no room for another key frame interval.
    pub fn find_extra_key_frame(
        &self,
        timing: &Timing,
        fragment: &Fragment,
        init: &InitSection,
    ) -> Option<(usize, i64)> {
        let (cursor, durations) = (self.cursor?, timing.get_durations()?);
        let (index, time_us) = list_key_frames(fragment, init).pop()?;
        let is_boundary =
            cursor.last || (fragment.independent && cursor.is_boundary(timing, fragment));
        let segment_start_us = if is_boundary {
            fragment.start_us
        } else {
            cursor.segment_start_us
        };
        let limit_us = segment_start_us + durations.target_us + TARGET_MARGIN_US;
        // The encoder ends a fragment of a whole segment at a key frame.
        let next_key_frame_us = if 2 * fragment.duration_us() > durations.nominal_us {
            fragment.end_us
        } else {
            time_us + self.key_frame_interval_us.min(durations.nominal_us)
        };
        (time_us > segment_start_us && next_key_frame_us >= limit_us).then_some((index, time_us))
    }

    pub fn append_fragment(&mut self, timing: &mut Timing, placed: PlacedFragment) {
        if placed.starts_request {
            self.finish_part();
        }
        self.key_frame_us.take_if(|_| placed.follows_break);
        for (_, time_us) in list_key_frames(&placed.fragment, &placed.init) {
            let previous_us = self.key_frame_us.replace(time_us).unwrap_or(time_us);
            self.key_frame_interval_us = self.key_frame_interval_us.max(time_us - previous_us);
        }
        let mut cursor = match self.cursor {
            Some(cursor) if !placed.follows_break => cursor,
            previous => {
                self.finish_segment();
                Cursor::resume(
                    previous,
                    timing,
                    placed.source.session,
                    &placed.fragment,
                    placed.init.is_video(),
                )
            }
        };
        let (mut remainder, mut sample_index) = (Some(placed.fragment.clone()), 0);
        while let Some(fragment) = remainder {
            let boundary_distance = placed
                .boundary_index
                .and_then(|index| index.checked_sub(sample_index));
            let sample_limit = boundary_distance.filter(|&distance| distance > 0);
            let part_target_us = timing.get_durations_or_default().part_target_us;
            // Dropped frames before the fragment count towards the part's duration.
            let room_us =
                part_target_us.map(|target_us| target_us - (fragment.start_us - cursor.end_us));
            let cut_pieces = |timing: &Timing, cursor: &Cursor, used_us: i64| {
                let limits_us = [
                    room_us.map(|room_us| room_us - used_us),
                    cursor.find_audio_cut_us(timing, &fragment),
                ];
                cut_fragment(
                    &fragment,
                    &placed.init,
                    limits_us.into_iter().flatten().min(),
                    sample_limit,
                )
            };
            let mut pieces = cut_pieces(timing, &cursor, 0);
            if !cursor.is_at_segment_start()
                && (boundary_distance == Some(0) || cursor.is_boundary(timing, &pieces.0))
            {
                self.finish_segment();
                cursor.start_next_segment(timing);
                pieces = cut_pieces(timing, &cursor, 0);
            } else if let Some(open) = &self.open_part {
                let used_us = open.info.duration_us;
                if is_too_short(&open.info, part_target_us) {
                    pieces = cut_pieces(timing, &cursor, used_us);
                }
                if used_us + pieces.0.end_us - cursor.end_us > timing.get_join_limit_us()
                    || open
                        .pieces
                        .iter()
                        .chain([&pieces.0.bytes])
                        .map(Bytes::len)
                        .sum::<usize>()
                        > livetier_cmaf::MAX_FRAGMENT_BYTES
                {
                    self.finish_part();
                    pieces = cut_pieces(timing, &cursor, 0);
                }
            }
            remainder = pieces.1;
            sample_index += pieces.0.sample_count as usize;
            self.append_piece(timing, &mut cursor, pieces.0, &placed, remainder.is_some());
        }
        self.cursor = Some(cursor);
    }

    /// Finishes the open part if it has samples of the fragment with `receipt`.
    pub fn flush_fragment(&mut self, receipt: &Receipt) {
        if self
            .open_part
            .as_ref()
            .is_some_and(|open| open.receipts.contains(receipt))
        {
            self.finish_part();
        }
    }

    fn finish_part(&mut self) {
        let Some(OpenPart {
            info,
            mut pieces,
            receipts,
        }) = self.open_part.take()
        else {
            return;
        };
        let bytes = if pieces.len() == 1 {
            pieces.remove(0)
        } else {
            pieces.concat().into()
        };
        self.next_part += 1;
        self.finished_parts.push(Part {
            info,
            bytes,
            receipts,
        });
    }

    fn finish_segment(&mut self) {
        self.finish_part();
        self.next_part = 0;
    }

    /// Adds `piece`, which is `placed` or some of its samples, to the open part.
    fn append_piece(
        &mut self,
        timing: &mut Timing,
        cursor: &mut Cursor,
        piece: Fragment,
        placed: &PlacedFragment,
        has_remainder: bool,
    ) {
        let open = self.open_part.get_or_insert_with(|| OpenPart {
            info: PartInfo {
                track: self.track.clone(),
                period: cursor.period,
                segment: cursor.segment,
                part: self.next_part,
                start_us: piece.start_us,
                independent: piece.independent,
                init: (self.next_part == 0).then(|| placed.init.bytes.clone()),
                source: placed.source.clone(),
                ..PartInfo::default()
            },
            pieces: Vec::new(),
            receipts: Vec::new(),
        });
        let info = &mut open.info;
        info.duration_us += piece.end_us - cursor.end_us;
        cursor.advance(timing, &piece);
        info.sample_count += piece.sample_count;
        (info.last, info.received_at_us) = (cursor.last, placed.received_at_us);
        info.source.captions |=
            SampleTable::parse(&piece, &placed.init).map_or(0, |table| table.find_captions().0);
        info.source.key_frame_interval_us = self.key_frame_interval_us;
        info.source.ends_with_fragment = !has_remainder;
        info.source
            .fragments
            .extend((!has_remainder).then_some(placed.id));
        open.pieces.push(piece.bytes);
        open.receipts.push(placed.receipt.clone());

        let (part_target_us, fragment_us) = (
            timing.get_durations_or_default().part_target_us,
            placed.fragment.duration_us(),
        );
        let has_room = fragment_us < MIN_FRAGMENT_US
            && info.duration_us + fragment_us <= timing.get_join_limit_us();
        if info.last || !(has_room || is_too_short(info, part_target_us)) {
            self.finish_part();
        }
    }
}

fn is_too_short(part: &PartInfo, part_target_us: Option<i64>) -> bool {
    (!part.independent || part.duration_us < MIN_FRAGMENT_US)
        && part_target_us
            .is_some_and(|target_us| 100 * part.duration_us < MIN_PART_PERCENT * target_us)
}

/// Returns the first samples of `fragment` that fit both limits, at least one, and the others.
/// A fragment whose samples cannot be read stays whole.
fn cut_fragment(
    fragment: &Fragment,
    init: &InitSection,
    max_duration_us: Option<i64>,
    max_samples: Option<usize>,
) -> (Fragment, Option<Fragment>) {
    let max_duration_us = max_duration_us.unwrap_or(i64::MAX);
    let cut_samples = || {
        let table = SampleTable::parse(fragment, init).ok()?;
        let counts = 1..=max_samples.unwrap_or(usize::MAX).min(table.count_samples());
        // The table's durations are rounded down, and those of the pieces may be rounded up.
        let count = counts
            .take_while(|&count| table.get_duration_us(0..count) < max_duration_us)
            .last()
            .unwrap_or(1);
        let rest = Some(count..table.count_samples()).filter(|rest| !Range::is_empty(rest))?;
        Some((
            table.write_fragment(0..count).ok()?,
            Some(table.write_fragment(rest).ok()?),
        ))
    };
    let needs_cut = fragment.duration_us() > max_duration_us || max_samples.is_some();
    needs_cut
        .then(cut_samples)
        .flatten()
        .unwrap_or_else(|| (fragment.clone(), None))
}

/// Returns the sample index and the time of each key frame of a video fragment.
fn list_key_frames(fragment: &Fragment, init: &InitSection) -> Vec<(usize, i64)> {
    let Some(Ok(table)) = init.is_video().then(|| SampleTable::parse(fragment, init)) else {
        return Vec::new();
    };
    let get_offset_us = |index| {
        if index == 0 {
            0
        } else {
            table.get_duration_us(0..index)
        }
    };
    let indices = (0..table.count_samples()).filter(|&index| table.is_sync_sample(index));
    indices
        .map(|index| (index, fragment.start_us + get_offset_us(index)))
        .collect()
}
