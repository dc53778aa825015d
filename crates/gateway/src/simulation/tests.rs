use std::{collections::BTreeSet, fs, ops::Range};

use livetier_publisher::api::StreamLookup;
use livetier_sequencer::Command;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    Fault::{self, *},
    PARTS_PER_SEGMENT, SECOND_US, STEP_US, Simulation, TRACKS, Tag,
    origins::STREAM,
};
use crate::{forwarder::Request, health::FailureReason, segmenter::PartInfo};

const VIDEO: usize = 0;
const AUDIO: usize = 1;
const END_S: f64 = 1e6;

impl Simulation {
    /// Returns for example `a0-4 a5(2) | _ b7-9`: the gateway and its segments, the part count of an
    /// incomplete one, `_` for a gap and `|` for a discontinuity.
    fn format_track(&self, track: usize) -> String {
        let (mut words, mut sequence, mut range_start) = (Vec::<String>::new(), 0, None);
        for segment in self.origins.list_segments(track) {
            if std::mem::replace(&mut sequence, segment.discontinuity_sequence) != sequence {
                words.push("|".into());
                range_start = None;
            }
            let start = range_start.take();
            let Some(tag) = segment.tags.first() else {
                words.push("_".into());
                continue;
            };
            let name = format!("{}{}", ["a", "b"][tag.gateway], tag.get_segment());
            if segment.tags.len() < PARTS_PER_SEGMENT as usize {
                words.push(format!("{name}({})", segment.tags.len()));
            } else if let Some(start) = start {
                *words.last_mut().unwrap() = format!("{start}-{}", tag.get_segment());
                range_start = Some(start);
            } else {
                words.push(name.clone());
                range_start = Some(name);
            }
        }
        words.join(" ")
    }

    /// Checks that each time is published once, in order, with its own initialization section, at
    /// the same number in all tracks, and that a gap or a discontinuity declares each hole.
    fn check_timeline(&self) -> anyhow::Result<()> {
        let tracks = [VIDEO, AUDIO].map(|track| self.origins.list_segments(track));
        for (track, segments) in tracks.iter().enumerate() {
            let tags = segments.iter().flat_map(|segment| &segment.tags);
            anyhow::ensure!(
                tags.is_sorted_by(|a, b| a.index < b.index),
                "track {track} repeats or reorders media"
            );
            for segment in segments {
                for (tag, number) in segment.tags.iter().zip(0..) {
                    let first = segment.tags[0];
                    let expected = Tag {
                        index: first.get_segment() * PARTS_PER_SEGMENT + number,
                        track,
                        ..first
                    };
                    anyhow::ensure!(*tag == expected, "{tag:?} has the position of {expected:?}");
                    anyhow::ensure!(
                        segment.init == Some(tag.get_init()),
                        "{tag:?} has another initialization section"
                    );
                }
            }
            for pair in segments
                .windows(2)
                .filter(|pair| pair[0].discontinuity_sequence == pair[1].discontinuity_sequence)
            {
                if let Some((last, next)) = pair[0].tags.last().zip(pair[1].tags.first()) {
                    anyhow::ensure!(
                        *next
                            == Tag {
                                index: last.index + 1,
                                ..*last
                            },
                        "undeclared break after {last:?}"
                    );
                }
            }
        }
        for (video, audio) in tracks[VIDEO].iter().zip(&tracks[AUDIO]) {
            if let Some((video, audio)) = video.tags.first().zip(audio.tags.first()) {
                anyhow::ensure!(
                    *audio
                        == Tag {
                            track: AUDIO,
                            ..*video
                        },
                    "{video:?} has the number of {audio:?}"
                );
            }
        }
        Ok(())
    }

    /// Checks that each confirmed part is published, unless its loss has a `LossCause`.
    fn check_confirmed_parts(&self) -> anyhow::Result<()> {
        for (tag, cause) in self.list_losses() {
            anyhow::ensure!(
                cause.is_some(),
                "{tag:?} was confirmed and is not published"
            );
        }
        Ok(())
    }

    /// Checks that either gateway has published the `track` and `index` of each confirmed part.
    fn check_confirmed_parts_strictly(&self) -> anyhow::Result<()> {
        if let Some((tag, cause)) = self.list_losses().first() {
            anyhow::bail!(
                "no gateway published the track and index of the confirmed part {tag:?}: {cause:?}, {:?}",
                [VIDEO, AUDIO].map(|track| self.format_track(track))
            );
        }
        Ok(())
    }

    #[track_caller]
    fn assert_tracks(&self, video: &str, audio: &str) {
        assert_eq!(
            [self.format_track(VIDEO), self.format_track(AUDIO)],
            [video, audio]
        );
        self.check_timeline().unwrap();
    }

    /// Asserts that either gateway has published each of the first `count` segments.
    #[track_caller]
    fn assert_segment_count(&self, count: i64) {
        self.check_timeline().unwrap();
        let segments = BTreeSet::from_iter(
            self.list_published_tags()
                .iter()
                .map(|tag| tag.get_segment()),
        );
        assert!(
            segments.into_iter().eq(0..count),
            "{}",
            self.format_track(VIDEO)
        );
    }

    fn list_refused_segments(&self, reason: FailureReason) -> Vec<i64> {
        let replies = self.gateways[0]
            .replies
            .iter()
            .filter(|(_, reply)| *reply == Err(reason));
        Vec::from_iter(BTreeSet::from_iter(
            replies.map(|(tag, _)| tag.get_segment()),
        ))
    }
}

/// Runs 60 s of media, and checks that none that was confirmed is lost.
#[track_caller]
fn simulate_faults(gateway_count: usize, faults: &[(Range<f64>, Fault)]) -> Simulation {
    let mut simulation = Simulation::new(gateway_count, faults);
    simulation.finish_at(60);
    simulation.check_confirmed_parts().unwrap();
    simulation
}

fn simulate_seed(
    seed: u64,
    check_parts: fn(&Simulation) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    let gateway_count = rng.random_range(1..=2);
    let faults = Vec::from_iter((0..rng.random_range(1..12)).map(|_| {
        let (gateway, track) = (
            rng.random_range(0..gateway_count),
            rng.random_range(0..TRACKS.len()),
        );
        let faults = [
            Outage,
            SlowCommits,
            Partition(gateway),
            LostReplies(gateway),
            TrackLoss(gateway, track),
            TrackDelay(gateway, track),
            WholeSegments(gateway),
            EncoderDown(gateway),
            GatewayDown(gateway),
            DiskError(gateway),
        ];
        let (start_s, max_duration_s) = (
            rng.random_range(0.0..50.0),
            [1.0, 8.0, 30.0][rng.random_range(0..3)],
        );
        (
            start_s..start_s + rng.random_range(0.1..max_duration_s),
            faults[rng.random_range(0..faults.len())],
        )
    }));
    let mut simulation = Simulation {
        rng,
        ..Simulation::new(gateway_count, &faults)
    };
    simulation.finish_at(100);
    let final_count = simulation
        .list_published_tags()
        .iter()
        .filter(|tag| tag.get_segment() >= 47)
        .count();
    let result = simulation
        .check_timeline()
        .and(check_parts(&simulation))
        .and_then(|()| {
            anyhow::ensure!(final_count == 24, "the last 3 segments are incomplete");
            Ok(())
        });
    let tracks = [VIDEO, AUDIO].map(|track| simulation.format_track(track));
    result.map_err(|error| anyhow::anyhow!("seed {seed}: {error}\n{faults:.2?}\n{tracks:#?}"))
}

/// `LIVETIER_GATEWAY_SEEDS` sets the number of seeds.
#[test]
fn confirmed_media_is_published_once_and_in_order_under_random_faults() {
    let seed_count =
        std::env::var("LIVETIER_GATEWAY_SEEDS").map_or(1000, |text| text.parse().unwrap());
    let errors = Vec::from_iter(
        (0..seed_count)
            .filter_map(|seed| simulate_seed(seed, Simulation::check_confirmed_parts).err())
            .map(|error| error.to_string()),
    );
    assert!(
        errors.is_empty(),
        "{} seeds failed:\n{}",
        errors.len(),
        errors[..errors.len().min(8)].join("\n")
    );
}

/// Expected failure: with two gateways, some confirmed media is published by neither.
/// Stops at the first seed that fails.
#[test]
#[should_panic(expected = "no gateway published the track and index of the confirmed part")]
fn every_confirmed_track_and_index_is_published_under_random_faults() {
    for seed in 0..1000 {
        simulate_seed(seed, Simulation::check_confirmed_parts_strictly).unwrap();
    }
}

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
