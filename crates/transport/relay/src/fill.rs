//! One part's bytes, shared by all of its readers while they arrive.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Instant,
};

use bytes::Bytes;
use futures::Stream;
use livetier_timeline::{Checksum, PartKey};
use livetier_wire::PartHeader;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use slab::Slab;

/// A cache fill. It belongs to the cache, so no reader can delay or cancel it for the others.
#[derive(Debug)]
pub struct Fill {
    key: PartKey,
    inner: Mutex<Inner>,
    resident_bytes: Gauge,
}

/// Reads a [`Fill`] from byte 0 at its own pace. It works with any [`Waker`], on any thread.
#[derive(Debug)]
pub struct FillReader {
    fill: Arc<Fill>,
    offset: usize,
    chunk_index: usize,
    waker_slot: Option<usize>,
}

/// The reason for which a fill ended without the part. A response that has begun must be reset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FillError {
    #[error("the part has left the window, or its stream was deleted or ended before it")]
    Gone,
    #[error("no upstream supplied the part")]
    Unavailable,
    #[error("the received bytes do not match the part's length and checksum")]
    Corrupt,
}

#[derive(Debug)]
struct Inner {
    header: Option<PartHeader>,
    is_waiting_for_peers: bool,
    /// When the last reader with a timeout gives up waiting for the first byte.
    start_deadline: Option<Instant>,
    state: State,
    wakers: Slab<Option<Waker>>,
}

#[derive(Debug)]
enum State {
    /// The chunks never include the last byte.
    Streaming {
        chunks: Vec<Bytes>,
        byte_count: usize,
    },
    /// Length and checksum matched. Only this state ends a reader normally.
    Complete(Bytes),
    Aborted(FillError),
}

/// A complete part or a streamed chunk, which counts in `resident_bytes` until its last slice is dropped.
struct ResidentPart {
    bytes: Bytes,
    resident_bytes: Gauge,
}

impl Fill {
    /// The part that this fill holds.
    pub fn key(&self) -> PartKey {
        self.key
    }

    /// The length and the checksum, once the first bytes have arrived.
    pub fn get_header(&self) -> Option<PartHeader> {
        self.inner.lock().header
    }

    /// The whole verified part or the failure; `None` while the fill is in progress.
    pub fn get_result(&self) -> Option<Result<Bytes, FillError>> {
        match &self.inner.lock().state {
            State::Streaming { .. } => None,
            State::Complete(bytes) => Some(Ok(bytes.clone())),
            State::Aborted(error) => Some(Err(*error)),
        }
    }

    /// Returns a copy of the joined bytes of `fills`, if all are complete.
    pub fn join_complete_fills(fills: &[Arc<Self>], length: usize) -> Option<Bytes> {
        let mut joined = Vec::with_capacity(length);
        for fill in fills {
            let State::Complete(bytes) = &fill.inner.lock().state else {
                return None;
            };
            joined.extend_from_slice(bytes);
        }
        Some(joined.into())
    }

    /// The bytes that can be read so far.
    pub fn count_bytes(&self) -> usize {
        match &self.inner.lock().state {
            State::Streaming { byte_count, .. } => *byte_count,
            State::Complete(bytes) => bytes.len(),
            State::Aborted(_) => 0,
        }
    }

    /// Whether this shield has lost the part, has asked only peers for it, and has no byte yet.
    pub fn is_waiting_for_peers(&self) -> bool {
        let inner = self.inner.lock();
        inner.is_waiting_for_peers && inner.header.is_none()
    }

    pub(crate) fn set_waiting_for_peers(&self, is_waiting: bool) {
        self.inner.lock().is_waiting_for_peers = is_waiting;
    }

    pub(crate) fn get_start_deadline(&self) -> Option<Instant> {
        self.inner.lock().start_deadline
    }

    pub(crate) fn extend_start_deadline(&self, deadline: Instant) {
        let mut inner = self.inner.lock();
        inner.start_deadline = inner.start_deadline.max(Some(deadline));
    }

    /// Creates a reader at byte 0.
    pub fn create_reader(self: &Arc<Self>) -> FillReader {
        FillReader {
            fill: self.clone(),
            offset: 0,
            chunk_index: 0,
            waker_slot: None,
        }
    }

    /// Waits for the end of the fill.
    pub async fn wait_for_result(self: &Arc<Self>) -> Result<Bytes, FillError> {
        let mut reader = self.create_reader();
        loop {
            if let Some(result) = self.get_result() {
                return result;
            }
            reader.read_chunk().await?;
        }
    }

    pub(crate) fn new(key: PartKey, resident_bytes: Gauge) -> Arc<Self> {
        let state = State::Streaming {
            chunks: Vec::new(),
            byte_count: 0,
        };
        let inner = Mutex::new(Inner {
            header: None,
            is_waiting_for_peers: false,
            start_deadline: None,
            state,
            wakers: Slab::new(),
        });
        Arc::new(Self {
            key,
            inner,
            resident_bytes,
        })
    }

    /// Appends `chunk`. The chunk that reaches `header.length` becomes readable only if the
    /// checksum matches.
    pub(crate) fn append_chunk(&self, header: PartHeader, chunk: Bytes) {
        let mut inner = self.inner.lock();
        inner.header = Some(header);
        let State::Streaming { chunks, byte_count } = &mut inner.state else {
            return;
        };
        if *byte_count + chunk.len() < header.length as usize {
            *byte_count += chunk.len();
            // Responses may keep the chunk after the fill has copied it.
            chunks.push(self.count_as_resident(chunk));
            drop(inner);
            return self.wake_readers();
        }
        let (chunks, mut bytes) = (
            chunks.clone(),
            Vec::with_capacity(*byte_count + chunk.len()),
        );
        drop(inner);
        // The copy also releases the receive buffers of which the chunks are slices.
        for chunk in chunks.iter().chain([&chunk]) {
            bytes.extend_from_slice(chunk);
        }
        let bytes = Bytes::from(bytes);
        let is_valid =
            bytes.len() == header.length as usize && Checksum::compute(&bytes) == header.checksum;
        self.set_result(if is_valid {
            Ok((header, bytes))
        } else {
            Err(FillError::Corrupt)
        });
    }

    /// Ends the fill with bytes that are already verified, or with an error.
    pub(crate) fn set_result(&self, result: Result<(PartHeader, Bytes), FillError>) {
        let mut inner = self.inner.lock();
        match result {
            _ if !matches!(inner.state, State::Streaming { .. }) => return,
            Ok((header, bytes)) => {
                let bytes = self.count_as_resident(bytes);
                (inner.header, inner.state) = (Some(header), State::Complete(bytes))
            }
            Err(error) => inner.state = State::Aborted(error),
        }
        drop(inner);
        self.wake_readers();
    }

    fn count_as_resident(&self, bytes: Bytes) -> Bytes {
        self.resident_bytes.inc_by(bytes.len() as i64);
        Bytes::from_owner(ResidentPart {
            bytes,
            resident_bytes: self.resident_bytes.clone(),
        })
    }

    fn wake_readers(&self) {
        let wakers: Vec<_> = self
            .inner
            .lock()
            .wakers
            .iter_mut()
            .filter_map(|(_, waker)| waker.take())
            .collect();
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl FillReader {
    /// Returns the next non-empty chunk, or `None` after the last byte of a verified part.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, FillError> {
        poll_fn(|context| self.poll_chunk(context.waker())).await
    }

    /// Like [`Self::read_chunk`]. After `Pending`, `waker` is woken once, at the next change.
    pub fn poll_chunk(&mut self, waker: &Waker) -> Poll<Result<Option<Bytes>, FillError>> {
        let mut inner = self.fill.inner.lock();
        let chunk = match &inner.state {
            State::Aborted(error) => return Poll::Ready(Err(*error)),
            State::Complete(bytes) => bytes.slice(self.offset..),
            State::Streaming { chunks, .. } if self.chunk_index < chunks.len() => {
                chunks[self.chunk_index].clone()
            }
            State::Streaming { .. } => {
                let slot = *self
                    .waker_slot
                    .get_or_insert_with(|| inner.wakers.insert(None));
                inner.wakers[slot] = Some(waker.clone());
                return Poll::Pending;
            }
        };
        self.offset += chunk.len();
        self.chunk_index += 1;
        Poll::Ready(Ok((!chunk.is_empty()).then_some(chunk)))
    }
}

impl Stream for FillReader {
    type Item = Result<Bytes, FillError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_chunk(context.waker()).map(Result::transpose)
    }
}

impl AsRef<[u8]> for ResidentPart {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ResidentPart {
    fn drop(&mut self) {
        self.resident_bytes.dec_by(self.bytes.len() as i64);
    }
}

impl Drop for FillReader {
    fn drop(&mut self) {
        if let Some(slot) = self.waker_slot {
            let _waker = self.fill.inner.lock().wakers.remove(slot);
        }
    }
}
