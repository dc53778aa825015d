//! Link faults, on real sockets.

use std::{
    io::ErrorKind,
    time::{Duration, Instant},
};

use livetier_harness::link::{Flow, Impairment, Link, RateLimiter};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::timeout,
};

/// Returns a link with the client's and the server's end of one connection through it.
async fn connect_through_link(base_delay: Duration) -> (Link, TcpStream, TcpStream) {
    let any_port = "127.0.0.1:0".parse().unwrap();
    let listener = TcpListener::bind(any_port).await.unwrap();
    let link = Link::start(any_port, listener.local_addr().unwrap(), base_delay, None).unwrap();
    let client = TcpStream::connect(link.address()).await.unwrap();
    (link, client, listener.accept().await.unwrap().0)
}

#[tokio::test]
async fn injected_delay_adds_to_the_base_delay() {
    let (link, mut client, mut server) = connect_through_link(Duration::from_millis(50)).await;
    link.add_impairment(
        0,
        Flow::ToServer,
        Impairment::Delay(Duration::from_millis(100)),
    );
    let start = Instant::now();
    client.write_u8(1).await.unwrap();
    assert_eq!(server.read_u8().await.unwrap(), 1);
    assert!(start.elapsed() >= Duration::from_millis(150));
}

#[tokio::test]
async fn one_way_drop_withholds_bytes_and_close_until_it_ends() {
    let (link, mut client, mut server) = connect_through_link(Duration::ZERO).await;
    link.add_impairment(0, Flow::ToServer, Impairment::Drop);
    client.write_u8(1).await.unwrap();
    client.shutdown().await.unwrap();
    server.write_u8(2).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 2);
    assert!(
        timeout(Duration::from_millis(200), server.read_u8())
            .await
            .is_err()
    );
    link.remove_impairments(0);
    let mut received = Vec::new();
    server.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, [1]);
}

#[tokio::test]
async fn reset_reaches_both_ends() {
    let (link, mut client, mut server) = connect_through_link(Duration::ZERO).await;
    client.write_u8(1).await.unwrap();
    server.read_u8().await.unwrap();
    link.add_impairment(0, Flow::ToClient, Impairment::Reset);
    for mut socket in [client, server] {
        assert_eq!(
            socket.read_u8().await.unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
    }
}

#[tokio::test]
async fn links_share_one_rate_cap() {
    let (limiter, start) = (RateLimiter::new(8.0), Instant::now());
    let transfer_bytes = async || {
        let (link, mut client, mut server) = connect_through_link(Duration::ZERO).await;
        link.add_impairment(0, Flow::ToClient, Impairment::RateCap(limiter.clone()));
        let sent: Vec<_> = (0..250_000u32).map(|index| (index % 251) as u8).collect();
        let mut received = vec![0; sent.len()];
        tokio::try_join!(server.write_all(&sent), client.read_exact(&mut received)).unwrap();
        assert_eq!(received, sent);
    };
    tokio::join!(transfer_bytes(), transfer_bytes());
    assert!(start.elapsed() >= Duration::from_millis(450));
}

#[tokio::test]
async fn connections_abandoned_during_a_drop_cost_no_descriptor() {
    let (link, _client, _server) = connect_through_link(Duration::ZERO).await;
    link.add_impairment(0, Flow::ToClient, Impairment::Drop);
    for _ in 0..300 {
        drop(TcpStream::connect(link.address()).await.unwrap());
    }
    let descriptor_count = std::fs::read_dir("/proc/self/fd").unwrap().count();
    assert!(descriptor_count < 150, "{descriptor_count}");
}
