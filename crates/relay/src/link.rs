//! The connections to one upstream.
//!
//! Feeds and probes, live parts, and everything else each have their own connection, so that a
//! record never waits behind media and a live part never waits behind rewind traffic.

use std::{io, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, try_join},
};
use livetier_wire::{Cursor, Priority, Probe, WireError, client::Connection};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    driver::Channels,
    engine::{Input, UpstreamId},
};

/// The pause after a refused or lost connection.
const REDIAL_DELAY: Duration = Duration::from_millis(100);
/// The pause after an upstream has refused the protocol version or the role of this node.
pub(crate) const REFUSAL_DELAY: Duration = Duration::from_secs(3);
/// It doubles after each timeout: abandoned handshakes would keep an overloaded upstream overloaded.
const MIN_DIAL_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_DIAL_TIMEOUT: Duration = Duration::from_secs(16);
/// Transfers may finish for this long after the upstream has closed its probe stream.
const LINGER_DURATION: Duration = Duration::from_secs(1);

/// An authenticated byte stream.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

/// Opens a transport to the upstream with the given name.
pub type Connector =
    Arc<dyn Fn(Arc<str>) -> BoxFuture<'static, io::Result<Box<dyn Transport>>> + Send + Sync>;

/// The driver's handle to the task that keeps one upstream connected.
pub(crate) struct Link {
    /// Bounded by the engine: it commands only a connected link, which reads without waiting, and
    /// it limits the unanswered probes.
    commands: mpsc::UnboundedSender<Command>,
    media: watch::Receiver<Option<MediaConnections>>,
    _task: AbortOnDropHandle<()>,
}

pub(crate) enum Command {
    SendProbe(Probe),
    OpenFeed(Option<Cursor>),
    CloseFeed,
    SetReconnecting(bool),
}

#[derive(Clone)]
struct MediaConnections {
    live: Connection,
    bulk: Connection,
}

/// Dropping it closes the connections.
struct Connections {
    control: Connection,
    media: MediaConnections,
    tasks: JoinSet<WireError>,
}

struct LinkTask {
    id: UpstreamId,
    name: Arc<str>,
    connector: Connector,
    channels: Arc<Channels>,
    media: watch::Sender<Option<MediaConnections>>,
}

type ConnectionFuture = BoxFuture<'static, WireError>;

impl Link {
    pub(crate) fn start(
        id: UpstreamId,
        name: Arc<str>,
        delay: Duration,
        connector: Connector,
        channels: Arc<Channels>,
    ) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let task = LinkTask {
            id,
            name,
            connector,
            channels,
            media: watch::Sender::new(None),
        };
        Self {
            commands,
            media: task.media.subscribe(),
            _task: AbortOnDropHandle::new(tokio::spawn(sleep(delay).then(|()| task.run(receiver)))),
        }
    }

    pub(crate) fn send_command(&self, command: Command) {
        let _ = self.commands.send(command);
    }

    pub(crate) fn get_connection(&self, priority: Priority) -> Option<Connection> {
        let media = self.media.borrow();
        let MediaConnections { live, bulk } = media.as_ref()?;
        Some(
            if priority == Priority::Live {
                live
            } else {
                bulk
            }
            .clone(),
        )
    }
}

impl LinkTask {
    async fn run(self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut connections = self.dial_until_connected(false).await;
        loop {
            while commands.try_recv().is_ok() {}
            self.media.send_replace(Some(connections.media.clone()));
            self.channels.send_input(Input::Connected(self.id));
            connections = match self.serve_commands(&mut connections, &mut commands).await {
                Ok(replacement) => replacement,
                Err(error) => {
                    tracing::warn!(upstream = &*self.name, %error, "upstream connection lost");
                    self.media.send_replace(None);
                    self.channels.send_input(Input::Disconnected(self.id));
                    tokio::spawn(sleep(LINGER_DURATION).map(|()| drop(connections)));
                    let mut delay = REDIAL_DELAY;
                    if matches!(error, WireError::Status { .. }) {
                        let warning = format!("{} refuses this node with {error}.", self.name);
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
        let control = &connections.control;
        let (mut probes, answers) = control.open_probes().await?;
        let mut answers: BoxFuture<Result<Connections, WireError>> = Box::pin(async {
            let mut answers = answers.await?;
            loop {
                let input = Input::ProbeAnswered(self.id, answers.read_message().await?);
                self.channels.forward_input(input, Priority::Live).await;
            }
        });
        let (mut feed, mut replacement) = (
            std::future::pending().boxed(),
            std::future::pending().boxed(),
        );
        loop {
            let command = tokio::select! {
                command = commands.recv() => command.ok_or(WireError::Closed)?,
                result = &mut answers => return result,
                result = &mut feed => return result,
                replacement = &mut replacement => return Ok(replacement),
                Some(result) = connections.tasks.join_next() => return Err(result.unwrap_or(WireError::Closed)),
            };
            match command {
                Command::SendProbe(probe) => probes.send_probe(&probe)?,
                Command::OpenFeed(cursor) => feed = self.forward_feed(control, cursor).boxed(),
                Command::CloseFeed => feed = std::future::pending().boxed(),
                Command::SetReconnecting(true) => {
                    replacement = self.dial_until_connected(true).boxed()
                }
                Command::SetReconnecting(false) => replacement = std::future::pending().boxed(),
            }
        }
    }

    /// Returns only with an error.
    async fn forward_feed<T>(
        &self,
        control: &Connection,
        cursor: Option<Cursor>,
    ) -> Result<T, WireError> {
        let mut feed = control.open_feed(cursor).await?;
        loop {
            let input = Input::FeedReceived(self.id, feed.read_message().await?);
            self.channels.forward_input(input, Priority::Live).await;
        }
    }

    async fn dial_until_connected(&self, mut is_upstream_silent: bool) -> Connections {
        let (mut failure_count, mut dial_timeout) = (0u32, MIN_DIAL_TIMEOUT);
        loop {
            let error = match timeout(dial_timeout, self.dial_connections(is_upstream_silent)).await
            {
                Ok(Ok(connections)) => return connections,
                Ok(Err(error)) => error,
                Err(elapsed) => {
                    is_upstream_silent = true;
                    dial_timeout = MAX_DIAL_TIMEOUT.min(dial_timeout * 2);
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
        let control = self.dial_connection();
        let media = try_join(self.dial_connection(), self.dial_connection());
        let (control, (live, bulk)) = match is_upstream_silent {
            true => (control.await?, media.await?),
            false => try_join(control, media).await?,
        };
        Ok(Connections {
            control: control.0,
            media: MediaConnections {
                live: live.0,
                bulk: bulk.0,
            },
            tasks: JoinSet::from_iter([control.1, live.1, bulk.1]),
        })
    }

    async fn dial_connection(&self) -> Result<(Connection, ConnectionFuture), WireError> {
        let transport = (self.connector)(self.name.clone()).await?;
        let (connection, future) = Connection::perform_handshake(transport).await?;
        Ok((
            connection,
            future
                .map(|result| result.err().map_or(WireError::Closed, WireError::from))
                .boxed(),
        ))
    }
}
