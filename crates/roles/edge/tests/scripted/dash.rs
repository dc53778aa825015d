//! The reloads and the time source of DASH manifests.

use livetier_relay::testing::ProbeMode;
use reqwest::Version;

use crate::fixture::{TestEdge, send_request};

test_both_versions!(
    edge_that_lacks_a_committed_part_refuses_the_manifest,
    reload_is_held_until_the_next_segment_begins,
    time_source_follows_the_media_and_not_the_wall_clock,
    stale_edge_holds_the_requests_of_a_player_without_another_pathway,
    reload_gets_the_final_segments_before_it_turns_static,
    standard_location_gets_the_duration_before_the_manifest_turns_static,
    time_source_of_a_reloaded_manifest_runs_on_during_an_outage,
    gstreamer_gets_a_nominal_duration_while_the_stream_is_live,
    ffmpeg_gets_hls_instead_of_a_finished_manifest_with_two_periods,
);

/// Returns the text between the first `prefix` and the next `terminator`.
fn extract_text<'a>(text: &'a str, prefix: &str, terminator: &str) -> &'a str {
    let (_, rest) = text.split_once(prefix).expect(prefix);
    rest.split_once(terminator).expect(terminator).0
}

/// Returns the first `Location` of any namespace, as dash.js does.
fn parse_location(manifest: &str) -> String {
    let (before_end_tag, _) = manifest.split_once("Location>\n").unwrap();
    let (_, content) = before_end_tag.rsplit_once('>').unwrap();
    resolve_url(extract_text(content, "", "<"))
}

/// Returns the path of `url`, which is escaped for XML and relative to the stream's directory.
fn resolve_url(url: &str) -> String {
    format!("/live/final/{}", url.replace("&amp;", "&"))
}

async fn reload_is_held_until_the_next_segment_begins(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let manifest = edge.fetch_text("/live/final/manifest.mpd").await;
    let location = &parse_location(&manifest);
    let started_at = std::time::Instant::now();
    let unchanged = edge.fetch_text(location).await;
    assert!(started_at.elapsed().as_secs() >= 2);
    assert_eq!(&parse_location(&unchanged), location);
    edge.publish_parts(1..7);
    edge.fetch_text("live.m3u8").await;
    let manifest = edge.fetch_text(location).await;
    assert_ne!(&parse_location(&manifest), location);
}

/// The stream's 200 s of media are published at once, so no wall clock matches their end.
async fn time_source_follows_the_media_and_not_the_wall_clock(version: Version) {
    let edge = TestEdge::start(version, 600).await;
    edge.fetch_text("live.m3u8").await;
    let manifest = edge.fetch_text("/live/final/manifest.mpd").await;
    let start_s: f64 = extract_text(&manifest, " start=\"PT", "S").parse().unwrap();
    let time_url = extract_text(extract_text(&manifest, "<UTCTiming", ">"), "value=\"", "\"");
    let clock: jiff::Timestamp = edge
        .fetch_text(&resolve_url(time_url))
        .await
        .parse()
        .unwrap();
    let elapsed_s = clock.as_duration().as_secs_f64() - start_s;
    assert!(
        (199.9..201.6).contains(&elapsed_s),
        "the clock is {elapsed_s} s after the period's start"
    );
}

async fn stale_edge_holds_the_requests_of_a_player_without_another_pathway(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let manifest = edge
        .fetch_text("/live/final/manifest.mpd?reload=true")
        .await;
    let segment_path = extract_text(&manifest, "media=\"", "\"").replace("$Number$", "1");
    edge.upstream.set_probe_mode(ProbeMode::Hold);
    edge.wait_until_refused("live.m3u8").await;
    let started_at = std::time::Instant::now();
    let check_hold = async |path: String| {
        assert_eq!(
            edge.build_request(&path).send().await.unwrap().status(),
            503
        );
        assert!(started_at.elapsed().as_secs() >= 5, "{path} was not held");
    };
    tokio::join!(
        check_hold(parse_location(&manifest)),
        check_hold(format!("/live/final/{segment_path}"))
    );
}

async fn reload_gets_the_final_segments_before_it_turns_static(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let mut manifest = edge.fetch_text("/live/final/manifest.mpd").await;
    edge.end_stream();
    for expected_type in ["dynamic", "static"] {
        manifest = edge.fetch_text(&parse_location(&manifest)).await;
        assert_eq!(extract_text(&manifest, " type=\"", "\""), expected_type);
        assert!(
            manifest.contains("mediaPresentationDuration") == (expected_type == "static")
                && !manifest.contains("<next:S"),
            "{manifest}"
        );
        assert!(expected_type == "dynamic" || !manifest.contains("forecast"));
    }
}

async fn standard_location_gets_the_duration_before_the_manifest_turns_static(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let mut manifest = edge.fetch_text("/live/final/manifest.mpd").await;
    edge.end_stream();
    for expected in [("dynamic", false), ("dynamic", true), ("static", true)] {
        let url = resolve_url(extract_text(&manifest, "<Location>", "<"));
        manifest = edge.fetch_text(&url).await;
        let has_duration = manifest.contains("mediaPresentationDuration");
        assert_eq!(
            (extract_text(&manifest, " type=\"", "\""), has_duration),
            expected
        );
    }
}

async fn time_source_of_a_reloaded_manifest_runs_on_during_an_outage(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let manifest = edge
        .fetch_text("/live/final/manifest.mpd?reload=true")
        .await;
    let time_url = extract_text(extract_text(&manifest, "<UTCTiming", ">"), "value=\"", "\"");
    let time_url = &resolve_url(time_url);
    let earlier = edge.fetch_text(time_url).await;
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    assert!(edge.fetch_text(time_url).await > earlier);
}

async fn edge_that_lacks_a_committed_part_refuses_the_manifest(version: Version) {
    let edge = TestEdge::start(version, 6).await;
    edge.fetch_text("/live/final/manifest.mpd").await;
    let stall_fetch = |()| edge.upstream.script_fetch(edge.get_part_key(6));
    let _stalled_fetches = [(); 1000].map(stall_fetch);
    edge.publish_parts(6..7);
    let request = edge.build_request("/live/final/manifest.mpd");
    assert_eq!(request.send().await.unwrap().status(), 503);
}

async fn gstreamer_gets_a_nominal_duration_while_the_stream_is_live(version: Version) {
    let edge = TestEdge::start(version, 13).await;
    let path = "/live/final/manifest.mpd";
    let fetch_manifest = async |user_agent| {
        let request = edge.build_request(path).header("user-agent", user_agent);
        send_request(request).await.text().await.unwrap()
    };
    let manifest = fetch_manifest("GStreamer souphttpsrc 1.22.0").await;
    assert!(
        manifest.contains(r#"startNumber="0" duration="2000000"/>"#),
        "{manifest}"
    );
    assert!(
        fetch_manifest("Mozilla/5.0")
            .await
            .contains("<SegmentTimeline>")
    );
    edge.end_stream();
    assert!(
        fetch_manifest("GStreamer")
            .await
            .contains("<SegmentTimeline>")
    );
}

async fn ffmpeg_gets_hls_instead_of_a_finished_manifest_with_two_periods(version: Version) {
    for has_restart in [false, true] {
        let edge = TestEdge::start(version, 12).await;
        if has_restart {
            let command = livetier_sequencer::Command::Discontinuity {
                stream: "final".into(),
                request_id: None,
                writer: None,
                explicit_gaps: false,
            };
            edge.upstream.apply_command(command).unwrap();
        }
        edge.publish_parts(12..24);
        let request = edge.build_request("/live/final/manifest.mpd");
        let response = send_request(request.header("user-agent", "Lavf/59.27")).await;
        assert!(response.text().await.unwrap().contains("/live.m3u8"));
        edge.end_stream();
        let path = "/live/final/manifest.mpd?start=0";
        assert!(edge.fetch_text(path).await.contains(r#"type="static""#));
        let request = edge.build_request(path).header("user-agent", "Lavf/59.27");
        let text = send_request(request).await.text().await.unwrap();
        assert_eq!(text.contains("/clip-0.m3u8"), has_restart, "{text}");
    }
}
