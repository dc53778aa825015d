//! Request collapsing, streaming and failures of cache fills.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use livetier_cluster::testing::TEST_TIMEOUT;
use livetier_relay::testing::BodyScript;
use reqwest::{Response, Version};

use crate::fixture::{
    PART_LENGTH, STREAM, TestEdge, create_client, create_part, join_parts, send_request,
};

test_both_versions!(
    thousand_misses_share_one_fetch_and_stream_before_it_ends,
    first_requester_that_leaves_harms_nobody,
    rewind_misses_beyond_the_limit_wait_for_their_turn,
    reader_that_stops_reading_harms_nobody,
    range_of_a_slow_part_starts_before_the_part_is_verified,
    range_fetches_only_the_parts_that_it_overlaps,
    cut_body_never_ends_cleanly_and_is_not_cached,
    corrupted_body_never_ends_cleanly_and_is_not_cached,
    slow_live_part_streams_to_its_hint_but_is_listed_only_when_complete,
);

/// Enough parts that part 0 is older than the live tail, so that it is fetched only on demand.
const HISTORY_PART_COUNT: u64 = 120;
/// An edge refuses no rewind miss until one has waited this long.
const MAX_REWIND_WAIT: Duration = Duration::from_millis(400);

/// An upstream body that the test ends.
struct SlowBody {
    script: BodyScript,
    unsent: Bytes,
}

impl SlowBody {
    fn new(edge: &TestEdge, index: u64) -> Self {
        Self {
            script: edge.upstream.script_fetch(edge.get_part_key(index)),
            unsent: create_part(index),
        }
    }

    /// Sends single bytes, so that the fill neither stalls nor ends, until `future` is ready.
    async fn trickle_until<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            self.script.send_chunk(self.unsent.split_to(1));
            if let Ok(output) = tokio::time::timeout(Duration::from_millis(10), &mut future).await {
                return output;
            }
        }
    }

    fn send_rest(&self) {
        self.script.send_chunk(self.unsent.clone());
    }
}

/// A response of which at least one byte has arrived.
struct StartedBody {
    first_chunk: Bytes,
    response: Response,
}

impl StartedBody {
    async fn read_first_chunk(response: impl Future<Output = Response>) -> Self {
        let mut response = response.await.error_for_status().unwrap();
        Self {
            first_chunk: response.chunk().await.unwrap().unwrap(),
            response,
        }
    }

    async fn read_to_end(self) -> reqwest::Result<Bytes> {
        Ok([self.first_chunk, self.response.bytes().await?]
            .concat()
            .into())
    }
}

async fn start_slow_miss(version: Version) -> (TestEdge, SlowBody, StartedBody) {
    let edge = TestEdge::start(version, HISTORY_PART_COUNT).await;
    let mut body = SlowBody::new(&edge, 0);
    let started = body
        .trickle_until(StartedBody::read_first_chunk(edge.fetch_response("p0.m4s")))
        .await;
    (edge, body, started)
}

async fn thousand_misses_share_one_fetch_and_stream_before_it_ends(version: Version) {
    livetier_node::raise_open_file_limit().unwrap();
    let edge = TestEdge::start(version, HISTORY_PART_COUNT).await;
    let clients: Vec<_> = (0..20).map(|_| create_client(&edge.context)).collect();
    for client in &clients {
        send_request(client.get(edge.format_url("/time"))).await;
    }
    let mut body = SlowBody::new(&edge, 0);
    let mut waiters = Vec::new();
    for client in &clients {
        let urls = (0..50).map(|index| edge.format_url(&format!("p0.m4s?CMCD={index}")));
        let requests = urls.map(|url| StartedBody::read_first_chunk(send_request(client.get(url))));
        waiters.extend(body.trickle_until(join_all(requests)).await);
    }
    body.send_rest();
    for result in join_all(waiters.into_iter().map(StartedBody::read_to_end)).await {
        assert_eq!(result.unwrap(), create_part(0));
    }
    assert_eq!(edge.upstream.count_fetches(edge.get_part_key(0)), 1);
}

async fn first_requester_that_leaves_harms_nobody(version: Version) {
    let (edge, mut body, first) = start_slow_miss(version).await;
    let second = body
        .trickle_until(StartedBody::read_first_chunk(edge.fetch_response("p0.m4s")))
        .await;
    drop(first);
    body.trickle_until(edge.fetch_text("live.m3u8")).await;
    body.send_rest();
    assert_eq!(second.read_to_end().await.unwrap(), create_part(0));
    assert_eq!(edge.upstream.count_fetches(edge.get_part_key(0)), 1);
}

async fn reader_that_stops_reading_harms_nobody(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    // The part exceeds the socket buffers and the HTTP/2 window of the stopped reader.
    let part = Bytes::from(create_part(1).repeat(1500));
    edge.upstream.publish_next_part(STREAM, "v0", part.clone());
    let _stopped = send_request(create_client(&edge.context).get(edge.format_url("p1.m4s"))).await;
    for _ in 0..4 {
        let response =
            send_request(create_client(&edge.context).get(edge.format_url("p1.m4s"))).await;
        assert!(response.bytes().await.unwrap() == part);
    }
}

async fn range_of_a_slow_part_starts_before_the_part_is_verified(version: Version) {
    let edge = TestEdge::start(version, HISTORY_PART_COUNT).await;
    let mut body = SlowBody::new(&edge, 0);
    let mut responses = Vec::new();
    let last = PART_LENGTH - 1;
    for range in [0..=last, 0..=0, last..=last] {
        let header = format!("bytes={}-{}", range.start(), range.end());
        let request = edge.build_request("p0.m4s").header("range", header);
        let response = body.trickle_until(request.send()).await.unwrap();
        assert_eq!(response.status(), 206, "{range:?}");
        responses.push((response, range));
    }
    body.send_rest();
    for (response, range) in responses {
        assert_eq!(response.bytes().await.unwrap(), create_part(0).slice(range));
    }
}

async fn range_fetches_only_the_parts_that_it_overlaps(version: Version) {
    let edge = TestEdge::start(version, HISTORY_PART_COUNT).await;
    let length = 6 * PART_LENGTH;
    for (msn, bytes, parts) in [
        (0, length - 1..length, 5..6),
        (1, PART_LENGTH..3 * PART_LENGTH, 1..3),
        (2, PART_LENGTH - 1..PART_LENGTH + 1, 0..2),
        (3, 1..length - 1, 0..6),
        (4, length..length + 1, 0..0),
    ] {
        let header = format!("bytes={}-{}", bytes.start, bytes.end - 1);
        let request = edge.build_request(&format!("s{msn}.m4s"));
        let response = send_request(request.header("range", &header)).await;
        if parts.is_empty() {
            assert_eq!(response.status(), 416);
        } else {
            let content_range = format!("{}/{length}", header.replace('=', " "));
            assert_eq!(response.headers()["content-range"], content_range);
            let expected = join_parts(6 * msn..6 * msn + 6).slice(bytes);
            assert!(response.bytes().await.unwrap() == expected, "{header}");
        }
        let is_fetched = |part: &u64| {
            edge.upstream
                .count_fetches(edge.get_part_key(6 * msn + part))
                > 0
        };
        assert_eq!(
            Vec::from_iter((0..6).filter(is_fetched)),
            Vec::from_iter(parts)
        );
    }
}

async fn cut_body_never_ends_cleanly_and_is_not_cached(version: Version) {
    let (edge, mut body, part) = start_slow_miss(version).await;
    let segment = body
        .trickle_until(StartedBody::read_first_chunk(edge.fetch_response("s0.m4s")))
        .await;
    edge.upstream.set_running(false);
    assert!(
        part.read_to_end()
            .await
            .is_err_and(|error| !error.is_timeout())
    );
    assert!(
        segment
            .read_to_end()
            .await
            .is_err_and(|error| !error.is_timeout())
    );
    edge.upstream.set_running(true);
    assert_eq!(
        edge.fetch_response("p0.m4s").await.bytes().await.unwrap(),
        create_part(0)
    );
}

async fn corrupted_body_never_ends_cleanly_and_is_not_cached(version: Version) {
    let (edge, mut body, part) = start_slow_miss(version).await;
    let corrupted_offset = PART_LENGTH - body.unsent.len();
    body.script
        .send_chunk(vec![!body.unsent.split_to(1)[0]].into());
    let range = edge
        .build_request("p0.m4s")
        .header("range", format!("bytes=0-{corrupted_offset}"));
    let range = body
        .trickle_until(StartedBody::read_first_chunk(send_request(range)))
        .await;
    body.send_rest();
    for response in [part, range] {
        assert!((response.read_to_end().await).is_err_and(|error| !error.is_timeout()));
    }
    assert_eq!(
        edge.fetch_response("p0.m4s").await.bytes().await.unwrap(),
        create_part(0)
    );
}

async fn slow_live_part_streams_to_its_hint_but_is_listed_only_when_complete(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let reload = edge.hold_request("live.m3u8?_HLS_msn=0&_HLS_part=1").await;
    let mut body = SlowBody::new(&edge, 1);
    edge.publish_parts(1..2);
    let plain_reload = body.trickle_until(edge.hold_request("live.m3u8")).await;
    let hint = body
        .trickle_until(StartedBody::read_first_chunk(edge.fetch_response("p1.m4s")))
        .await;
    assert!(!reload.is_finished() && !plain_reload.is_finished());
    body.send_rest();
    assert_eq!(hint.read_to_end().await.unwrap(), create_part(1));
    for request in [reload, plain_reload] {
        assert!(
            request
                .await
                .unwrap()
                .text()
                .await
                .unwrap()
                .contains("TYPE=PART,URI=\"p2.m4s\"")
        );
    }
}

async fn rewind_misses_beyond_the_limit_wait_for_their_turn(version: Version) {
    let edge = TestEdge::start(version, 900).await;
    let deadline = Instant::now() + TEST_TIMEOUT;
    let fetch_segment = async |msn: u64| loop {
        let sent_at = Instant::now();
        let response = edge.fetch_response(&format!("s{msn}.m4s")).await;
        match response.bytes().await {
            Ok(body) => return assert!(body == join_parts(6 * msn..6 * msn + 6)),
            // On a busy machine a miss exceeds its wait, which resets a segment that has begun.
            Err(error) => assert!(
                (sent_at + MAX_REWIND_WAIT..deadline).contains(&Instant::now()),
                "{error}"
            ),
        }
    };
    join_all((0..100).map(&fetch_segment)).await;
}
