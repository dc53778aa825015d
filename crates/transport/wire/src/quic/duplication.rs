//! Sends each retransmission twice, so that a part rarely waits for a second one.
//!
//! At 2% loss, one key frame in six loses a retransmission, which costs a further round trip. QUIC
//! sends lost data before any new data, and its receiver ignores a duplicate packet.

use std::{
    collections::HashMap,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll},
};

use parking_lot::RwLock;
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};

/// The number of one connection's next bytes that are to be sent twice.
pub(super) type DuplicateBytes = Arc<AtomicUsize>;

/// The socket of a server.
#[derive(Debug)]
pub(super) struct DuplicatingSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    clients: RwLock<HashMap<SocketAddr, Weak<AtomicUsize>>>,
}

impl DuplicatingSocket {
    pub(super) fn new(socket: Arc<dyn AsyncUdpSocket>) -> Arc<Self> {
        Arc::new(Self {
            socket,
            clients: RwLock::default(),
        })
    }

    /// The client at `address` is forgotten after the result is dropped.
    pub(super) fn register_client(&self, address: SocketAddr) -> DuplicateBytes {
        let (mut clients, byte_count) = (self.clients.write(), DuplicateBytes::default());
        clients.retain(|_, client| client.strong_count() > 0);
        clients.insert(address, Arc::downgrade(&byte_count));
        byte_count
    }
}

impl AsyncUdpSocket for DuplicatingSocket {
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.socket.try_send(transmit)?;
        let client = (self.clients.read().get(&transmit.destination)).and_then(Weak::upgrade);
        let Some(client) = client else { return Ok(()) };
        let (byte_count, length) = (client.swap(0, Ordering::Relaxed), transmit.contents.len());
        if byte_count > 0 {
            client.fetch_add(byte_count.saturating_sub(length), Ordering::Relaxed);
            let whole_packets =
                byte_count.next_multiple_of(transmit.segment_size.unwrap_or(length));
            let contents = &transmit.contents[..whole_packets.min(length)];
            // The original has been sent, so a full socket is no error.
            let _ = self.socket.try_send(&Transmit {
                contents,
                ..*transmit
            });
        }
        Ok(())
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_recv(context, buffers, metadata)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn only_the_requested_bytes_are_sent_twice() {
        let client = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let destination = client.local_addr().unwrap();
        let socket = DuplicatingSocket::new(
            super::super::bind_socket((destination.ip(), 0).into()).unwrap(),
        );
        let mut poller = socket.clone().create_io_poller();
        poll_fn(|context| poller.as_mut().poll_writable(context))
            .await
            .unwrap();
        let byte_count = socket.register_client(destination);
        byte_count.store(3, Ordering::Relaxed);
        for contents in [b"aa", b"bb", b"cc", b"dd"] {
            let transmit = Transmit {
                destination,
                ecn: None,
                contents,
                segment_size: None,
                src_ip: None,
            };
            socket.try_send(&transmit).unwrap();
        }
        for expected in [b"aa", b"aa", b"bb", b"bb", b"cc", b"dd"] {
            let mut received = [0; 2];
            client.recv(&mut received).await.unwrap();
            assert_eq!(&received, expected);
        }
    }
}
