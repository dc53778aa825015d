//! Hints, segments, ranges and methods.

use livetier_timeline::InitId;
use reqwest::{Method, Version};

use crate::fixture::{PART_LENGTH, TestEdge, create_part, join_parts, send_request};

test_both_versions!(
    hint_is_held_until_its_part_exists_or_the_stream_ends,
    segment_is_its_parts_whole_growing_or_in_ranges,
    head_options_and_other_methods_are_answered,
    shutdown_ends_the_edge_despite_a_held_request,
);

async fn hint_is_held_until_its_part_exists_or_the_stream_ends(version: Version) {
    let edge = TestEdge::start(version, 2).await;
    // Another edge can already have hinted part 3.
    let (unseen_hint, cancelled_hint) = (
        edge.hold_request("p3.m4s").await,
        edge.hold_request("p4.m4s").await,
    );
    assert_eq!(edge.fetch_status("p1000.m4s").await, 404);
    edge.publish_parts(2..4);
    let response = unseen_hint.await.unwrap();
    assert_eq!(
        response.headers()["cache-control"],
        "max-age=86400, immutable"
    );
    assert_eq!(response.bytes().await.unwrap(), create_part(3));
    edge.end_stream();
    let response = cancelled_hint.await.unwrap();
    assert_eq!(response.status(), 404);
    assert_eq!(response.headers()["cache-control"], "no-store");
}

async fn segment_is_its_parts_whole_growing_or_in_ranges(version: Version) {
    let edge = TestEdge::start(version, 122).await;
    let fetch_range = |path, range| send_request(edge.build_request(path).header("range", range));
    assert_eq!(
        edge.fetch_response("s1.m4s").await.bytes().await.unwrap(),
        join_parts(6..12)
    );
    let response = fetch_range("s2.m4s", "bytes=7990-24009").await;
    assert_eq!(response.status(), 206);
    assert_eq!(
        response.headers()["content-range"],
        "bytes 7990-24009/48000"
    );
    assert_eq!(
        response.bytes().await.unwrap(),
        join_parts(12..18).slice(7990..24010)
    );
    assert_eq!(
        fetch_range("p0.m4s", "bytes=-8")
            .await
            .bytes()
            .await
            .unwrap(),
        create_part(0).slice(7992..)
    );
    assert_eq!(fetch_range("p0.m4s", "bytes=8000-").await.status(), 416);

    let growing = edge.fetch_response("s20.m4s").await;
    let open_ended = fetch_range("s20.m4s", "bytes=10-9007199254740991").await;
    edge.publish_parts(122..126);
    assert_eq!(growing.content_length(), None);
    assert_eq!(growing.bytes().await.unwrap(), join_parts(120..126));
    assert_eq!(
        open_ended.headers()["content-range"],
        "bytes 10-9007199254740991/*"
    );
    assert_eq!(
        open_ended.bytes().await.unwrap(),
        join_parts(120..126).slice(10..)
    );
}

async fn head_options_and_other_methods_are_answered(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let send_method = |method| send_request(edge.client.request(method, edge.format_url("p0.m4s")));
    assert_eq!(
        send_method(Method::HEAD).await.headers()["content-length"],
        PART_LENGTH.to_string()
    );
    assert!(
        send_method(Method::OPTIONS).await.headers()["access-control-allow-headers"]
            .as_bytes()
            .starts_with(b"range")
    );
    assert_eq!(send_method(Method::DELETE).await.status(), 405);
    assert_eq!(
        edge.fetch_text(&format!("i{}.mp4", InitId::compute(b"init of v0")))
            .await,
        "init of v0"
    );
    assert!(
        edge.fetch_text("/live/final/manifest.mpd")
            .await
            .contains(r#"value="../final/time""#)
    );
    for path in [
        "i0000000000000000.mp4",
        "../v9/live.m3u8",
        "s18446744073709551615.m4s",
        "/live/final",
        "/player/absent.js",
    ] {
        assert_eq!(edge.fetch_status(path).await, 404, "{path}");
    }
}

async fn shutdown_ends_the_edge_despite_a_held_request(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    edge.fetch_text("live.m3u8").await;
    let held = tokio::spawn(edge.build_request("p1.m4s").send());
    for _ in 0..10 {
        edge.fetch_text("live.m3u8").await;
    }
    edge.context.shutdown_token().cancel();
    edge.task.await.unwrap().unwrap();
    let response = held.await.unwrap().unwrap();
    assert_eq!(response.status(), 503);
    assert_eq!(response.headers()["retry-after"], "1");
}
