//! Passes the datagrams of SRT between the senders and the receiver, and delays a sender's shutdown.
//!
//! libsrt holds each packet for the latency, and discards what it holds when the sender disconnects.

use std::{
    collections::HashMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::{Buf, Bytes};
use tokio::{
    net::UdpSocket,
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until},
};

const MAX_DATAGRAM_BYTES: usize = 64 << 10;
const MAX_QUEUED_DATAGRAMS: usize = 8192;
const MAX_PEER_COUNT: usize = 64;
/// The first two bytes of these control packets.
const HANDSHAKE: &[u8] = b"\x80\0";
const SHUTDOWN: &[u8] = b"\x80\x05";
/// The type of the extension with which the receiver states the agreed latency, and its offset.
const HANDSHAKE_RESPONSE: u16 = 2;
const EXTENSION_OFFSET: usize = 64;
/// The time in which the receiver reads the last packet after its latency.
const SHUTDOWN_MARGIN: Duration = Duration::from_millis(200);

struct Peer {
    datagrams: mpsc::Sender<Bytes>,
    datagram_count: u64,
}

/// Decides when the receiver gets the datagrams of one sender.
struct ShutdownDelay {
    latency: Duration,
    held: Option<(Instant, Bytes)>,
}

/// Returns only if `public_socket` fails. Each sender has a socket of its own towards `receiver`.
pub(super) async fn relay_datagrams(
    public_socket: Arc<UdpSocket>,
    receiver: SocketAddr,
    latency: Duration,
) -> io::Error {
    let (mut peers, mut tasks) = (HashMap::<SocketAddr, Peer>::new(), JoinSet::new());
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    loop {
        let (datagram, address) = match public_socket.recv_from(&mut buffer).await {
            Ok((length, address)) => (&buffer[..length], address),
            Err(error) => return error,
        };
        if !peers.contains_key(&address) && datagram.starts_with(HANDSHAKE) {
            // The connected sender has sent the most.
            if peers.len() == MAX_PEER_COUNT
                && let Some((&evicted, _)) =
                    peers.iter().min_by_key(|(_, peer)| peer.datagram_count)
            {
                peers.remove(&evicted);
            }
            while tasks.try_join_next().is_some() {}
            let (sender, datagrams) = mpsc::channel(MAX_QUEUED_DATAGRAMS);
            let delay = ShutdownDelay {
                latency,
                held: None,
            };
            tasks.spawn(relay_peer(
                datagrams,
                (public_socket.clone(), address),
                receiver,
                delay,
            ));
            peers.insert(
                address,
                Peer {
                    datagrams: sender,
                    datagram_count: 0,
                },
            );
        }
        if let Some(peer) = peers.get_mut(&address) {
            peer.datagram_count += 1;
            drop(peer.datagrams.try_send(Bytes::copy_from_slice(datagram)));
        }
    }
}

/// SRT repeats a datagram that cannot be sent, as before the receiver listens.
async fn relay_peer(
    mut datagrams: mpsc::Receiver<Bytes>,
    (public_socket, address): (Arc<UdpSocket>, SocketAddr),
    receiver: SocketAddr,
    mut delay: ShutdownDelay,
) -> io::Result<()> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    socket.connect(receiver).await?;
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    loop {
        tokio::select! {
            datagram = delay.receive_datagram(&mut datagrams) => match datagram {
                Some(datagram) => drop(socket.send(&datagram).await),
                None => return Ok(()),
            },
            result = socket.recv(&mut buffer) => if let Ok(length) = result {
                delay.inspect_reply(&buffer[..length]);
                drop(public_socket.send_to(&buffer[..length], address).await);
            },
        }
    }
}

impl ShutdownDelay {
    /// Returns the next datagram that is due. It is cancel safe.
    async fn receive_datagram(&mut self, datagrams: &mut mpsc::Receiver<Bytes>) -> Option<Bytes> {
        if self.held.is_none() {
            let datagram = datagrams.recv().await?;
            if !datagram.starts_with(SHUTDOWN) {
                return Some(datagram);
            }
            self.held = Some((Instant::now() + self.latency + SHUTDOWN_MARGIN, datagram));
        }
        sleep_until(self.held.as_ref()?.0).await;
        Some(self.held.take()?.1)
    }

    /// The sender can ask for a longer latency than the bridge's own.
    fn inspect_reply(&mut self, datagram: &[u8]) {
        if datagram.starts_with(HANDSHAKE)
            && let Some(mut extension) = datagram.get(EXTENSION_OFFSET..EXTENSION_OFFSET + 16)
            && extension.get_u16() == HANDSHAKE_RESPONSE
        {
            // Its length, the version and the flags precede the latency of each direction.
            extension.advance(10);
            let latency_ms = extension.get_u16().max(extension.get_u16());
            self.latency = Duration::from_millis(latency_ms.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_shutdown_waits_for_the_agreed_latency() {
        let mut delay = ShutdownDelay {
            latency: Duration::from_millis(120),
            held: None,
        };
        let extension = b"\0\x02\0\x03\0\x01\x05\0\0\0\0\xbf\x0b\xb8\0\0";
        delay.inspect_reply(&[HANDSHAKE, &[0; EXTENSION_OFFSET - 2], extension].concat());
        let (sender, mut datagrams) = mpsc::channel(1);
        for (datagram, expected_delay_ms) in [(&b"\0\x05"[..], 0), (SHUTDOWN, 3200)] {
            let sent_at = Instant::now();
            sender.try_send(datagram.into()).unwrap();
            assert_eq!(
                delay.receive_datagram(&mut datagrams).await.unwrap(),
                datagram
            );
            assert_eq!(sent_at.elapsed().as_millis(), expected_delay_ms);
        }
    }
}
