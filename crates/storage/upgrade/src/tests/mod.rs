//! Replays random commands whose effect each old release has recorded: see `generate_*.rs`.

use bytes::Bytes;

use crate::{OldState, compute_checksum, version_1};

#[test]
fn every_command_has_the_effect_that_it_had_in_release_0_1_0() {
    let steps: Vec<(version_1::Command, bool, u8)> =
        postcard::from_bytes(include_bytes!("version_1.bin")).unwrap();
    assert!(steps.len() >= 5000);
    let mut sequencer = version_1::Sequencer::default();
    for (index, (command, is_accepted, state_hash)) in steps.into_iter().enumerate() {
        let result = sequencer.replay_command(&command);
        let checksum = compute_checksum(&postcard::to_vec(&sequencer).unwrap());
        assert_eq!(
            (result.is_some(), checksum[0]),
            (is_accepted, state_hash),
            "step {index}: {command:?}"
        );
    }
}

#[test]
fn every_entry_has_the_effect_that_it_had_in_release_0_2_0() {
    let steps: Vec<(u64, Bytes, u8)> =
        postcard::from_bytes(include_bytes!("version_2.bin")).unwrap();
    assert!(steps.len() >= 5000);
    let mut state = OldState::default();
    for (index, (term, payload, state_hash)) in (1..).zip(steps) {
        state.replay_entry(term, index, &payload).unwrap();
        let snapshot = state.encode();
        assert_eq!(compute_checksum(&snapshot)[0], state_hash, "entry {index}");
        if index % 100 == 0 {
            state = OldState::decode(&snapshot).unwrap();
        }
    }
}
