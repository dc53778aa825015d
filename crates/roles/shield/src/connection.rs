//! Sends the responses below live priority on one connection, earliest deadline first.
//!
//! A response that is ahead of real time yields to new requests, and one that is behind precedes
//! them. So a request is refused only if the connection cannot carry it in real time beside the others,
//! whether its link, this shield's CPU or its caller is the limit.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use livetier_relay::read_clock;
use livetier_wire::{FetchError, MAX_FETCH_PARTS, Priority};
use tokio::time::{sleep, sleep_until};

use crate::{
    admission::PermitRequest,
    gate::{Gate, Permit},
    schedule::{MIN_QUEUE_DELAY, Schedule},
};

/// The bytes of one connection's responses that its socket has not accepted yet.
pub(crate) const CONNECTION_WINDOW_BYTES: u64 = 256 << 10;
/// The unit in which responses take turns.
const SLICE_BYTES: usize = 64 << 10;
/// The fixed CPU time of a slice, as the bytes that take as long to send.
const SLICE_OVERHEAD_BYTES: u64 = 2 << 10;
/// A started response that has waited this long precedes all rewinds. Misses start before their bytes
/// load the connection, so more can have started than it carries.
const MAX_SLICE_DELAY: Duration = Duration::from_millis(500);
/// An answer waits behind about this much: the window, and the buffers of TLS and the socket.
const BACKLOG_BYTES: u64 = 3 * CONNECTION_WINDOW_BYTES;
/// The most by which a refusal precedes its caller's deadline, in order to pass that backlog.
const MAX_BACKLOG_DELAY: Duration = Duration::from_millis(400);

pub(crate) type Chunks = BoxStream<'static, Result<Bytes, FetchError>>;

/// The queue in front of one connection.
pub(crate) struct ConnectionQueue {
    gate: Arc<Gate>,
    /// The total cost of the slices that have passed `gate`.
    admitted_bytes: AtomicU64,
}

/// A slice that holds its share of the window until the connection has written and dropped it.
struct AdmittedSlice {
    bytes: Bytes,
    _permit: Permit,
    _queue: Arc<ConnectionQueue>,
}

impl ConnectionQueue {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self {
            gate: Gate::new(CONNECTION_WINDOW_BYTES),
            admitted_bytes: AtomicU64::new(0),
        })
    }

    /// Returns `false` if the connection could not start a response by `deadline`. That saves the read
    /// or the fetch of a miss.
    pub(crate) async fn wait_for_turn(&self, schedule: &Schedule, deadline: Instant) -> bool {
        tokio::select! {
            biased;
            _ = self.gate.acquire_permit(schedule.create_request(0, 0)) => true,
            () = self.wait_for_expiry(schedule, deadline) => false,
        }
    }

    /// Returns `chunks`, whose first is ready, with each delayed until its turn. Returns `None` if the
    /// turn of the first comes too late.
    pub(crate) async fn start_response(
        self: &Arc<Self>,
        schedule: &Schedule,
        chunks: Chunks,
    ) -> Option<Chunks> {
        let (queue, own_schedule, mut offset) = (self.clone(), schedule.clone(), 0);
        let admit_slice = move |bytes: Bytes| {
            let cost = bytes.len() as u64 + SLICE_OVERHEAD_BYTES;
            let (request, has_started) = (own_schedule.create_request(cost, offset), offset > 0);
            offset += bytes.len() as u64;
            queue
                .clone()
                .admit_slice(bytes, request, has_started)
                .map(Ok)
        };
        let mut slices = convert_to_slices(chunks, schedule.length)
            .and_then(admit_slice)
            .boxed();
        tokio::select! {
            biased;
            first = slices.next() => Some(stream::iter(first).chain(slices).boxed()),
            () = self.wait_for_expiry(schedule, schedule.get_queue_deadline()) => None,
        }
    }

    async fn admit_slice(
        self: Arc<Self>,
        bytes: Bytes,
        request: PermitRequest,
        has_started: bool,
    ) -> Bytes {
        let cost = request.cost;
        let permit = tokio::select! {
            biased;
            permit = self.gate.acquire_permit(request.clone()) => permit,
            permit = async {
                sleep(MAX_SLICE_DELAY).await;
                let (priority, due_at) = (Priority::Join, read_clock());
                self.gate.acquire_permit(PermitRequest { priority, due_at, ..request }).await
            }, if has_started => permit,
        };
        self.admitted_bytes.fetch_add(cost, Ordering::Relaxed);
        Bytes::from_owner(AdmittedSlice {
            bytes,
            _permit: permit,
            _queue: self,
        })
    }

    /// Returns at `deadline`, or earlier if a later answer would miss the caller's deadline behind the
    /// backlog, at the rate that the connection has had since this call.
    async fn wait_for_expiry(&self, schedule: &Schedule, mut deadline: Instant) {
        let count_bytes = || self.admitted_bytes.load(Ordering::Relaxed);
        let (start, start_bytes) = (read_clock(), count_bytes());
        if let Some(caller_deadline) = schedule.caller_deadline {
            let earliest = (caller_deadline - MAX_BACKLOG_DELAY).min(deadline);
            sleep_until(earliest.max(start + MIN_QUEUE_DELAY).into()).await;
            let factor = BACKLOG_BYTES as f64 / (count_bytes() - start_bytes).max(1) as f64;
            let backlog_delay = (read_clock() - start)
                .mul_f64(factor)
                .min(MAX_BACKLOG_DELAY);
            deadline = deadline.min(caller_deadline - backlog_delay);
        }
        sleep_until(deadline.max(start + MIN_QUEUE_DELAY).into()).await;
    }
}

impl AsRef<[u8]> for AdmittedSlice {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Splits large chunks. If all `length` bytes fit in one slice, it joins those that are ready instead.
fn convert_to_slices(chunks: Chunks, length: u64) -> Chunks {
    if length <= SLICE_BYTES as u64 {
        let groups = chunks.try_ready_chunks(MAX_FETCH_PARTS.into());
        return groups
            .map_ok(|chunks| chunks.concat().into())
            .map_err(|error| error.1)
            .boxed();
    }
    let split_chunk = |mut chunk: Bytes| {
        stream::iter(std::iter::from_fn(move || {
            (!chunk.is_empty()).then(|| Ok(chunk.split_to(chunk.len().min(SLICE_BYTES))))
        }))
    };
    chunks.map_ok(split_chunk).try_flatten().boxed()
}
