//! The `livetier` program.

// These macros panic if the write fails.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod commands;
mod location;
mod output;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::{Command, Outcome};

/// Low-latency live video delivery: replicated origins, shields and edges.
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit status: 0 for success, 1 for a broken promise or a missed gate, 2 for a usage or set-up error, 3 for a void run."
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let result = Arguments::parse().command.run();
    livetier_node::flush_logs();
    match result {
        Ok(Outcome::Success) => ExitCode::SUCCESS,
        Ok(Outcome::Failure) => ExitCode::from(1),
        Ok(Outcome::Void) => ExitCode::from(3),
        Err(error) => {
            output::print_message(format_args!("error: {error:#}"));
            ExitCode::from(2)
        }
    }
}
