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
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use livetier_relay::read_clock;
use livetier_wire::{Caller, FetchError, Priority, Receipts, RewindPause};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{sleep, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    gate::{Gate, Permit},
    schedule::{MIN_QUEUE_DELAY, Schedule},
};

/// The window is the bytes of one connection's responses that its socket has not accepted yet. It is
/// what the connection has recently sent in [`WINDOW_DURATION`], within these limits, because a pause
/// cannot hold those bytes back.
const MIN_WINDOW_BYTES: u64 = 32 << 10;
pub(crate) const MAX_WINDOW_BYTES: u64 = 256 << 10;
const WINDOW_DURATION: Duration = Duration::from_millis(40);
/// The time constant of that rate.
const RATE_DURATION: Duration = Duration::from_millis(320);
/// After a pause, the caller's link counts as full for this long, which exceeds the interval of key frames.
const FULL_LINK_DURATION: Duration = Duration::from_secs(10);
/// Responses take turns by slices of half of the window, or of this.
pub(crate) const MAX_SLICE_BYTES: usize = 64 << 10;
/// The fixed CPU time of a slice, as the bytes that take as long to send.
const SLICE_OVERHEAD_BYTES: u64 = 2 << 10;
/// A started response that has waited this long sends [`MIN_PROGRESS_BYTES`] ahead of all others. Misses
/// start before their bytes load the connection, so more can have started than it carries in real time.
const MAX_SLICE_DELAY: Duration = Duration::from_millis(500);
const MIN_PROGRESS_BYTES: usize = 4 << 10;
/// An answer waits behind about this much: the window, and the buffers of TLS and the socket.
const BACKLOG_BYTES: u64 = 3 * MAX_WINDOW_BYTES;
/// The most by which a refusal precedes its caller's deadline, in order to pass that backlog.
const MAX_BACKLOG_DELAY: Duration = Duration::from_millis(400);
/// A rewind with this many times less bitrate than the one in service precedes it, however late that
/// one is. It costs that one little, and is usually the audio without which a video is of no use.
const MIN_BITRATE_RATIO: u64 = 16;

pub(crate) type Chunks = BoxStream<'static, Result<Bytes, FetchError>>;

/// The queue in front of one connection.
pub(crate) struct ConnectionQueue {
    gate: Arc<Gate>,
    /// The total cost of the slices that have passed `gate`.
    admitted_bytes: AtomicU64,
    /// The same with an exponential decay, and the time of its last update.
    recent_bytes: Mutex<(f64, Instant)>,
    /// That of the newest rewind that has sent a slice.
    rewind_bytes_per_s: AtomicU64,
    pause: RewindPause,
    receipts: Receipts,
    _pause_task: AbortOnDropHandle<()>,
}

/// The body of a response.
struct Response {
    queue: Arc<ConnectionQueue>,
    schedule: Schedule,
    chunks: Chunks,
    /// The remainder of the newest chunk.
    unsent: Bytes,
    offset: u64,
}

/// A slice that holds its share of the window until the connection has written and dropped it, or
/// until the caller has received it: see [`ConnectionQueue::needs_receipts`].
struct AdmittedSlice {
    bytes: Bytes,
    permit: Option<Permit>,
    queue: Arc<ConnectionQueue>,
}

impl ConnectionQueue {
    pub(crate) fn new(caller: &Caller) -> Arc<Self> {
        let pause = caller.rewind_pause.clone();
        let gate = Gate::new(MIN_WINDOW_BYTES);
        Arc::new(Self {
            _pause_task: AbortOnDropHandle::new(tokio::spawn(apply_pauses(
                pause.clone(),
                gate.clone(),
            ))),
            pause,
            receipts: caller.receipts.clone(),
            gate,
            admitted_bytes: AtomicU64::new(0),
            rewind_bytes_per_s: AtomicU64::new(0),
            recent_bytes: Mutex::new((0.0, read_clock())),
        })
    }

    /// Raises the priority of `schedule` if its bitrate is negligible: see [`MIN_BITRATE_RATIO`].
    pub(crate) fn promote_thin_request(&self, schedule: &mut Schedule) {
        let limit = self.rewind_bytes_per_s.load(Ordering::Relaxed) / MIN_BITRATE_RATIO;
        if schedule.compute_byte_rate() < limit {
            schedule.priority = Priority::Join;
        }
    }

    /// Returns `false` if the connection could not start a response by `deadline`. That saves the
    /// lookups of its parts, and the read or the fetch of a miss.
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
        schedule: Schedule,
        chunks: Chunks,
    ) -> Option<Chunks> {
        let response = Response {
            queue: self.clone(),
            schedule: schedule.clone(),
            chunks,
            unsent: Bytes::new(),
            offset: 0,
        };
        let first = tokio::select! {
            biased;
            first = response.admit_next_slice() => first,
            () = self.wait_for_expiry(&schedule, schedule.queue_deadline) => return None,
        };
        Some(match first {
            Ok(Some((slice, response))) if response.offset != schedule.length => {
                let rest = stream::try_unfold(response, Response::admit_next_slice);
                stream::iter([Ok(slice)]).chain(rest).boxed()
            }
            first => stream::iter(first.map(|first| Some(first?.0)).transpose()).boxed(),
        })
    }

    fn get_window(&self) -> u64 {
        let window = self.recent_bytes.lock().0 * WINDOW_DURATION.div_duration_f64(RATE_DURATION);
        (window as u64).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    /// Whether the window must also cover the buffers of the sockets and the path, which a pause cannot
    /// hold back. On a fast link those are soon empty, and on a long path the window would limit the rate.
    fn needs_receipts(&self) -> bool {
        self.pause.was_requested_within(FULL_LINK_DURATION)
            && self.get_window() < MAX_WINDOW_BYTES
            && (self.receipts.get_min_round_trip()).is_some_and(|time| time < WINDOW_DURATION / 2)
    }

    fn record_slice(&self, cost: u64) {
        self.admitted_bytes.fetch_add(cost, Ordering::Relaxed);
        {
            let ((byte_count, updated_at), now) = (&mut *self.recent_bytes.lock(), read_clock());
            let elapsed = now - std::mem::replace(updated_at, now);
            *byte_count =
                *byte_count * (-elapsed.div_duration_f64(RATE_DURATION)).exp() + cost as f64;
        }
        self.gate.set_window(self.get_window());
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

impl Response {
    async fn admit_next_slice(mut self) -> Result<Option<(Bytes, Self)>, FetchError> {
        if self.unsent.is_empty() {
            let Some(chunk) = self.chunks.try_next().await? else {
                return Ok(None);
            };
            self.unsent = chunk;
        }
        let (queue, schedule, offset) = (&self.queue, &self.schedule, self.offset);
        let acquire_permit = async |length: usize, priority: Option<Priority>| {
            let mut request = schedule.create_request(length as u64 + SLICE_OVERHEAD_BYTES, offset);
            if let Some(priority) = priority {
                (request.priority, request.due_at) = (priority, read_clock());
            }
            (length, queue.gate.acquire_permit(request).await)
        };
        let unsent_length = self.unsent.len();
        let (mut length, permit) = tokio::select! {
            biased;
            turn = acquire_permit(unsent_length.min(MAX_SLICE_BYTES.min(queue.get_window() as usize / 2)), None) => turn,
            turn = async {
                sleep(MAX_SLICE_DELAY).await;
                acquire_permit(unsent_length.min(MIN_PROGRESS_BYTES), Some(Priority::Live)).await
            }, if offset > 0 => turn,
        };
        if queue.pause.is_active() {
            length = length.min(MIN_PROGRESS_BYTES);
        }
        if schedule.priority == Priority::Rewind {
            (queue.rewind_bytes_per_s).store(schedule.compute_byte_rate(), Ordering::Relaxed);
        }
        queue.record_slice(length as u64 + SLICE_OVERHEAD_BYTES);
        let slice = AdmittedSlice {
            bytes: self.unsent.split_to(length),
            permit: Some(permit),
            queue: queue.clone(),
        };
        self.offset += length as u64;
        Ok(Some((Bytes::from_owner(slice), self)))
    }
}

impl Drop for AdmittedSlice {
    fn drop(&mut self) {
        if let Ok(runtime) = Handle::try_current()
            && self.queue.needs_receipts()
        {
            let (queue, permit) = (self.queue.clone(), self.permit.take());
            runtime.spawn(timeout(MAX_SLICE_DELAY, async move {
                queue.receipts.wait_for_receipt().await;
                drop(permit);
            }));
        }
    }
}

impl AsRef<[u8]> for AdmittedSlice {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A pause holds back slices, not the socket, so refusals still pass at once.
async fn apply_pauses(pause: RewindPause, gate: Arc<Gate>) {
    loop {
        pause.wait_for_start().await;
        gate.set_request_limit(Some(0));
        while pause.is_active() {
            pause.wait_for_turn().await;
            gate.set_request_limit(Some(1));
        }
        gate.set_request_limit(None);
    }
}
