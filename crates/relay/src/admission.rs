//! A shield's admission control for requests below live priority, without I/O and without a clock.
//!
//! The bytes in service are limited to what the shield delivers in [`TARGET_DELAY`] at its measured
//! drain rate, so the limit adapts alike to a shortage of CPU, disk or link. The excess waits in
//! this queue, where it delays no live part and can still be refused.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_wire::Priority;

/// The longest wait in the queue. The remainder of the promised 1.5 s is for the first byte.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(750);
/// The same for a rewind during an overload. An edge can then try a second shield within 1 s.
const MAX_REWIND_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// The backlog that admitted requests may build at the bottleneck, ahead of live parts.
pub const TARGET_DELAY: Duration = Duration::from_millis(60);

/// A mean delay in service above this is an overload at once.
const MAX_SERVICE_DELAY: Duration = Duration::from_millis(550);
/// The window also covers this multiple of the requests' fixed latency. The excess over 1 keeps a
/// long path busy although its requests complete in bursts.
const LATENCY_GAIN: f64 = 1.35;
/// A queue is a burst until it has lasted this long, and then an overload.
const OVERLOAD_DELAY: Duration = Duration::from_secs(2);
/// An overload ends this long after its last refusal.
const RECOVERY_DELAY: Duration = Duration::from_secs(1);
/// After this long, a request no longer counts as in service.
const PERMIT_LIFETIME: Duration = Duration::from_secs(1);
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// The window is smaller than this only during an overload.
const INITIAL_WINDOW_BYTES: f64 = 1.2e6;
const MAX_GROWTH_FACTOR: f64 = 8.0;
const SAMPLE_WEIGHT: f64 = 0.3;
/// The fixed cost of a request, as the bytes that take as long to send.
const REQUEST_COST_BYTES: u64 = 8 << 10;
const MAX_OVERDUE_REQUESTS: usize = 2;
const MIN_CONCURRENCY: usize = 2;

/// The queue and the window. `T` identifies a request.
pub struct Admission<T> {
    /// By priority and caller. No queue is empty.
    queues: BTreeMap<(Priority, Arc<str>), Queue<T>>,
    refused: VecDeque<T>,
    /// Oldest first.
    permits: BTreeMap<PermitId, Permit>,
    in_service_bytes: u64,
    in_service_join_bytes: u64,
    in_service_bytes_by_caller: BTreeMap<Arc<str>, u64>,
    /// Requests that have left the window unfinished. A caller with too many gets no more.
    overdue_callers: BTreeMap<PermitId, Arc<str>>,
    permit_count: u64,
    /// Bytes per second.
    drain_rate: f64,
    /// `drain_rate` is the capacity, not only a lower bound of it.
    is_saturated: bool,
    queue_empty_at: Instant,
    overloaded_until: Instant,
    mean_latency: Duration,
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
    is_refusing: bool,
}

struct Permit {
    caller: Arc<str>,
    admitted_at: Instant,
    cost: u64,
    /// Equal to `cost` for a joining viewer, and otherwise 0.
    join_cost: u64,
}

struct Measurement {
    started_at: Instant,
    began_with_queue: bool,
    completed_bytes: u64,
    request_count: u32,
    total_latency: Duration,
    /// The time in service beyond the latency.
    total_delay: Duration,
}

impl<T> Admission<T> {
    /// Creates an empty queue.
    pub fn new(now: Instant) -> Self {
        Self {
            queues: BTreeMap::new(),
            refused: VecDeque::new(),
            permits: BTreeMap::new(),
            in_service_bytes: 0,
            in_service_join_bytes: 0,
            in_service_bytes_by_caller: BTreeMap::new(),
            overdue_callers: BTreeMap::new(),
            permit_count: 0,
            drain_rate: INITIAL_WINDOW_BYTES / TARGET_DELAY.as_secs_f64(),
            is_saturated: false,
            queue_empty_at: now,
            overloaded_until: now,
            mean_latency: Duration::ZERO,
            measurement: Measurement::new(false, now),
        }
    }

    /// Returns the limit for the bytes in service.
    pub fn get_window_bytes(&self) -> u64 {
        (self.drain_rate * self.get_window_duration().as_secs_f64()) as u64
    }

    /// Whether the queue has lasted longer than a burst does.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Returns the cost of all waiting requests.
    pub fn get_queued_bytes(&self) -> u64 {
        self.queues.values().map(|queue| queue.byte_count).sum()
    }

    /// Adds a request of `caller` for `length` bytes. During an overload it is refused at once if,
    /// at the measured drain rate, it could not start in time.
    pub fn submit_request(
        &mut self,
        request: T,
        caller: &Arc<str>,
        priority: Priority,
        length: u32,
        now: Instant,
    ) {
        let key = (priority, caller.clone());
        if self.queues.is_empty() {
            self.queue_empty_at = now;
        } else if self.is_saturated && now >= self.queue_empty_at + OVERLOAD_DELAY {
            self.overloaded_until = now + RECOVERY_DELAY;
        }
        if self.permits.is_empty() && now >= self.measurement.started_at + PERMIT_LIFETIME {
            // Idle time is no evidence of a low drain rate, and an old estimate is none either.
            self.measurement = Measurement::new(false, now);
            self.drain_rate = self.get_initial_rate();
        }
        let max_delay = self.get_max_delay(priority, now);
        let occupancy =
            self.count_bytes_ahead(&key) as f64 / self.drain_rate / max_delay.as_secs_f64();
        if let Some(queue) = self.queues.get_mut(&key) {
            // With hysteresis, the parts of one segment are mostly admitted or refused together.
            queue.is_refusing = now < self.overloaded_until
                && occupancy > if queue.is_refusing { 0.5 } else { 0.9 };
            if queue.is_refusing {
                self.overloaded_until = now + RECOVERY_DELAY;
                return self.refused.push_back(request);
            }
        }
        let queue = self.queues.entry(key).or_insert_with(|| Queue {
            requests: VecDeque::new(),
            byte_count: 0,
            is_refusing: false,
        });
        let cost = u64::from(length) + REQUEST_COST_BYTES;
        queue.requests.push_back((request, now, cost));
        queue.byte_count += cost;
    }

    /// Ends a request. `latency` is the part of its duration in which it occupied no shared
    /// resource, such as round trips. `None` means that the request was cancelled or failed.
    pub fn complete_request(&mut self, permit: PermitId, latency: Option<Duration>, now: Instant) {
        self.overdue_callers.remove(&permit);
        let has_queue = self.is_window_full() && !self.queues.is_empty();
        let Some(Permit {
            caller,
            cost,
            join_cost,
            admitted_at,
        }) = self.permits.remove(&permit)
        else {
            return;
        };
        self.in_service_bytes -= cost;
        self.in_service_join_bytes -= join_cost;
        *self.in_service_bytes_by_caller.entry(caller).or_default() -= cost;
        let Some(latency) = latency else { return };
        let measurement = &mut self.measurement;
        measurement.completed_bytes += cost;
        measurement.request_count += 1;
        measurement.total_latency += latency;
        measurement.total_delay += (now - admitted_at).saturating_sub(latency);
        let mean_latency = measurement.total_latency / measurement.request_count;
        if now >= measurement.started_at + PERMIT_LIFETIME {
            // The process was paused, so the rate is not that of any resource.
            *measurement = Measurement::new(false, now);
        } else if now >= measurement.started_at + MIN_MEASUREMENT_INTERVAL.max(mean_latency) {
            // A change of latency alone does not change the window.
            let previous_duration = self.get_window_duration();
            self.mean_latency = mean_latency;
            self.drain_rate *= previous_duration.div_duration_f64(self.get_window_duration());
            self.update_drain_rate(has_queue, now);
        }
    }

    /// Returns the next decision. Call it until it returns `None` after each other call, and
    /// periodically while requests wait.
    pub fn poll_decision(&mut self, now: Instant) -> Option<(T, Decision)> {
        while let Some((&id, _)) = self
            .permits
            .first_key_value()
            .filter(|(_, permit)| now >= permit.admitted_at + PERMIT_LIFETIME)
        {
            let caller = self.permits[&id].caller.clone();
            self.complete_request(id, None, now);
            self.overdue_callers.insert(id, caller);
        }
        if let Some(request) = self.refused.pop_front() {
            return Some((request, Decision::Refuse));
        }
        if let Some((key, _)) = self.queues.iter().find(|((priority, _), queue)| {
            now >= queue.requests[0].1 + self.get_max_delay(*priority, now)
        }) {
            return Some((self.pop_request(&key.clone())?.0, Decision::Refuse));
        }

        // The caller with the least in service goes first, so a slow one cannot occupy the window.
        let key = self
            .queues
            .iter()
            .filter(|((_, caller), _)| {
                self.overdue_callers
                    .values()
                    .filter(|overdue| *overdue == caller)
                    .nth(MAX_OVERDUE_REQUESTS)
                    .is_none()
            })
            .min_by_key(|((priority, caller), queue)| {
                let in_service_bytes = self.in_service_bytes_by_caller.get(caller).unwrap_or(&0);
                (*priority, *in_service_bytes, queue.requests[0].1)
            })?
            .0
            .clone();
        // Half of the window is open to joining viewers even while rewinds exceed it.
        let is_within_reserve =
            key.0 == Priority::Join && self.in_service_join_bytes < self.get_window_bytes() / 2;
        if self.is_window_full() && !is_within_reserve {
            return None;
        }
        let (request, cost) = self.pop_request(&key)?;
        let join_cost = if key.0 == Priority::Join { cost } else { 0 };
        self.in_service_join_bytes += join_cost;
        self.permit_count += 1;
        self.in_service_bytes += cost;
        *self
            .in_service_bytes_by_caller
            .entry(key.1.clone())
            .or_default() += cost;
        self.permits.insert(
            PermitId(self.permit_count),
            Permit {
                caller: key.1,
                admitted_at: now,
                cost,
                join_cost,
            },
        );
        Some((request, Decision::Admit(PermitId(self.permit_count))))
    }

    fn get_window_duration(&self) -> Duration {
        TARGET_DELAY + self.mean_latency.mul_f64(LATENCY_GAIN)
    }

    fn get_initial_rate(&self) -> f64 {
        INITIAL_WINDOW_BYTES / self.get_window_duration().as_secs_f64()
    }

    fn get_max_delay(&self, priority: Priority, now: Instant) -> Duration {
        if priority == Priority::Rewind && now < self.overloaded_until {
            MAX_REWIND_QUEUE_DELAY
        } else {
            MAX_QUEUE_DELAY
        }
    }

    fn is_window_full(&self) -> bool {
        self.permits.len() >= MIN_CONCURRENCY && self.in_service_bytes >= self.get_window_bytes()
    }

    /// All requests of a higher priority, and as much from each other caller as this one has queued.
    fn count_bytes_ahead(&self, key: &(Priority, Arc<str>)) -> u64 {
        let own_bytes = self.queues.get(key).map_or(0, |queue| queue.byte_count);
        let queues = self
            .queues
            .iter()
            .filter(|((priority, _), _)| *priority <= key.0);
        queues
            .map(|((priority, _), queue)| {
                if *priority < key.0 {
                    queue.byte_count
                } else {
                    queue.byte_count.min(own_bytes)
                }
            })
            .sum()
    }

    fn pop_request(&mut self, key: &(Priority, Arc<str>)) -> Option<(T, u64)> {
        let queue = self.queues.get_mut(key)?;
        let (request, _, cost) = queue.requests.pop_front()?;
        queue.byte_count -= cost;
        if queue.requests.is_empty() {
            self.queues.remove(key);
        }
        Some((request, cost))
    }

    fn update_drain_rate(&mut self, has_queue: bool, now: Instant) {
        let measurement =
            std::mem::replace(&mut self.measurement, Measurement::new(has_queue, now));
        let rate =
            measurement.completed_bytes as f64 / (now - measurement.started_at).as_secs_f64();
        let headroom = (TARGET_DELAY / 2)
            .div_duration_f64(measurement.total_delay / measurement.request_count);
        self.is_saturated = has_queue && headroom < 1.0;
        let sample = match has_queue || measurement.began_with_queue {
            true => rate * headroom.sqrt().clamp(1.0, MAX_GROWTH_FACTOR),
            false => rate.max(self.get_initial_rate()),
        };
        // Behind a backlog, requests complete in bursts, so one high sample is no evidence of capacity.
        let weight = if sample > self.drain_rate && !self.is_saturated {
            1.0
        } else {
            SAMPLE_WEIGHT
        };
        self.drain_rate += (sample - self.drain_rate) * weight;
        if measurement.total_delay / measurement.request_count > MAX_SERVICE_DELAY {
            self.overloaded_until = now + RECOVERY_DELAY;
        }

        if now >= self.overloaded_until {
            // A stalled upstream or a longer path lowers the rate as well, and needs no smaller window.
            self.drain_rate = self.drain_rate.max(self.get_initial_rate());
        }
    }
}

impl Measurement {
    fn new(began_with_queue: bool, started_at: Instant) -> Self {
        Self {
            started_at,
            began_with_queue,
            completed_bytes: 0,
            request_count: 0,
            total_delay: Duration::ZERO,
            total_latency: Duration::ZERO,
        }
    }
}
