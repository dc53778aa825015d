//! Finds the segment at which a returning viewer continues, so that its playlist starts no later.
//!
//! A blocking reload names that segment. Stock players drop `_HLS_msn` when they retry, so a plain
//! reload takes it from this edge's last outage or downtime, or from [`super::downloads`].
//! See `journal/c3-returning-viewers.md`.

use std::time::Instant;

use livetier_manifest::{PlaylistVariant, ResumePoint, Span};
use livetier_timeline::{Position, TrackId};

use super::view::StreamView;
use crate::downtime::{Downtime, MAX_RETRY_DELAY};

/// A player's downloads trail the end of its last playlist by up to this many segments.
pub const DOWNLOAD_LAG_SEGMENTS: u64 = 3;
pub const LIVE_PLAYLIST: PlaylistVariant = PlaylistVariant {
    span: Span::Live,
    is_delta: false,
};

/// Returns the resume point of a reload whose directive names `position`.
#[inline]
pub fn create_directive_point(position: Position) -> ResumePoint {
    ResumePoint {
        known_part_count: position.part,
        ..create_point(position.msn)
    }
}

/// Returns where the viewers of the edge's last outage or downtime continue, while they may still retry.
pub fn find_outage_point(
    stream: &StreamView,
    track: TrackId,
    downtime: &Downtime,
    now: Instant,
) -> Option<ResumePoint> {
    let restart_msn = downtime.get_resume_msn(stream.listing.epoch, track, now);
    let outage_position = stream.tracks[usize::from(track)].outage_position;
    let msns = restart_msn.into_iter().chain(outage_position.get_msn(now));
    msns.min().map(create_point)
}

fn create_point(incomplete_msn: u64) -> ResumePoint {
    ResumePoint {
        download_msn: incomplete_msn.saturating_sub(DOWNLOAD_LAG_SEGMENTS),
        incomplete_msn,
        known_part_count: 0,
    }
}

/// The live segment of one track at the start of the last period in which the edge could not serve.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutagePosition {
    msn: u64,
    expires_at: Option<Instant>,
}

impl OutagePosition {
    /// Records that the edge cannot serve at `now`, when its listing ends at `live_msn`.
    pub fn record_outage(&mut self, live_msn: u64, now: Instant) {
        self.msn = self.get_msn(now).unwrap_or(live_msn);
        self.expires_at = Some(now + MAX_RETRY_DELAY);
    }

    /// Returns `None` once every refused viewer has had time to retry.
    pub fn get_msn(self, now: Instant) -> Option<u64> {
        (Some(now) < self.expires_at).then_some(self.msn)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn outage_position_is_the_first_one_and_expires_after_the_last_refusal() {
        let start = Instant::now();
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let mut position = OutagePosition::default();
        assert_eq!(position.get_msn(start), None);
        position.record_outage(5, start);
        position.record_outage(9, get_time(8));
        assert_eq!(position.get_msn(get_time(17)), Some(5));
        assert_eq!(position.get_msn(get_time(18)), None);
        position.record_outage(20, get_time(30));
        assert_eq!(position.get_msn(get_time(30)), Some(20));
    }
}
