use std::fs;

use livetier_checker::{
    Report,
    gates::{Gates, Metric},
    observation::{
        Observation, ObservationWriter, ResourceSample, Traffic, TransferOutcome, read_observations,
    },
    report::Status,
    run::FaultKind,
};
use livetier_history::{Predicate::*, *};

use crate::fixture::*;

fn add_cohort<'a>(
    fixture: &'a mut Fixture,
    group: &str,
    failed_edge: Option<&str>,
    viewer_count: u64,
) -> &'a mut Cohort {
    let key = CohortKey {
        group: group.into(),
        judged: true,
        failed_edge: failed_edge.map(Into::into),
    };
    let cohort = fixture.evidence.history.cohorts.entry(key).or_default();
    (cohort.arrived_viewers, cohort.joined_viewers) = (viewer_count, viewer_count);
    cohort
}

#[test]
fn predicate_without_evidence_is_not_checked() {
    let report = Fixture::new().build_report();
    let checked = report
        .promises
        .iter()
        .filter(|promise| promise.status != Status::NotChecked);
    assert_eq!(Vec::from_iter(checked.map(|promise| promise.id)), [P1c]);
}

#[test]
fn shard_that_saw_only_fresh_playlists_passes_p3b() {
    let mut fixture = Fixture::new();
    fixture.track_mut().fresh_state_count = 60;
    let promises = fixture.build_report().promises;
    assert!(
        promises
            .iter()
            .any(|promise| promise.id == P3b && promise.status == Status::Passed)
    );
}

#[test]
fn explicit_gate_without_evidence_or_missing_shard_fails_the_run() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.build_report().verdict, Status::Passed);
    fixture
        .evidence
        .run
        .gates
        .limits
        .insert(Metric::SeekP99Ms, 1000.0);
    assert_eq!(fixture.build_report().verdict, Status::Failed);
    fixture.evidence.run.promises_only = true;
    assert_eq!(fixture.build_report().verdict, Status::Passed);
    fixture.evidence.history.workers[0].shard_count = 2;
    assert_eq!(fixture.build_report().verdict, Status::Failed);
}

fn create_slow_fleet(lag_us: u64, promises_only: bool) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.evidence.run.promises_only = promises_only;
    fixture.evidence.history.workers[0]
        .scheduling_lag_us
        .record(lag_us);
    fixture
}

#[test]
fn slow_fleet_voids_the_run_with_or_without_a_missed_time_limit() {
    for promises_only in [false, true] {
        for (lag_us, expected) in [
            (19_000, [Status::Passed, Status::Failed]),
            (21_000, [Status::Void; 2]),
        ] {
            let mut fixture = create_slow_fleet(lag_us, promises_only);
            assert_eq!(fixture.build_report().verdict, expected[0]);
            fixture.add_failure(RequestClass::Named, FailureKind::SlowStart, 3);
            assert_eq!(fixture.build_report().verdict, expected[1]);
        }
    }
}

#[test]
fn void_results_are_no_reasons_of_a_failure() {
    let mut fixture = create_slow_fleet(21_000, false);
    fixture.add_failure(RequestClass::Named, FailureKind::SlowStart, 3);
    add_cohort(&mut fixture, "live", None, 100).stalled_viewers = 2;
    (fixture.evidence.run.failures).push("A tap file is truncated.".into());
    let (report, directory) = (fixture.build_report(), tempfile::tempdir().unwrap());
    assert_eq!(report.verdict, Status::Failed);
    assert_eq!(report.reasons, ["A tap file is truncated."]);
    report.write_files(directory.path()).unwrap();
    let page = fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert_eq!(page.matches("notice failed").count(), 1);
    assert_eq!(page.matches("status failed").count(), 1);
    for text in [page, report.to_string()] {
        let (_, void_text) = text.split_once("These results are void").unwrap();
        assert!(void_text.contains("stall_free_percent was 98"), "{text}");
        assert!(
            void_text.contains("fetchable) missed its time limit"),
            "{text}"
        );
    }
}

#[test]
fn wrong_answer_fails_a_run_with_a_slow_fleet() {
    let wrong_answers: [fn(&mut Fixture); 7] = [
        |fixture| fixture.add_failure(RequestClass::Hint, FailureKind::Status(404), 16),
        |fixture| fixture.add_failure(RequestClass::Hint, FailureKind::ResetBeforeHeaders, 16),
        |fixture| fixture.add_refusal().has_retry_after = false,
        |fixture| fixture.add_refusal().status = Some(404),
        |fixture| {
            let transfer = fixture.add_refusal();
            (transfer.status, transfer.arrival_us) = (Some(500), to_time_us(2000));
        },
        |fixture| {
            let transfer = fixture.add_refusal();
            (transfer.status, transfer.outcome) = (None, TransferOutcome::ServerReset);
        },
        |fixture| {
            fixture.add_transfer("shield-1", "origin-1", [1010; 3]);
            fixture.add_transfer("shield-1", "origin-2", [6010; 3]);
        },
    ];
    for add_wrong_answer in wrong_answers {
        let mut fixture = create_slow_fleet(30_000, true);
        add_wrong_answer(&mut fixture);
        let report = fixture.build_report();
        assert_eq!(report.verdict, Status::Failed, "{report}");
    }
}

#[test]
fn stall_of_the_machine_voids_only_the_time_limits_that_were_missed_in_it() {
    for (end_ms, expected) in [(4010, Status::Void), (3990, Status::Failed)] {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::HostStall, "nodes", [3000, end_ms]);
        assert_eq!(fixture.build_report().verdict, Status::Passed);
        fixture.add_failure(RequestClass::Named, FailureKind::SlowStart, 3);
        assert_eq!(fixture.build_report().verdict, expected);
        add_cohort(&mut fixture, "live", None, 100).stalled_viewers = 1;
        assert_eq!(fixture.build_report().verdict, Status::Failed);
    }
}

#[test]
fn viewers_are_judged_apart_only_if_a_fault_explains_their_edge_failure() {
    let mut fixture = Fixture::new();
    add_cohort(&mut fixture, "all", None, 100);
    let displaced = add_cohort(&mut fixture, "all", Some("edge-1"), 0);
    displaced.stalled_viewers = 10;
    displaced
        .seconds
        .entry(to_time_us(3500) / 1_000_000)
        .or_default()
        .stalls = 10;
    fixture.add_fault(FaultKind::Pause, "edge-1", [15_000, 16_000]);
    assert_eq!(
        fixture.build_report().measurements[&Metric::StallFreePercent],
        90.0
    );
    fixture.add_fault(FaultKind::Pause, "edge-1", [3000, 4000]);
    assert_eq!(
        fixture.build_report().measurements[&Metric::StallFreePercent],
        100.0
    );
}

#[test]
fn large_group_does_not_hide_stalls_at_a_cold_edge() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::Restart, "edge-1", [3000, 3100]);
    add_cohort(&mut fixture, "established", None, 100_000);
    add_cohort(&mut fixture, "joiners", None, 100).stalled_viewers = 10;
    fixture.assert_broken(&[D4]);
}

#[test]
fn timeliness_counts_from_the_acknowledgement_and_its_gate_from_the_schedule() {
    let mut fixture = Fixture::new();
    let cohort = add_cohort(&mut fixture, "all", None, 100);
    let counts = CohortSecond {
        due_parts: 100,
        on_time_parts: 99,
        ..CohortSecond::default()
    };
    cohort.seconds.insert(to_time_us(0) / 1_000_000, counts);
    let late = LatePart {
        scheduled_us: to_time_us(0),
        ends_us: [(to_time_us(1100), 1)].into(),
    };
    cohort
        .late_parts
        .entry(build_track_id())
        .or_default()
        .insert(to_position(0), late);
    fixture.assert_broken(&[D3]);
    fixture.uploads[0].reply_us = Some(to_time_us(200));
    fixture.assert_broken(&[]);
    assert_eq!(
        fixture.build_report().measurements[&Metric::OnTimePercent],
        99.0
    );
}

#[test]
fn missing_part_is_late_unless_the_encoder_produced_none() {
    let mut fixture = Fixture::new();
    let counts = CohortSecond {
        due_parts: 100,
        on_time_parts: 99,
        missing_parts: 1,
        ..CohortSecond::default()
    };
    let seconds = &mut add_cohort(&mut fixture, "all", None, 100).seconds;
    seconds.insert(to_time_us(11_000) / 1_000_000, counts.clone());
    fixture.assert_broken(&[D3]);
    for upload in &mut fixture.uploads[32..] {
        upload.first_byte_us += 2_000_000;
        upload.reply_us = upload.reply_us.map(|time_us| time_us + 2_000_000);
    }
    fixture.assert_broken(&[D3]);
    for upload in &mut fixture.uploads[32..] {
        upload.scheduled_us += 2_000_000;
    }
    fixture.assert_broken(&[]);
    // The outage begins in this second, which also has a part.
    let seconds = &mut add_cohort(&mut fixture, "all", None, 100).seconds;
    seconds.insert(to_time_us(10_000) / 1_000_000, counts);
    fixture.assert_broken(&[D3]);
}

#[test]
fn page_shows_the_proving_request_as_text() {
    let mut fixture = Fixture::new();
    fixture.evidence.run.name = "<script>".into();
    fixture.add_failure(RequestClass::Named, FailureKind::SlowStart, 3);
    let directory = tempfile::tempdir().unwrap();
    fixture
        .build_report()
        .write_files(directory.path())
        .unwrap();
    let page = fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("viewer 7 at edge-1: GET /&lt;script&gt;"));
    assert!(!page.contains("<script") && !page.contains("://"));
}

#[test]
fn every_violation_has_a_proof_in_the_output_directory() {
    let mut fixture = Fixture::new();
    for time_us in 0..5000 {
        fixture.evidence.history.violations.record(Violation {
            predicate: P2a,
            time_us,
            message: "gap".into(),
            requests: Vec::new(),
        });
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("violations.txt.gz");
    fixture
        .build_report()
        .write_files(directory.path())
        .unwrap();
    let decoder = flate2::read::GzDecoder::new(fs::File::open(&path).unwrap());
    assert_eq!(
        std::io::read_to_string(decoder)
            .unwrap()
            .matches("P2a: gap")
            .count(),
        5000
    );
    Fixture::new()
        .build_report()
        .write_files(directory.path())
        .unwrap();
    assert!(!path.exists());
}

#[test]
fn steal_time_is_reported_but_excuses_no_missed_gate() {
    let mut fixture = Fixture::new();
    for (time_ms, steal_ms) in [
        (1000, 700),
        (2000, 750),
        (3000, 1150),
        (21_000, 1150),
        (22_000, 2100),
    ] {
        fixture.evidence.resources.push(ResourceSample {
            name: "edge-1".into(),
            time_us: to_time_us(time_ms),
            steal_us: Some(1000 * steal_ms),
            ..ResourceSample::default()
        });
    }
    add_cohort(&mut fixture, "live", None, 100).stalled_viewers = 50;
    let report = fixture.build_report();
    assert_eq!(report.measurements[&Metric::PeakStealPercent], 40.0);
    let expected_text = "40% of the CPU time of edge-1";
    assert!(report.notes.iter().any(|note| note.contains(expected_text)));
    assert_eq!(report.verdict, Status::Failed);
}

#[test]
fn observations_survive_a_killed_writer() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = ObservationWriter::create(directory.path(), "tap").unwrap();
    writer
        .append_batch(&vec![Observation::Traffic(Traffic::default()); 3])
        .unwrap();
    let path = fs::read_dir(&directory)
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let (observations, is_truncated) = read_observations(&path).unwrap();
    assert_eq!((observations.len(), is_truncated), (3, true));
    writer.finish_file().unwrap();
    assert!(!read_observations(&path).unwrap().1);
    let bytes = fs::read(&path).unwrap();
    for length in 0..bytes.len() {
        fs::write(&path, &bytes[..length]).unwrap();
        assert!(read_observations(&path).unwrap().1, "length={length}");
    }
}

#[test]
fn missing_or_unmatched_history_fails_the_run() {
    let edits: [fn(&mut History); 3] = [
        |history| *history = History::default(),
        |history| {
            history.workers[0].shard_count = 2;
            history.workers.push(Worker {
                shard_index: 1,
                ..history.workers[0].clone()
            });
            history.interrupted_shards.insert(1);
        },
        |history| {
            history
                .tracks
                .entry(TrackId {
                    index: 1,
                    ..build_track_id()
                })
                .or_default();
        },
    ];
    for (edit_history, expected_text) in edits.into_iter().zip([
        "no history",
        "stopped before",
        "not in the publisher's record",
    ]) {
        let mut fixture = Fixture::new();
        edit_history(&mut fixture.evidence.history);
        let report = fixture.build_report();
        assert_eq!(report.verdict, Status::Failed);
        assert!(report.failures.concat().contains(expected_text), "{report}");
    }
}

#[test]
fn stall_figure_and_chart_cover_displaced_and_unjudged_viewers() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::Pause, "edge-2", [3000, 4000]);
    let live = add_cohort(&mut fixture, "live", None, 100);
    (live.stalled_viewers, live.first_stalled_viewers) = (2, 2);
    // One of these viewers stalls again later, and is among the two above.
    let displaced = add_cohort(&mut fixture, "live", Some("edge-2"), 0);
    (displaced.stalled_viewers, displaced.first_stalled_viewers) = (9, 8);
    let key = CohortKey {
        group: "rewinders".into(),
        judged: false,
        failed_edge: None,
    };
    let second = fixture.build_report().start as u64 + 2;
    let rewinders = fixture.evidence.history.cohorts.entry(key).or_default();
    (rewinders.arrived_viewers, rewinders.joined_viewers) = (100, 100);
    (rewinders.stalled_viewers, rewinders.first_stalled_viewers) = (40, 40);
    rewinders.seconds.entry(second).or_default().stalls = 40;

    let report = fixture.build_report();
    let text = report.to_string();
    assert!(text.contains("75 % of all viewers never stalled"), "{text}");
    let first_lines = Vec::from_iter(text.lines().take(2));
    assert!(first_lines[0].ends_with(": FAILED"), "{text}");
    assert_eq!(first_lines[1], report.reasons[0]);
    let chart = report.charts.iter().find(|chart| chart.title == "Stalls");
    let mut series = chart.unwrap().series.iter();
    let rewinders = series.find(|series| series.name == "rewinders (unjudged)");
    let stall_count: f64 = rewinders.unwrap().points.iter().map(|point| point.1).sum();
    assert_eq!(stall_count, 40.0);
}

#[test]
fn page_starts_with_the_reasons_for_its_verdict_and_the_omitted_viewers() {
    let mut fixture = Fixture::new();
    fixture.add_failure(RequestClass::Named, FailureKind::SlowStart, 3);
    add_cohort(&mut fixture, "live", None, 100).stalled_viewers = 2;
    fixture.add_fault(FaultKind::Pause, "edge-2", [3000, 4000]);
    add_cohort(&mut fixture, "live", Some("edge-2"), 0).stalled_viewers = 25;
    let key = CohortKey {
        group: "surge".into(),
        judged: false,
        failed_edge: None,
    };
    fixture
        .evidence
        .history
        .cohorts
        .entry(key)
        .or_default()
        .arrived_viewers = 200;
    let directory = tempfile::tempdir().unwrap();
    fixture
        .build_report()
        .write_files(directory.path())
        .unwrap();
    let page = fs::read_to_string(directory.path().join("report.html")).unwrap();
    let (header, _) = page.split_once("</header>").unwrap();
    for expected_text in [
        "P3a (Named means fetchable) was broken",
        "stall_free_percent was 98, but must be ≥ 99.5.",
        "their own edge was faulty: 25.",
        "200 unjudged viewers",
    ] {
        assert!(header.contains(expected_text), "{header}");
    }
}

#[test]
fn only_d3_and_d4_can_be_waived() {
    for name in ["P3a", "D1", "D2", "D3", "D4", "D5"] {
        let gates = Gates {
            waive: vec![name.into()],
            ..Gates::default()
        };
        assert_eq!(
            gates.validate().is_ok(),
            matches!(name, "D3" | "D4"),
            "{name}"
        );
    }
}

fn add_late_part(cohort: &mut Cohort) {
    let counts = CohortSecond {
        due_parts: 100,
        on_time_parts: 99,
        ..CohortSecond::default()
    };
    cohort.seconds.insert(to_time_us(3000) / 1_000_000, counts);
}

#[test]
fn waiver_of_d3_starts_at_an_outage_of_ingest_or_of_every_edge() {
    for (kind, target, start_ms, expected) in [
        (FaultKind::Kill, "shield-1", 3000, Status::Failed),
        (FaultKind::Kill, "edge-1", 3000, Status::Failed),
        (FaultKind::Kill, "edges", 3000, Status::Passed),
        (FaultKind::Kill, "edges", 6000, Status::Failed),
        (FaultKind::Kill, "shields", 3000, Status::Passed),
        (FaultKind::EncoderStall, "", 3000, Status::Passed),
    ] {
        let mut fixture = Fixture::new();
        add_late_part(add_cohort(&mut fixture, "all", None, 100));
        fixture.add_fault(kind, target, [start_ms, start_ms + 1000]);
        fixture.evidence.run.gates.waive = vec!["D3".into(), "on_time_percent".into()];
        assert_eq!(fixture.build_report().verdict, expected, "{kind} {target}");
    }
}

#[test]
fn viewers_of_a_failed_edge_count_for_timeliness_and_smoothness() {
    let mut fixture = Fixture::new();
    add_cohort(&mut fixture, "all", None, 100);
    let displaced = add_cohort(&mut fixture, "all", Some("edge-1"), 0);
    displaced.stalled_viewers = 10;
    add_late_part(displaced);
    fixture.add_fault(FaultKind::Pause, "edge-1", [2500, 4000]);
    fixture.assert_broken(&[D3, D4, D5]);
}

#[test]
fn waived_gate_leaves_smoothness_not_checked_only_after_a_total_outage() {
    let mut fixture = Fixture::new();
    add_cohort(&mut fixture, "all", None, 100).stalled_viewers = 50;
    fixture.add_fault(FaultKind::Evict, "edges", [3000, 3000]);
    fixture.evidence.run.gates.waive = vec!["stall_free_percent".into()];
    fixture.assert_broken(&[D4]);
    fixture.add_fault(FaultKind::Kill, "shields", [5000, 6000]);
    let promises = fixture.build_report().promises;
    let promise = promises.iter().find(|promise| promise.id == D4).unwrap();
    assert_eq!(promise.status, Status::NotChecked);
}

#[test]
fn run_file_requires_the_publishers_record() {
    let mut evidence = Fixture::new().evidence;
    assert_eq!(Report::from_evidence(&evidence).verdict, Status::Failed);
    evidence.run.nodes.clear();
    assert_eq!(Report::from_evidence(&evidence).verdict, Status::Passed);
}
