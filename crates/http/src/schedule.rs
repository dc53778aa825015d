//! The order in which a thread serves its connections.

use std::collections::VecDeque;

/// A longer queue is served newest first. In arrival order, every client of an overloaded thread
/// would wait until it had timed out.
const MAX_FIFO_HANDSHAKES: usize = 1024;

/// Why a connection has work. Each class gets its own time slice in every turn of the event loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// The client sent something or read something, or has only just connected. First in, first out.
    Interactive,
    /// The handler released held requests. A cyclic scan by slot index serves them, so each viewer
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
    handshakes: Queue,
    retries: Queue,
    fan_out: SlotSet,
    scan_position: usize,
}

#[derive(Default)]
struct Queue {
    order: VecDeque<usize>,
    members: SlotSet,
}

#[derive(Default)]
struct SlotSet {
    words: Vec<u64>,
    count: usize,
}

impl Schedule {
    pub fn is_empty(&self) -> bool {
        self.has_only_retries() && self.retries.order.is_empty()
    }

    pub fn has_only_retries(&self) -> bool {
        self.interactive.order.is_empty()
            && self.handshakes.order.is_empty()
            && self.fan_out.count == 0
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

    pub fn pop_oldest_handshake(&mut self) {
        self.handshakes.pop_oldest();
    }

    pub fn is_scanning(&self) -> bool {
        self.fan_out.count > 0
    }

    pub fn push(&mut self, class: Class, index: usize) {
        match class {
            Class::Interactive => self.interactive.push(index),
            Class::Handshake => self.handshakes.push(index),
            Class::Retry => self.retries.push(index),
            Class::FanOut => _ = self.fan_out.insert(index),
        }
    }

    pub fn pop(&mut self, class: Class) -> Option<usize> {
        match class {
            Class::Interactive => self.interactive.pop_oldest(),
            Class::Handshake if self.is_serving_newest_handshakes() => self.handshakes.pop_newest(),
            Class::Handshake => self.handshakes.pop_oldest(),
            Class::Retry => self.retries.pop_oldest(),
            Class::FanOut if self.fan_out.count == 0 => None,
            Class::FanOut => {
                let index = self
                    .fan_out
                    .find_from(self.scan_position)
                    .or_else(|| self.fan_out.find_from(0))?;
                self.fan_out.remove(index);
                self.scan_position = if self.fan_out.count == 0 {
                    0
                } else {
                    index + 1
                };
                Some(index)
            }
        }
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
            .inspect(|&index| self.members.remove(index))
    }

    fn pop_oldest(&mut self) -> Option<usize> {
        self.order
            .pop_front()
            .inspect(|&index| self.members.remove(index))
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
        self.count += usize::from(is_absent);
        is_absent
    }

    /// Removes `index`, which must be a member.
    fn remove(&mut self, index: usize) {
        self.words[index / 64] &= !(1 << (index % 64));
        self.count -= 1;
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
    }

    #[test]
    fn long_handshake_queue_is_served_newest_first() {
        let indexes = Vec::from_iter(0..=MAX_FIFO_HANDSHAKES);
        let order = push_and_drain(&mut Schedule::default(), Class::Handshake, &indexes);
        assert_eq!(order[..3], [MAX_FIFO_HANDSHAKES, 0, 1]);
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
