//! A server socket that stays readable after its client has closed the connection.

use std::{
    io::{self, ErrorKind},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// A connection yields to its handlers after this much. Otherwise each HTTP/2 connection buffers up
/// to its whole receive window before a handler can refuse the body.
const MAX_BURST_BYTES: usize = 16 << 10;

/// Discards the writes that fail because the client has gone. ffmpeg pipelines its uploads and exits
/// without reading the responses, and hyper would drop the unread ones at the first failed write.
pub(crate) struct DrainingSocket {
    stream: TcpStream,
    /// The bytes read since the task last yielded.
    burst_bytes: usize,
}

impl DrainingSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            burst_bytes: 0,
        }
    }
}

impl AsyncRead for DrainingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.burst_bytes >= MAX_BURST_BYTES {
            self.burst_bytes = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled_bytes = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.burst_bytes += buffer.filled().len() - filled_bytes;
        result
    }
}

impl AsyncWrite for DrainingSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match Pin::new(&mut self.stream).poll_write(context, bytes) {
            Poll::Ready(Err(error))
                if matches!(
                    error.kind(),
                    ErrorKind::BrokenPipe | ErrorKind::ConnectionReset
                ) =>
            {
                Poll::Ready(Ok(bytes.len()))
            }
            other => other,
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
