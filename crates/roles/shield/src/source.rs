//! How a shield answers the probes and fetches of edges and peers.

use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use livetier_node::NodeContext;
use livetier_relay::{
    Confirmation, Fill, FillError, Freshness, PathState, Relay, RelayState, Requester, read_clock,
};
use livetier_timeline::{Checksum, Part, PartKey, Timeline};
use livetier_wire::{
    AppliedPrefix, Backlog, Caller, CallerRole, ClusterId, Commit, ConnectionMap, FetchError,
    FetchRequest, HistoryRequest, PartBody, PartHeader, Priority, ProbeError, Source, Tier,
    wait_for_record,
};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    runtime::Handle,
    time::{sleep, timeout, timeout_at},
};

use crate::{
    DiskCache,
    connection::{Chunks, ConnectionQueue, MAX_SLICE_BYTES, MAX_WINDOW_BYTES},
    lateness::LatenessMeter,
    misses::MissQueues,
    schedule::{MIN_QUEUE_DELAY, Schedule},
};

/// A request that has not started this long after its arrival gets 503, unless its part is known
/// to be uncommitted. The promise is 1.5 s.
pub(crate) const START_TIMEOUT: Duration = Duration::from_millis(1200);
/// Once its record has arrived, a held request must start within this time of the last proof that
/// its part was uncommitted. The record itself may have been delayed.
const HELD_START_TIMEOUT: Duration = Duration::from_millis(1350);
/// A body is reset after this long without a byte from the upstream. The promise is 1.5 s.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_millis(1200);
const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(150);
/// An upstream fetch that began later than this before the end of its request's wait would often be too late.
const FETCH_ALLOWANCE: Duration = Duration::from_millis(200);
/// Copying a response of this length takes less CPU time than a wait in a queue.
const SMALL_RESPONSE_BYTES: u64 = 16 << 10;
/// The parts of such a response arrive together, and are sent as one slice if they do within this time.
const MAX_JOIN_DELAY: Duration = Duration::from_millis(10);
/// Stands for a part whose record is not loaded, in the queues only.
const ASSUMED_PART: Part = Part {
    duration_us: 333_333,
    length: 128 << 10,
    checksum: Checksum([0; 16]),
    independent: false,
    last: false,
};

/// The [`Source`] of a shield.
pub struct Shield {
    relay: Relay,
    disk: Option<Arc<DiskCache>>,
    misses: MissQueues,
    lateness: LatenessMeter,
    /// A queue without requests has no state, and is dropped.
    connections: ConnectionMap<ConnectionQueue>,
    rewind_runtime: Option<Handle>,
    requests: Counter,
    unavailable_requests: Counter,
    shed_requests: Counter,
    sent_bytes: Counter,
    queued_bytes: Gauge,
}

/// Counts a request in a gauge until it is dropped.
struct QueuedBytes<'a>(&'a Gauge, i64);

impl Shield {
    /// `disk` is the disk in the options of `relay`. Connections that carry rewinds move to
    /// `rewind_runtime`, so that live parts and probes do not share a run queue with them.
    pub fn new(
        relay: Relay,
        disk: Option<Arc<DiskCache>>,
        rewind_runtime: Option<Handle>,
    ) -> Arc<Self> {
        Arc::new(Self {
            relay,
            disk,
            misses: MissQueues::new(),
            lateness: LatenessMeter::start(&rewind_runtime.clone().unwrap_or_else(Handle::current)),
            connections: ConnectionMap::default(),
            rewind_runtime,
            requests: Counter::default(),
            unavailable_requests: Counter::default(),
            shed_requests: Counter::default(),
            sent_bytes: Counter::default(),
            queued_bytes: Gauge::default(),
        })
    }

    pub(crate) fn attach_to_node(self: &Arc<Self>, context: &NodeContext) {
        for (counter, name, help) in [
            (&self.requests, "requests", "Fetches received"),
            (
                &self.shed_requests,
                "shed_requests",
                "Fetches refused by admission control",
            ),
            (
                &self.unavailable_requests,
                "unavailable_requests",
                "Fetches answered with 503, shed ones included",
            ),
            (&self.sent_bytes, "sent_bytes", "Part bytes sent"),
        ] {
            context.register_metric(&format!("shield_{name}"), help, counter.clone());
        }
        context.register_metric(
            "shield_queued_bytes",
            "Bytes that wait for admission",
            self.queued_bytes.clone(),
        );
        context
            .register_metric(
                "shield_window_bytes",
                "The limit for admitted bytes on each connection",
                Gauge::<i64>::default(),
            )
            .set(MAX_WINDOW_BYTES as i64);
        let shield = self.clone();
        context.add_status_source(move |status| {
            status.requests = shield.requests.get();
            status.shed_requests = shield.shed_requests.get();
            status.sent_bytes = shield.sent_bytes.get();
        });
    }

    /// Passes a request below live priority through the queues. `parts` are its loaded records.
    async fn open_queued_body(
        &self,
        caller: &Caller,
        request: FetchRequest,
        requester: Requester,
        parts: &[Part],
        deadline: Instant,
    ) -> Result<PartBody, FetchError> {
        let sizes = if parts.is_empty() {
            &[ASSUMED_PART]
        } else {
            parts
        };
        // Without a backlog, a late timer was a pause of the host, and says nothing about this request.
        let refusal_delay = match self.queued_bytes.get() as u64 > MAX_WINDOW_BYTES {
            true => self.lateness.estimate_refusal_delay(),
            false => Duration::ZERO,
        };
        let schedule = Schedule::new(caller, request, sizes, read_clock(), refusal_delay);
        self.queued_bytes.inc_by(schedule.length as i64);
        let _queued_bytes = QueuedBytes(&self.queued_bytes, schedule.length as i64);
        let connection =
            (self.connections).get_or_create(caller.connection_id, || ConnectionQueue::new(caller));
        // A thin part costs the disk as much as any other, so only the connection promotes it.
        let mut connection_schedule = schedule.clone();
        connection.promote_thin_request(&mut connection_schedule);
        let deadline_for_miss = schedule.queue_deadline - FETCH_ALLOWANCE;
        let mut missing_parts = self.list_missing_parts(request.key, sizes);
        // This comes first, so that a refusal costs little. A small hit costs less than the wait.
        if !missing_parts.is_empty() || schedule.length > SMALL_RESPONSE_BYTES {
            let turn_deadline = match missing_parts.is_empty() {
                true => schedule.queue_deadline,
                false => deadline_for_miss,
            };
            if !connection
                .wait_for_turn(&connection_schedule, turn_deadline)
                .await
            {
                return Err(FetchError::OVERLOADED);
            }
            missing_parts = self.list_missing_parts(request.key, sizes);
        }
        let mut permit = None;
        if !missing_parts.is_empty() {
            let is_on_disk = missing_parts.iter().all(|part| self.is_on_disk(part));
            let acquired = (self.misses).acquire_permit(
                &schedule,
                &missing_parts,
                is_on_disk,
                deadline_for_miss,
            );
            // Another request may have started the same fills meanwhile.
            permit = Some(acquired.await.ok_or(FetchError::OVERLOADED)?)
                .filter(|_| !self.list_missing_parts(request.key, sizes).is_empty());
        }
        let fills =
            (self.relay).get_parts(request.key, sizes.len(), request.priority, requester, None);
        if let Some(permit) = permit {
            permit.hold_for_fills(fills.clone(), schedule.clone());
        }
        let deadline = schedule
            .caller_deadline
            .map_or(deadline, |caller_deadline| {
                (caller_deadline - MIN_QUEUE_DELAY)
                    .max(read_clock() + MIN_QUEUE_DELAY)
                    .min(deadline)
            });
        let header = wait_for_header(&fills[0], request.offset, deadline).await?;
        if schedule.length <= SMALL_RESPONSE_BYTES {
            let _ = timeout(MAX_JOIN_DELAY, fills[fills.len() - 1].wait_for_result()).await;
        }
        let chunks = read_joined_fills(fills, schedule.length);
        let chunks = connection.start_response(connection_schedule, chunks).await;
        Ok(PartBody {
            header,
            following_headers: sizes[1..].iter().map(Into::into).collect(),
            chunks: chunks.ok_or(FetchError::OVERLOADED)?,
        })
    }

    /// Returns those of `parts`, which begin at `key`, that are neither in memory nor in flight.
    fn list_missing_parts(&self, key: PartKey, parts: &[Part]) -> Vec<Part> {
        let indices = self.relay.list_missing_indices(key, parts.len());
        let find_part = |index| parts[(index - key.index) as usize];
        indices.into_iter().map(find_part).collect()
    }

    fn has_origin(&self) -> bool {
        self.relay.get_state().direct_freshness.path != PathState::NoPath
    }

    fn is_on_disk(&self, part: &Part) -> bool {
        (self.disk.as_ref()).is_some_and(|disk| disk.contains(part.checksum))
    }

    /// Holds a request while probes confirm that its part is not committed. Returns the deadline
    /// for the first byte. A held request causes no upstream fetch.
    async fn wait_for_commit(&self, caller: &Caller, key: PartKey) -> Result<Instant, FetchError> {
        let mut uncommitted_at = read_clock();
        loop {
            // Read first, so that a missing record is one that the confirmation lacks.
            let confirmation = select_freshness(&self.relay.get_state(), caller).confirmation;
            let (mut record, now) = (pin!(wait_for_record(self, key)), read_clock());
            if record.as_mut().now_or_never().is_some() {
                return Ok((now + START_TIMEOUT).min(uncommitted_at + HELD_START_TIMEOUT));
            }
            if let Some(Confirmation { sent_at, .. }) = confirmation {
                uncommitted_at = uncommitted_at.max(sent_at);
            }
            let deadline = uncommitted_at + START_TIMEOUT;
            if now >= deadline {
                return Err(FetchError::UNAVAILABLE);
            }
            let _ = timeout_at(deadline.min(now + HOLD_POLL_INTERVAL).into(), record).await;
        }
    }

    /// A prefetched part's bytes can arrive before its record.
    async fn wait_for_first_bytes(&self, key: PartKey) {
        loop {
            if let Some(fill) = self.relay.find_fill(key)
                && fill.create_reader().read_chunk().await.is_ok()
            {
                return;
            }
            sleep(HOLD_POLL_INTERVAL).await;
        }
    }

    async fn open_body(
        &self,
        caller: &Caller,
        request: FetchRequest,
    ) -> Result<PartBody, FetchError> {
        let find_parts = || {
            let parts = self.read_timeline(|_, timeline| request.find_parts(timeline).to_vec());
            parts.unwrap_or_default()
        };
        let (mut parts, mut deadline) = (find_parts(), read_clock() + START_TIMEOUT);
        if parts.is_empty() {
            deadline = tokio::select! {
                biased;
                result = self.wait_for_commit(caller, request.key) => result?,
                () = self.wait_for_first_bytes(request.key) => read_clock() + START_TIMEOUT,
            };
            parts = find_parts();
        }
        // A shield with an origin never sets `lacks_origin` itself, so fetches still form no cycle.
        let requester = match request.lacks_origin && self.has_origin() {
            true => Requester::Downstream,
            false => convert_caller(caller),
        };
        // Without an origin, this shield's live parts come from a peer, which would be a second hop.
        if requester == Requester::Peer
            && request.priority == Priority::Live
            && !self.has_origin()
            && !self.relay.contains_part(request.key)
        {
            return Err(FetchError::UNAVAILABLE);
        }
        // Shields that have all lost a part must not wait for each other.
        if requester == Requester::Peer
            && (self.relay.find_fill(request.key)).is_some_and(|fill| fill.is_waiting_for_peers())
        {
            return Err(FetchError::UNAVAILABLE);
        }
        let mut body = if request.priority == Priority::Live {
            let fills = (self.relay).get_parts(request.key, 1, request.priority, requester, None);
            PartBody {
                header: wait_for_header(&fills[0], request.offset, deadline).await?,
                following_headers: Vec::new(),
                chunks: read_fills(fills),
            }
        } else {
            self.open_queued_body(caller, request, requester, &parts, deadline)
                .await?
        };
        let sent_bytes = self.sent_bytes.clone();
        let count_chunk = move |chunk: &bytes::Bytes| _ = sent_bytes.inc_by(chunk.len() as u64);
        body.chunks = body.chunks.inspect_ok(count_chunk).boxed();
        Ok(body)
    }
}

impl Drop for QueuedBytes<'_> {
    fn drop(&mut self) {
        self.0.dec_by(self.1);
    }
}

impl Source for Shield {
    const TIER: Tier = Tier::Shield;
    const PAUSES_REWINDS: bool = true;

    fn backlog(&self) -> &Backlog {
        self.relay.backlog()
    }

    fn read_timeline<T>(&self, read: impl FnOnce(ClusterId, &Timeline) -> T) -> Option<T> {
        self.relay.read_timeline(read)
    }

    fn get_rewind_runtime(&self) -> Option<&Handle> {
        self.rewind_runtime.as_ref()
    }

    async fn load_history(&self, request: HistoryRequest) {
        let _ = timeout(START_TIMEOUT, self.relay.wait_for_history(request)).await;
    }

    async fn probe_commit(&self, caller: &Caller, urgent: bool) -> Commit {
        let (arrived_at, mut states) = (read_clock(), self.relay.watch_state());
        if urgent {
            self.relay.request_probe();
        }
        let mut commit = Err(ProbeError::NoPath);
        let is_decided = states.wait_for(|state| {
            let freshness = select_freshness(state, caller);
            let error = match freshness.path {
                PathState::NoLeaderAtMajority => ProbeError::NoLeaderAtMajority,
                PathState::NoLeader => ProbeError::NoLeader,
                PathState::Available | PathState::NoPath => ProbeError::NoPath,
            };
            commit = freshness.get_cursor_after(arrived_at).ok_or(error);
            commit.is_ok() || freshness.path != PathState::Available
        });
        let _ = timeout(START_TIMEOUT, is_decided).await;
        commit
    }

    fn report_lost_records(
        &self,
        cluster: ClusterId,
        applied: AppliedPrefix,
    ) -> Result<(), ProbeError> {
        self.relay.report_lost_records(cluster, applied);
        Err(ProbeError::LostRecords)
    }

    fn review_answer(&self, commit: Commit, applied: Option<AppliedPrefix>) -> Commit {
        if let (Err(_), Some(applied)) = (commit, applied) {
            self.relay.record_caller_prefix(applied);
        }
        commit
    }

    async fn fetch_part(
        &self,
        caller: &Caller,
        request: FetchRequest,
    ) -> Result<PartBody, FetchError> {
        self.requests.inc();
        self.open_body(caller, request).await.inspect_err(|error| {
            self.unavailable_requests
                .inc_by((*error != FetchError::Gone).into());
            self.shed_requests
                .inc_by((*error == FetchError::OVERLOADED).into());
        })
    }
}

/// Waits until `deadline` for the byte of `fill` at `offset`, or for its end.
async fn wait_for_header(
    fill: &Arc<Fill>,
    offset: u32,
    deadline: Instant,
) -> Result<PartHeader, FetchError> {
    let (mut reader, mut byte_count) = (fill.create_reader(), 0);
    while byte_count <= offset as usize
        && let Some(chunk) = (timeout_at(deadline.into(), reader.read_chunk()).await)
            .or(Err(FetchError::UNAVAILABLE))?
            .map_err(convert_error)?
    {
        byte_count += chunk.len();
    }
    fill.get_header().ok_or(FetchError::UNAVAILABLE)
}

/// Returns the bytes of `fills` in order. After [`BODY_IDLE_TIMEOUT`] it fails, and the fills continue.
fn read_fills(fills: Vec<Arc<Fill>>) -> Chunks {
    let chunks = stream::iter(fills).flat_map(|fill| fill.create_reader());
    stream::try_unfold(chunks, async |mut chunks| {
        let chunk = (timeout(BODY_IDLE_TIMEOUT, chunks.try_next()).await)
            .or(Err(FetchError::UNAVAILABLE))?
            .map_err(convert_error)?;
        Ok(chunk.map(|chunk| (chunk, chunks)))
    })
    .boxed()
}

/// Like [`read_fills`], and joins the chunks that are ready together if all `length` bytes fit in one slice.
fn read_joined_fills(fills: Vec<Arc<Fill>>, length: u64) -> Chunks {
    if length > MAX_SLICE_BYTES as u64 {
        return read_fills(fills);
    }
    if let Some(bytes) = Fill::join_complete_fills(&fills, length as usize) {
        return stream::iter([Ok(bytes)]).boxed();
    }
    let fill_count = fills.len();
    (read_fills(fills).try_ready_chunks(fill_count))
        .map_ok(|chunks| chunks.concat().into())
        .map_err(|error| error.1)
        .boxed()
}

fn select_freshness(state: &RelayState, caller: &Caller) -> Freshness {
    match caller.role {
        CallerRole::Edge => state.freshness,
        CallerRole::Shield => state.direct_freshness,
    }
}

fn convert_caller(caller: &Caller) -> Requester {
    match caller.role {
        CallerRole::Edge => Requester::Downstream,
        CallerRole::Shield => Requester::Peer,
    }
}

fn convert_error(error: FillError) -> FetchError {
    match error {
        FillError::Gone => FetchError::Gone,
        FillError::Unavailable | FillError::Corrupt => FetchError::UNAVAILABLE,
    }
}
