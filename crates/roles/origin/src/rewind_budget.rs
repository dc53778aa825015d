//! Bounds the parts that have been read for one connection, and not yet written to its socket.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use livetier_timeline::{PartKey, PartLookup, Timeline};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

const BUDGET_BYTES: u32 = 4 << 20;
/// Large segments take nothing of [`BUDGET_BYTES`], so that their audio does not wait for them.
const MAX_LARGE_SEGMENTS: usize = 2;
/// The limit for the parts of the large segments that have their share.
const LARGE_SEGMENT_BUDGET_BYTES: u32 = 32 << 20;

pub(crate) struct RewindBudget {
    bytes: Arc<Semaphore>,
    large_segment_slots: Arc<Semaphore>,
    large_segment_bytes: Arc<Semaphore>,
    /// By the key of each segment's first part.
    shares: Mutex<HashMap<PartKey, Weak<SegmentShare>>>,
}

type SegmentShare = OnceCell<OwnedSemaphorePermit>;

/// A share of a connection's budget.
pub(crate) struct Reservation {
    _permit: OwnedSemaphorePermit,
    _share: Option<Arc<SegmentShare>>,
    _budget: Arc<RewindBudget>,
}

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

/// Returns the key of the first part of the segment of `key`, if that segment exceeds the budget.
pub(crate) fn find_large_segment(timeline: &Timeline, key: PartKey) -> Option<PartKey> {
    let PartLookup::Found { position, .. } = timeline.find_part(key)? else {
        return None;
    };
    let track = &timeline.get_stream(key.epoch)?.tracks[usize::from(key.track)];
    let segment = track.get_segment(position.msn)?;
    let index = segment.first_part_index;
    (segment.length() > u64::from(BUDGET_BYTES)).then_some(PartKey { index, ..key })
}

impl Default for RewindBudget {
    fn default() -> Self {
        Self {
            bytes: Arc::new(Semaphore::new(BUDGET_BYTES as usize)),
            large_segment_slots: Arc::new(Semaphore::new(MAX_LARGE_SEGMENTS)),
            large_segment_bytes: Arc::new(Semaphore::new(LARGE_SEGMENT_BUDGET_BYTES as usize)),
            shares: Mutex::default(),
        }
    }
}

impl RewindBudget {
    /// Waits for room for a part of `length` bytes. The parts of a `large_segment` are admitted
    /// together: they arrive in any order, so its first part could otherwise wait for all others.
    pub async fn reserve_memory(
        self: Arc<Self>,
        length: u32,
        large_segment: Option<PartKey>,
    ) -> Reservation {
        let share = large_segment.map(|key| self.get_share(key));
        let permit = match &share {
            Some(share) => {
                share
                    .get_or_init(|| acquire_permits(&self.large_segment_slots, 1))
                    .await;
                acquire_permits(
                    &self.large_segment_bytes,
                    length.min(LARGE_SEGMENT_BUDGET_BYTES),
                )
                .await
            }
            None => acquire_permits(&self.bytes, length.min(BUDGET_BYTES)).await,
        };
        Reservation {
            _permit: permit,
            _share: share,
            _budget: self,
        }
    }

    fn get_share(&self, key: PartKey) -> Arc<SegmentShare> {
        let mut shares = self.shares.lock();
        shares.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::default();
            shares.retain(|_, share| share.strong_count() > 0);
            shares.insert(key, Arc::downgrade(&share));
            share
        })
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

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    let permit = semaphore.clone().acquire_many_owned(count).await;
    permit.expect("the semaphore is never closed")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use livetier_timeline::{Epoch, TrackId};

    use super::*;

    #[test]
    fn parts_of_a_large_segment_are_admitted_together_within_a_limit() {
        let budget = Arc::new(RewindBudget::default());
        let reserve_part = |length, first_index: Option<u64>| {
            let key = first_index.map(|index| PartKey {
                epoch: Epoch(1),
                track: TrackId(0),
                index,
            });
            budget.clone().reserve_memory(length, key).now_or_never()
        };
        let first_segment = [(); 6].map(|()| reserve_part(4 << 20, Some(0)).unwrap());
        let _second_segment = [(); 2].map(|()| reserve_part(4 << 20, Some(6)).unwrap());
        assert!(reserve_part(1, Some(6)).is_none());
        assert!(reserve_part(100_000, None).is_some());
        drop(first_segment);
        assert!(reserve_part(4 << 20, Some(12)).is_some());
        let _third_segment = reserve_part(1, Some(12)).unwrap();
        assert!(reserve_part(1, Some(18)).is_none());
    }
}
