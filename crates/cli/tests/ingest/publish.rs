//! `livetier publish`.

use axum::{
    Router,
    http::{HeaderMap, Method, Uri},
};
use bytes::Bytes;
use livetier_cluster::{Signal, testing::wait_until};
use livetier_publisher::{PublishReport, api::PartUpload};
use livetier_synthetic::{Upload, UploadEvent, compute_hash, read_upload_events, verify_payloads};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::{fixture::Fixture, playback::assert_aligned};

const SMALL_LADDER: &str =
    "--video-kbps 100,200 --size-scale 0.1 --segment-duration 1 --parts-per-segment 5";

async fn run_publish(fixture: &Fixture, arguments: &str) -> Result<PublishReport, String> {
    let arguments: Vec<_> = ["publish", "--json"]
        .into_iter()
        .chain(arguments.split(' '))
        .collect();
    let output = fixture.run_command(&arguments).await;
    match output.status.code() {
        Some(0) => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        Some(2) => Err(String::from_utf8_lossy(&output.stderr).into()),
        _ => panic!("{output:?}"),
    }
}

#[tokio::test]
async fn history_live_media_and_a_second_run_match_the_record() {
    let fixture = Fixture::start().await;
    let directory = fixture.directory().join("record");
    let common = format!(
        "--stream final {SMALL_LADDER} --output-dir {}",
        directory.display()
    );
    let first_msn = u64::MAX - 1000;
    let faults = "--seed 1 --upload-fault-fraction 1 --stall 0.5:0.5 --bitrate-step 1:3";
    let first = run_publish(
        &fixture,
        &format!("{common} {faults} --first-msn {first_msn} --prefill 20 --duration 2"),
    )
    .await
    .unwrap();
    let second = run_publish(&fixture, &format!("{common} --duration 1 --end"))
        .await
        .unwrap();
    assert!(first.prefill_part_count >= 300, "{first:?}");
    assert_eq!(
        (
            first.part_count - first.prefill_part_count,
            second.part_count
        ),
        (30, 15)
    );

    let events = read_upload_events(&directory).unwrap().into_iter();
    let uploads: Vec<Upload> = events
        .filter_map(|event| match event {
            UploadEvent::Upload(upload) => Some(upload),
            _ => None,
        })
        .collect();
    assert!(uploads.iter().any(|upload| upload.status == Some(409)));
    assert!(uploads.iter().any(|upload| upload.last_byte_us.is_none()));
    for (rendition, track) in fixture
        .download_stream("final")
        .await
        .iter()
        .zip(["v0", "v1", "a0"])
    {
        let (last, earlier) = rendition.segments.split_last().unwrap();
        assert_eq!(
            (earlier[0].msn, rendition.list_discontinuities()),
            (first_msn, vec![last.msn])
        );
        let headers: Vec<_> = rendition
            .segments
            .iter()
            .flat_map(|segment| verify_payloads(&segment.bytes).unwrap())
            .collect();
        assert_eq!(
            3 * headers.len() as u64,
            first.part_count + second.part_count
        );
        for header in headers {
            let is_acknowledgement = |upload: &&Upload| {
                upload.is_acknowledged()
                    && (&*upload.track, upload.msn, upload.part)
                        == (track, header.msn, header.part.into())
            };
            let upload = uploads.iter().find(is_acknowledgement).unwrap();
            assert_eq!(
                (upload.hash, upload.index),
                (compute_hash(&header.generate_payload()), header.index)
            );
        }
    }
}

#[tokio::test]
async fn looped_clips_stay_continuous_while_the_first_origin_is_paused() {
    let fixture = Fixture::start().await;
    fixture.signal_node("origin-1", Signal::STOP).unwrap();
    run_publish(
        &fixture,
        "--stream demo --stream-count 2 --demo --prefill 18 --duration 1 --end",
    )
    .await
    .unwrap();
    fixture.signal_node("origin-1", Signal::CONT).unwrap();
    for stream in ["demo-1", "demo-2"] {
        let renditions = fixture.download_stream(stream).await;
        assert_eq!(
            renditions[0].list_start_times()[..9],
            [0, 2, 4, 6, 8, 10, 12, 14, 16]
        );
        assert_eq!(renditions[0].list_discontinuities(), [0; 0]);
        assert_aligned(&renditions);
    }
}

#[tokio::test]
async fn prefill_of_a_second_run_does_not_overlap_the_first() {
    let fixture = Fixture::start().await;
    let arguments = format!("--stream final {SMALL_LADDER} --prefill 600 --duration 1");
    let first = run_publish(&fixture, &arguments).await.unwrap();
    let second = run_publish(&fixture, &arguments).await.unwrap();
    assert!(second.prefill_part_count < first.prefill_part_count / 2);
}

#[tokio::test]
async fn run_keeps_its_initialization_sections_until_a_second_run_replaces_it() {
    let fixture = Fixture::start().await;
    let arguments = format!("--stream final {SMALL_LADDER}");
    let (first, ()) = tokio::join!(run_publish(&fixture, &arguments), async {
        fixture.wait_for_position("final", (1, 0)).await;
        fixture
            .ingest
            .put_init("final", "v0", None, "other".into())
            .await
            .unwrap();
        let status = fixture.ingest.get_stream("final").await.unwrap().unwrap();
        fixture
            .wait_for_position("final", (status.definition.tracks[0].next_msn + 2, 0))
            .await;
        run_publish(&fixture, &format!("{arguments} --duration 1 --end"))
            .await
            .unwrap();
    });
    first.unwrap_err();
    for segment in &fixture.download_stream("final").await[0].segments {
        let [init_seed, media_seed] =
            [&segment.init, &segment.bytes].map(|bytes| verify_payloads(bytes).unwrap()[0].seed);
        assert_eq!(init_seed, media_seed);
    }
}

#[tokio::test]
async fn padded_track_continues_after_its_gaps() {
    let fixture = Fixture::start().await;
    let (client, origin_url) = (
        fixture.client().clone(),
        fixture.node("origin-1").http_url().unwrap(),
    );
    let is_released = CancellationToken::new();
    let release = is_released.clone();
    let forward_request = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        if uri.path().ends_with("/v1/parts/1/0") {
            is_released.cancelled().await;
        }
        let request = client.request(method, format!("{origin_url}{uri}"));
        let response = request.headers(headers).body(body).send().await.unwrap();
        (
            response.status(),
            response.headers().clone(),
            response.bytes().await.unwrap(),
        )
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let arguments = format!(
        "--stream final {SMALL_LADDER} --origin http://{}",
        listener.local_addr().unwrap()
    );
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward_request)).into_future());
    let wait_for_rejoin = async {
        fixture.wait_for_position("final", (2, 0)).await;
        release.cancel();
        wait_until("v1 has an open segment", async || {
            let status = fixture.ingest.get_stream("final").await.unwrap().unwrap();
            status.definition.tracks[1].next_part > 0
        })
        .await;
    };
    tokio::select! {
        result = run_publish(&fixture, &arguments) => panic!("publish has exited: {result:?}"),
        () = wait_for_rejoin => {}
    }
}

#[tokio::test]
async fn token_is_refused_by_all_origins_but_not_by_one() {
    let mut fixture = Fixture::start().await;
    let mut config = fixture.config().clone();
    config.tokens.clear();
    for (names, is_accepted) in [
        (&["origin-1"][..], true),
        (&["origin-2", "origin-3"], false),
    ] {
        for name in names {
            fixture.kill_node(name).await.unwrap();
            fixture.cluster.set_node_config(name, &config).unwrap();
            fixture.restart_node(name).await;
        }
        match run_publish(&fixture, "--stream final --duration 0").await {
            Ok(_) => assert!(is_accepted),
            Err(error) => assert!(!is_accepted && error.contains("401"), "{error}"),
        }
        for _ in 0..5 {
            let output = fixture.run_command(&["steer", "--weights", "a=1"]).await;
            assert_eq!(output.status.success(), is_accepted, "{output:?}");
        }
    }
}

#[tokio::test]
async fn running_edge_lists_a_late_track_and_each_periods_description() {
    let fixture = Fixture::start().await;
    run_publish(&fixture, "--stream final --demo --prefill 6 --duration 0")
        .await
        .unwrap();
    let fetch_document = async |path: &str| {
        let url = fixture.build_dvr_url("final").join(path).unwrap();
        fixture
            .client()
            .get(url)
            .send()
            .await
            .unwrap()
            .text()
            .await
            .unwrap()
    };
    let mut first_manifest = String::new();
    wait_until("the edge has a manifest", async || {
        first_manifest = fetch_document("manifest.mpd").await;
        first_manifest.contains("<Period")
    })
    .await;
    let client = &fixture.ingest;
    let status = client.get_stream("final").await.unwrap().unwrap();
    let msn = client.insert_discontinuity("final", 1, None).await.unwrap();
    let mut tracks = Vec::from_iter(
        status
            .definition
            .tracks
            .into_iter()
            .map(|track| track.definition),
    );
    tracks.push_mut(tracks[0].clone()).name = "late".into();
    tracks[0].resolution = Some("444x333".into());
    for track in &tracks {
        client
            .put_track("final", track, Some(msn), "")
            .await
            .unwrap();
        client
            .put_init("final", &track.name, None, "init".into())
            .await
            .unwrap();
        let upload = PartUpload {
            stream: "final".into(),
            track: track.name.clone(),
            msn,
            duration_us: 300_000,
            last: true,
            bytes: "part".into(),
            ..PartUpload::default()
        };
        client.put_part(&upload).await.unwrap();
    }
    wait_until("the late track is listed", async || {
        let playlist = fetch_document(&format!("{}/late/live.m3u8", status.original_epoch)).await;
        playlist.contains("#EXT-X-GAP") && playlist.contains(&format!("\ns{msn}.m4s"))
    })
    .await;
    assert!(fetch_document("master.m3u8").await.contains("444x333"));
    let manifest = fetch_document("manifest.mpd").await;
    let periods = Vec::from_iter(manifest.split("<Period").skip(1));
    assert!(
        first_manifest.contains(periods[0].split(" start").next().unwrap()),
        "{manifest}"
    );
    assert!(!periods[0].contains(r#""444""#), "{manifest}");
    assert!(
        periods[periods.len() - 1].contains(r#""444""#),
        "{manifest}"
    );
}

#[tokio::test]
async fn invalid_options_are_usage_errors_that_name_the_cause() {
    let fixture = Fixture::start().await;
    run_publish(&fixture, "--stream open --duration 0")
        .await
        .unwrap();
    run_publish(&fixture, "--stream ended --duration 0 --end")
        .await
        .unwrap();
    for (arguments, expected) in [
        ("--stream a/b", "--stream \"a/b\""),
        ("--stream new --duration NaN", "--duration"),
        ("--stream new --size-scale 1000", "the limit is 16777216"),
        (
            "--stream new --cmaf Cargo.toml",
            "Cargo.toml: the input is not fragmented MP4",
        ),
        ("--stream open --demo", "another definition"),
        ("--stream ended", "has ended"),
    ] {
        let message = run_publish(&fixture, arguments).await.unwrap_err();
        assert!(message.contains(expected), "{arguments}: {message}");
    }
}
