//! Receives RTMP. ffmpeg's own listener accepts any stream key.

mod chunks;
mod session;

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
pub(crate) use session::Session;
use session::State;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::timeout,
};

use crate::{
    feed::{Feed, InputSink},
    flv::FlvReader,
    input::Container,
};

/// The limit for a stream key, and for any silence after it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONNECTION_COUNT: usize = 256;

struct Connection {
    socket: TcpStream,
    session: Session,
    buffer: Vec<u8>,
}

/// Returns when the sink has stopped, and each connection has ended its run.
pub(crate) async fn accept_inputs(
    address: SocketAddr,
    stream_key: Option<String>,
    sink: InputSink,
) -> Result<()> {
    let (listener, mut connections) = (TcpListener::bind(address).await?, JoinSet::new());
    tracing::info!("listening on rtmp://{address}");
    while let Some(accepted) = sink.stop.run_until_cancelled(listener.accept()).await {
        let Ok((socket, peer)) = accepted else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if connections.len() >= MAX_CONNECTION_COUNT {
            continue;
        }
        let (session, sink) = (Session::new(stream_key.clone()), sink.clone());
        connections.spawn(async move {
            let buffer = vec![0; 64 << 10];
            match (Connection {
                socket,
                session,
                buffer,
            })
            .receive_media(&sink)
            .await
            {
                Ok(()) => tracing::info!("{peer} has disconnected"),
                Err(error) => tracing::warn!("closed the connection of {peer}: {error:#}"),
            }
        });
    }
    while connections.join_next().await.is_some() {}
    Ok(())
}

impl Connection {
    async fn receive_media(mut self, sink: &InputSink) -> Result<()> {
        let setup = timeout(IDLE_TIMEOUT, self.accept_publisher(sink));
        setup.await.context("it sent no stream key in time")??;
        tracing::info!("{} has connected", self.socket.peer_addr()?);
        let (mut reader, mut feed) = (FlvReader::default(), Feed::new(Container::Flv, sink));
        let mut is_open = Ok(true);
        loop {
            while let Some(message) = self.session.poll_media() {
                let events =
                    reader.read_tag(message.type_id, message.timestamp_ms, message.payload);
                feed.write_events(events).await?;
            }
            if !matches!(is_open, Ok(true)) || self.session.get_state() == State::Finished {
                feed.finish(reader.finish()).await?;
                return is_open.map(drop);
            }
            let result = timeout(IDLE_TIMEOUT, self.exchange_bytes(sink)).await;
            is_open = result
                .with_context(|| format!("it was silent for {IDLE_TIMEOUT:?}"))
                .flatten();
        }
    }

    /// Returns once the sender has asked to publish with the right key.
    async fn accept_publisher(&mut self, sink: &InputSink) -> Result<()> {
        self.socket.set_nodelay(true)?;
        while self.session.get_state() == State::Connecting {
            ensure!(self.exchange_bytes(sink).await?, "it sent no stream key");
        }
        Ok(())
    }

    /// Reads once, and replies. Returns false at the end of the connection, or at a stop.
    async fn exchange_bytes(&mut self, sink: &InputSink) -> Result<bool> {
        let read = sink
            .stop
            .run_until_cancelled(self.socket.read(&mut self.buffer));
        let length = read.await.unwrap_or(Ok(0))?;
        let result = self.session.handle_bytes(&self.buffer[..length]);
        self.socket.write_all(&self.session.take_output()).await?;
        result.map(|()| length > 0)
    }
}

#[cfg(test)]
mod tests;
