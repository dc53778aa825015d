//! The metrics of the tapped traffic between tiers.

use std::collections::HashSet;

use super::{Candidates, to_milliseconds};
use crate::{
    gates::Metric,
    observation::{Priority, Transfer, TransferOutcome},
    predicates::{Context, group_origin_fetches, list_opaque_loads},
    run::{FaultKind, Role},
    time::{Interval, SECOND, convert_to_seconds},
};

pub(super) fn measure_upstream(context: &Context) -> Candidates {
    let traffic = context.evidence.traffic.iter();
    let traffic = Vec::from_iter(traffic.filter(|connection| !connection.is_opaque));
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
    let byte_ratios = list_opaque_loads(context)
        .into_iter()
        .map(|load| load.compute_ratio());
    vec![
        (
            Metric::OriginBytesPerMediaByte,
            byte_ratios.reduce(f64::max),
        ),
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

pub(super) fn measure_overload(context: &Context) -> Candidates {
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
    let (mut demands, mut offered_rate) = (HashSet::new(), 0.0);
    for transfer in transfers {
        let Some(part) = context.find_part(&transfer.part) else {
            continue;
        };
        let response_us = transfer.first_byte_us.unwrap_or(transfer.end_us);
        longest_wait_us =
            longest_wait_us.max(response_us.saturating_sub(transfer.get_due_us().max(part.ack_us)));
        let is_live = transfer.priority == Priority::Live && part.ack_us < transfer.end_us;
        shed_live_count += f64::from(is_live && transfer.is_refused());
        if demands.insert((
            &transfer.client,
            &transfer.part,
            transfer.arrival_us / SECOND,
        )) {
            let length = part
                .part
                .acknowledged_bodies
                .first()
                .map_or(0, |body| body.length);
            offered_rate += to_megabits(length) / convert_to_seconds(overload_us);
        }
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
        (Metric::OverloadOfferedMbitPerS, Some(offered_rate)),
        (
            Metric::OverloadFactor,
            (goodput > 0.0).then(|| offered_rate / goodput),
        ),
        (
            Metric::RefusalsAfterOverloadMs,
            Some(to_milliseconds(last_refusal_us.saturating_sub(end_us))),
        ),
    ]
}

fn to_megabits(byte_count: u64) -> f64 {
    byte_count as f64 * 8e-6
}
