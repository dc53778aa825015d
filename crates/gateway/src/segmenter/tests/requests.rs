//! Late, repeated and reordered requests, second encoders, and restarts of the gateway.

use livetier_cmaf::InitSection;

use super::{
    MILLISECOND_US, SECOND_US,
    breaks::serve_encoders,
    driver::Gateway,
    encoder::{Delivery, Encoder, TIMESCALE, Upload},
    output::Output,
};
use crate::{
    clock::Time,
    health::FailureReason,
    receipt::Receipt,
    segmenter::{Environment, PartInfo, Segmenter},
};

const TRACKS: [&str; 2] = ["v0", "a0"];

fn serve_uploads(uploads: Vec<Upload>) -> Output {
    Gateway::with_definition().serve_uploads(uploads)
}

fn find_video_segment(uploads: &mut [Upload], number: u64) -> &mut Upload {
    uploads
        .iter_mut()
        .find(|upload| upload.is_segment("v0", number))
        .unwrap()
}

#[test]
fn overtaken_last_fragment_is_awaited() {
    for (fragment_us, delay_ms) in [(1, 100), (333_000, 900)] {
        let mut uploads = Encoder {
            fragment_us,
            ..Encoder::new(1, &TRACKS, 0..16)
        }
        .list_uploads();
        find_video_segment(&mut uploads, 4)
            .items
            .last_mut()
            .unwrap()
            .sent_at_us += delay_ms * MILLISECOND_US;
        assert_eq!(serve_uploads(uploads).check_complete().count_periods(), 1);
    }
}

#[test]
fn segment_that_arrives_after_its_successor_was_published_is_refused() {
    let mut uploads = Encoder::new(1, &TRACKS, 0..20).list_uploads();
    let late = find_video_segment(&mut uploads, 4);
    *late = late.postpone_until(13 * SECOND_US);
    assert_eq!(
        serve_uploads(uploads).check_samples().list_refusals(),
        [("v0", 4, FailureReason::Late)]
    );
}

#[test]
fn pause_while_a_backlog_is_read_ends_no_wait() {
    for seed in 0..20 {
        let pauses_us = vec![7 * SECOND_US..12 * SECOND_US, 12_060_000..20 * SECOND_US];
        let gateway = Gateway {
            seed,
            pauses_us,
            ..Gateway::with_definition()
        };
        let output = gateway.serve_uploads(Encoder::new(1, &TRACKS, 0..24).list_uploads());
        assert_eq!(output.check_complete().count_periods(), 1);
    }
}

#[test]
fn late_request_of_the_previous_run_is_refused_and_harms_no_other() {
    let mut uploads = Encoder {
        first_timestamp_us: 3600 * SECOND_US,
        ..Encoder::new(1, &TRACKS, 0..8)
    }
    .list_uploads();
    let late = find_video_segment(&mut uploads, 4);
    *late = late.postpone_until(12 * SECOND_US);
    uploads.extend(Encoder::new(2, &TRACKS, 8..30).list_uploads());
    let output = serve_uploads(uploads).check_samples();
    assert_eq!(
        output.list_refusals(),
        [("v0", 4, FailureReason::OtherEncoder)]
    );
    assert_eq!(output.count_periods(), 2);
}

#[test]
fn segment_that_the_next_section_overtakes_keeps_its_own() {
    let mut uploads = Encoder::new(1, &TRACKS, 0..10).list_uploads();
    let late = find_video_segment(&mut uploads, 5);
    *late = late.postpone_until(10_100_000);
    uploads.extend(
        Encoder {
            width: 640,
            ..Encoder::new(2, &TRACKS, 10..20)
        }
        .list_uploads(),
    );
    assert_eq!(serve_uploads(uploads).check_complete().count_periods(), 2);
}

#[test]
fn changed_section_with_continuous_timestamps_costs_no_segment() {
    let mut changed = Encoder {
        width: 640,
        ..Encoder::new(1, &["v0"], 0..20)
    }
    .list_uploads();
    changed.drain(1..5);
    changed[0] = changed[0].postpone_until(8 * SECOND_US);
    let uploads = [
        Encoder::new(1, &["a0"], 0..20).list_uploads(),
        Encoder::new(1, &["v0"], 0..8).list_uploads(),
        changed,
    ];
    let output = serve_uploads(uploads.concat()).check_complete();
    assert_eq!(output.list_segments("v0"), output.list_segments("a0"));
}

#[test]
fn repeated_segment_has_no_effect() {
    for (number, repeats_init) in [(1, true), (3, true), (5, false)] {
        let encoder = Encoder {
            fragment_us: 1,
            frame_ticks: TIMESCALE / 60,
            segment_frames: 120,
            ..Encoder::new(1, &TRACKS, 0..20)
        };
        let mut uploads = encoder.list_uploads();
        let segment = find_video_segment(&mut uploads, number).clone();
        let time_us = segment.get_end_us() + 500 * MILLISECOND_US;
        uploads.extend(repeats_init.then(|| uploads[0].postpone_until(time_us)));
        uploads.push(segment.postpone_until(time_us));
        assert_eq!(serve_uploads(uploads).check_complete().count_periods(), 1);
    }
}

#[test]
fn restart_with_identical_bytes_begins_one_period() {
    for (duration_s, tail_delay_us, lost_number) in [(5, 0, 0), (16, 200_000, 0), (16, 0, 1)] {
        let mut uploads = Encoder::new(1, &TRACKS, 0..duration_s).list_uploads();
        uploads
            .iter_mut()
            .for_each(|upload| upload.items.last_mut().unwrap().sent_at_us += tail_delay_us);
        let second_run = Encoder::new(1, &TRACKS, duration_s..2 * duration_s).list_uploads();
        uploads.extend(
            second_run
                .into_iter()
                .filter(|upload| upload.number != Some(lost_number)),
        );
        let output = serve_uploads(uploads.clone());
        for track in TRACKS {
            let items = uploads
                .iter()
                .filter(|upload| upload.track == track)
                .flat_map(|upload| &upload.items);
            assert!(
                items
                    .flat_map(|item| &item.samples)
                    .eq(&output.list_samples(track)),
                "{duration_s} {lost_number}"
            );
        }
        assert_eq!(output.count_periods(), 2);
    }
}

#[test]
fn section_without_media_does_not_replace_that_of_the_running_encoder() {
    // The driver's stream refuses a width of 0.
    for (width, time_s) in [(0, 8), (0, 9), (640, 9)] {
        let other = Encoder {
            width,
            ..Encoder::new(2, &["v0"], time_s..time_s)
        };
        let output = serve_encoders(&[Encoder::new(1, &TRACKS, 0..20), other]);
        assert_eq!(output.check_complete().count_periods(), 1);
    }
}

#[test]
fn second_encoder_is_refused_until_the_first_stops() {
    for start_s in [7, 8] {
        let second = Encoder {
            width: 640,
            ..Encoder::new(2, &TRACKS, start_s..40)
        };
        let output = serve_encoders(&[Encoder::new(1, &TRACKS, 0..24), second]).check_samples();
        for reply in output
            .replies
            .iter()
            .filter(|reply| reply.upload.number.is_some())
        {
            let (content, time_s) = (
                reply.upload.items[0].samples[0].content,
                reply.upload.get_start_us() / SECOND_US,
            );
            let expected = (content == 2 && time_s < 24).then_some(FailureReason::OtherEncoder);
            assert_eq!(reply.failure, expected, "encoder {content} at {time_s} s");
        }
        assert_eq!(output.count_periods(), 2);
    }
}

#[test]
fn retry_across_a_gateway_restart_is_published_once() {
    let gateway = Gateway {
        downtime_us: 9_500_000..10_100_000,
        has_retrying_encoder: true,
        ..Gateway::with_definition()
    };
    let output = gateway
        .serve_uploads(Encoder::new(1, &TRACKS, 0..16).list_uploads())
        .check_samples();
    assert_eq!(
        (output.list_samples("v0").len(), output.count_periods()),
        (16 * 30, 1)
    );
}

#[test]
fn run_that_started_while_the_gateway_was_down_does_not_get_the_stored_section() {
    for restart_s in [12, 20] {
        let gateway = Gateway {
            downtime_us: 8_500_000..restart_s * SECOND_US,
            ..Gateway::with_definition()
        };
        let encoders = [
            Encoder::new(1, &TRACKS, 0..8),
            Encoder {
                width: 640,
                ..Encoder::new(2, &TRACKS, 9..40)
            },
        ];
        let output = gateway
            .serve_uploads(encoders.iter().flat_map(Encoder::list_uploads).collect())
            .check_samples();
        assert_eq!(
            output.replies.last().unwrap().failure,
            Some(FailureReason::MissingInit)
        );
    }
}

#[test]
fn restored_track_keeps_the_time_of_its_last_input() {
    let output = serve_encoders(&[Encoder::new(1, &["v0"], 0..4)]);
    let parts = Vec::from_iter(output.list_parts("v0").cloned());
    let (init, input_us) = (
        InitSection::parse(parts[0].init.as_ref().unwrap()).unwrap(),
        parts.last().unwrap().received_at_us,
    );
    let now = Time {
        wall_us: input_us + 3600 * SECOND_US,
        running_us: 0,
    };
    let mut segmenter = Segmenter::new(0);
    segmenter.restore_track("v0", (init, 0), &parts, now.wall_us, now);
    assert_eq!(Vec::from_iter(segmenter.list_tracks()), [("v0", input_us)]);
}

/// Checks that the last period of `track` is a new run with at least `min_duration_s` of `encoder`.
fn assert_last_period(output: &Output, encoder: &Encoder, track: &str, min_duration_s: i64) {
    let parts = output.list_parts(track);
    let last = parts.clone().last().unwrap();
    let first = parts
        .clone()
        .find(|part| part.period == last.period)
        .unwrap();
    assert!(
        first.start_us <= encoder.duration_us - min_duration_s * SECOND_US,
        "{track}: {}",
        first.start_us
    );
    assert_ne!(
        first.get_run_id(),
        parts.clone().next().unwrap().get_run_id(),
        "{track}"
    );
    assert_eq!(output.list_shifts_ms(track), [0]);
}

#[test]
fn restart_with_identical_bytes_and_fewer_tracks_is_published_whole() {
    let second = Encoder::new(1, &TRACKS, 6..20);
    let output = serve_encoders(&[Encoder::new(1, &["v0", "v1", "a0"], 0..5), second.clone()]);
    TRACKS
        .iter()
        .for_each(|track| assert_last_period(&output, &second, track, 14));
}

#[test]
fn track_with_identical_bytes_restarts_with_the_others() {
    for (first_s, second_s, min_duration_s) in [(0..2, 3..20, 17), (0..14, 8..38, 22)] {
        let (video, audio) = (
            Encoder::new(2, &["v0"], second_s.clone()),
            Encoder::new(1, &["a0"], second_s),
        );
        let output = serve_encoders(&[Encoder::new(1, &TRACKS, first_s), video.clone(), audio]);
        TRACKS
            .iter()
            .for_each(|track| assert_last_period(&output, &video, track, min_duration_s));
    }
}

#[test]
fn run_whose_start_was_refused_does_not_continue_the_previous_run() {
    let gateway = Gateway {
        full_spool_us: 7 * SECOND_US..13_100_000,
        ..Gateway::with_definition()
    };
    let second = Encoder::new(2, &TRACKS, 7..27);
    let output = gateway.serve_uploads(
        [
            Encoder::new(1, &TRACKS, 0..6).list_uploads(),
            second.list_uploads(),
        ]
        .concat(),
    );
    TRACKS
        .iter()
        .for_each(|track| assert_last_period(&output, &second, track, 13));
}

#[test]
fn encoder_that_stalled_while_the_gateway_was_down_continues_with_its_backlog() {
    let gateway = Gateway {
        downtime_us: 6_500_000..25 * SECOND_US,
        ..Gateway::with_definition()
    };
    let mut uploads = Encoder::new(1, &TRACKS, 0..40).list_uploads();
    for upload in uploads.iter_mut().filter(|upload| upload.number > Some(4)) {
        *upload = upload.postpone_until(25 * SECOND_US + upload.get_start_us() / 20);
    }
    let output = gateway.serve_uploads(uploads).check_samples();
    assert!(
        output
            .list_refusals()
            .iter()
            .all(|&(_, number, _)| number == 4)
    );
}

#[test]
fn late_request_that_meets_the_same_timestamps_of_the_next_run_does_not_get_its_section() {
    for delivery in [Delivery::ChunkedSegments, Delivery::WholeSegments] {
        for offset_ms in (-2500..1000).step_by(100) {
            let create_uploads = |content, seconds| {
                let encoder = Encoder {
                    width: 320 * content,
                    delivery,
                    ..Encoder::new(content, &TRACKS, seconds)
                };
                encoder.list_uploads()
            };
            let (mut old, mut new) = (create_uploads(1, 0..8), create_uploads(2, 8..24));
            let due_at_us = find_video_segment(&mut new, 4).get_start_us();
            let late = find_video_segment(&mut old, 4);
            *late = late.postpone_until(due_at_us + offset_ms * MILLISECOND_US);
            let output = serve_uploads([old, new].concat()).check_samples();
            for (track, number, _) in output.list_refusals() {
                assert_eq!((track, number), ("v0", 4), "{delivery:?} {offset_ms}");
            }
        }
    }
}

#[test]
fn section_of_version_1_is_given_only_to_a_run_as_old_as_its_file() {
    let refusal = Some(FailureReason::MissingInit);
    // The fragment ends at 8.3 s, so its run is older than a part that arrived 3 s ago.
    for (age_s, part_age_s, expected) in [
        (9, None, None),
        (600, None, refusal),
        (600, Some(9), refusal),
        (600, Some(3), None),
    ] {
        let parts = Vec::from_iter(part_age_s.map(|part_age_s| PartInfo {
            received_at_us: (1000 + age_s - part_age_s) * SECOND_US,
            ..PartInfo::default()
        }));
        let uploads = Encoder::new(1, &["v0"], 0..10).list_uploads();
        let create_environment = |running_us| Environment {
            now: Time {
                wall_us: (1000 + age_s) * SECOND_US + running_us,
                running_us,
            },
            reorder_timeout_us: 300 * MILLISECOND_US,
            check_media: &|_, _, _| Ok(()),
        };
        let (mut segmenter, environment) = (Segmenter::new(0), create_environment(0));
        let init = InitSection::parse(&uploads[0].items[0].bytes).unwrap();
        segmenter.restore_track("v0", (init, 0), &parts, 1000 * SECOND_US, environment.now);
        let key = segmenter.open_request("v0", Some(5)).unwrap();
        segmenter.submit_fragment(
            &key,
            uploads[5].items[0].bytes.clone(),
            Receipt::default(),
            environment,
        );
        let verdict = segmenter.poll_verdict(&key, create_environment(3 * SECOND_US));
        assert_eq!(
            verdict.unwrap().err().map(|failure| failure.reason),
            expected
        );
    }
}

#[test]
fn retries_that_a_reply_asked_for_are_no_restart() {
    for delivery in [Delivery::ChunkedSegments, Delivery::WholeSegments] {
        for (until_s, retry_delay_ms) in [(5, 20), (5, 2000), (16, 20), (16, 2000)] {
            let gateway = Gateway {
                undefined_until_us: until_s * SECOND_US,
                retry_delay_us: retry_delay_ms * MILLISECOND_US,
                ..Gateway::default()
            };
            let encoder = Encoder {
                delivery,
                ..Encoder::new(1, &TRACKS, 0..30)
            };
            let output = gateway.serve_uploads(encoder.list_uploads());
            assert_eq!(output.check_complete().count_periods(), 1);
        }
    }
}

#[test]
fn run_continues_after_a_slow_reconnection_that_repeats_its_first_segment() {
    for repeated_tracks in [&TRACKS[..], &["v0"]] {
        let mut uploads = Vec::new();
        for upload in Encoder::new(1, &TRACKS, 0..20).list_uploads() {
            match upload.number {
                None => uploads.push(upload.postpone_until(3 * SECOND_US)),
                Some(1) if repeated_tracks.contains(&upload.track) => {
                    uploads.push(upload.postpone_until(5 * SECOND_US));
                }
                _ => {}
            }
            let is_delayed = upload.number > Some(1);
            uploads.push(upload.postpone_until(i64::from(is_delayed) * 8 * SECOND_US));
        }
        assert_eq!(serve_uploads(uploads).check_complete().count_periods(), 1);
    }
}

/// A known issue: these requests equal those of an encoder that reconnects.
#[test]
#[should_panic(expected = "the second run's first segment is missing")]
fn identical_restart_after_one_segment_without_a_manifest_is_published() {
    let output = serve_encoders(&[
        Encoder::new(1, &TRACKS, 0..2),
        Encoder::new(1, &TRACKS, 2..12),
    ]);
    assert_eq!(
        output.list_samples("v0").len(),
        12 * 30,
        "the second run's first segment is missing"
    );
}

/// Returns 30 s of a video track from `start_us` on. Its timescale is `percent` of [`TIMESCALE`].
fn list_rescaled_uploads(width: u32, percent: i64, start_us: i64) -> Vec<Upload> {
    let encoder = Encoder {
        width,
        frame_ticks: TIMESCALE / 30 * percent / 100,
        fragment_us: 3330 * percent,
        ..Encoder::new(2, &["v0"], 0..30 * percent / 100)
    };
    let mut uploads = encoder.list_uploads();
    let init = &mut uploads[0].items[0].bytes;
    let [old, new] = [100, percent].map(|share| ((TIMESCALE * share / 100) as u32).to_be_bytes());
    let offset = init.windows(4).position(|bytes| bytes == old).unwrap();
    *init = [&init[..offset], &new, &init[offset + 4..]].concat().into();
    for item in uploads.iter_mut().flat_map(|upload| &mut upload.items) {
        item.sent_at_us = start_us + item.sent_at_us * 100 / percent;
    }
    uploads
}

#[test]
fn refused_run_with_another_timescale_does_not_continue_the_previous_run() {
    for (percent, first_end_s) in [(300, 4), (300, 12), (300, 20), (120, 4)] {
        for lost_number in [0, 3, 4, 5, 6] {
            let mut uploads = list_rescaled_uploads(0, percent, first_end_s * SECOND_US);
            uploads.retain(|upload| upload.number != Some(lost_number));
            uploads.extend(Encoder::new(1, &["v0"], 0..first_end_s).list_uploads());
            let samples = serve_uploads(uploads).check_samples().list_samples("v0");
            assert!(samples.iter().all(|sample| sample.content == 1));
        }
    }
}

#[test]
fn second_encoder_with_another_timescale_does_not_displace_the_first() {
    for percent in [120, 200] {
        for start_ms in (3000..6000).step_by(100) {
            let mut uploads = list_rescaled_uploads(640, percent, start_ms * MILLISECOND_US);
            uploads.extend(Encoder::new(1, &["v0"], 0..40).list_uploads());
            let samples = serve_uploads(uploads).check_samples().list_samples("v0");
            assert_eq!(samples.len(), 1200, "{percent}%, {start_ms} ms");
            assert!(samples.iter().all(|sample| sample.content == 1));
        }
    }
}

#[test]
fn restarted_encoder_that_sends_a_burst_is_not_taken_for_its_predecessor() {
    let mut errors = Vec::new();
    for delivery in [Delivery::ChunkedSegments, Delivery::WholeSegments] {
        for (first_s, pause_s) in [(12, 0), (12, 10), (6, 1), (2, 10), (2, 3)] {
            for (speed, width) in [(5, 640), (20, 640), (20, 320), (200, 640)] {
                let create_encoder = |content, seconds| Encoder {
                    delivery,
                    has_marks: true,
                    ..Encoder::new(content, &TRACKS, seconds)
                };
                let mut uploads = Encoder {
                    width,
                    ..create_encoder(2, 0..30)
                }
                .list_uploads();
                for item in uploads.iter_mut().flat_map(|upload| &mut upload.items) {
                    item.sent_at_us = (first_s + pause_s) * SECOND_US + item.sent_at_us / speed;
                }
                uploads.extend(create_encoder(1, 0..first_s).list_uploads());
                let check = || serve_uploads(uploads).check_complete().count_periods();
                if !matches!(
                    std::panic::catch_unwind(std::panic::AssertUnwindSafe(check)),
                    Ok(2)
                ) {
                    errors.push((delivery, first_s, pause_s, speed, width));
                }
            }
        }
    }
    assert_eq!(errors, []);
}

#[test]
fn fragments_of_a_stream_of_version_1_are_joined_only_once_its_definition_is_known() {
    let uploads = Encoder {
        fragment_us: 1,
        ..Encoder::new(1, &["v0"], 0..2)
    }
    .list_uploads();
    let environment = Environment {
        now: Time {
            wall_us: SECOND_US,
            running_us: 0,
        },
        reorder_timeout_us: 300 * MILLISECOND_US,
        check_media: &|_, _, _| Ok(()),
    };
    let mut segmenter = Segmenter::new(0);
    let init = InitSection::parse(&uploads[0].items[0].bytes).unwrap();
    segmenter.restore_track("v0", (init, 0), &[], SECOND_US, environment.now);
    let key = segmenter.open_request("v0", Some(1)).unwrap();
    for (items, expected_count) in uploads[1].items.chunks(30).zip([30, 3]) {
        for item in items {
            segmenter.submit_fragment(&key, item.bytes.clone(), Receipt::default(), environment);
            segmenter.poll_verdict(&key, environment).unwrap().unwrap();
        }
        assert_eq!(segmenter.take_parts().len(), expected_count);
        segmenter.set_durations(Gateway::with_definition().durations);
    }
}

#[test]
fn second_encoder_that_starts_with_a_burst_does_not_displace_the_first() {
    for delivery in [Delivery::ChunkedSegments, Delivery::WholeSegments] {
        let starts_ms = (6500..12_000).step_by(100).map(|start_ms| (start_ms, 5));
        for (start_ms, burst_s) in
            starts_ms.chain((8500..14_000).step_by(100).map(|start_ms| (start_ms, 7)))
        {
            let second = Encoder {
                delivery,
                width: 640,
                started_at_us: start_ms * MILLISECOND_US - burst_s * SECOND_US,
                ..Encoder::new(2, &TRACKS, 0..6)
            };
            let first = Encoder {
                delivery,
                ..Encoder::new(1, &TRACKS, 0..20)
            };
            let uploads = (second.list_uploads().into_iter())
                .map(|upload| upload.postpone_until(start_ms * MILLISECOND_US))
                .chain(first.list_uploads());
            let output = serve_uploads(uploads.collect());
            assert_eq!(output.count_periods(), 1, "{delivery:?}, {start_ms} ms");
            let samples = output.list_samples("v0");
            assert_eq!(samples.len(), 600, "{delivery:?}, {start_ms} ms");
            assert!(samples.iter().all(|sample| sample.content == 1));
        }
    }
}

#[test]
fn late_request_does_not_continue_a_refused_encoder_with_the_same_timescale() {
    for (offset_ms, delay_ms, second_s) in [(600, 400, 16), (1000, 700, 16), (1000, 700, 10)] {
        let mut uploads = Encoder::new(1, &TRACKS, 0..20).list_uploads();
        let late = find_video_segment(&mut uploads, 6);
        *late = late.postpone_until(late.get_start_us() + delay_ms * MILLISECOND_US);
        let second = Encoder {
            width: 640,
            started_at_us: offset_ms * MILLISECOND_US,
            ..Encoder::new(2, &TRACKS, 0..second_s)
        };
        uploads.extend(second.list_uploads());
        let samples = serve_uploads(uploads).list_samples("v0");
        assert_eq!(samples.len(), 600);
        assert!(samples.iter().all(|sample| sample.content == 1));
    }
}

#[test]
fn stall_at_the_start_of_an_identical_restart_loses_nothing() {
    for (stall_ms, delay_ms) in [(2500, 600), (4500, 600), (2500, 2700), (4500, 2700)] {
        let mut uploads = Encoder::new(1, &TRACKS, 0..8).list_uploads();
        let resumed_at_us = 14 * SECOND_US + stall_ms * MILLISECOND_US;
        for upload in Encoder::new(1, &TRACKS, 14..26).list_uploads() {
            let mut upload = upload.postpone_until(resumed_at_us);
            if upload.number == Some(1) {
                upload.items.last_mut().unwrap().sent_at_us += delay_ms * MILLISECOND_US;
            }
            uploads.push(upload);
        }
        let output = serve_uploads(uploads);
        assert_eq!(
            output.list_samples("v0").len(),
            600,
            "{stall_ms}, {delay_ms} ms"
        );
        assert_eq!(output.list_refusals(), []);
    }
}

#[test]
fn second_encoder_that_continues_after_its_burst_does_not_replace_segments() {
    for (delivery, burst_s) in [(Delivery::ChunkedSegments, 5), (Delivery::WholeSegments, 7)] {
        for offset_ms in (400..2000).step_by(100) {
            let [first, second] =
                [(1, 320, 0), (2, 640, offset_ms)].map(|(content, width, start_ms)| Encoder {
                    delivery,
                    width,
                    started_at_us: start_ms * MILLISECOND_US,
                    ..Encoder::new(content, &TRACKS, 0..22 - 2 * i64::from(content))
                });
            let uploads = (second.list_uploads().into_iter())
                .map(|upload| upload.postpone_until(second.started_at_us + burst_s * SECOND_US))
                .chain(first.list_uploads());
            let output = serve_uploads(uploads.collect());
            for track in TRACKS {
                let samples = output.list_samples(track);
                let is_first_only = samples.iter().all(|sample| sample.content == 1);
                assert!(is_first_only, "{delivery:?}, {offset_ms} ms");
            }
        }
    }
}

fn create_environment() -> Environment<'static> {
    Environment {
        now: Time {
            wall_us: 10 * SECOND_US,
            running_us: 0,
        },
        reorder_timeout_us: 300 * MILLISECOND_US,
        check_media: &|_, _, _| Ok(()),
    }
}

/// Sends all fragments of `upload` at once, and returns the parts.
fn submit_upload(segmenter: &mut Segmenter, upload: &Upload) -> Vec<PartInfo> {
    let key = segmenter.open_request(upload.track, upload.number).unwrap();
    for item in &upload.items {
        let (bytes, environment) = (item.bytes.clone(), create_environment());
        segmenter.submit_fragment(&key, bytes, Receipt::default(), environment);
        segmenter.poll_verdict(&key, environment).unwrap().unwrap();
    }
    segmenter.close_request(&key);
    Vec::from_iter(segmenter.take_parts().into_iter().map(|part| part.info))
}

fn create_segmenter(init_upload: &Upload, parts: &[PartInfo]) -> Segmenter {
    let init = InitSection::parse(&init_upload.items[0].bytes).unwrap();
    let (mut segmenter, now) = (Segmenter::new(0), create_environment().now);
    segmenter.restore_track(init_upload.track, (init, 1), parts, now.wall_us, now);
    segmenter
}

#[test]
fn retry_gets_the_same_positions_if_only_the_later_parts_of_its_segment_were_stored() {
    let uploads = Encoder::new(1, &["v0"], 0..4).list_uploads();
    let list_positions =
        |parts: &[PartInfo]| Vec::from_iter(parts.iter().map(|part| (part.segment, part.part)));
    let mut segmenter = create_segmenter(&uploads[0], &[]);
    segmenter.set_durations(Gateway::with_definition().durations);
    let mut stored = submit_upload(&mut segmenter, &uploads[1]);
    let original = submit_upload(&mut segmenter, &uploads[2]);
    stored.extend_from_slice(&original[3..5]);

    let mut segmenter = create_segmenter(&uploads[0], &stored);
    segmenter.set_durations(Gateway::with_definition().durations);
    let retry = submit_upload(&mut segmenter, &uploads[2]);
    assert_eq!(list_positions(&retry), list_positions(&original));
}

#[test]
fn durations_of_a_stream_that_is_being_created_limit_its_segments() {
    let encoder = Encoder {
        segment_frames: 120,
        has_marks: true,
        ..Encoder::new(1, &["a0"], 0..4)
    };
    let uploads = encoder.list_uploads();
    let mut segmenter = create_segmenter(&uploads[0], &[]);
    segmenter.assume_durations(Gateway::with_definition().durations.unwrap());
    let parts = submit_upload(&mut segmenter, &uploads[1]);
    for segment in parts.chunk_by(|first, second| first.segment == second.segment) {
        let duration_us: i64 = segment.iter().map(|part| part.duration_us).sum();
        assert!(duration_us < 2_500_000, "{duration_us}");
    }
}
