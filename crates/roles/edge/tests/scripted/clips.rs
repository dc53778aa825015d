//! The `start` and `end` parameters. The stream's first segment has the date 0 and the number 0.

use livetier_relay::testing::build_definition;
use reqwest::Version;

use crate::{
    fixture::{STREAM, TestEdge, create_part},
    playback::Playback,
};

test_both_versions!(
    finished_clip_has_the_live_uris_and_ignores_directives,
    start_at_the_live_edge_waits_for_its_segment,
    steered_documents_keep_their_clip,
);

async fn start_edge(version: Version) -> TestEdge {
    let edge = TestEdge::start(version, 60).await;
    edge.fetch_text("live.m3u8").await;
    edge
}

async fn finished_clip_has_the_live_uris_and_ignores_directives(version: Version) {
    let edge = start_edge(version).await;
    for file in ["master.m3u8", "dvr.m3u8"] {
        let path = format!("/live/final/{file}?start=1970-01-01T00:00:05Z&end=7.5");
        let text = edge.fetch_text(&path).await;
        assert!(text.ends_with("/v0/clip-2-4.m3u8\n"), "{text}");
    }
    let playlist = edge.fetch_text("clip-2-4.m3u8?_HLS_msn=999").await;
    let names = Vec::from_iter(playlist.lines().filter(|line| !line.starts_with('#')));
    assert_eq!(names, ["s2.m4s", "s3.m4s"]);
    assert!(playlist.ends_with("#EXT-X-ENDLIST\n"));
    let manifest = edge
        .fetch_text("/live/final/manifest.mpd?start=5&end=7.5")
        .await;
    assert!(manifest.contains("\"static\"") && manifest.contains("startNumber=\"2\""));
    for (query, expected) in [("start=x", 400), ("start=5&end=4", 400), ("start=99", 404)] {
        for file in ["master.m3u8", "manifest.mpd"] {
            let path = format!("/live/final/{file}?{query}");
            assert_eq!(edge.fetch_status(&path).await, expected, "{path}");
        }
    }
}

async fn start_at_the_live_edge_waits_for_its_segment(version: Version) {
    let edge = start_edge(version).await;
    let request = edge.hold_request("/live/final/master.m3u8?start=21").await;
    edge.publish_parts(60..67);
    let text = request.await.unwrap().text().await.unwrap();
    assert!(text.ends_with("/v0/clip-10.m3u8\n"), "{text}");
}

async fn steered_documents_keep_their_clip(version: Version) {
    let edge = start_edge(version).await;
    let text = edge
        .fetch_text("/live/final/master.m3u8?start=5&steering=true")
        .await;
    assert!(text.contains("&span=clip-2\""), "{text}");
    for steering in [false, true] {
        let path = format!("/live/final/manifest.mpd?start=5&steering={steering}");
        let manifest = edge.fetch_text(&path).await;
        let (before_end_tag, _) = manifest.split_once("</Location>").unwrap();
        let (_, parameters) = before_end_tag.rsplit_once("manifest.mpd").unwrap();
        let path = format!("/live/final/manifest.mpd{parameters}").replace("&amp;", "&");
        let reloaded = edge.fetch_text(&path).await;
        assert!(reloaded.contains("startNumber=\"2\""), "{reloaded}");
    }
}

#[tokio::test(start_paused = true)]
async fn multivariant_playlist_waits_for_the_listing_of_every_track() {
    let mut playback = Playback::start_with_definition(false, build_definition(2)).await;
    // The first media of `v1` is committed, and its bytes take 300 ms to arrive.
    let key = (playback.upstream).publish_next_part(STREAM, "v1", create_part(0));
    let script = playback.upstream.script_fetch(key);
    tokio::spawn(async move {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        script.send_chunk(create_part(0));
    });
    let text = playback.fetch_text(0, "/master.m3u8?start=0").await;
    assert!(text.contains("/v0/") && text.contains("/v1/"), "{text}");
}
