//! The task that connects the engine to the network, the disk and the clock.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture};
use livetier_node::status::UpstreamStatus;
use livetier_timeline::PartKey;
use livetier_timeline::TrackId;
use livetier_wire::{
    FetchError, FetchRequest, HistoryRequest, PartHeader, Priority, client::Connection,
};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::{sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Connector, Event, LoadTable, RelayState, Shared,
    engine::{
        Action, AttemptId, Engine, IDLE_TIMEOUT, Input, RelayRole, SWEEP_INTERVAL, UpstreamId,
        UpstreamSpec,
    },
    link::{Command, Connectors, Link},
    read_clock,
};

/// The engine waits while its owner has this many events to read.
const MAX_QUEUED_EVENTS: usize = 16_384;
/// Feeds, probe streams and live parts are not read while this many of their messages are queued.
const MAX_URGENT_INPUTS: usize = 2048;
/// The same for the chunks of other parts.
const MAX_BULK_INPUTS: usize = 128;
/// A record, a probe's answer or a live part waits behind at most this many parts or chunks below live priority.
const BULK_BATCH_SIZE: usize = 128;

/// The parameters of a relay.
pub struct RelayOptions {
    pub role: RelayRole,
    /// In the order of preference.
    pub upstreams: Vec<UpstreamSpec>,
    pub connector: Connector,
    /// Opens the connections for live parts to an upstream that has reported packet loss.
    pub quic_connector: Connector,
    /// The limit for complete parts in memory. Fills in progress may add half as much again.
    pub cache_bytes: u64,
    /// Used by shields only.
    pub disk: Option<Arc<dyn PartDisk>>,
}

/// A shield's second cache level.
pub trait PartDisk: Send + Sync {
    /// Returns the part if the disk has it with a matching checksum. `None` permits an origin fetch; a
    /// future that is still pending after 3 s is dropped, and its fill fails instead.
    fn read_part(
        self: Arc<Self>,
        header: PartHeader,
        priority: Priority,
    ) -> BoxFuture<'static, Option<Bytes>>;

    /// Stores the part without blocking. A later `read_part` finds it unless the disk has failed.
    fn write_part(&self, header: PartHeader, bytes: Bytes);
}

type QueuedInput = (Input, Option<OwnedSemaphorePermit>);

/// The channels between the driver, its tasks and the handles.
pub(crate) struct Channels {
    urgent_inputs: mpsc::UnboundedSender<QueuedInput>,
    bulk_inputs: mpsc::UnboundedSender<QueuedInput>,
    urgent_capacity: Arc<Semaphore>,
    bulk_capacity: Arc<Semaphore>,
    pub(crate) is_probe_requested: AtomicBool,
    pub(crate) state: watch::Sender<RelayState>,
    pub(crate) load_table: watch::Sender<Option<LoadTable>>,
    /// Changes whenever an upstream reports packet loss.
    pub(crate) loss_reports: watch::Sender<()>,
    pub(crate) upstreams: Mutex<Vec<UpstreamStatus>>,
    /// The newest refusal by an upstream, such as a version mismatch, and its time.
    pub(crate) refusal: Mutex<Option<(String, Instant)>>,
}

/// The inputs that the engine has not handled. Those of one fetch keep their order.
pub(crate) struct InputQueues {
    urgent: mpsc::UnboundedReceiver<QueuedInput>,
    bulk: mpsc::UnboundedReceiver<QueuedInput>,
}

pub(crate) struct Driver {
    engine: Engine,
    inputs: InputQueues,
    channels: Arc<Channels>,
    events: mpsc::Sender<Event>,
    connectors: Connectors,
    disk: Option<Arc<dyn PartDisk>>,
    links: HashMap<UpstreamId, Link>,
    /// The attempts of one request share its task.
    fetches: HashMap<AttemptId, Arc<AbortOnDropHandle<()>>>,
    history_fetches: HashMap<HistoryRequest, Vec<AbortOnDropHandle<()>>>,
}

impl Channels {
    pub(crate) fn new() -> (Arc<Self>, InputQueues) {
        let (urgent_inputs, urgent) = mpsc::unbounded_channel();
        let (bulk_inputs, bulk) = mpsc::unbounded_channel();
        let channels = Arc::new(Self {
            urgent_inputs,
            bulk_inputs,
            urgent_capacity: Arc::new(Semaphore::new(MAX_URGENT_INPUTS)),
            bulk_capacity: Arc::new(Semaphore::new(MAX_BULK_INPUTS)),
            is_probe_requested: AtomicBool::new(false),
            state: watch::Sender::default(),
            load_table: watch::Sender::default(),
            loss_reports: watch::Sender::default(),
            upstreams: Mutex::default(),
            refusal: Mutex::default(),
        });
        (channels, InputQueues { urgent, bulk })
    }

    /// Queues an input of which each fill, fetch, connection or timer causes a fixed number.
    pub(crate) fn send_input(&self, input: Input) {
        let priority = match input {
            Input::PartsRequested { priority, .. } => priority,
            _ => Priority::Live,
        };
        self.queue_input((input, None), priority);
    }

    /// Queues a message from an upstream once there is room. Until then, flow control holds the
    /// upstream back.
    pub(crate) async fn forward_input(&self, input: Input, priority: Priority) {
        let capacity = match priority {
            Priority::Live => &self.urgent_capacity,
            Priority::Join | Priority::Rewind => &self.bulk_capacity,
        };
        let permit = capacity.clone().acquire_owned().await.ok();
        self.queue_input((input, permit), priority);
    }

    fn queue_input(&self, input: QueuedInput, priority: Priority) {
        let _ = match priority {
            Priority::Live => self.urgent_inputs.send(input),
            Priority::Join | Priority::Rewind => self.bulk_inputs.send(input),
        };
    }
}

impl InputQueues {
    #[cfg(feature = "testing")]
    pub(crate) fn try_recv(&mut self) -> Result<QueuedInput, mpsc::error::TryRecvError> {
        self.urgent.try_recv().or_else(|_| self.bulk.try_recv())
    }

    /// Waits for an input, and appends the next batch to `batch`. Cancellation loses no input.
    async fn receive_batch(&mut self, batch: &mut Vec<QueuedInput>) {
        let mut first_bulk_input = tokio::select! {
            biased;
            _ = self.urgent.recv_many(batch, MAX_URGENT_INPUTS) => None,
            input = self.bulk.recv() => input,
        };
        let mut size = 0;
        while size < BULK_BATCH_SIZE
            && let Some(input) = first_bulk_input
                .take()
                .or_else(|| self.bulk.try_recv().ok())
        {
            size += match &input.0 {
                Input::PartsRequested { fills, .. } => fills.len(),
                _ => 1,
            };
            batch.push(input);
        }
    }
}

impl Driver {
    pub(crate) fn new(
        options: RelayOptions,
        shared: Arc<Shared>,
    ) -> (Self, Arc<Channels>, mpsc::Receiver<Event>) {
        let (channels, inputs) = Channels::new();
        let (events, event_receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
        channels.send_input(Input::UpstreamsChanged(options.upstreams));
        let driver = Self {
            engine: Engine::new(shared, read_clock()),
            inputs,
            channels: channels.clone(),
            events,
            connectors: Connectors {
                tcp: options.connector,
                quic: options.quic_connector,
            },
            disk: options.disk,
            links: HashMap::new(),
            fetches: HashMap::new(),
            history_fetches: HashMap::new(),
        };
        (driver, channels, event_receiver)
    }

    pub(crate) async fn run(mut self) {
        let (mut batch, mut next_status_at) = (Vec::new(), read_clock());
        let mut timer = pin!(sleep_until(self.engine.next_deadline().into()));
        loop {
            tokio::select! {
                biased;
                () = self.inputs.receive_batch(&mut batch) => {}
                () = &mut timer => {}
            }
            // The flag is cleared before the clock is read, so that the probe's send time follows
            // every call of `request_probe` that found the flag set.
            if batch
                .iter()
                .any(|(input, _)| matches!(input, Input::ProbeRequested))
            {
                self.channels
                    .is_probe_requested
                    .store(false, Ordering::SeqCst);
            }
            let now = read_clock();
            batch
                .drain(..)
                .for_each(|(input, _permit)| self.engine.handle_input(input, now));
            for (&id, link) in &self.links {
                if let byte_count @ 1.. = link.take_live_byte_count() {
                    self.engine
                        .handle_input(Input::LiveBytesRead(id, byte_count), now);
                }
            }
            self.engine.advance_to(now);
            let state = self.engine.get_state();
            self.channels
                .state
                .send_if_modified(|current| std::mem::replace(current, state) != state);
            while let Some(action) = self.engine.poll_action() {
                self.perform_action(action).await;
            }
            if now >= next_status_at {
                next_status_at = now + SWEEP_INTERVAL;
                *self.channels.upstreams.lock() = self.engine.describe_upstreams();
            }
            timer.as_mut().reset(self.engine.next_deadline().into());
            // The connections that supply urgent inputs may share this thread.
            if !self.inputs.bulk.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    async fn perform_action(&mut self, action: Action) {
        match action {
            Action::AddUpstream(id, name, delay) => {
                self.links.insert(
                    id,
                    Link::start(
                        id,
                        name,
                        delay,
                        self.connectors.clone(),
                        self.channels.clone(),
                    ),
                );
            }
            Action::RemoveUpstream(id) => drop(self.links.remove(&id)),
            Action::SetReconnecting(id, is_set) => {
                self.send_command(id, Command::SetReconnecting(is_set))
            }
            Action::ReportLateMedia(id) => self.send_command(id, Command::ReportLateMedia),
            Action::SendProbe(id, probe) => self.send_command(id, Command::SendProbe(probe)),
            Action::OpenFeed(id, request) => self.send_command(id, Command::OpenFeed(request)),
            Action::CloseFeed(id) => self.send_command(id, Command::CloseFeed),
            Action::FetchHistory(id, request) => self.start_history_fetch(id, request),
            Action::CloseHistoryFetches(request) => drop(self.history_fetches.remove(&request)),
            Action::StartFetch(attempt, id, request) => self.start_part_fetch(attempt, id, request),
            Action::CloseFetch(attempt) => drop(self.fetches.remove(&attempt)),
            Action::ReadDisk(key, header, priority) => self.start_disk_read(key, header, priority),
            Action::WriteDisk(header, bytes) => {
                if let Some(disk) = &self.disk {
                    disk.write_part(header, bytes);
                }
            }
            Action::Emit(event) => drop(self.events.send(event).await),
        }
    }

    fn send_command(&self, id: UpstreamId, command: Command) {
        if let Some(link) = self.links.get(&id) {
            link.send_command(command);
        }
    }

    fn get_connection(
        &self,
        id: UpstreamId,
        priority: Priority,
        track: TrackId,
    ) -> Option<Connection> {
        self.links.get(&id)?.get_connection(priority, track)
    }

    fn start_history_fetch(&mut self, id: UpstreamId, request: HistoryRequest) {
        let (connection, channels) = (
            self.get_connection(id, Priority::Rewind, request.track),
            self.channels.clone(),
        );
        let progress_channels = channels.clone();
        let report_progress = move || progress_channels.send_input(Input::HistoryProgressed(id));
        let task = tokio::spawn(async move {
            let page = async {
                connection?
                    .fetch_history(request, report_progress)
                    .await
                    .ok()
            };
            channels.send_input(Input::HistoryReceived(
                request,
                page.await.unwrap_or_default(),
            ));
        });
        let tasks = self.history_fetches.entry(request).or_default();
        tasks.push(AbortOnDropHandle::new(task));
    }

    /// A miss is reported at once, so that the fetches of a segment's parts start together.
    fn start_disk_read(&self, key: PartKey, header: PartHeader, priority: Priority) {
        let mut read = match self.disk.clone() {
            Some(disk) => disk.read_part(header, priority),
            None => std::future::ready(None).boxed(),
        };
        if let Some(bytes) = read.as_mut().now_or_never() {
            return self
                .channels
                .send_input(Input::DiskRead(key, header, bytes));
        }
        let channels = self.channels.clone();
        tokio::spawn(async move {
            if let Ok(bytes) = timeout(IDLE_TIMEOUT, read).await {
                channels.queue_input((Input::DiskRead(key, header, bytes), None), priority);
            }
        });
    }

    fn start_part_fetch(&mut self, attempt: AttemptId, id: UpstreamId, request: FetchRequest) {
        let (connection, channels) = (
            self.get_connection(id, request.priority, request.key.track),
            self.channels.clone(),
        );
        let link = (self.links.get(&id)).filter(|_| request.priority != Priority::Live);
        let find_bulk_connection = link.map(Link::watch_bulk_connection);
        let task = Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
            let (mut rest, started_at) = ((attempt, request), read_clock());
            let mut result = forward_parts(connection.as_ref(), &mut rest, &channels).await;
            // The engine would try other upstreams, whose idle connections may be silent too.
            if result == Err(None)
                && let Some(replacement) = find_bulk_connection.and_then(|find| find())
                && connection.is_some_and(|connection| !connection.is_same_as(&replacement))
            {
                let elapsed_ms = (read_clock() - started_at).as_millis() as u32;
                rest.1.timeout_ms = rest.1.timeout_ms.map(|ms| ms.saturating_sub(elapsed_ms));
                result = forward_parts(Some(&replacement), &mut rest, &channels).await;
            }
            if let Err(error) = result {
                for index in 0..rest.1.part_count {
                    let input = Input::FetchFailed(rest.0.skip_parts(index), error);
                    channels.queue_input((input, None), request.priority);
                }
            }
        })));
        let attempts = (0..request.part_count).map(|index| attempt.skip_parts(index));
        self.fetches
            .extend(attempts.map(|attempt| (attempt, task.clone())));
    }
}

/// Advances `attempt` and `request` past each forwarded byte. The error is `None` for a reset or a
/// lost connection.
async fn forward_parts(
    connection: Option<&Connection>,
    (attempt, request): &mut (AttemptId, FetchRequest),
    channels: &Channels,
) -> Result<(), Option<FetchError>> {
    let connection = connection.ok_or(None)?;
    while request.part_count > 0 {
        let mut response = connection.fetch_part(*request).await.or(Err(None))??;
        let mut chunk = Bytes::new();
        for header in response.headers {
            let mut missing_bytes = (header.length - request.offset) as usize;
            while missing_bytes > 0 {
                if chunk.is_empty() {
                    chunk = response
                        .chunks
                        .next()
                        .await
                        .and_then(Result::ok)
                        .ok_or(None)?;
                }
                let bytes = chunk.split_to(missing_bytes.min(chunk.len()));
                missing_bytes -= bytes.len();
                (request.offset, request.timeout_ms) = (request.offset + bytes.len() as u32, None);
                let input = Input::ChunkReceived(*attempt, header, bytes);
                channels.forward_input(input, request.priority).await;
            }
            *attempt = attempt.skip_parts(1);
            request.key.index += 1;
            request.part_count -= 1;
            request.offset = 0;
        }
    }
    Ok(())
}
