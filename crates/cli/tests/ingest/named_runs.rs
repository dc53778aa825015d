//! Encoders that name their run in the URL.

use std::io::Write;

use flate2::{Compression, write::GzEncoder};
use livetier_cluster::{Signal, testing::wait_until};
use livetier_node::TokenScope;

use crate::{
    encoder::{ALL_TRACKS, STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY, STANDBY_GATEWAY},
    gateway_faults::{assert_timeline, signal_two_origins},
};

async fn start_run(fixture: &Fixture, gateway: &str, run: &str) -> ScriptedEncoder {
    let encoder = ScriptedEncoder::with_run(fixture, gateway, run);
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..2).await;
    fixture.wait_for_empty_spool(gateway, STREAM).await;
    encoder
}

#[tokio::test]
async fn identical_restart_under_a_new_name_is_published_again() {
    let fixture = Fixture::start().await;
    start_run(&fixture, GATEWAY, "first").await;
    fixture.wait_for_position(STREAM, (1, 6)).await;
    start_run(&fixture, GATEWAY, "second").await;
    assert_timeline(&fixture.finish_stream(STREAM).await, &[0, 2, 0, 2], &[2]);
}

#[tokio::test]
async fn one_run_continues_on_another_gateway_inside_a_segment() {
    let fixture = Fixture::start().await;
    let first = start_run(&fixture, GATEWAY, "only").await;
    first.send_parts(ALL_TRACKS, 2, 3).await;
    fixture.wait_for_position(STREAM, (2, 3)).await;
    // The second gateway has neither the sections nor the earlier segments.
    let second = ScriptedEncoder::with_run(&fixture, STANDBY_GATEWAY, "only");
    second.send_segments(ALL_TRACKS, 2..4).await;
    first.send_segments(ALL_TRACKS, 2..5).await;
    let renditions = fixture.finish_stream(STREAM).await;
    assert_timeline(&renditions, &[0, 2, 4, 6, 8], &[]);
    for (track, rendition) in renditions.iter().enumerate() {
        assert!(rendition.segments[2].bytes == first.create_parts(track, 2).concat());
    }
}

#[tokio::test]
async fn reused_name_is_refused_and_what_was_confirmed_stays_retrievable() {
    let fixture = Fixture::start().await;
    let first = start_run(&fixture, GATEWAY, "reused").await;
    fixture.wait_for_position(STREAM, (1, 6)).await;
    let other_file = first.create_file(1, 0..2);
    let (status, message) = first.send_file("stream0.mp4", other_file.clone()).await;
    assert!(
        status == 409 && message.contains("run_reused"),
        "{status} {message}"
    );

    // A gateway that has not seen the run, and cannot ask the origins, has to confirm the media.
    signal_two_origins(&fixture, Signal::STOP);
    let second = ScriptedEncoder::with_run(&fixture, STANDBY_GATEWAY, "reused");
    assert_eq!(
        second.send_file("stream0.mp4", other_file.clone()).await.0,
        200
    );
    signal_two_origins(&fixture, Signal::CONT);
    fixture.wait_for_empty_spool(STANDBY_GATEWAY, STREAM).await;
    let recordings = fixture.download_recordings(STREAM, "stream0").await;
    let [first_count, other_count] = [first.create_file(0, 0..2), other_file].map(|file| {
        let last_part = &file[file.len() - 1000..];
        recordings
            .iter()
            .filter(|bytes| bytes.ends_with(last_part))
            .count()
    });
    assert_eq!((recordings.len(), first_count, other_count), (2, 1, 1));
}

#[tokio::test]
async fn body_may_be_compressed_with_gzip() {
    let fixture = Fixture::start().await;
    let file = ScriptedEncoder::new(&fixture, GATEWAY).create_file(0, 0..3);
    let mut compressor = GzEncoder::new(Vec::new(), Compression::fast());
    compressor.write_all(&file).unwrap();
    let compressed = compressor.finish().unwrap();
    let send_body = async |body: &[u8]| {
        let url = fixture.build_cmaf_url(GATEWAY, STREAM) + "/run=gzip/video.mp4";
        let request = (fixture.client().post(url).body(body.to_vec()))
            .bearer_auth(fixture.read_token(TokenScope::Ingest))
            .header("content-encoding", "gzip");
        request.send().await.unwrap().status()
    };
    assert_eq!(send_body(&compressed).await, 200);
    assert_eq!(send_body(&compressed[..compressed.len() - 1]).await, 400);
    wait_until("the recording is complete", async || {
        fixture.download_recordings(STREAM, "video").await == [file.clone()]
    })
    .await;
}
