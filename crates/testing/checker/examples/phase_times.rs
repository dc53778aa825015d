//! Prints when half, 90% and all of a run's machines finished each phase, and which were last.
//!
//! The directory holds `run.toml`, and one subdirectory for each machine's output.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use livetier_checker::{
    Evidence,
    observation::{PartId, Priority, TransferOutcome},
    run::Role,
};
use livetier_history::{Cohort, Histogram, History};

/// The time that each machine took for one phase, in ascending order.
type Durations<'a> = Vec<(u64, &'a str)>;
type SelectHistogram = fn(&Cohort) -> &Histogram;

const VIEWER_PHASES: [(&str, SelectHistogram); 4] = [
    ("A part reaches a viewer", |cohort| &cohort.lag_us),
    ("Join", |cohort| &cohort.join_us),
    ("Resume", |cohort| &cohort.resume_after_error_us),
    ("Seek", |cohort| &cohort.seek_us),
];

fn main() -> Result<()> {
    let directory = std::env::args_os().nth(1);
    let directory = directory.context("usage: phase_times DIRECTORY")?;
    let evidence = Evidence::read_directory(directory.as_ref(), None)?;
    println!("| Phase, ms | Half | 90% | Last | The last machines |\n|---|---|---|---|---|");
    for stream in list_streams(&evidence) {
        print_acknowledgements(&evidence, stream);
        for role in [Role::Shield, Role::Edge] {
            print_arrivals(&evidence, stream, role);
        }
    }
    print_viewer_phases(directory.as_ref())
}

fn list_streams(evidence: &Evidence) -> Vec<&str> {
    let tracks = evidence.publication.tracks.keys();
    let mut streams: Vec<_> = tracks.map(|id| id.stream.as_str()).collect();
    streams.dedup();
    streams
}

/// Returns the scheduled send and the acknowledgement of each live part of `stream`.
fn list_part_times(evidence: &Evidence, stream: &str) -> BTreeMap<PartId, (u64, u64)> {
    let tracks = evidence.publication.tracks.iter();
    tracks
        .filter(|(id, _)| id.stream == stream)
        .flat_map(|(_, track)| track.parts.iter().map(move |part| (track, part)))
        .filter(|(_, part)| !part.is_prefill)
        .filter_map(|(track, part)| {
            Some((part.to_part_id(track)?, (part.scheduled_us, part.ack_us?)))
        })
        .collect()
}

fn print_acknowledgements(evidence: &Evidence, stream: &str) {
    let mut delays = Histogram::default();
    for (scheduled_us, ack_us) in list_part_times(evidence, stream).into_values() {
        delays.record(ack_us.saturating_sub(scheduled_us));
    }
    println!(
        "| {stream}: acknowledged, p50 (p99) | {} | | | |",
        format_quantiles(&delays)
    );
}

/// A part arrives when its first live transfer has left the server, plus the difference of the
/// two nodes' delays from the origins.
fn print_arrivals(evidence: &Evidence, stream: &str, role: Role) {
    let part_times = list_part_times(evidence, stream);
    let nodes = evidence.run.nodes.iter();
    let nodes: BTreeMap<_, _> = nodes.map(|node| (node.name.as_str(), node)).collect();
    let mut arrivals: BTreeMap<&PartId, BTreeMap<&str, u64>> = BTreeMap::new();
    for transfer in &evidence.transfers {
        let (client, server) = (nodes[&*transfer.client], nodes[&*transfer.server]);
        let is_live_delivery = transfer.priority == Priority::Live
            && transfer.status == Some(200)
            && transfer.outcome == TransferOutcome::Complete;
        if let Some((scheduled_us, _)) = part_times.get(&transfer.part)
            && is_live_delivery
            && client.role == role
        {
            let path_us = (client.origin_delay_ms - server.origin_delay_ms).abs() * 1e3;
            let delay_us = (transfer.end_us + path_us as u64).saturating_sub(*scheduled_us);
            let delays = arrivals.entry(&transfer.part).or_default();
            let earliest_us = delays.entry(&client.name).or_insert(delay_us);
            *earliest_us = delay_us.min(*earliest_us);
        }
    }
    let mut milestones = <[Histogram; 3]>::default();
    let mut last_counts: BTreeMap<&str, u64> = BTreeMap::new();
    for delays in arrivals.into_values() {
        let durations = sort_durations(delays.into_iter().map(|(name, delay)| (delay, name)));
        for (histogram, delay_us) in milestones.iter_mut().zip(get_milestones(&durations)) {
            histogram.record(delay_us);
        }
        *last_counts
            .entry(durations[durations.len() - 1].1)
            .or_default() += 1;
    }
    let last_counts = sort_durations(last_counts.into_iter().map(|(name, count)| (count, name)));
    let [half, most, last] = milestones.each_ref().map(format_quantiles);
    println!(
        "| {stream}: at the {}s, p50 (p99) of parts | {half} | {most} | {last} | {} |",
        role.as_str(),
        format_last_machines(&last_counts, 1)
    );
}

/// A fleet machine has finished a phase when 99% of its viewers have.
fn print_viewer_phases(directory: &Path) -> Result<()> {
    let mut machines = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.path().is_dir() {
            let cohort = History::read_directory(&entry.path())?.merge_cohorts(|_| true);
            machines.push((entry.file_name().display().to_string(), cohort));
        }
    }
    for (phase, select_histogram) in VIEWER_PHASES {
        let histograms = machines
            .iter()
            .map(|(name, cohort)| (select_histogram(cohort), name.as_str()))
            .filter(|(histogram, _)| histogram.get_count() > 0);
        let durations =
            sort_durations(histograms.map(|(values, name)| (values.get_quantile(0.99), name)));
        if !durations.is_empty() {
            let [half, most, last] = get_milestones(&durations).map(|time_us| time_us / 1000);
            println!(
                "| {phase}, p99 of each fleet machine | {half} | {most} | {last} | {} |",
                format_last_machines(&durations, 1000)
            );
        }
    }
    Ok(())
}

fn sort_durations<'a>(durations: impl Iterator<Item = (u64, &'a str)>) -> Durations<'a> {
    let mut durations: Vec<_> = durations.collect();
    durations.sort_unstable();
    durations
}

/// Returns the times at which half, 90% and all of the machines had finished.
fn get_milestones(durations: &Durations) -> [u64; 3] {
    [50, 90, 100].map(|percent| durations[(durations.len() * percent).div_ceil(100) - 1].0)
}

fn format_quantiles(times_us: &Histogram) -> String {
    let [median, tail] = [0.5, 0.99].map(|quantile| times_us.get_quantile(quantile) / 1000);
    format!("{median} ({tail})")
}

fn format_last_machines(durations: &Durations, divisor: u64) -> String {
    let last = durations.iter().rev().take(4);
    let last = last.map(|(value, name)| format!("{name} {}", value / divisor));
    last.collect::<Vec<_>>().join(", ")
}
