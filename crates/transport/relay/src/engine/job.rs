//! The fetches that supply one fill: how they start and end.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_wire::{FetchRequest, PartHeader, Priority};

use super::{
    Action, AttemptId, Environment, UpstreamId,
    estimator::{CHECK_INTERVAL, MARGIN},
    ranges::RangeProgress,
    upstream::{Health, Upstream},
    upstreams::Upstreams,
};
use crate::Fill;

/// The fetches that run at once for one part, or for one page of history.
pub(super) const MAX_ATTEMPTS: usize = 3;

/// Viewers have stalled once a live part is this late.
const MAX_LIVE_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Job {
    pub(super) fill: Arc<Fill>,
    pub(super) priority: Priority,
    /// From the record, or else from the first response.
    pub(super) header: Option<PartHeader>,
    /// The record is known and is not the first of its segment, and no request for several parts
    /// has been refused.
    pub(super) continues_segment: bool,
    pub(super) received_bytes: u32,
    /// When the part was first known to be committed. Until then, no timeout runs.
    pub(super) due_at: Option<Instant>,
    pub(super) last_progress_at: Instant,
    pub(super) check_at: Option<Instant>,
    pub(super) attempts: Vec<Attempt>,
    /// Upstreams whose attempt failed or was replaced, oldest first.
    pub(super) tried_upstreams: Vec<UpstreamId>,
    /// Upstreams whose attempt caused a hedge, each with the time that it had.
    pub(super) slow_upstreams: Vec<(UpstreamId, Duration)>,
    pub(super) hedge_count: u32,
    pub(super) move_count: usize,
    pub(super) is_reading_disk: bool,
    /// False while only peers request the part.
    pub(super) may_use_peers: bool,
    /// This shield has had the part before, or a failed origin fetch may have carried its bytes.
    pub(super) has_used_origin: bool,
    /// This shield has had the part before, and its disk lacks it.
    pub(super) is_lost: bool,
    /// The last check found no reason for a hedge.
    pub(super) is_progressing: bool,
    /// That of a live job found [`super::flows::Flows::has_origin_share`].
    pub(super) has_origin_share: bool,
    /// The upstream that has supplied the fill's first bytes.
    pub(super) first_supplier: Option<UpstreamId>,
    /// Another upstream has supplied further bytes.
    pub(super) has_several_suppliers: bool,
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
    /// When the attempt had started and its part was committed.
    pub(super) transfer_start: Checkpoint,
    /// That time, or the arrival of its last chunk.
    pub(super) last_activity_at: Instant,
    /// It runs beside the other attempts, and neither delays their hedges nor is replaced by one.
    pub(super) is_redundant: bool,
}

/// The start of the interval over which the rates of an attempt and its connection are measured.
#[derive(Clone, Copy)]
pub(super) struct Checkpoint {
    pub(super) instant: Instant,
    offset: u32,
    /// See [`Upstream::read_byte_count`].
    pub(super) read_byte_count: u64,
    /// See [`Upstreams::read_byte_count`].
    pub(super) total_read_byte_count: u64,
    /// See [`Upstreams::bulk_byte_count`].
    pub(super) bulk_byte_count: u64,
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
            read_byte_count: upstream.map_or(0, |upstream| upstream.read_byte_count),
            total_read_byte_count: upstreams.read_byte_count,
            bulk_byte_count: upstreams.bulk_byte_count,
        }
    }
}

impl Job {
    /// A job is boxed because it leaves and enters its table at every input.
    pub(super) fn new(
        fill: Arc<Fill>,
        priority: Priority,
        may_use_peers: bool,
        now: Instant,
    ) -> Box<Self> {
        Box::new(Self {
            fill,
            priority,
            header: None,
            continues_segment: false,
            received_bytes: 0,
            due_at: None,
            last_progress_at: now,
            check_at: None,
            attempts: Vec::with_capacity(1),
            tried_upstreams: Vec::new(),
            slow_upstreams: Vec::new(),
            hedge_count: 0,
            move_count: 0,
            is_reading_disk: false,
            may_use_peers,
            has_used_origin: false,
            is_lost: false,
            is_progressing: false,
            has_origin_share: false,
            first_supplier: None,
            has_several_suppliers: false,
        })
    }

    /// Starts the timeouts, unless they run already.
    pub(super) fn mark_due(&mut self, upstreams: &Upstreams, now: Instant) {
        if self.due_at.is_none() {
            (self.due_at, self.last_progress_at) = (Some(now), now);
            for attempt in &mut self.attempts {
                attempt.transfer_start =
                    Checkpoint::new(attempt.offset, attempt.upstream, upstreams, now);
                attempt.last_activity_at = now;
            }
        }
    }

    pub(super) fn start_best_attempt(
        &mut self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let target = (self.find_segment_upstream(upstreams, environment)).or_else(|| {
            environment
                .policy
                .choose_upstream(self, upstreams, environment)
        });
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
        self.add_attempt(upstream, false, upstreams, environment);
        let companion =
            (environment.policy).choose_companion(self, upstream, upstreams, environment.now);
        if let Some(companion) = companion {
            self.add_attempt(companion, true, upstreams, environment);
        }
    }

    pub(super) fn add_attempt(
        &mut self,
        upstream: UpstreamId,
        is_redundant: bool,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let (offset, priority) = (self.received_bytes, self.priority);
        let request = FetchRequest {
            cluster: environment.cluster.filter(|_| self.header.is_none()),
            offset,
            timeout_ms: self.compute_timeout_ms(upstream, upstreams, environment.now),
            lacks_origin: priority != Priority::Live && upstreams.lacks_origin(),
            ..FetchRequest::new(self.fill.key(), priority)
        };
        // A peer may have lost only some parts of the segment, and refuses a request as a whole.
        let continues_segment = self.continues_segment && !self.is_lost;
        let (serial, range_progress) =
            environment.start_fetch(upstream, request, continues_segment);
        if priority == Priority::Rewind {
            let length = self.header.map(|header| header.length);
            environment.throttle.record_requested_part(upstream, length);
        }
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
            transfer_start: checkpoint,
            last_activity_at: environment.now,
            is_redundant,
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

    /// Iterates over the upstreams that have not answered a rewind by the deadline that it stated.
    pub(super) fn iter_timed_out_upstreams(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = UpstreamId> {
        let deadline = (self.fill.get_start_deadline()).filter(|deadline| now >= *deadline);
        let attempts = self.attempts.iter().filter(move |attempt| {
            attempt.priority == Priority::Rewind
                && Some(attempt.started_at) < deadline
                && !attempt.range_progress.has_chunks()
        });
        attempts.map(|attempt| attempt.upstream)
    }

    /// Reports the upstreams that answer probes, but have not supplied a live part that is long overdue.
    pub(super) fn report_late_media(&self, upstreams: &Upstreams, environment: &mut Environment) {
        let is_late =
            (self.due_at).is_some_and(|due_at| environment.now >= due_at + MAX_LIVE_DELAY);
        for attempt in self
            .attempts
            .iter()
            .filter(|_| is_late && !self.is_progressing)
        {
            let upstream = upstreams.get(attempt.upstream);
            if attempt.priority == Priority::Live
                && upstream.is_some_and(|upstream| upstream.health == Health::Healthy)
            {
                environment.push_action(Action::ReportLateMedia(attempt.upstream));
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
            let target = environment
                .policy
                .choose_upstream(self, upstreams, environment)
                .filter(|id| {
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
        self.move_count += usize::from(!self.attempts.is_empty());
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

    /// Returns the attempts that are not redundant, each with its upstream.
    pub(super) fn iter_attempts<'a>(
        &self,
        upstreams: &'a Upstreams,
    ) -> impl DoubleEndedIterator<Item = (&Attempt, &'a Upstream)> {
        let attempts = self.attempts.iter().filter(|attempt| !attempt.is_redundant);
        attempts.filter_map(|attempt| Some((attempt, upstreams.get(attempt.upstream)?)))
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

    /// Starts an attempt at `target`, in place of the one at `replaced_index`.
    pub(super) fn start_hedge(
        &mut self,
        target: UpstreamId,
        replaced_index: Option<usize>,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let slow_upstream = self.get_newest_attempt().map(|attempt| {
            (
                attempt.upstream,
                environment.now - attempt.transfer_start.instant,
            )
        });
        self.slow_upstreams.extend(slow_upstream);
        if let Some(index) = replaced_index {
            match (environment.policy).may_become_companion(self, index, target, upstreams) {
                true => {
                    self.attempts[index].is_redundant = true;
                    self.mark_tried(self.attempts[index].upstream);
                }
                false => _ = self.close_attempt(index, environment),
            }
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
            && (self.iter_attempts(upstreams)).all(|(attempt, upstream)| {
                self.has_evidence_against(upstream) || attempt.is_outranked(upstreams)
            })
    }

    /// Whether it has attempts, and [`Attempt::is_outranked`] holds for all.
    pub(super) fn is_outranked(&self, upstreams: &Upstreams) -> bool {
        !self.attempts.is_empty()
            && (self.attempts.iter()).all(|attempt| attempt.is_outranked(upstreams))
    }

    /// After a hedge, earlier slowness does not count: the alternative was slow more recently, and
    /// each move leaves cancelled bytes in the queue of a saturated link.
    fn has_evidence_against(&self, upstream: &Upstream) -> bool {
        upstream.health > Health::Unknown || (upstream.is_slow && self.hedge_count == 0)
    }

    /// Counts the bytes of the earlier parts of a request as progress of the later ones.
    pub(super) fn apply_range_progress(&mut self) {
        for attempt in &self.attempts {
            let progress_at = attempt.range_progress.get_time();
            if attempt.priority != Priority::Live && progress_at > attempt.started_at {
                self.last_progress_at = self.last_progress_at.max(progress_at);
            }
        }
    }

    /// Whether some attempt is receiving bytes, and at its rate so far will end within [`MARGIN`].
    pub(super) fn is_about_to_end(&self, now: Instant) -> bool {
        let length = self.header.map_or(u32::MAX, |header| header.length);
        self.attempts.iter().any(|attempt| {
            let start = &attempt.transfer_start;
            now < attempt.last_activity_at + 2 * CHECK_INTERVAL
                && (now - start.instant) * length.saturating_sub(attempt.offset)
                    < MARGIN * (attempt.offset - start.offset)
        })
    }

    /// Logs at debug level that the attempt at `index` has completed the fill.
    pub(super) fn log_completion(&self, index: usize, upstreams: &Upstreams, now: Instant) {
        let upstream = upstreams.get(self.attempts[index].upstream);
        tracing::debug!(
            key = %self.fill.key(),
            length = self.received_bytes,
            upstream = upstream.map(|upstream| &*upstream.spec.name),
            duration_ms = self.due_at.map(|due_at| (now - due_at).as_millis()),
            hedge_count = self.hedge_count,
            "completed a live part"
        );
    }

    /// Returns a shield's newest open fetch from an origin.
    pub(super) fn find_origin_attempt<'a>(
        &self,
        upstreams: &'a Upstreams,
    ) -> Option<(&Attempt, &'a Upstream)> {
        (self.iter_attempts(upstreams)).rfind(|(_, upstream)| upstream.is_origin)
    }
}

impl Attempt {
    /// Whether it is a live fetch, and a much faster upstream has returned since it started.
    fn is_outranked(&self, upstreams: &Upstreams) -> bool {
        let pair = upstreams
            .iter_ranked()
            .next()
            .zip(upstreams.get(self.upstream));
        self.priority == Priority::Live
            && pair.is_some_and(|((_, best), used)| {
                !best.is_impaired()
                    && best.has_returned_since(self.started_at)
                    && best.estimate_class + 1 < used.estimate_class
                    && !used.is_origin
            })
    }

    /// Returns when its first byte can arrive. A fetch that was held upstream needs no round trip.
    pub(super) fn get_response_time(&self, due_at: Instant, upstreams: &Upstreams) -> Instant {
        let upstream = upstreams.get(self.upstream);
        let round_trip = upstream.map(Upstream::get_link_round_trip);
        due_at.max(self.started_at + round_trip.unwrap_or_default())
    }
}
