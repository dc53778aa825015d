//! The first requests for streams that the edge has not loaded.

use livetier_edge::testing::RequestId;
use livetier_relay::{Priority, read_clock, testing::build_definition};
use livetier_sequencer::Command;
use livetier_timeline::{Epoch, StreamDefinition};
use reqwest::Version;

use crate::{
    fixture::{STREAM, TestEdge, create_part},
    playback::Playback,
};

test_both_versions!(
    first_request_of_any_kind_finds_its_stream,
    first_playlist_starts_at_the_live_window,
    oldest_listed_part_is_fetched_at_live_priority,
    first_whole_segment_is_fetched_at_live_priority,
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

/// A player without parts starts three target durations behind the live edge.
async fn first_whole_segment_is_fetched_at_live_priority(version: Version) {
    let edge = TestEdge::start(version, 6).await;
    let epoch = create_unwatched_stream(&edge, "joined", 22).await;
    let response = (edge.fetch_response(&format!("/live/joined/{epoch}/v0/s0.m4s"))).await;
    assert_eq!(response.status(), 200);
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

#[tokio::test(start_paused = true)]
async fn stream_stays_loaded_while_its_growing_segment_is_sent() {
    let definition = StreamDefinition {
        target_duration_s: 12,
        ..build_definition(1)
    };
    let mut playback = Playback::start_with_definition(false, definition).await;
    let other = (playback.upstream).create_stream("other", build_definition(1));
    let id = RequestId {
        connection: 0,
        stream: 1,
    };
    let target = format!("/live/{STREAM}/{}/v0/s20.m4s", playback.epoch);
    playback.edge.send_request(id, &target, read_clock());
    for _ in 0..6 {
        for _ in 0..160 {
            playback.relay.request_stream(other);
            playback.advance_time(50).await;
        }
        (playback.upstream).publish_next_part(STREAM, "v0", create_part(0));
    }
    for _ in 0..20 {
        playback.advance_time(50).await;
    }
    let (_, response) = playback.edge.poll_response().unwrap();
    assert_eq!(response.body.len(), 6 * create_part(0).len());
}

#[tokio::test(start_paused = true)]
async fn live_playlist_of_an_idle_stream_needs_only_the_newest_page_of_history() {
    let mut playback = Playback::start(false).await;
    for _ in 0..6 * 1500 {
        (playback.upstream).publish_next_part(STREAM, "v0", "part".into());
    }
    playback.upstream.set_history_held(true);
    playback.replace_edge();
    let id = RequestId {
        connection: 0,
        stream: 1,
    };
    let target = format!("/live/{STREAM}/{}/v0/live-1400.m3u8", playback.epoch);
    playback.edge.send_request(id, &target, read_clock());
    for min_history_msn in [u64::MAX, 1400] {
        assert!(playback.edge.poll_response().is_none());
        playback.upstream.hold_history_before(min_history_msn);
        for _ in 0..20 {
            playback.advance_time(50).await;
        }
    }
    let (_, response) = playback.edge.poll_response().unwrap();
    let text = String::from_utf8(response.body).unwrap();
    assert!(text.contains("#EXT-X-MEDIA-SEQUENCE:1400\n"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn old_segment_does_not_wait_for_the_newer_pages_of_history() {
    let mut playback = Playback::start(false).await;
    for index in 6 * 20..6 * 3000u64 {
        (playback.upstream).publish_next_part(STREAM, "v0", format!("{index},").into());
    }
    playback.upstream.hold_history_from(2500);
    playback.replace_edge();
    for msn in [100, 1023, 1024, 2047] {
        let expected = String::from_iter((6 * msn..6 * msn + 6).map(|index| format!("{index},")));
        assert_eq!(
            playback.fetch_text(0, &format!("s{msn}.m4s")).await,
            expected
        );
    }
}
