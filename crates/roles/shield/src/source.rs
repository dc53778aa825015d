//! How a shield answers the probes and fetches of edges and peers.

use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, TryStreamExt, future::OptionFuture};
use livetier_node::NodeContext;
use livetier_relay::{
    Confirmation, Fill, FillError, Freshness, PathState, Relay, RelayState, Requester, read_clock,
};
use livetier_timeline::{Part, PartKey, PartLookup, Timeline};
use livetier_wire::{
    AppliedPrefix, Backlog, Caller, CallerRole, ClusterId, Commit, FetchError, FetchRequest,
    HistoryRequest, PartBody, Priority, ProbeError, Source, Tier, wait_for_record,
};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    runtime::Handle,
    time::{sleep, sleep_until, timeout, timeout_at},
};

use crate::{
    DiskCache,
    resources::{CONNECTION_WINDOW_BYTES, PartExtent, Resources, Ticket},
};

/// A request that has not started this long after its arrival gets 503, unless its part is known
/// to be uncommitted. The promise is 1.5 s.
pub(crate) const START_TIMEOUT: Duration = Duration::from_millis(1200);
/// Once its record has arrived, a held request must start within this time of the last proof that
/// its part was uncommitted. The record itself may have been delayed.
const HELD_START_TIMEOUT: Duration = Duration::from_millis(1350);
const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(150);
/// The admission cost of a part whose record is not loaded.
const ASSUMED_PART_BYTES: u32 = 128 << 10;

/// The [`Source`] of a shield.
pub struct Shield {
    relay: Relay,
    disk: Option<Arc<DiskCache>>,
    resources: Resources,
    rewind_runtime: Option<Handle>,
    requests: Counter,
    unavailable_requests: Counter,
    sent_bytes: Counter,
}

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
            resources: Resources::new(),
            rewind_runtime,
            requests: Counter::default(),
            unavailable_requests: Counter::default(),
            sent_bytes: Counter::default(),
        })
    }

    pub(crate) fn attach_to_node(self: &Arc<Self>, context: &NodeContext) {
        for (counter, name, help) in [
            (&self.requests, "requests", "Fetches received"),
            (
                &self.resources.shed_requests,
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
            self.resources.queued_bytes.clone(),
        );
        context
            .register_metric(
                "shield_window_bytes",
                "The limit for admitted bytes on each connection",
                Gauge::<i64>::default(),
            )
            .set(CONNECTION_WINDOW_BYTES as i64);
        let shield = self.clone();
        context.add_status_source(move |status| {
            status.requests = shield.requests.get();
            status.shed_requests = shield.resources.shed_requests.get();
            status.sent_bytes = shield.sent_bytes.get();
        });
    }

    /// Returns the part's fill. With a `ticket`, a new fill first waits for the disk or the upstream.
    async fn open_fill(
        &self,
        request: FetchRequest,
        requester: Requester,
        part: Option<Part>,
        ticket: Option<&Ticket<'_>>,
    ) -> Result<Arc<Fill>, FetchError> {
        let is_miss = || self.relay.find_fill(request.key).is_none();
        let start_fill = || {
            self.relay
                .get_part_for(request.key, request.priority, requester)
        };
        match ticket.filter(|_| is_miss()) {
            None => Ok(start_fill()),
            Some(ticket) if self.is_on_disk(part) => ticket.start_read(is_miss, start_fill).await,
            Some(ticket) => ticket.start_fetch(is_miss, start_fill).await,
        }
    }

    fn find_extent(&self, key: PartKey) -> PartExtent {
        let extent = self.relay.read_timeline(|_, timeline| {
            let track = timeline.get_track(key.epoch, key.track)?;
            let PartLookup::Found { position, part } = track.find_part(key.index) else {
                return None;
            };
            let segment = track.get_segment(position.msn)?;
            Some(PartExtent {
                length: part.length,
                segment_key: PartKey {
                    index: segment.part_indices().start,
                    ..key
                },
                segment_length: segment.length(),
            })
        });
        extent.flatten().unwrap_or(PartExtent {
            length: ASSUMED_PART_BYTES,
            segment_key: key,
            segment_length: ASSUMED_PART_BYTES.into(),
        })
    }

    fn has_origin(&self) -> bool {
        self.relay.get_state().direct_freshness.path != PathState::NoPath
    }

    fn is_on_disk(&self, part: Option<Part>) -> bool {
        part.zip(self.disk.as_ref())
            .is_some_and(|(part, disk)| disk.contains(part.checksum))
    }

    /// Holds a request while probes confirm that its part is not committed. Returns the record, if
    /// it is loaded, and the deadline for the first byte. A held request causes no upstream fetch.
    async fn wait_for_commit(
        &self,
        caller: &Caller,
        key: PartKey,
    ) -> Result<(Option<Part>, Instant), FetchError> {
        let mut uncommitted_at = read_clock();
        loop {
            // Read first, so that a missing record is one that the confirmation lacks.
            let confirmation = select_freshness(&self.relay.get_state(), caller).confirmation;
            let (mut record, now) = (pin!(wait_for_record(self, key)), read_clock());
            if let Some(record) = record.as_mut().now_or_never() {
                let deadline = (now + START_TIMEOUT).min(uncommitted_at + HELD_START_TIMEOUT);
                return Ok((record.ok(), deadline));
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
        let (part, deadline) = tokio::select! {
            biased;
            result = self.wait_for_commit(caller, request.key) => result?,
            () = self.wait_for_first_bytes(request.key) => (None, read_clock() + START_TIMEOUT),
        };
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
        let ticket = (request.priority != Priority::Live)
            .then(|| {
                self.resources
                    .create_ticket(caller, request, self.find_extent(request.key))
            })
            .transpose()?;
        let fill = self
            .open_fill(request, requester, part, ticket.as_ref())
            .await?;
        let mut reader = fill.create_reader();
        tokio::select! {
            biased;
            result = reader.read_chunk() => result.map_err(convert_error)?,
            () = sleep_until(deadline.into()) => return Err(FetchError::UNAVAILABLE),
            Some(()) = OptionFuture::from(ticket.as_ref().map(Ticket::wait_for_expiry)) => {
                return Err(FetchError::UNAVAILABLE);
            }
        };
        let header = fill.get_header().ok_or(FetchError::UNAVAILABLE)?;
        let response = ticket.map(|ticket| ticket.start_response(header.length));
        let flush_guard = OptionFuture::from(response).await.transpose()?;
        let sent_bytes = self.sent_bytes.clone();
        let chunks = fill
            .create_reader()
            .map_err(convert_error)
            .inspect_ok(move |chunk| {
                sent_bytes.inc_by(chunk.len() as u64);
            });
        Ok(PartBody {
            header,
            chunks: chunks.boxed(),
            flush_guard,
        })
    }
}

impl Source for Shield {
    const TIER: Tier = Tier::Shield;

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

    fn check_admission(&self, caller: &Caller, priority: Priority) -> Result<(), FetchError> {
        self.resources
            .check_connection(caller, priority)
            .inspect_err(|_| {
                self.requests.inc();
                self.unavailable_requests.inc();
            })
    }

    async fn probe_commit(&self, caller: &Caller, urgent: bool) -> Commit {
        let (arrived_at, mut states) = (read_clock(), self.relay.watch_state());
        if urgent {
            self.relay.request_probe();
        }
        let mut commit = Err(ProbeError::NoPath);
        let is_decided = states.wait_for(|state| {
            let freshness = select_freshness(state, caller);
            let error = if freshness.path == PathState::NoLeader {
                ProbeError::NoLeader
            } else {
                ProbeError::NoPath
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

    async fn fetch_part(
        &self,
        caller: &Caller,
        request: FetchRequest,
    ) -> Result<PartBody, FetchError> {
        self.requests.inc();
        self.open_body(caller, request).await.inspect_err(|error| {
            self.unavailable_requests
                .inc_by((*error != FetchError::Gone).into());
        })
    }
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
