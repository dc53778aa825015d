//! What one track of one encoder has sent so far, and how a new fragment relates to that.

use std::{collections::VecDeque, ops::Range};

use livetier_cmaf::Fragment;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// Timestamps that were converted between timescales differ by up to this much.
const ROUNDING_US: i64 = 2_000;
/// The usual variation of a request's delay.
pub(super) const JITTER_US: i64 = 300_000;
const MIN_LONG_REQUEST_US: i64 = 12_000_000;
const MAX_BURST_US: i64 = 4_000_000;
/// Decode times after the year 2000 count from the Unix epoch.
pub(super) const MIN_EPOCH_TIME_US: i64 = 946_684_800_000_000;
const MAX_RANGES: usize = 16;
const MAX_STORED_HASHES: usize = 8;
const MAX_HASHES: usize = 4096;

/// Decode times are the encoder's own. Fields that end in `_at_us` are on the cluster clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Timeline {
    /// The received media, in order.
    ranges: Vec<Range<i64>>,
    first: FragmentId,
    /// The first fragments of the latest requests, with which a repeated request starts.
    request_starts: VecDeque<FragmentId>,
    #[serde(skip)]
    fragments: VecDeque<FragmentId>,
    /// The arrival with the least delay, and the end of its media. They give the encoder's clock.
    clock_at_us: i64,
    clock_us: i64,
    pub latest_at_us: i64,
    /// The media has been arriving faster than real time, and may do so until then.
    burst_end_at_us: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FragmentId {
    pub start_us: i64,
    hash: u64,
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

impl FragmentId {
    pub fn compute(fragment: &Fragment) -> Self {
        let mut hasher = Xxh3::new();
        (fragment.samples.iter()).for_each(|sample| hasher.update(&sample.data));
        Self {
            start_us: fragment.start_us,
            hash: hasher.digest(),
        }
    }
}

impl Timeline {
    /// Returns a timeline of which only the end and its arrival are known.
    pub fn restore(end_us: i64, arrived_at_us: i64) -> Self {
        Self {
            ranges: Vec::from_iter(Some(0..end_us)),
            clock_us: end_us,
            clock_at_us: arrived_at_us,
            latest_at_us: arrived_at_us,
            ..Self::default()
        }
    }

    /// Requests overtake each other by at most `reorder_us` of media.
    pub fn classify_fragment(&self, fragment: &Fragment, reorder_us: i64) -> Relation {
        let (start_us, distance_us) = (fragment.start_us, fragment.start_us - self.get_end_us());
        let is_received = |range: &Range<i64>| {
            (range.start - ROUNDING_US..range.end - ROUNDING_US).contains(&start_us)
        };
        if distance_us.abs() <= ROUNDING_US {
            Relation::Continues
        } else if distance_us > 0 {
            Relation::Skips
        } else if self.ranges.iter().any(is_received) {
            let mut known = self
                .list_fragments()
                .filter(|id| id.start_us == start_us)
                .peekable();
            let id = known.peek().map(|_| FragmentId::compute(fragment));
            if known.any(|known| Some(known) == id) {
                Relation::Repeats
            } else {
                Relation::Conflicts
            }
        } else if start_us >= self.get_start_us() - reorder_us {
            Relation::Fills
        } else {
            Relation::Conflicts
        }
    }

    pub fn record_fragment(
        &mut self,
        fragment: &Fragment,
        starts_request: bool,
        arrived_at_us: i64,
    ) {
        let id = FragmentId::compute(fragment);
        // A segment that is uploaded whole is no burst, so the clock is that of the requests' starts.
        let request_start_us = self.request_starts.back().map_or(0, |id| id.start_us);
        if starts_request || id.start_us - request_start_us > MIN_LONG_REQUEST_US {
            let gain_us = self.advance_clock(fragment.end_us, arrived_at_us);
            if gain_us > 0 {
                self.extend_burst(2 * gain_us, arrived_at_us);
            }
        }
        if self.is_empty() || id.start_us < self.first.start_us {
            self.first = id;
        }
        self.latest_at_us = self.latest_at_us.max(arrived_at_us);
        if starts_request && !self.request_starts.contains(&id) {
            push_bounded(&mut self.request_starts, id, MAX_STORED_HASHES);
        }
        if self.fragments.back() != Some(&id) {
            push_bounded(&mut self.fragments, id, MAX_HASHES);
        }

        self.ranges.push(fragment.start_us..fragment.end_us);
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

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn get_start_us(&self) -> i64 {
        self.first.start_us
    }

    pub fn get_end_us(&self) -> i64 {
        self.ranges.last().map_or(0, |range| range.end)
    }

    /// Returns the end of the media that an undelayed request could carry at `at_us`.
    pub fn estimate_time_us(&self, at_us: i64) -> i64 {
        self.clock_us + (at_us - self.clock_at_us)
    }

    /// Whether a live encoder cannot have produced `fragment` by `arrived_at_us`.
    pub fn is_early(&self, fragment: &Fragment, arrived_at_us: i64) -> bool {
        // One request does not show whether the encoder is faster than real time.
        let is_second = self.request_starts.len() == 1
            && (fragment.start_us - self.get_end_us()).abs() <= ROUNDING_US;
        let may_be_burst = (is_second && arrived_at_us + JITTER_US >= self.latest_at_us)
            || arrived_at_us + JITTER_US <= self.burst_end_at_us;
        fragment.end_us > self.estimate_time_us(arrived_at_us) + JITTER_US && !may_be_burst
    }

    pub fn has_epoch_times(&self) -> bool {
        self.get_end_us() >= MIN_EPOCH_TIME_US
    }

    /// Whether both count from the Unix epoch, or have the same samples after their starts.
    pub fn is_interchangeable(&self, other: &Self) -> bool {
        let start_us = self.get_start_us().max(other.get_start_us());
        let mut later = self
            .request_starts
            .iter()
            .filter(|id| id.start_us > start_us);
        (self.has_epoch_times() && other.has_epoch_times())
            || later.any(|id| other.request_starts.contains(id))
    }

    /// Yields the readings of the cluster clock.
    pub fn list_times_mut(&mut self) -> impl Iterator<Item = &mut i64> {
        [
            &mut self.clock_at_us,
            &mut self.latest_at_us,
            &mut self.burst_end_at_us,
        ]
        .into_iter()
    }

    /// Records that media up to `end_us` has arrived, or may have. Returns by how much it was early.
    pub fn advance_clock(&mut self, end_us: i64, arrived_at_us: i64) -> i64 {
        let gain_us = end_us - self.estimate_time_us(arrived_at_us);
        if self.is_empty() || gain_us > 0 {
            (self.clock_at_us, self.clock_us) = (arrived_at_us, end_us);
        }
        if self.is_empty() { 0 } else { gain_us.max(0) }
    }

    pub fn extend_burst(&mut self, duration_us: i64, arrived_at_us: i64) {
        let end_at_us = self.burst_end_at_us.max(arrived_at_us) + duration_us;
        self.burst_end_at_us = end_at_us.min(arrived_at_us + MAX_BURST_US);
    }

    fn list_fragments(&self) -> impl Iterator<Item = FragmentId> {
        let stored = self.request_starts.iter().chain([&self.first]);
        stored.chain(&self.fragments).copied()
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) {
    queue.push_back(item);
    if queue.len() > max_length {
        queue.pop_front();
    }
}
