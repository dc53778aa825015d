//! Input that a gateway must refuse, and how an operator learns of it.

use std::ops::Range;

use futures::{StreamExt, channel::mpsc};
use livetier_cluster::{
    Signal,
    testing::{TEST_TIMEOUT, wait_until},
    write_config,
};
use livetier_cmaf::InitSection;
use livetier_node::{Config, TokenEntry, TokenScope};
use livetier_publisher::{
    IngestError,
    derive::{TrackSample, derive_definition},
};

use crate::{
    encoder::{ALL_TRACKS, STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY},
    gateway_faults::signal_two_origins,
    playback::{Rendition, split_fragments},
};

const MPD: &str = r#"<MPD availabilityStartTime="2027-01-09T08:00:00.123Z"><Period>
        <Representation id="0"><SegmentTemplate initialization="init-stream0.m4s"/></Representation>
        </Period></MPD>"#;

#[tokio::test]
async fn invalid_input_is_refused_with_its_cause_and_harms_no_stream() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let part = encoder.create_parts(0, 2).remove(0);
    let long_path = "x".repeat(65);
    let cases: [(&str, &[u8], u16, &str); 8] = [
        (
            "video.ts",
            b"\x47\x40\x11\x10\x00\x42\xf0\x25",
            400,
            "not fragmented MP4",
        ),
        ("chunk-stream0-00003.m4s", &part[..200], 400, "ends inside"),
        (
            "chunk-stream0-00003.m4s",
            b"\x7f\0\0\0moof",
            413,
            "16777216 bytes",
        ),
        (
            "chunk-stream9-00003.m4s",
            &part,
            412,
            "no initialization section",
        ),
        ("init-stream0.m4s", b"\0\0\0\x08moov", 400, "0 tracks"),
        (
            "muxed/init.mp4",
            b"\0\0\0\x18moov\0\0\0\x08trak\0\0\0\x08trak",
            400,
            "2 tracks",
        ),
        ("muxed/1.m4s", &part, 400, "in muxed/init.mp4"),
        (&long_path, &encoder.get_init(0), 400, "1 to 64"),
    ];
    for (path, body, expected_status, expected_message) in cases {
        let (status, message) = encoder.send_file(path, body.into()).await;
        assert!(
            status == expected_status && message.contains(expected_message),
            "{path}: {status} {message}"
        );
        fixture.wait_for_error(STREAM, expected_message).await;
    }
    let request = fixture
        .client()
        .put(fixture.build_cmaf_url(GATEWAY, "..%2Fx/init.mp4"));
    let response = request
        .bearer_auth(fixture.read_token(TokenScope::Ingest))
        .send()
        .await
        .unwrap();
    assert_eq!(response.status(), 400);

    encoder.send_segments(ALL_TRACKS, 2..3).await;
    for rendition in fixture.finish_stream(STREAM).await {
        assert_eq!(
            (
                rendition.list_start_times(),
                rendition.list_discontinuities()
            ),
            (vec![0, 2, 4], vec![])
        );
    }
}

#[tokio::test]
async fn media_that_the_stream_cannot_take_is_recorded_and_gets_409_with_its_cause() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    // A gateway answers without the origins' verdict while they are slow, so the request is repeated.
    let wait_for_conflict = async |path: &str, body: &[u8], expected: &str| {
        wait_until(&format!("{path} gets 409: {expected}"), async || {
            let (status, message) = encoder.send_file(path, body.into()).await;
            status == 409 && message.contains(expected)
        })
        .await;
    };
    let mut other_codec = encoder.create_file(0, 0..1);
    let offset = other_codec.windows(4).position(|kind| kind == b"avc1");
    other_codec[offset.unwrap()..][..4].copy_from_slice(b"avc3");
    wait_for_conflict("run=other/stream0.mp4", &other_codec, "has codec avc3").await;
    fixture.wait_for_error(STREAM, "has codec avc3").await;

    fixture.finish_stream(STREAM).await;
    let segment = encoder.create_parts(0, 2).concat();
    wait_for_conflict("chunk-stream0-00003.m4s", &segment, "has ended").await;
    fixture.wait_for_empty_spool(GATEWAY, STREAM).await;
    let recordings = fixture.download_recordings(STREAM, "stream0").await;
    assert!(recordings[0] == encoder.create_file(0, 0..3));
    assert!(recordings[1].ends_with(&other_codec));
}

#[tokio::test]
async fn segment_without_a_key_frame_is_reported() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let arguments = "-v error -f lavfi -i testsrc2=s=64x64:r=30:d=4 -c:v libx264 -tune zerolatency -g 250 \
        -f mp4 -frag_duration 333000 -movflags +cmaf+empty_moov+default_base_moof -";
    let output = std::process::Command::new("ffmpeg")
        .args(arguments.split(' '))
        .output()
        .unwrap();
    encoder.send_file("stream0.mp4", output.stdout).await;
    fixture.wait_for_error(STREAM, "has no key frame").await;
}

#[tokio::test]
async fn wrong_token_shows_in_the_status_the_metrics_and_the_log() {
    let fixture = Fixture::start().await;
    let url = fixture.build_cmaf_url(GATEWAY, STREAM) + "/manifest.mpd";
    let response = fixture
        .client()
        .put(url)
        .basic_auth("encoder", Some("mistyped-secret"))
        .send()
        .await
        .unwrap();
    assert_eq!(response.status(), 401);
    fixture.wait_for_error(STREAM, "token").await;
    let series = "livetier_gateway_failures_total{reason=\"invalid_token\"";
    assert_eq!(fixture.sum_metric(GATEWAY, series).await, 1.0);
    let spec = fixture.spec(GATEWAY).unwrap();
    wait_until("the log has the failure", async || {
        spec.read_log_tail().contains("invalid_token")
    })
    .await;
    assert!(!spec.read_log_tail().contains("mistyped-secret"));
}

#[tokio::test]
async fn repeated_request_gets_200_only_once_its_parts_are_stored() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let signal_origins =
        |signal| ["origin-1", "origin-2"].map(|name| fixture.signal_node(name, signal).unwrap());
    signal_origins(Signal::STOP);
    let directory = fixture.node(GATEWAY).data_dir.join("streams").join(STREAM);
    let saved_directory = fixture.node(GATEWAY).data_dir.join("saved");
    std::fs::rename(&directory, &saved_directory).unwrap();
    // A write in progress can create the directory again.
    while std::fs::write(&directory, "").is_err() {
        std::fs::remove_dir_all(&directory).ok();
    }
    let send_segment = async || {
        encoder
            .send_file(
                "chunk-stream0-00003.m4s",
                encoder.create_parts(0, 2).concat(),
            )
            .await
            .0
    };
    assert_eq!([send_segment().await, send_segment().await], [507, 507]);
    std::fs::remove_file(&directory).unwrap();
    while std::fs::rename(&saved_directory, &directory).is_err() {
        std::fs::remove_dir_all(&directory).ok();
    }
    assert_eq!(send_segment().await, 200);
    fixture.kill_node(GATEWAY).await.unwrap();
    fixture.restart_node(GATEWAY).await;
    signal_origins(Signal::CONT);
    let renditions = fixture.finish_stream(STREAM).await;
    assert!(renditions[0].segments[2].bytes == encoder.create_parts(0, 2).concat());
}

#[tokio::test]
async fn revoked_token_ends_an_open_request() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    // The encoder has its own token. Revoking the gateway's would overwrite `last_error` each second.
    let token = "encoder-token";
    let is_token_refused = async || {
        let url = fixture.build_cmaf_url(GATEWAY, "probe") + "/manifest.mpd";
        let request = fixture.client().put(url).bearer_auth(token);
        let response = request.header("connection", "close").send().await;
        response.unwrap().status() == 401
    };
    let mut config = Config::load_unresolved(&fixture.config_path()).unwrap();
    config
        .tokens
        .push(TokenEntry::new(TokenScope::Ingest, token));
    write_config(&fixture.config_path(), &config).unwrap();
    wait_until("the token is accepted", async || !is_token_refused().await).await;

    let (sender, receiver) = mpsc::unbounded::<Vec<u8>>();
    let request = fixture
        .client()
        .post(fixture.build_cmaf_url(GATEWAY, STREAM) + "/video.mp4");
    let request = request.bearer_auth(token);
    let response = tokio::spawn(
        request
            .body(reqwest::Body::wrap_stream(
                receiver.map(std::io::Result::Ok),
            ))
            .send(),
    );
    sender.unbounded_send(encoder.get_init(0).into()).unwrap();
    wait_until("the gateway has the section", async || {
        fixture
            .fetch_encoder_status(GATEWAY, STREAM)
            .await
            .idle_ms
            .is_some()
    })
    .await;

    config.tokens.retain(|entry| !entry.matches_token(token));
    write_config(&fixture.config_path(), &config).unwrap();
    wait_until("the token is revoked", is_token_refused).await;
    sender
        .unbounded_send(encoder.create_parts(0, 0).remove(0))
        .unwrap();
    drop(sender);
    fixture.wait_for_error(STREAM, "video.mp4").await;
    assert!(
        !response
            .await
            .unwrap()
            .is_ok_and(|response| response.status() != 401)
    );
    assert_eq!(
        fixture
            .fetch_encoder_status(GATEWAY, STREAM)
            .await
            .pending_parts,
        0
    );
}

#[tokio::test]
async fn track_that_starts_after_the_stream_is_added() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    encoder
        .send_file("init-stream0.m4s", encoder.get_init(0).into())
        .await;
    encoder.send_segments(&[0], 0..2).await;
    fixture.wait_for_position(STREAM, (1, 6)).await;
    encoder
        .send_file("init-stream2.m4s", encoder.get_init(2).into())
        .await;
    encoder.send_segments(&[2], 2..3).await;
    encoder.send_segments(&[0], 2..3).await;
    let renditions = fixture.finish_stream(STREAM).await;
    let segments = &renditions[1].segments;
    assert!(segments[0].is_gap && segments[1].is_gap);
    let published = segments[2..]
        .iter()
        .flat_map(|segment| segment.parse_fragments())
        .collect();
    // The audio's fragments exceed the video's part target, so they are cut.
    let sent = split_fragments(&encoder.get_init(2), &encoder.create_parts(2, 2).concat());
    let [sent_count, published_count] = [sent, published].map(|fragments| {
        fragments
            .iter()
            .map(|fragment| fragment.sample_count)
            .sum::<u64>()
    });
    assert_eq!(published_count, sent_count);
}

#[tokio::test]
async fn identical_restart_after_a_deletion_creates_the_stream() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let url = format!(
        "{}/v1/streams/{STREAM}",
        fixture.node("origin-1").http_url().unwrap()
    );
    wait_until("the stream is deleted", async || {
        let request = fixture
            .client()
            .delete(&url)
            .bearer_auth(fixture.read_token(TokenScope::Admin));
        request.send().await.unwrap().status() != 503
    })
    .await;
    encoder
        .send_file("init-stream0.m4s", encoder.get_init(0).into())
        .await;
    encoder.send_segments(&[0], 0..2).await;
    fixture.wait_for_position(STREAM, (1, 6)).await;
}

#[tokio::test]
async fn stream_with_too_many_open_requests_gets_503() {
    let fixture = Fixture::start().await;
    let (url, token) = (
        fixture.build_cmaf_url(GATEWAY, "other"),
        fixture.read_token(TokenScope::Ingest),
    );
    let mut requests = tokio::task::JoinSet::new();
    for number in 0..513 {
        let body =
            reqwest::Body::wrap_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
        requests.spawn(
            fixture
                .client()
                .put(format!("{url}/{number}.m4s"))
                .bearer_auth(&token)
                .timeout(TEST_TIMEOUT)
                .body(body)
                .send(),
        );
    }
    fixture.wait_for_error("other", "512 open requests").await;
    ScriptedEncoder::start(&fixture, GATEWAY).await;
}

#[tokio::test]
async fn run_that_ends_in_its_first_segment_does_not_set_the_segment_duration() {
    let fixture = Fixture::start().await;
    let mut encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    encoder.send_inits().await;
    encoder.send_parts(ALL_TRACKS, 100, 2).await;
    encoder.files.swap(0, 1);
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..2).await;
    fixture.wait_for_position(STREAM, (2, 6)).await;
    let status = fixture.ingest.get_stream(STREAM).await.unwrap().unwrap();
    assert_eq!(status.definition.segment_duration_us, Some(2_000_000));
}

#[tokio::test]
async fn unchanged_start_time_in_the_manifest_shows_that_a_late_encoder_has_not_restarted() {
    let fixture = Fixture::start().await;
    ScriptedEncoder::new(&fixture, GATEWAY)
        .send_file("manifest.mpd", MPD.into())
        .await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    fixture.kill_node(GATEWAY).await.unwrap();
    // After this time, segment 3 is late for the stored run, and a new run could have reached it.
    tokio::time::sleep(std::time::Duration::from_secs(9)).await;
    fixture.restart_node(GATEWAY).await;
    encoder.send_file("manifest.mpd", MPD.into()).await;
    encoder.send_segments(ALL_TRACKS, 3..4).await;
}

#[tokio::test]
async fn track_that_starts_in_the_second_period_is_in_the_definition() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    encoder.send_inits().await;
    encoder.send_parts(&[0, 1], 0, 3).await;
    encoder.send_segments(&[0, 1], 1..3).await;
    encoder.send_segments(&[2], 1..3).await;
    let renditions = fixture.finish_stream(STREAM).await;
    assert_eq!(renditions.len(), 3);
    for (track, rendition) in renditions.iter().enumerate() {
        assert_eq!(
            count_samples(rendition),
            count_sent_samples(&encoder, track, 1..3) + if track < 2 { 30 } else { 0 }
        );
    }
    let status = fixture.ingest.get_stream(STREAM).await.unwrap().unwrap();
    assert_eq!(status.definition.segment_duration_us, Some(2_000_000));
}

#[tokio::test]
async fn spooled_track_is_added_to_a_stream_that_was_created_without_it() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    encoder.send_inits().await;
    // The gateway waits for track 1 before it creates the stream.
    encoder.send_segments(&[0, 2], 0..1).await;
    let mut sample = TrackSample::new("stream0", InitSection::parse(&encoder.get_init(0)).unwrap());
    sample.add_fragment(10_000, 341_334, 10);
    let definition = derive_definition(&[sample], 2_000_000, 7200);
    let result = fixture.ingest.create_stream(STREAM, &definition).await;
    assert!(matches!(result, Ok(_) | Err(IngestError::Conflict { .. })));
    let renditions = fixture.finish_stream(STREAM).await;
    assert_eq!(
        Vec::from_iter(renditions.iter().map(count_samples)),
        [0, 2].map(|track| count_sent_samples(&encoder, track, 0..1))
    );
}

#[tokio::test]
async fn media_of_a_new_stream_is_confirmed_without_a_quorum() {
    let fixture = Fixture::start().await;
    signal_two_origins(&fixture, Signal::STOP);
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    encoder
        .send_file("init-stream0.m4s", encoder.get_init(0).into())
        .await;
    encoder.send_segments(&[0], 0..2).await;
    signal_two_origins(&fixture, Signal::CONT);
    fixture.wait_for_position(STREAM, (1, 6)).await;
    encoder.send_segments(&[0], 1..2).await;
    assert_eq!(
        count_samples(&fixture.finish_stream(STREAM).await[0]),
        count_sent_samples(&encoder, 0, 0..2)
    );
}

fn count_samples(rendition: &Rendition) -> u64 {
    let segments = rendition.segments.iter().filter(|segment| !segment.is_gap);
    let fragments = segments.flat_map(|segment| segment.parse_fragments());
    fragments.map(|fragment| fragment.sample_count).sum()
}

fn count_sent_samples(encoder: &ScriptedEncoder, track: usize, numbers: Range<usize>) -> u64 {
    let parts = Vec::from_iter(numbers.flat_map(|number| encoder.create_parts(track, number)));
    let fragments = split_fragments(&encoder.get_init(track), &parts.concat());
    fragments.iter().map(|fragment| fragment.sample_count).sum()
}

#[tokio::test]
async fn changed_start_time_in_the_manifest_shows_an_identical_restart_after_one_segment() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    for segment_count in 1..3 {
        let mpd = MPD.replace("00.123Z", &format!("0{segment_count}.123Z"));
        encoder.send_inits().await;
        encoder.send_file("manifest.mpd", mpd.into()).await;
        encoder.send_segments(ALL_TRACKS, 0..segment_count).await;
    }
    let renditions = fixture.finish_stream(STREAM).await;
    assert_eq!(count_samples(&renditions[0]), 3 * 60);
}

#[tokio::test]
async fn segment_whose_name_matches_no_section_gets_the_expected_names() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    encoder
        .send_file("init.mp4", encoder.get_init(0).into())
        .await;
    let body = encoder.create_parts(0, 0).concat();
    let (status, message) = encoder.send_file("index0.m4s", body).await;
    assert!(
        status == 412 && message.contains("TRACK/init.mp4") && !message.contains("restart"),
        "{status} {message}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn https_listener_sends_nothing_before_the_reply() {
    use std::io::{Read, Write};

    use livetier_node::{ClusterAccess, tls};

    let fixture = Fixture::start().await;
    let config = ClusterAccess::load(&fixture.config_path()).unwrap().config;
    let config = rustls::ClientConfig::builder_with_provider(tls::build_crypto_provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(tls::read_root_store(&config.ca_certificate).unwrap())
        .with_no_client_auth();
    let url = reqwest::Url::parse(&fixture.node(GATEWAY).https_url().unwrap()).unwrap();
    let name = url.host_str().unwrap().to_owned().try_into().unwrap();
    let mut stream = rustls::StreamOwned::new(
        rustls::ClientConnection::new(config.into(), name).unwrap(),
        std::net::TcpStream::connect(&*url.socket_addrs(|| None).unwrap()).unwrap(),
    );
    (stream.write_all(b"GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")).unwrap();
    stream.read_exact(&mut [0; 12]).unwrap();
    assert_eq!(stream.conn.tls13_tickets_received(), 0);
}
