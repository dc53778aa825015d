//! The run queues and the timers of a thread's connections.

use std::collections::BTreeSet;
use std::time::Instant;

/// Why a connection waits for the thread. A connection only moves to a class that is listed earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Work of a protected connection, by the time at which its client needs it.
    Due,
    /// Work of any other admitted connection, by seniority.
    Unprotected,
    /// Work within [`crate::STARTUP_DURATION`] of an admission, except for rounds, by seniority.
    Startup,
    /// Input that follows a large body, by the time from which it may join a round.
    Deferred,
    /// Work of a connection that is not admitted, in arrival order.
    Arrival,
    /// A ClientHello that may come from an admitted client, in arrival order.
    ExpectedHandshake,
    /// Any other, or during a surge the first request of a cleartext connection.
    Handshake,
    /// Work of a connection whose admission was refused, in arrival order.
    Retry,
}

/// Connection indexes in the order of a key. An index is in at most one of the `N` queues.
pub struct KeyedQueues<const N: usize> {
    queues: [BTreeSet<(Instant, usize)>; N],
    /// The queue number and the key of each index.
    positions: Vec<Option<(usize, Instant)>>,
}

/// One queue for each [`Class`].
pub type RunQueues = KeyedQueues<{ Class::Retry as usize + 1 }>;

/// A single queue, in which an index has at most one key.
#[derive(Default)]
pub struct KeyedQueue(KeyedQueues<1>);

impl<const N: usize> Default for KeyedQueues<N> {
    fn default() -> Self {
        Self {
            queues: std::array::from_fn(|_| BTreeSet::new()),
            positions: Vec::new(),
        }
    }
}

impl<const N: usize> KeyedQueues<N> {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(BTreeSet::is_empty)
    }

    pub fn remove(&mut self, index: usize) {
        if let Some((number, key)) = self.positions.get_mut(index).and_then(Option::take) {
            self.queues[number].remove(&(key, index));
        }
    }

    fn insert_into(&mut self, number: usize, key: Instant, index: usize) {
        self.remove(index);
        if self.positions.len() <= index {
            self.positions.resize(index + 1, None);
        }
        self.positions[index] = Some((number, key));
        self.queues[number].insert((key, index));
    }

    fn find_key(&self, index: usize) -> Option<Instant> {
        self.positions.get(index)?.map(|(_, key)| key)
    }
}

impl RunQueues {
    /// Moves `index` to `class`, from whichever queue holds it.
    pub fn insert(&mut self, class: Class, key: Instant, index: usize) {
        self.insert_into(class as usize, key, index);
    }

    pub fn count_members(&self, classes: &[Class]) -> usize {
        let counts = classes
            .iter()
            .map(|&class| self.queues[class as usize].len());
        counts.sum()
    }

    pub fn has_members_besides(&self, class: Class) -> bool {
        let mut queues = self.queues.iter().enumerate();
        queues.any(|(number, queue)| number != class as usize && !queue.is_empty())
    }

    /// Returns the lowest key of `class`, and its index.
    pub fn peek_first(&self, class: Class) -> Option<(Instant, usize)> {
        self.queues[class as usize].first().copied()
    }

    /// Returns the index that `position` others of `class` precede.
    pub fn find_nth(&self, class: Class, position: usize) -> Option<usize> {
        let &(_, index) = self.queues[class as usize].iter().nth(position)?;
        Some(index)
    }

    pub fn peek_last(&self, class: Class) -> Option<(Instant, usize)> {
        self.queues[class as usize].last().copied()
    }
}

impl KeyedQueue {
    /// Replaces the key of `index`, if it has one.
    pub fn insert(&mut self, key: Instant, index: usize) {
        self.0.insert_into(0, key, index);
    }

    pub fn remove(&mut self, index: usize) {
        self.0.remove(index);
    }

    pub fn find_key(&self, index: usize) -> Option<Instant> {
        self.0.find_key(index)
    }

    /// Returns the lowest key, and its index.
    pub fn peek_first(&self) -> Option<(Instant, usize)> {
        self.0.queues[0].first().copied()
    }

    /// Returns the index with the lowest key, if that is at most `now`.
    pub fn peek_expired(&self, now: Instant) -> Option<usize> {
        let (key, index) = self.peek_first()?;
        (key <= now).then_some(index)
    }
}
