//! Two gateways.

use super::*;

#[test]
fn healthy_stream_has_no_discontinuity_and_no_failure() {
    let simulation = simulate_faults(2, &[]);
    simulation.assert_tracks("a0-29", "a0-29");
    assert!(
        simulation
            .gateways
            .iter()
            .all(|gateway| gateway.failures.is_empty())
    );
}

#[test]
fn standby_publishes_what_the_active_gateway_did_not_whatever_its_clock_says() {
    for clock_offset_s in [0, -3600, 3600] {
        let mut simulation =
            Simulation::new(2, &[(10.0..34.0, Outage), (14.1..END_S, EncoderDown(0))]);
        simulation.gateways[1].clock_offset_us = clock_offset_s * SECOND_US;
        simulation.finish_at(60);
        simulation.assert_segment_count(30);
    }
}

#[test]
fn gateway_that_was_cut_off_continues_where_its_dead_replacement_stopped() {
    let expected = "a0-3 | b4-6 | a7-29";
    let mut simulation = Simulation::new(
        2,
        &[(8.2..32.0, Partition(0)), (14.2..END_S, GatewayDown(1))],
    );
    simulation.finish_at(60);
    simulation.assert_tracks(expected, expected);
}

#[test]
fn replaced_gateway_does_not_publish_its_spool_after_newer_media() {
    let mut simulation = Simulation::new(2, &[(10.2..20.0, Outage), (20.0..70.0, GatewayDown(0))]);
    simulation.finish_at(60);
    simulation.run_until(90);
    simulation.assert_tracks("a0-4 | b5-29", "a0-4 | b5-29");
}

#[test]
fn encoders_that_upload_whole_segments_do_not_take_over_from_each_other() {
    simulate_faults(
        2,
        &[
            (0.0..END_S, WholeSegments(0)),
            (0.0..END_S, WholeSegments(1)),
        ],
    )
    .assert_tracks("a0-29", "a0-29");
}

#[test]
fn pause_of_an_encoder_that_feeds_both_gateways_causes_no_takeover() {
    let pauses = [(0, 14.4), (1, 14.1)].map(|(gateway, end_s)| {
        [VIDEO, AUDIO].map(|track| (10.1..end_s, TrackDelay(gateway, track)))
    });
    simulate_faults(2, pauses.as_flattened()).assert_tracks("a0-29", "a0-29");
}

#[test]
fn standby_does_not_repeat_a_short_final_segment() {
    let mut simulation = Simulation::new(2, &[]);
    simulation
        .faults
        .extend([0, 1].map(|gateway| (20 * SECOND_US + 1..i64::MAX, EncoderDown(gateway))));
    simulation.run_until(20);
    for gateway in 0..2 {
        simulation.encode_parts(gateway);
        let parts = &mut simulation.encoders[gateway].unsent_parts[AUDIO];
        let (tag, last) = parts.back().unwrap().clone();
        let info = PartInfo {
            segment: last.segment + 1,
            part: 0,
            start_us: 20 * SECOND_US,
            duration_us: 21_333,
            init: Some(tag.get_init()),
            ..last
        };
        parts.push_back((
            Tag {
                index: tag.index + 1,
                ..tag
            },
            info,
        ));
    }
    simulation.time_us += STEP_US;
    simulation.finish_at(30);
    simulation.assert_tracks("a0-9", "a0-9 a10(1)");
}

#[test]
fn standby_fills_a_hole_in_the_backlog_of_the_active_gateway() {
    let faults = [(10.0..40.0, Outage), (24.1..33.0, EncoderDown(0))];
    for simulation in simulate_delays(20, &faults) {
        simulation.assert_segment_count(30);
    }
}

/// Runs `faults` with two gateways and each of `seed_count` sequences of request delays.
fn simulate_delays(
    seed_count: u64,
    faults: &[(Range<f64>, Fault)],
) -> impl Iterator<Item = Simulation> {
    (0..seed_count).map(|seed| {
        let mut simulation = Simulation {
            rng: StdRng::seed_from_u64(seed),
            ..Simulation::new(2, faults)
        };
        simulation.finish_at(60);
        simulation
    })
}

#[test]
fn standby_takes_over_before_the_writer_skips_a_track() {
    for faults in [
        &[(10.0..16.0, TrackLoss(0, AUDIO))][..],
        &[
            (10.1..15.1, TrackDelay(0, AUDIO)),
            (14.2..30.0, Partition(0)),
        ],
        &[(10.0..16.0, TrackLoss(0, AUDIO)), (10.2..30.0, Outage)],
    ] {
        for simulation in simulate_delays(10, faults) {
            simulation.assert_tracks("a0-4 | b5-29", "a0-4 | b5-29");
        }
    }
}

#[test]
fn track_that_both_gateways_lack_causes_no_takeover() {
    let faults = [0, 1].map(|gateway| (10.0..30.0, TrackLoss(gateway, AUDIO)));
    for simulation in simulate_delays(10, &faults) {
        simulation.assert_tracks("a0-29", &format!("a0-4 {}a15-29", "_ ".repeat(10)));
    }
}

#[test]
fn returning_standby_replaces_a_writer_that_lacks_a_track() {
    let faults = [
        (10.0..END_S, TrackLoss(0, AUDIO)),
        (8.0..29.0, GatewayDown(1)),
    ];
    for simulation in simulate_delays(10, &faults) {
        simulation.assert_tracks(
            "a0-15 | b16-29",
            &format!("a0-4 {}| b16-29", "_ ".repeat(11)),
        );
    }
}

#[test]
fn outage_alone_loses_no_part_of_two_gateways() {
    for outage_s in [0.0..12.0, 10.7..13.0, 11.2..30.0] {
        for simulation in simulate_delays(50, &[(outage_s, Outage)]) {
            simulation.check_timeline().unwrap();
            simulation.check_confirmed_parts_strictly().unwrap();
        }
    }
}

#[test]
fn gateway_with_the_earliest_media_continues_after_a_hole() {
    for encoder_faults in [
        [(20.1..21.0, EncoderDown(0)), (0.0..0.0, EncoderDown(1))],
        [(14.1..33.0, EncoderDown(0)), (14.1..21.0, EncoderDown(1))],
        [(14.1..21.0, EncoderDown(0)), (14.1..33.0, EncoderDown(1))],
    ] {
        let faults = [&encoder_faults[..], &[(10.0..40.0, Outage)]].concat();
        for simulation in simulate_delays(20, &faults) {
            simulation.check_timeline().unwrap();
            simulation.check_confirmed_parts_strictly().unwrap();
        }
    }
}

#[test]
fn takeover_that_the_writer_overtakes_has_no_effect() {
    let mut simulation = Simulation::new(2, &[]);
    simulation.run_until(10);
    let StreamLookup::Found(status) = simulation.origins.lookup_stream() else {
        panic!("the stream does not exist");
    };
    simulation.run_until(11);
    let request = Request::BeginPeriod {
        epoch: status.original_epoch,
        request_id: 0,
        writer: "standby".into(),
        end_date_us: status.end_date_us,
    };
    assert!(simulation.origins.handle_request(&request, &[], 0).is_err());
    simulation.finish_at(60);
    simulation.assert_tracks("a0-29", "a0-29");
}

#[test]
fn steady_delay_of_the_writer_is_not_taken_for_a_clock_error() {
    let mut simulation = Simulation::new(
        2,
        &[(0.0..14.0, GatewayDown(1)), (34.2..END_S, Partition(0))],
    );
    simulation.run_until(4);
    simulation.encoders[0].lag_us = [0, 4 * SECOND_US];
    simulation.run_until(60);
    simulation.assert_tracks("a0-14 | b15-28 b29(3)", "a0-14 | b15-28 b29(3)");
}

#[test]
fn steady_delay_that_the_writer_cannot_report_is_not_taken_for_a_clock_error() {
    let mut simulation = Simulation::new(
        2,
        &[
            (0.0..END_S, PeerPartition),
            (0.0..14.0, GatewayDown(1)),
            (34.2..END_S, Partition(0)),
        ],
    );
    simulation.run_until(4);
    simulation.encoders[0].lag_us = [0, 4 * SECOND_US];
    simulation.run_until(60);
    simulation.assert_segment_count(30);
}

#[test]
fn standby_that_starts_after_an_encoder_pause_publishes_each_segment_once() {
    // With `Partition`, the standby has input from before the pause, but no status.
    for standby_fault in [GatewayDown(1), Partition(1)] {
        for audio_lag_s in [0, 4] {
            let mut simulation = Simulation::new(
                2,
                &[
                    (8.1..14.1, EncoderPause(0)),
                    (8.1..14.1, EncoderPause(1)),
                    (0.0..20.0, standby_fault),
                    (40.2..END_S, GatewayDown(0)),
                ],
            );
            simulation.run_until(4);
            simulation.encoders[0].lag_us = [0, audio_lag_s * SECOND_US];
            simulation.finish_at(66);
            simulation.assert_segment_count(30);
        }
    }
}

#[test]
fn starting_standby_does_not_replace_a_writer_whose_trailing_track_advances() {
    for audio_lag_s in 3..=5 {
        for start_s in [18, 20, 22] {
            let mut simulation = Simulation::new(2, &[(0.0..start_s as f64, GatewayDown(1))]);
            simulation.gateways[0].has_peer = false;
            simulation.run_until(6);
            simulation.encoders[0].lag_us = [0, audio_lag_s * SECOND_US];
            simulation.run_until(start_s);
            simulation.gateways[0].has_peer = true;
            simulation.finish_at(60);
            simulation.run_until(70);
            simulation.assert_tracks("a0-29", "a0-29");
        }
    }
}

/// Runs 60 s of one encoder that feeds two gateways.
fn simulate_shared_encoder(faults: &[(Range<f64>, Fault)]) -> Simulation {
    let mut simulation = Simulation {
        has_shared_encoder: true,
        ..Simulation::new(2, faults)
    };
    simulation.finish_at(60);
    simulation.run_until(70);
    simulation
}

#[test]
fn standby_with_the_same_bytes_completes_the_interrupted_segment() {
    for segment in [9, 10] {
        let expected = format!("a0-{segment} | a{}-29", segment + 1);
        for offset_s in [0.55, 0.7, 1.2, 1.7] {
            let time_s = 2.0 * f64::from(segment) + offset_s;
            for faults in [
                &[(time_s + 0.1..END_S, GatewayDown(0))][..],
                &[(time_s + 0.1..40.0, Partition(0))],
                &[(time_s + 0.1..40.0, Outage), (30.0..END_S, GatewayDown(0))],
                &[
                    (time_s + 0.1..END_S, GatewayDown(0)),
                    (time_s..40.0, Partition(1)),
                ],
                &[
                    (time_s + 0.1..END_S, GatewayDown(0)),
                    (10.0..40.0, Partition(1)),
                ],
            ] {
                simulate_shared_encoder(faults).assert_tracks(&expected, &expected);
            }
        }
    }
    simulate_shared_encoder(&[(58.7..END_S, GatewayDown(0))]).assert_tracks("a0-29", "a0-29");
}

#[test]
fn standby_with_the_same_bytes_repeats_nothing_after_an_encoder_pause() {
    for (pause_s, standby_start_s) in [(6.0, 35.0), (6.0, 20.0), (0.8, 20.0)] {
        let simulation = simulate_shared_encoder(&[
            (0.0..END_S, PeerPartition),
            (8.1..8.1 + pause_s, EncoderPause(0)),
            (8.1..8.1 + pause_s, EncoderPause(1)),
            (0.0..standby_start_s, GatewayDown(1)),
            (39.7..END_S, GatewayDown(0)),
        ]);
        simulation.check_timeline().unwrap();
        simulation.check_confirmed_parts_strictly().unwrap();
    }
}

#[test]
fn standby_that_has_waited_for_an_hour_repeats_nothing() {
    for pause_s in [0.0, 6.0] {
        let faults = [
            (20.1..20.1 + pause_s, EncoderPause(0)),
            (20.1..20.1 + pause_s, EncoderPause(1)),
            (3600.2..END_S, GatewayDown(0)),
        ];
        let mut simulation = Simulation::new(2, &faults);
        simulation.finish_at(3620 + pause_s as i64);
        simulation.assert_segment_count(1810);
    }
}

/// A known issue: the standby has no measurement of the writer's date offset.
#[test]
#[should_panic(expected = "repeats or reorders media")]
fn takeover_just_after_the_start_of_a_standby_repeats_nothing_of_a_paused_encoder() {
    let faults = [
        (8.1..14.1, EncoderPause(0)),
        (8.1..14.1, EncoderPause(1)),
        (0.0..35.9, GatewayDown(1)),
        (39.2..END_S, GatewayDown(0)),
    ];
    for simulation in simulate_delays(1, &faults) {
        simulation.check_timeline().unwrap();
    }
}

#[test]
fn standby_that_starts_before_the_first_part_of_a_trailing_track_loses_nothing() {
    for audio_lag_s in 3..=5 {
        for start_s in 1..=6 {
            let mut simulation = Simulation::new(2, &[(0.0..start_s as f64 - 0.1, GatewayDown(1))]);
            simulation.gateways[0].has_peer = false;
            simulation.encoders[0].lag_us = [0, audio_lag_s * SECOND_US];
            simulation.run_until(start_s);
            simulation.gateways[0].has_peer = true;
            simulation.finish_at(30);
            simulation.run_until(40);
            simulation.check_timeline().unwrap();
            simulation.check_confirmed_parts_strictly().unwrap();
        }
    }
}

#[test]
fn standby_with_the_same_bytes_completes_the_segment_of_a_writer_that_restarts() {
    let simulation = simulate_shared_encoder(&[(20.7..21.0, GatewayDown(0))]);
    simulation.assert_tracks("a0-10 | a11-29", "a0-10 | a11-29");
}

/// Stops the writer for `down_s` at each step of two segments. The standby gets the same bytes
/// `lag_us` later.
fn check_writer_crashes(down_s: f64, lag_us: i64) {
    let mut errors = Vec::new();
    for step in 0..80 {
        let start_s = 16.0 + 0.05 * f64::from(step);
        let mut simulation = Simulation {
            has_shared_encoder: true,
            rng: StdRng::seed_from_u64(step as u64),
            ..Simulation::new(2, &[(start_s..start_s + down_s, GatewayDown(0))])
        };
        simulation.encoders[1].lag_us = [lag_us; 2];
        simulation.run_until(30);
        simulation.finish_at(30);
        simulation.run_until(40);
        let result = (simulation.check_timeline()).and(simulation.check_confirmed_parts_strictly());
        errors.extend(result.err().map(|error| format!("{start_s:.2} s: {error}")));
    }
    assert!(errors.is_empty(), "{down_s} s, {lag_us} µs: {errors:#?}");
}

#[test]
fn standby_with_the_same_bytes_loses_nothing_of_a_writer_that_restarts() {
    for down_s in [0.1, 1.0] {
        check_writer_crashes(down_s, 0);
    }
}

#[test]
fn standby_that_gets_the_same_bytes_later_loses_and_repeats_nothing() {
    for lag_us in [300_000, 600_000] {
        for down_s in [END_S, 0.1, 1.0] {
            check_writer_crashes(down_s, lag_us);
        }
    }
}

#[test]
fn standby_that_restarts_after_an_encoder_pause_does_not_repeat_the_end_of_the_stream() {
    let faults = [
        (8.1..19.1, EncoderPause(0)),
        (8.1..19.1, EncoderPause(1)),
        (6.0..30.0, GatewayDown(1)),
        (0.0..END_S, PeerPartition),
    ];
    for end_s in 40..48 {
        let mut simulation = Simulation {
            has_shared_encoder: true,
            ..Simulation::new(2, &faults)
        };
        simulation.run_until(31);
        simulation.encoders[1].lag_us = [300_000; 2];
        simulation.finish_at(end_s);
        simulation.run_until(70);
        simulation.check_timeline().unwrap();
    }
}

#[test]
fn writer_leaves_the_next_period_to_the_standby_that_has_completed_its_segment() {
    let mut simulation = Simulation {
        has_shared_encoder: true,
        ..Simulation::new(2, &[(20.7..21.0, GatewayDown(0))])
    };
    simulation.encoders[1].lag_us = [600_000; 2];
    simulation.run_until(30);
    let (writer, _) = &simulation.origins.leases[0];
    assert!(writer.starts_with("gateway-1."), "{writer}");
}
