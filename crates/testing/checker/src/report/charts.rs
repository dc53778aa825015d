//! The time series of the report.

use std::collections::BTreeMap;

use livetier_history::{Histogram, Merge};
use serde::Serialize;

use crate::{
    measurements::{
        MEBIBYTE, compute_cpu_cores, compute_steal_percent, get_quantile_ms, group_samples,
    },
    observation::ResourceSample,
    predicates::Context,
    run::Role,
    time::{SECOND, convert_to_seconds},
};

/// A longer run is plotted with several seconds to a point.
const MAX_POINTS: u64 = 400;

/// Series that share a unit.
#[derive(Debug, Serialize)]
pub struct Chart {
    pub title: &'static str,
    pub unit: &'static str,
    pub series: Vec<Series>,
}

/// One line of a chart.
#[derive(Debug, Serialize)]
pub struct Series {
    pub name: String,
    /// Seconds since the start of the run, and the value.
    pub points: Vec<(f64, f64)>,
}

/// Collects values into buckets of whole seconds.
struct ChartBuilder {
    start_s: f64,
    first_second: u64,
    bucket_seconds: u64,
    bucket_count: u64,
    series: BTreeMap<String, BTreeMap<u64, f64>>,
}

/// Returns every chart for which the run has data.
pub(super) fn build_charts(context: &Context) -> Vec<Chart> {
    let mut charts = vec![
        build_lag_chart(context),
        build_viewer_chart(context),
        build_stall_chart(context),
        build_fetch_chart(context, Role::Origin, "Fetches from the origins"),
        build_fetch_chart(context, Role::Shield, "Fetches from the shields"),
        build_shedding_chart(context),
        build_acknowledgement_chart(context),
        build_resource_chart(
            context,
            "CPU of the busiest process",
            "cores",
            |first, last| Some(compute_cpu_cores(first, last)),
        ),
        build_resource_chart(
            context,
            "CPU time withheld by the hypervisor",
            "%",
            compute_steal_percent,
        ),
        build_resource_chart(
            context,
            "Memory of the largest process",
            "MiB",
            |_, sample| Some(sample.resident_bytes as f64 / MEBIBYTE),
        ),
        build_resource_chart(
            context,
            "Disk space of the largest node",
            "MiB",
            |_, sample| Some(sample.disk_bytes as f64 / MEBIBYTE),
        ),
        build_resource_chart(
            context,
            "File descriptors",
            "most in one process",
            |_, sample| Some(sample.descriptor_count as f64),
        ),
        build_throughput_chart(context),
    ];
    charts.retain(|chart| !chart.series.is_empty());
    charts
}

fn build_lag_chart(context: &Context) -> Chart {
    let mut builder = ChartBuilder::new(context);
    let mut buckets: BTreeMap<_, (u64, Histogram)> = BTreeMap::new();
    for (second, counts) in context
        .split_cohorts()
        .0
        .into_values()
        .flat_map(|cohort| cohort.seconds)
    {
        let entry = buckets
            .entry(builder.find_bucket(second))
            .or_insert((second, Histogram::default()));
        entry.1.merge_from(counts.lag_us);
    }
    for (second, lag) in buckets.values() {
        for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999)] {
            if let Some(lag_ms) = get_quantile_ms(lag, quantile) {
                builder.add_peak(name, *second, lag_ms);
            }
        }
    }
    builder.build_chart("Lag, from scheduled send to last byte", "ms")
}

fn build_viewer_chart(context: &Context) -> Chart {
    sum_by_provider(context, |second| second.viewers as f64)
        .build_chart("Viewers per provider", "viewers")
}

fn build_throughput_chart(context: &Context) -> Chart {
    sum_by_provider(context, |second| second.bytes as f64 * 8e-6)
        .build_chart("Delivered to viewers", "Mbit/s")
}

fn sum_by_provider(
    context: &Context,
    read: fn(&livetier_history::EdgeSecond) -> f64,
) -> ChartBuilder {
    let mut builder = ChartBuilder::new(context);
    for (edge, seconds) in &context.evidence.history.edges {
        let name = context.find_node(edge).map_or("all edges".into(), |node| {
            format!("provider {}", node.provider)
        });
        seconds
            .iter()
            .for_each(|(&second, counts)| builder.add_count(&name, second, read(counts)));
    }
    builder
}

fn build_stall_chart(context: &Context) -> Chart {
    let mut builder = ChartBuilder::new(context);
    let (groups, displaced) = context.split_cohorts();
    for (name, cohort) in groups.into_iter().chain([("edge failed", displaced)]) {
        for (second, counts) in cohort.seconds {
            builder.add_count(name, second, counts.stalls as f64);
        }
    }
    let cohorts = context.evidence.history.cohorts.iter();
    for (key, cohort) in cohorts.filter(|(key, _)| !key.judged) {
        let name = format!("{} (unjudged)", key.group);
        for (&second, counts) in &cohort.seconds {
            builder.add_count(&name, second, counts.stalls as f64);
        }
    }
    builder.build_chart("Stalls", "per second")
}

fn build_fetch_chart(context: &Context, role: Role, title: &'static str) -> Chart {
    let mut builder = ChartBuilder::new(context);
    for transfer in context
        .list_transfers_to(role)
        .filter(|transfer| transfer.byte_count > 0)
    {
        builder.add_count(&transfer.server, transfer.end_us / SECOND, 1.0);
    }
    builder.build_chart(title, "per second")
}

fn build_shedding_chart(context: &Context) -> Chart {
    let mut builder = ChartBuilder::new(context);
    for (&second, counts) in context.evidence.history.edges.values().flatten() {
        builder.add_count("edges: 503", second, counts.refusals as f64);
        builder.add_count("edges: other failures", second, counts.errors as f64);
    }
    for transfer in context.list_shed_transfers() {
        let name = format!("shields: {:?}", transfer.priority).to_lowercase();
        builder.add_count(&name, transfer.end_us / SECOND, 1.0);
    }
    builder.build_chart("Shed load", "requests per second")
}

fn build_acknowledgement_chart(context: &Context) -> Chart {
    let mut builder = ChartBuilder::new(context);
    for (_, part) in context.evidence.publication.list_live_parts() {
        if let Some(ack_us) = part.ack_us {
            let delay_ms = ack_us.saturating_sub(part.first_sent_us) as f64 / 1e3;
            builder.add_peak("slowest", part.first_sent_us / SECOND, delay_ms);
        }
    }
    builder.build_chart("Acknowledgement delay", "ms")
}

/// Plots `read(previous, sample)`, with one line for each tier.
fn build_resource_chart(
    context: &Context,
    title: &'static str,
    unit: &'static str,
    read: fn(&ResourceSample, &ResourceSample) -> Option<f64>,
) -> Chart {
    let mut builder = ChartBuilder::new(context);
    for (name, samples) in group_samples(context) {
        let Some(node) = context.find_node(name) else {
            continue;
        };
        for pair in samples.windows(2) {
            if let Some(value) = read(pair[0], pair[1]) {
                builder.add_peak(node.role.as_str(), pair[1].time_us / SECOND, value);
            }
        }
    }
    builder.build_chart(title, unit)
}

impl ChartBuilder {
    /// Leaves out the partial seconds at both ends, whose rates would look like dips.
    fn new(context: &Context) -> Self {
        let first_second = context.span.start_us.div_ceil(SECOND);
        let second_count = (context.span.end_us / SECOND).saturating_sub(first_second);
        let bucket_seconds = second_count.div_ceil(MAX_POINTS).max(1);
        Self {
            start_s: convert_to_seconds(context.span.start_us),
            first_second,
            bucket_seconds,
            bucket_count: second_count / bucket_seconds,
            series: BTreeMap::new(),
        }
    }

    /// Adds to a series of means per second, in which a bucket without events is 0.
    fn add_count(&mut self, name: &str, second: u64, count: f64) {
        let Some(bucket) = self.find_bucket(second) else {
            return;
        };
        let create_zeros = || (0..self.bucket_count).map(|bucket| (bucket, 0.0)).collect();
        let series = self
            .series
            .entry(name.to_owned())
            .or_insert_with(create_zeros);
        *series.entry(bucket).or_default() += count / self.bucket_seconds as f64;
    }

    /// Adds to a series of maximums.
    fn add_peak(&mut self, name: &str, second: u64, value: f64) {
        let Some(bucket) = self.find_bucket(second) else {
            return;
        };
        let peak = self
            .series
            .entry(name.to_owned())
            .or_default()
            .entry(bucket)
            .or_default();
        *peak = peak.max(value);
    }

    fn find_bucket(&self, second: u64) -> Option<u64> {
        let bucket = second.checked_sub(self.first_second)? / self.bucket_seconds;
        (bucket < self.bucket_count).then_some(bucket)
    }

    fn build_chart(self, title: &'static str, unit: &'static str) -> Chart {
        let round = |value: f64| (value * 1e3).round() / 1e3;
        let to_point = |(bucket, value): (u64, f64)| {
            let middle_s =
                self.first_second as f64 + (bucket as f64 + 0.5) * self.bucket_seconds as f64;
            (round(middle_s - self.start_s), round(value))
        };
        let series = self.series.into_iter().map(|(name, buckets)| Series {
            name,
            points: buckets.into_iter().map(to_point).collect(),
        });
        Chart {
            title,
            unit,
            series: series.collect(),
        }
    }
}
