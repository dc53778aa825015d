//! The limit for all parts in memory: cached ones, those in transfer, and evicted ones that responses hold.
//!
//! A miss below live priority reserves its parts before it is fetched, and fails if they do not fit.
//! Live parts always fit, because evicted parts are revoked from their readers to make room.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use livetier_wire::Priority;

/// The memory beyond the cache's capacity is as large as that, and at least this.
const MIN_TRANSFER_BYTES: u64 = 1 << 30;
/// The memory that is kept free for live parts, in sixteenths of the memory beyond the cache's capacity.
const LIVE_HEADROOM: u64 = 1;
/// The same for live parts and joins.
const JOIN_HEADROOM: u64 = 2;
/// The same for all requests, against slow readers.
const REWIND_HEADROOM: u64 = 4;
/// A response that still holds a part this long after its eviction is far slower than real time.
const SLOW_READER_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct MemoryBudget {
    resident_bytes: Arc<AtomicU64>,
    /// With the time of their eviction, oldest first.
    evicted: VecDeque<(Instant, Weak<Allocation>)>,
    revoked: Vec<Weak<Allocation>>,
}

/// The memory of one part. It counts until its fill and the last slice of its bytes are dropped.
#[derive(Debug)]
pub(crate) struct Allocation {
    byte_count: AtomicU64,
    resident_bytes: Arc<AtomicU64>,
    pub(crate) is_revoked: Arc<AtomicBool>,
}

impl MemoryBudget {
    pub(crate) fn new() -> Self {
        Self {
            resident_bytes: Arc::default(),
            evicted: VecDeque::new(),
            revoked: Vec::new(),
        }
    }

    pub(crate) fn allocate_part(&self, length: u32) -> Arc<Allocation> {
        let allocation = Allocation {
            byte_count: AtomicU64::new(0),
            resident_bytes: self.resident_bytes.clone(),
            is_revoked: Arc::default(),
        };
        allocation.set_length(length);
        Arc::new(allocation)
    }

    /// Whether misses of `priority` may add `byte_count` beside a cache of `capacity_bytes`.
    pub(crate) fn has_room(
        &self,
        byte_count: u64,
        priority: Priority,
        capacity_bytes: u64,
    ) -> bool {
        let headroom = match priority {
            Priority::Live => return true,
            Priority::Join => LIVE_HEADROOM,
            Priority::Rewind => JOIN_HEADROOM,
        };
        self.resident_bytes.load(Ordering::Relaxed) + byte_count
            <= compute_limit(capacity_bytes, headroom)
    }

    /// Records that only readers hold `allocation` from `now` on.
    pub(crate) fn record_eviction(&mut self, allocation: &Arc<Allocation>, now: Instant) {
        if self.evicted.len() == self.evicted.capacity() {
            (self.evicted).retain(|(_, allocation)| allocation.strong_count() > 0);
            self.evicted.reserve(self.evicted.len());
        }
        self.evicted.push_back((now, Arc::downgrade(allocation)));
    }

    /// See [`crate::Shared::revoke_evicted_parts`].
    pub(crate) fn revoke_evicted_parts(&mut self, capacity_bytes: u64, now: Instant) -> bool {
        let count_bytes = |allocation: &Allocation| allocation.byte_count.load(Ordering::Relaxed);
        let mut kept_bytes = self.resident_bytes.load(Ordering::Relaxed);
        self.revoked.retain(|allocation| {
            let byte_count = allocation.upgrade().as_deref().map(count_bytes);
            kept_bytes = kept_bytes.saturating_sub(byte_count.unwrap_or(0));
            byte_count.is_some()
        });
        while let Some((_, oldest)) = self.evicted.pop_front_if(|(evicted_at, _)| {
            let headroom = match now >= *evicted_at + SLOW_READER_TIMEOUT {
                true => REWIND_HEADROOM,
                false => LIVE_HEADROOM,
            };
            kept_bytes > compute_limit(capacity_bytes, headroom)
        }) {
            if let Some(allocation) = oldest.upgrade() {
                allocation.is_revoked.store(true, Ordering::Relaxed);
                kept_bytes = kept_bytes.saturating_sub(count_bytes(&allocation));
                self.revoked.push(oldest);
            }
        }
        !self.revoked.is_empty()
    }
}

impl Allocation {
    pub(crate) fn set_length(&self, length: u32) {
        let previous = self.byte_count.swap(length.into(), Ordering::Relaxed);
        let change = u64::from(length).wrapping_sub(previous);
        self.resident_bytes.fetch_add(change, Ordering::Relaxed);
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.set_length(0);
    }
}

fn compute_limit(capacity_bytes: u64, headroom: u64) -> u64 {
    capacity_bytes + capacity_bytes.max(MIN_TRANSFER_BYTES) / 16 * (16 - headroom)
}
