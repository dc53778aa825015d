//! One seeded simulation, in virtual time, of encoders and of the real gateway core, sequencer and
//! planner. `docs/testing.md` lists the properties that it asserts.
//!
//! `LIVETIER_SIMULATION_SEEDS=START..END,SEED` selects other seeds. A single seed prints its trace.

mod encoder;
mod gateway;
mod history;
mod media;
mod origins;
mod properties;
mod random_planner;
mod report;
mod scenario;
mod scripted;
mod signals;
mod world;

use std::{collections::BTreeMap, ops::Range, panic::catch_unwind};

use properties::{Coverage, Scope, Violation, check_history, prove_first_confusion};
use rayon::prelude::*;
use scenario::{
    FIRST_IRREGULAR_SEED, FIRST_OVERLAPPING_SEED, FIRST_SIGNALLING_SEED, FIRST_UNORDERED_SEED,
    Scenario,
};

const DEFAULT_SEED_COUNT: u64 = 250;
const SEEDS_VARIABLE: &str = "LIVETIER_SIMULATION_SEEDS";
/// The number of seeds that the report lists for each kind of violation.
const MAX_LISTED_SEEDS: usize = 32;

#[test]
fn named_runs_keep_all_properties() {
    run_seeds(0, true, Scope::All);
}

#[test]
fn irregular_runs_keep_all_properties() {
    run_seeds(FIRST_IRREGULAR_SEED, true, Scope::All);
}

#[test]
fn overlapping_runs_keep_all_properties() {
    run_seeds(FIRST_OVERLAPPING_SEED, true, Scope::All);
}

#[test]
fn delayed_request_after_a_gateway_restart_opens_no_source() {
    assert_named_seeds_pass(&[2_002_918, 2_012_114, 2_023_443]);
}

/// `journal/ingest-simulation.md` gives the cause of each.
#[test]
fn seeds_that_have_failed_with_run_names_pass() {
    assert_named_seeds_pass(&[
        10_004_944,
        10_013_103,
        10_045_435,
        10_047_448,
        10_048_998,
        10_098_333,
        10_099_621,
        20_029_176,
        30_020_671,
        30_030_687,
        33_005_666,
        34_001_624,
        40_006_168,
        40_018_522,
        40_020_198,
        60_000_465,
        60_001_628,
        70_004_298,
        1_000_001_417,
        1_000_002_029,
        1_000_002_450,
        1_000_003_107,
        1_000_004_345,
        1_000_004_865,
        1_000_007_656,
        1_000_010_140,
        1_100_002_976,
        1_100_003_666,
    ]);
}

/// The gateway has missed one side of a step of the timestamps, or gets that side late.
#[test]
fn media_of_both_sides_of_a_step_is_published_once_and_in_order() {
    assert_named_seeds_pass(&[
        1_100_002_802,
        2_000_000_346,
        2_000_007_559,
        2_000_008_328,
        2_000_009_494,
        2_000_010_724,
        2_000_012_409,
        2_000_012_461,
        2_000_014_979,
        2_100_006_422,
        2_200_009_385,
        3_100_009_444,
    ]);
}

#[test]
fn track_that_starts_or_ends_at_a_step_is_published() {
    assert_named_seeds_pass(&[
        1_100_001_080,
        1_100_007_491,
        2_000_000_054,
        2_000_003_353,
        2_000_005_522,
        2_100_013_859,
    ]);
}

#[test]
fn standby_of_a_run_with_a_step_is_no_restart() {
    assert_named_seeds_pass(&[2_000_009_469, 2_000_014_088, 2_100_005_844]);
}

#[test]
fn standby_with_more_tracks_takes_over_in_time() {
    assert_named_seeds_pass(&[
        51_020_087,
        70_002_892,
        1_000_005_829,
        1_100_001_061,
        1_100_004_972,
        2_000_008_213,
        2_000_011_334,
        2_000_011_737,
        2_000_014_687,
        2_100_007_461,
        2_200_002_239,
        2_200_005_292,
    ]);
}

#[test]
fn last_audio_of_a_run_precedes_its_restart() {
    assert_named_seeds_pass(&[70_015_557, 2_100_003_784]);
}

#[test]
fn overlap_in_a_request_that_is_repeated_after_a_restart_shifts_no_track() {
    assert_named_seeds_pass(&[3_200_002_042]);
}

#[test]
fn key_frame_after_an_overlap_starts_a_segment() {
    assert_named_seeds_pass(&[2_000_010_195, 2_100_004_320]);
}

#[test]
fn sample_in_two_sources_of_a_run_is_published_once() {
    assert_named_seeds_pass(&[2_100_008_387, 4_000_000_805, 4_000_025_786]);
}

#[test]
fn fragment_that_an_overlap_hides_is_not_confirmed_without_being_stored() {
    assert_named_seeds_pass(&[4_000_005_705, 6_100_031_204]);
}

/// An overlap has delayed the decoding of the first sample after the switch.
#[test]
fn switch_between_locked_runs_repeats_no_frame() {
    assert_named_seeds_pass(&[
        2_000_004_264,
        3_400_014_907,
        4_000_000_794,
        4_000_019_528,
        4_000_024_068,
        4_000_030_945,
    ]);
}

#[test]
fn switch_between_locked_runs_declares_a_skip_of_one_millisecond() {
    assert_named_seeds_pass(&[2_100_002_361, 3_400_012_871, 4_000_029_673]);
}

#[test]
fn step_of_a_gateway_clock_does_not_unlock_two_runs() {
    assert_named_seeds_pass(&[3_400_000_466]);
}

#[test]
fn locked_run_repeats_no_audio_under_another_track_name() {
    assert_named_seeds_pass(&[4_000_028_529, 4_000_030_720, 4_000_036_683]);
}

#[test]
fn standby_is_no_restart_of_a_run_that_has_jumped_or_stepped() {
    assert_named_seeds_pass(&[
        4_000_002_759,
        4_000_003_135,
        4_000_020_091,
        5_000_023_824,
        5_100_014_004,
        5_100_024_182,
    ]);
}

#[test]
fn handover_survives_an_overlap_or_a_hole_in_the_standby() {
    assert_named_seeds_pass(&[
        2_100_008_219,
        2_200_005_220,
        4_000_010_313,
        4_000_034_695,
        4_000_036_279,
        5_000_025_961,
    ]);
}

#[test]
fn overlap_does_not_end_a_segment_before_its_key_frame() {
    assert_named_seeds_pass(&[5_000_019_060, 5_000_022_368, 5_100_029_260]);
}

#[test]
fn track_joins_its_period_in_a_burst_that_spans_a_step() {
    assert_named_seeds_pass(&[4_000_021_373, 4_000_021_795, 4_000_032_458, 5_000_020_712]);
}

#[test]
fn creation_does_not_wait_for_a_run_without_a_whole_segment() {
    assert_named_seeds_pass(&[5_000_011_885, 5_000_029_719, 5_100_022_733]);
}

#[test]
fn media_that_is_about_to_arrive_is_awaited() {
    assert_named_seeds_pass(&[4_000_000_961, 4_000_019_888, 4_000_025_567, 5_300_006_470]);
}

#[test]
fn deleted_run_stays_deleted_after_a_step_back_and_a_lost_disk() {
    assert_named_seeds_pass(&[5_200_016_571]);
}

#[test]
fn standby_whose_start_has_expired_is_no_restart() {
    assert_named_seeds_pass(&[120_006_592]);
}

#[test]
fn runs_with_two_names_that_begin_together_are_no_copies() {
    assert_named_seeds_pass(&[6_000_034_637]);
}

#[test]
fn backlog_of_a_locked_run_is_not_replayed_after_its_restart() {
    assert_named_seeds_pass(&[130_003_687]);
}

#[test]
fn gateway_that_joins_fragments_is_not_taken_for_cut_off() {
    assert_named_seeds_pass(&[5_400_009_905, 5_500_011_979]);
}

#[test]
fn cues_beside_video_that_trails_the_audio_are_published() {
    assert_named_seeds_pass(&[6_000_035_685, 6_000_042_024]);
}

#[test]
fn event_after_a_jump_has_the_date_of_its_media() {
    assert_named_seeds_pass(&[6_000_000_423, 6_000_000_949, 6_000_000_970, 6_000_001_008]);
}

#[test]
fn last_cues_of_a_locked_run_precede_the_switch() {
    assert_named_seeds_pass(&[
        6_000_000_281,
        6_000_000_838,
        6_000_000_940,
        6_000_001_027,
        6_000_001_452,
    ]);
}

#[test]
fn event_awaits_the_period_of_its_media() {
    assert_named_seeds_pass(&[
        6_000_000_069,
        6_000_000_200,
        6_000_000_252,
        6_000_000_445,
        6_000_001_382,
        6_000_001_842,
        6_000_002_713,
        6_000_003_515,
        6_000_003_576,
        6_000_003_882,
        6_000_004_972,
        6_000_005_269,
        6_100_017_954,
        6_300_007_593,
    ]);
}

#[test]
fn cue_after_a_step_back_awaits_its_media() {
    assert_named_seeds_pass(&[
        6_000_000_003,
        6_000_001_882,
        6_000_002_100,
        6_000_002_794,
        6_000_003_465,
        6_000_005_961,
    ]);
}

#[test]
fn cues_of_a_run_without_video_precede_a_locked_switch() {
    assert_named_seeds_pass(&[6_000_002_359, 6_000_002_984, 6_000_005_825]);
}

#[test]
fn cues_and_events_appear_once_on_their_runs() {
    run_seeds(FIRST_SIGNALLING_SEED, true, Scope::All);
}

#[test]
fn log_keeps_the_sources_of_a_run_in_order_under_any_planner() {
    run_seeds(FIRST_UNORDERED_SEED, true, Scope::All);
}

#[test]
#[ignore = "these seeds repeat or skip media, leave it unpublished, or resume late: see G78, G84 and G85 in docs/known-issues.md"]
fn known_failures_with_run_names_pass() {
    assert_named_seeds_pass(&[
        7_008_599,
        98_000_019,
        130_009_647,
        130_010_857,
        1_100_000_722,
        2_000_003_538,
        2_000_004_025,
        2_100_012_415,
        3_400_014_119,
        4_000_001_696,
        4_000_003_269,
        4_000_013_945,
        4_000_021_616,
        4_000_028_765,
        5_000_001_432,
        5_000_020_565,
        5_000_027_277,
        5_100_000_852,
        5_100_003_450,
        5_100_014_912,
        5_100_015_147,
        5_100_019_472,
        5_100_024_356,
        5_100_027_262,
        5_200_011_616,
        5_200_013_259,
        5_200_013_565,
        5_200_015_241,
        5_300_003_189,
        5_300_003_415,
        5_300_007_277,
        5_300_008_947,
        5_300_016_588,
        5_300_019_157,
        5_300_022_032,
        5_300_024_049,
        5_300_025_383,
        5_400_001_532,
        5_400_005_180,
        5_400_005_527,
        5_400_009_417,
        5_400_019_161,
        5_400_028_680,
        5_500_005_403,
        5_500_006_320,
        5_500_015_224,
        5_500_016_864,
        5_500_020_052,
        5_500_020_100,
        5_500_021_285,
        5_500_023_058,
        6_000_003_122,
        6_000_005_525,
        6_000_008_498,
        6_000_012_261,
        6_000_018_960,
        6_000_019_733,
        6_000_024_424,
        6_000_025_320,
        6_000_035_602,
        6_000_036_026,
        6_000_040_025,
        6_000_043_275,
        6_000_050_099,
        6_000_052_763,
        6_000_053_261,
        6_000_057_030,
        6_100_006_307,
        6_100_006_544,
        6_100_007_312,
        6_100_009_151,
        6_100_011_642,
        6_100_014_264,
        6_100_028_548,
        6_100_029_334,
        6_100_033_164,
        6_100_038_113,
        6_100_040_108,
        6_100_043_652,
        6_100_045_136,
        6_100_048_850,
        6_200_001_402,
        6_200_008_293,
        6_200_010_368,
        6_200_010_908,
        6_200_015_458,
        6_200_016_646,
        6_200_017_194,
        6_200_020_364,
        6_200_024_416,
        6_200_028_360,
        6_200_028_554,
        6_200_031_579,
        6_200_032_336,
        6_200_033_356,
        6_200_034_922,
        6_200_035_886,
        6_200_041_119,
        6_200_041_903,
        6_200_042_554,
        6_200_042_595,
        6_200_046_903,
        6_200_047_199,
        6_200_049_081,
        6_300_016_331,
    ]);
}

fn assert_named_seeds_pass(seeds: &[u64]) {
    seeds.par_iter().copied().for_each(|seed| {
        let violation = run_seed(seed, true, Scope::All, false).err();
        assert_eq!(violation.map(|violation| violation.message), None, "{seed}");
    });
}

#[test]
fn runs_at_a_fixed_url_keep_the_safety_properties() {
    run_seeds(0, false, Scope::Safety);
}

/// Each of these has given media another run's section or source, or has published a late copy of a run.
#[test]
fn overlapping_faults_at_a_fixed_url_confuse_no_runs() {
    let seeds = [
        95, 340, 494, 679, 760, 1369, 1500, 1801, 1802, 2222, 2306, 2336, 2402, 2413, 2706, 2794,
        2940, 3482, 3625, 3974, 100_046, 100_120, 100_484, 101_079, 102_089, 102_090, 102_534,
        102_688, 103_868, 200_856, 201_104, 202_089, 204_303, 204_631, 205_975, 500_194, 501_975,
        503_350, 503_827, 504_864, 506_543, 506_705, 510_554, 511_281, 4188, 4210, 5422, 8407,
        10_722, 12_975, 14_680, 18_013, 18_958, 22_195, 23_619, 23_884, 27_146, 34_707, 37_698,
        37_756, 43_615,
    ];
    assert_safety_at_a_fixed_url(&seeds);
}

/// In each, one of several candidates was left after a series of refusals, and was the wrong one.
#[test]
fn requests_in_doubt_at_a_fixed_url_stay_refused() {
    assert_safety_at_a_fixed_url(&[
        7_000_614, 7_000_796, 7_001_009, 7_003_353, 7_003_438, 7_003_717, 7_004_249,
    ]);
}

/// `journal/bugs/g4-doubts.md` gives the cause of each.
#[test]
fn request_with_one_candidate_left_is_refused_if_another_was_excluded_by_a_guess() {
    assert_safety_at_a_fixed_url(&[
        4230, 48_287, 7_000_821, 7_002_818, 7_006_057, 7_006_083, 7_006_733, 9_001_689, 9_003_242,
        9_003_489, 9_003_650, 9_003_784, 9_004_314, 9_004_499, 9_004_674, 9_004_949, 9_005_214,
        9_005_295, 9_007_650, 9_013_155, 9_014_675, 10_002_865, 10_004_074, 10_005_958, 10_007_995,
        10_008_127, 10_011_146, 10_015_838, 10_029_298, 11_011_218, 11_016_893, 11_025_843,
        11_047_578, 11_059_493, 12_001_766, 12_016_485, 12_021_347, 12_031_334, 12_034_584,
        30_005_957, 40_001_992,
    ]);
}

/// In each, the tracks of a run begin in different sources.
#[test]
fn all_tracks_of_an_encoder_at_a_fixed_url_are_published_in_the_end() {
    for seed in [8_004_283, 8_004_489, 8_005_272] {
        let scenario = Scenario::generate(seed, false);
        let history = world::run_scenario(&scenario, seed, false);
        let final_us = scenario.end_us - 2 * scenario.segment_us..scenario.end_us;
        let live_tracks = history.timelines.values().filter(|entries| {
            (entries.iter()).any(|entry| entry.media.is_some() && final_us.contains(&entry.time_us))
        });
        assert_eq!(live_tracks.count(), 2, "{seed}");
        assert_safety_at_a_fixed_url(&[seed]);
    }
}

#[test]
fn copies_of_a_run_on_two_gateways_repeat_nothing() {
    assert_safety_at_a_fixed_url(&[50_279, 708_321]);
}

#[test]
#[ignore = "some of these seeds give wrong or repeated media: see G4 in docs/known-issues.md"]
fn known_failures_at_a_fixed_url_confuse_no_runs() {
    assert_safety_at_a_fixed_url(&[
        9_002_578, 10_007_351, 11_003_876, 11_007_220, 11_007_726, 11_028_760, 11_034_985,
        11_046_000, 11_047_403, 11_049_008, 11_052_494, 12_008_124, 12_009_053, 12_013_423,
        12_027_044, 12_030_772, 12_032_672, 12_033_193, 12_038_755, 12_043_683, 12_045_053,
        12_047_394, 12_057_517,
    ]);
}

fn assert_safety_at_a_fixed_url(seeds: &[u64]) {
    seeds.par_iter().copied().for_each(|seed| {
        let violation = run_seed(seed, false, Scope::Safety, false).err();
        assert_eq!(violation.map(|violation| violation.message), None, "{seed}");
    });
}

#[test]
#[ignore = "properties 4 to 6 fail for some seeds: see docs/known-issues.md"]
fn runs_at_a_fixed_url_keep_all_properties() {
    run_seeds(0, false, Scope::All);
}

/// The default seeds count from `first_seed`.
fn run_seeds(first_seed: u64, has_run_names: bool, scope: Scope) {
    let selection = std::env::var(SEEDS_VARIABLE).ok();
    let seeds = match &selection {
        Some(text) => Vec::from_iter(text.split(',').flat_map(parse_seeds)),
        None => Vec::from_iter(first_seed..first_seed + DEFAULT_SEED_COUNT),
    };
    let is_traced = seeds.len() == 1;
    let results =
        (seeds.par_iter()).map(|&seed| (seed, run_seed(seed, has_run_names, scope, is_traced)));

    let (mut coverage, mut failures) = (Coverage::default(), BTreeMap::<_, Vec<_>>::new());
    for (seed, result) in results.collect::<Vec<_>>() {
        match result {
            Ok(counts) => coverage += counts,
            Err(violation) => {
                let scenario = Scenario::generate(seed, has_run_names);
                let key = (
                    violation.kind,
                    scenario.topology,
                    scenario.has_random_planner,
                );
                let list = failures.entry(key).or_default();
                list.push((scenario.count_faults(), seed, violation.message));
            }
        }
    }
    for ((kind, topology, has_random_planner), list) in &mut failures {
        list.sort();
        println!(
            "FAILED {kind}, {topology:?}, has_random_planner={has_random_planner}: {} seeds, simplest first",
            list.len()
        );
        for (_, seed, message) in list.iter().take(MAX_LISTED_SEEDS) {
            println!("    {seed}: {message}");
        }
    }
    let failure_count: usize = failures.values().map(Vec::len).sum();
    let seed_count = seeds.len();
    println!("{failure_count} of {seed_count} seeds failed. The others checked {coverage:?}");
    if let Some(((kind, ..), list)) = failures.first_key_value() {
        panic!(
            "seed {} breaks property {kind}; set {SEEDS_VARIABLE} to it for a trace",
            list[0].1
        );
    }
    let is_covered = match scope {
        _ if first_seed == FIRST_SIGNALLING_SEED && coverage.signals == 0 => false,
        Scope::Safety => coverage.confirmed_samples > 0 && coverage.published_samples > 0,
        Scope::All => [
            coverage.required_samples,
            coverage.switches,
            coverage.resumptions,
            coverage.advances,
        ]
        .iter()
        .all(|&count| count > 0),
    };
    assert!(is_covered || selection.is_some(), "a property had no case");
}

fn run_seed(
    seed: u64,
    has_run_names: bool,
    scope: Scope,
    is_traced: bool,
) -> Result<Coverage, Violation> {
    let run = || {
        let mut scenario = Scenario::generate(seed, has_run_names);
        let mut dropped_count = 0;
        loop {
            if is_traced {
                println!("{}", scenario.describe());
            }
            let history = world::run_scenario(&scenario, seed, is_traced);
            let violation = match check_history(&scenario, &history, scope) {
                Ok(coverage) => {
                    let ambiguous_seeds = coverage.ambiguous_seeds + dropped_count.min(1);
                    return Ok(Coverage {
                        ambiguous_seeds,
                        ..coverage
                    });
                }
                // No ambiguity excuses a lost sample.
                Err(violation)
                    if has_run_names
                        || ["1: confirmed", "1: removed"]
                            .iter()
                            .any(|kind| violation.kind.starts_with(kind)) =>
                {
                    return Err(violation);
                }
                Err(violation) => violation,
            };
            // Only uploads that no gateway can assign are exempt. Each round proves and drops one.
            match prove_first_confusion(&scenario, &history) {
                Ok(Some(proof)) => scenario.drop_upload(proof.upload, proof.sequence),
                Ok(None) => return Err(violation),
                Err(message) => {
                    let kind = "2: taken for another run";
                    let message = format!("{message}; {violation:?}");
                    return Err(Violation { kind, message });
                }
            }
            dropped_count += 1;
        }
    };
    catch_unwind(run).unwrap_or_else(|payload| {
        Err(Violation {
            kind: "0: panic",
            message: payload
                .downcast_ref::<String>()
                .cloned()
                .unwrap_or_default(),
        })
    })
}

fn parse_seeds(text: &str) -> Range<u64> {
    let parse_seed = |text: &str| text.parse().expect("the seeds must be SEED or START..END");
    match text.split_once("..") {
        Some((start, end)) => parse_seed(start)..parse_seed(end),
        None => parse_seed(text)..parse_seed(text) + 1,
    }
}
