//! The virtual clock, and links that delay, stall and cap messages in order, as TCP does.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use livetier_relay::engine::{Action, Input};
use rand::{prelude::*, rngs::Xoshiro256PlusPlus};

use crate::schedule::{EDGES, FaultKind, Schedule, is_remote};

const CAPPED_BYTES_PER_MS: f64 = 0.3;

/// The connections from one client to one server, between two resets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    pub client: usize,
    pub server: usize,
    pub serial: u64,
}

pub enum Message {
    Request(Connection, Action),
    Response(Connection, Input),
    /// The client's acknowledgement of the last byte of an admitted request.
    Delivered(livetier_shield::admission::PermitId),
    Dial {
        server: usize,
    },
    Timer,
    Start,
    Kill,
    ResetConnections,
    Evict,
    Publish,
    Rewind,
    /// The next request of the viewer with this index.
    ViewerRequest(usize),
}

pub struct Network {
    pub schedule: Schedule,
    pub random: Xoshiro256PlusPlus,
    pub now_ms: u64,
    pub message_count: u64,
    start: Instant,
    /// By time and order of creation: the receiving node and the message.
    queue: BTreeMap<(u64, u64), (usize, Box<Message>)>,
    /// The last arrival time by sender, receiver and whether the message is media.
    last_arrivals_ms: [[[u64; 2]; EDGES.end]; EDGES.end],
}

impl Network {
    pub fn new(schedule: Schedule) -> Self {
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(!schedule.seed),
            schedule,
            now_ms: 0,
            message_count: 0,
            start: Instant::now(),
            queue: BTreeMap::new(),
            last_arrivals_ms: Default::default(),
        }
    }

    pub fn read_clock(&self) -> Instant {
        self.start + Duration::from_millis(self.now_ms)
    }

    pub fn convert_to_ms(&self, instant: Instant) -> u64 {
        (instant - self.start).as_nanos().div_ceil(1_000_000) as u64
    }

    pub fn has_fault(&self, kind: FaultKind, node: usize) -> bool {
        self.schedule
            .find_fault_end(kind, node, self.now_ms)
            .is_some()
    }

    pub fn get_delay_ms(&self, sender: usize, receiver: usize) -> u64 {
        if is_remote(sender) == is_remote(receiver) {
            1
        } else {
            self.schedule.remote_delay_ms
        }
    }

    pub fn schedule_message(&mut self, time_ms: u64, node: usize, message: Message) {
        self.message_count += 1;
        self.queue
            .insert((time_ms, self.message_count), (node, message.into()));
    }

    pub fn send_message(&mut self, sender: usize, receiver: usize, mut message: Message) {
        let delay_ms = self.get_delay_ms(sender, receiver) + self.random.random_range(0..4);
        let mut arrival_ms =
            self.schedule
                .get_unblocked_time(sender, receiver, self.now_ms + delay_ms);
        let stall = match message {
            Message::Response(_, Input::ChunkReceived(..)) => Some(FaultKind::StallMedia),
            Message::Response(_, Input::ProbeAnswered(..)) => Some(FaultKind::StallAnswers),
            _ => None,
        };
        if let Some(kind) = stall.filter(|_| is_remote(sender) != is_remote(receiver))
            && let Some(end_ms) = self.schedule.find_fault_end(kind, sender, self.now_ms)
        {
            arrival_ms = arrival_ms.max(end_ms + delay_ms);
        }
        let mut transfer_ms = 0;
        if let Message::Response(_, Input::ChunkReceived(_, _, chunk)) = &mut message {
            let is_capped = self.has_fault(FaultKind::RateCap, sender);
            transfer_ms = if is_capped {
                (chunk.len() as f64 / CAPPED_BYTES_PER_MS) as u64
            } else {
                1
            };
            if self.has_fault(FaultKind::Corrupt, sender) {
                *chunk = [&[chunk[0].wrapping_add(1)], &chunk[1..]].concat().into();
            }
        }
        let cap_end_ms = self
            .schedule
            .find_fault_end(FaultKind::RateCap, sender, self.now_ms);
        let last_arrival_ms =
            &mut self.last_arrivals_ms[sender][receiver][usize::from(transfer_ms > 0)];
        let start_ms = arrival_ms.max(*last_arrival_ms);
        let end_ms = start_ms.max((start_ms + transfer_ms).min(cap_end_ms.unwrap_or(u64::MAX)));
        *last_arrival_ms = end_ms;
        self.schedule_message(end_ms, receiver, message);
    }

    /// Advances the clock to the next message whose receiver is not paused.
    pub fn pop_message(&mut self) -> Option<(usize, Message)> {
        loop {
            let ((time_ms, serial), (node, message)) = self.queue.pop_first()?;
            self.now_ms = time_ms;
            match self
                .schedule
                .find_fault_end(FaultKind::Pause, node, time_ms)
            {
                Some(end_ms) if !matches!(*message, Message::Publish | Message::Kill) => {
                    self.queue.insert((end_ms, serial), (node, message))
                }
                _ => return Some((node, *message)),
            };
        }
    }
}
