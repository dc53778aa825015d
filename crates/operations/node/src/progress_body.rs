//! A response body that reports whenever its connection takes more of it.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};

/// A connection takes a frame at once, so a slow client makes no visible progress within one.
const MAX_FRAME_BYTES: usize = 256 << 10;

pub(crate) struct ProgressBody<F> {
    body: Body,
    /// The rest of the latest frame of `body`.
    pending: Bytes,
    record_progress: F,
}

impl<F> ProgressBody<F> {
    pub fn new(body: Body, record_progress: F) -> Self {
        Self {
            body,
            pending: Bytes::new(),
            record_progress,
        }
    }
}

impl<F: Fn() + Unpin> HttpBody for ProgressBody<F> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.pending.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)) {
                Some(Ok(frame)) if frame.is_data() => {
                    self.pending = frame.into_data().unwrap_or_default();
                }
                other => return Poll::Ready(other),
            }
        }
        (self.record_progress)();
        let length = self.pending.len().min(MAX_FRAME_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.pending.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.pending.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint() + SizeHint::with_exact(self.pending.len() as u64)
    }
}
