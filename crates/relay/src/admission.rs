//! A shield's admission control for requests below live priority, without I/O and without a clock.
//!
//! A window limits the bytes in service. It follows the measured service delay, from admission to
//! the requester's receipt of the last byte, so it adapts alike to a shortage of CPU, disk or link.
//! The excess waits in this queue, where it delays no live part and can still be refused.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use livetier_wire::Priority;

/// The longest wait in the queue. The remainder of the promised 1.5 s is for the first byte.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(700);

/// The mean service delay at which the window is steady. It bounds the delay added to live parts.
const TARGET_DELAY: Duration = Duration::from_millis(60);
/// One slow requester must not close the window for all others.
const MAX_DELAY_SAMPLE: Duration = Duration::from_millis(240);
/// After this long, a request no longer counts as in service.
const PERMIT_LIFETIME: Duration = Duration::from_secs(1);
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// The drain rate is discarded this long after the queue was last busy.
const DRAIN_RATE_LIFETIME: Duration = Duration::from_secs(1);
/// The fixed cost of a request, as the bytes that take as long to send.
const REQUEST_COST_BYTES: u64 = 16 << 10;
const MIN_CONCURRENCY: usize = 2;
const MAX_GROWTH_FACTOR: f64 = 4.0;
const MIN_WINDOW_BYTES: f64 = 64e3;
const INITIAL_WINDOW_BYTES: f64 = 2e6;
const MAX_WINDOW_BYTES: f64 = 128e6;

/// The queue and the window. `T` identifies a request to the caller.
pub struct Admission<T> {
    /// Joining viewers' requests, then rewind requests.
    queues: [Queue<T>; 2],
    refused: VecDeque<T>,
    /// The admission time and the cost of each request in service, oldest first.
    in_service: BTreeMap<PermitId, (Instant, u64)>,
    in_service_bytes: u64,
    permit_count: u64,
    window_bytes: f64,
    /// Bytes completed per second while requests waited, and when that was last measured.
    drain_rate: Option<(f64, Instant)>,
    measurement: Measurement,
}

/// Identifies an admitted request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PermitId(u64);

/// The outcome of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Serve it, then call [`Admission::complete_request`].
    Admit(PermitId),
    /// Answer 503 with `Retry-After`.
    Refuse,
}

struct Queue<T> {
    /// Each with its arrival time and its cost.
    requests: VecDeque<(T, Instant, u64)>,
    byte_count: u64,
}

struct Measurement {
    started_at: Instant,
    began_with_queue: bool,
    completed_bytes: u64,
    sample_count: u32,
    total_delay: Duration,
    total_round_trips: Duration,
}

impl<T> Admission<T> {
    /// Creates an empty queue.
    pub fn new(now: Instant) -> Self {
        Self {
            queues: [(); 2].map(|()| Queue {
                requests: VecDeque::new(),
                byte_count: 0,
            }),
            refused: VecDeque::new(),
            in_service: BTreeMap::new(),
            in_service_bytes: 0,
            permit_count: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            drain_rate: None,
            measurement: Measurement::new(false, now),
        }
    }

    /// The limit for the bytes in service.
    pub fn window_bytes(&self) -> u64 {
        self.window_bytes as u64
    }

    /// The cost of all waiting requests.
    pub fn queued_bytes(&self) -> u64 {
        self.queues.iter().map(|queue| queue.byte_count).sum()
    }

    /// Adds a request for `length` bytes. It is refused at once if, at the measured drain rate, it
    /// could not start within [`MAX_QUEUE_DELAY`].
    pub fn submit_request(&mut self, request: T, priority: Priority, length: u32, now: Instant) {
        if self
            .drain_rate
            .take_if(|(_, measured_at)| now > *measured_at + DRAIN_RATE_LIFETIME)
            .is_some()
        {
            // The capacity may have dropped since the window was last tested.
            self.window_bytes = self
                .window_bytes
                .min(INITIAL_WINDOW_BYTES.max(2.0 * self.in_service_bytes as f64));
        }
        let queue_index = usize::from(priority == Priority::Rewind);
        let bytes_ahead: u64 = self.queues[..=queue_index]
            .iter()
            .map(|queue| queue.byte_count)
            .sum();
        if self
            .drain_rate
            .is_some_and(|(rate, _)| bytes_ahead as f64 > rate * MAX_QUEUE_DELAY.as_secs_f64())
        {
            return self.refused.push_back(request);
        }
        let (queue, cost) = (
            &mut self.queues[queue_index],
            u64::from(length) + REQUEST_COST_BYTES,
        );
        queue.requests.push_back((request, now, cost));
        queue.byte_count += cost;
    }

    /// Ends a request. `round_trips` is the part of its duration that was propagation delay; `None`
    /// means that the request was cancelled or failed.
    pub fn complete_request(
        &mut self,
        permit: PermitId,
        round_trips: Option<Duration>,
        now: Instant,
    ) {
        let is_limited = self.is_window_full() && self.queued_bytes() > 0;
        let Some((admitted_at, cost)) = self.in_service.remove(&permit) else {
            return;
        };
        self.in_service_bytes -= cost;
        let Some(round_trips) = round_trips else {
            return;
        };
        self.measurement.completed_bytes += cost;
        self.measurement.sample_count += 1;
        self.measurement.total_round_trips += round_trips;
        self.measurement.total_delay +=
            MAX_DELAY_SAMPLE.min((now - admitted_at).saturating_sub(round_trips));
        if now >= self.measurement.started_at + MEASUREMENT_INTERVAL {
            self.apply_measurement(is_limited, now);
        }
    }

    /// Returns the next decision. Call it until it returns `None` after each other call, and
    /// periodically while requests wait.
    pub fn poll_decision(&mut self, now: Instant) -> Option<(T, Decision)> {
        while let Some((&permit, _)) = self
            .in_service
            .first_key_value()
            .filter(|(_, entry)| now >= entry.0 + PERMIT_LIFETIME)
        {
            self.complete_request(permit, Some(Duration::ZERO), now);
        }
        let is_expired =
            |queue: &&mut Queue<T>| queue.get_deadline().is_some_and(|deadline| now >= deadline);
        let refused = self
            .refused
            .pop_front()
            .or_else(|| Some(self.queues.iter_mut().find(is_expired)?.pop_request()?.0));
        if let Some(request) = refused {
            return Some((request, Decision::Refuse));
        }
        if self.is_window_full() {
            return None;
        }
        let (request, cost) = self.queues.iter_mut().find_map(Queue::pop_request)?;
        self.permit_count += 1;
        self.in_service
            .insert(PermitId(self.permit_count), (now, cost));
        self.in_service_bytes += cost;
        Some((request, Decision::Admit(PermitId(self.permit_count))))
    }

    fn is_window_full(&self) -> bool {
        self.in_service.len() >= MIN_CONCURRENCY && self.in_service_bytes >= self.window_bytes()
    }

    fn apply_measurement(&mut self, is_limited: bool, now: Instant) {
        let measurement =
            std::mem::replace(&mut self.measurement, Measurement::new(is_limited, now));
        let mean_delay = measurement.total_delay / measurement.sample_count;
        let rate =
            measurement.completed_bytes as f64 / (now - measurement.started_at).as_secs_f64();
        // The samples lag the window by one service delay. The square root damps the loop, and the
        // window never drops below what sustains the measured rate at the target delay.
        let factor = TARGET_DELAY
            .div_duration_f64(mean_delay)
            .sqrt()
            .min(MAX_GROWTH_FACTOR);
        let target_duration =
            TARGET_DELAY + measurement.total_round_trips / measurement.sample_count;
        let min_bytes = self
            .window_bytes
            .min(rate * target_duration.as_secs_f64())
            .max(MIN_WINDOW_BYTES);
        // Unless the window is the limit, a low delay says nothing about a larger one.
        let max_bytes = if is_limited {
            MAX_WINDOW_BYTES
        } else {
            self.window_bytes.max(INITIAL_WINDOW_BYTES)
        };
        self.window_bytes = (self.window_bytes * factor).clamp(min_bytes, max_bytes);
        if is_limited {
            // While the window grows, the capacity is above the measured rate.
            let capacity = rate * factor.max(1.0).powi(2);
            self.drain_rate = Some((
                if measurement.began_with_queue {
                    capacity
                } else {
                    f64::INFINITY
                },
                now,
            ));
        }
    }
}

impl<T> Queue<T> {
    fn get_deadline(&self) -> Option<Instant> {
        Some(self.requests.front()?.1 + MAX_QUEUE_DELAY)
    }

    fn pop_request(&mut self) -> Option<(T, u64)> {
        let (request, _, cost) = self.requests.pop_front()?;
        self.byte_count -= cost;
        Some((request, cost))
    }
}

impl Measurement {
    fn new(began_with_queue: bool, started_at: Instant) -> Self {
        Self {
            started_at,
            began_with_queue,
            completed_bytes: 0,
            sample_count: 0,
            total_round_trips: Duration::ZERO,
            total_delay: Duration::ZERO,
        }
    }
}
