//! `livetier fleet`.

use std::io::{IsTerminal, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use livetier_checker::gates::Metric;
use livetier_checker::{Evidence, Report};
use livetier_fleet::{Endpoint, FleetConfig, Group, HttpVersion, Progress, run_fleet};
use livetier_history::{History, Merge};
use tokio_util::sync::CancellationToken;

use super::Outcome;
use crate::output::{print_json, print_line};

/// The default ramp brings this many viewers a second.
const DEFAULT_ARRIVALS_PER_S: f64 = 500.0;
const SETUP_TIMEOUT_S: f64 = 5.0;
/// Without a terminal, progress is logged at this interval.
const LOG_INTERVAL_S: u64 = 5;

/// Play an LL-HLS stream with simulated viewers, and verify every response
#[derive(clap::Args)]
pub struct Arguments {
    /// Multivariant or media playlists. Viewers are split evenly, and fail over between URLs with the same path
    #[arg(value_name = "URL", required_unless_present = "audience")]
    urls: Vec<String>,
    /// Concurrent viewers, over all shards
    #[arg(
        long,
        value_name = "N",
        default_value_t = 10,
        conflicts_with = "audience"
    )]
    viewers: u64,
    /// The length of the run, ramp included [default: 60]
    #[arg(long, value_name = "SECONDS")]
    duration: Option<f64>,
    /// The mix of players
    #[arg(long, value_enum, default_value_t = Workload::Steady, conflicts_with = "audience")]
    workload: Workload,
    /// The period over which viewers arrive. Rates and lag cover the time after it
    /// [default: 500 viewers a second, within a third of the run]
    #[arg(long, value_name = "SECONDS", conflicts_with = "audience")]
    ramp: Option<f64>,
    /// Players that share one HTTP/2 connection
    #[arg(
        long,
        value_name = "N",
        default_value_t = 1,
        conflicts_with = "audience"
    )]
    players_per_connection: u32,
    /// Use HTTP/1.1, also for https URLs
    #[arg(long, conflicts_with_all = ["audience", "http2", "players_per_connection"])]
    http1: bool,
    /// Use HTTP/2, also for http URLs
    #[arg(long, conflicts_with = "audience")]
    http2: bool,
    /// Set a key of the audience group in TOML, such as steering=true or rewind_share=0.2; see docs/fleet.md
    #[arg(long = "set", value_name = "KEY=VALUE", conflicts_with = "audience")]
    settings: Vec<String>,
    /// A TOML or JSON file with endpoints and audience groups; see docs/fleet.md
    #[arg(long, value_name = "FILE")]
    audience: Option<PathBuf>,
    /// A PEM file of certificates to trust instead of the system's
    #[arg(long, value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// Threads [default: one per 250 viewers, up to the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
    /// Play only shard I of N, counting from 0
    #[arg(long, value_name = "I/N", value_parser = parse_shard)]
    shard: Option<(u32, u32)>,
    /// Start at this time, in seconds since the Unix epoch
    #[arg(long, value_name = "UNIX_TIME")]
    start_at: Option<f64>,
    /// A local address to connect from. Repeat it for more connections than one address has ports
    #[arg(long = "source-address", value_name = "IP")]
    source_addresses: Vec<IpAddr>,
    /// Seeds every random choice [default: 0]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Where to write the history, for `livetier check`
    #[arg(long, value_name = "DIRECTORY")]
    output_dir: Option<PathBuf>,
    /// Let only the promises P1a to P5b decide the exit status
    #[arg(long)]
    promises_only: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Workload {
    /// Low-latency players that use preload hints
    #[value(alias = "thin")]
    Steady,
    /// Mixed players and links, with rewind, churn, tokens and CMCD
    Match,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let config = arguments.build_config()?;
    if let Some(directory) = &arguments.output_dir {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let stop_token = CancellationToken::new();
    livetier_node::watch_termination_signals(stop_token.clone())?;
    let history = tokio::task::spawn_blocking(move || {
        run_fleet(&config, || stop_token.is_cancelled(), print_progress)
    })
    .await??;
    if let Some(directory) = &arguments.output_dir {
        history.write_to_directory(directory)?;
    }
    let report = arguments.judge_history(history);
    match arguments.json {
        true => print_json(&report)?,
        false => print_line(&report)?,
    }
    Ok(report.verdict.into())
}

impl Arguments {
    fn build_config(&self) -> Result<FleetConfig> {
        let mut config = match &self.audience {
            Some(path) => read_audience(path).with_context(|| path.display().to_string())?,
            None => FleetConfig::default(),
        };
        config.setup_timeout_s.get_or_insert(SETUP_TIMEOUT_S);
        config.duration_s = self.duration.unwrap_or(config.duration_s);
        if self.audience.is_none() {
            let group = self.build_group(config.duration_s)?;
            config.warm_up_s = (group.start_s + group.ramp_s).min(config.duration_s);
            config.groups.push(group);
        }
        config
            .endpoints
            .extend(self.urls.iter().map(|url| Endpoint {
                url: url.clone(),
                ..Endpoint::default()
            }));
        config.source_addresses.extend(&self.source_addresses);
        config.ca_certificate = self.ca_certificate.clone().or(config.ca_certificate);
        config.threads = self.threads.unwrap_or(config.threads);
        config.start_at = self.start_at.or(config.start_at);
        config.seed = self.seed.unwrap_or(config.seed);
        (config.shard_index, config.shard_count) = self
            .shard
            .unwrap_or((config.shard_index, config.shard_count));
        Ok(config)
    }

    fn build_group(&self, duration_s: f64) -> Result<Group> {
        let default_ramp_s = (self.viewers as f64 / DEFAULT_ARRIVALS_PER_S)
            .max(1.0)
            .min(duration_s / 3.0);
        let group = Group {
            viewers: self.viewers,
            ramp_s: self.ramp.unwrap_or(default_ramp_s),
            players_per_connection: self.players_per_connection,
            http: match (self.http1, self.http2 || self.players_per_connection > 1) {
                (true, _) => HttpVersion::Http1,
                (false, true) => HttpVersion::Http2,
                (false, false) => HttpVersion::Auto,
            },
            ..match self.workload {
                Workload::Steady => Group::default(),
                Workload::Match => Group::create_match(),
            }
        };
        let mut table = toml::Table::try_from(group)?;
        for setting in &self.settings {
            table.extend(
                setting
                    .parse::<toml::Table>()
                    .with_context(|| format!("invalid --set {setting}"))?,
            );
        }
        table.try_into().context("invalid --set")
    }

    /// Judges this process's viewers alone. No overload is scheduled, so no refusal is excused.
    fn judge_history(&self, mut history: History) -> Report {
        for worker in &mut history.workers {
            (worker.shard_index, worker.shard_count) = (0, 1);
        }
        for cohort in history.cohorts.values_mut() {
            cohort
                .join_us
                .merge_from(std::mem::take(&mut cohort.refused_join_us));
        }
        let mut evidence = Evidence {
            history,
            ..Evidence::default()
        };
        evidence.run.name = "fleet".into();
        evidence.run.promises_only = self.promises_only;
        evidence
            .run
            .gates
            .limits
            .insert(Metric::RefusedViewers, 0.0);
        Report {
            charts: Vec::new(),
            ..Report::from_evidence(&evidence)
        }
    }
}

fn read_audience(path: &Path) -> Result<FleetConfig> {
    let text = livetier_node::read_text_file(path)?;
    Ok(match text.trim_start().starts_with('{') {
        true => serde_json::from_str(&text)?,
        false => toml::from_str(&text)?,
    })
}

fn parse_shard(text: &str) -> Result<(u32, u32)> {
    let shard = text
        .split_once('/')
        .and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)));
    shard
        .filter(|(index, count)| index < count)
        .context("expected I/N with I from 0 to N - 1")
}

fn print_progress(progress: &Progress) {
    let mut stderr = std::io::stderr();
    if stderr.is_terminal() || progress.elapsed_s.is_multiple_of(LOG_INTERVAL_S) {
        // A closed standard error must not end the run.
        let _ = writeln!(stderr, "{progress}");
    }
}
