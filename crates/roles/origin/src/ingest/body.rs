//! Reads request bodies within limits of size, time and total memory.

use std::{error::Error, iter::successors, sync::Arc, time::Duration};

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::Bytes;
use futures::StreamExt;
use livetier_node::ServerLimits;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tower_http::timeout::TimeoutError;

use super::error::IngestError;

/// The bodies of all requests in progress.
const BUDGET_BYTES: usize = 96 << 20;
const SMALL_BODY_BYTES: usize = 2 << 20;
/// A larger body, or one of a backlog, must leave this much free for the live parts of other streams.
const LIVE_RESERVE_BYTES: usize = BUDGET_BYTES / 3;
/// The uploads that wait for their turn leave the remainder to those of older streams.
pub(super) const MAX_WAITING_BYTES: usize = BUDGET_BYTES / 2;
/// The newest stream leaves this much of the budget free, and the others less in proportion to their rank.
const SENIORITY_RESERVE_BYTES: usize = BUDGET_BYTES / 4;
/// What a request costs before its first byte. It limits the number of requests in progress.
pub(super) const REQUEST_BYTES: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// A request that finds no memory evicts the bodies that have been arriving for this long. So slow
/// clients cannot keep the memory from fast ones.
const EVICTION_AGE: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct UploadBudget {
    memory: Arc<Semaphore>,
    eviction: Arc<Notify>,
}

/// A request's body, and its share of the budget.
pub(super) struct UploadBody {
    /// `None` once the body has ended.
    chunks: Option<BodyDataStream>,
    declared_bytes: u64,
    /// What this body must leave free.
    min_free_bytes: usize,
    budget: UploadBudget,
    permit: Option<OwnedSemaphorePermit>,
}

impl Default for UploadBudget {
    fn default() -> Self {
        Self {
            memory: Arc::new(Semaphore::new(BUDGET_BYTES)),
            eviction: Arc::default(),
        }
    }
}

impl UploadBudget {
    async fn wait_for_eviction(self) {
        sleep(EVICTION_AGE).await;
        self.eviction.notified().await;
    }
}

impl UploadBody {
    /// `declared_bytes` is the Content-Length, or 0 without one.
    pub fn new(body: Body, declared_bytes: u64, budget: UploadBudget) -> Self {
        Self {
            declared_bytes,
            chunks: (!body.is_end_stream()).then(|| body.into_data_stream()),
            min_free_bytes: 0,
            budget,
            permit: None,
        }
    }

    /// Leaves memory for the `older_share` of the streams that have run for longer than this body's.
    pub fn set_older_share(&mut self, older_share: f64) {
        self.min_free_bytes = (SENIORITY_RESERVE_BYTES as f64 * older_share) as usize;
    }

    /// Leaves more memory free than any live upload must. Fails if a body that has been read does not.
    pub fn mark_as_backlog(&mut self) -> Result<(), IngestError> {
        self.min_free_bytes = LIVE_RESERVE_BYTES;
        match self.budget.memory.available_permits() < LIVE_RESERVE_BYTES {
            true => Err(IngestError::Overloaded),
            false => Ok(()),
        }
    }

    /// Returns the whole body. It counts against the budget until `self` is dropped.
    pub async fn read_bytes(&mut self, max_bytes: usize) -> Result<Bytes, IngestError> {
        if self.declared_bytes > max_bytes as u64 {
            return Err(IngestError::TooLarge { max_bytes });
        }
        let eviction = self.budget.clone().wait_for_eviction();
        tokio::select! {
            biased;
            result = self.collect_chunks(max_bytes) => result,
            () = eviction => Err(IngestError::Overloaded),
            () = sleep(BODY_TIMEOUT) => Err(IngestError::BodyTimeout { timeout_s: BODY_TIMEOUT.as_secs() }),
        }
    }

    /// Reads the remainder in the background, and stores none of it.
    pub fn discard_chunks(&mut self) {
        if let Some(mut chunks) = self.chunks.take() {
            let discard = async move { while let Some(Ok(_)) = chunks.next().await {} };
            tokio::spawn(timeout(DRAIN_TIMEOUT, discard));
        }
    }

    async fn collect_chunks(&mut self, max_bytes: usize) -> Result<Bytes, IngestError> {
        self.reserve_memory(self.declared_bytes as usize)?;
        let mut bytes = Vec::with_capacity(self.declared_bytes as usize);
        while let Some(chunks) = &mut self.chunks
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(convert_body_error)?;
            if bytes.len() + chunk.len() > max_bytes {
                return Err(IngestError::TooLarge { max_bytes });
            }
            self.reserve_memory(bytes.len() + chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        self.chunks = None;
        Ok(bytes.into_boxed_slice().into())
    }

    /// Grows the reservation to cover `body_bytes`. It never waits: a request that waited would
    /// hold a full receive window, which is outside the budget.
    fn reserve_memory(&mut self, body_bytes: usize) -> Result<(), IngestError> {
        let held_bytes = self.permit.as_ref().map_or(0, |held| held.num_permits());
        let added_bytes = (REQUEST_BYTES + body_bytes).saturating_sub(held_bytes);
        let min_free_bytes = match body_bytes > SMALL_BODY_BYTES {
            true => LIVE_RESERVE_BYTES,
            false => self.min_free_bytes,
        };
        let memory = &self.budget.memory;
        let permit = memory
            .clone()
            .try_acquire_many_owned(added_bytes as u32)
            .ok();
        let permit =
            permit.filter(|_| added_bytes == 0 || memory.available_permits() >= min_free_bytes);
        match (permit, &mut self.permit) {
            (Some(permit), Some(held)) => held.merge(permit),
            (Some(permit), None) => self.permit = Some(permit),
            (None, _) => {
                self.budget.eviction.notify_waiters();
                return Err(IngestError::Overloaded);
            }
        }
        Ok(())
    }
}

/// A client may repeat a request after a timeout, so that must not look like invalid input.
fn convert_body_error(error: axum::Error) -> IngestError {
    if successors(error.source(), |&cause| cause.source()).any(|cause| cause.is::<TimeoutError>()) {
        let timeout_s = ServerLimits::default().body_idle_timeout.as_secs();
        return IngestError::BodyIdleTimeout { timeout_s };
    }
    IngestError::from_invalid_input(format!("the body is incomplete: {error}"))
}

/// Discards the remainder of a refused body. Many clients read the response only after they have
/// sent everything, and would see a connection reset in place of the error.
impl Drop for UploadBody {
    fn drop(&mut self) {
        self.discard_chunks();
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;

    use super::*;

    fn create_stalled_body(size: usize, budget: &UploadBudget) -> UploadBody {
        let chunks = stream::iter([std::io::Result::Ok(vec![0; size])]).chain(stream::pending());
        UploadBody::new(Body::from_stream(chunks), 0, budget.clone())
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_uploads_block_no_small_upload_and_are_evicted_by_a_large_one() {
        let (budget, large_bytes) = (UploadBudget::default(), BUDGET_BYTES * 2 / 5);
        let read_body = async |size| {
            UploadBody::new(Body::from(vec![0; size]), size as u64, budget.clone())
                .read_bytes(size)
                .await
        };
        let mut stalled = create_stalled_body(large_bytes, &budget);
        let stalled = tokio::spawn(async move { stalled.read_bytes(usize::MAX).await });
        sleep(5 * EVICTION_AGE).await;
        assert!(read_body(SMALL_BODY_BYTES).await.is_ok() && !stalled.is_finished());

        assert!(matches!(
            read_body(large_bytes).await,
            Err(IngestError::Overloaded)
        ));
        assert!(matches!(
            stalled.await.unwrap(),
            Err(IngestError::Overloaded)
        ));
        assert!(read_body(large_bytes).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn newest_streams_leave_memory_for_older_ones() {
        let (budget, mut bodies) = (UploadBudget::default(), Vec::new());
        for older_share in [1.0, 0.5, 0.0] {
            let previous_count = bodies.len();
            loop {
                let mut body = UploadBody::new(vec![0; 1 << 20].into(), 1 << 20, budget.clone());
                body.set_older_share(older_share);
                if body.read_bytes(usize::MAX).await.is_err() {
                    break;
                }
                bodies.push(body);
            }
            assert!(bodies.len() > previous_count + 10);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn chunked_body_is_limited_in_size_and_time() {
        let budget = UploadBudget::default();
        let result = create_stalled_body(11, &budget).read_bytes(10).await;
        assert!(matches!(result, Err(IngestError::TooLarge { .. })));
        let result = create_stalled_body(10, &budget).read_bytes(10).await;
        assert!(matches!(result, Err(IngestError::BodyTimeout { .. })));
        assert_eq!(budget.memory.available_permits(), BUDGET_BYTES);
    }
}
