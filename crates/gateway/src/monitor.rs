//! Finds the faults of a stream that cause no failed request. No I/O.

use crate::{
    health::{Failure, FailureReason},
    period::get_silence_limit_us,
    spool::Spool,
};

const CHECK_INTERVAL_US: i64 = 1_000_000;
/// Added to the silence limit, this exceeds every wait for a track or for a takeover.
const STALL_MARGIN_US: i64 = 10_000_000;
/// A stream is created after its first segment, which can last this long.
const MAX_SEGMENT_US: i64 = 30_000_000;

#[derive(Default)]
pub(crate) struct Monitor {
    next_check_at_us: i64,
    /// The latest check has found a fault.
    pub is_degraded: bool,
    /// The time since which the spool has had parts, and none was published.
    stalled_since_us: Option<i64>,
    /// The time since which some track has had input without a long interruption.
    active_since_us: Option<i64>,
}

impl Monitor {
    pub fn record_progress(&mut self) {
        self.stalled_since_us = None;
    }

    /// Returns a failure once a second while the spool does not advance or a track is silent.
    pub fn check_spool(&mut self, spool: &Spool, now_us: i64) -> Option<Failure> {
        if now_us < self.next_check_at_us {
            return None;
        }
        self.next_check_at_us = now_us + CHECK_INTERVAL_US;
        let silence = self.check_silence(spool, now_us);
        let failure = self.check_progress(spool, now_us).or(silence);
        self.is_degraded = failure.is_some();
        failure
    }

    fn check_progress(&mut self, spool: &Spool, now_us: i64) -> Option<Failure> {
        let part_count = spool.count_parts();
        self.stalled_since_us = self
            .stalled_since_us
            .or(Some(now_us))
            .filter(|_| part_count > 0);
        let limit_us = spool
            .get_status()
            .map_or(MAX_SEGMENT_US, get_silence_limit_us)
            + STALL_MARGIN_US;
        let stalled_us = now_us - self.stalled_since_us?;
        if (spool.get_metadata().status.as_ref()).is_some_and(|status| status.ended) {
            return Some(FailureReason::Stalled.with_message(format!(
                "an earlier stream of this name has ended; delete it to publish {part_count} spooled parts"
            )));
        }
        (stalled_us >= limit_us).then(|| {
            FailureReason::Stalled.with_message(format!(
                "no origin acknowledged any of {part_count} spooled parts for {} s",
                stalled_us / 1_000_000
            ))
        })
    }

    fn check_silence(&mut self, spool: &Spool, now_us: i64) -> Option<Failure> {
        let active_since_us = self.active_since_us.take().unwrap_or(now_us);
        let status = spool.get_status().filter(|status| !status.ended)?;
        let limit_us = get_silence_limit_us(status);
        let mut arrivals = status.definition.tracks.iter().map(|track| {
            let name = &track.definition.name;
            (
                name,
                spool
                    .get_newest_part(name)
                    .map_or(i64::MIN, |part| part.info().received_at_us),
            )
        });
        let newest_us = arrivals.clone().map(|(_, time_us)| time_us).max()?;
        if newest_us < now_us - limit_us / 2 {
            return None;
        }
        self.active_since_us = Some(active_since_us);
        let (name, _) =
            arrivals.find(|(_, time_us)| newest_us - active_since_us.max(*time_us) >= limit_us)?;
        Some(FailureReason::SilentTrack.with_message(format!(
            "track {name:?} has had no media for over {} s, while other tracks continue",
            limit_us / 1_000_000
        )))
    }
}
