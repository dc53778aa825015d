//! A proxy on one directed link. It injects link faults without root, and can tap the link.

mod conditions;
mod frames;
mod pump;
mod tap;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::watch,
    task::{JoinHandle, JoinSet},
    time::{Instant, sleep, sleep_until},
};

use self::{conditions::Conditions, pump::Pump};
pub use self::{
    conditions::{Flow, Impairment, RateLimiter},
    tap::{Keyring, Tap},
};

const SEGMENT_SIZE: u32 = 16 * 1024;
/// Fixed, because the kernel would grow the buffer to megabytes and hide a rate cap from the sender.
const RECEIVE_BUFFER_SIZE: u32 = 64 * 1024;
const LISTEN_BACKLOG: u32 = 4096;

/// A running proxy. Dropping it closes the listener and every connection.
pub struct Link {
    address: SocketAddr,
    conditions: watch::Sender<Conditions>,
    task: JoinHandle<()>,
}

/// What the connections of one link share.
struct Route {
    server_address: SocketAddr,
    conditions: watch::Receiver<Conditions>,
    tap: Option<Tap>,
}

impl Link {
    /// Listens on `listen_address` and forwards to `server_address`, with `base_delay` each way.
    pub fn start(
        listen_address: SocketAddr,
        server_address: SocketAddr,
        base_delay: Duration,
        tap: Option<Tap>,
    ) -> Result<Self> {
        let socket = create_socket(listen_address)?;
        socket.set_reuseaddr(listen_address.port() != 0)?;
        socket
            .bind(listen_address)
            .with_context(|| format!("cannot listen on {listen_address}"))?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let address = listener.local_addr()?;
        let (sender, conditions) = watch::channel(Conditions {
            base_delay,
            ..Default::default()
        });
        let route = Arc::new(Route {
            server_address,
            conditions,
            tap,
        });
        let task = tokio::spawn(route.serve_until_dropped(listener));
        Ok(Self {
            address,
            conditions: sender,
            task,
        })
    }

    /// Closes the listener and every connection, and waits until the tap has recorded them.
    pub async fn stop(self) {
        drop(self.conditions);
        // The task fails only by a panic, which has been printed.
        let _ = self.task.await;
    }

    /// Returns the address that the link's client must dial.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Applies `impairment` to `flow` until [`Self::remove_impairments`] is called for `fault_id`.
    pub fn add_impairment(&self, fault_id: usize, flow: Flow, impairment: Impairment) {
        self.conditions.send_modify(|conditions| {
            conditions.impairments.insert((fault_id, flow), impairment);
        });
    }

    /// Ends the impairments of `fault_id`.
    pub fn remove_impairments(&self, fault_id: usize) {
        self.conditions.send_if_modified(|conditions| {
            let previous_count = conditions.impairments.len();
            conditions
                .impairments
                .retain(|(other_id, _), _| *other_id != fault_id);
            conditions.impairments.len() != previous_count
        });
    }
}

impl Route {
    async fn serve_until_dropped(self: Arc<Self>, listener: TcpListener) {
        let (mut connections, mut conditions) = (JoinSet::new(), self.conditions.clone());
        tokio::select! {
            () = self.accept_connections(listener, &mut connections) => {}
            _ = conditions.wait_for(|_| false) => {}
        }
        connections.shutdown().await;
    }

    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        connections: &mut JoinSet<()>,
    ) {
        loop {
            // During a drop, connections wait in the kernel's backlog, where they cost no descriptor.
            self.wait_until_passing(Flow::ToServer).await;
            self.wait_until_passing(Flow::ToClient).await;
            let Ok((client, _)) = listener.accept().await else {
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            while connections.try_join_next().is_some() {}
            let route = self.clone();
            connections.spawn(async move {
                // An error drops both sockets, which passes it on as a reset.
                tokio::select! {
                    biased;
                    () = route.wait_until(Conditions::is_resetting) => {}
                    _ = route.forward_connection(client) => {}
                }
            });
        }
    }

    async fn forward_connection(&self, mut client: TcpStream) -> io::Result<()> {
        SockRef::from(&client).set_linger(Some(Duration::ZERO))?;
        self.wait_for_round_trip().await;
        let mut server = create_socket(self.server_address)?
            .connect(self.server_address)
            .await?;
        SockRef::from(&server).set_linger(Some(Duration::ZERO))?;
        let Some(tap) = &self.tap else {
            self.forward_streams(&mut client, &mut server, |_, _| {})
                .await?;
            return close_normally([&client, &server]);
        };
        self.wait_for_round_trip().await;
        let (mut client, mut server, observer) = tap.intercept_connection(client, server).await?;
        let observer = Mutex::new(observer);
        let observe = |flow, bytes: &[u8]| observer.lock().handle_bytes(flow, bytes);
        self.forward_streams(&mut client, &mut server, observe)
            .await?;
        close_normally([client.get_ref().0, server.get_ref().0])
    }

    async fn forward_streams(
        &self,
        client: impl AsyncRead + AsyncWrite,
        server: impl AsyncRead + AsyncWrite,
        observe: impl Fn(Flow, &[u8]),
    ) -> io::Result<()> {
        let (client_reader, client_writer) = tokio::io::split(client);
        let (server_reader, server_writer) = tokio::io::split(server);
        tokio::try_join!(
            Pump::new(self, Flow::ToServer, &observe).copy_stream(client_reader, server_writer),
            Pump::new(self, Flow::ToClient, &observe).copy_stream(server_reader, client_writer),
        )?;
        Ok(())
    }

    /// Waits for as long as one step of a handshake takes on the link.
    async fn wait_for_round_trip(&self) {
        for flow in [Flow::ToServer, Flow::ToClient] {
            let delay = self.conditions.borrow().compute_delay(flow);
            sleep_until_if_future(Instant::now() + delay).await;
            self.wait_until_passing(flow).await;
        }
    }

    async fn wait_until_passing(&self, flow: Flow) {
        if self.conditions.borrow().is_dropping(flow) {
            self.wait_until(|conditions| !conditions.is_dropping(flow))
                .await;
        }
    }

    async fn wait_until(&self, predicate: impl FnMut(&Conditions) -> bool) {
        // An error means that the link was dropped, which also aborts this task.
        let _ = self.conditions.clone().wait_for(predicate).await;
    }
}

/// Makes dropping `sockets` deliver their remaining bytes, instead of resetting them.
fn close_normally(sockets: [&TcpStream; 2]) -> io::Result<()> {
    sockets
        .into_iter()
        .try_for_each(|socket| SockRef::from(socket).set_linger(None))
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_nodelay(true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
    // Loopback segments of 64 KiB would fill the small receive buffer and stall the sender.
    SockRef::from(&socket).set_tcp_mss(SEGMENT_SIZE)?;
    Ok(socket)
}

/// Avoids the timer, which would round a deadline that has passed up to the next millisecond.
async fn sleep_until_if_future(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}
