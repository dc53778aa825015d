//! Evidence for P3b, which the checker judges against the publisher's acknowledgements.

use livetier_history::MAX_TRAIL_PARTS;

use super::{Track, Validator};
use crate::clock::SECOND_US;
use crate::exchange::{Exchange, PlaylistReceipt};
use crate::net::Ending;

/// Send times this close together are recorded as one interval.
const MAX_SEND_GAP_US: u64 = 100_000;
/// Evidence is kept if a clock error of this size could make it a violation.
const CLOCK_MARGIN_US: u64 = 100_000;
const MAX_SCHEDULE_ENTRIES: usize = 4096;
/// A reload within this time of a failure and its Retry-After counts as a retry.
const MAX_RETRY_GAP_US: u64 = 2 * SECOND_US;

impl Validator {
    /// Records when the request for a 200 playlist was sent.
    pub(super) fn record_receipt(&mut self, exchange: &Exchange, receipt: &PlaylistReceipt) {
        let viewer = &exchange.request.viewer;
        if !viewer.is_self_limited() {
            let sent_us = receipt.sent_us - viewer.get_link_delay_us();
            let freshness = self.tracks[receipt.track]
                .freshness
                .entry(receipt.edge)
                .or_default();
            freshness.sent.entry(receipt.last).or_default().insert(
                sent_us,
                sent_us,
                MAX_SEND_GAP_US,
            );
        }
    }

    /// Records for how long every reload at the edge of `exchange` has failed.
    pub(super) fn record_reload_outcome(&mut self, exchange: &Exchange, is_complete: bool) {
        let (request, edge) = (&exchange.request, exchange.request.site.edge);
        if is_complete {
            self.failure_periods_us.remove(&edge);
            return;
        }
        if exchange.ending == Some(Ending::Cancelled) || request.viewer.is_self_limited() {
            return;
        }
        let retry_after_s = exchange.get_head().and_then(|head| head.retry_after_s);
        let gap_us = u64::from(retry_after_s.unwrap_or(0)) * SECOND_US + MAX_RETRY_GAP_US;
        let earlier = self
            .failure_periods_us
            .get(&edge)
            .filter(|period| exchange.issued_us < period.end);
        let start_us = earlier.map_or(exchange.end_us, |period| period.start);
        self.failure_periods_us
            .insert(edge, start_us..exchange.end_us + gap_us);
        if let Some(source) = request
            .source
            .as_ref()
            .filter(|_| start_us < exchange.end_us)
        {
            let freshness = self.tracks[source.track].freshness.entry(edge).or_default();
            freshness.failing.insert(start_us, exchange.end_us, 0);
        }
    }

    /// Records how long a reload was open while its viewer knew no newer part.
    pub(super) fn record_waiting(&mut self, exchange: &Exchange) {
        let (request, viewer) = (&exchange.request, &exchange.request.viewer);
        let (Some(previous), Some(sent_us)) = (&request.previous, exchange.sent_us) else {
            return;
        };
        // A viewer that paused, or came from another edge, is behind through no fault of this edge,
        // which gets one second to answer. A refusal after the edge's own playlist counts when it
        // arrives, since the edge may have lost its path after the reload was sent.
        let start_us = match previous.edge == request.site.edge {
            true if exchange.issued_us == previous.end_us => sent_us,
            true if exchange.get_status() == Some(503) => exchange.end_us.min(sent_us + SECOND_US),
            _ => sent_us + SECOND_US,
        };
        if start_us <= exchange.end_us && !viewer.is_self_limited() {
            let delay_us = viewer.get_link_delay_us();
            let freshness = self.tracks[previous.track]
                .freshness
                .entry(request.site.edge)
                .or_default();
            let states = if viewer.refused_us.get() >= previous.end_us {
                &mut freshness.refused
            } else {
                &mut freshness.waiting
            };
            states.entry(previous.last).or_default().insert(
                start_us - delay_us,
                exchange.end_us - delay_us,
                0,
            );
        }
    }
}

impl Track {
    /// Drops the entries that ended before `before_us` and cannot show a violation: a part is never
    /// acknowledged before its scheduled send, so nothing is stale until 4 later parts were due.
    pub(super) fn prune_freshness(&mut self, before_us: u64) {
        let find_stale_time_us = |position| {
            let (index, _) = self.schedule.get(&position)?;
            let later = self.schedule.range(position..).map(|(_, entry)| entry);
            later
                .take_while(|(later_index, _)| {
                    later_index.wrapping_sub(*index) <= MAX_TRAIL_PARTS as u64 + 1
                })
                .last()
                .map(|(_, scheduled_us)| *scheduled_us)
        };
        for map in self
            .freshness
            .values_mut()
            .flat_map(|edge| [&mut edge.sent, &mut edge.waiting, &mut edge.refused])
        {
            map.retain(|position, intervals| {
                let is_old = intervals.iter().all(|interval| interval.end_us < before_us);
                if is_old && let Some(stale_us) = find_stale_time_us(*position) {
                    intervals.retain(|_, end_us| end_us + CLOCK_MARGIN_US >= stale_us);
                }
                self.evidence.fresh_state_count += u64::from(intervals.is_empty());
                !intervals.is_empty()
            });
        }
        while self.schedule.len() > MAX_SCHEDULE_ENTRIES {
            self.schedule.pop_first();
        }
    }
}
