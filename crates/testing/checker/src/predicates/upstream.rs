//! Counts and times the tapped transfers of each part: P5a, D1 and D2.

use std::collections::{BTreeMap, HashMap};

use livetier_history::Predicate;

use super::{Context, Findings, GRACE_US};
use crate::{
    observation::{PartId, Transfer, TransferOutcome},
    run::{FaultKind, Role},
    selector::VIEWERS,
    time::{Interval, MILLISECOND, SECOND},
};

/// D2 covers parts that take longer than this to cross into a node.
const SLOW_CROSSING_US: u64 = 200 * MILLISECOND;
/// A tap sees bytes leave the server. They reach the client within the link's delay plus this.
const TRANSIT_MARGIN_US: u64 = 50 * MILLISECOND;

/// A second fetch this soon may follow a timeout, which an overloaded test machine can cause.
const RETRY_PERIOD_US: u64 = 5 * SECOND;

/// A request that waited at a node for a part.
struct Waiter<'a> {
    client: &'a str,
    arrival_us: u64,
    first_byte_us: u64,
}

pub fn check_upstream_load(context: &Context, findings: &mut Findings) {
    check_origin_fetches(context, findings);
    check_origin_clients(context, findings);
    let mut inbound: BTreeMap<(&str, &PartId), Vec<&Transfer>> = BTreeMap::new();
    for transfer in context
        .evidence
        .transfers
        .iter()
        .filter(|transfer| transfer.byte_count > 0 && context.is_timed(transfer))
    {
        inbound
            .entry((&transfer.client, &transfer.part))
            .or_default()
            .push(transfer);
    }
    check_collapsing(context, inbound.values(), findings);
    check_streaming(context, inbound.values(), findings);
}

/// Groups the transfers that carried media out of an origin by part and shield lifetime.
pub fn group_origin_fetches<'a>(context: &Context<'a>) -> Vec<Vec<&'a Transfer>> {
    let mut restart_times = HashMap::new();
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for transfer in context
        .list_transfers_to(Role::Origin)
        .filter(|transfer| transfer.byte_count > 0)
    {
        let restarts = restart_times.entry(&transfer.client).or_insert_with(|| {
            context.availability.collect_intervals(|fault| {
                fault.fault.kind.ends_process() && fault.targets.contains(&transfer.client)
            })
        });
        // A request can arrive after its sender has died, so the connection decides.
        let connected_us = transfer.connection_us + context.clock_error_us;
        let lifetime = restarts
            .iter()
            .take_while(|restart| restart.start_us <= connected_us)
            .count();
        groups
            .entry((&transfer.client, lifetime, &transfer.part))
            .or_default()
            .push(transfer);
    }
    groups.into_values().collect()
}

fn check_origin_fetches(context: &Context, findings: &mut Findings) {
    for fetches in group_origin_fetches(context) {
        findings.count_checks(Predicate::P5a, 1);
        let [first, .., last] = fetches[..] else {
            continue;
        };
        let expiry_us = context
            .find_part(&first.part)
            .map_or(u64::MAX, |part| part.expiry_us);
        let is_counted = |fetch: &&&Transfer| {
            fetch.arrival_us < expiry_us && !was_cut_or_stalled(context, fetch)
        };
        if fetches.iter().filter(is_counted).count() > 1 {
            let proof: String = fetches
                .iter()
                .map(|fetch| context.describe_transfer(fetch))
                .collect();
            let message = format!(
                "{} fetched one part {} times{proof}",
                first.client,
                fetches.len()
            );
            if last.arrival_us < first.end_us + RETRY_PERIOD_US {
                findings.add_timing_violation(Predicate::P5a, last.end_us, message);
            } else {
                findings.add_violation(Predicate::P5a, last.end_us, message);
            }
        }
    }
}

/// Whether an injected fault kept `transfer` from completing at its usual speed.
fn was_cut_or_stalled(context: &Context, transfer: &Transfer) -> bool {
    let Transfer { client, server, .. } = transfer;
    let margin_us =
        context.get_origin_delay_us(client) + TRANSIT_MARGIN_US + context.clock_error_us;
    // A fault that ends while the request is held for a future part delays nothing.
    let published_us = context
        .find_part(&transfer.part)
        .and_then(|published| published.part.fully_sent_us)
        .unwrap_or(0);
    let serving = Interval::new(transfer.arrival_us.max(published_us), transfer.end_us);
    let is_disturbed =
        transfer.outcome != TransferOutcome::Complete || serving.length_us() > TRANSIT_MARGIN_US;
    // The tap is at the server. It sees a request that a fault held back only once TCP has
    // retransmitted it, and cannot see what happens to the last bytes on their way.
    let sent_us = transfer
        .arrival_us
        .saturating_sub(GRACE_US)
        .max(transfer.connection_us);
    let request_transit = (published_us < transfer.arrival_us)
        .then(|| Interval::new(sent_us.max(published_us), transfer.arrival_us));
    let response_transit = Interval::new(transfer.end_us, transfer.end_us);
    context.availability.list_faults().any(|fault| {
        let is_during = |interval: Interval| {
            fault
                .interval
                .overlaps(interval.widen(context.clock_error_us, margin_us))
        };
        let holds_bytes = fault.halts(client) || fault.blocks_link(client, server);
        let resets_connection = fault.halts(server) && fault.fault.kind.ends_process();
        let slows_server = fault.halts(server)
            || fault.is_kind_on(FaultKind::SlowDisk, server)
            || fault.is_kind_on(FaultKind::CpuLimit, server);
        let refill = Interval::new(fault.interval.start_us, fault.refill_end_us());
        let is_refilling = fault.fault.kind.destroys_data()
            && fault.targets.contains(server)
            && refill.overlaps(serving);
        (is_disturbed && is_refilling)
            || (is_disturbed && (holds_bytes || slows_server) && is_during(serving))
            || (holds_bytes && request_transit.is_some_and(is_during))
            || ((holds_bytes || resets_connection) && is_during(response_transit))
    })
}

fn check_origin_clients(context: &Context, findings: &mut Findings) {
    for traffic in &context.evidence.traffic {
        if context.has_role(&traffic.client, Role::Edge)
            && context.has_role(&traffic.server, Role::Origin)
        {
            let message = format!(
                "{} connected to {}, bypassing the shields",
                traffic.client, traffic.server
            );
            findings.add_violation(Predicate::P5a, traffic.start_us, message);
        }
    }
}

fn check_collapsing<'a>(
    context: &Context,
    inbound: impl Iterator<Item = &'a Vec<&'a Transfer>>,
    findings: &mut Findings,
) {
    let faults = context.availability.collect_intervals(|fault| {
        let kind = fault.fault.kind;
        let restarts_edges = kind.ends_process()
            && fault
                .targets
                .iter()
                .all(|name| context.has_role(name, Role::Edge));
        !restarts_edges && !matches!(kind, FaultKind::Evict | FaultKind::Steer | FaultKind::Drain)
    });
    let faults = context.widen_intervals(faults.iter(), GRACE_US);
    for transfers in inbound.filter(|transfers| context.has_role(&transfers[0].client, Role::Edge))
    {
        if transfers
            .iter()
            .any(|transfer| faults.overlaps(transfer.to_interval()))
        {
            continue;
        }
        findings.count_checks(Predicate::D1, 1);
        let mut transfers = transfers.clone();
        transfers.sort_by_key(|transfer| transfer.arrival_us);
        // A cancellation and the next request may travel on different connections, and pass each other.
        let overlaps = |pair: &&[&Transfer]| {
            let delays =
                [&pair[0].client, &pair[0].server].map(|name| context.get_origin_delay_us(name));
            let margin_us = delays[0].max(delays[1]) + TRANSIT_MARGIN_US + context.clock_error_us;
            let is_same_connection = pair[0].connection_us == pair[1].connection_us;
            pair[1].arrival_us + if is_same_connection { 0 } else { margin_us } < pair[0].end_us
        };
        if let Some(pair) = transfers.windows(2).find(overlaps) {
            let proof: String = pair
                .iter()
                .map(|transfer| context.describe_transfer(transfer))
                .collect();
            let message = format!(
                "{} had two transfers of one part in flight{proof}",
                pair[0].client
            );
            findings.add_timing_violation(Predicate::D1, pair[1].arrival_us, message);
        }
    }
}

fn check_streaming<'a>(
    context: &Context,
    inbound: impl Iterator<Item = &'a Vec<&'a Transfer>>,
    findings: &mut Findings,
) {
    let is_slow = |transfer: &&Transfer| {
        let is_complete = transfer.outcome == TransferOutcome::Complete;
        is_complete
            && transfer
                .first_byte_us
                .is_some_and(|us| us + SLOW_CROSSING_US < transfer.end_us)
    };
    let crossings: Vec<_> = inbound.flatten().copied().filter(is_slow).collect();
    let waiters = collect_waiters(context, &crossings);
    for crossing in crossings {
        let node = crossing.client.as_str();
        let link_delay_us = context
            .get_origin_delay_us(node)
            .abs_diff(context.get_origin_delay_us(&crossing.server));
        let crossed_us = crossing.end_us + link_delay_us + context.clock_error_us;
        for waiter in &waiters[&(node, &crossing.part)] {
            let wait = Interval::new(waiter.arrival_us, waiter.first_byte_us);
            let faults = context.availability.collect_intervals(|fault| {
                let delays_crossing = fault.fault.kind != FaultKind::RateCap
                    && fault.affects_link(node, &crossing.server);
                fault.halts(node) || fault.affects_link(node, waiter.client) || delays_crossing
            });
            if waiter.arrival_us + SLOW_CROSSING_US > crossing.end_us || faults.overlaps(wait) {
                continue;
            }
            findings.count_checks(Predicate::D2, 1);
            if waiter.first_byte_us > crossed_us {
                let message = format!(
                    "{node} sent its first byte to {} {} ms after it had received the last{}",
                    waiter.client,
                    (waiter.first_byte_us - crossed_us) / MILLISECOND,
                    context.describe_transfer(crossing)
                );
                findings.add_timing_violation(Predicate::D2, waiter.first_byte_us, message);
            }
        }
    }
}

/// Returns the requests of nodes and sampled players for the part of each crossing.
fn collect_waiters<'a>(
    context: &'a Context,
    crossings: &[&'a Transfer],
) -> HashMap<(&'a str, &'a PartId), Vec<Waiter<'a>>> {
    let (mut waiters, mut ids_by_path) = (HashMap::new(), HashMap::new());
    for crossing in crossings {
        waiters.insert((crossing.client.as_str(), &crossing.part), Vec::new());
        let paths = context
            .find_part(&crossing.part)
            .into_iter()
            .flat_map(|part| &part.part.locations);
        ids_by_path.extend(paths.map(|path| (path, &crossing.part)));
    }
    let mut add_waiter = |key, client, arrival_us, first_byte_us: Option<u64>| {
        if let Some((waiters, first_byte_us)) = waiters.get_mut(&key).zip(first_byte_us) {
            waiters.push(Waiter {
                client,
                arrival_us,
                first_byte_us,
            });
        }
    };
    // The first byte that a resumed request needs may be among the last to cross.
    for transfer in context
        .evidence
        .transfers
        .iter()
        .filter(|transfer| !transfer.is_resumed)
    {
        let key = (transfer.server.as_str(), &transfer.part);
        add_waiter(
            key,
            transfer.client.as_str(),
            transfer.get_due_us(),
            transfer.first_byte_us,
        );
    }
    for request in context.evidence.history.samples.values().flatten() {
        if let Some(&id) = ids_by_path.get(&request.url) {
            let key = (context.resolve_name(&request.edge), id);
            add_waiter(key, VIEWERS, request.sent_us, request.first_byte_us);
        }
    }
    waiters
}
