//! The cluster clock of an origin that has just started.

use livetier_sequencer::{
    Command, Sequencer,
    sources::{LocalTime, OriginClock, SourceCommand},
};

use crate::{encoder::SECOND, fixture::ORIGIN_US};

const HOUR_US: i64 = 3600 * SECOND;

/// An origin's clock, and the error of its wall clock.
type Origin = (OriginClock, i64);

/// Polls `origins`, of which the first leads, during `times_s`. Returns each one's error at the end.
fn run_origins(
    sequencer: &mut Sequencer,
    origins: &mut [Origin],
    times_s: std::ops::Range<i64>,
) -> Vec<Option<i64>> {
    let mut errors_us = Vec::new();
    for time_us in (times_s.start * SECOND..times_s.end * SECOND).step_by(50_000) {
        errors_us.clear();
        for (index, (clock, wall_error_us)) in origins.iter_mut().enumerate() {
            let time = LocalTime {
                monotonic_us: time_us,
                wall_us: ORIGIN_US + time_us + *wall_error_us,
            };
            if let Some(command) = clock.poll_command(sequencer, time, index == 0) {
                apply_command(sequencer, command);
            }
            let now_us = clock.read_time_us(sequencer, time);
            errors_us.push(now_us.map(|now_us| now_us - ORIGIN_US - time_us));
        }
    }
    errors_us
}

fn apply_command(sequencer: &mut Sequencer, command: SourceCommand) {
    let command = Command::Source(Box::new(command));
    sequencer.apply_command(&command, &mut Vec::new()).unwrap();
}

#[test]
fn wrong_wall_clock_of_a_restarted_origin_moves_no_clock() {
    for index in [0, 1] {
        let (mut sequencer, mut origins) = (Sequencer::default(), [Origin::default(); 2]);
        run_origins(&mut sequencer, &mut origins, 0..3);
        origins[index] = (OriginClock::default(), HOUR_US);
        let errors_us = run_origins(&mut sequencer, &mut origins, 3..8);
        assert!(
            errors_us
                .iter()
                .all(|error_us| matches!(error_us, Some(-100_000..=0)))
        );
    }
}

#[test]
fn wall_clock_measures_only_the_downtime_of_all_origins() {
    let (mut sequencer, mut origins) = (Sequencer::default(), [Origin::default(); 2]);
    run_origins(&mut sequencer, &mut origins, 0..3);
    origins[0].1 = HOUR_US;
    run_origins(&mut sequencer, &mut origins, 3..4);
    origins = [(OriginClock::default(), HOUR_US), Origin::default()];
    assert_eq!(run_origins(&mut sequencer, &mut origins, 60..61), [None; 2]);
    assert_eq!(
        run_origins(&mut sequencer, &mut origins, 61..64),
        [Some(0); 2]
    );
}

#[test]
fn replayed_entries_set_no_clock() {
    let (mut sequencer, mut clock) = (Sequencer::default(), OriginClock::default());
    for index in 0..100 {
        let command = SourceCommand::AdvanceClock {
            now_us: ORIGIN_US + index * 400_000,
            wall_us: None,
        };
        apply_command(&mut sequencer, command);
        let time = LocalTime {
            monotonic_us: index * 10_000,
            wall_us: ORIGIN_US + HOUR_US,
        };
        assert_eq!(clock.read_time_us(&sequencer, time), None);
    }
}

#[test]
fn follower_with_a_right_wall_clock_does_not_trail_by_the_commit_latency() {
    let (mut sequencer, mut clock) = (Sequencer::default(), OriginClock::default());
    let create_time = |time_us| LocalTime {
        monotonic_us: time_us,
        wall_us: ORIGIN_US + time_us,
    };
    assert_eq!(clock.read_time_us(&sequencer, create_time(0)), None);
    let command = SourceCommand::AdvanceClock {
        now_us: ORIGIN_US,
        wall_us: Some(ORIGIN_US),
    };
    apply_command(&mut sequencer, command);
    let now_us = clock.read_time_us(&sequencer, create_time(60_000));
    assert_eq!(now_us, Some(ORIGIN_US + 60_000));
}
