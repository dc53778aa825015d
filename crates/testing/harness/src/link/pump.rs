//! Copies one direction of a connection under the link's conditions.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io::{self, IoSlice},
    task::Poll,
};

use bytes::{BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Semaphore,
    task::coop::unconstrained,
    time::Instant,
};

use super::{Flow, Route, sleep_until_if_future};

/// The largest TLS record. The read buffer is replaced when it has less room.
const MIN_READ_SIZE: usize = 16 * 1024;
const READ_BUFFER_SIZE: usize = 64 * 1024;
/// The most bytes in flight, like a TCP window.
const WINDOW_SIZE: usize = 8 * 1024 * 1024;
/// Chunks that are due share a write until it has this size.
const WRITE_SIZE: usize = 64 * 1024;

/// One direction of a connection.
pub(super) struct Pump<'a, O> {
    route: &'a Route,
    flow: Flow,
    /// Sees the bytes at the server's end of the link, and an empty slice when their sender closes.
    observe: &'a O,
    window: Semaphore,
    /// Chunks with their arrival times. An empty chunk is the end of the stream.
    in_flight: Mutex<VecDeque<(Instant, io::Result<Bytes>)>>,
}

impl<'a, O: Fn(Flow, &[u8])> Pump<'a, O> {
    pub fn new(route: &'a Route, flow: Flow, observe: &'a O) -> Self {
        Self {
            route,
            flow,
            observe,
            window: Semaphore::new(WINDOW_SIZE),
            in_flight: Mutex::default(),
        }
    }

    /// Copies `reader` to `writer`, until the end of the stream or an error has crossed the link.
    pub async fn copy_stream(
        self,
        reader: impl AsyncRead + Unpin,
        writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        // Delivery is polled after each poll of reception, whatever is left of the task's budget. A
        // channel would wake the task again, and with it another thread of the runtime.
        tokio::try_join!(biased; self.receive_chunks(reader), unconstrained(self.deliver_chunks(writer))).map(drop)
    }

    async fn receive_chunks(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut buffer = BytesMut::new();
        loop {
            let chunk = self.read_chunk(&mut reader, &mut buffer).await;
            let bytes = chunk.as_deref().unwrap_or_default();
            if self.flow == Flow::ToClient {
                (self.observe)(self.flow, bytes);
            }
            let length = bytes.len();
            let permit = self.window.acquire_many(length as u32).await;
            permit.map_err(io::Error::other)?.forget();
            let delay = self.route.conditions.borrow().compute_delay(self.flow);
            self.in_flight
                .lock()
                .push_back((Instant::now() + delay, chunk));
            if length == 0 {
                return Ok(());
            }
        }
    }

    /// Reads no faster than the rate caps allow.
    async fn read_chunk(
        &self,
        mut reader: impl AsyncRead + Unpin,
        buffer: &mut BytesMut,
    ) -> io::Result<Bytes> {
        self.route.wait_until_passing(self.flow).await;
        let limiters = self.route.conditions.borrow().list_limiters(self.flow);
        let quanta = limiters
            .iter()
            .map(|limiter| limiter.compute_quantum().min(MIN_READ_SIZE));
        let size = quanta.fold(READ_BUFFER_SIZE, usize::min);
        if buffer.capacity() < MIN_READ_SIZE {
            buffer.reserve(READ_BUFFER_SIZE);
        }
        let length = reader.read_buf(&mut buffer.limit(size)).await?;
        for limiter in limiters {
            sleep_until_if_future(limiter.reserve_bytes(length)).await;
        }
        Ok(buffer.split().freeze())
    }

    async fn deliver_chunks(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        loop {
            let (arrival, chunk) = poll_fn(|_| {
                self.in_flight
                    .lock()
                    .pop_front()
                    .map_or(Poll::Pending, Poll::Ready)
            })
            .await;
            sleep_until_if_future(arrival).await;
            self.route.wait_until_passing(self.flow).await;
            self.observe_arrival(chunk.as_deref().unwrap_or_default());
            let bytes = chunk?;
            if bytes.is_empty() {
                return writer.shutdown().await;
            }
            let batch = self.collect_due_chunks(bytes);
            write_chunks(&mut writer, &batch).await?;
            self.window.add_permits(batch.iter().map(Bytes::len).sum());
        }
    }

    fn collect_due_chunks(&self, first: Bytes) -> Vec<Bytes> {
        let (now, mut length, mut batch) = (Instant::now(), first.len(), vec![first]);
        let is_due = |(arrival, chunk): &mut (Instant, io::Result<Bytes>)| {
            *arrival <= now && chunk.as_ref().is_ok_and(|bytes| !bytes.is_empty())
        };
        let mut in_flight = self.in_flight.lock();
        while length < WRITE_SIZE
            && let Some((_, Ok(bytes))) = in_flight.pop_front_if(is_due)
        {
            self.observe_arrival(&bytes);
            length += bytes.len();
            batch.push(bytes);
        }
        batch
    }

    fn observe_arrival(&self, bytes: &[u8]) {
        if self.flow == Flow::ToServer {
            (self.observe)(self.flow, bytes);
        }
    }
}

async fn write_chunks(mut writer: impl AsyncWrite + Unpin, chunks: &[Bytes]) -> io::Result<()> {
    let mut slices: Vec<_> = chunks.iter().map(|bytes| IoSlice::new(bytes)).collect();
    let mut slices = &mut slices[..];
    while !slices.is_empty() {
        match writer.write_vectored(slices).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            length => IoSlice::advance_slices(&mut slices, length),
        }
    }
    writer.flush().await
}
