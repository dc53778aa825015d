//! Whom an edge refuses, and when. Time is virtual.

use std::time::Duration;

use livetier_edge::testing::RequestId;
use livetier_relay::{
    read_clock,
    testing::{ProbeMode, build_definition},
};
use livetier_timeline::StreamDefinition;
use livetier_wire::ProbeError;

use crate::playback::Playback;

#[tokio::test(start_paused = true)]
async fn reload_is_held_longer_during_an_election_than_without_a_path() {
    for (error, expected_ms) in [
        (ProbeError::NoLeaderAtMajority, 4800..5100),
        (ProbeError::NoLeader, 2300..2600),
        (ProbeError::NoPath, 1000..1300),
    ] {
        let mut playback = Playback::start(false).await;
        playback.upstream.set_probe_mode(ProbeMode::Fail(error));
        let start = read_clock();
        let response = playback.fetch_file(0, "live.m3u8?_HLS_msn=20").await;
        let held_ms = (read_clock() - start).as_millis();
        assert_eq!(response.status, Some(503));
        assert!(
            expected_ms.contains(&held_ms),
            "{error:?}: held_ms={held_ms}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn full_edge_refuses_playlists_and_hints_but_no_published_media() {
    let mut playback = Playback::start(false).await;
    playback.fill_edge().await;
    for (file, expected_status) in [
        ("live.m3u8", 503),
        ("p120.m4s", 503),
        ("s20.m4s", 503),
        ("/master.m3u8", 503),
        ("/manifest.mpd", 503),
        ("p119.m4s", 200),
        ("s19.m4s", 200),
        ("/master.m3u8?steering=true", 503),
        ("/steering.json", 200),
    ] {
        let response = playback.fetch_file(200, file).await;
        assert_eq!(response.status, Some(expected_status), "{file}");
    }
    playback.edge.set_full(false);
    assert_eq!(
        playback.fetch_file(200, "live.m3u8").await.status,
        Some(200)
    );
}

#[tokio::test(start_paused = true)]
async fn full_edge_serves_a_steered_first_document_if_another_edge_has_room() {
    let mut playback = Playback::start(false).await;
    playback.fill_edge().await;
    playback.edge.add_spare_edge();
    tokio::time::advance(Duration::from_millis(200)).await;
    playback.fetch_file(100, "live.m3u8").await;
    let response = playback.fetch_file(200, "/master.m3u8?steering=true").await;
    assert_eq!(response.status, Some(200));
}

#[tokio::test(start_paused = true)]
async fn shed_viewer_that_stays_gets_its_reloads_but_no_new_session() {
    let mut playback = Playback::start(false).await;
    playback.fill_edge().await;
    playback.edge.shed_connection(100);
    for (file, expected_status) in [
        ("live.m3u8", 200),
        ("/master.m3u8", 503),
        ("live.m3u8", 200),
    ] {
        let response = playback.fetch_file(100, file).await;
        assert_eq!(response.status, Some(expected_status), "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn full_edge_serves_a_further_connection_of_an_http1_viewer_also_after_it_was_shed() {
    let mut playback = Playback::start(false).await;
    playback.edge.uses_http1 = true;
    playback.fetch_file(0, "/master.m3u8?token=a").await;
    playback.edge.set_full(true);
    let fetch_status = async |playback: &mut Playback, connection, token| {
        let file = format!("live.m3u8?token={token}");
        playback.fetch_file(connection, &file).await.status.unwrap()
    };
    assert_eq!(fetch_status(&mut playback, 1, "a").await, 200);
    assert_eq!(fetch_status(&mut playback, 2, "b").await, 503);
    playback.edge.shed_connection(1);
    assert_eq!(fetch_status(&mut playback, 1, "a").await, 200);
    assert_eq!(fetch_status(&mut playback, 3, "a").await, 200);
    let entry = playback.fetch_file(3, "/master.m3u8?token=a").await;
    assert_eq!(entry.status, Some(503));
}

#[tokio::test(start_paused = true)]
async fn full_edge_limits_the_players_that_start_on_an_admitted_connection() {
    assert_eq!(count_started_players("/master.m3u8").await, 16);
}

#[tokio::test(start_paused = true)]
async fn full_edge_limits_the_dash_players_that_start_on_an_admitted_connection() {
    assert_eq!(count_started_players("/manifest.mpd").await, 16);
}

#[tokio::test(start_paused = true)]
async fn full_edge_refuses_the_steered_players_that_it_cannot_send_elsewhere() {
    assert_eq!(count_started_players("/master.m3u8?steering=true").await, 0);
}

/// An open bug: nothing in this request differs from a present viewer's reload.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a full edge admitted every player")]
async fn full_edge_limits_the_players_that_start_with_a_media_playlist() {
    let player_count = count_started_players("live.m3u8").await;
    assert!(player_count < 40, "a full edge admitted every player");
}

#[tokio::test(start_paused = true)]
async fn connection_with_a_large_backlog_starts_no_rewind_fetch() {
    let mut playback = Playback::start(false).await;
    playback.relay.evict_cache();
    playback.edge.set_queued_bytes(0, 256 << 20);
    for (connection, file, expected_status) in [
        (0, "s1.m4s", 503),
        (0, "s19.m4s", 200),
        (1, "s1.m4s", 200),
        (0, "s1.m4s", 200),
    ] {
        let response = playback.fetch_file(connection, file).await;
        assert_eq!(
            response.status,
            Some(expected_status),
            "connection={connection}, {file}"
        );
    }
}

/// Starts 40 players with `first_file`, on one admitted connection of a full edge.
async fn count_started_players(first_file: &str) -> u32 {
    let definition = StreamDefinition {
        segment_duration_us: Some(2_000_000),
        ..build_definition(1)
    };
    let (mut playback, mut player_count) =
        (Playback::start_with_definition(false, definition).await, 0);
    playback.fill_edge().await;
    for _ in 0..40 {
        player_count += u32::from(playback.fetch_file(100, first_file).await.status == Some(200));
    }
    assert_eq!(playback.fetch_file(100, "s18.m4s").await.status, Some(200));
    player_count
}

#[tokio::test(start_paused = true)]
async fn playlist_that_waits_for_its_turn_is_replaced_at_each_publication() {
    let mut playback = Playback::start(false).await;
    playback.edge.set_turn_delay(Some(Duration::ZERO));
    let id = RequestId {
        connection: 0,
        stream: 1,
    };
    let target = format!(
        "/live/final/{}/v0/live.m3u8?_HLS_msn=20&_HLS_part=0",
        playback.epoch
    );
    playback.edge.send_request(id, &target, read_clock());
    playback.publish_segments(1).await;
    let text = String::from_utf8(playback.edge.poll_response().unwrap().1.body).unwrap();
    assert!(text.contains("p126.m4s"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn plain_reload_that_is_read_late_needs_only_a_probe_since_its_arrival() {
    for (delay_ms, expected_status) in [(700, Some(200)), (0, None)] {
        let mut playback = Playback::start(false).await;
        (playback.edge).set_turn_delay(Some(Duration::from_millis(delay_ms)));
        let id = RequestId {
            connection: 0,
            stream: 1,
        };
        let target = format!("/live/final/{}/v0/live.m3u8", playback.epoch);
        playback.edge.send_request(id, &target, read_clock());
        let response = playback.edge.poll_response();
        assert_eq!(
            response.and_then(|(_, response)| response.status),
            expected_status
        );
    }
}
