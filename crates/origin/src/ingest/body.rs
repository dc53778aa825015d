//! Reads request bodies within limits of size, time and total memory.

use std::{sync::Arc, time::Duration};

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::Bytes;
use futures::StreamExt;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};

use super::error::IngestError;

/// The bodies of all requests in progress.
const BUDGET_BYTES: usize = 96 << 20;
/// What a request costs before its first byte. It limits the number of requests in progress.
const REQUEST_BYTES: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// While the budget is exhausted, a body that has been arriving for this long is dropped. So slow
/// clients cannot keep the memory from fast ones.
const EVICTION_AGE: Duration = Duration::from_secs(1);
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct UploadBudget(Arc<Semaphore>);

/// A request's body, and its share of the budget.
pub(super) struct UploadBody {
    /// `None` once the body has ended.
    chunks: Option<BodyDataStream>,
    declared_bytes: u64,
    budget: UploadBudget,
    permit: Option<OwnedSemaphorePermit>,
}

impl Default for UploadBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl UploadBudget {
    async fn wait_for_eviction(self) {
        sleep(EVICTION_AGE).await;
        while self.0.available_permits() > 0 {
            sleep(EVICTION_INTERVAL).await;
        }
    }
}

impl UploadBody {
    pub fn new(body: Body, budget: UploadBudget) -> Self {
        Self {
            declared_bytes: body.size_hint().lower(),
            chunks: (!body.is_end_stream()).then(|| body.into_data_stream()),
            budget,
            permit: None,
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

    async fn collect_chunks(&mut self, max_bytes: usize) -> Result<Bytes, IngestError> {
        self.reserve_memory(REQUEST_BYTES).await;
        let mut bytes = Vec::new();
        while let Some(chunks) = &mut self.chunks
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(|error| {
                IngestError::from_invalid_input(format!("the body is incomplete: {error}"))
            })?;
            if bytes.len() + chunk.len() > max_bytes {
                return Err(IngestError::TooLarge { max_bytes });
            }
            self.reserve_memory(chunk.len()).await;
            bytes.extend_from_slice(&chunk);
        }
        self.chunks = None;
        Ok(bytes.into_boxed_slice().into())
    }

    async fn reserve_memory(&mut self, size: usize) {
        let permit = self.budget.0.clone().acquire_many_owned(size as u32).await;
        let permit = permit.expect("the semaphore is never closed");
        match &mut self.permit {
            Some(held) => held.merge(permit),
            None => self.permit = Some(permit),
        }
    }
}

/// Discards the remainder of a refused body. Many clients read the response only after they have
/// sent everything, and would see a connection reset in place of the error.
impl Drop for UploadBody {
    fn drop(&mut self) {
        if let Some(mut chunks) = self.chunks.take() {
            let discard = async move { while let Some(Ok(_)) = chunks.next().await {} };
            tokio::spawn(timeout(DRAIN_TIMEOUT, discard));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;

    use super::*;

    fn create_stalled_body(size: usize, budget: &UploadBudget) -> UploadBody {
        let chunks = stream::iter([std::io::Result::Ok(vec![0; size])]).chain(stream::pending());
        UploadBody::new(Body::from_stream(chunks), budget.clone())
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_upload_is_evicted_when_another_needs_its_memory() {
        let budget = UploadBudget(Arc::new(Semaphore::new(4 * REQUEST_BYTES)));
        let mut stalled = create_stalled_body(2 * REQUEST_BYTES, &budget);
        let stalled = tokio::spawn(async move { stalled.read_bytes(usize::MAX).await });
        sleep(5 * EVICTION_AGE).await;
        assert!(!stalled.is_finished());

        let mut fast = UploadBody::new(Body::from("part"), budget);
        let bytes = timeout(2 * EVICTION_INTERVAL, fast.read_bytes(4)).await;
        assert_eq!(bytes.unwrap().unwrap(), "part");
        assert!(matches!(
            stalled.await.unwrap(),
            Err(IngestError::Overloaded)
        ));
    }

    #[tokio::test(start_paused = true)]
    async fn chunked_body_is_limited_in_size_and_time() {
        let budget = UploadBudget::default();
        let result = create_stalled_body(11, &budget).read_bytes(10).await;
        assert!(matches!(result, Err(IngestError::TooLarge { .. })));
        let result = create_stalled_body(10, &budget).read_bytes(10).await;
        assert!(matches!(result, Err(IngestError::BodyTimeout { .. })));
        assert_eq!(budget.0.available_permits(), BUDGET_BYTES);
    }
}
