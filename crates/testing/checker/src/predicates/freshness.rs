//! P3b: playlists trail the live edge by at most three parts.

use livetier_history::{EdgeFreshness, MAX_TRAIL_PARTS, Position, Predicate};

use super::{Context, DELAY_ALLOWANCE_US, Findings, GRACE_US};
use crate::{
    publication::Track,
    selector::VIEWERS,
    time::{Interval, IntervalSet, convert_to_seconds},
};

/// The instant at which one state of one playlist was furthest behind, outside the exceptions.
struct Trail<'a> {
    edge: &'a str,
    track: &'a Track,
    last: Position,
    /// Whether a viewer was waiting for a reload, as opposed to sending one that got this playlist.
    is_waiting: bool,
    time_us: u64,
    part_count: usize,
}

/// What the faults imply for one edge.
struct EdgeConditions {
    /// The second after the edge starts or resumes or its path returns.
    grace: Vec<Interval>,
    /// When it may leave a viewer without news.
    outages: Vec<Interval>,
    /// When its viewers read nothing. That excuses their waits, but no answer of the edge.
    viewer_cuts: IntervalSet,
    /// When it may leave a viewer that it has refused without news.
    overloads: IntervalSet,
    base_delay_us: u64,
    path_delays: Vec<(Interval, u64)>,
    viewer_delays: Vec<(Interval, u64)>,
}

pub fn check_freshness(context: &Context, findings: &mut Findings) {
    for id in context.evidence.publication.tracks.keys() {
        let evidence = context.evidence.history.tracks.get(id);
        findings.count_checks(
            Predicate::P3b,
            evidence.map_or(0, |track| track.fresh_state_count),
        );
    }
    check_failing_reloads(context, findings);
    visit_trails(context, |trail| {
        findings.count_checks(Predicate::P3b, 1);
        if trail.part_count > MAX_TRAIL_PARTS {
            findings.add_timing_violation(
                Predicate::P3b,
                trail.time_us,
                trail.describe_violation(),
            );
        }
    });
}

/// Reports each edge that failed every reload, outside the exceptions, while over three parts were published.
fn check_failing_reloads(context: &Context, findings: &mut Findings) {
    for (id, track) in &context.evidence.publication.tracks {
        let evidence = context.evidence.history.tracks.get(id);
        let edges = evidence.iter().flat_map(|evidence| &evidence.freshness);
        for (edge, freshness) in edges.filter(|(_, freshness)| !freshness.failing.is_empty()) {
            let conditions = EdgeConditions::new(context, edge);
            let [.., exceptions] = conditions.list_exceptions(context, track);
            let times = freshness.failing.iter();
            for Interval { start_us, end_us } in times.flat_map(|time| exceptions.find_gaps(time)) {
                let live_count = track.count_acknowledged_parts(
                    end_us.saturating_sub(conditions.compute_delay_us(end_us)),
                );
                let part_count =
                    live_count.saturating_sub(track.count_acknowledged_parts(start_us));
                if part_count > MAX_TRAIL_PARTS {
                    let message = format!(
                        "{edge} failed every reload for {:.1} s while {} advanced by {part_count} parts, with a path and no scheduled overload",
                        convert_to_seconds(end_us - start_us),
                        track.name
                    );
                    findings.add_timing_violation(Predicate::P3b, end_us, message);
                }
            }
        }
    }
}

/// Returns the most parts by which any playlist trailed.
pub fn measure_largest_trail(context: &Context) -> Option<usize> {
    let mut largest = None;
    visit_trails(context, |trail| {
        largest = largest.max(Some(trail.part_count))
    });
    largest
}

fn visit_trails(context: &Context, mut visit: impl FnMut(Trail)) {
    let history = &context.evidence.history;
    for edge in history.edges.keys() {
        let conditions = EdgeConditions::new(context, edge);
        for (id, track) in &context.evidence.publication.tracks {
            let evidence = history
                .tracks
                .get(id)
                .and_then(|evidence| evidence.freshness.get(edge));
            if let Some(evidence) = evidence {
                visit_track_trails(context, edge, &conditions, track, evidence, &mut visit);
            }
        }
    }
}

fn visit_track_trails(
    context: &Context,
    edge: &str,
    conditions: &EdgeConditions,
    track: &Track,
    EdgeFreshness {
        sent,
        waiting,
        refused,
        ..
    }: &EdgeFreshness,
    visit: &mut impl FnMut(Trail),
) {
    let [sent_exceptions, waiting_exceptions, refused_exceptions] =
        conditions.list_exceptions(context, track);
    for (is_waiting, states, exceptions) in [
        (false, sent, sent_exceptions),
        (true, waiting, waiting_exceptions),
        (true, refused, refused_exceptions),
    ] {
        for (&last, times) in states {
            let Some((live_count, time_us)) =
                conditions.find_worst(track, times.iter(), &exceptions)
            else {
                continue;
            };
            let unnamed = track.parts[..live_count]
                .iter()
                .skip(track.count_parts_up_to(last));
            let part_count = unnamed.filter(|part| part.ack_us.is_some()).count();
            visit(Trail {
                edge,
                track,
                last,
                is_waiting,
                time_us,
                part_count,
            });
        }
    }
}

impl EdgeConditions {
    fn new(context: &Context, edge: &str) -> Self {
        let name = context.resolve_name(edge);
        let paths = context.availability.get_paths(name);
        let halts = context.find_halted_times(edge);
        let outages: IntervalSet = paths.no_live_path.into_iter().chain(halts.iter()).collect();
        let to_grace = |outage: Interval| Interval::new(outage.end_us, 0).widen(0, GRACE_US);
        let faults = context.availability.list_faults();
        let viewer_faults = faults.filter(|fault| fault.affects_link(name, VIEWERS));
        Self {
            grace: outages.iter().map(to_grace).collect(),
            outages: outages.iter().collect(),
            viewer_cuts: context.find_viewer_cut_times(edge),
            overloads: context.widen_intervals(context.find_overload_times(edge).iter(), 0),
            base_delay_us: context.get_origin_delay_us(edge)
                + DELAY_ALLOWANCE_US
                + context.clock_error_us,
            path_delays: paths.injected_delays,
            viewer_delays: viewer_faults
                .map(|fault| (fault.interval, fault.fault.delay_us()))
                .collect(),
        }
    }

    /// Returns the exceptions for a 200 playlist, for a waiting viewer, and for a refused viewer.
    fn list_exceptions(&self, context: &Context, track: &Track) -> [IntervalSet; 3] {
        let bursts = track.list_bursts().map(|burst| burst.widen(0, GRACE_US));
        let mut exceptions: Vec<_> = bursts.chain(self.grace.iter().copied()).collect();
        // An edge without a path must answer 503, so an outage excuses no stale 200.
        let sent = context.widen_intervals(exceptions.clone(), 0);
        exceptions.extend(&self.outages);
        let waiting = context.widen_intervals(exceptions, 0);
        let waiting: IntervalSet = waiting.iter().chain(self.viewer_cuts.iter()).collect();
        let refused = waiting.iter().chain(self.overloads.iter()).collect();
        [sent, waiting, refused]
    }

    /// Returns the highest `L(track, t - d)` over `times` outside `exceptions`, with its `t`.
    fn find_worst(
        &self,
        track: &Track,
        times: impl Iterator<Item = Interval>,
        exceptions: &IntervalSet,
    ) -> Option<(usize, u64)> {
        let instants = times
            .flat_map(|interval| exceptions.find_gaps(interval))
            .flat_map(|gap| self.list_candidate_instants(gap));
        let count_parts = |time_us: u64| {
            track.count_acknowledged_parts(time_us.saturating_sub(self.compute_delay_us(time_us)))
        };
        instants
            .map(|time_us| (count_parts(time_us), time_us))
            .max()
    }

    /// Iterates over the instants of `interval` at which `t - d` can be highest: its end, and just
    /// before each injected delay.
    fn list_candidate_instants(&self, interval: Interval) -> impl Iterator<Item = u64> {
        let delays = self.path_delays.iter().chain(&self.viewer_delays);
        delays
            .map(|(delayed, _)| delayed.start_us.saturating_sub(1))
            .filter(move |time_us| (interval.start_us..interval.end_us).contains(time_us))
            .chain([interval.end_us])
    }

    /// Returns `d`. An injected delay counts until the last delayed byte has arrived.
    fn compute_delay_us(&self, time_us: u64) -> u64 {
        let find_delay = |delays: &[(Interval, u64)]| {
            let active = delays.iter().filter(|(interval, delay_us)| {
                interval
                    .widen(0, *delay_us)
                    .overlaps(Interval::new(time_us, time_us))
            });
            active.map(|(_, delay_us)| *delay_us).max().unwrap_or(0)
        };
        self.base_delay_us + find_delay(&self.path_delays) + find_delay(&self.viewer_delays)
    }
}

impl Trail<'_> {
    fn describe_violation(&self) -> String {
        let Self {
            edge,
            track,
            last,
            part_count,
            ..
        } = self;
        let time_s = convert_to_seconds(self.time_us);
        let observation = if self.is_waiting {
            format!("at {time_s:.3} a viewer with a reload open at {edge} knew only of")
        } else {
            format!("a reload sent to {edge} at {time_s:.3} got a playlist that ends at")
        };
        let mut message = format!(
            "{observation} {} part {last}, {part_count} parts behind",
            track.name
        );
        for part in track.parts[track.count_parts_up_to(*last)..]
            .iter()
            .filter(|part| part.ack_us.is_some())
            .take(MAX_TRAIL_PARTS + 1)
        {
            let ack_s = convert_to_seconds(part.live_edge_us.unwrap_or_default());
            message += &format!("\n  {ack_s:.3} part {} was acknowledged", part.position);
        }
        message
    }
}
