//! The files of a text track, which the edge renders without a fetch.

use std::time::Duration;

use livetier_relay::{
    read_clock,
    testing::{ScriptedUpstream, build_definition},
};
use livetier_sequencer::{Command, text::TextUpload};
use livetier_timeline::{Cue, TrackDefinition, TrackKind};
use reqwest::Version;

use crate::{
    fixture::{STREAM, TestEdge},
    playback::Playback,
};

test_both_versions!(
    text_is_released_with_its_video_and_never_changes,
    reload_of_an_idle_text_track_is_held_until_its_part_exists,
);

/// Starts an edge with two parts of video, and the track `text` with a cue from 0.7 to 1.5 s.
async fn start_edge(version: Version) -> TestEdge {
    let edge = TestEdge::start(version, 2).await;
    add_text_track(&edge.upstream);
    edge
}

fn add_text_track(upstream: &ScriptedUpstream) {
    let track = TrackDefinition {
        name: "text".into(),
        kind: TrackKind::Text,
        bandwidth: 1000,
        codecs: "wvtt".into(),
        ..TrackDefinition::default()
    };
    let upload = TextUpload {
        stream: STREAM.into(),
        track: track.clone(),
        cues: vec![Cue {
            start_us: 700_000,
            end_us: 1_500_000,
            text: "Goal".into(),
            ..Cue::default()
        }],
        ..TextUpload::default()
    };
    for command in [
        Command::PutTrack {
            stream: STREAM.into(),
            description: track.into(),
            from_msn: None,
            writer: String::new(),
        },
        Command::PutText {
            upload: upload.into(),
            received_at_us: 0,
        },
    ] {
        upstream.apply_command(command).unwrap();
    }
}

async fn text_is_released_with_its_video_and_never_changes(version: Version) {
    let edge = start_edge(version).await;
    let part = edge.hold_request("../text/p2.vtt").await;
    let segment = edge.hold_request("../text/s0.vtt").await;
    let growing = edge.fetch_response("../text/s0.m4s").await;
    assert_eq!(growing.headers()["content-type"], "application/mp4");
    edge.publish_parts(2..7);
    for task in [part, segment] {
        let response = task.await.unwrap();
        assert_eq!(
            response.headers()["content-type"],
            "text/vtt; charset=utf-8"
        );
        let text = response.text().await.unwrap();
        assert!(
            text.ends_with("MPEGTS:90\n\n00:00:00.700 --> 00:00:01.500\nGoal\n\n"),
            "{text}"
        );
    }
    let mut chunks = Vec::new();
    for index in 0..6 {
        let response = edge.fetch_response(&format!("../text/p{index}.m4s")).await;
        chunks.extend(response.bytes().await.unwrap());
    }
    assert_eq!(growing.bytes().await.unwrap(), chunks);
    assert!(!edge.fetch_text("../text/p1.vtt").await.contains("Goal"));
    assert_eq!(edge.fetch_status("p1.vtt").await, 404);
}

async fn reload_of_an_idle_text_track_is_held_until_its_part_exists(version: Version) {
    let edge = start_edge(version).await;
    let path = "../text/live.m3u8?_HLS_msn=0&_HLS_part=2";
    let reload = edge.hold_request(path).await;
    // This is 0.65 target durations.
    tokio::time::sleep(Duration::from_secs(13)).await;
    edge.publish_parts(2..4);
    let text = reload.await.unwrap().text().await.unwrap();
    let mut parts = text.lines().filter(|line| line.starts_with("#EXT-X-PART:"));
    assert!(parts.any(|line| line.contains("URI=\"p2.vtt\"")), "{text}");
}

#[tokio::test(start_paused = true)]
async fn plain_reload_of_text_is_delayed_only_while_the_encoder_pauses() {
    let mut playback = Playback::start_without_media(build_definition(1));
    playback.publish_segments(1).await;
    add_text_track(&playback.upstream);
    playback.fetch_text(0, "live.m3u8").await;
    playback.publish_segments(1).await;
    for (pause_ms, track, expected_ms) in [
        (0, "text", 0..150),
        (1600, "v0", 0..150),
        (0, "text", 300..400),
    ] {
        for _ in 0..pause_ms / 40 {
            playback.advance_time(40).await;
        }
        let (path, started_at) = (
            format!("/{}/{track}/live.m3u8", playback.epoch),
            read_clock(),
        );
        playback.fetch_text(0, &path).await;
        let duration_ms = (read_clock() - started_at).as_millis();
        assert!(expected_ms.contains(&duration_ms), "{track}: {duration_ms}");
    }
}
