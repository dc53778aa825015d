//! The listener of an origin or a shield.

use std::{sync::Arc, time::Duration};

use h2::{Ping, PingPong};
use livetier_node::{Role, tls::NodeTls};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Batcher, Caller, CallerRole, Source, Tier, WireError, load::LoadRegistry, session::Session,
};

/// Enough for two held fetches on each of 64 tracks of 1,024 streams.
pub(crate) const MAX_STREAMS: usize = 200_000;
const SEND_BUFFER_BYTES: usize = 256 << 10;
/// Keeps the queue of a slow link in this process, where admission control measures it.
#[cfg(target_os = "linux")]
const UNSENT_SOCKET_BYTES: u32 = 128 << 10;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves one [`Source`] to the next tier.
pub struct Server<S> {
    pub(crate) source: Arc<S>,
    pub(crate) loads: Mutex<LoadRegistry>,
    pub(crate) shutdown: CancellationToken,
}

impl<S: Source> Server<S> {
    /// Once `shutdown` is cancelled, feeds and probes end and waiting fetches get 503, so that
    /// callers move at once. Transfers in progress continue.
    pub fn new(source: Arc<S>, shutdown: CancellationToken) -> Arc<Self> {
        Arc::new(Self {
            source,
            loads: Mutex::default(),
            shutdown,
        })
    }

    /// Serves `listener` with mutual TLS until shutdown, then gives transfers 2 s to finish.
    pub async fn serve_listener(self: Arc<Self>, listener: TcpListener, tls: NodeTls) {
        let connections = TaskTracker::new();
        while let Some(accepted) = self.shutdown.run_until_cancelled(listener.accept()).await {
            match accepted {
                Ok((socket, address)) => {
                    let (server, tls) = (self.clone(), tls.clone());
                    connections.spawn(async move {
                        if let Err(error) = server.serve_socket(socket, &tls).await {
                            tracing::debug!(%address, %error, "downstream connection ended");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "accept failed on the internal listener");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
        drop(listener);
        connections.close();
        let _ = timeout(DRAIN_TIMEOUT, connections.wait()).await;
    }

    /// Serves one connection on which `caller` is already authenticated.
    pub async fn serve_connection(
        self: Arc<Self>,
        transport: impl AsyncRead + AsyncWrite + Unpin,
        caller: Caller,
    ) -> Result<(), WireError> {
        let mut connection = h2::server::Builder::new()
            .max_concurrent_streams(MAX_STREAMS as u32)
            // After a pause, the socket holds many requests that were cancelled meanwhile.
            .max_pending_accept_reset_streams(MAX_STREAMS)
            .max_header_list_size(4 << 10)
            .max_send_buffer_size(SEND_BUFFER_BYTES)
            .handshake(transport)
            .await?;
        let pings = start_ping_batcher(connection.ping_pong().ok_or(WireError::Closed)?);
        let session = Arc::new(Session {
            server: self,
            caller,
            pings,
        });
        let requests = async {
            while let Some((request, responder)) = connection.accept().await.transpose()? {
                let session = session.clone();
                tokio::spawn(async move { session.handle_request(request, responder).await });
            }
            Ok(())
        };
        tokio::select! {
            result = requests => result,
            () = wait_for_ping_failure(&session.pings) => Err(WireError::Closed),
        }
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: TcpStream,
        tls: &NodeTls,
    ) -> Result<(), WireError> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_SOCKET_BYTES)?;
        let allowed_roles: &[Role] = match S::TIER {
            Tier::Origin => &[Role::Shield],
            Tier::Shield => &[Role::Shield, Role::Edge],
        };
        let (transport, identity) = tls.accept_peer(socket, allowed_roles).await?;
        let role = if identity.role == Role::Shield {
            CallerRole::Shield
        } else {
            CallerRole::Edge
        };
        self.serve_connection(
            transport,
            Caller {
                name: identity.name.into(),
                role,
            },
        )
        .await
    }
}

fn start_ping_batcher(ping_pong: PingPong) -> Batcher<Option<Duration>> {
    let state = Arc::new(tokio::sync::Mutex::new((ping_pong, Duration::MAX)));
    Batcher::new(KEEPALIVE_INTERVAL, move || {
        let state = state.clone();
        async move {
            let (ping_pong, min_round_trip) = &mut *state.lock().await;
            let sent_at = Instant::now();
            ping_pong.ping(Ping::opaque()).await.ok()?;
            *min_round_trip = sent_at.elapsed().min(*min_round_trip);
            Some(*min_round_trip)
        }
    })
}

async fn wait_for_ping_failure(pings: &Batcher<Option<Duration>>) {
    while let Ok(Some(Some(_))) = timeout(KEEPALIVE_INTERVAL, pings.join_next_run()).await {
        sleep(KEEPALIVE_INTERVAL).await;
    }
}
