//! Replays what release 0.3.0 applied, and compares the results with those of that release.
//!
//! If this test fails, a change to the effect of a command lacks its condition on `RuleVersion::V4`.
//! The `.zst` files never change. They have every call that changed a `Sequencer` of commit c4b66b60 in the tests
//! of the sequencer, of the manifests and of the gateway's simulation, without the largest traces.

use livetier_encoding::{decode, take_frame};
use livetier_sequencer::{Command, Outcome, Precondition, RuleVersion, Sequencer};
use livetier_timeline::{Incarnation, Record};
use serde::Deserialize;

/// One frame of the file. An outcome of `None` is a rejection.
#[derive(Deserialize)]
enum Step {
    /// Begins a trace, and names the test that made it.
    Name(String),
    /// The state before the trace's first call, or after its last.
    State(Box<Sequencer>),
    Command(Command, Option<Outcome>, Vec<Record>),
    Request(Precondition, Vec<Command>, Option<Outcome>, Vec<Record>),
    Incarnation(Incarnation, u64, bool),
    Epochs(u64),
}

/// Returns a description of the first difference.
fn replay_trace(steps: Vec<Step>) -> Result<(), String> {
    let mut steps = steps.into_iter().enumerate();
    let Some((_, Step::State(mut sequencer))) = steps.next() else {
        panic!("a trace begins with a state");
    };
    assert_eq!(sequencer.rule_version(), RuleVersion::V3);
    for (index, step) in steps {
        let mut records = Vec::new();
        let (commands, outcome, expected) = match step {
            Step::Command(command, expected_outcome, expected_records) => {
                let outcome = sequencer.apply_command(&command, &mut records);
                (vec![command], outcome, (expected_outcome, expected_records))
            }
            Step::Request(precondition, commands, expected_outcome, expected_records) => {
                let outcome = sequencer.apply_request(precondition, &commands, &mut records);
                (commands, outcome, (expected_outcome, expected_records))
            }
            Step::Incarnation(id, previous_cluster, is_forced) => {
                sequencer.begin_incarnation(id, previous_cluster, is_forced);
                continue;
            }
            Step::Epochs(seed) => {
                sequencer.renew_epochs(seed);
                continue;
            }
            Step::State(expected) => return compare_states(&sequencer, &expected),
            Step::Name(_) => unreachable!("a name ends the previous trace"),
        };
        if (outcome.as_ref().ok(), &records) != (expected.0.as_ref(), &expected.1) {
            let [commands, actual, expected] = [
                format!("{commands:?}"),
                format!("{:?}", (outcome, records)),
                format!("{expected:?}"),
            ];
            return Err(format!(
                "step {index}: {commands:.600}\n  gave {actual:.900}\n  expected {expected:.900}"
            ));
        }
    }
    panic!("a trace ends with a state");
}

/// A field that is new must keep its default, because another origin may have its snapshot from the old release.
fn compare_states(actual: &Sequencer, expected: &Sequencer) -> Result<(), String> {
    if actual == expected {
        return Ok(());
    }
    let [actual, expected] = [actual, expected].map(|state| format!("{state:#?}"));
    let difference =
        (actual.lines().zip(expected.lines())).find(|(actual, expected)| actual != expected);
    Err(format!("the final state differs: {difference:?}"))
}

fn replay_file(compressed: &[u8]) {
    let file = zstd::decode_all(compressed).unwrap();
    let (mut input, mut traces) = (&file[..], Vec::<(String, Vec<Step>)>::new());
    while let Some(frame) = take_frame(&mut input) {
        match decode(frame).expect("a stored command, record or state must stay readable") {
            Step::Name(name) => traces.push((name, Vec::new())),
            step => traces.last_mut().unwrap().1.push(step),
        }
    }
    assert!(input.is_empty() && !traces.is_empty());
    let describe_failure = |(name, steps)| Some(format!("{name}: {}", replay_trace(steps).err()?));
    let failures = Vec::from_iter(traces.into_iter().filter_map(describe_failure));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn media_and_events_of_release_0_3_0_keep_their_records_and_their_state() {
    replay_file(include_bytes!("media.zst"));
}

#[test]
fn subtitles_of_release_0_3_0_keep_their_records_and_their_state() {
    replay_file(include_bytes!("text.zst"));
}
