//! Derives from the taps which parts an edge certainly held.

use std::collections::HashMap;

use super::{Context, DELAY_ALLOWANCE_US};
use crate::{
    observation::{PartId, TransferOutcome},
    run::FaultKind,
    time::{Interval, IntervalSet},
};

/// The smallest cache that can be configured keeps this much of the newest parts.
const RETAINED_BYTES: u64 = 4 << 20;

/// The parts that one edge received.
pub struct CachedParts<'a> {
    /// When each complete transfer of a part had arrived.
    arrivals: HashMap<&'a PartId, Vec<Interval>>,
    /// The end of each transfer, in order, with the bytes of all earlier ones.
    byte_totals: Vec<(u64, u64)>,
    /// When a restart or an eviction emptied the cache.
    losses: IntervalSet,
}

impl<'a> CachedParts<'a> {
    pub fn new(context: &Context<'a>, node: &str) -> Self {
        let mut transfers = context.list_transfers_from(node).to_vec();
        transfers.retain(|transfer| transfer.byte_count > 0);
        transfers.sort_by_key(|transfer| transfer.end_us);
        let transit_us =
            context.get_origin_delay_us(node) + DELAY_ALLOWANCE_US + context.clock_error_us;
        let (mut arrivals, mut byte_totals, mut total) = (HashMap::new(), Vec::new(), 0);
        for transfer in transfers {
            byte_totals.push((transfer.end_us, total));
            total += transfer.byte_count;
            // The tap is at the server, so a fault can still stop the last bytes.
            let transit = Interval::new(transfer.end_us, transfer.end_us + transit_us);
            let may_be_stopped = context.availability.list_faults().any(|fault| {
                fault.interval.overlaps(transit)
                    && (fault.affects_link(node, &transfer.server)
                        || fault.halts(node)
                        || fault.halts(&transfer.server))
            });
            if transfer.outcome == TransferOutcome::Complete && !may_be_stopped {
                let transits: &mut Vec<_> = arrivals.entry(&transfer.part).or_default();
                transits.push(transit);
            }
        }
        byte_totals.push((u64::MAX, total));
        let losses = context.availability.collect_intervals(|fault| {
            let kind = fault.fault.kind;
            (kind.ends_process() || kind == FaultKind::Evict) && fault.targets.contains(node)
        });
        Self {
            arrivals,
            byte_totals,
            losses: context.widen_intervals(losses.iter(), DELAY_ALLOWANCE_US),
        }
    }

    /// Whether the node held `part` throughout `interval`.
    pub fn holds_part(&self, part: &PartId, interval: Interval) -> bool {
        let mut transits = self.arrivals.get(part).into_iter().flatten();
        transits.any(|transit| {
            let stored = Interval::new(transit.start_us, interval.end_us);
            transit.end_us <= interval.start_us
                && !self.losses.overlaps(stored)
                && self.count_bytes_before(stored.end_us) - self.count_bytes_before(stored.start_us)
                    <= RETAINED_BYTES
        })
    }

    fn count_bytes_before(&self, time_us: u64) -> u64 {
        let totals = &self.byte_totals;
        totals[totals.partition_point(|&(end_us, _)| end_us < time_us)].1
    }
}
