//! Counts the bodies of subtitle requests towards `gateway.buffer_limit_mib`.

use std::sync::atomic::{AtomicUsize, Ordering};

use crate::{
    core::{Failure, FailureReason, Usage},
    server::services::{Services, Share},
};

/// The gateway's total of buffered bytes.
pub(super) trait BufferPool {
    /// Whether a stream that holds `own_bytes` may buffer `byte_count` more.
    fn has_capacity(&self, own_bytes: usize, byte_count: usize) -> bool;
    fn replace_bytes(&self, old_bytes: usize, new_bytes: usize);
}

/// The bytes that one request holds, until it is dropped.
pub(super) struct Reservation<'a, P: BufferPool> {
    pool: &'a P,
    /// Those of all subtitle requests of the stream.
    stream_bytes: &'a AtomicUsize,
    byte_count: usize,
}

impl<'a, P: BufferPool> Reservation<'a, P> {
    pub fn new(pool: &'a P, stream_bytes: &'a AtomicUsize) -> Self {
        Self {
            pool,
            stream_bytes,
            byte_count: 0,
        }
    }

    /// Fails if a larger `byte_count` exceeds the stream's share.
    pub fn resize(&mut self, byte_count: usize) -> Result<(), Failure> {
        let own_bytes = self.stream_bytes.load(Ordering::Relaxed);
        if byte_count > self.byte_count
            && !self
                .pool
                .has_capacity(own_bytes, byte_count - self.byte_count)
        {
            return Err(FailureReason::Overloaded.with_message(
                "the stream's unfinished subtitle uploads have reached its share of gateway.buffer_limit_mib",
            ));
        }
        self.stream_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.stream_bytes
            .fetch_sub(self.byte_count, Ordering::Relaxed);
        self.pool.replace_bytes(self.byte_count, byte_count);
        self.byte_count = byte_count;
        Ok(())
    }
}

impl<P: BufferPool> Drop for Reservation<'_, P> {
    fn drop(&mut self) {
        self.resize(0).ok();
    }
}

impl BufferPool for Services {
    fn has_capacity(&self, own_bytes: usize, byte_count: usize) -> bool {
        self.has_buffer_capacity(create_share(own_bytes), byte_count)
    }

    fn replace_bytes(&self, old_bytes: usize, new_bytes: usize) {
        self.replace_share(create_share(old_bytes), create_share(new_bytes));
    }
}

fn create_share(buffer_bytes: usize) -> Share {
    Share {
        usage: Usage {
            buffer_bytes,
            ..Usage::default()
        },
        ..Share::default()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    impl BufferPool for Cell<usize> {
        fn has_capacity(&self, own_bytes: usize, byte_count: usize) -> bool {
            own_bytes + byte_count <= 100
        }

        fn replace_bytes(&self, old_bytes: usize, new_bytes: usize) {
            self.set(self.get() - old_bytes + new_bytes);
        }
    }

    #[test]
    fn unfinished_requests_share_one_limit_until_they_end() {
        let (pool, stream_bytes) = (Cell::new(0), AtomicUsize::new(0));
        let [mut first, mut second] = [(); 2].map(|()| Reservation::new(&pool, &stream_bytes));
        first.resize(60).unwrap();
        assert_eq!(
            second.resize(60).unwrap_err().reason,
            FailureReason::Overloaded
        );
        drop(first);
        second.resize(60).unwrap();
        assert_eq!(pool.get(), 60);
    }
}
