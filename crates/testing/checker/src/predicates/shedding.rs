//! P5b: a shield starts or sheds each request within 1.5 s, and sheds only under overload.

use std::collections::{BTreeSet, HashMap};

use livetier_history::Predicate;

use super::{Context, DELAY_ALLOWANCE_US, Findings, GRACE_US, RELEASE_MARGIN_US};
use crate::{
    observation::{Priority, Transfer, TransferOutcome},
    run::{FaultKind, Role},
    time::{Interval, IntervalSet, MILLISECOND, SECOND},
};

/// The Retry-After of a shield's 503, which an edge may obey by refusing its viewers.
const RETRY_AFTER_US: u64 = SECOND;
const QUEUE_LIMIT_US: u64 = 1_500 * MILLISECOND;

/// When the failures on one link to a shield are excused.
struct Exemptions {
    /// The shield was not running, its client was not reading, or the link did not work.
    interrupted: IntervalSet,
    no_path: IntervalSet,
    no_quorum: IntervalSet,
    /// The shield had no link of its own to an origin that holds the data.
    no_direct_path: IntervalSet,
    overload: IntervalSet,
}

pub fn check_shedding(context: &Context, findings: &mut Findings) {
    let mut exemptions_by_link = HashMap::new();
    for transfer in context
        .list_transfers_to(Role::Shield)
        .filter(|transfer| context.is_timed(transfer))
    {
        let Some(part) = context.find_part(&transfer.part) else {
            continue;
        };
        let exemptions = exemptions_by_link
            .entry((&transfer.client, &transfer.server))
            .or_insert_with(|| Exemptions::new(context, &transfer.client, &transfer.server));
        if transfer.end_us >= part.expiry_us {
            continue;
        }
        let describe_problem = |problem| {
            format!(
                "{} {problem}{}",
                transfer.server,
                context.describe_transfer(transfer)
            )
        };
        let is_interrupted = exemptions.interrupted.overlaps(transfer.to_interval());
        let available_us =
            part.ack_us + context.get_origin_delay_us(&transfer.server) + context.clock_error_us;
        findings.count_checks(Predicate::P5b, (!is_interrupted).into());
        if let Some(problem) = evaluate_answer(transfer, available_us, is_interrupted) {
            findings.add_violation(Predicate::P5b, transfer.end_us, describe_problem(problem));
        } else if !is_interrupted
            && let Some(problem) =
                evaluate_timing(transfer, part.ack_us + context.clock_error_us, exemptions)
                    .or_else(|| evaluate_refusal(context, transfer, available_us, exemptions))
        {
            findings.add_timing_violation(
                Predicate::P5b,
                transfer.end_us,
                describe_problem(problem),
            );
        }
    }
    check_priorities(context, findings);
}

/// Returns when the Retry-After of a shield in a scheduled overload applied to `edge`: for rewinds,
/// and for other requests, which a shed rewind does not excuse. Returns `None` if no tap saw `edge`.
pub fn find_shedding_times(context: &Context, edge: &str) -> Option<[IntervalSet; 2]> {
    let transfers = context.list_transfers_from(edge);
    transfers.first()?;
    let mut overloads = HashMap::new();
    let (mut rewinds, mut others) = (Vec::new(), Vec::new());
    for transfer in transfers
        .iter()
        .filter(|transfer| context.is_shed(transfer))
    {
        let overload = overloads.entry(&transfer.server).or_insert_with(|| {
            context.widen_intervals(context.find_overload_times(&transfer.server).iter(), 0)
        });
        if overload.overlaps(transfer.to_interval()) {
            let refusal = Interval::new(transfer.end_us, transfer.end_us);
            rewinds.push(refusal);
            others.extend((transfer.priority != Priority::Rewind).then_some(refusal));
        }
    }
    let duration_us = RETRY_AFTER_US + context.get_origin_delay_us(edge);
    Some([rewinds, others].map(|refusals| context.widen_intervals(refusals, duration_us)))
}

impl Exemptions {
    fn new(context: &Context, client: &str, shield: &str) -> Self {
        let interrupted = context.availability.collect_intervals(|fault| {
            fault.halts(shield) || fault.halts(client) || fault.blocks_link(client, shield)
        });
        let paths = context.availability.get_paths(shield);
        Self {
            interrupted: context.widen_intervals(interrupted.iter(), RELEASE_MARGIN_US),
            no_path: context.widen_intervals(paths.no_media_path, GRACE_US),
            no_direct_path: context.widen_intervals(paths.no_direct_path, GRACE_US),
            no_quorum: context.widen_intervals(paths.no_live_path, 0),
            overload: context.widen_intervals(context.find_overload_times(shield).iter(), 0),
        }
    }
}

/// Finds the answers that no delay can make right. The shield can know the part from `available_us`.
fn evaluate_answer(
    transfer: &Transfer,
    available_us: u64,
    is_interrupted: bool,
) -> Option<&'static str> {
    match transfer.status {
        Some(503) => {
            (!transfer.has_retry_after).then_some("answered 503 without a valid Retry-After")
        }
        _ if transfer.end_us <= available_us => None,
        Some(200..300) | None => {
            let is_reset = transfer.outcome == TransferOutcome::ServerReset
                && transfer.first_byte_us.is_none()
                && transfer.preceded_until_us == 0;
            (is_reset && !is_interrupted).then_some("reset a request instead of shedding it")
        }
        Some(_) => Some("answered a request for an acknowledged part with an error other than 503"),
    }
}

fn evaluate_timing(
    transfer: &Transfer,
    ack_us: u64,
    exemptions: &Exemptions,
) -> Option<&'static str> {
    let due_us = transfer.get_due_us().max(ack_us);
    if transfer.first_byte_us.unwrap_or(transfer.end_us) > due_us + QUEUE_LIMIT_US {
        return Some("neither started nor shed a request within 1.5 s");
    }
    let has_path = !exemptions.no_path.overlaps(transfer.to_interval());
    (transfer.longest_pause_us > QUEUE_LIMIT_US && has_path)
        .then_some("made no progress on a body for 1.5 s")
}

/// A refusal is the right answer of a shield that is short of CPU time, so it counts as a missed
/// time limit.
fn evaluate_refusal(
    context: &Context,
    transfer: &Transfer,
    available_us: u64,
    exemptions: &Exemptions,
) -> Option<&'static str> {
    let is_during = |times: &IntervalSet| times.overlaps(transfer.to_interval());
    // A fetch that was held through a loss of quorum times out unless its part arrives first.
    let was_held = transfer.priority == Priority::Live && is_during(&exemptions.no_quorum);
    let allowance_us = if was_held { DELAY_ALLOWANCE_US } else { 0 };
    // A path has at most two shields, so a shield need not relay its peer's request to a third.
    let needs_third_shield = || {
        context.has_role(&transfer.client, Role::Shield)
            && (is_during(&exemptions.no_direct_path)
                || may_have_lost_part(context, transfer, available_us))
    };
    let is_exempt = !transfer.is_refused()
        || transfer.end_us <= available_us + allowance_us
        || is_during(&exemptions.overload)
        || is_during(&exemptions.no_path)
        || needs_third_shield();
    (!is_exempt).then_some(match transfer.priority {
        Priority::Rewind => "refused a rewind, with a path and no scheduled overload",
        _ => "refused a request, with a path and no scheduled overload",
    })
}

/// Whether a fault of the shield's disk could have destroyed the part. P5a forbids a second origin
/// fetch, so the shield's only path to such a part is through another shield.
fn may_have_lost_part(context: &Context, transfer: &Transfer, available_us: u64) -> bool {
    let kinds = [
        FaultKind::FullDisk,
        FaultKind::FailingFsync,
        FaultKind::CorruptFile,
    ];
    let stored = Interval::new(available_us, transfer.end_us);
    context.availability.list_faults().any(|fault| {
        fault.interval.overlaps(stored)
            && kinds
                .iter()
                .any(|&kind| fault.is_kind_on(kind, &transfer.server))
    })
}

/// Reports each live request that a shield shed between two seconds in which it admitted rewinds.
fn check_priorities(context: &Context, findings: &mut Findings) {
    let admitted_rewinds: BTreeSet<_> = context
        .list_transfers_to(Role::Shield)
        .filter(|transfer| transfer.priority == Priority::Rewind && transfer.byte_count > 0)
        .map(|transfer| (&transfer.server, transfer.arrival_us))
        .collect();
    for transfer in context
        .list_shed_transfers()
        .filter(|transfer| transfer.priority == Priority::Live)
    {
        let (shield, time_us) = (&transfer.server, transfer.end_us);
        let has_admission = |start_us, end_us| {
            admitted_rewinds
                .range((shield, start_us)..=(shield, end_us))
                .next()
                .is_some()
        };
        if has_admission(time_us.saturating_sub(SECOND), time_us)
            && has_admission(time_us, time_us + SECOND)
            && context.find_overload_times(shield).contains(time_us)
        {
            let proof = context.describe_transfer(transfer);
            let message = format!("{shield} shed a live request while it admitted rewinds{proof}");
            findings.add_timing_violation(Predicate::P5b, time_us, message);
        }
    }
}
