//! The handle through which a shield or an edge uses its relay.

use std::{
    ops::Deref,
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use livetier_node::NodeContext;
use livetier_timeline::{Epoch, PartKey, TrackId};
use livetier_wire::{Cursor, HistoryRequest, LoadReport, Priority};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Event, Fill, LoadTable, RelayOptions, RelayState, Requester, Shared,
    driver::{Channels, Driver},
    engine::Input,
    node::attach_to_node,
    read_clock,
};

/// A running relay. Clones share it, and it stops when the last one is dropped.
///
/// Once started, it can be used from any thread, with or without a Tokio runtime. The timeline
/// and the cache are read through [`Shared`], to which it dereferences.
#[derive(Clone)]
pub struct Relay {
    shared: Arc<Shared>,
    pub(crate) channels: Arc<Channels>,
    _task: Option<Arc<AbortOnDropHandle<()>>>,
}

impl Relay {
    /// Starts a relay on the current runtime. Drop the receiver if the events are not needed.
    pub fn start(options: RelayOptions) -> (Self, mpsc::Receiver<Event>) {
        let shared = Arc::new(Shared::new(options.role, options.cache_bytes));
        let (driver, channels, events) = Driver::new(options, shared.clone());
        let task = Arc::new(AbortOnDropHandle::new(tokio::spawn(driver.run())));
        (
            Self {
                shared,
                channels,
                _task: Some(task),
            },
            events,
        )
    }

    /// Creates the handle of an engine that the caller drives. The returned function takes the next
    /// input for that engine. The handle's state is not updated.
    #[cfg(feature = "testing")]
    pub fn create_detached(shared: Arc<Shared>) -> (Self, impl FnMut() -> Option<Input>) {
        let (channels, mut inputs) = Channels::new();
        let relay = Self {
            shared,
            channels: channels.clone(),
            _task: None,
        };
        (relay, move || {
            channels.is_probe_requested.store(false, Ordering::SeqCst);
            inputs.try_recv().ok().map(|(input, _)| input)
        })
    }

    /// Like [`Self::start`], and also follows configuration reloads and adds the relay's metrics,
    /// its status fields and `POST /v1/cache/evict` to the admin listener.
    pub fn start_on_node(
        context: &NodeContext,
        options: RelayOptions,
    ) -> (Self, mpsc::Receiver<Event>) {
        let (relay, events) = Self::start(options);
        attach_to_node(&relay, context);
        (relay, events)
    }

    /// Returns the part's fill: complete, in progress, or started by this call. The fill of a live part
    /// that is not committed yet waits for it. Any other fill ends after 3 s without progress.
    pub fn get_part(&self, key: PartKey, priority: Priority) -> Arc<Fill> {
        let mut fills = self.get_parts(key, 1, priority, Requester::Downstream, None);
        fills.swap_remove(0)
    }

    /// Like [`Self::get_part`] for `part_count` parts from `key` on, on behalf of `requester`. Below
    /// live priority, the missing parts of a segment are fetched with one request, and a shield
    /// that cannot start that by `start_deadline` refuses it before then.
    pub fn get_parts(
        &self,
        key: PartKey,
        part_count: usize,
        priority: Priority,
        requester: Requester,
        start_deadline: Option<Instant>,
    ) -> Vec<Arc<Fill>> {
        let (fills, input) = self.shared.open_fills(key, part_count, priority, requester);
        if let Some(deadline) = start_deadline.filter(|_| priority != Priority::Live) {
            for fill in &fills {
                fill.extend_start_deadline(deadline);
            }
        }
        if let Some(input) = input {
            self.channels.send_input(input);
        }
        fills
    }

    /// Loads and prefetches the stream for the next 30 s.
    pub fn request_stream(&self, epoch: Epoch) {
        self.channels.send_input(Input::StreamRequested(epoch));
    }

    /// Loads the history of `track` before that of others, and reports each page as an event.
    pub fn request_history(&self, epoch: Epoch, track: TrackId) {
        (self.channels).send_input(Input::HistoryRequested(epoch, track));
    }

    /// Loads the track of `request` before others, and waits until its page can be served.
    pub async fn wait_for_history(&self, request: HistoryRequest) {
        let HistoryRequest {
            epoch,
            track,
            before_msn,
            ..
        } = request;
        loop {
            let changed = self.history_changes.notified();
            let missing = self.read_timeline(|_, timeline| {
                timeline.get_track(epoch, track)?.get_missing_history()
            });
            if missing.flatten().is_none_or(|msns| msns.end < before_msn) {
                return;
            }
            self.request_history(epoch, track);
            changed.await;
        }
    }

    /// Causes a probe that is sent after this call, within 5 ms. Concurrent calls share it.
    /// Periodic probes follow every 50 ms, so a failed probe needs no further call.
    pub fn request_probe(&self) {
        if !self
            .channels
            .is_probe_requested
            .swap(true, Ordering::SeqCst)
        {
            self.channels.send_input(Input::ProbeRequested);
        }
    }

    /// The read barrier: waits, without a timeout, until the timeline has every record that was
    /// committed before this call.
    pub async fn wait_for_barrier(&self) -> Cursor {
        let (arrived_at, mut states) = (read_clock(), self.watch_state());
        self.request_probe();
        loop {
            if let Some(cursor) = states
                .borrow_and_update()
                .freshness
                .get_cursor_after(arrived_at)
            {
                return cursor;
            }
            states
                .changed()
                .await
                .expect("self.channels owns the sender");
        }
    }

    /// Returns the path state, the newest confirmation and readiness.
    pub fn get_state(&self) -> RelayState {
        *self.channels.state.borrow()
    }

    /// Subscribes to [`Self::get_state`].
    pub fn watch_state(&self) -> watch::Receiver<RelayState> {
        self.channels.state.subscribe()
    }

    /// Sets the load report of this edge. The relay decides its `requests_table`.
    pub fn set_load_report(&self, report: LoadReport) {
        self.channels.send_input(Input::LoadReported(report));
    }

    /// Subscribes to the region's load reports. They are updated about every 200 ms.
    pub fn watch_load_table(&self) -> watch::Receiver<Option<LoadTable>> {
        self.channels.load_table.subscribe()
    }

    /// Drops every complete part from memory. The live tail is then fetched again.
    pub fn evict_cache(&self) {
        self.channels.send_input(self.shared.evict_all());
    }
}

impl Deref for Relay {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}
