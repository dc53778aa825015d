//! Gives a caller's live parts precedence over its rewinds.
//!
//! The two use separate connections, often to different upstreams, which TCP gives equal shares of a
//! full link. Only the caller sees all of them, so its probes say when to pause its rewinds.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::watch,
    time::{Instant, timeout},
};

/// A paused connection sends a little at this interval. A pause that no probe renews ends after it.
const MAX_PAUSE: Duration = Duration::from_millis(300);

/// Whether a caller has asked for a pause of its rewinds, with [`crate::Probe::pauses_rewinds`].
/// Clones share the state.
#[derive(Clone, Debug, Default)]
pub struct RewindPause(watch::Sender<PauseState>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct PauseState {
    /// Whether the newest probe has asked for a pause.
    is_requested: bool,
    /// The time of the newest probe that has.
    requested_at: Option<Instant>,
}

/// A transport that does not write during a pause, once `has_rewinds` is set.
pub(crate) struct PausedTransport<T> {
    transport: T,
    pause: RewindPause,
    has_rewinds: Arc<AtomicBool>,
    wait: Option<BoxFuture<'static, ()>>,
}

impl RewindPause {
    /// Whether the newest probe has asked for a pause, and is recent.
    pub fn is_active(&self) -> bool {
        let is_requested = self.0.borrow().is_requested;
        is_requested && self.was_requested_within(MAX_PAUSE)
    }

    /// Whether a probe has asked for a pause in the last `duration`.
    pub fn was_requested_within(&self, duration: Duration) -> bool {
        (self.0.borrow().requested_at).is_some_and(|instant| instant.elapsed() < duration)
    }

    /// Waits until [`Self::is_active`].
    pub async fn wait_for_start(&self) {
        let mut requests = self.0.subscribe();
        while !self.is_active() {
            let _ = requests.changed().await;
        }
    }

    /// Waits until the caller ends the pause, or until it is time to send a little.
    pub async fn wait_for_turn(&self) {
        let mut requests = self.0.subscribe();
        let _ = timeout(MAX_PAUSE, requests.wait_for(|state| !state.is_requested)).await;
    }

    pub(crate) fn apply_probe(&self, pauses_rewinds: bool) {
        self.0.send_if_modified(|state| {
            state.requested_at = pauses_rewinds.then(Instant::now).or(state.requested_at);
            std::mem::replace(&mut state.is_requested, pauses_rewinds) || pauses_rewinds
        });
    }
}

impl<T> PausedTransport<T> {
    pub(crate) fn new(transport: T, pause: RewindPause, has_rewinds: Arc<AtomicBool>) -> Self {
        Self {
            transport,
            pause,
            has_rewinds,
            wait: None,
        }
    }

    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.has_rewinds.load(Ordering::Relaxed) && self.pause.is_active() {
            let wait = self.wait.get_or_insert_with(|| {
                let pause = self.pause.clone();
                async move { pause.wait_for_turn().await }.boxed()
            });
            ready!(wait.as_mut().poll(context));
        }
        self.wait = None;
        Poll::Ready(())
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for PausedTransport<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for PausedTransport<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_turn(context));
        Pin::new(&mut self.transport).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_turn(context));
        Pin::new(&mut self.transport).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(context)
    }
}
