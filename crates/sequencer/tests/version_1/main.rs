//! Replays random commands whose effect release 0.1.0 has recorded: see `generate.rs`.

use livetier_sequencer::version_1::{Command, Sequencer};
use livetier_timeline::Checksum;

#[test]
fn every_command_has_the_effect_that_it_had_in_the_old_release() {
    let steps: Vec<(Command, bool, u8)> =
        postcard::from_bytes(include_bytes!("steps.bin")).unwrap();
    assert!(steps.len() >= 5000);
    let mut sequencer = Sequencer::default();
    for (index, (command, is_accepted, state_hash)) in steps.into_iter().enumerate() {
        let result = sequencer.replay_command(&command);
        let checksum = Checksum::compute(&postcard::to_vec(&sequencer).unwrap());
        assert_eq!(
            (result.is_some(), checksum.0[0]),
            (is_accepted, state_hash),
            "step {index}: {command:?}"
        );
    }
}
