//! How long documents are held, and when they are rendered. Time is virtual.

use std::time::Duration;

use livetier_edge::testing::RequestId;
use livetier_relay::{
    read_clock,
    testing::{ProbeMode, build_definition},
};
use livetier_timeline::StreamDefinition;
use livetier_wire::ProbeError;

use crate::{fixture::STREAM, playback::Playback};

async fn start_dash_playback() -> Playback {
    let definition = StreamDefinition {
        segment_duration_us: Some(2_000_000),
        ..build_definition(1)
    };
    Playback::start_with_definition(false, definition).await
}

fn send_request(playback: &mut Playback, connection: u64, stream: u32, file: &str) {
    let (id, target) = (
        RequestId { connection, stream },
        format!("/live/{STREAM}/{file}"),
    );
    playback.edge.send_request(id, &target, read_clock());
}

/// Returns the connection and the status of each response that has ended.
fn take_statuses(playback: &mut Playback) -> Vec<(u64, u16)> {
    let responses = std::iter::from_fn(|| playback.edge.poll_response());
    Vec::from_iter(responses.map(|(id, response)| (id.connection, response.status.unwrap())))
}

#[tokio::test(start_paused = true)]
async fn start_overs_are_rendered_in_the_turns_of_their_connections() {
    let mut playback = start_dash_playback().await;
    let (epoch, directive) = (playback.epoch, "_HLS_msn=20&_HLS_part=0");
    playback.edge.holds_turns = true;
    let files = [
        format!("{epoch}/v0/live.m3u8?{directive}"),
        format!("{epoch}/v0/clip-3.m3u8?{directive}"),
        format!("{epoch}/v0/clip-4.m3u8?{directive}"),
        format!("manifest.mpd?reload={epoch}-40&span=clip-5&hold=true"),
        "manifest.mpd?start=0".into(),
        "master.m3u8?start=0".into(),
    ];
    for (connection, file) in (0..).zip(&files) {
        send_request(&mut playback, connection, 1, file);
    }
    playback.publish_backlog(1).await;
    assert_eq!(take_statuses(&mut playback), [(0, 200)]);
    for connection in 1..files.len() as u64 {
        assert!(playback.edge.serve_turn());
        assert_eq!(take_statuses(&mut playback), [(connection, 200)]);
    }
}

#[tokio::test(start_paused = true)]
async fn held_dash_reload_takes_no_turn_until_its_timeout() {
    let mut playback = start_dash_playback().await;
    playback.edge.holds_turns = true;
    let (file, start) = (
        format!("manifest.mpd?reload={}-40&span=clip-5", playback.epoch),
        read_clock(),
    );
    send_request(&mut playback, 0, 1, &file);
    while !playback.edge.serve_turn() {
        assert!(read_clock() < start + Duration::from_secs(10));
        playback.advance_time(10).await;
    }
    assert_eq!(take_statuses(&mut playback), [(0, 200)]);
    let hold_ms = (read_clock() - start).as_millis();
    assert!((2000..2600).contains(&hold_ms), "{hold_ms}");
}

#[tokio::test(start_paused = true)]
async fn connections_with_the_most_held_bytes_are_refused_at_the_limit() {
    let mut playback = start_dash_playback().await;
    let file = format!("manifest.mpd?reload={}-40", playback.epoch);
    let long_file = format!("{file}&padding={}", "x".repeat(30_000));
    send_request(&mut playback, 0, 1, &file);
    for connection in 1..=30 {
        for stream in 0..100 {
            send_request(&mut playback, connection, stream, &long_file);
        }
    }
    let refusals = take_statuses(&mut playback);
    assert!((refusals.iter()).all(|&(connection, status)| connection > 0 && status == 503));
    assert!((3000 - refusals.len()) * long_file.len() <= 36 << 20);
    playback.publish_backlog(1).await;
    let answers = take_statuses(&mut playback);
    assert_eq!(
        (answers[0], answers.len()),
        ((0, 200), 3001 - refusals.len())
    );
}

#[tokio::test(start_paused = true)]
async fn election_holds_no_request_beyond_three_target_durations() {
    let definition = StreamDefinition {
        target_duration_s: 1,
        segment_duration_us: Some(1_000_000),
        ..build_definition(1)
    };
    let mut playback = Playback::start_without_media(definition);
    playback
        .upstream
        .publish_next_part(STREAM, "v0", "part".into());
    playback.fetch_text(0, "live.m3u8").await;
    (playback.upstream).set_probe_mode(ProbeMode::Fail(ProbeError::NoLeaderAtMajority));
    playback.advance_time(100).await;
    let unknown_track = format!("{}/v9/live.m3u8", playback.epoch);
    for file in ["master.m3u8", "manifest.mpd", "time", &unknown_track] {
        send_request(&mut playback, 0, file.len() as u32, file);
    }
    let start = read_clock();
    for (duration_ms, expected_count) in [(2900, 0), (3200, 4)] {
        while read_clock() < start + Duration::from_millis(duration_ms) {
            playback.advance_time(10).await;
        }
        assert_eq!(take_statuses(&mut playback), vec![(0, 503); expected_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn growing_segment_is_not_withheld_from_http10_beyond_three_target_durations() {
    let mut playback = Playback::start(true).await;
    playback.edge.use_http10(0);
    let (file, start) = (format!("{}/v0/s22.m4s", playback.epoch), read_clock());
    send_request(&mut playback, 0, 1, &file);
    send_request(&mut playback, 1, 1, &file);
    for part_count in [0, 0, 0, 0, 13, 1, 1, 1, 1, 1] {
        for _ in 0..part_count {
            (playback.upstream).publish_next_part(STREAM, "v0", "part".into());
        }
        for _ in 0..16 {
            playback.advance_time(50).await;
            if let Some((id, response)) = playback.edge.poll_response() {
                let hold_ms = (read_clock() - start).as_millis();
                match id.connection {
                    0 => assert!(response.status.is_none() && (6000..6500).contains(&hold_ms)),
                    _ => return assert_eq!(response.body, "part".repeat(6).as_bytes()),
                }
            }
        }
    }
    panic!("the HTTP/1.1 response has not ended");
}
