//! Shares `gateway.buffer_limit_mib` among the streams.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::health::{Failure, FailureReason};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_ATTEMPTS: u32 = 100;

/// One stream's access to the buffer limit. It gets more only while it holds less than is free, so
/// it cannot take the memory that other streams need.
#[derive(Clone)]
pub(crate) struct BufferShare {
    /// One permit per byte, for all streams.
    permits: Arc<Semaphore>,
    own_bytes: Arc<AtomicUsize>,
}

/// Covers received bytes that are in memory.
pub(crate) struct BufferPermit {
    share: BufferShare,
    permit: Option<OwnedSemaphorePermit>,
}

struct CoveredBytes {
    bytes: Bytes,
    _permits: Vec<Arc<BufferPermit>>,
}

impl BufferShare {
    pub fn new(permits: Arc<Semaphore>) -> Self {
        Self {
            permits,
            own_bytes: Arc::default(),
        }
    }

    pub fn create_permit(&self) -> BufferPermit {
        BufferPermit {
            share: self.clone(),
            permit: None,
        }
    }
}

impl BufferPermit {
    pub async fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), Failure> {
        let BufferShare { permits, own_bytes } = &self.share;
        for _ in 0..MAX_ATTEMPTS {
            if own_bytes.load(Ordering::Relaxed) <= permits.available_permits()
                && let Ok(mut permit) = permits.clone().try_acquire_many_owned(byte_count as u32)
            {
                own_bytes.fetch_add(byte_count, Ordering::Relaxed);
                if let Some(previous) = self.permit.take() {
                    permit.merge(previous);
                }
                self.permit = Some(permit);
                return Ok(());
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Err(FailureReason::Overloaded.with_message(
            "the stream's receive buffers have reached its share of gateway.buffer_limit_mib",
        ))
    }

    pub fn split_off(&mut self, byte_count: usize) -> Self {
        let permit = self
            .permit
            .as_mut()
            .and_then(|permit| permit.split(byte_count));
        Self {
            share: self.share.clone(),
            permit,
        }
    }
}

impl Drop for BufferPermit {
    fn drop(&mut self) {
        let byte_count = self
            .permit
            .as_ref()
            .map_or(0, OwnedSemaphorePermit::num_permits);
        self.share
            .own_bytes
            .fetch_sub(byte_count, Ordering::Relaxed);
    }
}

impl AsRef<[u8]> for CoveredBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Holds `permits` until the last reference to the result is dropped.
pub(crate) fn attach_permits(bytes: Bytes, permits: Vec<Arc<BufferPermit>>) -> Bytes {
    Bytes::from_owner(CoveredBytes {
        bytes,
        _permits: permits,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stream_that_holds_its_share_leaves_memory_for_another() {
        let permits = Arc::new(Semaphore::new(1000));
        let [first, second] = [(); 2].map(|()| BufferShare::new(permits.clone()));
        let mut stalled = first.create_permit();
        while stalled.reserve_bytes(10).await.is_ok() {}
        second.create_permit().reserve_bytes(200).await.unwrap();
        drop(stalled.split_off(100));
        stalled.reserve_bytes(10).await.unwrap();
        drop(stalled);
        assert_eq!(
            (
                permits.available_permits(),
                first.own_bytes.load(Ordering::Relaxed)
            ),
            (1000, 0)
        );
    }
}
