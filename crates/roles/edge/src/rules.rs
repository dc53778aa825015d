//! Decides whether a request for a track's file is answered, held or refused. It performs no I/O
//! and reads no clock. Section numbers refer to draft-pantos-hls-rfc8216bis.

use std::time::{Duration, Instant};

use livetier_http::Round;
use livetier_manifest::{MediaFile, SKIP_BOUNDARY};
use livetier_timeline::{Position, StreamDefinition};

use crate::refusal::Refusal;

/// An edge whose newest confirmation is older than this refuses the requests that it would hold,
/// so that viewers move. A change of shields takes less.
const STALE_TIMEOUT: Duration = Duration::from_millis(1200);
/// The same while the origins report an election, during which no other edge has a newer part.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(2500);
/// The same while a majority of them does, so that this edge is not merely beside a cut-off origin.
const MAJORITY_ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// Even a stale edge holds a request for this long, in case its path has just returned.
const MIN_HOLD: Duration = Duration::from_millis(100);
/// A request for existing media starts or is refused within this time and one timer interval: 1 s.
pub const MEDIA_START_TIMEOUT: Duration = Duration::from_millis(850);
/// How far a playlist can trail the log when its viewer's next request arrives, beyond the age that
/// the viewer counts: [`STALE_TIMEOUT`], 1 s in a cache, and the time in transit.
const MAX_PLAYLIST_LAG: Duration = Duration::from_secs(3);
/// A part this many indices beyond the preload hint is still held.
const MAX_PARTS_BEYOND_HINT: u64 = 3;
/// Each attempt waits this long, so it must be well below the shortest timeout of a player: 600 ms in `web/`.
const END_TAG_DELAY: Duration = Duration::from_millis(300);
/// Exceeds the plain reload of the video. It has the same upper bound as [`END_TAG_DELAY`].
const PAUSED_TEXT_DELAY: Duration = Duration::from_millis(300);
/// In part targets. A key frame overruns its interval by 0.6 on a saturated thread, and by 1 on a link.
const MAX_ROUND_DELAY: f64 = 0.75;

/// What a blocking reload waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Directive {
    /// This part or a later one.
    Part(Position),
    /// The whole segment with this number.
    Segment(u64),
}

/// What to do with a request now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Serve,
    /// Decide again when the track changes.
    WaitForMedia,
    /// Decide again when a probe is answered.
    WaitForProbe,
    Refuse(Refusal),
}

/// Proof that a view includes everything that was committed at some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// When this edge sent the newest probe whose answer the view includes.
    pub probe_sent_at: Option<Instant>,
    /// When this edge started, or resumed from a pause.
    pub running_since: Instant,
    /// The time that every recent probe has taken. See [`crate::round_trip`].
    pub round_trip: Duration,
    /// When the best upstream last reported that its origins have no leader.
    pub leaderless_at: Option<Instant>,
    /// When it last reported that of a majority of the origins.
    pub majority_leaderless_at: Option<Instant>,
    /// The process is about to exit, so no further probe will be answered.
    pub is_closing: bool,
}

/// The positions of one track on this edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrackProgress {
    /// The last part that the playlists name.
    pub last_listed: Option<Position>,
    /// The number of the first segment that the playlists do not show as complete.
    pub incomplete_msn: u64,
    /// Requests for parts before this index are answered: those parts are listed or arrive slowly.
    pub released_part_end: u64,
    /// The index of the next part in this edge's timeline.
    pub committed_part_end: u64,
    /// The lowest free position in this edge's timeline.
    pub committed_next: Option<Position>,
    /// Present while the playlists lack a committed part: the last confirmation before its record.
    pub lagging_confirmation: Option<Confirmation>,
}

/// The limits that follow from a stream's definition.
#[derive(Clone, Copy, Debug)]
pub struct StreamLimits {
    /// A playlist is served only with a confirmation this recent, which bounds its lag to 3 parts.
    pub max_confirmation_age: Duration,
    /// Three target durations (section 6.2.5.2).
    pub hold_timeout: Duration,
    /// A viewer requests a delta only while its playlist is under half the skip boundary old
    /// (section 6.3.7). That playlist includes everything that was committed this long ago.
    pub max_delta_base_age: Duration,
    /// The Advance Part Limit (section 6.2.5.2).
    pub advance_part_limit: u32,
    pub part_target: Duration,
    target_duration: Duration,
}

/// Everything on which the decision about one request depends.
#[derive(Clone, Copy, Debug)]
pub struct DecisionInputs<'a> {
    pub limits: &'a StreamLimits,
    pub progress: &'a TrackProgress,
    pub has_ended: bool,
    /// Confirms the committed positions in `progress`.
    pub timeline: Confirmation,
    /// Confirms the listed positions in `progress`.
    pub listing: Confirmation,
    pub arrived_at: Instant,
    pub now: Instant,
}

impl Directive {
    /// Returns the first part that the directive waits for.
    pub fn to_position(self) -> Position {
        match self {
            Self::Part(position) => position,
            Self::Segment(msn) => Position { msn, part: 0 },
        }
    }
}

impl Confirmation {
    pub fn new(running_since: Instant) -> Self {
        Self {
            probe_sent_at: None,
            running_since,
            round_trip: Duration::ZERO,
            leaderless_at: None,
            majority_leaderless_at: None,
            is_closing: false,
        }
    }

    /// The read barrier: the view is no older than any that an edge served before `arrived_at`.
    pub fn is_after(self, arrived_at: Instant) -> bool {
        self.probe_sent_at > Some(arrived_at)
    }

    pub fn is_recent(self, max_age: Duration, now: Instant) -> bool {
        self.probe_sent_at
            .is_some_and(|sent_at| now <= sent_at + max_age)
    }

    pub fn is_stale(self, now: Instant) -> bool {
        let timeout = match self.leaderless_at > self.probe_sent_at {
            // The first confirmation after the election needs time to arrive.
            true if (self.majority_leaderless_at)
                .is_some_and(|instant| now < instant + STALE_TIMEOUT) =>
            {
                MAJORITY_ELECTION_TIMEOUT
            }
            true => ELECTION_TIMEOUT,
            false => STALE_TIMEOUT,
        };
        self.is_closing
            || (!self.is_recent(timeout, now) && now > self.running_since + STALE_TIMEOUT)
    }

    /// Whether to stop holding a request that arrived at `arrived_at`.
    pub fn has_timed_out(self, arrived_at: Instant, now: Instant) -> bool {
        self.is_stale(now) && now >= arrived_at + MIN_HOLD
    }
}

impl From<&StreamDefinition> for StreamLimits {
    fn from(definition: &StreamDefinition) -> Self {
        let part_target_us = definition.part_target_us();
        Self {
            // The lower bound leaves room for a probe's round trip from another region.
            max_confirmation_age: Duration::from_micros(
                (part_target_us * 5 / 2).clamp(400_000, 700_000),
            ),
            hold_timeout: Duration::from_micros(3 * definition.target_duration_us()),
            max_delta_base_age: Duration::from_micros(
                SKIP_BOUNDARY * definition.target_duration_us() / 2,
            ) + MAX_PLAYLIST_LAG,
            advance_part_limit: 3_000_000u64.div_ceil(part_target_us).max(3) as u32,
            part_target: Duration::from_micros(part_target_us),
            target_duration: Duration::from_micros(definition.target_duration_us()),
        }
    }
}

impl StreamLimits {
    /// Describes the responses that the publication of the part at `position` releases.
    ///
    /// A segment's first part has a key frame and about twice the mean size, so on a busy thread its
    /// responses overrun the next publication. The later parts wait for that backlog, each for a shorter
    /// time, so that none is left at the next key frame.
    pub fn describe_round(&self, position: Position, spacing: Duration) -> Round {
        let part_count = self
            .target_duration
            .div_duration_f64(self.part_target)
            .round();
        let compute_delay = |part: f64| {
            let remaining_share = (part_count - part).max(0.0) / (part_count - 1.0).max(1.0);
            self.part_target.mul_f64(MAX_ROUND_DELAY * remaining_share)
        };
        Round {
            interval: self.part_target,
            spacing,
            max_duration: self.part_target + compute_delay(f64::from(position.part) + 1.0),
        }
    }
}

impl DecisionInputs<'_> {
    /// Decides about a playlist that gets no further part. `is_last_reload` is a blocking reload that
    /// gets `EXT-X-ENDLIST`. Its viewer first has time to load the last parts, which hls.js would not do later.
    pub fn decide_ended_playlist(&self, is_last_reload: bool, needs_barrier: bool) -> Decision {
        // The playlist is final, but the stream may have been deleted.
        if needs_barrier && !self.timeline.is_after(self.arrived_at) {
            return self.hold(Decision::WaitForProbe, self.timeline);
        }
        let end_tag_at = self.arrived_at + END_TAG_DELAY;
        match is_last_reload && self.now < end_tag_at && !self.timeline.is_closing {
            true => Decision::WaitForProbe,
            false => Decision::Serve,
        }
    }

    /// Decides about a playlist that can still grow.
    pub fn decide_playlist(&self, directive: Option<Directive>, needs_barrier: bool) -> Decision {
        match directive.filter(|&directive| !self.is_listed(directive)) {
            Some(directive) if self.is_too_far_ahead(directive) => {
                self.refuse_after_barrier(Refusal::TooFarAhead)
            }
            Some(_) => self.hold(Decision::WaitForMedia, self.get_hold_confirmation()),
            None if self.is_listing_fresh()
                && (!needs_barrier || self.listing.is_after(self.arrived_at)) =>
            {
                Decision::Serve
            }
            None => self.hold(Decision::WaitForProbe, self.get_hold_confirmation()),
        }
    }

    /// Decides about a plain reload of text while the encoder pauses. After a change of pathway, hls.js would
    /// otherwise send its blocking reloads of text, audio and video at once, and three timeouts are fatal.
    pub fn decide_paused_text(&self, needs_barrier: bool) -> Decision {
        let is_due = self.now >= self.arrived_at + PAUSED_TEXT_DELAY || self.timeline.is_closing;
        match self.decide_playlist(None, needs_barrier) {
            Decision::Serve if !is_due => Decision::WaitForProbe,
            decision => decision,
        }
    }

    /// A confirmation is a round trip old when it arrives. On a long path, the listing may trail
    /// by half the usual age beyond that.
    pub fn is_listing_fresh(&self) -> bool {
        let usual_age = self.limits.max_confirmation_age;
        let max_age = (self.timeline.round_trip + usual_age / 2).clamp(usual_age, STALE_TIMEOUT);
        self.listing.is_recent(max_age, self.now)
    }

    /// Returns the confirmation whose staleness ends the hold of a reload. While probes are
    /// answered, a committed part may take two part targets to arrive.
    pub fn get_hold_confirmation(&self) -> Confirmation {
        let extension = (2 * self.limits.part_target).saturating_sub(STALE_TIMEOUT);
        let extended_at = self
            .listing
            .probe_sent_at
            .map(|sent_at| sent_at + extension);
        Confirmation {
            probe_sent_at: extended_at.min(self.timeline.probe_sent_at),
            ..self.timeline
        }
    }

    /// [`Decision::Serve`] means that `file` is not in the future. It may have expired.
    pub fn decide_media(&self, file: MediaFile) -> Decision {
        let progress = self.progress;
        let (is_released, is_imminent) = match (file, progress.committed_next) {
            (MediaFile::Init(_), _) => (true, true),
            (MediaFile::Part(index), _) => (
                index < progress.released_part_end,
                index <= progress.committed_part_end + MAX_PARTS_BEYOND_HINT,
            ),
            (MediaFile::Segment(msn), Some(next)) => (
                Position { msn, part: 0 } < next,
                msn <= next.msn.saturating_add(2),
            ),
            (MediaFile::Segment(_), None) => (false, true),
        };
        if is_released {
            Decision::Serve
        } else if is_imminent && !self.has_ended {
            self.wait_for_media()
        } else {
            self.refuse_after_barrier(Refusal::NotFound)
        }
    }

    /// Like [`Self::decide_media`], but an incomplete segment waits while this edge is stale.
    pub fn decide_held_media(&self, file: MediaFile) -> Decision {
        let is_incomplete =
            matches!(file, MediaFile::Segment(msn) if msn >= self.progress.incomplete_msn);
        if is_incomplete
            && !self.timeline.is_closing
            && self.timeline.is_stale(self.now)
            && self.now < self.arrived_at + self.limits.hold_timeout
        {
            return Decision::WaitForProbe;
        }
        self.decide_media(file)
    }

    /// A refusal that depends on the live position is final only if this edge is not lagging.
    pub fn refuse_after_barrier(&self, refusal: Refusal) -> Decision {
        if self.has_ended || self.timeline.is_after(self.arrived_at) {
            return Decision::Refuse(refusal);
        }
        self.hold(Decision::WaitForProbe, self.timeline)
    }

    pub fn wait_for_media(&self) -> Decision {
        self.hold(Decision::WaitForMedia, self.timeline)
    }

    fn hold(&self, wait: Decision, confirmation: Confirmation) -> Decision {
        if confirmation.has_timed_out(self.arrived_at, self.now) {
            Decision::Refuse(Refusal::Stale)
        } else if self.now >= self.arrived_at + self.limits.hold_timeout {
            Decision::Refuse(Refusal::HoldTimeout)
        } else {
            wait
        }
    }

    /// A part index beyond the end of its segment sorts before part 0 of the next segment.
    fn is_listed(&self, directive: Directive) -> bool {
        match directive {
            Directive::Part(position) => Some(position) <= self.progress.last_listed,
            Directive::Segment(msn) => msn < self.progress.incomplete_msn,
        }
    }

    /// Future segments may have any number of parts, so only those of the named segment count.
    fn is_too_far_ahead(&self, directive: Directive) -> bool {
        let Some(next) = self.progress.committed_next else {
            return false;
        };
        let position = directive.to_position();
        let existing_part_count = if position.msn == next.msn {
            next.part
        } else {
            0
        };
        position >= next
            && (position.msn - next.msn > 1 + u64::from(next.part > 0)
                || position.part - existing_part_count >= self.limits.advance_part_limit)
    }
}

#[cfg(test)]
mod tests {
    use livetier_relay::testing::build_definition;

    use super::*;

    /// Decides about a request for a listed part. The arguments are times before now, in ms.
    fn decide_reload(
        needs_barrier: bool,
        arrival_ms: u64,
        probe_ms: u64,
        resume_ms: u64,
    ) -> Decision {
        let now = Instant::now() + Duration::from_secs(60);
        let [arrived_at, probe_sent_at, running_since] =
            [arrival_ms, probe_ms, resume_ms].map(|age_ms| now - Duration::from_millis(age_ms));
        let confirmation = Confirmation {
            probe_sent_at: Some(probe_sent_at),
            ..Confirmation::new(running_since)
        };
        let inputs = DecisionInputs {
            limits: &StreamLimits::from(&build_definition(1)),
            progress: &TrackProgress {
                last_listed: Some(Position::default()),
                ..TrackProgress::default()
            },
            has_ended: false,
            timeline: confirmation,
            listing: confirmation,
            arrived_at,
            now,
        };
        inputs.decide_playlist(Some(Directive::Part(Position::default())), needs_barrier)
    }

    #[test]
    fn key_frame_preempts_at_once_and_later_parts_wait_ever_less() {
        let limits = StreamLimits {
            part_target: Duration::from_millis(400),
            target_duration: Duration::from_millis(1600),
            max_confirmation_age: Duration::ZERO,
            hold_timeout: Duration::ZERO,
            advance_part_limit: 0,
            max_delta_base_age: Duration::ZERO,
        };
        let rounds = [0, 1, 2, 3, 9]
            .map(|part| limits.describe_round(Position { msn: 7, part }, limits.part_target));
        let to_ms = |duration: Duration| (duration.as_secs_f64() * 1e3).round();
        let durations_ms = rounds.map(|round| to_ms(round.max_duration));
        assert_eq!(durations_ms, [700.0, 600.0, 500.0, 400.0, 400.0]);
    }

    #[test]
    fn blocking_reload_gets_the_end_tag_after_a_delay_within_the_players_timeout() {
        let (arrived_at, limits) = (Instant::now(), StreamLimits::from(&build_definition(1)));
        let confirmation = Confirmation::new(arrived_at);
        for (is_last_reload, held_ms, expected) in [
            (false, 0, Decision::Serve),
            (true, 250, Decision::WaitForProbe),
            (true, 300, Decision::Serve),
        ] {
            let inputs = DecisionInputs {
                limits: &limits,
                progress: &TrackProgress::default(),
                has_ended: true,
                timeline: confirmation,
                listing: confirmation,
                arrived_at,
                now: arrived_at + Duration::from_millis(held_ms),
            };
            assert_eq!(
                inputs.decide_ended_playlist(is_last_reload, false),
                expected
            );
        }
    }

    #[test]
    fn reload_needs_a_probe_from_the_last_700_ms() {
        assert_eq!(decide_reload(false, 0, 700, 9000), Decision::Serve);
        assert_eq!(decide_reload(false, 0, 701, 9000), Decision::WaitForProbe);
        assert_eq!(
            decide_reload(false, 100, 1201, 9000),
            Decision::Refuse(Refusal::Stale)
        );
    }

    /// Decides about a blocking reload that arrived 2 s ago. The newest probe was sent `probe_ms`
    /// ago, and the last one before an unlisted part `lag_ms` ago.
    fn decide_blocking_reload(
        part_target_s: f64,
        msn: u64,
        [probe_ms, lag_ms, round_trip_ms]: [u64; 3],
    ) -> Decision {
        let started_at = Instant::now();
        let now = started_at + Duration::from_secs(60);
        let [timeline, listing] = [probe_ms, lag_ms].map(|age_ms| Confirmation {
            probe_sent_at: Some(now - Duration::from_millis(age_ms)),
            round_trip: Duration::from_millis(round_trip_ms),
            ..Confirmation::new(started_at)
        });
        let inputs = DecisionInputs {
            limits: &StreamLimits::from(&StreamDefinition {
                part_target_s,
                ..build_definition(1)
            }),
            progress: &TrackProgress {
                incomplete_msn: 1,
                ..TrackProgress::default()
            },
            has_ended: false,
            timeline,
            listing,
            arrived_at: now - Duration::from_secs(2),
            now,
        };
        inputs.decide_playlist(Some(Directive::Segment(msn)), false)
    }

    #[test]
    fn freshness_bound_allows_for_a_long_round_trip() {
        assert_eq!(
            decide_blocking_reload(0.333, 0, [900, 900, 800]),
            Decision::Serve
        );
        assert_eq!(
            decide_blocking_reload(0.333, 0, [900, 900, 160]),
            Decision::WaitForProbe
        );
        assert_eq!(
            decide_blocking_reload(0.333, 0, [1201, 1201, 5000]),
            Decision::Refuse(Refusal::Stale)
        );
    }

    #[test]
    fn reload_waits_for_a_long_part_while_probes_are_answered() {
        let refusal = Decision::Refuse(Refusal::Stale);
        assert_eq!(
            decide_blocking_reload(2.0, 1, [50, 1600, 0]),
            Decision::WaitForMedia
        );
        assert_eq!(decide_blocking_reload(2.0, 1, [50, 4001, 0]), refusal);
        assert_eq!(decide_blocking_reload(2.0, 1, [1600, 1600, 0]), refusal);
        assert_eq!(decide_blocking_reload(0.333, 1, [50, 1201, 0]), refusal);
    }

    #[test]
    fn barrier_needs_a_probe_sent_after_the_arrival() {
        assert_eq!(decide_reload(true, 10, 10, 9000), Decision::WaitForProbe);
        assert_eq!(decide_reload(true, 10, 9, 9000), Decision::Serve);
    }

    #[test]
    fn reload_from_before_a_pause_is_neither_served_nor_refused_until_the_next_probe() {
        assert_eq!(decide_reload(true, 3000, 2990, 0), Decision::WaitForProbe);
    }
}
