//! Large tails for many followers at once, over real HTTP/2 and on Tokio's virtual clock.

use std::{sync::Arc, time::Duration};

use livetier_relay::testing::{ScriptedUpstream, build_definition, connect_in_memory};
use livetier_wire::{CallerRole, FeedMessage, FeedRequest, Server, client::Connection};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// With 64 tracks each, only one tail may be in progress.
const STREAM_COUNT: usize = 300;

#[tokio::test(start_paused = true)]
async fn waiting_feeds_share_one_tail_and_a_stalled_one_delays_them_for_a_limited_time() {
    let server = create_server();
    tokio::spawn(open_stalled_feed(server.clone()));
    sleep(Duration::from_secs(1)).await;
    // These wait for the first tail, and then share the second.
    for _ in 0..10 {
        tokio::spawn(open_stalled_feed(server.clone()));
    }
    sleep(Duration::from_secs(5)).await;
    let start = Instant::now();
    let (connection, future) = connect(&server).await;
    tokio::spawn(future);
    let mut feed = connection.open_feed(&FeedRequest::default()).await.unwrap();
    let FeedMessage::Tail { timeline, .. } = feed.read_message().await.unwrap() else {
        panic!("expected a tail");
    };
    assert_eq!(timeline.streams().len(), STREAM_COUNT);
    assert_eq!(start.elapsed().as_secs_f64().round(), 4.0);
}

fn create_server() -> Arc<Server<ScriptedUpstream>> {
    let upstream = ScriptedUpstream::new();
    for index in 0..STREAM_COUNT {
        upstream.create_stream(&format!("stream-{index}"), build_definition(64));
    }
    Server::new(upstream, CancellationToken::new())
}

async fn connect(
    server: &Arc<Server<ScriptedUpstream>>,
) -> (
    Connection,
    impl Future<Output = Result<(), h2::Error>> + use<>,
) {
    let transport = connect_in_memory(server, CallerRole::Shield, CancellationToken::new());
    Connection::perform_handshake(transport).await.unwrap()
}

/// Stops reading its connection once the response has begun.
async fn open_stalled_feed(server: Arc<Server<ScriptedUpstream>>) {
    let (connection, future) = connect(&server).await;
    let (mut future, request) = (Box::pin(future), FeedRequest::default());
    let _feed = tokio::select! {
        biased;
        feed = timeout(Duration::from_secs(1), connection.open_feed(&request)) => feed.unwrap(),
        _ = &mut future => panic!("the connection has ended"),
    };
    std::future::pending::<()>().await
}
