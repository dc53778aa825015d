//! The metrics of the processes' CPU time, memory, descriptors and disk space.

use std::collections::BTreeMap;

use livetier_history::Merge;
use serde::Serialize;

use super::{Candidates, compute_percent, find_measured_period};
use crate::{
    gates::Metric,
    observation::ResourceSample,
    predicates::Context,
    run::Role,
    time::{Interval, SECOND},
};

pub const MEBIBYTE: f64 = 1024.0 * 1024.0;
/// Growth is measured only over at least this much time with a full window.
const MIN_GROWTH_PERIOD_US: u64 = 60 * SECOND;

/// What one process used.
#[derive(Clone, Debug, Serialize)]
pub struct ProcessUsage {
    pub name: String,
    /// `None` for the fleet, the publisher and the harness.
    pub role: Option<Role>,
    /// CPU time per second after the warm-up, kernel time included.
    pub cpu_cores: f64,
    pub peak_memory_mib: f64,
    pub peak_descriptors: u64,
    pub peak_disk_mib: f64,
}

/// Summarizes the resource samples of each process, in the order of the topology.
pub fn measure_usage(context: &Context) -> Vec<ProcessUsage> {
    let period = find_measured_period(context);
    let summarize = |(name, samples): (&str, Vec<&ResourceSample>)| {
        let find_peak =
            |read: fn(&&ResourceSample) -> u64| samples.iter().map(read).max().unwrap_or(0);
        let is_measured =
            |sample: &&&ResourceSample| (period.start_us..=period.end_us).contains(&sample.time_us);
        let ends = samples
            .iter()
            .find(is_measured)
            .zip(samples.iter().rfind(is_measured));
        ProcessUsage {
            name: name.to_owned(),
            role: context.find_node(name).map(|node| node.role),
            cpu_cores: ends.map_or(0.0, |(first, last)| compute_cpu_cores(first, last)),
            peak_memory_mib: find_peak(|sample| sample.resident_bytes) as f64 / MEBIBYTE,
            peak_descriptors: find_peak(|sample| sample.descriptor_count),
            peak_disk_mib: find_peak(|sample| sample.disk_bytes) as f64 / MEBIBYTE,
        }
    };
    let mut usage: Vec<_> = group_samples(context).into_iter().map(summarize).collect();
    usage.sort_by_key(|process| (process.role.is_none(), process.role, process.name.len()));
    usage
}

/// Returns the resource samples of each process.
pub fn group_samples<'a>(context: &Context<'a>) -> BTreeMap<&'a str, Vec<&'a ResourceSample>> {
    let mut samples: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for sample in &context.evidence.resources {
        samples
            .entry(sample.name.as_str())
            .or_default()
            .push(sample);
    }
    samples
}

/// Returns the CPU time per second between two samples.
pub fn compute_cpu_cores(first: &ResourceSample, last: &ResourceSample) -> f64 {
    last.cpu_us.saturating_sub(first.cpu_us) as f64
        / last.time_us.saturating_sub(first.time_us).max(1) as f64
}

/// Returns the share of the time between two samples that the hypervisor withheld.
pub fn compute_steal_percent(first: &ResourceSample, last: &ResourceSample) -> Option<f64> {
    compute_percent(
        last.steal_us?.saturating_sub(first.steal_us?),
        last.time_us.saturating_sub(first.time_us),
    )
}

/// Returns the highest steal time of any process while the players ran, and that process's name.
pub fn find_peak_steal<'a>(context: &Context<'a>) -> Option<(f64, &'a str)> {
    let (samples, span) = (group_samples(context), context.span);
    let pairs = samples.values().flat_map(|samples| samples.array_windows());
    pairs
        .filter(|[first, last]| span.start_us < last.time_us && first.time_us < span.end_us)
        .filter_map(|[first, last]| Some((compute_steal_percent(first, last)?, last.name.as_str())))
        .max_by(|left, right| left.0.total_cmp(&right.0))
}

pub(super) fn measure_capacity(context: &Context, usage: &[ProcessUsage]) -> Candidates {
    let period = find_measured_period(context);
    let first_second = period.start_us.div_ceil(SECOND);
    let seconds = first_second..(period.end_us / SECOND).max(first_second);
    let mut total = livetier_history::EdgeSecond::default();
    for edge in context.evidence.history.edges.values() {
        edge.range(seconds.clone())
            .for_each(|(_, second)| total.merge_from(second.clone()));
    }
    let per_second = |count: u64| {
        (total.viewers > 0).then(|| count as f64 / (seconds.end - seconds.start) as f64)
    };
    let viewer_count = per_second(total.viewers);
    let with_role = |role| {
        usage
            .iter()
            .filter(move |process| process.role == Some(role))
    };
    let find_peak_memory = |role| {
        with_role(role)
            .map(|node| node.peak_memory_mib)
            .reduce(f64::max)
    };
    let sum_edges = |read: fn(&ProcessUsage) -> f64| {
        with_role(Role::Edge)
            .map(read)
            .reduce(|sum, value| sum + value)
    };
    let per_viewer = |read| Some(sum_edges(read)? / viewer_count?);
    vec![
        (Metric::MeanViewers, viewer_count),
        (
            Metric::EdgeGbitPerS,
            per_second(total.bytes).map(|bytes| bytes * 8e-9),
        ),
        (Metric::EdgeRequestsPerS, per_second(total.responses)),
        (Metric::EdgeCpuCores, sum_edges(|edge| edge.cpu_cores)),
        (Metric::EdgePeakCpuPercent, measure_edge_peak_cpu(context)),
        (
            Metric::EdgeCpuUsPerViewerSecond,
            per_viewer(|edge| edge.cpu_cores * 1e6),
        ),
        (
            Metric::EdgeMemoryKibPerViewer,
            per_viewer(|edge| edge.peak_memory_mib * 1024.0),
        ),
        (
            Metric::PeakStealPercent,
            find_peak_steal(context).map(|(percent, _)| percent),
        ),
        (Metric::EdgeMemoryMib, find_peak_memory(Role::Edge)),
        (Metric::ShieldMemoryMib, find_peak_memory(Role::Shield)),
        (Metric::OriginMemoryMib, find_peak_memory(Role::Origin)),
    ]
}

/// Samples are at least 1 s apart, so three of them span a key frame.
fn measure_edge_peak_cpu(context: &Context) -> Option<f64> {
    let period = find_measured_period(context);
    let mut samples = group_samples(context);
    samples.retain(|name, _| context.has_role(name, Role::Edge));
    let windows = samples.values().flat_map(|samples| samples.array_windows());
    windows
        .filter(|[first, _, last]| {
            period.start_us <= first.time_us && last.time_us <= period.end_us
        })
        .map(|[first, _, last]| 100.0 * compute_cpu_cores(first, last))
        .reduce(f64::max)
}

/// Compares the two halves of the time after the first live part has expired. Each tier counts
/// with the peak of its largest node, which the restart of one node does not change.
pub(super) fn measure_growth(context: &Context) -> Candidates {
    let live_parts = context.evidence.publication.list_live_parts();
    let full_us = live_parts
        .map(|(track, part)| part.first_sent_us + track.window_us)
        .min();
    let period = Interval::new(full_us.unwrap_or(u64::MAX), context.span.end_us);
    if period.length_us() < MIN_GROWTH_PERIOD_US {
        return Vec::new();
    }
    let middle_us = period.start_us.midpoint(period.end_us);
    let compute_growth = |read: fn(&ResourceSample) -> u64| {
        let [first, second] = [period.start_us..middle_us, middle_us..period.end_us].map(|half| {
            let samples = context
                .evidence
                .resources
                .iter()
                .filter(|sample| half.contains(&sample.time_us));
            let find_peak = |role| {
                samples
                    .clone()
                    .filter(|sample| context.has_role(&sample.name, role))
                    .map(read)
                    .max()
            };
            [Role::Origin, Role::Shield, Role::Edge]
                .into_iter()
                .filter_map(find_peak)
                .sum()
        });
        Some(compute_percent(second, first)? - 100.0)
    };
    vec![
        (
            Metric::MemoryGrowthPercent,
            compute_growth(|sample| sample.resident_bytes),
        ),
        (
            Metric::DiskGrowthPercent,
            compute_growth(|sample| sample.disk_bytes),
        ),
        (
            Metric::DescriptorGrowthPercent,
            compute_growth(|sample| sample.descriptor_count),
        ),
    ]
}
