//! Receives RTMP. ffmpeg's own listener accepts any stream key.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use rml_rtmp::{
    handshake::{Handshake, HandshakeProcessResult, PeerType},
    sessions::{ServerSession, ServerSessionConfig, ServerSessionEvent, ServerSessionResult},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinSet,
    time::timeout,
};

use crate::{
    flv::{FlvWriter, TagType},
    input::Input,
};

/// The limit for a stream key, and for any silence after it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONNECTION_COUNT: usize = 256;
/// What a sender may send before its stream key: 3,073 bytes of handshake, and a few commands. It
/// bounds the memory and the nesting of what is parsed.
const MAX_SETUP_BYTES: usize = 6 << 10;

struct Connection {
    socket: TcpStream,
    session: ServerSession,
    events: VecDeque<ServerSessionEvent>,
    buffer: Vec<u8>,
    /// How many more bytes the sender may send.
    remaining_bytes: usize,
}

pub(crate) async fn accept_inputs(
    address: SocketAddr,
    stream_key: Option<String>,
    inputs: mpsc::Sender<Input>,
) -> Result<()> {
    let (listener, mut connections) = (TcpListener::bind(address).await?, JoinSet::new());
    tracing::info!("listening on rtmp://{address}");
    loop {
        let Ok((socket, peer)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if connections.len() >= MAX_CONNECTION_COUNT {
            continue;
        }
        let (stream_key, inputs) = (stream_key.clone(), inputs.clone());
        connections.spawn(async move {
            match receive_media(socket, stream_key, inputs).await {
                Ok(()) => tracing::info!("{peer} has disconnected"),
                Err(error) => tracing::warn!("closed the connection of {peer}: {error:#}"),
            }
        });
    }
}

async fn receive_media(
    socket: TcpStream,
    stream_key: Option<String>,
    inputs: mpsc::Sender<Input>,
) -> Result<()> {
    let setup = timeout(
        IDLE_TIMEOUT,
        Connection::accept_publisher(socket, stream_key),
    );
    let mut connection = setup.await.context("it sent no stream key in time")??;
    tracing::info!("{} has connected", connection.socket.peer_addr()?);
    let mut writer = FlvWriter::start(inputs).await?;
    loop {
        let event = timeout(IDLE_TIMEOUT, connection.read_event()).await;
        let (tag_type, timestamp, data) =
            match event.with_context(|| format!("it was silent for {IDLE_TIMEOUT:?}"))?? {
                Some(ServerSessionEvent::AudioDataReceived {
                    data, timestamp, ..
                }) => (TagType::Audio, timestamp, data),
                Some(ServerSessionEvent::VideoDataReceived {
                    data, timestamp, ..
                }) => (TagType::Video, timestamp, data),
                Some(ServerSessionEvent::PublishStreamFinished { .. }) | None => return Ok(()),
                Some(_) => continue,
            };
        writer.write_tag(tag_type, timestamp.value, data).await?;
    }
}

impl Connection {
    /// Returns once the sender has asked to publish with `expected_key`.
    async fn accept_publisher(socket: TcpStream, expected_key: Option<String>) -> Result<Self> {
        socket.set_nodelay(true)?;
        let (session, greeting) = ServerSession::new(ServerSessionConfig::new())?;
        let mut connection = Self {
            socket,
            session,
            events: VecDeque::new(),
            buffer: vec![0; 64 << 10],
            remaining_bytes: MAX_SETUP_BYTES,
        };
        let early_bytes = connection.complete_handshake().await?;
        connection.handle_results(greeting).await?;
        let results = connection.session.handle_input(&early_bytes)?;
        connection.handle_results(results).await?;
        loop {
            match connection
                .read_event()
                .await?
                .context("it sent no stream key")?
            {
                ServerSessionEvent::ConnectionRequested { request_id, .. } => {
                    let results = connection.session.accept_request(request_id)?;
                    connection.handle_results(results).await?;
                }
                ServerSessionEvent::PublishStreamRequested {
                    request_id,
                    stream_key,
                    ..
                } => {
                    let is_equal = |key: String| {
                        verify_slices_are_equal(key.as_bytes(), stream_key.as_bytes()).is_ok()
                    };
                    let (is_valid, session) =
                        (expected_key.is_none_or(is_equal), &mut connection.session);
                    let results = match is_valid {
                        true => session.accept_request(request_id),
                        false => session.reject_request(
                            request_id,
                            "NetStream.Publish.BadName",
                            "Wrong stream key",
                        ),
                    };
                    connection.handle_results(results?).await?;
                    ensure!(is_valid, "its stream key differs from --stream-key");
                    connection.remaining_bytes = usize::MAX;
                    return Ok(connection);
                }
                ServerSessionEvent::PlayStreamRequested { .. } => {
                    bail!("it asked to play, not to publish")
                }
                _ => {}
            }
        }
    }

    /// Returns the bytes that followed the handshake.
    async fn complete_handshake(&mut self) -> Result<Vec<u8>> {
        let mut handshake = Handshake::new(PeerType::Server);
        loop {
            let length = self.read_bytes().await?;
            ensure!(length > 0, "it ended during the handshake");
            let result = handshake.process_bytes(&self.buffer[..length]);
            match result.context("it does not speak RTMP without TLS")? {
                HandshakeProcessResult::InProgress { response_bytes } => {
                    self.socket.write_all(&response_bytes).await?;
                }
                HandshakeProcessResult::Completed {
                    response_bytes,
                    remaining_bytes,
                } => {
                    self.socket.write_all(&response_bytes).await?;
                    return Ok(remaining_bytes);
                }
            }
        }
    }

    /// Returns `None` at the end of the connection.
    async fn read_event(&mut self) -> Result<Option<ServerSessionEvent>> {
        while self.events.is_empty() {
            let length = self.read_bytes().await?;
            if length == 0 {
                break;
            }
            let results = self.session.handle_input(&self.buffer[..length])?;
            self.handle_results(results).await?;
        }
        Ok(self.events.pop_front())
    }

    async fn read_bytes(&mut self) -> Result<usize> {
        let limit = self.remaining_bytes.min(self.buffer.len());
        ensure!(
            limit > 0,
            "it sent {MAX_SETUP_BYTES} bytes without a stream key"
        );
        let length = self.socket.read(&mut self.buffer[..limit]).await?;
        self.remaining_bytes -= length;
        Ok(length)
    }

    async fn handle_results(&mut self, results: Vec<ServerSessionResult>) -> Result<()> {
        for result in results {
            match result {
                ServerSessionResult::OutboundResponse(packet) => {
                    self.socket.write_all(&packet.bytes).await?
                }
                ServerSessionResult::RaisedEvent(event) => self.events.push_back(event),
                ServerSessionResult::UnhandleableMessageReceived(_) => {}
            }
        }
        Ok(())
    }
}
