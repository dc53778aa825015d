//! The connections to one upstream.
//!
//! Feeds and probes, live parts, and everything else each have their own connection, so that a
//! record never waits behind media and a live part never waits behind rewind traffic. The tracks of
//! live parts are spread over further connections, which open when they are first needed.
//! A silent connection for media is replaced by itself, and a silent control connection with all others.
//! After a report of packet loss, QUIC connections replace those for live parts while they keep up.

use std::{
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, select_all, try_join},
};
use livetier_node::tls::HANDSHAKE_TIMEOUT;
use livetier_timeline::TrackId;
use livetier_wire::{
    FeedRequest, LoadReplica, Priority, Probe, WireError,
    client::{Connection, Progress},
    is_keepalive,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Notify, mpsc, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::{io::InspectReader, task::AbortOnDropHandle};

use crate::{
    LoadTable, PathState,
    driver::Channels,
    engine::{Input, LIVE_CONNECTION_COUNT, UpstreamId, select_live_connection},
    quic_choice::{BACKOFF_FACTOR, MAX_QUIC_DELAY, MIN_QUIC_DELAY, QuicChoice},
    read_clock,
};

/// The pause after a refused or lost connection.
const REDIAL_DELAY: Duration = Duration::from_millis(100);
/// The pause after an upstream has refused the protocol version or the role of this node.
pub(crate) const REFUSAL_DELAY: Duration = Duration::from_secs(3);
/// It doubles after each timeout: abandoned handshakes would keep an overloaded upstream overloaded.
const MIN_DIAL_TIMEOUT: Duration = Duration::from_secs(4);
/// Transfers may finish for this long after the upstream has closed its probe stream.
const LINGER_DURATION: Duration = Duration::from_secs(1);

/// An authenticated byte stream.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

/// Opens a transport to the upstream with the given name.
pub type Connector =
    Arc<dyn Fn(Arc<str>) -> BoxFuture<'static, io::Result<Box<dyn Transport>>> + Send + Sync>;

#[derive(Clone)]
pub(crate) struct Connectors {
    pub(crate) tcp: Connector,
    pub(crate) quic: Connector,
}

/// The driver's handle to the task that keeps one upstream connected.
pub(crate) struct Link {
    /// Bounded by the engine: it commands only a connected link, which reads without waiting, and
    /// it limits the unanswered probes.
    commands: mpsc::UnboundedSender<Command>,
    media: watch::Receiver<Option<MediaConnections>>,
    live_byte_count: Arc<AtomicU64>,
    dial_requests: Arc<[Notify; LIVE_CONNECTION_COUNT]>,
    _task: AbortOnDropHandle<()>,
}

pub(crate) enum Command {
    SendProbe(Probe),
    OpenFeed(FeedRequest),
    CloseFeed,
    SetReconnecting(bool),
    ReportLateMedia,
}

#[derive(Clone)]
struct MediaConnections {
    /// The first is always open.
    live: [Option<Connection>; LIVE_CONNECTION_COUNT],
    bulk: Connection,
}

struct Connections {
    control: OpenConnection,
    live: [Option<OpenConnection>; LIVE_CONNECTION_COUNT],
    bulk: OpenConnection,
}

/// Dropping it closes the connection.
struct OpenConnection {
    connection: Connection,
    purpose: Purpose,
    protocol: Protocol,
    task: AbortOnDropHandle<Result<(), WireError>>,
}

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    Control,
    /// With its index among the connections for live parts.
    Live(usize),
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Protocol {
    Tcp,
    Quic,
}

struct LinkTask {
    id: UpstreamId,
    name: Arc<str>,
    connectors: Connectors,
    channels: Arc<Channels>,
    media: watch::Sender<Option<MediaConnections>>,
    live_byte_count: Arc<AtomicU64>,
    /// For each connection for live parts, whether a fetch has found it closed.
    dial_requests: Arc<[Notify; LIVE_CONNECTION_COUNT]>,
    quic: QuicChoice,
    late_media_reports: Notify,
}

impl OpenConnection {
    async fn wait_for_failure(&mut self) -> WireError {
        let result = (&mut self.task).await;
        result
            .ok()
            .and_then(Result::err)
            .unwrap_or(WireError::Closed)
    }
}

impl Link {
    pub(crate) fn start(
        id: UpstreamId,
        name: Arc<str>,
        delay: Duration,
        connectors: Connectors,
        channels: Arc<Channels>,
    ) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let task = LinkTask {
            id,
            name,
            connectors,
            channels,
            media: watch::Sender::new(None),
            live_byte_count: Arc::default(),
            dial_requests: Arc::default(),
            quic: QuicChoice::default(),
            late_media_reports: Notify::new(),
        };
        Self {
            commands,
            media: task.media.subscribe(),
            live_byte_count: task.live_byte_count.clone(),
            dial_requests: task.dial_requests.clone(),
            _task: AbortOnDropHandle::new(tokio::spawn(sleep(delay).then(|()| task.run(receiver)))),
        }
    }

    pub(crate) fn send_command(&self, command: Command) {
        let _ = self.commands.send(command);
    }

    /// Returns the bytes that the connections for live parts have read since the previous call.
    pub(crate) fn take_live_byte_count(&self) -> u64 {
        self.live_byte_count.swap(0, Ordering::Relaxed)
    }

    /// Returns a function that finds the current connection for rewinds.
    pub(crate) fn watch_bulk_connection(&self) -> impl Fn() -> Option<Connection> + use<> {
        let media = self.media.clone();
        move || Some(media.borrow().as_ref()?.bulk.clone())
    }

    pub(crate) fn get_connection(&self, priority: Priority, track: TrackId) -> Option<Connection> {
        let media = self.media.borrow();
        let MediaConnections { live, bulk } = media.as_ref()?;
        if priority != Priority::Live {
            return Some(bulk.clone());
        }
        let index = select_live_connection(track);
        if live[index].is_none() {
            self.dial_requests[index].notify_waiters();
        }
        live[index].as_ref().or(live[0].as_ref()).cloned()
    }
}

impl LinkTask {
    async fn run(self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut connections = self.dial_until_connected(false).await;
        loop {
            while commands.try_recv().is_ok() {}
            self.media.send_replace(Some(MediaConnections {
                live: (connections.live.each_ref())
                    .map(|live| Some(live.as_ref()?.connection.clone())),
                bulk: connections.bulk.connection.clone(),
            }));
            self.channels.send_input(Input::Connected(self.id));
            connections = match self.serve_commands(&mut connections, &mut commands).await {
                Ok(replacement) => replacement,
                Err(error) => {
                    tracing::warn!(upstream = &*self.name, %error, "upstream connection lost");
                    self.media.send_replace(None);
                    self.channels.send_input(Input::Disconnected(self.id));
                    tokio::spawn(sleep(LINGER_DURATION).map(|()| drop(connections)));
                    let mut delay = REDIAL_DELAY;
                    let failure = match error {
                        WireError::Status { .. } => Some("refuses this node with"),
                        WireError::Encoding(_) | WireError::Version(_) => {
                            Some("may be of a later release:")
                        }
                        _ => None,
                    };
                    if let Some(failure) = failure {
                        let warning = format!("{} {failure} {error}.", self.name);
                        *self.channels.refusal.lock() = Some((warning, Instant::now().into()));
                        delay = REFUSAL_DELAY;
                    }
                    sleep(delay).await;
                    self.dial_until_connected(false).await
                }
            };
        }
    }

    /// Runs until `connections` fail, or until it has opened their replacement.
    async fn serve_commands(
        &self,
        connections: &mut Connections,
        commands: &mut mpsc::UnboundedReceiver<Command>,
    ) -> Result<Connections, WireError> {
        let control = &connections.control.connection.clone();
        self.quic.reset_selection();
        let mut early_replacement = pin!(self.dial_when_path_is_lost(control));
        let mut failure = Box::pin(async {
            let live = connections.live.iter_mut().enumerate();
            let live = live
                .map(|(index, slot)| Box::pin(self.maintain_live_connection(index, slot, control)));
            tokio::select! {
                biased;
                error = connections.control.wait_for_failure() => error,
                (error, ..) = select_all(live) => error,
                error = self.maintain_media_connection(&mut connections.bulk, control) => error,
            }
        });
        let (mut probes, answers) = control.open_probes().await?;
        let mut answers: BoxFuture<Result<Connections, WireError>> = Box::pin(async {
            let (mut answers, mut loads) = (answers.await?, LoadReplica::default());
            loop {
                let mut answer = answers.read_message().await?;
                // The engine only needs to know that there was an update.
                if let Some(update) = &mut answer.load_update {
                    self.channels.load_table.send_replace(Some(LoadTable {
                        received_at: read_clock(),
                        entries: loads.apply_update(std::mem::take(update)),
                    }));
                }
                let input = Input::ProbeAnswered(self.id, answer);
                self.channels.forward_input(input, Priority::Live).await;
            }
        });
        let (mut feed, mut replacement) = (
            std::future::pending().boxed(),
            std::future::pending().boxed(),
        );
        let (mut is_followed, mut loss_reports) = (false, self.channels.loss_reports.subscribe());
        loop {
            let command = tokio::select! {
                command = commands.recv() => command.ok_or(WireError::Closed)?,
                result = &mut answers => return result,
                result = &mut feed => return result,
                replacement = &mut replacement => return Ok(replacement),
                replacement = &mut early_replacement => return Ok(replacement),
                error = &mut failure => return Err(error),
                // It takes over at the next failure, and has sent too little to notice loss itself.
                _ = loss_reports.changed(), if is_followed => {
                    self.quic.record_packet_loss();
                    continue;
                }
            };
            match command {
                Command::SendProbe(probe) => {
                    probes.send_probe(&probe)?;
                    control.request_progress_check();
                    // A followed upstream takes over the live parts at the next failure.
                    if let Some(media) = self.media.borrow().as_ref().filter(|_| is_followed) {
                        media
                            .live
                            .iter()
                            .flatten()
                            .for_each(Connection::request_progress_check);
                    }
                }
                Command::OpenFeed(request) => {
                    (feed, is_followed) = (self.forward_feed(control, request).boxed(), true)
                }
                Command::CloseFeed => (feed, is_followed) = (std::future::pending().boxed(), false),
                Command::ReportLateMedia => {
                    self.quic.record_late_media();
                    self.late_media_reports.notify_waiters();
                }
                Command::SetReconnecting(true) => {
                    replacement = self.dial_until_connected(true).boxed()
                }
                Command::SetReconnecting(false) => replacement = std::future::pending().boxed(),
            }
        }
    }

    /// Opens the connection for live parts with `index` once it is needed, and then maintains it.
    async fn maintain_live_connection(
        &self,
        index: usize,
        slot: &mut Option<OpenConnection>,
        control: &Connection,
    ) -> WireError {
        let current = match slot {
            Some(current) => current,
            None => {
                self.dial_requests[index].notified().await;
                let dial = |has_timed_out: bool| {
                    let protocol = match self.quic.is_selected() && !has_timed_out {
                        true => Protocol::Quic,
                        false => Protocol::Tcp,
                    };
                    self.dial_replacement(Purpose::Live(index), protocol, control)
                };
                let opened = self.retry_dial(dial).await;
                self.publish_connection(&opened);
                slot.insert(opened)
            }
        };
        self.maintain_media_connection(current, control).await
    }

    fn publish_connection(&self, opened: &OpenConnection) {
        let connection = opened.connection.clone();
        self.media
            .send_modify(|media| match (media, opened.purpose) {
                (Some(media), Purpose::Live(index)) => media.live[index] = Some(connection),
                (Some(media), _) => media.bulk = connection,
                (None, _) => {}
            });
    }

    /// Replaces `current` whenever it is silent or has the wrong protocol, until it fails.
    async fn maintain_media_connection(
        &self,
        current: &mut OpenConnection,
        control: &Connection,
    ) -> WireError {
        loop {
            let (purpose, progress) = (current.purpose, current.connection.watch_progress());
            let connection = current.connection.clone();
            let is_quic = current.protocol == Protocol::Quic;
            let may_use_quic = matches!(purpose, Purpose::Live(_)) && !is_quic;
            let replacement = tokio::select! {
                biased;
                error = current.wait_for_failure() => return error,
                replacement = self.dial_when_silent(purpose, progress, control) => replacement,
                replacement = self.dial_when_lossy(purpose, connection, control), if may_use_quic => replacement,
                replacement = self.dial_when_quic_fails(purpose, control), if is_quic => replacement,
            };
            self.publish_connection(&replacement);
            let replaced = std::mem::replace(current, replacement);
            let upstream = &*self.name;
            match current.protocol {
                Protocol::Tcp if is_quic => {
                    self.quic.record_quic_failure();
                    tracing::warn!(
                        upstream,
                        ?purpose,
                        "QUIC is silent or too slow; changed to TCP"
                    )
                }
                Protocol::Tcp => tracing::warn!(upstream, ?purpose, "replaced a silent connection"),
                Protocol::Quic => {
                    tracing::info!(upstream, ?purpose, "changed to QUIC after packet loss");
                    // It closes after its last fetch.
                    drop(replaced.task.detach());
                }
            }
            self.report_media_silence();
        }
    }

    /// Returns a QUIC connection once `connection` or another one for live parts has had a report of loss.
    async fn dial_when_lossy(
        &self,
        purpose: Purpose,
        connection: Connection,
        control: &Connection,
    ) -> OpenConnection {
        loop {
            let own_report = async {
                connection.wait_for_loss_report().await;
                if self.quic.record_packet_loss() {
                    self.channels.loss_reports.send_replace(());
                }
            };
            tokio::select! {
                () = self.quic.wait_for_selection(true) => {}
                () = own_report => continue,
            }
            tokio::select! {
                biased;
                () = self.quic.wait_for_selection(false) => {}
                replacement = self.dial_with_quic(purpose, control) => return replacement,
            }
        }
    }

    /// Returns a TCP connection once a live part is late, or another QUIC connection has failed. A
    /// firewall can limit UDP to less than the stream needs.
    async fn dial_when_quic_fails(&self, purpose: Purpose, control: &Connection) -> OpenConnection {
        tokio::select! {
            () = self.late_media_reports.notified() => self.quic.record_quic_failure(),
            () = self.quic.wait_for_selection(false) => {}
        }
        (self.retry_dial(|_| self.dial_replacement(purpose, Protocol::Tcp, control))).await
    }

    async fn dial_with_quic(&self, purpose: Purpose, control: &Connection) -> OpenConnection {
        let mut delay = MIN_QUIC_DELAY;
        loop {
            let dial = self.dial_replacement(purpose, Protocol::Quic, control);
            let result = timeout(MIN_DIAL_TIMEOUT, dial).await;
            match result.unwrap_or_else(|elapsed| Err(io::Error::from(elapsed).into())) {
                Ok(replacement) => return replacement,
                // The loss itself can delay one handshake.
                Err(_) if delay == MIN_QUIC_DELAY => {}
                Err(error) => tracing::warn!(
                    upstream = &*self.name,
                    %error,
                    "the path loses packets, but QUIC fails; allow UDP to the upstream's internal port"
                ),
            }
            sleep(delay).await;
            delay = MAX_QUIC_DELAY.min(delay * BACKOFF_FACTOR);
        }
    }

    /// Returns once `progress` has lacked an answer for as long as a new connection needed to answer a
    /// ping. A connection that recovers first is kept, with its fetches.
    async fn dial_when_silent(
        &self,
        purpose: Purpose,
        progress: watch::Receiver<Progress>,
        control: &Connection,
    ) -> OpenConnection {
        let dial = || async {
            // A new connection would overtake one whose rewinds only wait for the upstream's CPU.
            if purpose == Purpose::Bulk {
                let mut progress = progress.clone();
                tokio::select! {
                    biased;
                    _ = progress.wait_for(|progress| *progress == Progress::Silent) => {}
                    Ok(()) = control.wait_for_rewind_turn() => {}
                }
            }
            (self.retry_dial(|_| self.dial_replacement(purpose, Protocol::Tcp, control))).await
        };
        let mut silences = progress.clone();
        let report_silences = async {
            for is_silent in [true, false].into_iter().cycle() {
                let change = silences.wait_for(|value| (*value == Progress::Silent) == is_silent);
                if change.await.is_err() {
                    break;
                }
                self.report_media_silence();
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            replacement = report_silences => replacement,
            replacement = dial_until_recovery(progress.clone(), dial) => replacement,
        }
    }

    /// Like [`Self::dial_when_silent`] for `control`, while no upstream confirms the timeline. A firewall
    /// may have forgotten all connections, and [`Command::SetReconnecting`] would come too late for viewers.
    async fn dial_when_path_is_lost(&self, control: &Connection) -> Connections {
        let dial = || async {
            let mut states = self.channels.state.subscribe();
            let _ = (states.wait_for(|state| state.direct_freshness.path != PathState::Available))
                .await;
            let dial_connections = |_| async {
                let connections = self.dial_connections(true).await?;
                verify_connection(&connections.control.connection).await?;
                Ok(connections)
            };
            self.retry_dial(dial_connections).await
        };
        dial_until_recovery(control.watch_progress(), dial).await
    }

    fn report_media_silence(&self) {
        let is_silent = self.media.borrow().as_ref().is_some_and(|media| {
            (media.live.iter().flatten().chain([&media.bulk]))
                .any(|connection| *connection.watch_progress().borrow() == Progress::Silent)
        });
        self.channels
            .send_input(Input::MediaSilenceChanged(self.id, is_silent));
    }

    /// Returns only with an error.
    async fn forward_feed<T>(
        &self,
        control: &Connection,
        request: FeedRequest,
    ) -> Result<T, WireError> {
        let mut feed = control.open_feed(&request).await?;
        loop {
            let input = Input::FeedReceived(self.id, feed.read_message().await?);
            self.channels.forward_input(input, Priority::Live).await;
        }
    }

    async fn dial_until_connected(&self, is_upstream_silent: bool) -> Connections {
        self.retry_dial(|has_timed_out| self.dial_connections(is_upstream_silent || has_timed_out))
            .await
    }

    /// Repeats `dial` until it succeeds. Its argument says whether an earlier call has timed out.
    async fn retry_dial<T, F>(&self, dial: impl Fn(bool) -> F) -> T
    where
        F: Future<Output = Result<T, WireError>>,
    {
        let (mut failure_count, mut dial_timeout) = (0u32, MIN_DIAL_TIMEOUT);
        loop {
            let error = match timeout(dial_timeout, dial(dial_timeout > MIN_DIAL_TIMEOUT)).await {
                Ok(Ok(connections)) => return connections,
                Ok(Err(error)) => error,
                Err(elapsed) => {
                    dial_timeout = HANDSHAKE_TIMEOUT.min(dial_timeout * 2);
                    io::Error::from(elapsed).into()
                }
            };
            failure_count = failure_count.saturating_add(1);
            if failure_count >= 16 && failure_count.is_power_of_two() {
                tracing::warn!(upstream = &*self.name, %error, failure_count, "cannot connect to an upstream");
            }
            sleep(REDIAL_DELAY * failure_count.min(2)).await;
        }
    }

    /// Opens all connections at once, which saves two round trips. If `is_upstream_silent`, the control
    /// connection goes first, so that a stopped upstream accumulates few sockets.
    async fn dial_connections(&self, is_upstream_silent: bool) -> Result<Connections, WireError> {
        let control = self.dial_connection(Purpose::Control, Protocol::Tcp);
        let media = try_join(
            self.dial_connection(Purpose::Live(0), Protocol::Tcp),
            self.dial_connection(Purpose::Bulk, Protocol::Tcp),
        );
        let (control, (live, bulk)) = match is_upstream_silent {
            true => (control.await?, media.await?),
            false => try_join(control, media).await?,
        };
        let mut first_live = Some(live);
        Ok(Connections {
            control,
            live: std::array::from_fn(|_| first_live.take()),
            bulk,
        })
    }

    /// For the same reason, a connection for media is replaced only while `control` is not overdue.
    async fn dial_replacement(
        &self,
        purpose: Purpose,
        protocol: Protocol,
        control: &Connection,
    ) -> Result<OpenConnection, WireError> {
        let _ = control
            .watch_progress()
            .wait_for(|progress| *progress < Progress::Overdue)
            .await;
        let replacement = self.dial_connection(purpose, protocol).await?;
        verify_connection(&replacement.connection).await?;
        Ok(replacement)
    }

    async fn dial_connection(
        &self,
        purpose: Purpose,
        protocol: Protocol,
    ) -> Result<OpenConnection, WireError> {
        let live_byte_count = self.live_byte_count.clone();
        let count_bytes = move |bytes: &[u8]| {
            if matches!(purpose, Purpose::Live(_)) && !is_keepalive(bytes) {
                live_byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            }
        };
        let connect = match protocol {
            Protocol::Tcp => &self.connectors.tcp,
            Protocol::Quic => &self.connectors.quic,
        };
        let transport = InspectReader::new(connect(self.name.clone()).await?, count_bytes);
        let (connection, future) = Connection::perform_handshake(transport).await?;
        let task = AbortOnDropHandle::new(tokio::spawn(async { Ok(future.await?) }));
        Ok(OpenConnection {
            connection,
            purpose,
            protocol,
            task,
        })
    }
}

/// Runs `dial` whenever `progress` is overdue, until one run ends before `progress` recovers.
async fn dial_until_recovery<F: Future>(
    mut progress: watch::Receiver<Progress>,
    dial: impl Fn() -> F,
) -> F::Output {
    loop {
        let _ = progress
            .wait_for(|progress| *progress >= Progress::Overdue)
            .await;
        tokio::select! {
            biased;
            Ok(_) = progress.wait_for(|progress| *progress < Progress::Overdue) => {}
            replacement = dial() => return replacement,
        }
    }
}

/// Waits for the answer to the first ping of `connection`.
async fn verify_connection(connection: &Connection) -> Result<(), WireError> {
    let mut progress = connection.watch_progress();
    let _ = (progress.wait_for(|progress| *progress != Progress::Unverified)).await;
    let is_answering = *progress.borrow() == Progress::Answering;
    is_answering.then_some(()).ok_or(WireError::Closed)
}
