//! Schedules in which viewers play from the real edge logic: freshness, order and admission.

use crate::{
    check_drawn_schedules,
    checker::Rule,
    is_detected,
    schedule::{Audience, Schedule},
    world::{Defect, World},
};

#[test]
fn single_fault_leaves_every_playlist_fresh() {
    check_drawn_schedules(30_000..30_600, |seed| {
        draw_schedule(seed, 1, Audience::Steady)
    });
}

#[test]
fn overlapping_faults_yield_no_stale_playlist_and_no_step_back() {
    check_drawn_schedules(40_000..40_400, |seed| {
        draw_schedule(seed, 5, Audience::Steady)
    });
}

#[test]
fn surge_is_shed_without_harm_to_admitted_viewers() {
    check_drawn_schedules(50_000..50_100, |seed| {
        draw_schedule(seed, seed as usize % 2, Audience::Surge)
    });
}

#[test]
fn seed_replays_the_same_playback() {
    let run_seed = |seed| World::new(draw_schedule(seed, 5, Audience::Surge), None).run_to_end();
    assert_eq!(run_seed(7), run_seed(7));
}

#[test]
fn injected_edge_defects_are_detected() {
    for (defect, audience, expected_rule) in [
        (
            Defect::ForgedConfirmations,
            Audience::Steady,
            Rule::ServedPlaylistIsFresh,
        ),
        (
            Defect::ForgedConfirmations,
            Audience::Steady,
            Rule::NoStepBack,
        ),
        (
            Defect::ForgedConfirmations,
            Audience::Steady,
            Rule::RequestIsAnswered,
        ),
        (
            Defect::DroppedHedges,
            Audience::Steady,
            Rule::WaitingViewerIsFresh,
        ),
        (
            Defect::HiddenLoad,
            Audience::Surge,
            Rule::EdgeAdmitsItsCapacity,
        ),
    ] {
        let draw = |seed| draw_schedule(seed, seed as usize % 2, audience);
        assert!(
            is_detected(defect, expected_rule, draw),
            "{defect:?} does not break {expected_rule:?}"
        );
    }
}

fn draw_schedule(seed: u64, fault_count: usize, audience: Audience) -> Schedule {
    Schedule {
        audience,
        ..Schedule::draw(seed, fault_count)
    }
}
