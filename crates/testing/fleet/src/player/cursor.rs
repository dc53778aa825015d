//! A player's position in a track, and what a playlist has there.

use livetier_history::{ObjectKey, Position};

use crate::audience::hash_pair;
use crate::playlist::{MediaEntry, MediaPlaylist, Segment};

/// Seeks avoid this many of the oldest segments, which are about to expire.
const EXPIRING_SEGMENT_COUNT: u64 = 8;

/// The next media that a player needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub position: Position,
    /// The duration of the segment's earlier parts.
    pub offset_us: u64,
}

/// What a playlist has at a cursor.
pub enum Lookup<'a> {
    Entry(ObjectKey, &'a MediaEntry, &'a Segment),
    /// The media is not published yet.
    Pending,
    /// A delta skipped the segment, and no earlier playlist listed it.
    Skipped,
    Ended,
}

impl Cursor {
    /// Creates a cursor at the start of segment `msn`.
    pub fn new(msn: u64) -> Self {
        Self {
            position: Position::new(msn, 0),
            offset_us: 0,
        }
    }

    /// Finds the independent part or segment from which to load, in order to play from
    /// `hold_back_us` before the end. Also returns how much of its media precedes that point.
    pub fn find_live_start(
        playlist: &MediaPlaylist,
        uses_parts: bool,
        hold_back_us: u64,
    ) -> Option<(Self, u64)> {
        let (mut start, mut distance_us) = (None, 0);
        for (msn, segment) in playlist.iter_segments().rev() {
            let entries = if uses_parts && !segment.parts.is_empty() {
                &segment.parts
            } else {
                segment.whole.as_slice()
            };
            for (index, entry) in entries.iter().enumerate().rev() {
                distance_us += entry.duration_us;
                let offset_us = entries[..index].iter().map(|entry| entry.duration_us).sum();
                start = Some((
                    Self {
                        position: Position::new(msn, index as u32),
                        offset_us,
                    },
                    distance_us.saturating_sub(hold_back_us),
                ));
                // Targets are rounded up, so three parts are slightly shorter than three targets.
                if entry.is_independent && distance_us >= hold_back_us - hold_back_us / 100 {
                    return start;
                }
            }
        }
        start
    }

    /// Looks up the cursor, and moves it on if its segment turns out to be complete.
    /// `get_skipped` finds a segment that a delta left out.
    pub fn find_entry<'a>(
        &mut self,
        playlist: &'a MediaPlaylist,
        uses_parts: bool,
        get_skipped: impl Fn(u64) -> Option<&'a Segment>,
    ) -> Lookup<'a> {
        let Position { msn, part } = self.position;
        let unpublished = if playlist.is_ended {
            Lookup::Ended
        } else {
            Lookup::Pending
        };
        let segment = match playlist.get_segment(msn) {
            None if msn >= playlist.first_listed_msn => return unpublished,
            listed => listed.or_else(|| get_skipped(msn)),
        };
        let Some(segment) = segment else {
            return Lookup::Skipped;
        };
        if let Some(entry) = segment
            .parts
            .get(part as usize)
            .filter(|_| uses_parts || part > 0)
        {
            return Lookup::Entry(ObjectKey::Part(self.position), entry, segment);
        }
        let Some(whole) = &segment.whole else {
            return unpublished;
        };
        let has_remainder = segment.parts.is_empty()
            && self.offset_us + Segment::DURATION_TOLERANCE_US < whole.duration_us;
        if part == 0 || has_remainder {
            return Lookup::Entry(ObjectKey::Segment(msn), whole, segment);
        }
        let Some(next_msn) = msn.checked_add(1) else {
            return Lookup::Ended;
        };
        *self = Self::new(next_msn);
        self.find_entry(playlist, uses_parts, get_skipped)
    }

    /// Moves past the entry at the cursor, and returns how much of its `duration_us` is new.
    pub fn pass_entry(&mut self, key: ObjectKey, duration_us: u64) -> u64 {
        let new_us = match key {
            ObjectKey::Part(_) => {
                self.position.part += 1;
                duration_us
            }
            _ => {
                self.position.part = Position::LAST_PART;
                duration_us.saturating_sub(self.offset_us)
            }
        };
        self.offset_us += new_us;
        new_us
    }
}

/// Chooses a segment of the window by rendezvous hashing: equal values of `moment` give the same
/// segment on every machine, for as long as it stays in the window.
pub fn choose_seek_target(playlist: &MediaPlaylist, moment: u64) -> u64 {
    let count = playlist.get_next_position().msn - playlist.first_msn;
    let first_msn = playlist.first_msn + EXPIRING_SEGMENT_COUNT.min(count / 4);
    // The last three segments are within a whole-segment player's hold-back.
    let candidates = first_msn..playlist.first_msn + count.saturating_sub(3).min(1 << 16);
    candidates
        .min_by_key(|msn| hash_pair(moment, *msn))
        .unwrap_or(playlist.first_msn)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::playlist::tests::parse_media;

    /// Returns a playlist from segment 10 on, with `part_count` parts in segments of 6.
    fn create_playlist(part_count: u32) -> MediaPlaylist {
        let mut text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:10\n".to_owned();
        for index in 1..=part_count {
            text += "#EXT-X-PART:DURATION=0.333333,URI=\"part\"\n";
            text += if index % 6 == 0 {
                "#EXTINF:1.999998,\nsegment\n"
            } else {
                ""
            };
        }
        parse_media(&text).unwrap()
    }

    #[test]
    fn loading_starts_at_the_independent_part_before_the_hold_back() {
        let cases = [
            (27, true, 1_002_000, 14, 0),
            (26, true, 1_002_000, 13, 1_664_664),
            (29, true, 1_002_000, 14, 664_665),
            (1, true, 1_002_000, 10, 0),
            (29, false, 6_000_000, 11, 0),
        ];
        for (part_count, uses_parts, hold_back_us, expected_msn, expected_lead_in_us) in cases {
            let start =
                Cursor::find_live_start(&create_playlist(part_count), uses_parts, hold_back_us);
            assert_eq!(
                start,
                Some((Cursor::new(expected_msn), expected_lead_in_us))
            );
        }
    }

    #[test]
    fn rest_of_a_segment_whose_parts_are_gone_comes_from_the_whole_segment() {
        let mut playlist = create_playlist(7);
        playlist.segments[0].parts.clear();
        let mut cursor = Cursor {
            position: Position::new(10, 3),
            offset_us: 999_999,
        };
        let Lookup::Entry(key, entry, _) = cursor.find_entry(&playlist, true, |_| None) else {
            panic!("expected an entry")
        };
        assert_eq!(
            (key, cursor.pass_entry(key, entry.duration_us)),
            (ObjectKey::Segment(10), 999_999)
        );
        assert!(matches!(
            cursor.find_entry(&playlist, true, |_| None),
            Lookup::Entry(ObjectKey::Part(_), ..)
        ));
        assert_eq!(cursor, Cursor::new(11));
    }
}
