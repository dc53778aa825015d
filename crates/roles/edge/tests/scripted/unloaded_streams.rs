//! The first requests for streams that the edge has not loaded.

use livetier_relay::{Priority, testing::build_definition};
use livetier_sequencer::Command;
use livetier_timeline::Epoch;
use reqwest::Version;

use crate::fixture::{TestEdge, create_part};

test_both_versions!(
    first_request_of_any_kind_finds_its_stream,
    first_playlist_starts_at_the_live_window,
    oldest_listed_part_is_fetched_at_live_priority,
    name_of_an_unloaded_stream_follows_its_deletion_and_creation,
);

/// Creates `name` with `part_count` parts in `v0`, while the edge has a viewer of another stream.
async fn create_unwatched_stream(edge: &TestEdge, name: &str, part_count: u64) -> Epoch {
    edge.fetch_text("/live/final/master.m3u8").await;
    let epoch = edge.upstream.create_stream(name, build_definition(1));
    for index in 0..part_count {
        (edge.upstream).publish_next_part(name, "v0", create_part(index));
    }
    epoch
}

async fn first_request_of_any_kind_finds_its_stream(version: Version) {
    let edge = TestEdge::start(version, 6).await;
    let epoch = create_unwatched_stream(&edge, "listed", 9).await;
    let text = edge
        .fetch_text(&format!("/live/listed/{epoch}/v0/dvr.m3u8"))
        .await;
    assert_eq!(text.matches("#EXT-X-PART:").count(), 9, "{text}");
    let part_name = text
        .split("#EXT-X-PART:")
        .nth(1)
        .unwrap()
        .split('"')
        .nth(1)
        .unwrap();

    let epoch = create_unwatched_stream(&edge, "fetched", 600).await;
    let path = format!("/live/other/{epoch}/v0/{part_name}");
    assert_eq!(edge.fetch_status(&path).await, 404);
    let response = edge.fetch_response(&path.replace("other", "fetched")).await;
    assert!(response.bytes().await.unwrap() == create_part(0));
}

/// An empty listing would make every later playlist of this viewer span the whole window.
async fn first_playlist_starts_at_the_live_window(version: Version) {
    let edge = TestEdge::start(version, 6).await;
    create_unwatched_stream(&edge, "long", 6 * 300).await;
    let first = edge.fetch_text("/live/long/master.m3u8").await;
    let path = first.lines().find(|line| line.ends_with(".m3u8")).unwrap();
    let text = edge.fetch_text(&format!("/live/long/{path}")).await;
    // It starts at segment 256 if the history has loaded, and otherwise with the tail.
    let segment_count = text.matches("#EXTINF").count();
    assert!((15..=44).contains(&segment_count), "{text}");
}

/// Below live priority, an upstream pauses the fetch whenever a live part is late, and the viewer gets 503.
async fn oldest_listed_part_is_fetched_at_live_priority(version: Version) {
    let edge = TestEdge::start(version, 6).await;
    let epoch = create_unwatched_stream(&edge, "joined", 22).await;
    let directory = format!("/live/joined/{epoch}/v0");
    let text = edge.fetch_text(&format!("{directory}/dvr.m3u8")).await;
    assert_eq!(text.matches("#EXT-X-PART:").count(), 22, "{text}");
    let response = edge.fetch_response(&format!("{directory}/p0.m4s")).await;
    assert!(response.bytes().await.unwrap() == create_part(0));
    let fetches = edge.upstream.get_fetches();
    let fetch = (fetches.iter()).find(|fetch| (fetch.key.epoch, fetch.key.index) == (epoch, 0));
    assert_eq!(fetch.map(|fetch| fetch.priority), Some(Priority::Live));
}

async fn name_of_an_unloaded_stream_follows_its_deletion_and_creation(version: Version) {
    let edge = TestEdge::start(version, 6).await;
    let delete_stream = || {
        let stream = "reused".into();
        edge.upstream
            .apply_command(Command::DeleteStream { stream })
            .unwrap();
    };
    create_unwatched_stream(&edge, "reused", 6).await;
    assert_eq!(edge.fetch_status("/live/absent/master.m3u8").await, 404);
    delete_stream();
    assert_eq!(edge.fetch_status("/live/reused/master.m3u8").await, 404);
    for _ in 0..2 {
        let epoch = create_unwatched_stream(&edge, "reused", 6).await;
        let text = edge.fetch_text("/live/reused/master.m3u8").await;
        assert!(text.contains(&epoch.to_string()), "{text}");
        delete_stream();
    }
}
