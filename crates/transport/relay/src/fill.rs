//! One part's bytes, shared by all of its readers while they arrive.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{Arc, atomic::AtomicBool},
    task::{Context, Poll, Waker},
    time::Instant,
};

use append_only_bytes::{AppendOnlyBytes, BytesSlice};
use bytes::Bytes;
use futures::Stream;
use livetier_timeline::{Checksum, PartKey};
use livetier_wire::PartHeader;
use parking_lot::Mutex;
use slab::Slab;

use crate::memory::Allocation;

/// A cache fill. It belongs to the cache, so no reader can delay or cancel it for the others.
#[derive(Debug)]
pub struct Fill {
    key: PartKey,
    inner: Mutex<Inner>,
    pub(crate) allocation: Arc<Allocation>,
}

/// Reads a [`Fill`] from byte 0 at its own pace. It works with any [`Waker`], on any thread.
#[derive(Debug)]
pub struct FillReader {
    fill: Arc<Fill>,
    offset: usize,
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
    /// All chunks and the complete part are slices of one buffer.
    Streaming {
        buffer: Option<AppendOnlyBytes>,
        /// It never includes the last byte.
        readable: Bytes,
    },
    /// Length and checksum matched. Only this state ends a reader normally.
    Complete(Bytes),
    Aborted(FillError),
}

/// The owner of a part's bytes, which keeps their allocation counted.
struct ResidentPart<T> {
    bytes: T,
    _allocation: Arc<Allocation>,
}

struct BufferSlice(BytesSlice);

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
            State::Streaming {
                readable: bytes, ..
            }
            | State::Complete(bytes) => bytes.len(),
            State::Aborted(_) => 0,
        }
    }

    /// Returns the flag that is set once its readers must drop the part's bytes. See
    /// [`crate::Shared::revoke_evicted_parts`].
    pub fn get_revocation_flag(&self) -> Arc<AtomicBool> {
        self.allocation.is_revoked.clone()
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

    pub(crate) fn new(key: PartKey, allocation: Arc<Allocation>) -> Arc<Self> {
        let state = State::Streaming {
            buffer: None,
            readable: Bytes::new(),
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
            allocation,
        })
    }

    /// Appends `chunk`. The chunk that reaches `header.length` becomes readable only if the
    /// checksum matches.
    pub(crate) fn append_chunk(&self, header: PartHeader, chunk: Bytes) {
        let mut inner = self.inner.lock();
        inner.header = Some(header);
        let State::Streaming { buffer, readable } = &mut inner.state else {
            return;
        };
        let length = header.length as usize;
        let buffer = buffer.get_or_insert_with(|| {
            self.allocation.set_length(header.length);
            AppendOnlyBytes::with_capacity(length)
        });
        // The copy releases the receive buffer of which the chunk is a slice.
        buffer.push_slice(&chunk);
        let bytes = self.count_as_resident(BufferSlice(buffer.slice(..)));
        if bytes.len() < length {
            *readable = bytes;
            drop(inner);
            return self.wake_readers();
        }
        drop(inner);
        let is_valid = bytes.len() == length && Checksum::compute(&bytes) == header.checksum;
        self.finish(match is_valid {
            true => Ok((header, bytes)),
            false => Err(FillError::Corrupt),
        });
    }

    /// Ends the fill with bytes that are already verified, or with an error.
    pub(crate) fn set_result(&self, result: Result<(PartHeader, Bytes), FillError>) {
        self.finish(result.map(|(header, bytes)| {
            self.allocation.set_length(header.length);
            (header, self.count_as_resident(bytes))
        }));
    }

    fn finish(&self, result: Result<(PartHeader, Bytes), FillError>) {
        let mut inner = self.inner.lock();
        match result {
            _ if !matches!(inner.state, State::Streaming { .. }) => return,
            Ok((header, bytes)) => {
                (inner.header, inner.state) = (Some(header), State::Complete(bytes))
            }
            Err(error) => inner.state = State::Aborted(error),
        }
        drop(inner);
        self.wake_readers();
    }

    fn count_as_resident(&self, bytes: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        Bytes::from_owner(ResidentPart {
            bytes,
            _allocation: self.allocation.clone(),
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
            State::Streaming { readable, .. } if self.offset < readable.len() => {
                readable.slice(self.offset..)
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
        Poll::Ready(Ok((!chunk.is_empty()).then_some(chunk)))
    }
}

impl Stream for FillReader {
    type Item = Result<Bytes, FillError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_chunk(context.waker()).map(Result::transpose)
    }
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for ResidentPart<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

impl AsRef<[u8]> for BufferSlice {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for FillReader {
    fn drop(&mut self) {
        if let Some(slot) = self.waker_slot {
            let _waker = self.fill.inner.lock().wakers.remove(slot);
        }
    }
}
