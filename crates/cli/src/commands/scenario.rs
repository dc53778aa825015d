//! `livetier scenario`.

use std::{num::NonZeroUsize, path::PathBuf};

use anyhow::{Result, anyhow, ensure};
use clap::value_parser;
use livetier_checker::document::{Document, KeyError};
use livetier_harness::{RunOptions, enter_private_network, run_scenario, scenario::Scenario};
use tokio_util::sync::CancellationToken;

use super::{Outcome, check::report_verdict};
use crate::output::print_line;

/// Run a cluster, a publisher, players and faults from one file, and check the result
#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario, in TOML
    file: PathBuf,
    /// Receives report.html, report.json, the evidence and the logs [default: runs/NAME]
    #[arg(long, value_name = "DIRECTORY")]
    output_dir: Option<PathBuf>,
    /// Holds the nodes' data during the run [default: the output directory]
    #[arg(long, value_name = "DIRECTORY")]
    state_dir: Option<PathBuf>,
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u32>,
    /// Scale the audience groups to this total
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    viewers: Option<u32>,
    /// Replace the scenario's duration. Later faults are left out
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    duration: Option<u32>,
    /// Reduce the load to the scenario's [light] limits. Implies --promises-only
    #[arg(long)]
    light: bool,
    /// Let only the promises P1a to P5b decide the exit status
    #[arg(long)]
    promises_only: bool,
    /// Divide these CPUs, such as 0-3,8, between the edges, with one thread for each
    #[arg(long, value_name = "LIST", value_parser = parse_cpu_list)]
    edge_cpus: Option<CpuList>,
    /// Run the fleet on these CPUs, with one thread for each
    #[arg(long, value_name = "LIST", value_parser = parse_cpu_list)]
    fleet_cpus: Option<CpuList>,
    /// Run the nodes from another build of livetier
    #[arg(long, value_name = "FILE")]
    node_program: Option<PathBuf>,
    /// Check the file and print its faults, without running it
    #[arg(long, conflicts_with = "json")]
    dry_run: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// An alias, so that clap parses one value into the whole list.
type CpuList = Vec<usize>;

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let scenario = load_scenario(&arguments)?;
    if arguments.dry_run {
        print_line(scenario.describe_schedule())?;
        return Ok(Outcome::Success);
    }
    if let Some(packets) = &scenario.topology.packets {
        enter_private_network(packets)?;
    }
    let program = std::env::current_exe()?;
    let default_directory =
        || PathBuf::from("runs").join(arguments.file.file_stem().unwrap_or_default());
    let output_directory = arguments.output_dir.unwrap_or_else(default_directory);
    let options = RunOptions {
        node_program: arguments.node_program.unwrap_or_else(|| program.clone()),
        program,
        state_directory: arguments
            .state_dir
            .unwrap_or_else(|| output_directory.clone()),
        output_directory,
        edge_cpus: arguments.edge_cpus.unwrap_or_default(),
        fleet_cpus: arguments.fleet_cpus.unwrap_or_default(),
        promises_only: arguments.promises_only || arguments.light,
    };
    let interrupt = CancellationToken::new();
    livetier_node::watch_termination_signals(interrupt.clone())?;
    let evidence = run_scenario(&scenario, &options, interrupt).await?;
    report_verdict(&evidence, &options.output_directory, arguments.json)
}

fn load_scenario(arguments: &Arguments) -> Result<Scenario> {
    let mut scenario = Scenario::load(&arguments.file)?;
    if scenario.name.is_empty() {
        scenario.name = arguments
            .file
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy()
            .into();
    }
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    if let Some(duration_s) = arguments.duration {
        scenario.set_duration(duration_s.into());
        scenario.light.duration_s = duration_s.into();
    }
    if arguments.light {
        scenario.reduce_load();
    }
    if let Some(viewer_count) = arguments.viewers {
        scenario.set_viewer_count(viewer_count);
    }
    scenario.validate().map_err(|KeyError { key, message }| {
        anyhow!(
            "{} with the overrides on the command line, key `{key}`: {message}",
            arguments.file.display()
        )
    })?;
    if let Some(cpus) = &arguments.edge_cpus {
        let edge_count: usize = scenario
            .topology
            .regions
            .iter()
            .map(|region| region.edges)
            .sum();
        scenario.topology.edge_threads =
            NonZeroUsize::new(cpus.len() / edge_count).unwrap_or(NonZeroUsize::MIN);
    }
    Ok(scenario)
}

fn parse_cpu_list(text: &str) -> Result<CpuList> {
    let mut cpus = Vec::new();
    for item in text.split(',') {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let range = first.trim().parse::<u16>()?..=last.trim().parse()?;
        ensure!(!range.is_empty(), "the range {item} is reversed");
        cpus.extend(range.map(usize::from));
    }
    for cpu in &cpus {
        let path = PathBuf::from(format!("/sys/devices/system/cpu/cpu{cpu}"));
        ensure!(path.exists(), "this machine has no CPU {cpu}");
    }
    Ok(cpus)
}
