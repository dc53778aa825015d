//! Runs the fills: starts, hedges, resumes and ends their fetches.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeBounds},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use livetier_timeline::{PartKey, PartLookup, Track};
use livetier_wire::{FetchError, FetchRequest, PartHeader, Priority};

use super::{
    Action, AttemptId, Environment, UpstreamId,
    estimator::Estimator,
    job::{Attempt, Checkpoint, IMPAIRED_IDLE_TIMEOUT, Job},
    upstreams::Upstreams,
};
use crate::{admission::MAX_QUEUE_DELAY, 
    Fill, FillError, Requester,
    cache::{TrackKey, build_key_range},
};

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(120);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Longer than a shield queues a rewind, or a hedge would cancel bytes that are already in transit.
/// It leaves a second upstream time to start within the 1 s that a viewer is promised.
const BULK_HEDGE_DELAY: Duration = Duration::from_millis(600);
/// A fill of a committed part is aborted after this long without a new byte.
const FILL_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause after every upstream has failed once.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Requests below live priority are refused while this many fills of committed parts run.
const MAX_DUE_JOBS: usize = 4096;
/// They are also refused while those fills exceed half of the cache's size, or this if it is more.
const MIN_DUE_BYTES_LIMIT: u64 = 64 << 20;
/// The retry budget: a retry after a refusal costs this many completed fills.
const RETRY_COST: u32 = 5;
const MAX_RETRY_DEBT: u32 = 100 * RETRY_COST;

#[derive(Default)]
pub(super) struct Transfers {
    jobs: BTreeMap<PartKey, Job>,
    /// The `check_at` of every job.
    timers: BTreeSet<(Instant, PartKey)>,
    /// The total length of the jobs whose length is known.
    due_bytes: u64,
    /// The parts in the window that this shield has had, and so must not fetch from an origin.
    obtained_parts: BTreeMap<PartKey, PartHeader>,
    /// The keys of ended jobs, each with whether its fill is complete.
    finished_keys: Vec<(PartKey, bool)>,
    live_fetch_duration: Estimator,
    retry_debt: u32,
    attempt_count: u64,
}

impl Transfers {
    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|timer| timer.0)
    }

    pub(super) fn take_finished_keys(&mut self) -> Vec<(PartKey, bool)> {
        std::mem::take(&mut self.finished_keys)
    }

    pub(super) fn iter_live_keys(&self, range: Range<PartKey>) -> impl Iterator<Item = PartKey> {
        self.jobs
            .range(range)
            .filter(|(_, job)| job.priority == Priority::Live)
            .map(|(key, _)| *key)
    }

    pub(super) fn start_prefetch(
        &mut self,
        key: PartKey,
        priority: Priority,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if let Some(job) = self.jobs.get_mut(&key) {
            job.may_use_peers = true;
            return;
        }
        let fill = environment.shared.cache.lock().open_prefetch(key);
        if let Some(fill) = fill {
            self.start_job(
                Job::new(fill, priority, true, environment.now),
                upstreams,
                environment,
            );
        }
        if let Some(standby) = upstreams.find_remote_standby(environment)
            && let Some(mut job) = self.take_jobs(key..=key, |job| job.due_at.is_none()).pop()
        {
            self.start_attempt(&mut job, standby, upstreams, environment);
            self.store_job(job, upstreams, environment.now);
        }
    }

    pub(super) fn handle_request(
        &mut self,
        fill: Arc<Fill>,
        priority: Priority,
        requester: Requester,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if fill.get_result().is_some() {
            return;
        }
        let may_use_peers = requester == Requester::Downstream;
        if let Some(mut job) = self.take_job(fill.key()) {
            job.priority = job.priority.min(priority);
            job.may_use_peers |= may_use_peers;
            if requester == Requester::Peer {
                self.add_parent_attempt(&mut job, upstreams, environment);
            }
            return self.store_job(job, upstreams, environment.now);
        }
        let job = Job::new(fill, priority, may_use_peers, environment.now);
        let byte_limit =
            MIN_DUE_BYTES_LIMIT.max(environment.shared.cache.lock().capacity_bytes / 2);
        if priority != Priority::Live
            && (self.timers.len() >= MAX_DUE_JOBS || self.due_bytes >= byte_limit)
        {
            return self.abort_job(job, FillError::Unavailable, environment);
        }
        self.start_job(job, upstreams, environment);
    }

    /// Starts the timeouts of newly committed parts, and ends the jobs of parts that cannot arrive.
    pub(super) fn apply_track(
        &mut self,
        track_key: TrackKey,
        track: &Track,
        has_ended: bool,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let indices = track.part_indices();
        self.remove_parts(track_key, 0..indices.start, environment);
        if has_ended {
            self.remove_parts(track_key, indices.end..u64::MAX, environment);
        }
        for mut job in self.take_jobs(build_key_range(track_key, indices), |job| {
            job.due_at.is_none()
        }) {
            if let PartLookup::Found { part, .. } = track.find_part(job.fill.key().index) {
                job.header = Some(part.into());
            }
            job.mark_due(upstreams, environment.now);
            self.store_job(job, upstreams, environment.now);
        }
    }

    pub(super) fn remove_parts(
        &mut self,
        track: TrackKey,
        indices: Range<u64>,
        environment: &mut Environment,
    ) {
        let range = build_key_range(track, indices.clone());
        for job in self.take_jobs(range.clone(), |_| true) {
            self.abort_job(job, FillError::Gone, environment);
        }
        self.obtained_parts
            .extract_if(range, |_, _| true)
            .for_each(drop);
        environment.shared.cache.lock().remove_parts(track, indices);
    }

    /// Cancels the fills that have no reader and no bytes. A shield completes those of committed
    /// parts, because a later request would otherwise need a second origin fetch.
    pub(super) fn cancel_unread_jobs(
        &mut self,
        is_prefetched: impl Fn(PartKey) -> bool,
        environment: &mut Environment,
    ) {
        self.retry_debt = self.retry_debt.saturating_sub(RETRY_COST);
        let jobs = self.take_jobs(.., |job| {
            let may_be_committed =
                job.due_at.is_some() || environment.now < job.last_progress_at + FILL_IDLE_TIMEOUT;
            let is_started =
                job.received_bytes > 0 || (environment.is_shield() && may_be_committed);
            !is_started
                && !is_prefetched(job.fill.key())
                && environment
                    .shared
                    .cache
                    .lock()
                    .remove_unread_fill(&job.fill)
        });
        for mut job in jobs {
            close_attempts(&mut job, environment);
            self.finished_keys.push((job.fill.key(), false));
        }
    }

    pub(super) fn handle_disk_read(
        &mut self,
        key: PartKey,
        header: PartHeader,
        bytes: Option<Bytes>,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let Some(mut job) = self
            .take_jobs(key..=key, |job| {
                job.is_reading_disk && job.header == Some(header)
            })
            .pop()
        else {
            return;
        };
        if let Some(bytes) = bytes {
            job.fill.set_result(Ok((header, bytes)));
            return self.finish_job(job, true, environment);
        }
        job.is_reading_disk = false;
        if job.attempts.is_empty() {
            job.last_progress_at = environment.now;
            self.start_best_attempt(&mut job, upstreams, environment);
        }
        self.store_job(job, upstreams, environment.now);
    }

    pub(super) fn handle_chunk(
        &mut self,
        id: AttemptId,
        header: PartHeader,
        mut chunk: Bytes,
        upstreams: &mut Upstreams,
        environment: &mut Environment,
    ) {
        let Some((mut job, index)) = self.take_attempt(id) else {
            return;
        };
        let now = environment.now;
        if *job.header.get_or_insert(header) != header {
            environment.shared.metrics.corrupt_fills.inc();
            return self.fail_attempt(job, index, None, upstreams, environment);
        }
        job.mark_due(upstreams, now);
        let attempt = &mut job.attempts[index];
        environment
            .shared
            .metrics
            .fetched_bytes
            .inc_by(chunk.len() as u64);
        if let Some(upstream) = upstreams
            .get_mut(attempt.upstream)
            .filter(|_| attempt.priority == Priority::Live)
        {
            upstream.live_byte_count += chunk.len() as u64;
        }
        let duplicate_count = (job.received_bytes - attempt.offset) as usize;
        attempt.offset += chunk.len() as u32;
        if chunk.len() > duplicate_count {
            chunk.advance(duplicate_count);
            (job.received_bytes, job.last_progress_at) = (attempt.offset, now);
            job.fill.append_chunk(header, chunk);
        }
        match job.fill.get_result() {
            None => self.store_job(job, upstreams, now),
            Some(Ok(bytes)) => {
                self.record_success(&job, index, upstreams, now);
                if environment.is_shield() {
                    environment.push_action(Action::WriteDisk(header, bytes));
                }
                self.finish_job(job, true, environment);
            }
            Some(Err(error)) => {
                if let Some(upstream) = upstreams.get_mut(job.attempts[index].upstream) {
                    tracing::warn!(key = %id.key, upstream = &*upstream.spec.name, "received a corrupt part");
                    upstream.apply_penalty(now);
                }
                self.abort_job(job, error, environment);
            }
        }
    }

    pub(super) fn handle_failure(
        &mut self,
        id: AttemptId,
        error: Option<FetchError>,
        upstreams: &mut Upstreams,
        environment: &mut Environment,
    ) {
        if let Some((job, index)) = self.take_attempt(id) {
            self.fail_attempt(job, index, error, upstreams, environment);
        }
    }

    /// Moves held fetches off impaired upstreams, and brings the checks of running ones forward.
    /// A shield leaves a fetch that is held at an origin: cancelling it could race with its bytes.
    pub(super) fn leave_impaired_upstreams(
        &mut self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        for mut job in self.take_jobs(.., |job| job.is_impaired(upstreams)) {
            let target = job
                .choose_upstream(upstreams, environment)
                .filter(|id| !upstreams.is_impaired(*id));
            let is_movable =
                job.due_at.is_none() && job.find_origin_attempt(upstreams, environment).is_none();
            if let Some(target) = target.filter(|_| is_movable || job.attempts.is_empty()) {
                close_attempts(&mut job, environment);
                self.start_attempt(&mut job, target, upstreams, environment);
            }
            self.store_job(job, upstreams, environment.now);
        }
    }

    pub(super) fn handle_timeouts(
        &mut self,
        upstreams: &mut Upstreams,
        environment: &mut Environment,
    ) {
        let now = environment.now;
        while let Some(&(_, key)) = self.timers.first().filter(|timer| timer.0 <= now)
            && let Some(mut job) = self.take_job(key)
        {
            job.check_at = None;
            if job.is_progressing(upstreams, now) {
                job.last_progress_at = job.last_progress_at.max(now - IMPAIRED_IDLE_TIMEOUT);
            } else if job.due_at.is_some() && now >= job.last_progress_at + FILL_IDLE_TIMEOUT {
                self.abort_job(job, FillError::Unavailable, environment);
                continue;
            } else if job.attempts.is_empty() && !job.is_reading_disk {
                self.start_best_attempt(&mut job, upstreams, environment);
            } else {
                self.start_hedge(&mut job, upstreams, environment);
            }
            job.reset_checkpoints(upstreams, now);
            self.store_job(job, upstreams, now);
        }
    }

    fn start_job(&mut self, mut job: Job, upstreams: &Upstreams, environment: &mut Environment) {
        let (key, now) = (job.fill.key(), environment.now);
        job.header = self.obtained_parts.get(&key).copied();
        job.has_used_origin = job.header.is_some();
        let is_gone = environment.shared.read_timeline(|_, timeline| {
            match timeline.find_part(key) {
                None => return false,
                Some(PartLookup::Expired) => return true,
                Some(PartLookup::Future) => {
                    return timeline
                        .get_stream(key.epoch)
                        .is_some_and(|stream| stream.ended);
                }
                Some(PartLookup::NotLoaded) => {}
                Some(PartLookup::Found { part, .. }) => job.header = Some(part.into()),
            }
            job.mark_due(upstreams, now);
            false
        });
        if is_gone == Some(true) {
            return self.abort_job(job, FillError::Gone, environment);
        }
        match job.header.filter(|_| environment.is_shield()) {
            Some(header) => {
                job.mark_due(upstreams, now);
                job.is_reading_disk = true;
                environment.push_action(Action::ReadDisk(key, header));
            }
            None => self.start_best_attempt(&mut job, upstreams, environment),
        }
        self.store_job(job, upstreams, now);
    }

    fn start_best_attempt(
        &mut self,
        job: &mut Job,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if let Some(target) = job.choose_upstream(upstreams, environment) {
            self.start_attempt(job, target, upstreams, environment);
        }
    }

    fn start_attempt(
        &mut self,
        job: &mut Job,
        upstream: UpstreamId,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        self.attempt_count += 1;
        let (key, serial, offset, priority) = (
            job.fill.key(),
            self.attempt_count,
            job.received_bytes,
            job.priority,
        );
        let checkpoint = Checkpoint::new(offset, upstreams.get(upstream), environment.now);
        job.attempts.push(Attempt {
            serial,
            upstream,
            priority,
            started_at: environment.now,
            offset,
            checkpoint,
        });
        job.check_at = None;
        environment.shared.metrics.fetches.inc();
        environment.push_action(Action::StartFetch(
            AttemptId { key, serial },
            upstream,
            FetchRequest {
                key,
                offset,
                priority,
            },
        ));
    }

    /// A peer must not wait for a fill that waits only for peers, since they may be the same node.
    fn add_parent_attempt(
        &mut self,
        job: &mut Job,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if !job.is_reading_disk {
            let may_use_peers = std::mem::take(&mut job.may_use_peers);
            self.start_best_attempt(job, upstreams, environment);
            job.may_use_peers = may_use_peers;
        }
    }

    fn start_hedge(&mut self, job: &mut Job, upstreams: &Upstreams, environment: &mut Environment) {
        let Some(target) = job.choose_upstream(upstreams, environment) else {
            return;
        };
        let is_peer = upstreams
            .get(target)
            .is_some_and(|upstream| upstream.spec.is_peer);
        if job.is_reading_disk && job.has_used_origin && !is_peer {
            return;
        }
        job.slow_upstreams
            .extend(job.attempts.last().map(|attempt| attempt.upstream));
        if let Some(index) = job.choose_replaced_attempt(upstreams, environment) {
            close_attempt(job, index, environment);
        }
        job.hedge_count += 1;
        environment.shared.metrics.hedges.inc();
        self.start_attempt(job, target, upstreams, environment);
    }

    fn fail_attempt(
        &mut self,
        mut job: Job,
        index: usize,
        error: Option<FetchError>,
        upstreams: &mut Upstreams,
        environment: &mut Environment,
    ) {
        let upstream = upstreams.get_mut(close_attempt(&mut job, index, environment));
        match (error, upstream) {
            (Some(FetchError::Gone), _) => {
                return self.abort_job(job, FillError::Gone, environment);
            }
            (Some(FetchError::Unavailable { retry_after }), Some(upstream)) => {
                upstream.refuses_until = environment.now + retry_after
            }
            (None, Some(upstream)) => {
                job.has_used_origin |=
                    environment.is_shield() && !upstream.spec.is_peer && job.due_at.is_some()
            }
            (_, None) => {}
        }
        if job.is_impaired(upstreams) {
            let target = job
                .choose_upstream(upstreams, environment)
                .filter(|id| !job.tried_upstreams.contains(id));
            if error.is_some() && job.priority != Priority::Live && job.attempts.is_empty() {
                if target.is_none() || self.retry_debt >= MAX_RETRY_DEBT {
                    return self.abort_job(job, FillError::Unavailable, environment);
                }
                self.retry_debt += RETRY_COST;
            }
            if let Some(target) = target {
                environment.shared.metrics.retries.inc();
                self.start_attempt(&mut job, target, upstreams, environment);
            }
        }
        self.store_job(job, upstreams, environment.now);
    }

    /// Learns from the attempt that completed `job`, and penalizes the upstreams that it overtook.
    fn record_success(&mut self, job: &Job, index: usize, upstreams: &mut Upstreams, now: Instant) {
        self.retry_debt = self.retry_debt.saturating_sub(1);
        let attempt = &job.attempts[index];
        let Some(due_at) = job.due_at.filter(|_| attempt.priority == Priority::Live) else {
            return;
        };
        let duration = now - due_at.max(attempt.started_at);
        let hedge_delay = self.get_hedge_delay(job, attempt, upstreams);
        if duration < hedge_delay {
            for &id in job
                .slow_upstreams
                .iter()
                .filter(|id| **id != attempt.upstream)
            {
                upstreams
                    .get_mut(id)
                    .into_iter()
                    .for_each(|upstream| upstream.apply_penalty(now));
            }
        }
        self.live_fetch_duration.add_sample(
            duration
                .saturating_sub(get_request_delay(job, attempt, upstreams))
                .min(MAX_HEDGE_DELAY),
        );
    }

    /// The time after which `attempt` is judged by its progress.
    fn get_hedge_delay(&self, job: &Job, attempt: &Attempt, upstreams: &Upstreams) -> Duration {
        let delay = match attempt.priority {
            Priority::Live => self
                .live_fetch_duration
                .get_upper_bound(MIN_HEDGE_DELAY)
                .unwrap_or(MAX_HEDGE_DELAY)
                .min(MAX_HEDGE_DELAY),
            Priority::Join => MAX_QUEUE_DELAY + MIN_HEDGE_DELAY,
Priority::Rewind => BULK_HEDGE_DELAY,
        };
        delay * job.hedge_count.saturating_sub(1).clamp(1, 4)
            + get_request_delay(job, attempt, upstreams)
    }

    fn abort_job(&mut self, job: Job, error: FillError, environment: &mut Environment) {
        let (fill, metrics) = (job.fill.clone(), &environment.shared.metrics);
        metrics
            .failed_fills
            .inc_by((error == FillError::Unavailable).into());
        metrics
            .corrupt_fills
            .inc_by((error == FillError::Corrupt).into());
        // A reader that retries after the error must find a new fill.
        self.finish_job(job, false, environment);
        fill.set_result(Err(error));
    }

    fn finish_job(&mut self, mut job: Job, is_complete: bool, environment: &mut Environment) {
        let (key, header) = (job.fill.key(), job.header.filter(|_| is_complete));
        close_attempts(&mut job, environment);
        environment.shared.cache.lock().finish_fill(key, header);
        self.obtained_parts.extend(
            header
                .filter(|_| environment.is_shield())
                .map(|header| (key, header)),
        );
        self.finished_keys.push((key, is_complete));
    }

    /// Stores `job` with the time of its next check. A job is changed only between
    /// [`Self::take_job`] and this call, which keeps `timers` and `due_bytes` consistent.
    fn store_job(&mut self, mut job: Job, upstreams: &Upstreams, now: Instant) {
        let has_alternative = upstreams
            .iter_ranked()
            .next()
            .is_some_and(|(_, best)| !best.is_impaired());
        let delay = match job.attempts.last() {
            None if job.is_reading_disk && job.priority == Priority::Live => Some(MIN_HEDGE_DELAY),
            None if job.is_reading_disk => Some(BULK_HEDGE_DELAY),
            None => Some(RETRY_DELAY),
            Some(_) if job.due_at.is_none() => None,
            Some(attempt) if has_alternative && job.is_impaired(upstreams) => {
                Some(IMPAIRED_IDLE_TIMEOUT + get_request_delay(&job, attempt, upstreams))
            }
            Some(attempt) => Some(self.get_hedge_delay(&job, attempt, upstreams)),
        };
        let key = job.fill.key();
        job.check_at = delay.map(|delay| {
            job.check_at
                .map_or(now + delay, |instant| instant.min(now + delay))
        });
        self.timers
            .extend(job.check_at.map(|instant| (instant, key)));
        self.due_bytes += job.header.map_or(0, |header| u64::from(header.length));
        self.jobs.insert(key, job);
    }

    fn take_job(&mut self, key: PartKey) -> Option<Job> {
        let job = self.jobs.remove(&key)?;
        if let Some(instant) = job.check_at {
            self.timers.remove(&(instant, key));
        }
        self.due_bytes -= job.header.map_or(0, |header| u64::from(header.length));
        Some(job)
    }

    fn take_jobs(
        &mut self,
        range: impl RangeBounds<PartKey>,
        predicate: impl Fn(&Job) -> bool,
    ) -> Vec<Job> {
        let keys: Vec<_> = self
            .jobs
            .range(range)
            .filter(|(_, job)| predicate(job))
            .map(|(key, _)| *key)
            .collect();
        keys.into_iter()
            .filter_map(|key| self.take_job(key))
            .collect()
    }

    /// Takes the job of an open attempt, with the attempt's index.
    fn take_attempt(&mut self, id: AttemptId) -> Option<(Job, usize)> {
        let index = self
            .jobs
            .get(&id.key)?
            .attempts
            .iter()
            .position(|attempt| attempt.serial == id.serial)?;
        Some((self.take_job(id.key)?, index))
    }
}

/// The round trip that a fetch needs before its first byte, unless it was held upstream already.
fn get_request_delay(job: &Job, attempt: &Attempt, upstreams: &Upstreams) -> Duration {
    let round_trip = upstreams
        .get(attempt.upstream)
        .map(|upstream| upstream.get_link_round_trip());
    let held = job
        .due_at
        .map(|due_at| due_at.saturating_duration_since(attempt.started_at));
    round_trip
        .unwrap_or_default()
        .saturating_sub(held.unwrap_or_default())
}

fn close_attempt(job: &mut Job, index: usize, environment: &mut Environment) -> UpstreamId {
    let Attempt {
        serial, upstream, ..
    } = job.attempts.remove(index);
    environment.push_action(Action::CloseFetch(AttemptId {
        key: job.fill.key(),
        serial,
    }));
    job.mark_tried(upstream);
    upstream
}

fn close_attempts(job: &mut Job, environment: &mut Environment) {
    let key = job.fill.key();
    environment.actions.extend(
        job.attempts
            .drain(..)
            .map(|Attempt { serial, .. }| Action::CloseFetch(AttemptId { key, serial })),
    );
}
