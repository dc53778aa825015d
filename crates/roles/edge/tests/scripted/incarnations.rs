//! The names of media files after the origins have begun an incarnation.

use bytes::Bytes;
use livetier_cluster::testing::wait_until;
use livetier_sequencer::Sequencer;
use livetier_timeline::Incarnation;
use reqwest::Version;

use crate::fixture::{STREAM, TestEdge, create_part, join_parts};

test_both_versions!(
    later_files_have_new_names_and_cancelled_names_get_503,
    cached_files_are_not_served_under_the_names_of_a_later_incarnation,
    hint_is_held_while_the_edge_refills_its_live_tail,
);

const INCARNATION: Incarnation = Incarnation(0xabc);

async fn begin_incarnation(edge: &TestEdge, backup: Sequencer) {
    edge.upstream.begin_incarnation(backup, INCARNATION);
    wait_until("the hint has the incarnation", async || {
        let playlist = edge.fetch_text("live.m3u8").await;
        playlist.contains(&format!("HINT:TYPE=PART,URI=\"{INCARNATION}-p8.m4s\""))
    })
    .await;
}

async fn fetch_bytes(edge: &TestEdge, path: &str) -> Bytes {
    let response = edge.fetch_response(path).await.error_for_status();
    response.unwrap().bytes().await.unwrap()
}

async fn assert_names_are_cancelled(edge: &TestEdge) {
    for path in ["p8.m4s", "s1.m4s", "s2.m4s"] {
        let response = edge.build_request(path).send().await.unwrap();
        assert_eq!(response.status(), 503, "{path}");
        assert!(response.headers().contains_key("retry-after"), "{path}");
        let message = response.text().await.unwrap();
        assert!(message.contains("another name"), "{path}: {message}");
    }
}

async fn later_files_have_new_names_and_cancelled_names_get_503(version: Version) {
    let edge = TestEdge::start(version, 8).await;
    begin_incarnation(&edge, edge.upstream.copy_state()).await;
    let hint = edge.hold_request(&format!("{INCARNATION}-p8.m4s")).await;
    edge.publish_parts(8..13);
    assert_eq!(hint.await.unwrap().bytes().await.unwrap(), create_part(8));
    assert_names_are_cancelled(&edge).await;

    let playlist = edge.fetch_text("live.m3u8?_HLS_msn=2&_HLS_part=0").await;
    for (name, expected) in [
        ("p7.m4s".into(), create_part(7)),
        ("s0.m4s".into(), join_parts(0..6)),
        (format!("{INCARNATION}-p12.m4s"), create_part(12)),
        (format!("{INCARNATION}-s1.m4s"), join_parts(6..12)),
    ] {
        let is_listed = |line: &str| line == name || line.contains(&format!("URI=\"{name}\""));
        assert!(playlist.lines().any(is_listed), "{name}: {playlist}");
        assert_eq!(fetch_bytes(&edge, &name).await, expected, "{name}");
    }
    for index in 0..13 {
        (edge.upstream).publish_next_part(STREAM, "v1", create_part(index));
    }
    let manifest = edge
        .fetch_text(&format!("/live/{STREAM}/manifest.mpd"))
        .await;
    let template = format!("/v0/{INCARNATION}-s$Number$.m4s");
    assert!(manifest.contains(&template), "{manifest}");
    let unknown_name = format!("{}-p0.m4s", Incarnation(0xdef));
    assert_eq!(edge.fetch_status(&unknown_name).await, 404);
}

async fn cached_files_are_not_served_under_the_names_of_a_later_incarnation(version: Version) {
    let edge = TestEdge::start(version, 8).await;
    let backup = edge.upstream.copy_state();
    edge.publish_parts(8..12);
    assert_eq!(fetch_bytes(&edge, "p8.m4s").await, create_part(8));
    assert_eq!(fetch_bytes(&edge, "s1.m4s").await, join_parts(6..12));

    begin_incarnation(&edge, backup).await;
    for index in 100..104 {
        (edge.upstream).publish_next_part(STREAM, "v0", create_part(index));
    }
    let segment = [join_parts(6..8), join_parts(100..104)].concat();
    for (file, expected) in [
        ("p8.m4s", create_part(100)),
        ("s1.m4s", segment.into()),
        // The DASH template names earlier segments with the latest incarnation.
        ("s0.m4s", join_parts(0..6)),
    ] {
        let name = format!("{INCARNATION}-{file}");
        assert_eq!(fetch_bytes(&edge, &name).await, expected, "{name}");
    }
    assert_names_are_cancelled(&edge).await;
}

async fn hint_is_held_while_the_edge_refills_its_live_tail(version: Version) {
    let edge = TestEdge::start(version, 8).await;
    let (upstream, last_key) = (&edge.upstream, edge.get_part_key(7));
    assert_eq!(fetch_bytes(&edge, "p7.m4s").await, create_part(7));
    let fetch_count = upstream.count_fetches(last_key);
    let stalled_bodies = [(); 4].map(|()| upstream.script_fetch(last_key));
    upstream.begin_incarnation(upstream.copy_state(), INCARNATION);
    wait_until("the edge refills its cache", async || {
        upstream.count_fetches(last_key) > fetch_count
    })
    .await;
    let hint = edge.hold_request(&format!("{INCARNATION}-p8.m4s")).await;
    drop(stalled_bodies);
    edge.publish_parts(8..9);
    assert_eq!(hint.await.unwrap().bytes().await.unwrap(), create_part(8));
}
