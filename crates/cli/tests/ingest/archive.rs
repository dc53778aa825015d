//! `livetier archive` and `livetier stream set`.

use std::{fs, path::Path, process::Output};

use axum::{Router, http::Uri};
use bytes::Bytes;
use livetier_cluster::testing::wait_until;
use serde_json::{Value, json};

use crate::{
    encoder::{ALL_TRACKS, STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY},
    playback::{Rendition, fetch_renditions},
};

async fn run_archive(fixture: &Fixture, directory: &Path, flags: &[&str]) -> Output {
    let arguments = [
        "archive",
        STREAM,
        "--json",
        "--output",
        directory.to_str().unwrap(),
    ];
    fixture.run_command(&[&arguments, flags].concat()).await
}

fn parse_result(output: &Output) -> Value {
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn assert_error(output: &Output, expected: &str) {
    assert_eq!(output.status.code(), Some(2));
    assert!(
        String::from_utf8_lossy(&output.stderr).contains(expected),
        "{output:?}"
    );
}

/// Reads the archive through a server of static files.
async fn download_archive(fixture: &Fixture, directory: &Path) -> Vec<Rendition> {
    let directory = directory.to_owned();
    let read_file = async move |uri: Uri| fs::read(directory.join(&uri.path()[1..])).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/master.m3u8", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(read_file)).into_future());
    fetch_renditions(fixture.client(), url.parse().unwrap()).await
}

fn list_segments(renditions: &[Rendition]) -> Vec<(u64, i64, i64, bool, &Bytes, &Bytes)> {
    let segments = renditions.iter().flat_map(|rendition| &rendition.segments);
    Vec::from_iter(segments.map(|it| {
        (
            it.msn,
            it.date_us,
            it.duration_us,
            it.follows_discontinuity,
            &it.init,
            &it.bytes,
        )
    }))
}

#[tokio::test]
async fn archive_resumes_across_a_restart_of_the_encoder_and_equals_the_stream() {
    let (fixture, directory) = (
        Fixture::start_with_long_reorder_timeout().await,
        tempfile::tempdir().unwrap(),
    );
    let directory = directory.path();
    assert_error(
        &run_archive(&fixture, directory, &[]).await,
        "does not exist",
    );
    ScriptedEncoder::start(&fixture, GATEWAY).await;
    let first = parse_result(&run_archive(&fixture, directory, &["--no-follow"]).await);
    assert_eq!(first["is_complete"], false);
    assert_eq!(
        json!(
            download_archive(&fixture, directory).await[0]
                .segments
                .len()
        ),
        first["segment_count"]
    );

    let restarted = ScriptedEncoder::with_run(&fixture, GATEWAY, "second");
    restarted.send_inits().await;
    let subtitles = b"WEBVTT\n\n00:00.500 --> 00:01.500\nGoal\n".to_vec();
    assert_eq!(restarted.send_file("en.vtt", subtitles).await.0, 200);
    restarted.send_segments(ALL_TRACKS, 0..3).await;
    wait_until("the stream has a text track", async || {
        let stream = fixture.ingest.get_stream(STREAM).await.unwrap().unwrap();
        stream.definition.tracks.len() > ALL_TRACKS.len()
    })
    .await;
    fixture.wait_for_position(STREAM, (4, 1)).await;
    let (output, expected) = tokio::join!(
        run_archive(&fixture, directory, &[]),
        fixture.finish_stream(STREAM)
    );
    assert_eq!(parse_result(&output)["is_complete"], true);
    let archived = download_archive(&fixture, directory).await;
    assert!(list_segments(&archived) == list_segments(&expected));
    assert_eq!(archived[0].list_discontinuities(), [2]);
    let manifest = fs::read_to_string(directory.join("manifest.mpd")).unwrap();
    assert!(
        manifest.contains(r#"type="static""#) && manifest.matches("<Period ").count() == 2,
        "{manifest}"
    );

    assert!(manifest.contains(r#"contentType="text""#), "{manifest}");
    for text in manifest.split(r#"initialization=""#).skip(1) {
        let path = text.split('"').next().unwrap();
        assert!(directory.join(path).exists(), "{path}");
    }
    let epoch = &manifest.split(r#"initialization=""#).nth(1).unwrap()[..16];
    assert!(directory.join(epoch).join("en/s0.m4s").exists());

    fixture.run_command(&["stream", "delete", STREAM]).await;
    let recreated = ScriptedEncoder::with_run(&fixture, GATEWAY, "third");
    recreated.send_inits().await;
    recreated.send_segments(ALL_TRACKS, 0..2).await;
    fixture.wait_for_position(STREAM, (1, 1)).await;
    assert_error(
        &run_archive(&fixture, directory, &[]).await,
        "has been created again",
    );

    let other = ["archive", "other", "--output", directory.to_str().unwrap()];
    assert_error(
        &fixture.run_command(&other).await,
        "it is the archive of stream",
    );
}

#[tokio::test]
async fn window_is_lengthened_only_within_the_disks() {
    let fixture = Fixture::start_with_config(|config| {
        (config.gateway.window_s, config.origin.max_disk_bytes) = (60, Some(200_000_000));
    })
    .await;
    ScriptedEncoder::start(&fixture, GATEWAY).await;
    let set_window = async |flags: &[&str]| {
        fixture
            .run_command(&[&["stream", "set", STREAM, "--json", "--window"], flags].concat())
            .await
    };
    assert_error(&set_window(&["86400"]).await, "has room for 200 MB");
    assert_error(&set_window(&["30"]).await, "cannot be shortened");
    for flags in [&["120"][..], &["86400", "--force"]] {
        parse_result(&set_window(flags).await);
        let stream = fixture.ingest.get_stream(STREAM).await.unwrap().unwrap();
        assert_eq!(stream.definition.window_s.to_string(), flags[0]);
    }
}
