//! What one track of one encoder has sent so far, and how a new fragment relates to that.

use std::{collections::VecDeque, ops::Range};

use livetier_cmaf::Fragment;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// Timestamps that were converted between timescales differ by up to this much.
const ROUNDING_US: i64 = 2_000;
/// Decode times after the year 2000 count from the Unix epoch.
pub(super) const MIN_EPOCH_TIME_US: i64 = 946_684_800_000_000;
/// A larger overlap suggests another encoder.
const MAX_JITTER_US: i64 = 50_000;
const MIN_SEGMENT_US: i64 = 500_000;
const MAX_RANGES: usize = 16;
const MAX_STORED_REQUESTS: usize = 8;
const MAX_HASHES: usize = 4096;

/// All times are the encoder's own decode times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Timeline {
    /// The received media, in order.
    ranges: Vec<Range<i64>>,
    /// The fragments with the lowest and the highest decode time.
    pub first: Position,
    pub last: Position,
    /// The first fragments of the latest requests, with which a repeated request starts.
    pub requests: VecDeque<Position>,
    /// The start and the hash of the latest fragments.
    #[serde(skip)]
    hashes: VecDeque<(i64, u64)>,
    /// Whether the `mfhd` number has risen by one from each request to the next. `None` before the second.
    pub is_numbered: Option<bool>,
}

/// What identifies a fragment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    pub start_us: i64,
    pub end_us: i64,
    /// The duration of the last sample, which the encoder may have overestimated.
    #[serde(default)]
    pub last_duration_us: i64,
    pub hash: u64,
    /// The number in the `mfhd` box.
    pub sequence_number: i64,
    /// The number in the request's path.
    pub segment_number: Option<u64>,
}

/// The position of a fragment in a [`Timeline`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Relation {
    /// It starts at the end of the received media.
    Continues,
    /// It starts later.
    Skips,
    /// It lies in a hole, or shortly before the first fragment.
    Fills,
    /// The same samples were received.
    Repeats,
    /// Other samples were received for its time, or it is too old to tell.
    Conflicts,
}

/// How the numbers of a fragment agree with those of a [`Timeline`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Numbering {
    Consistent,
    /// They are in order, but too far from those that the fragment's time predicts.
    Irregular,
    /// The fragment is later than one with the same or a higher `mfhd` number, or the reverse.
    Contradictory,
    /// The fragments up to a later one would be far shorter than this one, as another encoder's can be.
    Foreign,
}

impl Position {
    pub fn new(fragment: &Fragment, segment_number: Option<u64>) -> Self {
        let mut hasher = Xxh3::new();
        (fragment.samples.iter()).for_each(|sample| hasher.update(&sample.data));
        Self {
            start_us: fragment.start_us,
            end_us: fragment.end_us,
            last_duration_us: fragment.samples.last().map_or(0, |sample| {
                let share = f64::from(sample.duration) / fragment.duration_ticks as f64;
                (share * fragment.duration_us() as f64) as i64
            }),
            hash: hasher.digest(),
            sequence_number: fragment.sequence_number.into(),
            segment_number,
        }
    }

    pub fn get_duration_us(&self) -> i64 {
        self.end_us - self.start_us
    }

    pub fn has_epoch_time(&self) -> bool {
        self.end_us >= MIN_EPOCH_TIME_US
    }

    /// Whether the fragment has the number after `previous`, and starts within its last sample or just
    /// before that.
    fn overlaps_predecessor(&self, previous: &Self) -> bool {
        self.sequence_number == previous.sequence_number + 1
            && (0..previous.last_duration_us + MAX_JITTER_US)
                .contains(&(previous.end_us - self.start_us))
    }

    /// Whether fragments like `earlier` can fill the time from it up to this one, by the `mfhd` numbers.
    pub fn is_numbered_after(&self, earlier: &Self) -> bool {
        let count = (self.sequence_number - earlier.sequence_number - 1).max(0);
        count.saturating_mul(earlier.get_duration_us()) / 2 <= self.start_us - earlier.start_us
    }

    /// Whether both have other samples for one time, so that two encoders have sent them.
    pub fn contests(&self, other: &Self) -> bool {
        let duration_us = self.get_duration_us().min(other.get_duration_us());
        (self.start_us, self.hash) != (other.start_us, other.hash)
            && 2 * (self.start_us - other.start_us).abs() < duration_us
    }
}

impl Timeline {
    /// Returns a timeline of which only the end and the latest segment number are known.
    pub fn restore(end_us: i64, segment_number: Option<u64>) -> Self {
        let last = Position {
            start_us: end_us - 1,
            end_us,
            segment_number,
            ..Position::default()
        };
        Self {
            ranges: Vec::from_iter(Some(0..end_us)),
            last,
            is_numbered: Some(false),
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn starts_at(&self, time_us: i64) -> bool {
        (self.first.start_us - time_us).abs() <= ROUNDING_US
    }

    /// Requests overtake each other by at most `reorder_us` of media.
    pub fn classify_fragment(&self, position: &Position, reorder_us: i64) -> Relation {
        let (start_us, distance_us) = (position.start_us, position.start_us - self.last.end_us);
        let is_received = |range: &Range<i64>| {
            (range.start - ROUNDING_US..range.end - ROUNDING_US).contains(&start_us)
        };
        if self.is_empty() || distance_us > ROUNDING_US {
            Relation::Skips
        } else if distance_us >= -ROUNDING_US || position.overlaps_predecessor(&self.last) {
            Relation::Continues
        } else if self.has_fragment(position) {
            Relation::Repeats
        } else if self.ranges.iter().any(is_received) || start_us < self.first.start_us - reorder_us
        {
            Relation::Conflicts
        } else {
            Relation::Fills
        }
    }

    /// `position` must lie outside the received media.
    pub fn compare_numbers(&self, position: &Position) -> Numbering {
        let (last, number) = (&self.last, position.sequence_number);
        let (gap_us, step) = (
            position.start_us - last.end_us,
            number - last.sequence_number,
        );
        let is_adjacent = gap_us.abs() <= ROUNDING_US;
        if let Some(duration_us) = self.get_fragment_duration_us() {
            let is_ordered = |known: &Position| {
                number.cmp(&known.sequence_number) == position.start_us.cmp(&known.start_us)
            };
            let is_misnumbered_successor = |known: &Position| {
                let count = known.sequence_number - number;
                let min_distance_us = (count - 1) * position.get_duration_us() / 2;
                count > 0 && known.start_us - position.start_us < min_distance_us
            };
            // A run with epoch timestamps that began a segment later has counted fewer fragments.
            let error_us = gap_us - (step - 1) * duration_us;
            let count = last.sequence_number - self.first.sequence_number + 1;
            let max_error_us = MIN_SEGMENT_US + gap_us.abs() / count.max(4);
            if !(self.requests.iter().chain([&self.first, last])).all(is_ordered) {
                return Numbering::Contradictory;
            } else if self.requests.iter().any(is_misnumbered_successor) {
                return Numbering::Foreign;
            } else if (is_adjacent && step != 1)
                || (position.has_epoch_time() && error_us.abs() > max_error_us)
            {
                return Numbering::Irregular;
            }
        }
        match is_adjacent || self.predicts_segment_number(position) {
            true => Numbering::Consistent,
            false => Numbering::Irregular,
        }
    }

    pub fn record_fragment(&mut self, position: Position, starts_request: bool) {
        if starts_request && (position.start_us - self.last.end_us).abs() <= ROUNDING_US {
            let is_next = position.sequence_number == self.last.sequence_number + 1;
            if !self.is_empty() {
                self.is_numbered = Some(is_next && self.is_numbered != Some(false));
            }
        }
        if self.is_empty() || position.start_us < self.first.start_us {
            self.first = position;
        }
        if position.end_us > self.last.end_us || position.overlaps_predecessor(&self.last) {
            self.last = position;
        }
        if starts_request {
            push_bounded(&mut self.requests, position, MAX_STORED_REQUESTS);
        }
        let hash = (position.start_us, position.hash);
        push_bounded(&mut self.hashes, hash, MAX_HASHES);

        self.ranges.push(position.start_us..position.end_us);
        self.ranges.sort_by_key(|range| range.start);
        self.ranges.dedup_by(|next, range| {
            let is_adjacent = next.start <= range.end + ROUNDING_US;
            range.end = range.end.max(if is_adjacent { next.end } else { i64::MIN });
            is_adjacent
        });
        if self.ranges.len() > MAX_RANGES {
            self.ranges[0].end = self.ranges.remove(1).end;
        }
    }

    /// Whether both have had the same samples at a decode time after `time_us`.
    pub fn shares_samples_after(&self, other: &Self, time_us: i64) -> bool {
        (self.requests.iter()).any(|own| own.start_us > time_us && other.has_fragment(own))
    }

    fn has_fragment(&self, position: &Position) -> bool {
        let stored = self.requests.iter().chain([&self.first]);
        let mut hashes =
            (stored.map(|known| (known.start_us, known.hash))).chain(self.hashes.iter().copied());
        hashes.any(|hash| hash == (position.start_us, position.hash))
    }

    /// Returns the mean duration of a fragment, if the `mfhd` numbers count them.
    fn get_fragment_duration_us(&self) -> Option<i64> {
        let count = self.last.sequence_number - self.first.sequence_number + 1;
        (self.is_numbered != Some(false) && self.first.sequence_number > 0 && count > 0)
            .then(|| ((self.last.end_us - self.first.start_us) / count).max(1))
    }

    /// Whether the number in the path has advanced about as the decode time has. Timestamps in another
    /// timescale can fit by chance, and their numbers then do not.
    fn predicts_segment_number(&self, position: &Position) -> bool {
        let measure_rate = |earlier: &Position, later: &Position| {
            let step = i128::from(later.segment_number?) - i128::from(earlier.segment_number?);
            Some(step as f64 / (later.start_us - earlier.start_us) as f64)
        };
        let oldest = self.requests.iter().min_by_key(|known| known.start_us);
        let newest = self.requests.iter().max_by_key(|known| known.start_us);
        oldest.zip(newest).is_none_or(|(oldest, newest)| {
            match (measure_rate(oldest, newest), measure_rate(newest, position)) {
                (Some(known), Some(rate)) if known > 0.0 => (0.6..1.5).contains(&(rate / known)),
                (_, rate) => rate.is_none_or(|rate| rate >= 0.0),
            }
        })
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) {
    queue.push_back(item);
    if queue.len() > max_length {
        queue.pop_front();
    }
}
