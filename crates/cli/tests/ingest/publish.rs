//! `livetier publish`.

use livetier_cluster::Signal;
use livetier_publisher::PublishReport;
use livetier_synthetic::{Upload, UploadEvent, compute_hash, read_upload_events, verify_payloads};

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
