//! One gateway under outages, disk faults and recoveries.

use super::*;

#[test]
fn tracks_that_are_lost_one_after_another_resume_in_a_new_period() {
    simulate_faults(
        1,
        &[
            (8.0..26.0, TrackLoss(0, AUDIO)),
            (16.0..26.0, TrackLoss(0, VIDEO)),
        ],
    )
    .assert_tracks("a0-7 | a13-29", "a0-3 _ _ _ _ | a13-29");
}

#[test]
fn stream_continues_after_a_recovery_that_loses_parts() {
    for (lost_from_s, expected) in [(0, "a11-29"), (9, "a0-3 a4(1) | a11-29")] {
        let mut simulation = Simulation::new(1, &[]);
        simulation.run_until(lost_from_s);
        let origins = simulation.origins.clone();
        simulation.run_until(21);
        simulation.origins = origins;
        simulation.finish_at(60);
        simulation.assert_tracks(expected, expected);
    }
}

#[test]
fn track_that_rejoins_inside_a_backlog_loses_nothing() {
    simulate_faults(
        1,
        &[
            (7.0..43.0, Outage),
            (10.0..18.0, TrackLoss(0, AUDIO)),
            (28.1..29.0, EncoderDown(0)),
        ],
    )
    .assert_tracks("a0-13 | a15-29", "a0-4 _ _ _ _ a9-13 | a15-29");
}

#[test]
fn late_track_is_refused_only_where_gaps_were_declared() {
    simulate_faults(1, &[(6.1..10.1, TrackDelay(0, AUDIO))]).assert_tracks("a0-29", "a0-29");
    for outage_s in [0.0..0.0, 15.9..30.0] {
        let simulation = simulate_faults(
            1,
            &[
                (6.1..17.1, TrackDelay(0, AUDIO)),
                (outage_s.clone(), Outage),
            ],
        );
        let end = if outage_s.is_empty() { 8 } else { 7 };
        assert_eq!(
            simulation.list_refused_segments(FailureReason::Late),
            Vec::from_iter(3..end)
        );
        simulation.assert_tracks(
            "a0-29",
            &format!("a0-2 {}a{end}-29", "_ ".repeat(end as usize - 3)),
        );
    }
}

#[test]
fn read_errors_during_a_backlog_discard_nothing_and_are_reported() {
    let simulation = simulate_faults(1, &[(6.0..60.0, Outage), (66.0..100.0, DiskError(0))]);
    simulation.assert_tracks("a0-29", "a0-29");
    assert!(
        simulation.gateways[0]
            .failures
            .contains(&FailureReason::Storage)
    );
}

#[test]
fn old_disk_repeats_no_media() {
    let mut simulation = Simulation::new(
        1,
        &[
            (6.0..24.0, Outage),
            (10.1..11.0, EncoderDown(0)),
            (16.1..17.0, EncoderDown(0)),
        ],
    );
    simulation.run_until(22);
    let files = simulation.read_disk(0);
    simulation.run_until(41);
    simulation.kill_gateway(0);
    for (path, content) in files {
        fs::write(path, content).unwrap();
    }
    simulation.finish_at(60);
    let expected = "a0-4 | a6-7 | a9-19 a20(1) | a21-29";
    simulation.assert_tracks(expected, expected);
}

#[test]
fn corrupt_file_costs_only_the_rest_of_its_segment() {
    for part in 0..PARTS_PER_SEGMENT {
        for is_in_header in [false, true] {
            let mut simulation =
                Simulation::new(1, &[(6.0..24.0, Outage), (20.2..21.0, GatewayDown(0))]);
            simulation.run_until(20);
            let bytes = Tag {
                index: 5 * PARTS_PER_SEGMENT + part,
                gateway: 0,
                track: VIDEO,
                run: 0,
            }
            .to_bytes();
            let (path, mut content) = simulation
                .read_disk(0)
                .into_iter()
                .find(|(_, content)| content.ends_with(&bytes))
                .unwrap();
            let offset = if is_in_header { 0 } else { content.len() - 1 };
            content[offset] ^= 1;
            fs::write(path, content).unwrap();
            simulation.finish_at(60);
            match part {
                0 => simulation.assert_tracks("a0-4 _ a6-9 | a11-29", "a0-9 | a11-29"),
                _ => simulation.assert_tracks(
                    &format!("a0-4 a5({part}) | a6-9 | a11-29"),
                    "a0-5 | a6-9 | a11-29",
                ),
            }
            assert!(
                simulation.gateways[0]
                    .failures
                    .contains(&FailureReason::Storage)
            );
        }
    }
}

#[test]
fn deleted_stream_stays_deleted_until_its_encoder_restarts() {
    let mut simulation = Simulation::new(1, &[(40.1..41.0, EncoderDown(0))]);
    simulation.run_until(11);
    simulation.origins.delete_stream();
    simulation.run_until(41);
    simulation.assert_tracks("", "");
    assert!(
        simulation
            .list_refused_segments(FailureReason::StreamDeleted)
            .contains(&19)
    );
    simulation.finish_at(60);
    simulation.assert_tracks("a21-29", "a21-29");
}

#[test]
fn new_stream_gets_the_new_run_but_no_spooled_part_of_a_deleted_one() {
    let faults = [
        (6.0..40.0, Partition(0)),
        (14.0..20.0, GatewayDown(0)),
        (14.0..21.0, EncoderDown(0)),
    ];
    for has_metadata in [true, false] {
        let mut simulation = Simulation::new(1, &faults);
        simulation.run_until(16);
        simulation.origins.delete_stream();
        if !has_metadata {
            fs::remove_file(
                simulation.gateways[0]
                    .get_directory()
                    .join("spool.metadata"),
            )
            .unwrap();
        }
        simulation.finish_at(60);
        simulation.assert_tracks("a11-29", "a11-29");
    }
}

#[test]
fn silent_track_and_stalled_spool_are_reported() {
    for (fault, expected) in [
        (TrackLoss(0, AUDIO), Some(FailureReason::SilentTrack)),
        (Outage, Some(FailureReason::Stalled)),
        (EncoderDown(0), None),
    ] {
        let mut failures = simulate_faults(1, &[(10.0..40.0, fault)])
            .gateways
            .remove(0)
            .failures;
        failures.dedup();
        assert_eq!(failures, expected.as_slice());
    }
}

#[test]
fn earlier_stream_that_a_recovery_brings_back_does_not_discard_the_spool() {
    let stream = || String::from(STREAM);
    for (command, expected) in [
        (Command::DeleteStream { stream: stream() }, "a10-29"),
        (Command::Tick { elapsed_ms: 0 }, "a0-1 | a10-29"),
        (Command::EndStream { stream: stream() }, "a10-14 | a23-29"),
    ] {
        let is_ended = matches!(command, Command::EndStream { .. });
        let end_s = if is_ended { 45.0 } else { 0.0 };
        let mut simulation = Simulation::new(
            1,
            &[
                (4.1..9.0, EncoderDown(0)),
                (20.2..31.0, Outage),
                (30.1..end_s, EncoderDown(0)),
            ],
        );
        simulation.run_until(6);
        let mut backup = simulation.origins.clone();
        backup.apply_command(command).unwrap();
        simulation.origins.delete_stream();
        simulation.run_until(25);
        simulation.origins.force_recovery(backup);
        if is_ended {
            simulation.run_until(40);
            simulation.kill_gateway(0);
            simulation.run_until(42);
            simulation.origins.delete_stream();
        }
        simulation.finish_at(60);
        simulation.assert_tracks(expected, expected);
    }
}

#[test]
fn recovery_at_a_segment_boundary_declares_the_lost_parts() {
    let mut simulation = Simulation::new(1, &[(10.3..20.0, Outage)]);
    simulation.run_until(9);
    let backup = simulation.origins.clone();
    simulation.run_until(15);
    simulation.origins.force_recovery(backup);
    simulation.finish_at(60);
    simulation.assert_tracks("a0-3 a4(1) | a5-29", "a0-3 a4(1) | a5-29");
}

#[test]
fn track_that_rejoins_inside_a_period_of_version_1_loses_nothing() {
    let faults = [
        (0.0..50.0, Outage),
        (4.0..40.0, TrackLoss(0, AUDIO)),
        (50.0..END_S, SlowCommits),
    ];
    for seed in 0..20 {
        let mut simulation = Simulation {
            rng: StdRng::seed_from_u64(seed),
            ..Simulation::new(1, &faults)
        };
        simulation.run_until(49);
        let origins = &mut simulation.origins;
        origins
            .handle_request(&Request::CreateStream, &[], 0)
            .unwrap();
        let command = Command::Discontinuity {
            stream: STREAM.into(),
            request_id: None,
            writer: Some("version-1".into()),
            explicit_gaps: false,
        };
        origins.apply_command(command).unwrap();
        simulation.kill_gateway(0);
        let mapping = serde_json::json!({ "writer": "version-1", "period": 0, "first_segment": 0, "init_hashes": {} });
        let path = simulation.gateways[0]
            .get_directory()
            .join("current.period");
        crate::files::write_file(&path, &mapping, &[]).unwrap();
        simulation.finish_at(60);
        simulation.check_timeline().unwrap();
        simulation.check_confirmed_parts_strictly().unwrap();
    }
}

#[test]
fn recovery_does_not_publish_the_spool_of_a_deleted_stream_into_its_successor() {
    for deletion_count in [1, 2] {
        let mut simulation = Simulation::new(
            1,
            &[(6.0..40.0, Partition(0)), (14.0..21.0, EncoderDown(0))],
        );
        simulation.run_until(16);
        let origins = &mut simulation.origins;
        for epoch in 0..deletion_count {
            origins.delete_stream();
            origins
                .handle_request(&Request::CreateStream, &[], epoch)
                .unwrap();
        }
        origins.force_recovery(origins.clone());
        simulation.finish_at(60);
        simulation.assert_tracks("a11-29", "a11-29");
    }
}

#[test]
fn running_encoder_is_spooled_until_an_ended_stream_from_a_recovery_is_deleted() {
    let mut simulation = Simulation::new(1, &[(4.1..9.0, EncoderDown(0)), (20.2..31.0, Outage)]);
    simulation.run_until(6);
    let mut backup = simulation.origins.clone();
    backup
        .apply_command(Command::EndStream {
            stream: STREAM.into(),
        })
        .unwrap();
    simulation.origins.delete_stream();
    simulation.run_until(25);
    simulation.origins.force_recovery(backup);
    simulation.run_until(45);
    assert!(
        simulation.gateways[0]
            .failures
            .contains(&FailureReason::Stalled)
    );
    simulation.origins.delete_stream();
    simulation.finish_at(60);
    simulation.assert_tracks("a10-29", "a10-29");
}

/// Runs 60 s, with a discontinuity that names no writer at 21 s.
fn interrupt_segment(simulation: &mut Simulation) {
    simulation.run_until(21);
    let command = Command::Discontinuity {
        stream: STREAM.into(),
        request_id: None,
        writer: None,
        explicit_gaps: false,
    };
    simulation.origins.apply_command(command).unwrap();
    simulation.finish_at(60);
}

#[test]
fn rest_of_a_segment_that_an_operator_interrupts_is_refused() {
    let mut simulation = Simulation::new(1, &[]);
    interrupt_segment(&mut simulation);
    simulation.assert_tracks("a0-9 a10(1) | a11-29", "a0-9 a10(1) | a11-29");
    assert_eq!(simulation.list_refused_segments(FailureReason::Late), [10]);
    assert!(
        simulation.gateways[0]
            .failures
            .contains(&FailureReason::Late)
    );
}

#[test]
fn run_that_began_in_an_outage_after_the_end_is_published_after_the_deletion() {
    let faults = [
        (8.1..13.0, EncoderDown(0)),
        (12.0..24.0, Outage),
        (22.1..END_S, EncoderDown(0)),
    ];
    let mut simulation = Simulation::new(1, &faults);
    simulation.run_until(10);
    let command = Command::EndStream {
        stream: STREAM.into(),
    };
    simulation.origins.apply_command(command).unwrap();
    simulation.run_until(35);
    simulation.origins.delete_stream();
    simulation.finish_at(40);
    simulation.assert_tracks("a7-10", "a7-10");
    assert!(
        simulation.gateways[0]
            .failures
            .contains(&FailureReason::Stalled)
    );
}

#[test]
fn deletion_excludes_a_track_that_joined_a_running_period() {
    let mut simulation = Simulation::new(1, &[(0.0..10.0, TrackLoss(0, VIDEO))]);
    simulation.run_until(20);
    simulation.origins.delete_stream();
    simulation.finish_at(40);
    simulation.assert_tracks("", "");
}

#[test]
fn deletion_discards_a_run_that_began_in_an_outage_before_it() {
    for is_recreated in [false, true] {
        let faults = [
            (6.0..20.0, Outage),
            (8.1..9.0, EncoderDown(0)),
            (16.1..31.0, EncoderDown(0)),
            (17.0..30.0, GatewayDown(0)),
        ];
        let mut simulation = Simulation::new(1, &faults);
        simulation.run_until(22);
        let origins = &mut simulation.origins;
        origins.delete_stream();
        if is_recreated {
            origins
                .handle_request(&Request::CreateStream, &[], 0)
                .unwrap();
        }
        simulation.finish_at(40);
        simulation.assert_tracks("a16-19", "a16-19");
    }
}

/// A known issue: a gateway that is cut off confirms media by its latest status.
#[test]
#[should_panic(expected = "was confirmed and is not published")]
fn media_is_not_confirmed_for_a_stream_that_another_writer_creates_with_another_codec() {
    let mut simulation = Simulation::new(1, &[(0.3..20.0, Partition(0))]);
    simulation.run_until(10);
    let mut definition = crate::simulation::origins::create_definition();
    definition["tracks"][VIDEO]["codecs"] = "hvc1.1.6.L93.B0".into();
    let command = Command::CreateStream {
        stream: STREAM.into(),
        definition: serde_json::from_value(definition).unwrap(),
        epoch: livetier_timeline::Epoch(1),
    };
    simulation.origins.apply_command(command).unwrap();
    simulation.finish_at(30);
    simulation.check_confirmed_parts().unwrap();
}

/// A known issue: the gateway confirms parts from its spool before it learns of the discontinuity.
#[test]
#[should_panic(expected = "no gateway published the track and index")]
fn operator_discontinuity_drops_no_part_of_a_gateway_that_is_cut_off() {
    let mut simulation = Simulation::new(1, &[(20.8..23.0, Partition(0))]);
    interrupt_segment(&mut simulation);
    simulation.check_confirmed_parts_strictly().unwrap();
}

/// A known issue: no status has bound the run, and it is still running at the deletion.
#[test]
#[should_panic(expected = "assertion `left == right` failed")]
fn deletion_discards_a_run_that_began_and_continues_in_a_partition() {
    let mut simulation =
        Simulation::new(1, &[(6.0..30.0, Partition(0)), (8.1..9.0, EncoderDown(0))]);
    simulation.run_until(22);
    simulation.origins.delete_stream();
    simulation.finish_at(40);
    simulation.assert_tracks("", "");
}

#[test]
fn deletion_discards_a_run_that_waits_behind_a_backlog() {
    let faults = [(6.0..40.0, Outage), (38.1..39.0, EncoderDown(0))];
    let mut simulation = Simulation::new(1, &faults);
    simulation.run_until(46);
    simulation.origins.delete_stream();
    simulation.finish_at(60);
    simulation.assert_tracks("", "");
}

/// The simulation's first run has the identifier of version 1.
#[test]
fn deletion_discards_a_run_of_version_1_on_a_gateway_that_has_had_no_status() {
    let faults = [(0.0..30.0, Partition(0)), (16.1..31.0, EncoderDown(0))];
    let mut simulation = Simulation::new(1, &faults);
    simulation.run_until(22);
    let origins = &mut simulation.origins;
    origins
        .handle_request(&Request::CreateStream, &[], 0)
        .unwrap();
    origins.delete_stream();
    simulation.finish_at(40);
    simulation.assert_tracks("a16-19", "a16-19");
}

#[test]
fn deletion_of_an_ended_stream_keeps_the_run_of_a_gateway_that_has_had_no_status() {
    let faults = [
        (0.0..30.0, Partition(0)),
        (0.1..3.0, EncoderDown(0)),
        (16.1..END_S, EncoderDown(0)),
    ];
    let mut simulation = Simulation::new(1, &faults);
    let origins = &mut simulation.origins;
    origins
        .handle_request(&Request::CreateStream, &[], 0)
        .unwrap();
    let command = Command::EndStream {
        stream: STREAM.into(),
    };
    origins.apply_command(command).unwrap();
    simulation.run_until(22);
    simulation.origins.delete_stream();
    simulation.finish_at(40);
    simulation.assert_tracks("a2-7", "a2-7");
}
