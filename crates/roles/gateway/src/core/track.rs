//! The fragments of one track of one source, in decode order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use livetier_cmaf::MAX_OVERLAP_US;

use super::{
    clock::TimeShift,
    position::Placement,
    spool::{FragmentId, FragmentInfo, Media, Spool},
};

/// Repetitions and conflicts are recognized without the origins for this long.
const HISTORY_US: i64 = 120_000_000;
const MAX_SEGMENT_US: i64 = 30_000_000;
const MAX_CONFLICT_HASHES: usize = 1024;
const MAX_CONFLICT_ENDS: usize = 8;
const MAX_HISTORY_LENGTH: usize = 8192;
/// Consecutive `mfhd` numbers prove a dropout of up to this long. They can repeat after a longer one.
const MAX_NUMBERED_DROPOUT_US: i64 = 1_000_000;

#[derive(Default)]
pub(crate) struct Track {
    /// The spooled fragments by their start.
    pending: BTreeMap<i64, FragmentId>,
    pending_ids: BTreeSet<FragmentId>,
    /// The spooled fragments and the latest earlier ones, by their start.
    history: BTreeMap<i64, KnownFragment>,
    /// The ends of the latest fragments that were refused as conflicts, oldest first.
    conflict_ends_us: VecDeque<i64>,
    /// The starts and the hashes of the latest such fragments, which their encoder may send again.
    conflict_hashes: VecDeque<(i64, u64)>,
    pub has_marks: bool,
    /// The duration of the latest sample, in ticks.
    pub sample_duration: Option<u32>,
    /// The decode time of the latest key frame, unless media is missing after it.
    key_frame_us: Option<i64>,
    /// The longest time between two consecutive key frames so far.
    pub key_frame_interval_us: i64,
    /// The running time of the latest fragment.
    pub received_at_us: Option<i64>,
}

#[derive(Clone, Copy)]
pub(crate) struct KnownFragment {
    id: FragmentId,
    pub arrived_at_us: i64,
    pub reachable_at_us: i64,
    last_sample_us: i64,
    end_us: i64,
    hash: u64,
    sequence_number: u32,
    segment_number: Option<u64>,
}

/// How a fragment relates to those that its track has had.
pub(crate) enum Relation {
    New,
    Repeats(FragmentId),
    /// It has other samples for a known decode time, or continues a fragment that has.
    Conflicts,
}

impl KnownFragment {
    /// Returns the most media that the numbers allow between this fragment and `next`, if they show it.
    pub fn estimate_missing_us(&self, next: &FragmentInfo, segment_us: i64) -> Option<i64> {
        let fragment_count =
            (next.sequence_number.checked_sub(self.sequence_number)?).checked_sub(1)?;
        let segment_count = match self.segment_number.zip(next.segment_number) {
            Some((own, later)) => u32::try_from(later.checked_sub(own)?.saturating_sub(1)).ok()?,
            None => 0,
        };
        let fragments_us = i64::from(fragment_count).saturating_mul(next.end_us - next.start_us);
        Some(fragments_us.max(i64::from(segment_count) * segment_us))
    }
}

impl Track {
    pub fn classify_fragment(&self, info: &FragmentInfo) -> Relation {
        match self.history.range(..=info.last_sample_us).next_back() {
            Some((&start_us, known))
                if (start_us, known.end_us, known.hash)
                    == (info.start_us, info.end_us, info.hash) =>
            {
                Relation::Repeats(known.id)
            }
            Some((_, known)) if known.last_sample_us >= info.start_us => Relation::Conflicts,
            _ if self.conflict_ends_us.contains(&info.start_us) => Relation::Conflicts,
            _ if (self.conflict_hashes).contains(&(info.start_us, info.hash)) => {
                Relation::Conflicts
            }
            _ => Relation::New,
        }
    }

    /// Whether `info` is so far behind the newest fragment that only the origins can compare its samples. Its
    /// encoder can have stepped back, and a second one cannot interleave with the first.
    pub fn precedes_history(&self, info: &FragmentInfo) -> bool {
        Some(info.start_us + HISTORY_US - MAX_SEGMENT_US) < self.get_received_end_us()
    }

    /// Makes the fragment that continues `info` a conflict too. Those of `info`'s encoder that arrive
    /// late must not hide that.
    pub fn record_conflict(&mut self, info: &FragmentInfo) {
        if self.conflict_hashes.len() == MAX_CONFLICT_HASHES {
            self.conflict_hashes.pop_front();
        }
        self.conflict_hashes.push_back((info.start_us, info.hash));
        let ends_us = &mut self.conflict_ends_us;
        ends_us.retain(|&end_us| end_us != info.start_us && end_us != info.end_us);
        if ends_us.len() == MAX_CONFLICT_ENDS {
            ends_us.pop_front();
        }
        ends_us.push_back(info.end_us);
    }

    pub fn place_fragment(&self, info: &FragmentInfo, may_have_two_encoders: bool) -> Placement {
        let newest = self.history.values().next_back();
        match newest.filter(|newest| info.start_us <= newest.last_sample_us) {
            None => Placement::Newest,
            Some(_) if matches!(self.classify_fragment(info), Relation::Repeats(_)) => {
                Placement::Repetition
            }
            Some(newest) => Placement::Behind {
                newest_sequence_number: newest.sequence_number,
                replaces_samples: !may_have_two_encoders
                    && matches!(self.classify_fragment(info), Relation::Conflicts),
            },
        }
    }

    /// Returns the end of the fragment that `info` follows by the numbers in their `mfhd` boxes.
    /// Some encoders number segments instead, so the numbers must have advanced before too.
    pub fn find_numbered_predecessor(&self, info: &FragmentInfo) -> Option<i64> {
        let mut earlier = self.history.range(..info.start_us).rev();
        let ((_, previous), (_, second)) = earlier.next().zip(earlier.next())?;
        let is_consecutive = second.sequence_number.wrapping_add(1) == previous.sequence_number
            && previous.sequence_number.wrapping_add(1) == info.sequence_number;
        (is_consecutive && info.start_us - previous.end_us <= MAX_NUMBERED_DROPOUT_US)
            .then_some(previous.end_us)
    }

    /// Returns the start of the last sample and the end of the fragment that `info` follows by its
    /// numbers, if `info` steps back from it by less than [`MAX_OVERLAP_US`]. A repeated request gets
    /// the same result.
    pub fn find_overlapped_fragment(&self, info: &FragmentInfo) -> Option<(i64, i64)> {
        let is_predecessor = |known: &&KnownFragment| {
            let numbers = known.segment_number.zip(info.segment_number);
            match info.sequence_number.wrapping_sub(known.sequence_number) {
                0 => numbers.is_some_and(|(earlier, own)| own.checked_sub(earlier) == Some(1)),
                1 => numbers.is_none_or(|(earlier, own)| earlier < own),
                _ => false,
            }
        };
        let earlier = self.history.range(..info.start_us + MAX_OVERLAP_US).rev();
        let previous = (earlier.map(|(_, known)| known))
            .take_while(|known| known.last_sample_us >= info.start_us)
            .find(is_predecessor)?;
        let is_overlap = previous.end_us - info.start_us < MAX_OVERLAP_US
            && !matches!(self.classify_fragment(info), Relation::Repeats(_));
        is_overlap.then_some((previous.last_sample_us, previous.end_us))
    }

    /// Records the key frames of a new fragment. Returns the longest time without one that it shows.
    pub fn measure_key_frame_interval(&mut self, Media { init, fragment }: &Media) -> i64 {
        if self.get_received_end_us() != Some(fragment.start_us) {
            self.key_frame_us = None;
        }
        let mut interval_us = 0;
        for sample in &fragment.samples {
            let time_us = init.convert_to_us(sample.decode_time);
            if sample.is_independent
                && let Some(previous_us) = self.key_frame_us.replace(time_us)
            {
                self.key_frame_interval_us = self.key_frame_interval_us.max(time_us - previous_us);
            }
            interval_us = interval_us.max(time_us - self.key_frame_us.unwrap_or(time_us));
        }
        interval_us
    }

    /// Adds a spooled fragment, which must be [`Relation::New`].
    pub fn insert_fragment(&mut self, id: FragmentId, info: &FragmentInfo) {
        self.pending.insert(info.start_us, id);
        self.pending_ids.insert(id);
        self.has_marks |= info.has_marks;
        let known = KnownFragment {
            id,
            arrived_at_us: info.arrived_at_us,
            reachable_at_us: info.reachable_at_us,
            last_sample_us: info.last_sample_us,
            end_us: info.end_us,
            hash: info.hash,
            sequence_number: info.sequence_number,
            segment_number: info.segment_number,
        };
        self.history.insert(info.start_us, known);
    }

    /// Removes the oldest pending fragment, whose samples the origins hold, from the track and `spool`.
    pub fn remove_stored_head(&mut self, spool: &mut Spool) {
        let Some((head_start_us, id)) = self.pending.pop_first() else {
            return;
        };
        self.pending_ids.remove(&id);
        spool.remove_fragment(id);
        while let Some((&start_us, _)) = self.history.first_key_value()
            && start_us < head_start_us
            && (head_start_us - start_us > HISTORY_US
                || self.history.len() > MAX_HISTORY_LENGTH + self.pending.len())
        {
            self.history.pop_first();
        }
    }

    /// Forgets a pending fragment that the origins will not get in this track.
    pub fn forget_fragment(&mut self, id: FragmentId, info: &FragmentInfo) {
        if self.pending_ids.remove(&id) {
            self.pending.remove(&info.start_us);
            self.history.remove(&info.start_us);
        }
    }

    pub fn shift_times(&mut self, shift: TimeShift) {
        (self.history.values_mut())
            .for_each(|known| shift.apply_to_arrival(&mut known.arrived_at_us));
    }

    /// Yields the spooled fragments in decode order.
    pub fn list_pending(&self) -> impl Iterator<Item = FragmentId> + Clone {
        self.pending.values().copied()
    }

    pub fn get_head(&self) -> Option<FragmentId> {
        self.list_pending().next()
    }

    /// Yields the spooled fragments in the order of their arrival.
    pub fn list_arrivals(&self) -> impl Iterator<Item = FragmentId> {
        self.pending_ids.iter().copied()
    }

    /// Returns the end of the fragment with the highest decode time.
    pub fn get_received_end_us(&self) -> Option<i64> {
        Some(self.history.values().next_back()?.end_us)
    }

    /// Whether the numbers show that media is missing between the fragments that have left the spool and `head`.
    pub fn follows_missing_media(&self, head: &FragmentInfo) -> bool {
        let mut known = self.history.values();
        let stored = known.rfind(|known| !self.pending_ids.contains(&known.id));
        stored.is_some_and(|stored| {
            let segments = stored.segment_number.zip(head.segment_number);
            stored.end_us < head.start_us
                && (segments.is_some_and(|(own, later)| later.saturating_sub(own) > 1)
                    || head.sequence_number.saturating_sub(stored.sequence_number) > 1)
        })
    }

    /// Returns the last fragment that starts before `time_us`.
    pub fn find_predecessor(&self, time_us: i64) -> Option<&KnownFragment> {
        Some(self.history.range(..time_us).next_back()?.1)
    }
}
