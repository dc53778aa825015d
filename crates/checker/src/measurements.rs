//! Computes the metrics. One for which there is no evidence is left out.

use std::collections::BTreeMap;

use livetier_history::{Cohort, CohortSecond, Histogram, Merge};
use serde::Serialize;

use crate::{
    gates::{Metric, MetricValues},
    observation::{Priority, ResourceSample, Transfer, TransferOutcome},
    predicates::{Context, find_worst_window, group_origin_fetches, measure_largest_trail},
    run::{FaultKind, Role},
    time::{Interval, IntervalSet, SECOND, convert_to_seconds},
};

pub const MEBIBYTE: f64 = 1024.0 * 1024.0;
/// How long the start or end of a fault is taken to affect the lag.
const DISTURBANCE_US: u64 = 2 * SECOND;
/// Growth is measured only over at least this much time with a full window.
const MIN_GROWTH_PERIOD_US: u64 = 60 * SECOND;

type Candidates = Vec<(Metric, Option<f64>)>;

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

/// Returns the metrics of the whole run.
pub fn measure_run(context: &Context, usage: &[ProcessUsage]) -> MetricValues {
    let (groups, displaced) = context.split_cohorts();
    let mut audience = Cohort::default();
    groups
        .into_values()
        .for_each(|cohort| audience.merge_from(cohort));
    let workers = context.evidence.history.workers.iter();
    let fleet_lag_us = workers
        .map(|worker| worker.scheduling_lag_us.get_quantile(0.99))
        .max();
    let audits = context.evidence.audits.iter();
    let audited =
        audits.filter_map(|audit| compute_percent(audit.audited_parts, audit.window_parts));
    let refusals = context.evidence.history.merge_cohorts(|_| true).refusal_us;
    let candidates = vec![
        (
            Metric::StalledDisplacedViewers,
            (audience.arrived_viewers > 0).then_some(displaced.stalled_viewers as f64),
        ),
        (
            Metric::ResumeAfterErrorP99Ms,
            get_quantile_ms(&displaced.resume_after_error_us, 0.99),
        ),
        (
            Metric::ResumeAfterSilenceP99Ms,
            get_quantile_ms(&displaced.resume_after_silence_us, 0.99),
        ),
        (Metric::RefusalP99Ms, get_quantile_ms(&refusals, 0.99)),
        (Metric::LagP99RiseMs, measure_lag_rise(context, &audience)),
        (
            Metric::PlaylistTrailParts,
            measure_largest_trail(context).map(|count| count as f64),
        ),
        (Metric::EdgeReadyMs, measure_ready_ms(context, Role::Edge)),
        (
            Metric::OriginReadyMs,
            measure_ready_ms(context, Role::Origin),
        ),
        (Metric::AuditedPercent, audited.reduce(f64::max)),
        (Metric::FleetLagP99Ms, fleet_lag_us.map(to_milliseconds)),
    ];
    let mut values = measure_cohort(&audience);
    let lists = [
        candidates,
        measure_acknowledgements(context),
        measure_upstream(context),
        measure_overload(context),
        measure_capacity(context, usage),
        measure_growth(context),
    ];
    values.extend(collect_present(lists.concat()));
    values
}

/// Returns the metrics that describe one set of viewers.
pub fn measure_cohort(cohort: &Cohort) -> MetricValues {
    let to_counts =
        |(&second, counts): (_, &CohortSecond)| (second, (counts.due_parts, counts.on_time_parts));
    let worst_window = find_worst_window(&cohort.seconds.iter().map(to_counts).collect());
    let viewer_count = cohort.joined_viewers + cohort.unjoined_viewers;
    let stall_free_count = cohort.joined_viewers.saturating_sub(cohort.stalled_viewers);
    let count_if_present = |count: u64| (cohort.arrived_viewers > 0).then_some(count as f64);
    collect_present(vec![
        (
            Metric::OnTimePercent,
            worst_window.map(|(percent, _)| percent),
        ),
        (
            Metric::StallFreePercent,
            compute_percent(stall_free_count, viewer_count),
        ),
        (
            Metric::BitratePercent,
            compute_percent(cohort.delivered_kilobits, cohort.ceiling_kilobits),
        ),
        (Metric::JoinP50Ms, get_quantile_ms(&cohort.join_us, 0.5)),
        (Metric::JoinP99Ms, get_quantile_ms(&cohort.join_us, 0.99)),
        (Metric::LagP50Ms, get_quantile_ms(&cohort.lag_us, 0.5)),
        (Metric::LagP99Ms, get_quantile_ms(&cohort.lag_us, 0.99)),
        (
            Metric::FallbackPercent,
            compute_percent(cohort.fallback_viewers, viewer_count),
        ),
        (Metric::SeekP99Ms, get_quantile_ms(&cohort.seek_us, 0.99)),
        (
            Metric::JoinedViewers,
            count_if_present(cohort.joined_viewers),
        ),
        (Metric::MovedViewers, count_if_present(cohort.edge_moves)),
        (
            Metric::RefusedViewers,
            count_if_present(cohort.refused_viewers),
        ),
        (
            Metric::RefusalP99Ms,
            get_quantile_ms(&cohort.refusal_us, 0.99),
        ),
    ])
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

/// Returns a quantile of a histogram of microseconds, unless it is empty.
pub fn get_quantile_ms(histogram: &Histogram, quantile: f64) -> Option<f64> {
    (histogram.get_count() > 0).then(|| to_milliseconds(histogram.get_quantile(quantile)))
}

/// Returns the time for which players ran after their warm-up.
pub fn find_measured_period(context: &Context) -> Interval {
    let workers = context.evidence.history.workers.iter();
    let start_us = workers.map(|worker| worker.measure_from_us).min();
    Interval::new(
        start_us.unwrap_or(context.span.start_us),
        context.span.end_us,
    )
}

fn measure_acknowledgements(context: &Context) -> Candidates {
    let mut delays = Histogram::default();
    for (_, part) in context.evidence.publication.list_live_parts() {
        if (context.span.start_us..=context.span.end_us).contains(&part.first_sent_us) {
            delays.record(
                part.ack_us
                    .unwrap_or(context.span.end_us)
                    .saturating_sub(part.first_sent_us),
            );
        }
    }
    vec![
        (Metric::AckP99Ms, get_quantile_ms(&delays, 0.99)),
        (Metric::AckMaxMs, get_quantile_ms(&delays, 1.0)),
    ]
}

fn measure_lag_rise(context: &Context, audience: &Cohort) -> Option<f64> {
    let faults = context.availability.list_faults();
    let changes = faults.flat_map(|fault| [fault.interval.start_us, fault.interval.end_us]);
    let disturbances: IntervalSet = changes
        .map(|time_us| Interval::new(time_us, time_us).widen(0, DISTURBANCE_US))
        .collect();
    let faults = context.availability.collect_intervals(|_| true);
    let (mut disturbed, mut undisturbed) = (Histogram::default(), Histogram::default());
    for (second, counts) in &audience.seconds {
        let interval = Interval::new(second * SECOND, (second + 1) * SECOND);
        if disturbances.overlaps(interval) {
            disturbed.merge_from(counts.lag_us.clone());
        } else if !faults.overlaps(interval) {
            undisturbed.merge_from(counts.lag_us.clone());
        }
    }
    Some(get_quantile_ms(&disturbed, 0.99)? - get_quantile_ms(&undisturbed, 0.99)?)
}

fn measure_ready_ms(context: &Context, role: Role) -> Option<f64> {
    let faults = context.availability.list_faults();
    let faults = faults.filter(|fault| {
        fault
            .targets
            .iter()
            .any(|name| context.has_role(name, role))
    });
    faults
        .filter_map(|fault| Some((fault.fault.ready? - fault.fault.end?) * 1e3))
        .reduce(f64::max)
}

fn measure_upstream(context: &Context) -> Candidates {
    let traffic = &context.evidence.traffic;
    let start_us = traffic.iter().map(|connection| connection.start_us).min();
    let end_us = traffic.iter().map(|connection| connection.end_us).max();
    let tapped_s = start_us
        .zip(end_us)
        .map(|(start, end)| convert_to_seconds(end.saturating_sub(start).max(1)));
    let control_requests: u64 = traffic
        .iter()
        .map(|connection| connection.control_requests)
        .sum();
    let control_bytes: u64 = traffic
        .iter()
        .map(|link| link.total_bytes.saturating_sub(link.media_bytes))
        .sum();
    let compute_rate = |role, measure: fn(&Transfer) -> f64| {
        let transfers = context
            .list_transfers_to(role)
            .filter(|transfer| transfer.to_interval().overlaps(context.span));
        let total = transfers.map(measure).reduce(|sum, value| sum + value)?;
        Some(total / convert_to_seconds(context.span.length_us().max(1)))
    };
    let count_empty = |transfer: &Transfer| f64::from(transfer.byte_count == 0);
    let count_megabits = |transfer: &Transfer| to_megabits(transfer.byte_count);
    let most_fetches = group_origin_fetches(context).iter().map(Vec::len).max();
    vec![
        (
            Metric::OriginFetchesPerPart,
            most_fetches.map(|count| count as f64),
        ),
        (
            Metric::EmptyOriginRequestsPerS,
            compute_rate(Role::Origin, count_empty),
        ),
        (
            Metric::ControlRequestsPerS,
            tapped_s.map(|seconds| control_requests as f64 / seconds),
        ),
        (
            Metric::ControlMbitPerS,
            tapped_s.map(|seconds| to_megabits(control_bytes) / seconds),
        ),
        (
            Metric::OriginMbitPerS,
            compute_rate(Role::Origin, count_megabits),
        ),
        (
            Metric::ShieldMbitPerS,
            compute_rate(Role::Shield, count_megabits),
        ),
    ]
}

fn measure_overload(context: &Context) -> Candidates {
    let (mut transfers, mut goodput, mut end_us) = (Vec::new(), 0.0, 0);
    let overloads = context
        .availability
        .collect_intervals(|fault| fault.fault.kind == FaultKind::Overload);
    let clip = |interval: Interval| {
        Interval::new(interval.start_us, interval.end_us.min(context.span.end_us))
    };
    let overload_us: u64 = overloads
        .iter()
        .map(|interval| clip(interval).length_us())
        .sum();
    for fault in context
        .availability
        .list_faults()
        .filter(|fault| fault.fault.kind == FaultKind::Overload)
    {
        let interval = clip(fault.interval);
        end_us = end_us.max(interval.end_us);
        transfers.extend(context.list_transfers_to(Role::Shield).filter(|transfer| {
            fault.targets.contains(&transfer.server)
                && (interval.start_us..interval.end_us).contains(&transfer.end_us)
        }));
    }
    if transfers.is_empty() {
        return Vec::new();
    }
    let (mut longest_wait_us, mut shed_live_count) = (0, 0.0);
    for transfer in transfers {
        let Some(part) = context.find_part(&transfer.part) else {
            continue;
        };
        let response_us = transfer.first_byte_us.unwrap_or(transfer.end_us);
        longest_wait_us =
            longest_wait_us.max(response_us.saturating_sub(transfer.arrival_us.max(part.ack_us)));
        let is_live = transfer.priority == Priority::Live && part.ack_us < transfer.end_us;
        shed_live_count += f64::from(is_live && transfer.is_refused());
        if transfer.outcome == TransferOutcome::Complete {
            goodput += to_megabits(transfer.byte_count) / convert_to_seconds(overload_us);
        }
    }
    let last_refusal_us = context
        .list_shed_transfers()
        .map(|transfer| transfer.end_us)
        .max()
        .unwrap_or(0);
    vec![
        (
            Metric::ShieldResponseMaxMs,
            Some(to_milliseconds(longest_wait_us)),
        ),
        (
            Metric::ShedRequests,
            Some(context.list_shed_transfers().count() as f64),
        ),
        (Metric::ShedLiveRequests, Some(shed_live_count)),
        (Metric::OverloadGoodputMbitPerS, Some(goodput)),
        (
            Metric::RefusalsAfterOverloadMs,
            Some(to_milliseconds(last_refusal_us.saturating_sub(end_us))),
        ),
    ]
}

fn measure_capacity(context: &Context, usage: &[ProcessUsage]) -> Candidates {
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
        (
            Metric::EdgeCpuUsPerViewerSecond,
            per_viewer(|edge| edge.cpu_cores * 1e6),
        ),
        (
            Metric::EdgeMemoryKibPerViewer,
            per_viewer(|edge| edge.peak_memory_mib * 1024.0),
        ),
        (Metric::EdgeMemoryMib, find_peak_memory(Role::Edge)),
        (Metric::ShieldMemoryMib, find_peak_memory(Role::Shield)),
        (Metric::OriginMemoryMib, find_peak_memory(Role::Origin)),
    ]
}

/// Compares the two halves of the time after the first live part has expired. Each tier counts
/// with the peak of its largest node, which the restart of one node does not change.
fn measure_growth(context: &Context) -> Candidates {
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

fn collect_present(candidates: Candidates) -> MetricValues {
    candidates
        .into_iter()
        .filter_map(|(metric, value)| Some((metric, value?)))
        .collect()
}

fn compute_percent(count: u64, total: u64) -> Option<f64> {
    (total > 0).then(|| 100.0 * count as f64 / total as f64)
}

fn to_milliseconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1e3
}

fn to_megabits(byte_count: u64) -> f64 {
    byte_count as f64 * 8e-6
}
