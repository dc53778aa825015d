//! Decides whether a write fits on the disk and under [`crate::Options::max_bytes`].

use std::{
    io::{self, ErrorKind},
    sync::atomic::Ordering,
};

use livetier_timeline::Checksum;
use rustix::fs::{StatVfs, statvfs};

use crate::{Store, format};

/// Parts leave this much of the file system free, or 5% if that is less, for the replicated log.
const MAX_RESERVED_BYTES: u64 = 256 << 20;
const MAX_COMPACTION_BATCH_BYTES: u64 = 4 << 20;

/// Keeps concurrent writes from taking the same space, until its file's size includes it.
pub(crate) struct Reservation<'a> {
    store: &'a Store,
    length: u64,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.store
            .reserved_bytes
            .fetch_sub(self.length, Ordering::SeqCst);
    }
}

impl Store {
    /// Makes parts leave `bytes` free in addition to [`Self::get_base_reserve`].
    pub fn set_log_reserve(&self, bytes: u64) {
        self.log_reserve_bytes.store(bytes, Ordering::Relaxed);
    }

    /// Returns the argument of the latest [`Self::set_log_reserve`].
    pub fn get_log_reserve(&self) -> u64 {
        self.log_reserve_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes of the file system that parts always leave free.
    pub fn get_base_reserve(&self) -> io::Result<u64> {
        Ok(compute_base_reserve(&statvfs(&self.directory)?))
    }

    /// Returns the bytes that further parts can take.
    pub fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = statvfs(&self.directory)?;
        let reserved_bytes = compute_base_reserve(&statistics) + self.get_log_reserve();
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        let max_bytes = self.options.max_bytes.unwrap_or(u64::MAX);
        let allowed_bytes = max_bytes.saturating_sub(self.get_usage().disk_bytes);
        Ok(free_bytes.saturating_sub(reserved_bytes).min(allowed_bytes))
    }

    /// Fails with [`ErrorKind::StorageFull`] unless `parts` fit. Compaction is exempt.
    pub(crate) fn reserve_space(
        &self,
        parts: &[(Checksum, impl AsRef<[u8]>)],
    ) -> io::Result<Option<Reservation<'_>>> {
        if parts.is_empty() {
            return Ok(None);
        }
        let length = format::compute_stored_bytes(parts);
        let other_bytes = self.reserved_bytes.fetch_add(length, Ordering::SeqCst);
        let reservation = Reservation {
            store: self,
            length,
        };
        self.check_space(other_bytes + length)
            .inspect_err(|_| self.refused_bytes.store(length, Ordering::Relaxed))?;
        Ok(Some(reservation))
    }

    /// Whether the latest refused write would be refused again.
    pub(crate) fn is_full(&self) -> bool {
        self.check_space(self.refused_bytes.load(Ordering::Relaxed))
            .is_err()
    }

    /// The size of one write during compaction. Other writes leave that much of `max_bytes` free.
    pub(crate) fn get_compaction_batch_bytes(&self) -> u64 {
        MAX_COMPACTION_BATCH_BYTES.min(self.options.max_bytes.unwrap_or(u64::MAX) / 32)
    }

    fn check_space(&self, length: u64) -> io::Result<()> {
        let statistics = statvfs(&self.directory)?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        let reserved_bytes =
            compute_base_reserve(&statistics) + self.log_reserve_bytes.load(Ordering::Relaxed);
        let used_bytes = self.get_usage().disk_bytes + self.get_compaction_batch_bytes();
        let message = match self.options.max_bytes {
            Some(max_bytes) if used_bytes + length > max_bytes => {
                format!("the part files have reached their limit of {max_bytes} bytes")
            }
            _ if free_bytes < reserved_bytes + length => {
                format!("the disk is full: {free_bytes} bytes are free, {reserved_bytes} reserved")
            }
            _ => return Ok(()),
        };
        Err(io::Error::new(ErrorKind::StorageFull, message))
    }
}

fn compute_base_reserve(statistics: &StatVfs) -> u64 {
    MAX_RESERVED_BYTES.min(statistics.f_blocks.saturating_mul(statistics.f_frsize) / 20)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;

    #[test]
    fn concurrent_writes_do_not_share_the_remaining_space() {
        let directory = tempfile::tempdir().unwrap();
        let options = Options {
            max_bytes: Some(1500),
            ..Options::default()
        };
        let store = Store::open(directory.path(), options).unwrap();
        let parts = [(Checksum::compute(&[0; 1000]), [0; 1000])];
        let reservation = store.reserve_space(&parts).unwrap();
        store.put_all(&parts).unwrap_err();
        drop(reservation);
        store.put_all(&parts).unwrap();
    }
}
