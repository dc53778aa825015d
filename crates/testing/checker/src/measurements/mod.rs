//! Computes the metrics. One for which there is no evidence is left out.

mod resources;
mod timeliness;
mod traffic;

use livetier_history::{Cohort, CohortSecond, Histogram, Merge};

pub use self::resources::{
    MEBIBYTE, ProcessUsage, compute_cpu_cores, compute_steal_percent, find_peak_steal,
    group_samples, measure_usage,
};
pub use self::timeliness::find_worst_window;
use self::{
    resources::{measure_capacity, measure_growth},
    traffic::{measure_overload, measure_upstream},
};
use crate::{
    gates::{Metric, MetricValues},
    predicates::{Context, measure_largest_trail},
    publication::Track,
    run::Role,
    time::{Interval, IntervalSet, SECOND},
};

/// How long the start or end of a fault is taken to affect the lag.
const DISTURBANCE_US: u64 = 2 * SECOND;

type Candidates = Vec<(Metric, Option<f64>)>;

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
    let all_viewers = context.evidence.history.merge_cohorts(|_| true);
    let candidates = vec![
        (
            Metric::AllStallFreePercent,
            compute_all_stall_free_percent(&all_viewers),
        ),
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
        (
            Metric::RefusalP99Ms,
            get_quantile_ms(&all_viewers.refusal_us, 0.99),
        ),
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
    let mut values = measure_cohort(context, &audience);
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

/// Returns the metrics of the audience group `name`, whose judged viewers are `cohort`.
pub fn measure_group(context: &Context, name: &str, cohort: &Cohort) -> MetricValues {
    let all_viewers = (context.evidence.history).merge_cohorts(|key| key.group == name);
    let percent = compute_all_stall_free_percent(&all_viewers);
    let mut values = measure_cohort(context, cohort);
    values.extend(percent.map(|percent| (Metric::AllStallFreePercent, percent)));
    values
}

/// Returns the metrics that describe one set of viewers.
pub fn measure_cohort(context: &Context, cohort: &Cohort) -> MetricValues {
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
        (
            Metric::MeanStallMs,
            (cohort.arrived_viewers > 0)
                .then(|| to_milliseconds(cohort.stall_us / cohort.stalled_viewers.max(1))),
        ),
        (Metric::JoinP50Ms, get_quantile_ms(&cohort.join_us, 0.5)),
        (Metric::JoinP99Ms, get_quantile_ms(&cohort.join_us, 0.99)),
        (Metric::LagP50Ms, get_quantile_ms(&cohort.lag_us, 0.5)),
        (Metric::LagP99RiseMs, measure_lag_rise(context, cohort)),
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
        (
            Metric::FirstRefusalP50Ms,
            get_quantile_ms(&cohort.first_refusal_us, 0.5),
        ),
        (
            Metric::FirstRefusalP99Ms,
            get_quantile_ms(&cohort.first_refusal_us, 0.99),
        ),
    ])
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

/// A viewer who waited and never played counts as stalled, and one who was refused does not count.
fn compute_all_stall_free_percent(cohort: &Cohort) -> Option<f64> {
    // An older history has only the count in which a viewer appears once for each cohort.
    let stalled_count = match cohort.first_stalled_viewers {
        0 => cohort.stalled_viewers,
        count => count,
    };
    compute_percent(
        cohort.joined_viewers.saturating_sub(stalled_count),
        cohort.joined_viewers + cohort.unjoined_viewers,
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
        (Metric::AckP50Ms, get_quantile_ms(&delays, 0.5)),
        (
            Metric::StreamPauseMaxMs,
            measure_longest_pause_us(context).map(to_milliseconds),
        ),
        (Metric::AckP99Ms, get_quantile_ms(&delays, 0.99)),
        (Metric::AckMaxMs, get_quantile_ms(&delays, 1.0)),
    ]
}

/// A track that never resumes pauses until the end of the run.
fn measure_longest_pause_us(context: &Context) -> Option<u64> {
    let Interval { start_us, end_us } = context.span;
    let measure_track = |track: &Track| {
        let times_us = track.parts.iter().filter_map(|part| part.ack_us);
        let mut times_us = Vec::from_iter(times_us.map(|time_us| time_us.clamp(start_us, end_us)));
        times_us.push(end_us);
        times_us.sort_unstable();
        times_us.windows(2).map(|pair| pair[1] - pair[0]).max()
    };
    let tracks = context.evidence.publication.tracks.values();
    tracks.filter_map(measure_track).max()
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
