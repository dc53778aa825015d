//! Each expectation has the format of [`format_outcomes`].

mod driver;
mod property;

use self::driver::{
    Encoder, Item, Outcome, Upload, deliver_uploads, format_outcomes, list_uploads,
};

/// 1 January 2027.
const EPOCH_TIME_MS: i64 = 1_798_761_600_000;

#[track_caller]
fn check_tracks(outcomes: &[Outcome], expected: [&str; 2]) {
    assert_eq!(
        ["video", "audio"].map(|track| format_outcomes(outcomes, track)),
        expected
    );
}

#[track_caller]
fn check_uploads(uploads: Vec<Upload>, expected: &str) -> Vec<Outcome> {
    let (outcomes, _) = deliver_uploads(uploads, 0..0);
    check_tracks(&outcomes, [expected; 2]);
    outcomes
}

fn find_longest_wait_ms(outcomes: &[Outcome]) -> i64 {
    outcomes
        .iter()
        .map(|outcome| outcome.wait_ms)
        .max()
        .unwrap()
}

fn add_manifest(encoder: Encoder) -> Encoder {
    Encoder {
        has_manifest: true,
        ..encoder
    }
}

/// Has the content and the sections of encoder `a`.
fn copy_first(encoder: Encoder) -> Encoder {
    Encoder {
        content: 'a',
        width: 'a' as u16,
        ..encoder
    }
}

fn find_segment<'a>(
    uploads: &'a mut [Upload],
    name: char,
    track: &str,
    segment: i64,
) -> &'a mut Upload {
    uploads
        .iter_mut()
        .find(|upload| upload.is_segment(name, track, segment))
        .unwrap()
}

#[test]
fn restart_opens_a_run_without_a_delay() {
    for fragments_per_segment in [1, 5] {
        for second in [
            Encoder::new('b', 12_100, 4),
            copy_first(Encoder::new('b', 12_100, 4)),
        ] {
            let encoders = [Encoder::new('a', 0, 6), second].map(|encoder| Encoder {
                fragments_per_segment,
                ..encoder
            });
            let outcomes = check_uploads(list_uploads(&encoders), "111111 2222");
            assert!(find_longest_wait_ms(&outcomes) <= 20);
        }
    }
}

#[test]
fn restart_after_a_short_run_needs_a_manifest_where_the_timestamps_meet() {
    let encoders = [Encoder::new('a', 0, 1), Encoder::new('b', 2100, 5)];
    check_uploads(list_uploads(&encoders), "1 2?222");
    check_uploads(list_uploads(&encoders.map(add_manifest)), "1 22222");
}

#[test]
fn manifest_identifies_a_restart_after_a_run_without_one() {
    let encoders = [
        Encoder::new('a', 0, 1),
        add_manifest(Encoder::new('b', 2100, 5)),
    ];
    check_uploads(list_uploads(&encoders), "1 22222");
}

#[test]
fn manifest_tells_an_identical_restart_from_a_repetition() {
    let encoders = [
        Encoder::new('a', 0, 1),
        copy_first(Encoder::new('b', 2100, 4)),
    ];
    check_uploads(list_uploads(&encoders), "1 1111");
    check_uploads(list_uploads(&encoders.map(add_manifest)), "1 2222");
}

#[test]
fn late_request_of_the_previous_run_keeps_its_section() {
    for delivery_ms in [10_150, 12_000, 14_000] {
        let mut uploads = list_uploads(&[Encoder::new('a', 0, 5), Encoder::new('b', 10_100, 7)]);
        find_segment(&mut uploads, 'a', "video", 4).hold_until(delivery_ms);
        check_uploads(uploads, "11111 2222222");
    }
}

#[test]
fn late_request_that_meets_the_next_runs_timestamps_is_refused() {
    let mut uploads = list_uploads(&[Encoder::new('a', 0, 5), Encoder::new('b', 10_100, 7)]);
    find_segment(&mut uploads, 'a', "video", 4).hold_until(18_400);
    check_tracks(
        &deliver_uploads(uploads, 0..0).0,
        ["1111? 2222?22", "11111 2222222"],
    );
}

#[test]
fn encoders_at_different_times_are_separate_runs() {
    for offset_ms in [700, 1000, 3100, 5000] {
        let outcomes = check_uploads(
            list_uploads(&[Encoder::new('a', 0, 8), Encoder::new('b', offset_ms, 8)]),
            "11111111 22222222",
        );
        assert!(
            find_longest_wait_ms(&outcomes) <= 400,
            "offset_ms={offset_ms}"
        );
    }
}

#[test]
fn late_request_beside_a_second_encoder_costs_only_one_segment_of_each() {
    // The later fragments of a request show whether it was held up, so only a whole segment is ambiguous.
    let cases = [
        (5, 700, "11111111 22222222"),
        (1, 2700, "111?1111 222?2222"),
    ];
    for (fragments_per_segment, offset_ms, expected) in cases {
        let encoders =
            [Encoder::new('a', 0, 8), Encoder::new('b', offset_ms, 8)].map(|encoder| Encoder {
                fragments_per_segment,
                ..encoder
            });
        let mut uploads = list_uploads(&encoders);
        let upload = find_segment(&mut uploads, 'a', "video", 3);
        upload.hold_until(upload.get_start_ms() + offset_ms - 100);
        check_tracks(
            &deliver_uploads(uploads, 0..0).0,
            [expected, "11111111 22222222"],
        );
    }
}

#[test]
fn encoder_on_the_unix_epoch_continues_after_a_restart_with_another_section() {
    let create_encoder = |name, start_ms, segment_count| Encoder {
        first_time_ms: EPOCH_TIME_MS + start_ms,
        ..Encoder::new(name, start_ms, segment_count)
    };
    let (outcomes, _) = deliver_uploads(
        list_uploads(&[create_encoder('a', 0, 3), create_encoder('b', 8000, 6)]),
        0..0,
    );
    assert_eq!(format_outcomes(&outcomes, "video"), "111 222222");
}

#[test]
fn request_without_a_section_does_not_join_the_next_run() {
    let mut uploads = list_uploads(&[Encoder::new('a', 0, 2), Encoder::new('b', 4100, 4)]);
    uploads.retain(|upload| upload.encoder.name == 'b' || upload.segment.is_some());
    check_uploads(uploads, "-- 1111");
}

#[test]
fn encoders_in_step_are_refused_for_as_long_as_both_send() {
    let encoders = [Encoder::new('a', 0, 7), Encoder::new('b', 100, 7)];
    let (outcomes, _) = deliver_uploads(list_uploads(&encoders), 0..0);
    assert_eq!(format_outcomes(&outcomes, "video"), "??????? ???????");
}

#[test]
fn burst_of_a_second_encoder_gets_no_other_section() {
    for (index, offset_ms) in (4000..8000).step_by(50).enumerate() {
        let second = Encoder {
            burst_ms: 9000,
            ..Encoder::new('b', offset_ms, 6)
        };
        let has_manifest = index % 2 == 0;
        let encoders = [Encoder::new('a', 0, 10), second].map(|encoder| Encoder {
            has_manifest,
            ..encoder
        });
        let (outcomes, _) = deliver_uploads(list_uploads(&encoders), 0..0);
        let text = format_outcomes(&outcomes, "video");
        let (first, second) = text.split_once(' ').unwrap();
        assert!(
            first.chars().all(|outcome| "1?".contains(outcome))
                && second.chars().all(|outcome| "2?".contains(outcome)),
            "offset_ms={offset_ms}: {text}"
        );
        assert!(
            !has_manifest || first.ends_with("11"),
            "offset_ms={offset_ms}: {text}"
        );
    }
}

#[test]
fn first_copy_of_encoders_on_one_timeline_continues_the_first_run() {
    let create_encoder = |name, start_ms, segment_count| Encoder {
        width: 1,
        first_time_ms: EPOCH_TIME_MS + start_ms / 2000 * 2000,
        ..Encoder::new(name, start_ms, segment_count)
    };
    let outcomes = check_uploads(
        list_uploads(&[create_encoder('a', 0, 5), create_encoder('b', 4100, 6)]),
        "11111 222111",
    );
    assert!(find_longest_wait_ms(&outcomes) <= 20);
}

#[test]
fn reconnection_with_a_section_and_a_repeated_segment_continues_the_run() {
    for segment in [0, 3] {
        let mut uploads = list_uploads(&[Encoder::new('a', 0, 6)]);
        let mut repeated = [
            uploads[0].clone(),
            find_segment(&mut uploads, 'a', "video", segment).clone(),
        ];
        (repeated.iter_mut()).for_each(|upload| upload.hold_until(2000 * segment + 2100));
        uploads.extend(repeated);
        check_tracks(&deliver_uploads(uploads, 0..0).0, ["1111111", "111111"]);
    }
}

#[test]
fn changed_section_with_continuous_timestamps_continues_the_run() {
    let mut uploads = list_uploads(&[Encoder::new('a', 0, 7)]);
    let changed = Encoder {
        width: 1,
        ..Encoder::new('a', 0, 7)
    };
    for upload in uploads
        .iter_mut()
        .filter(|upload| upload.track == "video" && upload.segment >= Some(3))
    {
        upload.encoder = changed.clone();
    }
    uploads.push(Upload {
        items: [(6100, Item::Section(changed.build_section("video")))].into(),
        ..uploads[0].clone()
    });
    check_uploads(uploads, "1111111");
}

#[test]
fn segment_after_new_sections_of_all_tracks_is_refused_because_it_can_precede_a_restart() {
    let mut uploads = list_uploads(&[Encoder::new('a', 0, 4), Encoder::new('b', 6100, 3)]);
    let later = uploads
        .iter_mut()
        .filter(|upload| upload.encoder.name == 'b' && upload.segment.is_some());
    (later.flat_map(|upload| &mut upload.items)).for_each(|(at_ms, _)| *at_ms += 4000);
    check_tracks(&deliver_uploads(uploads, 0..0).0, ["111? 222", "1111 222"]);

    let changed = Encoder {
        name: 'b',
        width: 1,
        ..Encoder::new('a', 0, 8)
    };
    let mut uploads = changed.list_uploads();
    uploads.retain(|upload| !matches!(upload.segment, Some(0..3)));
    uploads
        .iter_mut()
        .for_each(|upload| upload.hold_until(6100));
    uploads.extend(Encoder::new('a', 0, 3).list_uploads());
    check_tracks(
        &deliver_uploads(uploads, 0..0).0,
        ["111 ?1111", "111 11111"],
    );
}

#[test]
fn section_of_an_encoder_that_sends_no_media_is_ignored_by_the_manifest() {
    let encoders = [Encoder::new('a', 0, 8), Encoder::new('b', 5000, 0)].map(add_manifest);
    check_uploads(list_uploads(&encoders), "11111111");
}

#[test]
fn lost_and_reordered_requests_stay_in_their_run() {
    let mut uploads = list_uploads(&[Encoder::new('a', 0, 12)]);
    uploads.retain(|upload| !matches!(upload.segment, Some(4..9)));
    find_segment(&mut uploads, 'a', "video", 0).hold_until(2600);
    find_segment(&mut uploads, 'a', "audio", 2).hold_until(7000);
    check_uploads(uploads, "1111111");
}

#[test]
fn track_that_restarts_alone_is_shifted_to_the_others() {
    for has_long_requests in [false, true] {
        let create_encoder = |name, track, start_ms, segment_count| Encoder {
            tracks: vec![track],
            has_long_requests,
            ..Encoder::new(name, start_ms, segment_count)
        };
        let encoders = [
            create_encoder('a', "video", 0, 12),
            create_encoder('b', "audio", 500, 3),
            create_encoder('c', "audio", 9000, 4),
        ];
        let (outcomes, _) = deliver_uploads(list_uploads(&encoders), 0..0);
        for outcome in outcomes {
            let accepted = outcome.result.unwrap();
            let expected_shift_ms = if outcome.upload.encoder.name == 'c' {
                9000
            } else {
                0
            };
            assert_eq!(
                (accepted.run_number, accepted.shift_ms),
                (1, expected_shift_ms)
            );
        }
    }
}

#[test]
fn jump_of_all_timestamps_without_a_section_opens_a_run() {
    for first_time_ms in [0, 900_000] {
        let first = Encoder {
            first_time_ms: 100_000,
            ..Encoder::new('a', 0, 4)
        };
        let second = Encoder {
            name: 'b',
            first_time_ms,
            segment_count: 8,
            ..first.clone()
        };
        let mut uploads = first.list_uploads();
        uploads.extend(
            second
                .list_uploads()
                .into_iter()
                .filter(|upload| upload.segment >= Some(4)),
        );
        check_uploads(uploads, "1111 2222");
    }
}

#[test]
fn restart_with_another_ladder_opens_one_run() {
    for (before, after) in [
        (vec!["video", "audio"], vec!["small", "video", "audio"]),
        (vec!["video", "audio"], vec!["video"]),
    ] {
        let encoders = [
            Encoder {
                tracks: before,
                ..Encoder::new('a', 0, 5)
            },
            Encoder {
                tracks: after,
                ..Encoder::new('b', 10_100, 3)
            },
        ];
        for outcome in deliver_uploads(list_uploads(&encoders), 0..0).0 {
            let accepted = outcome.result.unwrap();
            assert_eq!(
                (accepted.run_number, accepted.shift_ms),
                (outcome.upload.encoder.name as usize - 96, 0)
            );
        }
    }
}

#[test]
fn long_requests_keep_their_runs_even_in_step() {
    let encoders = [
        Encoder::new('a', 0, 6),
        Encoder::new('b', 1000, 6),
        Encoder::new('c', 13_100, 2),
    ];
    check_uploads(
        list_uploads(&encoders.map(|encoder| Encoder {
            has_long_requests: true,
            ..encoder
        })),
        "1 2 3",
    );
}

#[test]
fn run_continues_after_a_restart_of_the_gateway() {
    let (outcomes, _) = deliver_uploads(list_uploads(&[Encoder::new('a', 0, 14)]), 5000..19_000);
    check_tracks(&outcomes, ["1111111"; 2]);
    assert!(find_longest_wait_ms(&outcomes) <= 20);
}

#[test]
fn encoder_that_started_while_the_gateway_was_down_gets_no_earlier_section() {
    for end_ms in (8000..20_000).step_by(1000) {
        let encoders = [Encoder::new('a', 0, 3), Encoder::new('b', 7000, 14)];
        let text = format_outcomes(
            &deliver_uploads(list_uploads(&encoders), 6500..end_ms).0,
            "video",
        );
        assert_eq!(text.trim_end_matches('-'), "111 ", "end_ms={end_ms}");
    }
}

#[test]
fn equal_audio_of_a_missed_restart_does_not_identify_its_video() {
    let second = Encoder::new('b', 8000, 12);
    let mut uploads = list_uploads(&[Encoder::new('a', 0, 3), second.clone()].map(add_manifest));
    uploads.retain(|upload| (upload.encoder.name, upload.track) != ('b', "audio"));
    uploads.extend(
        Encoder {
            tracks: vec!["audio"],
            ..copy_first(second)
        }
        .list_uploads(),
    );
    let (outcomes, _) = deliver_uploads(uploads, 6500..11_000);
    assert_eq!(format_outcomes(&outcomes, "video"), "111 ----------");
}

#[test]
fn manifest_identifies_an_encoder_that_was_blocked_while_the_gateway_was_down() {
    let mut uploads = list_uploads(&[add_manifest(Encoder::new('a', 0, 7))]);
    let items = uploads.iter_mut().flat_map(|upload| &mut upload.items);
    items
        .filter(|(at_ms, _)| *at_ms > 6100)
        .for_each(|(at_ms, _)| *at_ms += 16_000);
    check_tracks(&deliver_uploads(uploads, 6100..22_000).0, ["1111111"; 2]);
}

#[test]
fn each_run_has_the_declarations_of_its_own_manifest() {
    let encoders = [Encoder::new('a', 0, 6), Encoder::new('b', 5000, 3)].map(add_manifest);
    let (_, runs) = deliver_uploads(list_uploads(&encoders), 0..0);
    let languages = runs.state.runs.values().map(|run| {
        runs.get_declarations(&run.source).unwrap()["audio"]
            .language
            .clone()
            .unwrap()
    });
    assert_eq!(Vec::from_iter(languages), ["xa", "xb"]);
}

#[test]
fn restart_opens_a_run_however_the_encoder_numbers_its_fragments() {
    let numberings: [fn(i64, i64) -> i64; 6] = [
        |segment, index| 5 * (segment % 4) + index + 1,
        |segment, index| 5 * segment + index + 1,
        |segment, index| 10 * segment + 2 * index + 1,
        |segment, _| segment + 1,
        |_, index| index + 1,
        |_, _| 1,
    ];
    for compute_sequence_number in numberings {
        let encoders =
            [Encoder::new('a', 0, 6), Encoder::new('b', 12_100, 8)].map(|encoder| Encoder {
                compute_sequence_number,
                ..encoder
            });
        check_uploads(list_uploads(&encoders), "111111 22222222");
    }
}

#[test]
fn sequence_numbers_separate_encoders_in_step_on_the_unix_epoch() {
    let encoders = [('a', 0), ('b', 4050)].map(|(name, start_ms)| Encoder {
        first_time_ms: EPOCH_TIME_MS + start_ms / 2000 * 2000,
        compute_sequence_number: |segment, index| 5 * segment + index + 1,
        ..Encoder::new(name, start_ms, 6)
    });
    check_uploads(list_uploads(&encoders), "111111 222222");
}

#[test]
fn section_before_each_segment_does_not_delay_a_running_encoder() {
    let mut uploads = list_uploads(&[Encoder::new('a', 0, 40)]);
    for segment in 1..40 {
        let mut section = uploads[0].clone();
        section.hold_until(2000 * segment);
        uploads.push(section);
    }
    find_segment(&mut uploads, 'a', "video", 35).hold_until(72_500);
    let outcomes = check_uploads(uploads, &"1".repeat(40));
    let mut later = outcomes
        .iter()
        .filter(|outcome| outcome.upload.segment > Some(3));
    assert!(later.all(|outcome| outcome.wait_ms <= 20));
}

#[test]
fn manifest_before_a_late_segment_identifies_its_encoder_after_a_restart_of_the_gateway() {
    let mut uploads = list_uploads(&[add_manifest(Encoder::new('a', 0, 4))]);
    for upload in uploads
        .iter_mut()
        .filter(|upload| upload.get_start_ms() > 6100)
    {
        upload.hold_until(if upload.segment.is_some() {
            23_000
        } else {
            22_100
        });
    }
    check_tracks(&deliver_uploads(uploads, 6100..22_000).0, ["1111"; 2]);
}

#[test]
fn manifest_identifies_a_restart_that_is_faster_than_real_time() {
    for first_count in [2, 3, 4] {
        for rate_percent in [110, 120, 130, 150, 200, 300] {
            let start_ms = 2000 * first_count + 500;
            let encoders = [
                Encoder::new('a', 0, first_count),
                Encoder::new('b', start_ms, 20),
            ];
            let mut uploads = list_uploads(&encoders.map(add_manifest));
            let second = uploads
                .iter_mut()
                .filter(|upload| upload.encoder.name == 'b');
            for (time_ms, _) in second.flat_map(|upload| &mut upload.items) {
                *time_ms = start_ms + (*time_ms - start_ms) * 100 / rate_percent;
            }
            let text = format_outcomes(&deliver_uploads(uploads, 0..0).0, "video");
            assert!(
                !text.contains('!') && text.ends_with(&"2".repeat(12)),
                "rate_percent={rate_percent}: {text}"
            );
        }
    }
}
