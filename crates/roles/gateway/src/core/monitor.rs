//! Finds the faults of a stream that cause no failed request.

use super::{sources::Sources, types::Context};
use crate::failure::{Failure, FailureReason};

const CHECK_INTERVAL_US: i64 = 1_000_000;
/// A track is silent after this time and three target durations.
const MIN_SILENCE_US: i64 = 6_000_000;
/// Added to the silence limit, this exceeds every wait for missing media.
const STALL_MARGIN_US: i64 = 10_000_000;

/// All times are running times.
#[derive(Default)]
pub(crate) struct Monitor {
    next_check_at_us: i64,
    /// The latest check has found a fault.
    pub is_degraded: bool,
    /// The time since which the spool has had fragments, and the origins have stored none.
    stalled_since_us: Option<i64>,
    /// The time since which some track has had input without a long interruption.
    active_since_us: Option<i64>,
}

impl Monitor {
    pub fn record_progress(&mut self) {
        self.stalled_since_us = None;
    }

    /// Returns a failure once a second while the spool does not advance, a restored stream has the name,
    /// or a track is silent.
    pub fn check_sources(&mut self, sources: &Sources, context: &Context) -> Option<Failure> {
        let now_us = context.running_us;
        if now_us < self.next_check_at_us {
            return None;
        }
        self.next_check_at_us = now_us + CHECK_INTERVAL_US;
        let limit_us = MIN_SILENCE_US.max(3 * context.get_target_duration_us());
        let silence = self.check_silence(sources, now_us, limit_us);
        let failure = (self.check_progress(sources, now_us, limit_us))
            .or_else(|| check_restored_stream(sources, now_us - limit_us))
            .or(silence);
        self.is_degraded = failure.is_some();
        failure
    }

    fn check_progress(&mut self, sources: &Sources, now_us: i64, limit_us: i64) -> Option<Failure> {
        let count = sources.spool.list_fragments().len();
        self.stalled_since_us = (self.stalled_since_us.or(Some(now_us))).filter(|_| count > 0);
        let stalled_us = now_us - self.stalled_since_us?;
        (stalled_us >= limit_us + STALL_MARGIN_US).then(|| {
            FailureReason::Stalled.with_message(format!(
                "no origin acknowledged any of {count} spooled fragments for {} s",
                stalled_us / 1_000_000
            ))
        })
    }

    fn check_silence(&mut self, sources: &Sources, now_us: i64, limit_us: i64) -> Option<Failure> {
        let active_since_us = self.active_since_us.take().unwrap_or(now_us);
        let mut active = (sources.sources.values())
            .filter(|source| source.received_at_us >= Some(now_us - limit_us / 2))
            .peekable();
        active.peek()?;
        self.active_since_us = Some(active_since_us);
        let (name, _) = active.find_map(|source| {
            source.tracks.iter().find(|(_, (track, _))| {
                let silent_since_us = track.received_at_us.unwrap_or(0).max(active_since_us);
                source.received_at_us >= Some(silent_since_us + limit_us)
            })
        })?;
        Some(FailureReason::SilentTrack.with_message(format!(
            "track {name:?} has had no media for over {} s, while other tracks continue",
            limit_us / 1_000_000
        )))
    }
}

/// Considers the sources that have had input since the running time `since_us`.
fn check_restored_stream(sources: &Sources, since_us: i64) -> Option<Failure> {
    let (id, _) = sources.sources.iter().find(|(_, source)| {
        source.follows_restored_stream() && source.received_at_us >= Some(since_us)
    })?;
    Some(FailureReason::Stalled.with_message(format!(
        "a restore has brought back an ended stream with this name, so run {id:?} is only recorded; archive that stream if you need it, and run `livetier stream delete` to publish the run"
    )))
}
