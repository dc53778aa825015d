//! Restarts, outages and takeovers of encoders and gateways.

use std::time::Duration;

use futures::future::join_all;
use livetier_cluster::{
    Signal,
    testing::{TEST_TIMEOUT, wait_until},
};
use livetier_node::{Role, TokenScope};
use livetier_publisher::api::StreamDefinition;

use crate::{
    clock::ClockControl,
    encoder::{ALL_TRACKS, STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY, STANDBY_GATEWAY},
    playback::{Rendition, assert_aligned},
};

pub fn assert_timeline(renditions: &[Rendition], start_times_s: &[i64], discontinuities: &[u64]) {
    for rendition in renditions {
        assert_eq!(rendition.list_start_times(), start_times_s);
        assert_eq!(rendition.list_discontinuities(), discontinuities);
    }
    assert_aligned(renditions);
}

pub fn signal_two_origins(fixture: &Fixture, signal: Signal) {
    for name in ["origin-1", "origin-2"] {
        fixture.signal_node(name, signal).unwrap();
    }
}

async fn delete_stream(fixture: &Fixture) {
    let output = fixture.run_command(&["stream", "delete", STREAM]).await;
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn restart_with_a_changed_init_section_gives_one_discontinuity() {
    let fixture = Fixture::start().await;
    let mut encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    encoder.send_parts(ALL_TRACKS, 2, 2).await;
    encoder.files.swap(0, 1);
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..1).await;
    encoder.send_parts(ALL_TRACKS, 1, 4).await;

    let renditions = fixture.finish_stream(STREAM).await;
    assert_timeline(&renditions, &[0, 2, 4, 0, 2], &[3]);
    let segments = &renditions[0].segments;
    assert_eq!(
        [&segments[2].init, &segments[3].init],
        [&encoder.get_init(1), &encoder.get_init(0)]
    );
    assert!(segments[3].bytes.starts_with(&segments[3].init));
    assert_eq!(
        renditions[2].segments[3].bytes,
        encoder.create_parts(2, 0).concat()
    );
    assert!((segments[4].bytes).ends_with(&encoder.create_parts(0, 1)[..4].concat()));
    assert!(segments[3].date_us + 1000 >= segments[2].date_us + segments[2].duration_us);
}

#[tokio::test]
async fn clock_jump_during_an_encoder_restart_changes_neither_media_nor_dates() {
    let mut fixture = Fixture::create(|_| {});
    let clock = ClockControl::attach_to_nodes(&mut fixture.cluster, &[GATEWAY]);
    fixture.start_all(TEST_TIMEOUT).await.unwrap();
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    for offset_s in [-3600, 7200] {
        clock.set_offset(offset_s);
        encoder.send_inits().await;
        encoder.send_segments(ALL_TRACKS, 0..2).await;
        fixture.wait_for_empty_spool(GATEWAY, STREAM).await;
    }
    let renditions = fixture.finish_stream(STREAM).await;
    assert_timeline(&renditions, &[0, 2, 0, 2, 0, 2], &[2, 4]);
    let dates_us = [0, 2, 4].map(|index| renditions[0].segments[index].date_us);
    assert!(
        dates_us.is_sorted() && dates_us[2] - dates_us[0] < 1_800_000_000,
        "{dates_us:?}"
    );
}

#[tokio::test]
async fn tracks_that_resume_at_different_numbers_give_one_discontinuity() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    tokio::join!(
        encoder.send_segments(&[0], 6..8),
        encoder.send_segments(&[1, 2], 7..8)
    );
    encoder.send_segments(ALL_TRACKS, 8..9).await;
    let renditions = fixture.finish_stream(STREAM).await;
    assert_timeline(&renditions[..1], &[0, 2, 12, 14, 16], &[2]);
    for rendition in &renditions[1..] {
        assert_eq!(rendition.list_start_times(), [0, 2, -1, 14, 16]);
    }
    assert_aligned(&renditions);
}

#[tokio::test]
async fn reordered_and_repeated_segments_leave_one_continuous_timeline() {
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    join_all([4, 3, 1, 2, 3].map(|number| encoder.send_segments(ALL_TRACKS, number..number + 1)))
        .await;
    assert_timeline(&fixture.finish_stream(STREAM).await, &[0, 2, 4, 6, 8], &[]);
}

#[tokio::test]
async fn spool_and_init_sections_survive_a_crash_without_quorum() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    signal_two_origins(&fixture, Signal::STOP);
    encoder.send_segments(ALL_TRACKS, 2..17).await;
    fixture
        .wait_for_error(STREAM, "no origin acknowledged")
        .await;
    let stray_url = fixture.node(GATEWAY).http_url().unwrap() + "/favicon.ico";
    let stray_response = fixture.client().get(stray_url).send().await.unwrap();
    assert_eq!(stray_response.status(), 404);
    wait_until("no encoder counts as rejected", async || {
        fixture
            .sum_metric(GATEWAY, "livetier_rejected_encoders")
            .await
            == 0.0
    })
    .await;
    fixture.kill_node(GATEWAY).await.unwrap();
    fixture.restart_node(GATEWAY).await;
    encoder.send_segments(ALL_TRACKS, 18..20).await;
    signal_two_origins(&fixture, Signal::CONT);

    let renditions = fixture.finish_stream(STREAM).await;
    let numbers: Vec<_> = (0..17).chain(18..20).collect();
    assert_timeline(
        &renditions,
        &numbers
            .iter()
            .map(|&number| 2 * number as i64)
            .collect::<Vec<_>>(),
        &[17],
    );
    for (track, rendition) in renditions.iter().enumerate() {
        for (&number, segment) in numbers.iter().zip(&rendition.segments) {
            assert!(
                segment.bytes == encoder.create_parts(track, number).concat(),
                "track {track}, segment {number}"
            );
        }
    }
    let directory = fixture.node(GATEWAY).data_dir.join("streams").join(STREAM);
    wait_until("no file of fragments remains", async || {
        let mut paths = directory
            .read_dir()
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths.all(|path| {
            path.extension()
                .is_none_or(|extension| extension != "media" && extension != "tmp")
        })
    })
    .await;
}

#[tokio::test]
async fn full_spool_refuses_new_parts_and_keeps_accepted_ones() {
    let fixture = Fixture::start_with_config(|config| config.gateway.spool_limit_mib = 1).await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    signal_two_origins(&fixture, Signal::STOP);
    encoder.send_segments(ALL_TRACKS, 2..5).await;
    let body = (5..30)
        .flat_map(|number| encoder.create_parts(0, number).concat())
        .collect();
    let (status, message) = encoder.send_file("chunk-stream0-00006.m4s", body).await;
    assert!(
        status == 507 && message.contains("spool_limit_mib"),
        "{status} {message}"
    );
    signal_two_origins(&fixture, Signal::CONT);
    fixture.wait_for_position(STREAM, (4, 6)).await;
}

#[tokio::test]
async fn padded_track_rejoins_while_it_trails_by_whole_segments() {
    const TRAILING_SEGMENTS: usize = 3;
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let fetch_next_msn = async || {
        let status = fixture.ingest.get_stream(STREAM).await.unwrap().unwrap();
        status.definition.tracks[1].next_msn as usize
    };
    let mut number = 2;
    wait_until("the origin pads the dead track", async || {
        encoder.send_segments(&[0, 2], number..number + 1).await;
        number += 1;
        tokio::time::sleep(Duration::from_millis(600)).await;
        number > 9 && fetch_next_msn().await == number
    })
    .await;
    let (rejoin_number, end_number) = (number, number + TRAILING_SEGMENTS + 2);
    for number in rejoin_number..end_number {
        let late_number = number - TRAILING_SEGMENTS;
        let path = format!("chunk-stream1-{:05}.m4s", late_number + 1);
        let body = encoder.create_parts(1, late_number).concat();
        let (status, reply) = encoder.send_file(&path, body).await;
        // The gateway knows of the gaps once it has uploaded the first late segment, and possibly before.
        let is_refused = status == 409 && reply.contains("time_passed");
        assert!(
            match late_number < rejoin_number {
                true => is_refused || (status == 200 && number == rejoin_number),
                false => status == 200,
            },
            "segment {late_number} got {status}: {reply}"
        );
        fixture.wait_for_empty_spool(GATEWAY, STREAM).await;
        encoder.send_segments(&[0, 2], number..number + 1).await;
        // Longer than the interval at which the origin pads.
        tokio::time::sleep(Duration::from_millis(600)).await;
    }
    encoder
        .send_segments(&[1], end_number - TRAILING_SEGMENTS..end_number)
        .await;

    let renditions = fixture.finish_stream(STREAM).await;
    let mut expected: Vec<_> = (0..end_number as i64).map(|number| 2 * number).collect();
    assert_timeline(&renditions[..1], &expected, &[]);
    // A segment whose position was a gap already is only recorded.
    let recorded = fixture.download_recordings(STREAM, "stream1").await;
    let late_number = rejoin_number - TRAILING_SEGMENTS;
    let sent = (0..2).chain(late_number..end_number);
    assert!(recorded == [encoder.create_file(1, sent)]);
    expected[2..rejoin_number].fill(-1);
    assert_eq!(renditions[1].list_start_times(), expected);
    assert_aligned(&renditions);
}

#[tokio::test]
async fn track_that_restarts_alone_rejoins_with_shifted_timestamps() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 1000..1002).await;
    fixture.wait_for_position(STREAM, (1, 6)).await;
    encoder
        .send_file("init-stream1.m4s", encoder.get_init(1).into())
        .await;
    // The shift comes from arrival times, so the segments are sent in real time.
    let (mut number, mut interval) = (0, tokio::time::interval(Duration::from_secs(2)));
    let mut send_next_segment = async || {
        interval.tick().await;
        encoder
            .send_segments(&[0, 2], 1002 + number..1003 + number)
            .await;
        encoder.send_segments(&[1], number..number + 1).await;
        number += 1;
    };
    for _ in 0..6 {
        send_next_segment().await;
    }

    let renditions = fixture.finish_stream(STREAM).await;
    let [continuous, restarted] = [0, 1].map(|track| renditions[track].list_start_times());
    let mut pairs = continuous.iter().zip(&restarted);
    assert!(
        pairs.any(|(&expected_s, &start_s)| expected_s > 2004 && (start_s - expected_s).abs() <= 1),
        "{continuous:?} {restarted:?}"
    );
}

#[tokio::test]
async fn track_with_another_codec_does_not_interrupt_the_others() {
    let fixture = Fixture::start().await;
    let mut encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    encoder.files[2] = encoder.files[1];
    for &track in ALL_TRACKS {
        let path = format!("init-stream{track}.m4s");
        encoder
            .send_file(&path, encoder.get_init(track).into())
            .await;
    }
    // Only part 0 shows the codec, so the other parts are sent after the period has begun.
    let (path, parts) = ("chunk-stream2-00001.m4s", encoder.create_parts(2, 0));
    encoder.send_file(path, parts[..2].concat()).await;
    encoder.send_segments(&[0, 1], 0..1).await;
    fixture.wait_for_empty_spool(GATEWAY, STREAM).await;
    encoder.send_file(path, parts[2..].concat()).await;
    encoder.send_segments(&[0, 1], 1..3).await;
    let renditions = fixture.finish_stream(STREAM).await;
    assert_timeline(&renditions[..2], &[0, 2, 0, 2, 4], &[2]);
}

#[tokio::test]
async fn standby_takes_over_all_tracks_and_fences_the_paused_gateway() {
    // The long delay keeps a slow test machine from causing a takeover of its own.
    let fixture =
        Fixture::start_with_config(|config| config.gateway.takeover_delay_ms = 5000).await;
    let active = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let standby = ScriptedEncoder::new(&fixture, STANDBY_GATEWAY);
    standby.send_inits().await;
    let mut number = 2;
    let mut send_until = async |encoders: &[(&ScriptedEncoder, usize)], gateway, metric| {
        wait_until(metric, async || {
            number += 1;
            join_all(encoders.iter().map(|(encoder, offset)| {
                encoder.send_segments(ALL_TRACKS, offset + number - 1..offset + number)
            }))
            .await;
            tokio::time::sleep(Duration::from_millis(300)).await;
            fixture.sum_metric(gateway, metric).await == 1.0
        })
        .await;
    };
    let encoders = [(&active, 0), (&standby, 1000)];
    send_until(
        &encoders,
        STANDBY_GATEWAY,
        "livetier_gateway_standby_streams",
    )
    .await;
    fixture.wait_for_empty_spool(GATEWAY, STREAM).await;
    fixture.signal_node(GATEWAY, Signal::STOP).unwrap();
    send_until(
        &encoders[1..],
        STANDBY_GATEWAY,
        "livetier_gateway_periods_total",
    )
    .await;
    fixture.signal_node(GATEWAY, Signal::CONT).unwrap();
    send_until(&encoders, GATEWAY, "livetier_gateway_standby_streams").await;
    // If the writer's encoder stopped first, the fenced gateway would rightly take over again.
    wait_until("the writer has passed the fenced gateway", async || {
        let next_number = 1000 + number;
        number += 1;
        standby
            .send_segments(ALL_TRACKS, next_number..next_number + 1)
            .await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        let status = fixture.fetch_encoder_status(GATEWAY, STREAM).await;
        status.pending_parts == 0
    })
    .await;
    fixture.wait_for_empty_spool(STANDBY_GATEWAY, STREAM).await;
    fixture.ingest.end_stream(STREAM).await.unwrap();

    let renditions = fixture.download_stream(STREAM).await;
    let start_times_s = renditions[0].list_start_times();
    let takeover_index = start_times_s
        .iter()
        .position(|&time_s| time_s >= 2000)
        .unwrap();
    assert_timeline(&renditions, &start_times_s, &[takeover_index as u64]);
}

#[tokio::test]
async fn deleted_stream_is_created_again_only_by_a_restarted_encoder() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    delete_stream(&fixture).await;
    let send_segment = async |number: usize| {
        let path = format!("chunk-stream0-{:05}.m4s", number + 1);
        encoder
            .send_file(&path, encoder.create_parts(0, number).concat())
            .await
    };
    send_segment(2).await;
    fixture.wait_for_error(STREAM, "was deleted").await;
    let (status, message) = send_segment(3).await;
    assert!(
        status == 409 && message.contains("was deleted"),
        "{status} {message}"
    );
    assert_eq!(fixture.ingest.get_stream(STREAM).await, Ok(None));

    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..3).await;
    assert_timeline(&fixture.finish_stream(STREAM).await, &[0, 2, 4], &[]);
}

#[tokio::test]
async fn end_request_waits_for_the_backlog_of_an_outage() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    signal_two_origins(&fixture, Signal::STOP);
    for number in 2..12 {
        encoder.send_segments(ALL_TRACKS, number..number + 1).await;
        tokio::time::sleep(Duration::from_millis(700)).await;
    }
    signal_two_origins(&fixture, Signal::CONT);
    wait_until("the stream ends", async || {
        fixture.ingest.end_stream(STREAM).await.is_ok()
    })
    .await;
    let expected = Vec::from_iter((0..12).map(|number| 2 * number));
    assert_timeline(&fixture.download_stream(STREAM).await, &expected, &[]);
}

#[tokio::test]
async fn end_request_is_refused_while_a_gateway_does_not_answer() {
    let fixture = Fixture::start().await;
    let send_end = async |query: &str| {
        let url = fixture.node("origin-3").http_url().unwrap();
        let request = fixture
            .client()
            .post(format!("{url}/v1/streams/{STREAM}/end{query}"));
        let response = request
            .bearer_auth(fixture.read_token(TokenScope::Ingest))
            .send()
            .await
            .unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    };
    let wait_for_refusal = async |gateway: &str| {
        wait_until("the refusal names the gateway", async || {
            let (status, body) = send_end("").await;
            assert_eq!(status, 503, "{body}");
            body.contains(&format!("{gateway} may have spooled media"))
        })
        .await
    };
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    signal_two_origins(&fixture, Signal::STOP);
    encoder.send_segments(ALL_TRACKS, 2..6).await;
    fixture.signal_node(GATEWAY, Signal::STOP).unwrap();
    signal_two_origins(&fixture, Signal::CONT);
    wait_for_refusal(GATEWAY).await;
    fixture.signal_node(GATEWAY, Signal::CONT).unwrap();
    fixture.wait_for_empty_spool(GATEWAY, STREAM).await;

    // The second gateway counts once it has reported the stream.
    let standby = ScriptedEncoder::with_run(&fixture, STANDBY_GATEWAY, "standby");
    wait_until("the standby gateway has reported", async || {
        standby.send_inits().await;
        let list = fixture.fetch_sources(STREAM, "").await.unwrap();
        String::from_utf8_lossy(&list).contains(STANDBY_GATEWAY)
    })
    .await;
    fixture.signal_node(STANDBY_GATEWAY, Signal::STOP).unwrap();
    wait_for_refusal(STANDBY_GATEWAY).await;
    wait_until("the stream ends", async || {
        send_end("?force=true").await.0 == 200
    })
    .await;
    fixture.signal_node(STANDBY_GATEWAY, Signal::CONT).unwrap();
    assert_timeline(
        &fixture.download_stream(STREAM).await,
        &[0, 2, 4, 6, 8, 10],
        &[],
    );
}

#[tokio::test]
async fn running_gateway_uses_changed_addresses_of_the_origins() {
    let mut fixture = Fixture::create(|_| {});
    let (config, unused_port) = (
        fixture.config().clone(),
        fixture.cluster.ports.allocate_range(1).unwrap(),
    );
    let mut old_config = config.clone();
    for node in old_config
        .nodes
        .iter_mut()
        .filter(|node| node.role == Role::Origin)
    {
        node.https.as_mut().unwrap().advertise = Some(format!("127.0.0.1:{unused_port}"));
    }
    fixture
        .cluster
        .set_node_config(GATEWAY, &old_config)
        .unwrap();
    fixture.start_all(TEST_TIMEOUT).await.unwrap();
    fixture.cluster.set_node_config(GATEWAY, &config).unwrap();
    let encoder = ScriptedEncoder::new(&fixture, GATEWAY);
    encoder
        .send_file("init-stream0.m4s", encoder.get_init(0).into())
        .await;
    wait_until("the gateway has reached an origin", async || {
        let body = encoder.create_parts(0, 0).concat();
        encoder.send_file("chunk-stream0-00001.m4s", body).await.0 == 200
    })
    .await;
    encoder.send_segments(&[0], 0..2).await;
    fixture.wait_for_position(STREAM, (1, 6)).await;
}

#[tokio::test]
async fn second_gateway_on_one_data_directory_does_not_start() {
    let mut fixture = Fixture::create(|_| {});
    let mut config = fixture.config().clone();
    let standby = config
        .nodes
        .iter_mut()
        .find(|node| node.name == STANDBY_GATEWAY)
        .unwrap();
    standby.data_dir.clone_from(&fixture.node(GATEWAY).data_dir);
    fixture
        .cluster
        .set_node_config(STANDBY_GATEWAY, &config)
        .unwrap();
    fixture.restart_node(GATEWAY).await;
    fixture.start_node(STANDBY_GATEWAY).unwrap();
    fixture
        .wait_until_ready(STANDBY_GATEWAY, TEST_TIMEOUT)
        .await
        .unwrap_err();
    let log = fixture.spec(STANDBY_GATEWAY).unwrap().read_log_tail();
    assert!(log.contains("each gateway needs its own data_dir"), "{log}");
}

#[tokio::test]
async fn new_stream_has_neither_the_segment_duration_nor_the_dates_of_the_deleted_one() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    encoder.send_segments(ALL_TRACKS, 2..8).await;
    let fetch_status = async || fixture.ingest.get_stream(STREAM).await.unwrap().unwrap();
    let derived = fetch_status().await.definition;
    let definition = StreamDefinition {
        target_duration_s: 4,
        part_target_s: derived.part_target_s,
        window_s: derived.window_s,
        segment_duration_us: Some(4_000_000),
        tracks: Vec::from_iter(derived.tracks.into_iter().map(|track| track.definition)),
    };
    delete_stream(&fixture).await;
    fixture
        .ingest
        .create_stream(STREAM, &definition)
        .await
        .unwrap();
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..30).await;
    fixture.wait_for_empty_spool(GATEWAY, STREAM).await;

    delete_stream(&fixture).await;
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..4).await;
    let renditions = fixture.finish_stream(STREAM).await;
    let is_in_future = renditions[0].segments[0].date_us > jiff::Timestamp::now().as_microsecond();
    assert_eq!(
        (renditions[0].list_start_times(), is_in_future),
        (vec![0, 2, 4, 6], false)
    );
}

#[tokio::test]
async fn status_check_fails_while_a_track_is_silent() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let mut number = 2;
    let run_check = async || fixture.run_command(&["status", "--check"]).await;
    wait_until("the check fails and names the track", async || {
        encoder.send_segments(&[0, 1], number..number + 1).await;
        number += 1;
        tokio::time::sleep(Duration::from_millis(300)).await;
        let output = run_check().await;
        !output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains(r#"track "stream2""#)
    })
    .await;
    // A stopped encoder is no fault.
    wait_until("the check succeeds", async || {
        run_check().await.status.success()
    })
    .await;
}
