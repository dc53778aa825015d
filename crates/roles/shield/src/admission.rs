//! A shield's queue in front of one resource, without I/O and without a clock.
//!
//! A request holds a share of a fixed window for exactly as long as it occupies the resource, so
//! the queue grows only while that resource is busy. No delay is measured, and a longer path is
//! therefore never mistaken for a queue. `journal/shield-admission.md` has the alternatives.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use livetier_wire::Priority;

type QueueKey = (Priority, Arc<str>);

/// The queue and the window. `T` identifies a request.
pub struct Admission<T> {
    window: u64,
    /// See [`Self::with_window_per_priority`].
    counts_lower_priorities: bool,
    /// While set, only this many further requests below live priority are admitted.
    request_limit: Option<u32>,
    /// By priority and caller. No queue is empty.
    queues: BTreeMap<QueueKey, BTreeMap<PermitId, T>>,
    /// The queue and the cost of each waiting or admitted request.
    requests: BTreeMap<PermitId, (QueueKey, u64)>,
    request_count: u64,
    /// Indexed by priority.
    admitted_costs: [u64; 3],
    /// No value is zero.
    admitted_cost_by_caller: BTreeMap<Arc<str>, u64>,
}

/// What a request needs from the resource.
#[derive(Clone, Debug)]
pub struct PermitRequest {
    pub caller: Arc<str>,
    pub priority: Priority,
    /// In the unit of the window.
    pub cost: u64,
    /// A caller's requests of one priority are admitted in the order of this time.
    pub due_at: Instant,
}

/// Identifies a waiting or admitted request. The order is that of [`PermitRequest::due_at`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PermitId {
    due_at: Instant,
    serial: u64,
}

impl<T> Admission<T> {
    /// Creates an empty queue, which admits requests while those in service cost less than `window`.
    pub fn new(window: u64) -> Self {
        Self {
            window,
            counts_lower_priorities: true,
            request_limit: None,
            queues: BTreeMap::new(),
            requests: BTreeMap::new(),
            request_count: 0,
            admitted_costs: [0; 3],
            admitted_cost_by_caller: BTreeMap::new(),
        }
    }

    /// Like [`Self::new`], for a resource that requests hold for long. Those in service do not count
    /// against a request of a higher priority.
    pub fn with_window_per_priority(window: u64) -> Self {
        Self {
            counts_lower_priorities: false,
            ..Self::new(window)
        }
    }

    /// Adds a waiting request.
    pub fn submit_request(&mut self, value: T, request: PermitRequest) -> PermitId {
        self.request_count += 1;
        let id = PermitId {
            due_at: request.due_at,
            serial: self.request_count,
        };
        let key = (request.priority, request.caller);
        self.requests.insert(id, (key.clone(), request.cost));
        self.queues.entry(key).or_default().insert(id, value);
        id
    }

    /// Ends an admitted request or cancels a waiting one.
    pub fn complete_request(&mut self, id: PermitId) {
        if self.dequeue_request(id).is_none() {
            self.set_cost(id, 0);
        }
        self.requests.remove(&id);
    }

    /// Changes the cost of an admitted request.
    pub fn set_cost(&mut self, id: PermitId, cost: u64) {
        let Some((key, current_cost)) = self.requests.get_mut(&id) else {
            return;
        };
        let (key, previous_cost) = (key.clone(), std::mem::replace(current_cost, cost));
        self.update_admitted_cost(key, previous_cost, cost);
    }

    /// Changes the window. Requests in service stay admitted.
    pub fn set_window(&mut self, window: u64) {
        self.window = window;
    }

    /// Admits only `limit` further requests below [`Priority::Live`], until the next call.
    pub fn set_request_limit(&mut self, limit: Option<u32>) {
        self.request_limit = limit;
    }

    /// Admits the next request. Call it until it returns `None` after each other call.
    pub fn admit_request(&mut self) -> Option<T> {
        // The caller with the least in service goes first, so that callers share equally.
        let (priority, _, id) = self
            .queues
            .iter()
            .filter_map(|((priority, caller), queue)| {
                let admitted_cost = self.get_admitted_cost(caller);
                Some((*priority, admitted_cost, *queue.keys().next()?))
            })
            .min()?;
        let costs = match self.counts_lower_priorities {
            true => &self.admitted_costs[..],
            false => &self.admitted_costs[..=priority as usize],
        };
        if costs.iter().sum::<u64>() >= self.window {
            return None;
        }
        if let Some(limit) = self
            .request_limit
            .as_mut()
            .filter(|_| priority != Priority::Live)
        {
            *limit = limit.checked_sub(1)?;
        }
        let (key, cost) = self.requests.get(&id)?.clone();
        self.update_admitted_cost(key, 0, cost);
        self.dequeue_request(id)
    }

    fn get_admitted_cost(&self, caller: &str) -> u64 {
        *self.admitted_cost_by_caller.get(caller).unwrap_or(&0)
    }

    fn update_admitted_cost(
        &mut self,
        (priority, caller): QueueKey,
        previous_cost: u64,
        cost: u64,
    ) {
        let admitted_cost = &mut self.admitted_costs[priority as usize];
        *admitted_cost = *admitted_cost + cost - previous_cost;
        match self.get_admitted_cost(&caller) + cost - previous_cost {
            0 => self.admitted_cost_by_caller.remove(&caller),
            total_cost => self.admitted_cost_by_caller.insert(caller, total_cost),
        };
    }

    /// Returns `None` if the request does not wait.
    fn dequeue_request(&mut self, id: PermitId) -> Option<T> {
        let (key, _) = self.requests.get(&id)?;
        let queue = self.queues.get_mut(key)?;
        let value = queue.remove(&id)?;
        if queue.is_empty() {
            self.queues.remove(key);
        }
        Some(value)
    }
}
