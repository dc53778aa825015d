//! A network that cuts, loses, repeats, delays and reorders messages.

use std::{collections::BTreeMap, ops::RangeInclusive};

use livetier_consensus::{Envelope, ReplicaId};
use rand::RngExt;

use crate::Random;

/// A delayed message can outlive a restart of its sender and of its recipient.
const LONG_DELAY_MS: RangeInclusive<u64> = 50..=1500;

pub struct Network {
    /// By sender, then recipient.
    pub is_cut: [[bool; 3]; 3],
    pub delay_ms: RangeInclusive<u64>,
    /// Added to the delay of each message to or from a replica.
    pub extra_delay_ms: [u64; 3],
    /// Added to the delay of each message from a replica.
    pub queue_delay_ms: [u64; 3],
    /// The probability of each of a loss, a repetition and a long delay.
    pub fault_probability: f64,
    /// By recipient, then by arrival time and serial number.
    queues: [BTreeMap<(u64, u64), Envelope>; 3],
    sent_count: u64,
}

impl Network {
    pub fn new(delay_ms: RangeInclusive<u64>) -> Self {
        Self {
            is_cut: Default::default(),
            delay_ms,
            extra_delay_ms: [0; 3],
            queue_delay_ms: [0; 3],
            fault_probability: 0.0,
            queues: Default::default(),
            sent_count: 0,
        }
    }

    /// Cuts both links of `id` in the chosen directions.
    pub fn cut_replica(&mut self, id: ReplicaId, outgoing: bool, incoming: bool) {
        for peer in id.peers() {
            self.is_cut[id.index()][peer.index()] |= outgoing;
            self.is_cut[peer.index()][id.index()] |= incoming;
        }
    }

    /// Loses the messages that are in transit.
    pub fn drop_messages(&mut self) {
        self.queues = Default::default();
    }

    pub fn send_message(
        &mut self,
        from: ReplicaId,
        (to, envelope): (ReplicaId, Envelope),
        now_ms: u64,
        random: &mut Random,
    ) {
        if self.is_cut[from.index()][to.index()] || random.random_bool(self.fault_probability) {
            return;
        }
        let extra_ms = self.extra_delay_ms[from.index()]
            + self.extra_delay_ms[to.index()]
            + self.queue_delay_ms[from.index()];
        let copy_count = 1 + usize::from(random.random_bool(self.fault_probability));
        for copy in std::iter::repeat_n(envelope, copy_count) {
            let is_delayed = random.random_bool(self.fault_probability);
            let delay_ms = if is_delayed {
                LONG_DELAY_MS
            } else {
                self.delay_ms.clone()
            };
            self.sent_count += 1;
            self.queues[to.index()].insert(
                (
                    now_ms + extra_ms + random.random_range(delay_ms),
                    self.sent_count,
                ),
                copy,
            );
        }
    }

    pub fn receive_message(&mut self, to: ReplicaId, now_ms: u64) -> Option<Envelope> {
        let first = self.queues[to.index()].first_entry()?;
        (first.key().0 <= now_ms).then(|| first.remove())
    }
}
