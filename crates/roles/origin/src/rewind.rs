//! The threads on which rewinds are read, verified, encrypted and sent.
//!
//! Ingest preempts all of them. Those that read and verify also have a lower CPU and I/O priority.
//! None of them locks the state, the cache or the store's index.

use std::{cell::Cell, io, sync::Arc, thread::available_parallelism, time::Duration};

use bytes::Bytes;
use livetier_store::StoredCopy;
use livetier_wire::ConnectionMap;
use tokio::{
    runtime::{Builder, Handle},
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

use crate::rewind_budget::RewindBudget;

/// A ninth of the CPU share of other threads. Linux derives the I/O priority from it too.
const NICE_INCREMENT: i32 = 10;
/// A low-priority thread also yields to other processes. After this long, a read is repeated at
/// normal priority, so that a busy machine causes no refusal: see journal/rewind-isolation.md.
const READ_TIMEOUT: Duration = Duration::from_millis(60);
const MAX_SENDING_THREADS: usize = 2;
/// Few, so that rewinds never fill the disk's queue ahead of an fsync.
const MAX_READING_THREADS: usize = 4;

pub(crate) struct RewindThreads {
    pub runtime: Handle,
    /// By connection, so that a stalled shield blocks neither the others nor its own next process.
    budgets: ConnectionMap<RewindBudget>,
}

impl RewindThreads {
    /// The threads last until the process exits.
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads((available_parallelism()?.get() / 2).clamp(1, MAX_SENDING_THREADS))
            .max_blocking_threads(MAX_READING_THREADS)
            .thread_name("rewind")
            .on_thread_start(lengthen_time_slice)
            .enable_time()
            .build()?;
        Ok(Self {
            runtime: Box::leak(Box::new(runtime)).handle().clone(),
            budgets: ConnectionMap::default(),
        })
    }

    pub fn get_budget(&self, connection_id: u64) -> Arc<RewindBudget> {
        self.budgets.get_or_create(connection_id, Arc::default)
    }

    /// Returns the joined bytes, or `None` if a copy is bad or has moved, or after [`READ_TIMEOUT`].
    pub async fn read_copies(&self, copies: Vec<StoredCopy>) -> Option<Bytes> {
        let task = self.runtime.spawn_blocking(move || {
            lower_thread_priority();
            let parts = copies.into_iter().map(|copy| copy.read_bytes().ok());
            parts.collect::<Option<_>>().map(join_parts)
        });
        let result = timeout(READ_TIMEOUT, AbortOnDropHandle::new(task)).await;
        result.ok()?.ok()?
    }
}

/// Copies the bytes only if there are several `parts`.
pub(crate) fn join_parts(parts: Vec<Bytes>) -> Bytes {
    match <[Bytes; 1]>::try_from(parts) {
        Ok([bytes]) => bytes,
        Err(parts) => parts.concat().into(),
    }
}

/// Only on Linux does the nice value belong to a thread.
fn lower_thread_priority() {
    thread_local!(static IS_LOWERED: Cell<bool> = const { Cell::new(false) });
    if cfg!(target_os = "linux")
        && !IS_LOWERED.replace(true)
        && let Err(error) = rustix::process::nice(NICE_INCREMENT)
    {
        tracing::warn!(%error, "cannot lower the priority of a rewind thread");
    }
}

/// Since Linux 6.12, a waking thread preempts one with a longer time slice. Unlike a nice value, the
/// slice leaves a thread's share of the CPU unchanged, so other processes cannot starve it.
#[allow(unsafe_code)]
fn lengthen_time_slice() {
    #[cfg(target_os = "linux")]
    {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
            sched_priority: 0,
            sched_runtime: Duration::from_millis(20).as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel reads `size` bytes of `attributes`, which outlives the call.
        if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
            let error = io::Error::last_os_error();
            tracing::warn!(%error, "cannot lengthen the time slice of a rewind thread");
        }
    }
}
