//! Detects when a connection's socket has accepted everything that HTTP/2 could send.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{FlushGuard, precedence::WriteGate};

/// Holds the guards of one connection's responses until its next flush.
#[derive(Default)]
pub(crate) struct FlushMonitor {
    guards: Mutex<Vec<FlushGuard>>,
    connection_waker: AtomicWaker,
    is_blocked: AtomicBool,
}

/// A transport that reports its blocked writes to a [`FlushMonitor`].
pub(crate) struct MonitoredTransport<T> {
    pub(crate) transport: T,
    pub(crate) monitor: Arc<FlushMonitor>,
    pub(crate) gate: WriteGate,
}

impl FlushMonitor {
    /// Drops `guard` once the frames that were queued before this call have been written.
    pub(crate) fn hold_until_flush(&self, guard: FlushGuard) {
        self.guards.lock().push(guard);
        self.connection_waker.wake();
    }

    /// Calls `poll`, which must write until it has no frame left or its transport blocks.
    pub(crate) fn poll_connection<T>(
        &self,
        context: &mut Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> T,
    ) -> T {
        self.connection_waker.register(context.waker());
        let guard_count = self.guards.lock().len();
        self.is_blocked.store(false, Ordering::Relaxed);
        let result = poll(context);
        let mut guards = self.guards.lock();
        match self.is_blocked.load(Ordering::Relaxed) {
            true => guards[..guard_count].iter_mut().for_each(|guard| guard()),
            false => drop(guards.drain(..guard_count)),
        }
        result
    }
}

impl<T> MonitoredTransport<T> {
    fn poll_gate(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let result = self.gate.poll_ready(context);
        self.monitor
            .is_blocked
            .fetch_or(result.is_pending(), Ordering::Relaxed);
        result
    }

    fn record_write<R>(&self, result: Poll<R>) -> Poll<R> {
        self.gate.record_write(result.is_pending());
        if result.is_pending() {
            self.monitor.is_blocked.store(true, Ordering::Relaxed);
        }
        result
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for MonitoredTransport<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for MonitoredTransport<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_gate(context));
        let result = Pin::new(&mut self.transport).poll_write(context, bytes);
        self.record_write(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_gate(context));
        let result = Pin::new(&mut self.transport).poll_write_vectored(context, slices);
        self.record_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.transport).poll_flush(context);
        self.record_write(result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(context)
    }
}
