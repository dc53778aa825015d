//! Tells an encoder that reconnects from one that restarts on the same content. Both repeat their
//! initialization section and their first fragments.

use livetier_cmaf::Fragment;

use super::{
    Context,
    attribution::{MAX_REQUEST_DELAY_US, TrackInput},
    run::Run,
};

/// Unless a reply asks for more, an encoder that reconnects repeats at most this many segments from
/// the start of its run.
const MAX_REPEATED_SEGMENTS: i64 = 3;

impl TrackInput {
    /// Whether `fragment`, which repeats the one of `current` with `hash`, begins a new run. An encoder
    /// that restarts does so in other tracks too, or has no other live track.
    pub fn excludes_reconnection(
        &self,
        current: &Run,
        fragment: &Fragment,
        hash: u64,
        context: &Context,
    ) -> bool {
        let repeated_us = -current.measure_hole(fragment);
        let threshold_us = self.get_restart_threshold_us(current);
        let silent_before_us = self.announcement.arrival.running_us - context.get_hold_us();
        let peers = &context.peers;
        let is_whole_encoder = peers
            .iter()
            .any(|peer| peer.announced_at.wall_us > threshold_us)
            || peers
                .iter()
                .all(|peer| peer.advanced_at_us < silent_before_us);
        let is_long_repetition = repeated_us > MAX_REPEATED_SEGMENTS * context.target_us
            || (is_whole_encoder && repeated_us >= context.get_hold_us());
        self.has_restart_evidence(current, context)
            || (is_long_repetition && !awaits_retry(current, hash))
    }

    /// Whether a retry explains the latest section: a reply has asked for one, or some track has
    /// repeated a fragment since.
    pub fn has_reconnected(&self, current: &Run, context: &Context) -> bool {
        let peer_times = context.peers.iter().map(|peer| peer.repeated_at);
        let repeated_at = peer_times.fold(current.repeated_at, Option::max);
        (repeated_at > Some(self.announcement.arrival)
            || awaits_retry(current, current.latest.hash))
            && self.announcement.init == current.init
            && !self.has_restart_evidence(current, context)
    }

    /// Whether something other than the track's own requests shows that `current` has ended.
    fn has_restart_evidence(&self, current: &Run, context: &Context) -> bool {
        let threshold_us = Some(self.get_restart_threshold_us(current));
        current.is_stream_deleted
            || context.restart_declared_at_us > threshold_us
            || (context.peers.iter()).any(|peer| peer.restarted_at_us > threshold_us)
    }

    /// Events after the result belong to the latest section, and earlier ones to the start of `current`.
    fn get_restart_threshold_us(&self, current: &Run) -> i64 {
        current.id.midpoint(self.announcement.arrival.wall_us)
    }
}

/// Whether a reply has asked for the fragment with `hash` again, and `run` has not long continued without it.
fn awaits_retry(run: &Run, hash: u64) -> bool {
    run.find_receipt(hash)
        .and_then(|receipt| receipt.get_retry_request_time())
        .is_some_and(|time_us| run.arrival.wall_us - time_us <= MAX_REQUEST_DELAY_US)
}
