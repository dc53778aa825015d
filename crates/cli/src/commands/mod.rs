//! One module per command.

mod archive;
mod audit;
mod bridge;
mod check;
mod drain;
mod fleet;
mod init;
mod node;
mod playback_token;
mod publish;
mod recover;
mod replace_origin;
mod scenario;
mod status;
mod steer;
mod stream;
mod tap;
mod token;
mod up;

use anyhow::Result;

/// The result of a command that ran to its end. An `Err` is a usage or set-up error: status 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Exit status 0.
    Success,
    /// Exit status 1: a broken promise or a missed gate.
    Failure,
    /// Exit status 3: the test machine fell behind, so the run proves no time limit.
    Void,
}

#[derive(clap::Subcommand)]
pub enum Command {
    Up(up::Arguments),
    Init(init::Arguments),
    Token(token::Arguments),
    PlaybackToken(playback_token::Arguments),
    Node(node::Arguments),
    Publish(publish::Arguments),
    Bridge(bridge::Arguments),
    Fleet(fleet::Arguments),
    Check(check::Arguments),
    Scenario(scenario::Arguments),
    Tap(tap::Arguments),
    Audit(audit::Arguments),
    Status(status::Arguments),
    Stream(stream::Arguments),
    Archive(archive::Arguments),
    Steer(steer::Arguments),
    Drain(drain::Arguments),
    ReplaceOrigin(replace_origin::Arguments),
    Recover(recover::Arguments),
}

impl Command {
    pub fn run(self) -> Result<Outcome> {
        livetier_node::initialize_process(matches!(self, Self::Node(_)))?;
        match self {
            Self::Up(arguments) => block_on(up::run(arguments)),
            Self::Init(arguments) => init::run(arguments),
            Self::Token(arguments) => token::run(arguments),
            Self::PlaybackToken(arguments) => playback_token::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            Self::Publish(arguments) => block_on(publish::run(arguments)),
            Self::Bridge(arguments) => block_on(bridge::run(arguments)),
            Self::Fleet(arguments) => block_on(fleet::run(arguments)),
            Self::Check(arguments) => check::run(arguments),
            Self::Scenario(arguments) => block_on(scenario::run(arguments)),
            Self::Tap(arguments) => block_on(tap::run(arguments)),
            Self::Audit(arguments) => block_on(audit::run(arguments)),
            Self::Status(arguments) => block_on(status::run(arguments)),
            Self::Stream(arguments) => block_on(stream::run(arguments)),
            Self::Archive(arguments) => block_on(archive::run(arguments)),
            Self::Steer(arguments) => block_on(steer::run(arguments)),
            Self::Drain(arguments) => block_on(drain::run(arguments)),
            Self::ReplaceOrigin(arguments) => block_on(replace_origin::run(arguments)),
            Self::Recover(arguments) => block_on(recover::run(arguments)),
        }
    }
}

impl Outcome {
    pub fn from_success(is_success: bool) -> Self {
        if is_success {
            Self::Success
        } else {
            Self::Failure
        }
    }
}

fn block_on(command: impl Future<Output = Result<Outcome>>) -> Result<Outcome> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(command);
    runtime.shutdown_background();
    outcome
}
