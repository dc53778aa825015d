//! Stock ffmpeg as the encoder.

use livetier_node::TokenScope;
use livetier_publisher::api::{Role, StreamDefinition, TrackStatus, VideoRange};
use tokio::process::Command;

use crate::{
    fixture::{Fixture, GATEWAY},
    playback::assert_aligned,
};

const H264: &str = "-c:v libx264 -preset ultrafast -tune zerolatency -sc_threshold 0 -threads 1";
const DASH_MUXER: &str = "-f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration -frag_duration 0.333 \
    -use_timeline 0 -format_options movflags=+cmaf+frag_discont -avoid_negative_ts make_non_negative \
    -method PUT -ignore_io_errors 1";
const TRACK_MUXER: &str = "-f mp4 -frag_duration 333000 -method POST -auth_type basic \
    -movflags +cmaf+empty_moov+delay_moov+default_base_moof";

/// Encodes at four times real time. A `~` in `outputs` stands for a space within an argument.
fn build_ffmpeg_command(frame_rate: &str, duration_s: u32, outputs: &str) -> Command {
    let input = format!(
        "testsrc2=s=160x96:r={frame_rate}:d={duration_s}[out0];sine=r=48000:d={duration_s}[out1]"
    );
    let mut command = Command::new("ffmpeg");
    command
        .args([
            "-nostdin",
            "-loglevel",
            "error",
            "-readrate",
            "4",
            "-f",
            "lavfi",
            "-i",
            &input,
        ])
        .args(
            outputs
                .split_whitespace()
                .map(|argument| argument.replace('~', " ")),
        )
        .env_remove("http_proxy")
        .kill_on_drop(true);
    command
}

async fn run_ffmpeg(frame_rate: &str, outputs: &str) {
    let output = build_ffmpeg_command(frame_rate, 9, outputs)
        .output()
        .await
        .expect("ffmpeg must be installed");
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}

fn build_url_with_credentials(fixture: &Fixture, stream: &str) -> String {
    let credentials = format!("://encoder:{}@", fixture.read_token(TokenScope::Ingest));
    fixture
        .build_cmaf_url(GATEWAY, stream)
        .replace("://", &credentials)
}

/// Asserts that `stream` has at least 8 s of continuous media in every track.
async fn verify_stream(fixture: &Fixture, stream: &str) -> StreamDefinition<TrackStatus> {
    fixture.wait_for_position(stream, (3, 3)).await;
    assert_eq!(
        fixture
            .fetch_encoder_status(GATEWAY, stream)
            .await
            .last_error,
        None
    );
    let renditions = fixture.finish_stream(stream).await;
    assert_eq!(renditions[0].list_discontinuities(), [0; 0], "{stream}");
    assert_eq!(renditions[0].list_start_times()[0], 0, "{stream}");
    assert_aligned(&renditions);
    fixture
        .ingest
        .get_stream(stream)
        .await
        .unwrap()
        .unwrap()
        .definition
}

#[tokio::test]
async fn dash_muxer_is_published_at_every_frame_rate() {
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let bearer = format!(
        "-http_opts headers='Authorization:~Bearer~{}'",
        fixture.read_token(TokenScope::Ingest)
    );
    let cases = [
        ("25", 50, &*bearer, (25.0, 0.36, 2_000_000)),
        (
            "30",
            60,
            "-window_size 1 -extra_window_size 1",
            (30.0, 0.342, 2_000_000),
        ),
        (
            "50",
            100,
            "-http_opts auth_type=basic",
            (50.0, 0.342, 2_000_000),
        ),
        ("60", 120, &*bearer, (60.0, 0.342, 2_000_000)),
        ("30000/1001", 60, &*bearer, (29.97, 0.342, 2_002_000)),
        (
            "30",
            60,
            "-streaming 0 -ldash 0 -frag_type none",
            (30.0, 2.006, 2_000_000),
        ),
        // The key-frame interval differs from -seg_duration, so ffmpeg's audio numbers run ahead.
        ("25", 60, &*bearer, (25.0, 0.36, 2_400_000)),
    ];
    for (index, (frame_rate, gop_frames, options, expected)) in cases.into_iter().enumerate() {
        let stream = format!("case-{index}");
        let url = if options == bearer {
            fixture.build_cmaf_url(GATEWAY, &stream)
        } else {
            build_url_with_credentials(&fixture, &stream)
        };
        // Without the limits, a segment exceeds its declared rate, which the gateway then raises.
        let ladder = "-map 0:v -b:v:0 200k -maxrate:v:0 200k -map 0:v -s:v:1 80x48 -b:v:1 100k -maxrate:v:1 100k \
            -bufsize 20k -map 0:a -c:a aac -b:a 64k";
        run_ffmpeg(
            frame_rate,
            &format!("{ladder} {H264} -g {gop_frames} {DASH_MUXER} {options} {url}/manifest.mpd"),
        )
        .await;

        let definition = verify_stream(&fixture, &stream).await;
        let tracks: Vec<_> = definition
            .tracks
            .iter()
            .map(|track| &track.definition)
            .collect();
        assert_eq!(
            (
                tracks[0].frame_rate.unwrap(),
                definition.part_target_s,
                definition.segment_duration_us.unwrap()
            ),
            expected
        );
        let summary: Vec<_> = tracks
            .iter()
            .map(|track| (&*track.name, track.bandwidth, track.resolution.as_deref()))
            .collect();
        assert_eq!(
            summary,
            [
                ("stream0", 200_000, Some("160x96")),
                ("stream1", 100_000, Some("80x48")),
                ("stream2", 64_000, None)
            ]
        );
    }
}

#[tokio::test]
async fn dash_muxer_is_published_over_persistent_connections() {
    const SEGMENT_COUNT: usize = 5;
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let url = build_url_with_credentials(&fixture, "final");
    let outputs = format!(
        "-map 0:v -map 0:v -s:v:1 80x48 {H264} -g 100 -map 0:a -c:a aac {DASH_MUXER} \
        -http_opts auth_type=basic -http_persistent 1 {url}/manifest.mpd"
    );
    // ffmpeg discards unsent media when it exits, so only the segments before that are checked.
    let mut encoder = build_ffmpeg_command("50", 600, &outputs).spawn().unwrap();
    fixture
        .wait_for_position("final", (SEGMENT_COUNT as u64, 1))
        .await;
    let status = fixture.fetch_encoder_status(GATEWAY, "final").await;
    assert_eq!(status.last_error, None);
    encoder.kill().await.unwrap();

    let mut renditions = fixture.finish_stream("final").await;
    assert_eq!(renditions.len(), 3);
    for rendition in &mut renditions {
        rendition.segments.truncate(SEGMENT_COUNT);
        assert!(rendition.segments.iter().all(|segment| !segment.is_gap));
    }
    assert_eq!(renditions[0].list_discontinuities(), [0; 0]);
    assert_eq!(renditions[0].list_start_times(), [0, 2, 4, 6, 8]);
    assert_aligned(&renditions);
}

#[tokio::test]
async fn one_request_per_track_is_published_with_each_codec() {
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let url = build_url_with_credentials(&fixture, "final");
    let tracks = [
        ("v0", H264, "avc1.42c00b", None),
        (
            "v1",
            "-c:v libx265 -tag:v hvc1 -preset ultrafast -tune zerolatency -x265-params open-gop=0:log-level=0",
            "hvc1.1.6.L30.90",
            None,
        ),
        (
            "v2",
            "-c:v libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0 -keyint_min 60 -b:v 100k",
            "av01.0.00M.08",
            None,
        ),
        (
            "a0",
            "-c:a aac -metadata:s:a language=deu",
            "mp4a.40.2",
            Some(1),
        ),
        ("a1", "-c:a libopus -ac 2", "opus", Some(2)),
        ("a2", "-c:a ac3 -ac 6", "ac-3", Some(6)),
        ("a3", "-c:a eac3 -ac 6", "ec-3", Some(6)),
    ];
    let outputs = tracks.map(|(name, codec, ..)| {
        let flag = if name.starts_with('v') {
            "+frag_keyframe"
        } else {
            ""
        };
        format!(
            "-map 0:{} {codec} -g 60 {TRACK_MUXER}{flag} {url}/{name}.mp4",
            &name[..1]
        )
    });
    run_ffmpeg("30", &outputs.join(" ")).await;

    let definition = verify_stream(&fixture, "final").await;
    let found: Vec<_> = definition
        .tracks
        .iter()
        .map(|track| {
            (
                &*track.definition.name,
                &*track.definition.codecs,
                track.definition.channels,
            )
        })
        .collect();
    assert_eq!(
        found,
        tracks.map(|(name, _, codecs, channels)| (name, codecs, channels))
    );
    assert_eq!(
        definition.tracks[3].definition.language.as_deref(),
        Some("deu")
    );
}

#[tokio::test]
async fn restart_continues_the_timeline_after_one_discontinuity() {
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let url = build_url_with_credentials(&fixture, "final");
    let outputs = format!(
        "-map 0:v {H264} -g 60 -map 0:a -c:a aac {DASH_MUXER} -http_opts auth_type=basic {url}/manifest.mpd"
    );
    for last_msn in [4, 9] {
        run_ffmpeg("30", &outputs).await;
        fixture.wait_for_position("final", (last_msn, 3)).await;
    }
    let renditions = fixture.finish_stream("final").await;
    assert_eq!(
        renditions[0].list_start_times(),
        [0, 2, 4, 6, 8, 0, 2, 4, 6, 8]
    );
    assert_eq!(renditions[0].list_discontinuities(), [5]);
    assert_aligned(&renditions);
}

#[tokio::test]
async fn descriptions_follow_the_encoders_manifest_and_media() {
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let url = build_url_with_credentials(&fixture, "final");
    let video = format!(
        "-map 0:v -vf drawbox=c=black:t=fill:enable='lt(t,6)' {H264} -g 60 -crf 20 -color_primaries bt2020 -colorspace bt2020nc -color_trc smpte2084"
    );
    let audio =
        "-map 0:a -map 0:a -c:a aac -metadata:s:a:0 role=description -metadata:s:a:1 language=deu";
    run_ffmpeg(
        "30",
        &format!("{video} {audio} {DASH_MUXER} -http_opts auth_type=basic {url}/manifest.mpd"),
    )
    .await;
    let definition = verify_stream(&fixture, "final").await;
    let [video, description, main] = [0, 1, 2].map(|index| &definition.tracks[index].definition);
    assert!(
        video.bandwidth > 200_000 && video.video_range == Some(VideoRange::Pq),
        "{video:?}"
    );
    assert_eq!(
        (&description.roles[..], main.language.as_deref()),
        (&[Role::Description][..], Some("deu"))
    );
}
