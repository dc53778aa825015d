//! The resources for which a request below live priority waits, and how long it occupies each.

use std::{
    collections::{HashMap, HashSet},
    future::pending,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use livetier_relay::{Fill, admission::Demand, read_clock};
use livetier_timeline::PartKey;
use livetier_wire::{Caller, ConnectionMap, FetchError, FetchRequest, FlushGuard, Priority};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    sync::OnceCell,
    time::{sleep, sleep_until, timeout},
};

use crate::{
    disk::MAX_CONCURRENT_READS,
    gate::{Gate, Permit},
};

/// The longest wait in all queues together. The remainder of the promised 1.5 s is for the bytes
/// that are already in the socket.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(800);
/// A fetch that began later than this would often be too late for its request.
const MAX_FETCH_DELAY: Duration = Duration::from_millis(600);
/// A request that an upstream has delayed may still wait this long for its connection.
const MIN_CONNECTION_DELAY: Duration = Duration::from_millis(100);
/// A shield that is shedding waits this long for a fill's first bytes. It may be so short of CPU
/// that reading the request and writing the answer take the rest of the 1.5 s.
const SHEDDING_START_TIMEOUT: Duration = Duration::from_millis(950);
/// [`MAX_FETCH_DELAY`] for that timeout.
const SHEDDING_FETCH_DELAY: Duration = Duration::from_millis(400);
/// A shield counts as shedding for this long after a refusal.
const SHEDDING_DURATION: Duration = Duration::from_secs(1);
/// On a shield that is short of CPU, a request is also read late, and its answer is written late. So
/// the timeouts shrink by this multiple of the time by which recent refusals missed their deadlines.
const LATENESS_FACTOR: u32 = 2;
/// Below every timeout, so that a request is never refused by a free resource.
const MAX_TIMEOUT_REDUCTION: Duration = Duration::from_millis(300);
/// The bytes of one connection's responses that its socket has not accepted yet.
pub(crate) const CONNECTION_WINDOW_BYTES: u64 = 256 << 10;
/// An answer waits behind about this much: the window, and the buffers of HTTP/2 and the socket.
const CONNECTION_BACKLOG_BYTES: u64 = 3 * CONNECTION_WINDOW_BYTES;
/// The most by which a refusal precedes its caller's deadline, in order to pass that backlog.
const MAX_BACKLOG_DELAY: Duration = Duration::from_millis(400);
/// A caller's deadline leaves at least this for each queue, so that a free resource admits the request.
const MIN_CALLER_DELAY: Duration = Duration::from_millis(50);
/// The bytes per thread, over all connections, that wait to be encrypted and written. Each task on
/// the way of a live part waits behind about this much.
const WRITE_WINDOW_BYTES_PER_THREAD: u64 = 128 << 10;
/// A fetch counts as one frame until its first byte, so a long path holds many. It then counts in
/// full, so a slow link holds few. This is about the largest window that TCP reaches by default.
const UPSTREAM_WINDOW_BYTES: u64 = 3 << 20;
const FRAME_BYTES: u64 = 16 << 10;
/// The headers of a response, with those of TLS and TCP.
const FRAMING_BYTES: u64 = 256;
/// The misses that start in one [`PACING_INTERVAL`]. A timer fires only once the tasks before it
/// have run, so a shortage of CPU lowers this rate until the runtime keeps up.
const PACING_WINDOW_BYTES: u64 = 384 << 10;
const PACING_INTERVAL: Duration = Duration::from_millis(1);
/// A fill that lasts longer than this is stalled, and no longer occupies its resource.
const FILL_PERMIT_LIFETIME: Duration = Duration::from_secs(30);
/// The fixed CPU time of a request, as the bytes that take as long to send.
const REQUEST_COST_BYTES: u64 = 2 << 10;

pub(crate) struct Resources {
    disk: Arc<Gate>,
    upstream: Arc<Gate>,
    pacing: Arc<Gate>,
    writing: Arc<Gate>,
    /// By [`Caller::connection_id`]. A gate without requests has no state, and is dropped.
    connections: ConnectionMap<ConnectionQueue>,
    sheds_until: Mutex<Instant>,
    /// The largest recent reduction of the timeouts, and its expiry.
    timeout_reduction: Mutex<(Duration, Instant)>,
    pub(crate) queued_bytes: Gauge,
    pub(crate) shed_requests: Counter,
}

/// The queue in front of one connection.
struct ConnectionQueue {
    gate: Arc<Gate>,
    /// The total cost of the parts that have passed `gate`.
    admitted_bytes: AtomicU64,
    /// The parts of a segment share one decision, because its viewer needs all of them. Queued one
    /// by one, the last parts of a large segment would time out behind the first.
    segments: Mutex<HashMap<PartKey, Weak<SegmentPermit>>>,
}

#[derive(Default)]
struct SegmentPermit {
    decision: OnceCell<Result<Permit, FetchError>>,
    /// It covers each part once.
    part_indices: Mutex<HashSet<u64>>,
}

/// The size of a requested part and of its segment.
#[derive(Clone, Copy)]
pub(crate) struct PartExtent {
    pub(crate) length: u32,
    /// The key of the segment's first part.
    pub(crate) segment_key: PartKey,
    pub(crate) segment_length: u64,
}

/// One request on its way through the queues.
pub(crate) struct Ticket<'a> {
    resources: &'a Resources,
    connection: Arc<ConnectionQueue>,
    caller: Arc<str>,
    priority: Priority,
    part_index: u64,
    extent: PartExtent,
    /// See [`FetchRequest::timeout_ms`].
    caller_deadline: Option<Instant>,
    /// Estimated: see [`LATENESS_FACTOR`].
    arrived_at: Instant,
}

impl Resources {
    pub(crate) fn new() -> Self {
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        Self {
            // One further read waits for each thread, so that the disk is never idle.
            disk: Gate::new(2 * MAX_CONCURRENT_READS as u64),
            upstream: Gate::new(UPSTREAM_WINDOW_BYTES),
            pacing: Gate::new(PACING_WINDOW_BYTES),
            writing: Gate::new(WRITE_WINDOW_BYTES_PER_THREAD * thread_count as u64),
            connections: ConnectionMap::default(),
            sheds_until: Mutex::new(read_clock()),
            timeout_reduction: Mutex::new((Duration::ZERO, read_clock())),
            queued_bytes: Gauge::default(),
            shed_requests: Counter::default(),
        }
    }

    /// Refuses a request that its overloaded connection could not carry, before it costs a read or a fetch.
    pub(crate) fn check_connection(
        &self,
        caller: &Caller,
        priority: Priority,
    ) -> Result<(), FetchError> {
        match self.connections.get(caller.connection_id) {
            Some(queue) if queue.gate.is_refusing(&caller.name, priority) => {
                Err(self.record_refusal())
            }
            _ => Ok(()),
        }
    }

    /// Begins `request`.
    pub(crate) fn create_ticket(
        &self,
        caller: &Caller,
        request: FetchRequest,
        extent: PartExtent,
    ) -> Result<Ticket<'_>, FetchError> {
        let (priority, arrived_at) = (
            request.priority,
            read_clock() - self.get_timeout_reduction(),
        );
        // Requests that arrived together have all passed `check_connection` before the first was queued.
        self.check_connection(caller, priority)?;
        let connection = self.connections.get_or_create(caller.connection_id, || {
            Arc::new(ConnectionQueue {
                gate: Gate::new(CONNECTION_WINDOW_BYTES),
                admitted_bytes: AtomicU64::new(0),
                segments: Mutex::default(),
            })
        });
        self.queued_bytes.inc_by(extent.length.into());
        Ok(Ticket {
            resources: self,
            connection,
            caller: caller.name.clone(),
            priority,
            part_index: request.key.index,
            extent,
            caller_deadline: request
                .timeout_ms
                .map(|ms| arrived_at + Duration::from_millis(ms.into())),
            arrived_at,
        })
    }

    fn is_shedding(&self) -> bool {
        read_clock() < *self.sheds_until.lock()
    }

    fn get_timeout_reduction(&self) -> Duration {
        let (reduction, expires_at) = *self.timeout_reduction.lock();
        if read_clock() < expires_at {
            reduction
        } else {
            Duration::ZERO
        }
    }

    fn record_lateness(&self, lateness: Duration) {
        let reduction = (lateness * LATENESS_FACTOR).min(MAX_TIMEOUT_REDUCTION);
        if reduction >= self.get_timeout_reduction() {
            *self.timeout_reduction.lock() = (reduction, read_clock() + SHEDDING_DURATION);
        }
    }

    fn record_refusal(&self) -> FetchError {
        *self.sheds_until.lock() = read_clock() + SHEDDING_DURATION;
        self.shed_requests.inc();
        FetchError::UNAVAILABLE
    }
}

impl ConnectionQueue {
    fn get_segment_permit(&self, segment_key: PartKey, part_index: u64) -> Arc<SegmentPermit> {
        let mut segments = self.segments.lock();
        if let Some(permit) = segments.get(&segment_key).and_then(Weak::upgrade)
            && permit.part_indices.lock().insert(part_index)
        {
            return permit;
        }
        if segments.len() == segments.capacity() {
            segments.retain(|_, permit| permit.strong_count() > 0);
            let segment_count = segments.len();
            segments.reserve(segment_count);
        }
        let permit = Arc::<SegmentPermit>::default();
        permit.part_indices.lock().insert(part_index);
        segments.insert(segment_key, Arc::downgrade(&permit));
        permit
    }
}

impl Ticket<'_> {
    /// Waits for the disk, which the fill then occupies until it ends, even if its requester
    /// cancels. `is_miss` becomes false if another request starts the same fill first.
    pub(crate) async fn start_read(
        &self,
        is_miss: impl FnOnce() -> bool,
        start_fill: impl FnOnce() -> Arc<Fill>,
    ) -> Result<Arc<Fill>, FetchError> {
        let permit = self
            .acquire_permit(&self.resources.disk, 1, MAX_QUEUE_DELAY)
            .await?;
        let (is_miss, fill) = (is_miss(), start_fill());
        if is_miss {
            let fill = fill.clone();
            tokio::spawn(timeout(FILL_PERMIT_LIFETIME, async move {
                let _ = fill.wait_for_result().await;
                drop(permit);
            }));
        }
        Ok(fill)
    }

    /// Like [`Self::start_read`], for the link from the upstreams and for the CPU.
    pub(crate) async fn start_fetch(
        &self,
        is_miss: impl FnOnce() -> bool,
        start_fill: impl FnOnce() -> Arc<Fill>,
    ) -> Result<Arc<Fill>, FetchError> {
        let (resources, cost) = (
            self.resources,
            u64::from(self.extent.length) + FRAMING_BYTES,
        );
        let max_delay = match resources.is_shedding() {
            true => SHEDDING_FETCH_DELAY,
            false => MAX_FETCH_DELAY,
        };
        let initial_cost = cost.min(FRAME_BYTES);
        let permit = self
            .acquire_permit(&resources.upstream, initial_cost, max_delay)
            .await?;
        let pacing_permit = self
            .acquire_permit(
                &resources.pacing,
                compute_cost(self.extent.length),
                max_delay,
            )
            .await?;
        let (is_miss, fill) = (is_miss(), start_fill());
        if is_miss {
            let fill = fill.clone();
            tokio::spawn(timeout(FILL_PERMIT_LIFETIME, async move {
                sleep(PACING_INTERVAL).await;
                drop(pacing_permit);
                let _ = fill.create_reader().read_chunk().await;
                permit.set_cost(cost);
                let _ = fill.wait_for_result().await;
            }));
        }
        Ok(fill)
    }

    /// Returns if the shield is shedding and the request is too old to wait for its fill.
    pub(crate) async fn wait_for_expiry(&self) {
        sleep_until((self.arrived_at + SHEDDING_START_TIMEOUT).into()).await;
        if !self.resources.is_shedding() {
            pending().await
        }
    }

    /// Waits until the connection and the CPU can take a part of `length`.
    pub(crate) async fn start_response(self, length: u32) -> Result<FlushGuard, FetchError> {
        let mut max_delay =
            MAX_QUEUE_DELAY.max(read_clock() - self.arrived_at + MIN_CONNECTION_DELAY);
        if self.resources.is_shedding() {
            max_delay = max_delay.min(SHEDDING_START_TIMEOUT);
        }
        let connection_permit = self.acquire_segment_permit(max_delay).await?;
        self.connection
            .admitted_bytes
            .fetch_add(compute_cost(length), Ordering::Relaxed);
        let writing = self.acquire_permit(&self.resources.writing, compute_cost(length), max_delay);
        let (mut writing_permit, connection) = (Some(writing.await?), self.connection.clone());
        Ok(Box::new(move || {
            let _held_until_flush = (&connection_permit, &connection);
            drop(writing_permit.take());
        }))
    }

    async fn acquire_segment_permit(
        &self,
        max_delay: Duration,
    ) -> Result<Arc<SegmentPermit>, FetchError> {
        // A segment of any size leaves room for another, such as its audio.
        let cost =
            (self.extent.segment_length + REQUEST_COST_BYTES).min(CONNECTION_WINDOW_BYTES / 2);
        let (gate, mut is_first) = (&self.connection.gate, false);
        let permit = self
            .connection
            .get_segment_permit(self.extent.segment_key, self.part_index);
        let decision = permit.decision.get_or_init(|| {
            is_first = true;
            self.acquire_permit_until(gate, cost, max_delay, self.wait_for_backlog_expiry())
        });
        match decision.await {
            Ok(_) => Ok(permit.clone()),
            Err(error) if is_first => Err(*error),
            Err(_) => Err(self.resources.record_refusal()),
        }
    }

    /// Returns when a later answer would miss the caller's deadline behind the connection's backlog,
    /// at the rate that the connection has had since this call.
    async fn wait_for_backlog_expiry(&self) {
        let Some(deadline) = self.caller_deadline else {
            return pending().await;
        };
        let count_bytes = || self.connection.admitted_bytes.load(Ordering::Relaxed);
        let (start, start_bytes) = (read_clock(), count_bytes());
        sleep_until((deadline - MAX_BACKLOG_DELAY - MIN_CALLER_DELAY).into()).await;
        loop {
            sleep(MIN_CALLER_DELAY).await;
            let (now, sent_bytes) = (read_clock(), count_bytes() - start_bytes);
            let factor = CONNECTION_BACKLOG_BYTES as f64 / sent_bytes.max(1) as f64;
            if now + (now - start).mul_f64(factor) >= deadline {
                return;
            }
        }
    }

    async fn acquire_permit(
        &self,
        gate: &Arc<Gate>,
        cost: u64,
        max_delay: Duration,
    ) -> Result<Permit, FetchError> {
        self.acquire_permit_until(gate, cost, max_delay, pending())
            .await
    }

    async fn acquire_permit_until(
        &self,
        gate: &Arc<Gate>,
        cost: u64,
        max_delay: Duration,
        expiry: impl Future<Output = ()>,
    ) -> Result<Permit, FetchError> {
        let mut deadline = self.arrived_at + max_delay;
        if let Some(caller_deadline) = self.caller_deadline {
            deadline = deadline
                .min((caller_deadline - MIN_CALLER_DELAY).max(read_clock() + MIN_CALLER_DELAY));
        }
        let due_at = deadline.max(read_clock());
        let demand = Demand {
            caller: self.caller.clone(),
            priority: self.priority,
            cost,
            deadline,
        };
        let permit = gate.acquire_permit(demand, expiry).await;
        permit.ok_or_else(|| {
            self.resources.record_lateness(read_clock() - due_at);
            self.resources.record_refusal()
        })
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.resources
            .queued_bytes
            .dec_by(self.extent.length.into());
    }
}

fn compute_cost(length: u32) -> u64 {
    u64::from(length) + REQUEST_COST_BYTES
}

#[cfg(test)]
mod tests {
    use livetier_timeline::{Epoch, TrackId};
    use livetier_wire::CallerRole;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn late_refusal_shortens_the_next_waits_but_a_free_resource_still_admits() {
        let (resources, gate) = (Resources::new(), Gate::new(1));
        let caller = Caller::new("edge-1", CallerRole::Edge);
        let key = PartKey {
            epoch: Epoch(1),
            track: TrackId(0),
            index: 0,
        };
        let request = FetchRequest {
            cluster: None,
            key,
            offset: 0,
            priority: Priority::Rewind,
            timeout_ms: None,
            lacks_origin: false,
        };
        let extent = PartExtent {
            length: 1,
            segment_key: key,
            segment_length: 1,
        };
        let acquire_permit = async || {
            let ticket = resources.create_ticket(&caller, request, extent)?;
            ticket.acquire_permit(&gate, 1, SHEDDING_FETCH_DELAY).await
        };
        let permit = acquire_permit().await.unwrap();
        let pause = tokio::time::advance(Duration::from_secs(5));
        assert!(tokio::join!(biased; acquire_permit(), pause).0.is_err());

        let start = read_clock();
        assert!(acquire_permit().await.is_err());
        assert_eq!(
            read_clock() - start,
            SHEDDING_FETCH_DELAY - MAX_TIMEOUT_REDUCTION
        );
        drop(permit);
        assert!(acquire_permit().await.is_ok());

        sleep(SHEDDING_DURATION).await;
        assert_eq!(resources.get_timeout_reduction(), Duration::ZERO);
    }
}
