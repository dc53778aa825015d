//! The fetches that supply one fill: how they start and end, and when they are too slow.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_wire::{FetchRequest, PartHeader, Priority};

use super::{
    Action, AttemptId, Environment, UpstreamId,
    ranges::RangeProgress,
    upstream::{Health, Upstream},
    upstreams::Upstreams,
};
use crate::{Fill, PathState};

/// An attempt on an impaired upstream is slow once it has received nothing for this long.
pub(super) const IMPAIRED_IDLE_TIMEOUT: Duration = Duration::from_millis(30);
/// A link that carries this many bytes a second is busy, not slow.
const BUSY_LINK_BYTES_PER_S: f64 = 12.5e6;
const MAX_ATTEMPTS: usize = 3;

pub(super) struct Job {
    pub(super) fill: Arc<Fill>,
    pub(super) priority: Priority,
    /// From the record, or else from the first response.
    pub(super) header: Option<PartHeader>,
    /// The record is known, and is not the first of its segment.
    pub(super) continues_segment: bool,
    pub(super) received_bytes: u32,
    /// When the part was first known to be committed. Until then, no timeout runs.
    pub(super) due_at: Option<Instant>,
    pub(super) last_progress_at: Instant,
    pub(super) check_at: Option<Instant>,
    pub(super) attempts: Vec<Attempt>,
    /// Upstreams whose attempt failed or was replaced, oldest first.
    pub(super) tried_upstreams: Vec<UpstreamId>,
    /// Upstreams whose attempt caused a hedge.
    pub(super) slow_upstreams: Vec<UpstreamId>,
    pub(super) hedge_count: u32,
    pub(super) move_count: u32,
    pub(super) is_reading_disk: bool,
    /// False while only peers request the part.
    pub(super) may_use_peers: bool,
    /// This shield has had the part before, or a failed origin fetch may have carried its bytes.
    pub(super) has_used_origin: bool,
    /// This shield has had the part before, and its disk lacks it.
    pub(super) is_lost: bool,
    /// The last check found no reason for a hedge.
    pub(super) was_progressing: bool,
    /// A redundant attempt has supplied some of the fill's bytes.
    pub(super) has_redundant_bytes: bool,
}

pub(super) struct Attempt {
    pub(super) serial: u64,
    pub(super) upstream: UpstreamId,
    _rewind_token: Option<Arc<()>>,
    pub(super) priority: Priority,
    pub(super) started_at: Instant,
    /// The offset in the part of the attempt's next byte.
    pub(super) offset: u32,
    pub(super) range_progress: RangeProgress,
    pub(super) checkpoint: Checkpoint,
    /// When the attempt had started and its part was committed.
    pub(super) transfer_start: Checkpoint,
    /// That time, or the arrival of its last chunk.
    pub(super) last_activity_at: Instant,
    /// It runs beside the other attempts, and neither delays their hedges nor is replaced by one.
    pub(super) is_redundant: bool,
}

/// The start of the interval over which an attempt's rate is measured.
#[derive(Clone, Copy)]
pub(super) struct Checkpoint {
    pub(super) instant: Instant,
    offset: u32,
    pub(super) link_byte_count: u64,
    /// See [`Upstream::read_byte_count`].
    pub(super) read_byte_count: u64,
    /// See [`Upstreams::read_byte_count`].
    pub(super) total_read_byte_count: u64,
}

impl Checkpoint {
    pub(super) fn new(
        offset: u32,
        id: UpstreamId,
        upstreams: &Upstreams,
        instant: Instant,
    ) -> Self {
        let upstream = upstreams.get(id);
        Self {
            instant,
            offset,
            link_byte_count: upstream.map_or(0, |upstream| upstream.live_byte_count),
            read_byte_count: upstream.map_or(0, |upstream| upstream.read_byte_count),
            total_read_byte_count: upstreams.read_byte_count,
        }
    }
}

impl Job {
    pub(super) fn new(
        fill: Arc<Fill>,
        priority: Priority,
        may_use_peers: bool,
        now: Instant,
    ) -> Self {
        Self {
            fill,
            priority,
            header: None,
            continues_segment: false,
            received_bytes: 0,
            due_at: None,
            last_progress_at: now,
            check_at: None,
            attempts: Vec::new(),
            tried_upstreams: Vec::new(),
            slow_upstreams: Vec::new(),
            hedge_count: 0,
            move_count: 0,
            is_reading_disk: false,
            may_use_peers,
            has_used_origin: false,
            is_lost: false,
            was_progressing: false,
            has_redundant_bytes: false,
        }
    }

    /// Starts the timeouts, unless they run already.
    pub(super) fn mark_due(&mut self, upstreams: &Upstreams, now: Instant) {
        if self.due_at.is_none() {
            (self.due_at, self.last_progress_at) = (Some(now), now);
            self.reset_checkpoints(upstreams, now);
            for attempt in &mut self.attempts {
                (attempt.transfer_start, attempt.last_activity_at) = (attempt.checkpoint, now);
            }
        }
    }

    pub(super) fn reset_checkpoints(&mut self, upstreams: &Upstreams, now: Instant) {
        for attempt in &mut self.attempts {
            attempt.checkpoint = Checkpoint::new(attempt.offset, attempt.upstream, upstreams, now);
        }
    }

    pub(super) fn start_best_attempt(
        &mut self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let target = (self.find_segment_upstream(upstreams, environment))
            .or_else(|| self.choose_upstream(upstreams, environment));
        if let Some(target) = target {
            self.start_attempt(target, upstreams, environment);
        }
    }

    /// Returns the parent whose request for the preceding parts this job's first attempt can extend.
    fn find_segment_upstream(
        &self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) -> Option<UpstreamId> {
        let (id, _) = environment.find_preceding_request(self.fill.key(), self.priority)?;
        let is_first_attempt =
            self.attempts.is_empty() && self.tried_upstreams.is_empty() && !self.has_used_origin;
        (self.continues_segment && is_first_attempt && !upstreams.get(id)?.spec.is_peer)
            .then_some(id)
    }

    pub(super) fn start_attempt(
        &mut self,
        upstream: UpstreamId,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let (offset, priority) = (self.received_bytes, self.priority);
        let request = FetchRequest {
            cluster: environment.cluster.filter(|_| self.header.is_none()),
            offset,
            timeout_ms: self.compute_timeout_ms(upstream, upstreams, environment.now),
            lacks_origin: environment.is_shield()
                && priority != Priority::Live
                && upstreams.get_path_state(false) == PathState::NoPath,
            ..FetchRequest::new(self.fill.key(), priority)
        };
        // A peer may have lost only some parts of the segment, and refuses a request as a whole.
        let continues_segment = self.continues_segment && !self.is_lost;
        let (serial, range_progress) =
            environment.start_fetch(upstream, request, continues_segment);
        let checkpoint = Checkpoint::new(offset, upstream, upstreams, environment.now);
        if self.is_lost
            && upstreams
                .get(upstream)
                .is_some_and(|target| !target.spec.is_peer)
        {
            self.fill.set_waiting_for_peers(false);
        }
        self.attempts.push(Attempt {
            serial,
            upstream,
            _rewind_token: upstreams
                .get(upstream)
                .filter(|_| priority == Priority::Rewind)
                .map(|upstream| upstream.rewind_token.clone()),
            priority,
            started_at: environment.now,
            offset,
            range_progress,
            checkpoint,
            transfer_start: checkpoint,
            last_activity_at: environment.now,
            is_redundant: false,
        });
        self.check_at = None;
    }

    /// Returns the time that `upstream` has to answer. A reader that is still there after its
    /// deadline has begun its response, and has no timeout.
    fn compute_timeout_ms(
        &self,
        upstream: UpstreamId,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<u32> {
        let deadline = self
            .fill
            .get_start_deadline()
            .filter(|_| self.received_bytes == 0)?;
        let round_trip = upstreams.get(upstream)?.min_round_trip.unwrap_or_default();
        let timeout = deadline
            .checked_duration_since(now)?
            .saturating_sub(round_trip);
        timeout.as_millis().try_into().ok()
    }

    /// Also holds a prefetch at an edge's standby, or at a shield's redundant peers.
    pub(super) fn start_parallel_attempts(
        &mut self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if let Some(standby) = upstreams.find_standby(environment) {
            self.start_attempt(standby, upstreams, environment);
        }
        for peer in upstreams.iter_redundant_peers() {
            if self.attempts.iter().all(|attempt| attempt.upstream != peer) {
                let index = self.attempts.len();
                self.start_attempt(peer, upstreams, environment);
                self.attempts[index].is_redundant = true;
            }
        }
    }

    /// Asks one more peer for a lost part for each that has refused it, so that the search takes
    /// few round trips.
    pub(super) fn ask_further_peers(
        &mut self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        for _ in 0..self.tried_upstreams.len() {
            let target = self.choose_upstream(upstreams, environment).filter(|id| {
                !self.tried_upstreams.contains(id)
                    && upstreams
                        .get(*id)
                        .is_some_and(|target| target.spec.is_peer && !target.is_impaired())
            });
            let Some(target) = target else { return };
            self.start_attempt(target, upstreams, environment);
        }
    }

    /// Replaces all but the redundant attempts with one at `target`.
    pub(super) fn move_attempts(
        &mut self,
        target: UpstreamId,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        self.move_count += u32::from(!self.attempts.is_empty());
        let redundant_attempts = self
            .attempts
            .extract_if(.., |attempt| attempt.is_redundant)
            .collect();
        self.close_attempts(environment);
        self.attempts = redundant_attempts;
        self.start_attempt(target, upstreams, environment);
    }

    /// Returns the attempt by which the next hedge is timed.
    pub(super) fn get_newest_attempt(&self) -> Option<&Attempt> {
        self.attempts
            .iter()
            .max_by_key(|attempt| !attempt.is_redundant)
    }

    /// Returns until when an edge's shield may itself be waiting for this live part. The region's
    /// other shields then lack it too, so a hedge would only cancel the best fetch.
    pub(super) fn get_transit_deadline(
        &self,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> Option<Instant> {
        let attempt = self
            .get_newest_attempt()
            .filter(|attempt| attempt.priority == Priority::Live && !environment.is_shield())?;
        upstreams
            .get(attempt.upstream)?
            .get_transit_deadline(self.due_at?)
            .filter(|deadline| environment.now < *deadline)
    }

    /// A peer must not wait for a fill that waits only for peers, since they may be the same node.
    pub(super) fn add_parent_attempt(
        &mut self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if !self.is_reading_disk {
            let may_use_peers = std::mem::take(&mut self.may_use_peers);
            self.start_best_attempt(upstreams, environment);
            self.may_use_peers = may_use_peers;
        }
    }

    pub(super) fn start_hedge(&mut self, upstreams: &Upstreams, environment: &mut Environment) {
        let Some(target) = self.choose_upstream(upstreams, environment) else {
            return;
        };
        if self.is_hedge_futile(target, upstreams, environment) {
            return;
        }
        let is_peer = upstreams
            .get(target)
            .is_some_and(|upstream| upstream.spec.is_peer);
        if self.is_reading_disk && self.has_used_origin && !is_peer {
            return;
        }
        if !environment.is_shield() && self.is_faster_than(target, upstreams, environment.now) {
            return;
        }
        let slow_upstream = self.get_newest_attempt().map(|attempt| attempt.upstream);
        self.slow_upstreams.extend(slow_upstream);
        if let Some(index) = self.choose_replaced_attempt(upstreams, environment) {
            self.close_attempt(index, environment);
        }
        self.hedge_count += 1;
        environment.shared.metrics.hedges.inc();
        self.start_attempt(target, upstreams, environment);
    }

    pub(super) fn close_attempt(
        &mut self,
        index: usize,
        environment: &mut Environment,
    ) -> UpstreamId {
        let Attempt {
            serial, upstream, ..
        } = self.attempts.remove(index);
        environment.push_action(Action::CloseFetch(AttemptId {
            key: self.fill.key(),
            serial,
        }));
        self.mark_tried(upstream);
        upstream
    }

    pub(super) fn close_attempts(&mut self, environment: &mut Environment) {
        let key = self.fill.key();
        environment.actions.extend(
            self.attempts
                .drain(..)
                .map(|Attempt { serial, .. }| Action::CloseFetch(AttemptId { key, serial })),
        );
    }

    fn mark_tried(&mut self, upstream: UpstreamId) {
        self.tried_upstreams.retain(|id| *id != upstream);
        self.tried_upstreams.push(upstream);
    }

    /// Whether no attempt, except redundant ones, is on an upstream that can be expected to deliver.
    pub(super) fn is_impaired(&self, upstreams: &Upstreams) -> bool {
        !self.is_reading_disk
            && self.attempts.iter().all(|attempt| {
                attempt.is_redundant
                    || upstreams
                        .get(attempt.upstream)
                        .is_none_or(|upstream| self.has_evidence_against(upstream))
            })
    }

    /// After a hedge, an earlier penalty does not count: the alternative was slow more recently, and
    /// each move leaves cancelled bytes in the queue of a saturated link.
    fn has_evidence_against(&self, upstream: &Upstream) -> bool {
        upstream.health > Health::Unknown || (upstream.is_penalized && self.hedge_count == 0)
    }

    /// Whether some attempt has made enough progress since its checkpoint.
    pub(super) fn is_progressing(&self, upstreams: &Upstreams, now: Instant) -> bool {
        self.attempts.iter().any(|attempt| {
            let Some(upstream) = upstreams.get(attempt.upstream) else {
                return false;
            };
            let checkpoint = &attempt.checkpoint;
            let progress = attempt.offset - checkpoint.offset;
            let range_progress_at = attempt.range_progress.get_time();
            if attempt.priority != Priority::Live && range_progress_at > checkpoint.instant {
                return !self.has_evidence_against(upstream)
                    || now < range_progress_at + IMPAIRED_IDLE_TIMEOUT;
            }
            if self.has_evidence_against(upstream)
                && now >= self.last_progress_at + IMPAIRED_IDLE_TIMEOUT
            {
                return false;
            }
            if attempt.priority != Priority::Live {
                return progress > 0;
            }
            let remaining = self.header.map_or(u32::MAX, |header| {
                header.length.saturating_sub(attempt.offset)
            });
            let link_bytes = (upstream.live_byte_count - checkpoint.link_byte_count) as f64;
            progress >= remaining
                || link_bytes > BUSY_LINK_BYTES_PER_S * (now - checkpoint.instant).as_secs_f64()
        })
    }

    /// Whether `attempt` is at a peer, while this shield's fetch at a failed origin is still open.
    pub(super) fn is_peer_replacing_origin(
        &self,
        attempt: &Attempt,
        upstreams: &Upstreams,
    ) -> bool {
        let find_upstream = |attempt: &Attempt| upstreams.get(attempt.upstream);
        let mut used = self.attempts.iter().filter_map(find_upstream);
        find_upstream(attempt)
            .is_some_and(|upstream| upstream.spec.is_peer && !attempt.is_redundant)
            && used.any(|upstream| !upstream.spec.is_peer && upstream.health == Health::Failing)
    }

    /// Returns the index of the attempt that a hedge replaces, if any.
    ///
    /// An edge's hedge replaces the slow fetch and resumes from its offset, so a mistaken hedge
    /// transfers nothing twice. Hedges after the first run beside fetches from failing shields.
    /// A shield never gives up a fetch from an origin, which it may not repeat.
    fn choose_replaced_attempt(
        &self,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> Option<usize> {
        let is_answering = |attempt: &Attempt| {
            upstreams
                .get(attempt.upstream)
                .is_some_and(|upstream| upstream.health <= Health::Unknown)
        };
        if !environment.is_shield()
            && self.hedge_count > 0
            && let Some(index) = self.attempts.iter().rposition(is_answering)
        {
            return Some(index);
        }
        let limit = if self.hedge_count == 0 && !environment.is_shield() {
            1
        } else {
            MAX_ATTEMPTS
        };
        let is_replaceable = |attempt: &Attempt| {
            !environment.is_shield()
                || upstreams
                    .get(attempt.upstream)
                    .is_none_or(|upstream| upstream.spec.is_peer && !attempt.is_redundant)
        };
        let attempt_count = self
            .attempts
            .iter()
            .filter(|attempt| !attempt.is_redundant)
            .count();
        self.attempts
            .iter()
            .position(is_replaceable)
            .filter(|_| attempt_count >= limit)
    }

    /// Returns a shield's newest open fetch from an origin.
    pub(super) fn find_origin_attempt<'a>(
        &self,
        upstreams: &'a Upstreams,
        environment: &Environment,
    ) -> Option<(&Attempt, &'a Upstream)> {
        let mut attempts = self
            .attempts
            .iter()
            .filter_map(|attempt| Some((attempt, upstreams.get(attempt.upstream)?)));
        attempts.rfind(|(_, upstream)| environment.is_shield() && !upstream.spec.is_peer)
    }
}
