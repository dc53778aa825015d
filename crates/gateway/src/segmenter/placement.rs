//! Chooses the session of a track whose timestamps have started or jumped, and their shift.
//!
//! A new session needs a break in every live track. A track that breaks alone is shifted to the
//! time of the others, so that it cannot move them.

use super::{
    Context,
    attribution::{ANNOUNCEMENT_TIMEOUT_US, Candidate},
    ordering::Continuity,
    run::TIMESTAMP_TOLERANCE_US,
    session::Session,
};
use crate::clock::Time;

/// Tracks that start within this time of each other can share a clock.
const JOIN_WINDOW_US: i64 = 5_000_000;
/// Tracks that jump together end their reorder waits within this time of each other.
const MIN_HOLD_US: i64 = 700_000;

/// A track's position on the stream's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Placement {
    pub session: u64,
    /// Added to the encoder's timestamps.
    pub offset_us: i64,
    /// The end of the latest fragment, after the shift.
    pub end_us: i64,
    /// The encoder's timestamp and the running time when `offset_us` was chosen.
    pub break_start_us: i64,
    pub break_at_us: i64,
}

/// What a track's decisions need to know about another track that has media.
#[derive(Clone, Copy)]
pub(super) struct Peer {
    pub placement: Placement,
    pub is_video: bool,
    /// The running time at which its latest fragment was accepted.
    pub advanced_at_us: i64,
    pub announced_at: Time,
    pub repeated_at: Option<Time>,
    /// When its current run replaced another.
    pub restarted_at_us: Option<i64>,
    pub has_pending_init: bool,
    /// A fragment waits for its placement.
    pub is_at_break: bool,
}

/// A fragment that does not continue its track in the newest session.
pub(super) struct Break<'a> {
    pub candidate: &'a Candidate,
    pub continuity: Continuity,
    pub previous: Option<Placement>,
    /// The running times of the track's latest section, and of the first attempt at this placement.
    pub announced_at_us: i64,
    pub held_since_us: i64,
}

#[derive(Clone, Copy)]
pub(super) enum Destination {
    /// The newest session, on the track's previous clock.
    Unchanged,
    /// The newest session, with this shift.
    Shifted(i64),
    NewSession,
}

impl Break<'_> {
    /// Returns `None` while other tracks may still reach the same break.
    pub fn choose_destination(
        &self,
        newest: Option<&Session>,
        context: &Context,
    ) -> Option<Destination> {
        let Some(session) = newest else {
            return Some(Destination::NewSession);
        };
        let (fragment, arrival) = (&self.candidate.fragment, self.candidate.arrival);
        let expected_us = session.clock.estimate_media_time(arrival.wall_us);
        let previous = self
            .previous
            .filter(|previous| previous.session == session.id);
        if let Some(previous) = previous {
            let limit_us = expected_us.max(session.newest_end_us) + context.get_hold_us();
            let range_us =
                previous.end_us - TIMESTAMP_TOLERANCE_US.min(fragment.duration_us() / 2)..=limit_us;
            if range_us.contains(&(fragment.start_us + previous.offset_us)) {
                return Some(Destination::Unchanged);
            }
        } else if self.can_join(session, context) {
            return Some(Destination::Shifted(0));
        }
        if context
            .peers
            .iter()
            .all(|peer| self.has_stopped(peer, context))
        {
            return Some(Destination::NewSession);
        }
        let deadline_us =
            (arrival.running_us + context.get_hold_us()).max(self.held_since_us + MIN_HOLD_US);
        if self.continuity != Continuity::Continuous && context.now.running_us < deadline_us {
            return None;
        }
        if let Some(offset_us) = self.find_shared_offset(session, context) {
            return Some(Destination::Shifted(offset_us));
        }
        let estimate_us = expected_us - fragment.duration_us();
        // The estimate is inexact, so a jump without a loss continues where the track stopped.
        let tolerance_us = if self.continuity == Continuity::Jump {
            context.target_us / 2
        } else {
            0
        };
        let start_us = match previous {
            Some(previous) if estimate_us <= previous.end_us + tolerance_us => previous.end_us,
            _ => estimate_us,
        };
        Some(Destination::Shifted(start_us - fragment.start_us))
    }

    /// Whether the fragment's timestamps are those of `session`, which another track has begun.
    fn can_join(&self, session: &Session, context: &Context) -> bool {
        let start_us = self.candidate.fragment.start_us;
        let mut members = context
            .peers
            .iter()
            .filter(|peer| peer.placement.session == session.id);
        let is_restart = self.previous.is_some() && self.continuity == Continuity::NewRun;
        let started_at_us = match self.continuity {
            Continuity::NewRun => self.announced_at_us,
            _ => self.candidate.arrival.running_us,
        };
        let delay_us = started_at_us - session.created_at_us;
        // The run that began the session has ended before this track had any media in it.
        if is_restart && delay_us > 0 && members.all(|peer| self.has_stopped(peer, context)) {
            return false;
        }
        let same_clock_us =
            session.start_us - JOIN_WINDOW_US..=session.newest_end_us + JOIN_WINDOW_US;
        (start_us - session.newest_end_us).abs() <= 2 * context.target_us
            || (delay_us <= JOIN_WINDOW_US
                && self.continuity != Continuity::Continuous
                && same_clock_us.contains(&start_us))
    }

    /// Whether `peer` is silent, or is about to break too.
    fn has_stopped(&self, peer: &Peer, context: &Context) -> bool {
        let arrived_at_us = self.candidate.arrival.running_us;
        let is_breaking = |peer: &Peer| {
            peer.is_at_break
                || (peer.has_pending_init
                    && arrived_at_us - peer.announced_at.running_us <= ANNOUNCEMENT_TIMEOUT_US)
        };
        // A track that breaks alone may silence the others by blocking its encoder.
        let time_us = if context.peers.iter().any(is_breaking) {
            context.now.running_us
        } else {
            arrived_at_us
        };
        is_breaking(peer) || time_us - peer.advanced_at_us > context.get_hold_us()
    }

    /// Returns the shift of a track that had the same break earlier, which keeps their lip sync.
    fn find_shared_offset(&self, session: &Session, context: &Context) -> Option<i64> {
        let (start_us, arrived_at_us) = (
            self.candidate.fragment.start_us,
            self.candidate.arrival.running_us,
        );
        let mut placements = context.peers.iter().map(|peer| peer.placement);
        let shared = placements.find(|other| {
            let is_same_break = self.previous.is_none_or(|previous| {
                other.break_at_us > previous.break_at_us.midpoint(arrived_at_us)
            });
            let continues_track = self.previous.is_some_and(|previous| {
                (start_us + other.offset_us - previous.end_us).abs() <= context.target_us
            });
            other.session == session.id
                && (start_us - other.break_start_us).abs() <= 2 * context.target_us
                && is_same_break
                && (continues_track || arrived_at_us - other.break_at_us <= JOIN_WINDOW_US)
        });
        shared.map(|other| other.offset_us)
    }
}
