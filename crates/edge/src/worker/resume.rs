//! Finds the segment at which a returning viewer continues, so that its playlist starts no later.
//!
//! A blocking reload names that segment. Stock players drop `_HLS_msn` when they retry, so a plain
//! reload takes it from its connection, or else from this edge's last outage or downtime.
//! See `journal/c3-returning-viewers.md`.

use std::time::Instant;

use livetier_manifest::{PlaylistVariant, ResumePoint, Span};
use livetier_timeline::{Epoch, Position, TrackId, TrackKind};

use super::{dispatch::RequestContext, view::StreamView};
use crate::{
    downtime::{Downtime, MAX_RETRY_DELAY},
    rules::Confirmation,
};

/// A player's downloads trail the end of its last playlist by up to this many segments.
pub const DOWNLOAD_LAG_SEGMENTS: u64 = 3;
pub const LIVE_PLAYLIST: PlaylistVariant = PlaylistVariant {
    span: Span::Live,
    is_delta: false,
};

/// Whether the edge is cut off now, and whether it was down before this process.
#[derive(Clone, Copy)]
pub struct Outages<'a> {
    pub confirmation: Confirmation,
    pub downtime: &'a Downtime,
}

/// A connection's position in the video and in the audio, whose playlists are reloaded separately.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlaybackPositions([PlaybackPosition; 2]);

impl PlaybackPositions {
    #[inline]
    pub fn get_position(&mut self, kind: TrackKind) -> &mut PlaybackPosition {
        &mut self.0[usize::from(kind == TrackKind::Audio)]
    }
}

/// The segments that a viewer has reached in the stream that it last reloaded.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlaybackPosition {
    point: Option<(Epoch, ResumePoint)>,
    /// The first segment of the short playlist at the last reload, if that was a plain one.
    first_listed_msn: Option<u64>,
}

impl PlaybackPosition {
    /// Records a reload whose directive names `position`.
    #[inline]
    pub fn record_blocking_reload(&mut self, epoch: Epoch, position: Position) -> ResumePoint {
        let point = create_point(position.msn);
        *self = Self {
            point: Some((epoch, point)),
            first_listed_msn: None,
        };
        ResumePoint {
            known_part_count: position.part,
            ..point
        }
    }

    /// Records a request for segment `msn`. One that precedes the short playlist is a rewind.
    #[inline]
    pub fn record_download(&mut self, epoch: Epoch, msn: u64) {
        if let Some((point_epoch, point)) = &mut self.point
            && *point_epoch == epoch
            && self
                .first_listed_msn
                .is_some_and(|first_msn| first_msn <= msn)
        {
            point.download_msn = msn;
        }
    }

    /// Returns where the viewer of a plain reload continues. Moves the position to the live edge,
    /// unless the reload is likely to be refused.
    pub fn record_plain_reload(
        &mut self,
        stream: &StreamView,
        track: TrackId,
        outages: Outages,
        context: RequestContext,
    ) -> Option<ResumePoint> {
        let (listing, now) = (&stream.listing, context.arrived_at);
        let view = &stream.tracks[usize::from(track)];
        let restart_msn = outages.downtime.get_resume_msn(listing.epoch, track, now);
        let outage_msns = restart_msn
            .into_iter()
            .chain(view.outage_position.get_msn(now));
        // A cache's connection has many viewers, so its own position does not replace an outage's.
        let own_point = self.point.filter(|(epoch, _)| *epoch == listing.epoch);
        let points = outage_msns
            .map(create_point)
            .chain(own_point.map(|(_, point)| point));
        let point = points.reduce(|first, second| ResumePoint {
            download_msn: first.download_msn.min(second.download_msn),
            incomplete_msn: first.incomplete_msn.min(second.incomplete_msn),
            ..first
        });
        let live_point = create_point(view.progress.incomplete_msn);
        let situation = stream.get_situation(track, outages.confirmation, now, now);
        if view.progress.last_listed.is_some()
            && situation.is_listing_fresh()
            && let Some(extent) =
                listing.find_resumed_extent(track, LIVE_PLAYLIST, point.unwrap_or(live_point))
        {
            *self = Self {
                point: Some((listing.epoch, live_point)),
                first_listed_msn: Some(extent.msns.start),
            };
        }
        point
    }
}

pub fn create_point(incomplete_msn: u64) -> ResumePoint {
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
