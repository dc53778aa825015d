//! QUIC as the byte stream under HTTP/2, for the live parts on a path that loses packets.
//!
//! TCP costs less CPU time, so a caller changes only after the server has reported loss. A server
//! listens on the UDP port with the number of its TCP port. `journal/packet-loss.md` compares the two.

mod duplication;
mod rate;

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use livetier_node::{
    Role,
    tls::{Identity, NodeTls},
};
use quinn::{
    AckFrequencyConfig, AsyncUdpSocket, ClientConfig, Connection, Endpoint, EndpointConfig,
    Incoming, RecvStream, Runtime, SendStream, ServerConfig, TokioRuntime, TransportConfig, VarInt,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
    rustls::{client::Resumption, pki_types::CertificateDer},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use self::{
    duplication::{DuplicateBytes, DuplicatingSocket},
    rate::RateControllerFactory,
};
use crate::server::UNSENT_SOCKET_BYTES;

const APPLICATION_PROTOCOL: &[u8] = b"livetier";
/// The server's pings reveal the loss of a last packet or retransmission without a timeout.
const PING_INTERVAL: Duration = Duration::from_millis(25);
/// 800 Mbit/s at a round trip of 160 ms.
const RECEIVE_WINDOW_BYTES: u32 = 16 << 20;
/// The kernel limits it to `net.core.rmem_max` or `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// A lost packet of the handshake is sent again after three times this.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A gap is acknowledged at once, and otherwise this many packets together.
const PACKETS_PER_ACKNOWLEDGEMENT: u32 = 10;
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(5);

/// The only stream of a QUIC connection.
pub struct QuicTransport {
    connection: Connection,
    sender: SendStream,
    receiver: RecvStream,
}

/// The UDP port of a server. Clones share it.
#[derive(Clone)]
pub(crate) struct QuicListener {
    endpoint: Endpoint,
    socket: Arc<DuplicatingSocket>,
}

impl QuicTransport {
    /// Connects from a new socket. It fails unless the server at `address` is `peer`.
    pub async fn connect_peer(
        address: SocketAddr,
        tls: &NodeTls,
        peer: &Identity,
    ) -> io::Result<Self> {
        let mut crypto = tls.copy_client_config();
        crypto.alpn_protocols = vec![APPLICATION_PROTOCOL.into()];
        crypto.resumption = Resumption::disabled();
        let crypto = QuicClientConfig::try_from(crypto).map_err(io::Error::other)?;
        let mut config = ClientConfig::new(Arc::new(crypto));
        config.transport_config(build_transport_config(DuplicateBytes::default()).into());
        let local_address = match address {
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        };
        let connecting = create_endpoint(bind_socket(local_address)?, None)?.connect_with(
            config,
            address,
            &peer.to_dns_name(),
        );
        let connection = connecting.map_err(io::Error::other)?.await?;
        let (mut sender, receiver) = connection.open_bi().await?;
        tls.send_member_name(&mut sender).await?;
        Ok(Self {
            connection,
            sender,
            receiver,
        })
    }

    /// Returns a handle that keeps the connection open, so that it can still deliver its last bytes.
    pub(crate) fn clone_connection(&self) -> Connection {
        self.connection.clone()
    }
}

impl QuicListener {
    pub(crate) fn bind(address: SocketAddr, tls: &NodeTls) -> io::Result<Self> {
        let socket = DuplicatingSocket::new(bind_socket(address)?);
        let config = build_server_config(tls, DuplicateBytes::default())?;
        let endpoint = create_endpoint(socket.clone(), Some(config))?;
        Ok(Self { endpoint, socket })
    }

    /// Returns the next client that has proved its address, as in TCP, before it costs a handshake.
    pub(crate) async fn wait_for_client(&self) -> Option<Incoming> {
        loop {
            match self.endpoint.accept().await? {
                incoming if incoming.remote_address_validated() => return Some(incoming),
                incoming => drop(incoming.retry()),
            }
        }
    }

    /// Completes the handshake of `incoming`, with the checks of [`NodeTls::accept_peer`].
    pub(crate) async fn accept_peer(
        &self,
        incoming: Incoming,
        tls: &NodeTls,
        allowed_roles: &[Role],
    ) -> io::Result<(QuicTransport, Identity)> {
        let duplicate_bytes = self.socket.register_client(incoming.remote_address());
        let connecting = incoming.accept_with(build_server_config(tls, duplicate_bytes)?.into())?;
        tls.limit_handshake(async {
            let connection = connecting.await?;
            let chain = connection.peer_identity();
            let chain = chain.and_then(|chain| chain.downcast::<Vec<CertificateDer>>().ok());
            let certified = tls.authorize_peer(&chain.unwrap_or_default(), allowed_roles)?;
            let (sender, mut receiver) = connection.accept_bi().await?;
            let identity = tls.read_member_name(certified, &mut receiver).await?;
            let transport = QuicTransport {
                connection,
                sender,
                receiver,
            };
            Ok((transport, identity))
        })
        .await
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
    let socket = UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    TokioRuntime.wrap_udp_socket(socket)
}

fn create_endpoint(
    socket: Arc<dyn AsyncUdpSocket>,
    config: Option<ServerConfig>,
) -> io::Result<Endpoint> {
    Endpoint::new_with_abstract_socket(
        EndpointConfig::default(),
        config,
        socket,
        Arc::new(TokioRuntime),
    )
}

fn build_server_config(tls: &NodeTls, duplicate_bytes: DuplicateBytes) -> io::Result<ServerConfig> {
    let mut crypto = tls.copy_server_config();
    crypto.alpn_protocols = vec![APPLICATION_PROTOCOL.into()];
    crypto.send_tls13_tickets = 0;
    let crypto = QuicServerConfig::try_from(crypto).map_err(io::Error::other)?;
    let mut transport = build_transport_config(duplicate_bytes);
    transport
        .max_concurrent_bidi_streams(VarInt::from_u32(1))
        .keep_alive_interval(Some(PING_INTERVAL));
    let mut config = ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(transport.into());
    Ok(config)
}

fn build_transport_config(duplicate_bytes: DuplicateBytes) -> TransportConfig {
    let mut acknowledgements = AckFrequencyConfig::default();
    acknowledgements
        .ack_eliciting_threshold((PACKETS_PER_ACKNOWLEDGEMENT - 1).into())
        .max_ack_delay(Some(MAX_ACKNOWLEDGEMENT_DELAY));
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .datagram_receive_buffer_size(None)
        .stream_receive_window(RECEIVE_WINDOW_BYTES.into())
        .initial_rtt(INITIAL_ROUND_TRIP)
        .ack_frequency_config(Some(acknowledgements))
        .congestion_controller_factory(Arc::new(RateControllerFactory(duplicate_bytes)));
    config
}

impl AsyncRead for QuicTransport {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        AsyncRead::poll_read(Pin::new(&mut self.receiver), context, buffer)
    }
}

impl AsyncWrite for QuicTransport {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        // The rest stays in HTTP/2, where responses take turns and can be cancelled.
        let window_bytes = self.connection.stats().path.cwnd + u64::from(UNSENT_SOCKET_BYTES);
        self.connection.set_send_window(window_bytes);
        AsyncWrite::poll_write(Pin::new(&mut self.sender), context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.sender).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.sender).poll_shutdown(context)
    }
}
