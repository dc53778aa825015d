//! The playlists and documents of a stream that has ended.

use std::time::Duration;

use livetier_cluster::testing::wait_until;
use livetier_edge::testing::RequestId;
use livetier_relay::{read_clock, testing::ProbeMode};
use reqwest::Version;

use crate::{
    fixture::{STREAM, TestEdge},
    playback::Playback,
};

test_both_versions!(
    edge_without_a_path_refuses_the_documents_of_an_ended_stream,
    delta_reload_that_is_held_at_the_end_gets_a_full_playlist,
);

async fn edge_without_a_path_refuses_the_documents_of_an_ended_stream(version: Version) {
    let edge = TestEdge::start(version, 12).await;
    edge.end_stream();
    wait_until("the stream has ended", async || {
        edge.fetch_text("live.m3u8").await.contains("ENDLIST")
    })
    .await;
    edge.upstream.set_probe_mode(ProbeMode::Hold);
    let documents =
        ["master.m3u8", "dvr.m3u8", "manifest.mpd"].map(|name| format!("/live/{STREAM}/{name}"));
    // The stream may have been deleted, so its media playlists need the read barrier too.
    let playlists = ["live.m3u8", "dvr.m3u8", "live.m3u8?_HLS_msn=1"].map(String::from);
    for path in documents.iter().chain(&playlists) {
        let request = edge.build_request(path);
        assert_eq!(request.send().await.unwrap().status(), 503, "{path}");
    }
}

async fn delta_reload_that_is_held_at_the_end_gets_a_full_playlist(version: Version) {
    let edge = TestEdge::start(version, 72).await;
    let reload = edge
        .hold_request("live.m3u8?_HLS_msn=12&_HLS_part=0&_HLS_skip=YES")
        .await;
    edge.end_stream();
    let playlist = reload.await.unwrap().text().await.unwrap();
    assert!(
        playlist.contains("#EXT-X-ENDLIST") && !playlist.contains("#EXT-X-SKIP"),
        "{playlist}"
    );
}

#[tokio::test(start_paused = true)]
async fn last_reload_of_a_clip_that_is_read_late_waits_for_its_end_tag() {
    let mut playback = Playback::start(false).await;
    let master = playback.fetch_text(0, "/master.m3u8?start=0&end=10").await;
    let name = master.trim_end().rsplit('/').next().unwrap();
    (playback.edge).set_turn_delay(Some(Duration::from_millis(250)));
    let file = format!("{name}?_HLS_msn=6&_HLS_part=0");
    let id = RequestId {
        connection: 0,
        stream: 1,
    };
    let target = format!("/live/{STREAM}/{}/v0/{file}", playback.epoch);
    (playback.edge).send_request(id, &target, read_clock());
    assert!(playback.edge.poll_response().is_none());
    playback.edge.set_turn_delay(None);
    playback.advance_time(150).await;
    let (_, response) = playback.edge.poll_response().unwrap();
    assert!(response.body.ends_with(b"#EXT-X-ENDLIST\n"));
}
