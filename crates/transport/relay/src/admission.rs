//! A shield's queue in front of one resource, without I/O and without a clock.
//!
//! A request holds a share of a fixed window for exactly as long as it occupies the resource, so
//! the queue grows only while that resource is busy. No delay is measured, and a longer path is
//! therefore never mistaken for a queue. `journal/shield-admission.md` has the alternatives.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_wire::Priority;

/// An overloaded queue holds at most what it admits in this time. An edge can then try a second
/// shield within the 1 s that a viewer is promised.
const OVERLOAD_QUEUE_DURATION: Duration = Duration::from_millis(400);

type QueueKey = (Priority, Arc<str>);

/// The queue and the window. `T` identifies a request.
pub struct Admission<T> {
    window: u64,
    /// By priority and caller. No queue is empty.
    queues: BTreeMap<QueueKey, Queue<T>>,
    refused: VecDeque<T>,
    /// The queue and the cost of each waiting or admitted request.
    requests: BTreeMap<PermitId, (QueueKey, u64)>,
    request_count: u64,
    admitted_cost: u64,
    /// No value is zero.
    admitted_cost_by_caller: BTreeMap<Arc<str>, u64>,
}

/// What a request needs from the resource.
#[derive(Clone, Debug)]
pub struct Demand {
    pub caller: Arc<str>,
    pub priority: Priority,
    /// In the unit of the window.
    pub cost: u64,
    /// The request is refused if it still waits at this time.
    pub deadline: Instant,
}

/// Identifies a waiting or admitted request. The order is that of the deadlines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PermitId {
    deadline: Instant,
    serial: u64,
}

/// The outcome of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Serve it, then call [`Admission::complete_request`].
    Admit(PermitId),
    /// Answer 503 with `Retry-After`.
    Refuse,
}

struct Queue<T> {
    requests: BTreeMap<PermitId, T>,
    cost: u64,
    /// The admitted cost, which decays with the time constant [`OVERLOAD_QUEUE_DURATION`].
    recent_cost: f64,
    decayed_at: Instant,
    /// A request has missed its deadline since the queue was last empty.
    is_overloaded: bool,
    is_refusing: bool,
}

impl<T> Admission<T> {
    /// Creates an empty queue, which admits requests while those in service cost less than `window`.
    pub fn new(window: u64) -> Self {
        Self {
            window,
            queues: BTreeMap::new(),
            refused: VecDeque::new(),
            requests: BTreeMap::new(),
            request_count: 0,
            admitted_cost: 0,
            admitted_cost_by_caller: BTreeMap::new(),
        }
    }

    /// Whether a request would be refused on arrival, because its queue is overloaded and full.
    pub fn is_refusing(&mut self, caller: &Arc<str>, priority: Priority, now: Instant) -> bool {
        let Some(queue) = self.queues.get_mut(&(priority, caller.clone())) else {
            return false;
        };
        queue.add_recent_cost(0, now);
        // With hysteresis, the parts of one segment are mostly admitted or refused together.
        let limit = queue.recent_cost * if queue.is_refusing { 0.6 } else { 1.0 };
        queue.is_refusing = queue.is_overloaded && queue.cost as f64 > limit;
        queue.is_refusing
    }

    /// Adds a request.
    pub fn submit_request(&mut self, request: T, demand: Demand, now: Instant) -> PermitId {
        self.request_count += 1;
        let id = PermitId {
            deadline: demand.deadline,
            serial: self.request_count,
        };
        if self.is_refusing(&demand.caller, demand.priority, now) {
            self.refused.push_back(request);
            return id;
        }
        let key = (demand.priority, demand.caller);
        self.requests.insert(id, (key.clone(), demand.cost));
        let queue = self.queues.entry(key).or_insert_with(|| Queue {
            requests: BTreeMap::new(),
            cost: 0,
            recent_cost: 0.0,
            decayed_at: now,
            is_overloaded: false,
            is_refusing: false,
        });
        queue.requests.insert(id, request);
        queue.cost += demand.cost;
        id
    }

    /// Ends an admitted request or cancels a waiting one. A refused request needs no call.
    pub fn complete_request(&mut self, id: PermitId) {
        if self.dequeue_request(id).is_none() {
            self.set_cost(id, 0);
        }
        self.requests.remove(&id);
    }

    /// Refuses a request before its deadline. Returns `None` if it does not wait.
    pub fn expire_request(&mut self, id: PermitId) -> Option<T> {
        let request = self.dequeue_request(id)?;
        let (key, _) = self.requests.remove(&id)?;
        if let Some(queue) = self.queues.get_mut(&key) {
            queue.is_overloaded = true;
        }
        Some(request)
    }

    /// Changes the cost of an admitted request.
    pub fn set_cost(&mut self, id: PermitId, cost: u64) {
        let Some(((_, caller), current_cost)) = self.requests.get_mut(&id) else {
            return;
        };
        let (caller, previous_cost) = (caller.clone(), std::mem::replace(current_cost, cost));
        self.admitted_cost = self.admitted_cost + cost - previous_cost;
        match self.get_admitted_cost(&caller) + cost - previous_cost {
            0 => self.admitted_cost_by_caller.remove(&caller),
            total_cost => self.admitted_cost_by_caller.insert(caller, total_cost),
        };
    }

    /// Returns the next decision. Call it until it returns `None` after each other call, and at
    /// the deadline of each waiting request.
    pub fn poll_decision(&mut self, now: Instant) -> Option<(T, Decision)> {
        if let Some(request) = self.refused.pop_front() {
            return Some((request, Decision::Refuse));
        }
        let mut first_ids = self.queues.values().filter_map(Queue::get_first_id);
        if let Some(id) = first_ids.find(|id| now >= id.deadline) {
            return Some((self.expire_request(id)?, Decision::Refuse));
        }
        if self.admitted_cost >= self.window {
            return None;
        }

        // The caller with the least in service goes first, so that callers share equally.
        let (_, _, id) = self
            .queues
            .iter()
            .filter_map(|((priority, caller), queue)| {
                let admitted_cost = self.get_admitted_cost(caller);
                Some((*priority, admitted_cost, queue.get_first_id()?))
            })
            .min()?;
        let (key, cost) = self.requests.get(&id)?.clone();
        self.queues.get_mut(&key)?.add_recent_cost(cost, now);
        self.admitted_cost += cost;
        *self.admitted_cost_by_caller.entry(key.1).or_default() += cost;
        Some((self.dequeue_request(id)?, Decision::Admit(id)))
    }

    fn get_admitted_cost(&self, caller: &str) -> u64 {
        *self.admitted_cost_by_caller.get(caller).unwrap_or(&0)
    }

    /// Returns `None` if the request does not wait.
    fn dequeue_request(&mut self, id: PermitId) -> Option<T> {
        let (key, cost) = self.requests.get(&id)?;
        let queue = self.queues.get_mut(key)?;
        let request = queue.requests.remove(&id)?;
        queue.cost -= cost;
        if queue.requests.is_empty() {
            self.queues.remove(key);
        }
        Some(request)
    }
}

impl<T> Queue<T> {
    fn get_first_id(&self) -> Option<PermitId> {
        self.requests.keys().next().copied()
    }

    fn add_recent_cost(&mut self, cost: u64, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.decayed_at, now);
        let decay = (-elapsed.div_duration_f64(OVERLOAD_QUEUE_DURATION)).exp();
        self.recent_cost = self.recent_cost * decay + cost as f64;
    }
}
