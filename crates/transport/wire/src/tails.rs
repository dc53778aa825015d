//! Shares large tails between the feeds that wait for them, and bounds the memory of those in progress.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, WeakShared},
};
use h2::SendStream;
use livetier_timeline::{Epoch, Timeline};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::spawn_blocking,
    time::timeout,
};

use crate::{
    Cursor, FeedMessage, Source, WireError,
    framing::{encode_message, send_bytes},
};

/// The tracks of all tails in progress, about 100 MB. A larger tail is sent alone.
const MAX_TRACK_COUNT: usize = 16_384;
/// A tail with up to this many tracks is no larger than other messages, and waits for no other.
const MAX_SMALL_TRACK_COUNT: usize = 128;
/// A feed ends if it does not accept this much of its tail in [`STALL_TIMEOUT`], since others may be waiting.
const MIN_PROGRESS_BYTES: usize = 32 << 10;
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The streams that a tail loads. `None` stands for all.
pub(crate) type TailScope = Option<BTreeSet<Epoch>>;

type PendingTails = Mutex<HashMap<TailScope, WeakShared<BoxFuture<'static, Option<EncodedTail>>>>>;

pub(crate) struct TailQueue {
    track_permits: Arc<Semaphore>,
    /// Those whose copy has not begun, so a shared tail is never older than a request for it.
    pending_tails: Arc<PendingTails>,
}

#[derive(Clone)]
pub(crate) struct EncodedTail {
    pub(crate) cursor: Cursor,
    message: Bytes,
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl TailQueue {
    pub(crate) fn new() -> Self {
        Self {
            track_permits: Arc::new(Semaphore::new(MAX_TRACK_COUNT)),
            pending_tails: Arc::default(),
        }
    }

    /// Returns a tail that was copied after this call, or `None` if `source` has no timeline.
    pub(crate) async fn create_tail<S: Source>(
        &self,
        source: &Arc<S>,
        scope: TailScope,
    ) -> Option<EncodedTail> {
        let track_count = source.read_timeline(|_, timeline| count_tracks(timeline, &scope))?;
        if track_count <= MAX_SMALL_TRACK_COUNT {
            return encode_tail(&**source, &scope);
        }
        let tail = {
            let mut pending_tails = self.pending_tails.lock();
            pending_tails.retain(|_, tail| tail.upgrade().is_some());
            let pending_tail = pending_tails.get(&scope).and_then(WeakShared::upgrade);
            pending_tail.unwrap_or_else(|| {
                let tail = self.queue_tail(source.clone(), scope.clone(), track_count);
                let tail = tail.shared();
                pending_tails.extend(tail.downgrade().map(|tail| (scope, tail)));
                tail
            })
        };
        tail.await
    }

    fn queue_tail<S: Source>(
        &self,
        source: Arc<S>,
        scope: TailScope,
        track_count: usize,
    ) -> BoxFuture<'static, Option<EncodedTail>> {
        let permit_count = track_count.min(MAX_TRACK_COUNT) as u32;
        let permit = self.track_permits.clone().acquire_many_owned(permit_count);
        let pending_tails = self.pending_tails.clone();
        Box::pin(async move {
            let permit = permit.await.ok()?;
            pending_tails.lock().remove(&scope);
            let create_tail = move || {
                let tail = encode_tail(&*source, &scope)?;
                let _permit = Some(Arc::new(permit));
                Some(EncodedTail { _permit, ..tail })
            };
            spawn_blocking(create_tail).await.ok()?
        })
    }
}

impl EncodedTail {
    pub(crate) async fn send_to(self, stream: &mut SendStream<Bytes>) -> Result<(), WireError> {
        for bytes in self.message.chunks(MIN_PROGRESS_BYTES) {
            // A slice in the buffer of a stalled connection would keep the whole tail in memory.
            let bytes = Bytes::copy_from_slice(bytes);
            let result = timeout(STALL_TIMEOUT, send_bytes(stream, bytes, false)).await;
            result.map_err(std::io::Error::from)??;
        }
        Ok(())
    }
}

pub(crate) fn copy_tail(timeline: &Timeline, scope: &TailScope) -> Box<Timeline> {
    Box::new(timeline.to_partial_tail(|epoch| contains_stream(scope, epoch)))
}

fn encode_tail(source: &impl Source, scope: &TailScope) -> Option<EncodedTail> {
    let (cluster, timeline) =
        source.read_timeline(|cluster, timeline| (cluster, copy_tail(timeline, scope)))?;
    let sequence = timeline.sequence();
    Some(EncodedTail {
        cursor: Cursor { cluster, sequence },
        message: encode_message(&FeedMessage::Tail { cluster, timeline }).ok()?,
        _permit: None,
    })
}

fn count_tracks(timeline: &Timeline, scope: &TailScope) -> usize {
    let streams = (timeline.streams()).filter(|stream| contains_stream(scope, stream.epoch));
    streams.map(|stream| stream.tracks.len()).sum()
}

fn contains_stream(scope: &TailScope, epoch: Epoch) -> bool {
    scope.as_ref().is_none_or(|epochs| epochs.contains(&epoch))
}
