//! `livetier check`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use livetier_checker::{Evidence, Report, report::Status};

use super::Outcome;
use crate::output::{print_json, print_line};

/// Check a saved or merged run against every promise and gate
#[derive(clap::Args)]
pub struct Arguments {
    /// Holds, at any depth, the output of `publish`, `fleet`, `tap` and `audit`
    directory: PathBuf,
    /// The file with the nodes, faults and gates [default: DIRECTORY/run.toml]
    #[arg(long, value_name = "FILE")]
    run: Option<PathBuf>,
    /// The largest difference between the clocks of two machines; overrides the run file
    #[arg(long, value_name = "MILLISECONDS")]
    clock_error_ms: Option<u16>,
    /// Where to write report.json and report.html [default: DIRECTORY]
    #[arg(long, value_name = "DIRECTORY")]
    output_dir: Option<PathBuf>,
    /// Let only the promises P1a to P5b decide the exit status
    #[arg(long)]
    promises_only: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<Outcome> {
    let mut evidence = Evidence::read_directory(&arguments.directory, arguments.run.as_deref())?;
    evidence.run.promises_only |= arguments.promises_only;
    if let Some(milliseconds) = arguments.clock_error_ms {
        evidence.run.clock_error_ms = milliseconds.into();
    }
    let output_directory = arguments.output_dir.unwrap_or(arguments.directory);
    report_verdict(&evidence, &output_directory, arguments.json)
}

/// Judges `evidence`, writes the report in `directory` and prints it.
pub fn report_verdict(evidence: &Evidence, directory: &Path, is_json: bool) -> Result<Outcome> {
    let report = Report::from_evidence(evidence);
    report.write_files(directory)?;
    if is_json {
        print_json(&report)?;
    } else {
        print_line(format_args!(
            "{report} ({})",
            directory.join("report.html").display()
        ))?;
    }
    Ok(report.verdict.into())
}

impl From<Status> for Outcome {
    fn from(verdict: Status) -> Self {
        match verdict {
            Status::Passed => Self::Success,
            Status::Void => Self::Void,
            Status::Failed | Status::NotChecked => Self::Failure,
        }
    }
}
