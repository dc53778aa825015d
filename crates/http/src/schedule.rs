//! The order in which a thread serves its connections.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::num::NonZeroU64;
use std::time::Instant;

/// A longer queue is served newest first. In arrival order, every client of an overloaded thread
/// would wait until it had timed out.
const MAX_FIFO_HANDSHAKES: usize = 2048;
/// The resolution of a position in the fan-out scan.
const RANK_COUNT: usize = 16;

/// Why a connection has work. Each class gets its own time slice in every turn of the event loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// The client sent something or read something, or has only just connected. First in, first out.
    Interactive,
    /// Input from a client whose live response waits for flow control. A part needs several such round
    /// trips, so they must not each wait behind joins. First in, first out.
    WindowUpdate,
    /// The handler released held requests. A cyclic [`Scan`] serves them, so each viewer
    /// has the same position after every publication, and sees a constant delay instead of jitter.
    FanOut,
    /// A ClientHello. First in, first out, up to [`MAX_FIFO_HANDSHAKES`].
    Handshake,
    /// Input from a client that was refused. First in, first out.
    Retry,
}

/// The slots that have work. A slot is in each class at most once.
#[derive(Default)]
pub struct Schedule {
    interactive: Queue,
    window_updates: Queue,
    handshakes: Queue,
    retries: Queue,
    fan_out: Scan,
    pub bulk: BulkQueue,
}

/// The slots with a deferred body, in the order of the requests. In the order of readiness, a slow
/// socket's first segment would wait behind the later segments of all other clients.
#[derive(Default)]
pub struct BulkQueue {
    order: BinaryHeap<Reverse<(NonZeroU64, usize, Instant)>>,
    members: SlotSet,
}

/// Visits its members by rank, and within a rank by slot index.
#[derive(Default)]
struct Scan {
    members_by_rank: [SlotSet; RANK_COUNT],
    member_count: usize,
    /// The rank of each slot. Slots beyond the end have rank 0.
    ranks: Vec<u8>,
    /// The rank and the slot index from which the scan continues.
    cursor: (usize, usize),
    /// The returns of the cursor to the start that were not taken yet.
    pass_count: u32,
}

#[derive(Default)]
struct Queue {
    order: VecDeque<usize>,
    members: SlotSet,
}

#[derive(Default)]
struct SlotSet {
    words: Vec<u64>,
}

impl Schedule {
    pub fn is_empty(&self) -> bool {
        self.has_only_retries() && self.retries.order.is_empty()
    }

    pub fn has_only_retries(&self) -> bool {
        self.interactive.order.is_empty()
            && self.window_updates.order.is_empty()
            && self.handshakes.order.is_empty()
            && !self.is_scanning()
            && self.bulk.is_empty()
    }

    pub fn count_handshakes(&self) -> usize {
        self.handshakes.order.len()
    }

    pub fn is_serving_newest_handshakes(&self) -> bool {
        self.count_handshakes() > MAX_FIFO_HANDSHAKES
    }

    pub fn peek_oldest_retry(&self) -> Option<usize> {
        self.retries.order.front().copied()
    }

    pub fn peek_oldest_handshake(&self) -> Option<usize> {
        self.handshakes.order.front().copied()
    }

    /// Returns the handshake behind which `newer_count` others wait.
    pub fn peek_recent_handshake(&self, newer_count: usize) -> Option<usize> {
        self.handshakes.order.iter().nth_back(newer_count).copied()
    }

    pub fn pop_oldest_handshake(&mut self) {
        self.handshakes.pop_oldest();
    }

    pub fn is_scanning(&self) -> bool {
        self.fan_out.member_count > 0
    }

    /// Returns how often the fan-out scan has begun a further pass since the last call.
    pub fn take_pass_count(&mut self) -> u32 {
        std::mem::take(&mut self.fan_out.pass_count)
    }

    /// `position` runs from 0, the start of the fan-out scan, to 1. Other values are clamped.
    pub fn set_scan_position(&mut self, index: usize, position: f64) {
        let rank = ((position * RANK_COUNT as f64) as usize).min(RANK_COUNT - 1);
        self.fan_out.set_rank(index, rank as u8);
    }

    pub fn push(&mut self, class: Class, index: usize) {
        match class {
            Class::Interactive => self.interactive.push(index),
            Class::WindowUpdate => self.window_updates.push(index),
            Class::Handshake => self.handshakes.push(index),
            Class::Retry => self.retries.push(index),
            Class::FanOut => self.fan_out.push(index),
        }
    }

    /// Returns the slot that [`Schedule::pop`] would return.
    pub fn peek(&self, class: Class) -> Option<usize> {
        match class {
            Class::Interactive => self.interactive.order.front().copied(),
            Class::WindowUpdate => self.window_updates.order.front().copied(),
            Class::Handshake if self.is_serving_newest_handshakes() => {
                self.handshakes.order.back().copied()
            }
            Class::Handshake => self.peek_oldest_handshake(),
            Class::Retry => self.peek_oldest_retry(),
            Class::FanOut => self.fan_out.peek_next().map(|(_, index)| index),
        }
    }

    pub fn pop(&mut self, class: Class) -> Option<usize> {
        match class {
            Class::Interactive => self.interactive.pop_oldest(),
            Class::WindowUpdate => self.window_updates.pop_oldest(),
            Class::Handshake if self.is_serving_newest_handshakes() => self.handshakes.pop_newest(),
            Class::Handshake => self.handshakes.pop_oldest(),
            Class::Retry => self.retries.pop_oldest(),
            Class::FanOut => self.fan_out.pop_next(),
        }
    }
}

impl Scan {
    fn get_rank_members(&mut self, index: usize) -> &mut SlotSet {
        let rank = self.ranks.get(index).copied().unwrap_or(0);
        &mut self.members_by_rank[usize::from(rank)]
    }

    fn set_rank(&mut self, index: usize, rank: u8) {
        let was_member = self.get_rank_members(index).remove(index);
        self.ranks.resize(self.ranks.len().max(index + 1), 0);
        self.ranks[index] = rank;
        if was_member {
            self.get_rank_members(index).insert(index);
        }
    }

    fn push(&mut self, index: usize) {
        self.member_count += usize::from(self.get_rank_members(index).insert(index));
    }

    /// Returns the rank and the slot index of the next member.
    fn peek_next(&self) -> Option<(usize, usize)> {
        let (mut rank, mut start) = Some(self.cursor).filter(|_| self.member_count > 0)?;
        loop {
            match self.members_by_rank[rank].find_from(start) {
                Some(index) => return Some((rank, index)),
                None => (rank, start) = ((rank + 1) % RANK_COUNT, 0),
            }
        }
    }

    fn pop_next(&mut self) -> Option<usize> {
        let (rank, index) = self.peek_next()?;
        self.members_by_rank[rank].remove(index);
        self.member_count -= 1;
        self.pass_count += u32::from((rank, index) < self.cursor);
        self.cursor = match self.member_count {
            0 => (0, 0),
            _ => (rank, index + 1),
        };
        Some(index)
    }
}

impl BulkQueue {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn push(&mut self, sequence: NonZeroU64, index: usize, now: Instant) {
        if self.members.insert(index) {
            self.order.push(Reverse((sequence, index, now)));
        }
    }

    /// Returns a slot index, and the time at which it was pushed.
    pub fn pop(&mut self) -> Option<(usize, Instant)> {
        let Reverse((_, index, push_time)) = self.order.pop()?;
        self.members.remove(index);
        Some((index, push_time))
    }
}

impl Queue {
    fn push(&mut self, index: usize) {
        if self.members.insert(index) {
            self.order.push_back(index);
        }
    }

    fn pop_newest(&mut self) -> Option<usize> {
        self.order
            .pop_back()
            .inspect(|&index| _ = self.members.remove(index))
    }

    fn pop_oldest(&mut self) -> Option<usize> {
        self.order
            .pop_front()
            .inspect(|&index| _ = self.members.remove(index))
    }
}

impl SlotSet {
    /// Returns whether `index` was absent.
    fn insert(&mut self, index: usize) -> bool {
        if self.words.len() <= index / 64 {
            self.words.resize(index / 64 + 1, 0);
        }
        let is_absent = self.words[index / 64] & (1 << (index % 64)) == 0;
        self.words[index / 64] |= 1 << (index % 64);
        is_absent
    }

    /// Returns whether `index` was a member.
    fn remove(&mut self, index: usize) -> bool {
        let bit = 1 << (index % 64);
        self.words
            .get_mut(index / 64)
            .is_some_and(|word| std::mem::replace(word, *word & !bit) & bit != 0)
    }

    /// Returns the lowest member that is at least `start`.
    fn find_from(&self, start: usize) -> Option<usize> {
        let mut mask = u64::MAX << (start % 64);
        self.words
            .iter()
            .enumerate()
            .skip(start / 64)
            .find_map(|(position, word)| {
                let members = word & std::mem::replace(&mut mask, u64::MAX);
                (members != 0).then(|| position * 64 + members.trailing_zeros() as usize)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_and_drain(schedule: &mut Schedule, class: Class, indexes: &[usize]) -> Vec<usize> {
        indexes
            .iter()
            .for_each(|&index| schedule.push(class, index));
        std::iter::from_fn(|| schedule.pop(class)).collect()
    }

    #[test]
    fn fan_out_order_does_not_depend_on_release_order() {
        let mut schedule = Schedule::default();
        for indexes in [[200, 3, 64, 3], [64, 200, 200, 3]] {
            assert_eq!(
                push_and_drain(&mut schedule, Class::FanOut, &indexes),
                [3, 64, 200]
            );
        }
        assert!(schedule.is_empty());
    }

    #[test]
    fn new_publication_does_not_starve_the_end_of_the_scan() {
        let mut schedule = Schedule::default();
        schedule.push(Class::FanOut, 1);
        schedule.push(Class::FanOut, 70);
        assert_eq!(schedule.pop(Class::FanOut), Some(1));
        assert_eq!(
            push_and_drain(&mut schedule, Class::FanOut, &[0, 1]),
            [70, 0, 1]
        );
        assert_eq!(schedule.take_pass_count(), 1);
    }

    #[test]
    fn scan_position_precedes_slot_index_even_if_set_while_queued() {
        let mut schedule = Schedule::default();
        schedule.push(Class::FanOut, 1);
        for (index, position) in [(1, 7.0), (2, 0.5), (90, 0.25), (91, f64::NAN)] {
            schedule.set_scan_position(index, position);
        }
        assert_eq!(
            push_and_drain(&mut schedule, Class::FanOut, &[1, 2, 90, 91, 300]),
            [91, 300, 90, 2, 1]
        );
        assert!(schedule.is_empty());
    }

    #[test]
    fn long_handshake_queue_is_served_newest_first() {
        let indexes = Vec::from_iter(0..=MAX_FIFO_HANDSHAKES);
        let order = push_and_drain(&mut Schedule::default(), Class::Handshake, &indexes);
        assert_eq!(order[..3], [MAX_FIFO_HANDSHAKES, 0, 1]);
    }

    #[test]
    fn bulk_bodies_keep_the_order_of_their_requests() {
        let (mut schedule, now) = (Schedule::default(), Instant::now());
        for (sequence, index) in [(9, 1), (4, 2), (9, 1), (6, 0)] {
            schedule.bulk.push(sequence.try_into().unwrap(), index, now);
        }
        assert!(!schedule.has_only_retries());
        let order = std::iter::from_fn(|| Some(schedule.bulk.pop()?.0));
        assert_eq!(Vec::from_iter(order), [2, 0, 1]);
        assert!(schedule.is_empty());
    }

    #[test]
    fn retries_are_work_but_not_foreground_work() {
        let mut schedule = Schedule::default();
        schedule.push(Class::Retry, 4);
        assert!(schedule.has_only_retries() && !schedule.is_empty());
        schedule.push(Class::Handshake, 5);
        assert!(!schedule.has_only_retries());
    }

    #[test]
    fn interactive_work_keeps_arrival_order_without_duplicates() {
        assert_eq!(
            push_and_drain(&mut Schedule::default(), Class::Interactive, &[9, 2, 9]),
            [9, 2]
        );
    }
}
