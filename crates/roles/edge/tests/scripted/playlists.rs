//! Blocking reloads, the read barrier and the freshness rule.

use livetier_cluster::testing::wait_until;
use livetier_relay::testing::{ProbeMode, build_definition};
use livetier_sequencer::Command;
use livetier_timeline::TrackKind;
use reqwest::Version;

use crate::{
    fixture::{STREAM, TestEdge, create_part, send_request},
    playback::Playback,
};

test_both_versions!(
    unknown_track_is_denied_only_after_the_read_barrier,
    blocking_reload_waits_for_its_part_or_segment,
    requests_see_what_was_committed_just_before_them,
    edge_without_a_path_refuses_playlists_and_serves_held_media,
    idle_stream_stays_fresh_and_holds_for_three_target_durations,
    cold_edge_lists_the_whole_rewind_window,
    only_a_long_playlist_has_brotli,
    gap_releases_a_blocking_reload_and_keeps_the_hint_valid,
);

async fn blocking_reload_waits_for_its_part_or_segment(version: Version) {
    let edge = TestEdge::start(version, 4).await;
    for query in [
        "_HLS_part=1",
        "_HLS_msn=3",
        "_HLS_msn=0&_HLS_part=13",
        "_HLS_msn=x",
    ] {
        assert_eq!(
            edge.fetch_status(&format!("live.m3u8?{query}")).await,
            400,
            "{query}"
        );
    }
    for (index, query) in (4..).zip([
        "_HLS_msn=0&_HLS_part=4",
        "_HLS_msn=0",
        "_HLS_msn=0&_HLS_part=99",
    ]) {
        let reload = edge.hold_request(&format!("live.m3u8?{query}")).await;
        edge.publish_parts(index..index + 1);
        let response = reload.await.unwrap();
        assert_eq!(response.headers()["vary"], "accept-encoding");
        assert!(
            response
                .text()
                .await
                .unwrap()
                .contains(&format!("0.333333,URI=\"p{index}.m4s\"")),
            "{query}"
        );
    }
    let reload = edge.hold_request("live.m3u8?_HLS_msn=2").await;
    edge.end_stream();
    assert!(
        reload
            .await
            .unwrap()
            .text()
            .await
            .unwrap()
            .ends_with("#EXT-X-ENDLIST\n")
    );
    assert!(
        edge.fetch_text("live.m3u8?_HLS_msn=99")
            .await
            .ends_with("#EXT-X-ENDLIST\n")
    );
}

async fn requests_see_what_was_committed_just_before_them(version: Version) {
    let edge = TestEdge::start(version, 0).await;
    for index in 0..50 {
        edge.publish_parts(index..index + 1);
        assert!(
            edge.fetch_text("live.m3u8")
                .await
                .contains(&format!("TYPE=PART,URI=\"p{}.m4s\"", index + 1))
        );
        let name = format!("new-{index}");
        let epoch = edge.upstream.create_stream(&name, build_definition(1));
        edge.upstream.publish_next_part(&name, "v0", "bytes".into());
        let path = if index % 2 == 0 {
            "master.m3u8".into()
        } else {
            format!("{epoch}/v0/p0.m4s")
        };
        assert_eq!(
            edge.fetch_status(&format!("/live/{name}/{path}")).await,
            200
        );
    }
    let hint = edge.hold_request("p50.m4s").await;
    edge.upstream
        .apply_command(Command::DeleteStream {
            stream: STREAM.into(),
        })
        .unwrap();
    assert_eq!(hint.await.unwrap().status(), 404);
    assert_eq!(edge.fetch_status("live.m3u8").await, 404);
}

async fn edge_without_a_path_refuses_playlists_and_serves_held_media(version: Version) {
    let edge = TestEdge::start(version, 3).await;
    edge.fetch_text("live.m3u8").await;
    edge.upstream.set_probe_mode(ProbeMode::Hold);
    wait_until("the edge is not ready", async || !edge.context.is_ready()).await;
    for path in [
        "live.m3u8",
        "live.m3u8?_HLS_msn=0&_HLS_part=0",
        "live.m3u8?_HLS_msn=99",
        "p99.m4s",
        "/live/absent/master.m3u8",
    ] {
        let response = edge.build_request(path).send().await.unwrap();
        assert_eq!(response.status(), 503, "{path}");
        assert_eq!(response.headers()["retry-after"], "1");
    }
    assert_eq!(
        edge.fetch_response("p2.m4s").await.bytes().await.unwrap(),
        create_part(2)
    );
    edge.upstream.set_running(false);
    edge.publish_parts(3..600);
    edge.upstream.set_probe_mode(ProbeMode::Answer);
    edge.upstream.set_running(true);
    assert!(
        edge.fetch_text("live.m3u8?_HLS_msn=0&_HLS_part=0")
            .await
            .contains("p600.m4s")
    );
}

async fn idle_stream_stays_fresh_and_holds_for_three_target_durations(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    wait_until("a held reload times out", async || {
        let started_at = std::time::Instant::now();
        let response = edge
            .build_request("live.m3u8?_HLS_msn=0&_HLS_part=1")
            .send()
            .await
            .unwrap();
        assert_eq!(response.status(), 503);
        started_at.elapsed().as_secs() >= 6
            && response
                .text()
                .await
                .unwrap()
                .contains("three target durations")
    })
    .await;
    assert_eq!(edge.fetch_status("live.m3u8").await, 200);
}

async fn cold_edge_lists_the_whole_rewind_window(version: Version) {
    let edge = TestEdge::start(version, 3000).await;
    assert_eq!(
        edge.fetch_text("dvr.m3u8").await.matches("#EXTINF").count(),
        500
    );
    wait_until("a delta skips the history", async || {
        (edge.fetch_text("dvr.m3u8?_HLS_skip=YES").await).contains("SKIPPED-SEGMENTS=493\n")
    })
    .await;
    let response = send_request(
        edge.build_request("dvr.m3u8")
            .header("accept-encoding", "gzip"),
    )
    .await;
    assert_eq!(response.headers()["content-encoding"], "gzip");
    assert_eq!(response.headers()["cache-control"], "no-store");
}

async fn gap_releases_a_blocking_reload_and_keeps_the_hint_valid(version: Version) {
    let edge = TestEdge::start(version, 2).await;
    for index in 0..8 {
        edge.upstream
            .publish_next_part(STREAM, "v1", create_part(index));
    }
    let reload = edge.hold_request("live.m3u8?_HLS_msn=0&_HLS_part=2").await;
    let hint = edge.hold_request("p2.m4s").await;
    edge.upstream
        .apply_command(Command::Discontinuity {
            stream: STREAM.into(),
            request_id: None,
            writer: None,
            explicit_gaps: false,
        })
        .unwrap();
    assert!(
        reload
            .await
            .unwrap()
            .text()
            .await
            .unwrap()
            .contains("#EXT-X-GAP\n")
    );
    assert_eq!(edge.fetch_status("s1.m4s").await, 404);
    edge.publish_parts(2..3);
    assert_eq!(hint.await.unwrap().bytes().await.unwrap(), create_part(2));
    assert!(
        edge.fetch_text("live.m3u8")
            .await
            .contains("#EXT-X-DISCONTINUITY\n")
    );
}

async fn unknown_track_is_denied_only_after_the_read_barrier(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    assert_eq!(edge.fetch_status("../a0/live.m3u8").await, 404);
    edge.upstream.set_probe_mode(ProbeMode::Hold);
    for path in ["../a0/live.m3u8", "../a0/p0.m4s"] {
        assert_eq!(edge.build_request(path).send().await.unwrap().status(), 503);
    }
}

#[tokio::test(start_paused = true)]
async fn last_hint_of_a_dead_audio_track_is_not_held() {
    let mut definition = build_definition(2);
    for track in &mut definition.tracks {
        (track.kind, track.resolution) = (TrackKind::Audio, None);
    }
    let mut playback = Playback::start_with_definition(false, definition).await;
    playback
        .upstream
        .publish_next_part(STREAM, "v1", create_part(0));
    let command = Command::InsertGaps {
        stream: STREAM.into(),
        track: "v1".into(),
        next_msn: 20,
        writer: String::new(),
    };
    playback.upstream.apply_command(command).unwrap();
    let path = format!("/{}/v1/", playback.epoch);
    // A cold edge gets the substitutes with its copy of the timeline.
    playback.replace_edge();
    let playlist = playback.fetch_text(0, &format!("{path}live.m3u8")).await;
    assert!(playlist.contains("\n../v0/s19.m4s\n"), "{playlist}");
    let response = playback.fetch_file(0, &format!("{path}p1.m4s")).await;
    assert_eq!(response.status, Some(503));
    assert!(response.body.starts_with(b"the track has stopped"));
}

async fn only_a_long_playlist_has_brotli(version: Version) {
    let edge = TestEdge::start(version, 3600).await;
    for (path, codings, expected) in [
        ("dvr.m3u8", "gzip, deflate, br, zstd", "br"),
        ("dvr.m3u8", "gzip, br;q=0", "gzip"),
        ("live-512.m3u8", "gzip, br", "gzip"),
    ] {
        let response =
            send_request(edge.build_request(path).header("accept-encoding", codings)).await;
        assert_eq!(response.headers()["content-encoding"], expected, "{path}");
    }
}
