//! Bounds the parts that have been read for one connection, and not yet written to its socket.

use std::sync::Arc;

use bytes::Bytes;
use livetier_timeline::Part;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Consecutive parts are read together up to this length, which saves thread switches.
const MAX_BATCH_BYTES: u32 = 128 << 10;
/// The limit for batches. Larger parts take nothing of it, so that audio does not wait for them.
const BATCH_BUDGET_BYTES: u32 = 4 << 20;
const LARGE_PART_BUDGET_BYTES: u32 = 32 << 20;

pub(crate) struct RewindBudget {
    batch_bytes: Arc<Semaphore>,
    large_part_bytes: Arc<Semaphore>,
}

/// A share of a connection's budget.
pub(crate) struct Reservation {
    _permit: OwnedSemaphorePermit,
    _budget: Arc<RewindBudget>,
}

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

/// Groups `parts`, in order, into the units that are reserved and read at a time.
pub(crate) fn split_into_batches(parts: &[Part]) -> Vec<Vec<Part>> {
    let (mut batches, mut batch_length) = (Vec::<Vec<Part>>::new(), 0);
    for part in parts {
        batch_length += part.length;
        match batches.last_mut() {
            Some(batch) if batch_length <= MAX_BATCH_BYTES => batch.push(*part),
            _ => {
                batches.push(vec![*part]);
                batch_length = part.length;
            }
        }
    }
    batches
}

impl Default for RewindBudget {
    fn default() -> Self {
        Self {
            batch_bytes: Arc::new(Semaphore::new(BATCH_BUDGET_BYTES as usize)),
            large_part_bytes: Arc::new(Semaphore::new(LARGE_PART_BUDGET_BYTES as usize)),
        }
    }
}

impl RewindBudget {
    /// Waits for room for a batch of `length` bytes.
    pub async fn reserve_memory(self: Arc<Self>, length: u32) -> Reservation {
        let semaphore = match length <= MAX_BATCH_BYTES {
            true => self.batch_bytes.clone(),
            false => self.large_part_bytes.clone(),
        };
        let permit = semaphore.acquire_many_owned(length.min(LARGE_PART_BUDGET_BYTES));
        Reservation {
            _permit: permit.await.expect("the semaphore is never closed"),
            _budget: self,
        }
    }
}

impl Reservation {
    /// The reservation then lasts until the last slice of the result is dropped.
    pub fn attach_to_bytes(self, bytes: Bytes) -> Bytes {
        Bytes::from_owner(ReservedBytes {
            bytes,
            _reservation: self,
        })
    }
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use livetier_timeline::Checksum;

    use super::*;

    #[test]
    fn large_parts_are_limited_and_delay_no_batch() {
        let budget = Arc::new(RewindBudget::default());
        let reserve_memory = |length| budget.clone().reserve_memory(length).now_or_never();
        let large_parts = [(); 8].map(|()| reserve_memory(4 << 20).unwrap());
        assert!(reserve_memory(MAX_BATCH_BYTES + 1).is_none());
        let _batches = [(); 32].map(|()| reserve_memory(MAX_BATCH_BYTES).unwrap());
        assert!(reserve_memory(1).is_none());
        drop(large_parts);
        assert!(reserve_memory(4 << 20).is_some());
    }

    #[test]
    fn batches_keep_the_order_and_exceed_their_limit_only_with_one_part() {
        let parts = [200_000, 60_000, 60_000, 60_000, 1, 200_000].map(|length| Part {
            duration_us: 1,
            length,
            checksum: Checksum([0; 16]),
            independent: false,
            last: false,
        });
        let batches = split_into_batches(&parts);
        assert_eq!(
            batches,
            [&parts[..1], &parts[1..3], &parts[3..5], &parts[5..]]
        );
    }
}
