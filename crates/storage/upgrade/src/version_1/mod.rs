//! The snapshot, the log entries and the rules of format version 1, and their conversion to version 2.

mod sequencer;
mod stream;
mod timeline;
mod track;

use std::collections::BTreeSet;

pub use sequencer::{Command, Sequencer};
use serde::{Deserialize, Serialize};

use crate::files::LogId;

/// The expiry time in milliseconds, and a nonce.
type ProposalId = (u64, u64);

#[derive(Deserialize)]
pub struct Proposal(ProposalId, Operation);

#[derive(Deserialize)]
enum Operation {
    Command(Command),
    RenewClusterId,
    Batch(Vec<Command>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub applied: LogId,
    pub cluster: Option<u64>,
    pub sequencer: Sequencer,
    pub clock_ms: u64,
    unexpired_ids: BTreeSet<ProposalId>,
}

impl State {
    pub fn replay_proposal(&mut self, Proposal(id, operation): Proposal) {
        let (expires_at_ms, nonce) = id;
        if expires_at_ms < self.clock_ms || !self.unexpired_ids.insert(id) {
            return;
        }
        self.cluster.get_or_insert(nonce);
        let commands = match operation {
            Operation::Command(command) => vec![command],
            Operation::Batch(commands) => commands,
            Operation::RenewClusterId => return self.cluster = Some(nonce),
        };
        commands.iter().try_for_each(|command| {
            if let Command::Tick { elapsed_ms } = *command {
                self.clock_ms += u64::from(elapsed_ms);
                self.unexpired_ids = self.unexpired_ids.split_off(&(self.clock_ms, 0));
            }
            self.sequencer.replay_command(command)
        });
    }
}
