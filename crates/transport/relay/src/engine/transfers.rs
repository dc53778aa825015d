//! Runs the fills: starts, hedges, resumes and ends their fetches.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use livetier_timeline::{PartKey, PartLookup, Track};
use livetier_wire::{FetchError, PartHeader, Priority};

use super::{
    Action, AttemptId, Environment,
    flows::Flows,
    hedging::{Hedger, is_stalled},
    job::Job,
    job_table::JobTable,
    overtaken::OvertakenFetches,
    select_live_connection,
    upstream::Health,
    upstreams::Upstreams,
};
use crate::{
    Fill, FillError, Requester,
    cache::{TrackKey, build_key_range},
};

/// A fill of a committed part, a disk read or a page of history ends after this long without a new byte.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same while an origin fetch is open, which the next fill would have to repeat.
const ORIGIN_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Transfers {
    jobs: JobTable,
    pub(super) overtaken_fetches: OvertakenFetches,
    /// The parts in the window that this shield has had, and so must not fetch from an origin.
    obtained_parts: BTreeMap<PartKey, PartHeader>,
    /// The keys of ended jobs, each with whether its fill is complete.
    finished_keys: Vec<(PartKey, Priority, bool)>,
    hedger: Hedger,
}

impl Transfers {
    pub(super) fn jobs(&self) -> &JobTable {
        &self.jobs
    }

    pub(super) fn take_finished_keys(&mut self) -> Vec<(PartKey, Priority, bool)> {
        std::mem::take(&mut self.finished_keys)
    }

    pub(super) fn start_prefetch(
        &mut self,
        key: PartKey,
        priority: Priority,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if let Some(mut job) = self.jobs.take_job(key) {
            job.may_use_peers = true;
            return self.jobs.insert_job(job);
        }
        let fill = environment.shared.cache.lock().open_prefetch(key);
        if let Some(fill) = fill {
            self.start_job(
                Job::new(fill, priority, true, environment.now),
                upstreams,
                environment,
            );
        }
        if let Some(mut job) = self
            .jobs
            .take_jobs(key..=key, |job| job.due_at.is_none())
            .pop()
        {
            (environment.policy).start_parallel_attempts(&mut job, upstreams, environment);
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
        if let Some(mut job) = self.jobs.take_job(fill.key()) {
            if let Some(header) = job.header
                && job.is_reading_disk
                && priority == Priority::Live
                && job.priority != priority
            {
                environment.push_action(Action::ReadDisk(fill.key(), header, priority));
            }
            job.priority = job.priority.min(priority);
            job.may_use_peers |= may_use_peers;
            if requester == Requester::Peer {
                job.add_parent_attempt(upstreams, environment);
            }
            return self.store_job(job, upstreams, environment.now);
        }
        self.start_job(
            Job::new(fill, priority, may_use_peers, environment.now),
            upstreams,
            environment,
        );
    }

    /// Starts the held rewinds that the throttle allows now, and fails those that have waited too long.
    pub(super) fn resolve_held_rewinds(
        &mut self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let now = environment.now;
        environment.throttle.update_limits(upstreams, now);
        while let Some(fills) = environment.throttle.pop_released_request(upstreams, now) {
            for fill in fills {
                let (priority, requester) = (Priority::Rewind, Requester::Downstream);
                self.handle_request(fill, priority, requester, upstreams, environment);
            }
        }
        while let Some(fills) = environment.throttle.pop_refused_request(now) {
            for fill in fills {
                if fill.get_result().is_none() && self.jobs.get_job(fill.key()).is_none() {
                    let job = Job::new(fill, Priority::Rewind, true, now);
                    self.abort_job(*job, FillError::Unavailable, environment);
                }
            }
        }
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
        for mut job in self
            .jobs
            .take_jobs(build_key_range(track_key, indices), |job| {
                job.due_at.is_none()
            })
        {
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
        for job in self.jobs.take_jobs(range.clone(), |_| true) {
            self.abort_job(*job, FillError::Gone, environment);
        }
        self.obtained_parts
            .extract_if(range, |_, _| true)
            .for_each(drop);
        environment.shared.cache.lock().remove_parts(track, indices);
    }

    /// Ends the fills of a track that is no longer loaded, with an error that a reader can retry.
    pub(super) fn abort_track_jobs(&mut self, track: TrackKey, environment: &mut Environment) {
        for job in (self.jobs).take_jobs(build_key_range(track, 0..u64::MAX), |_| true) {
            self.abort_job(*job, FillError::Unavailable, environment);
        }
    }

    /// Ends every fill with an error that a reader can retry. Its part may exist in a new cluster.
    pub(super) fn abort_all_jobs(&mut self, environment: &mut Environment) {
        for job in self.jobs.take_jobs(.., |_| true) {
            self.abort_job(*job, FillError::Unavailable, environment);
        }
    }

    /// Cancels the fills that have no reader, except started live ones. A shield completes those of committed
    /// parts, because a later request would otherwise need a second origin fetch.
    pub(super) fn cancel_unread_jobs(
        &mut self,
        is_prefetched: impl Fn(PartKey) -> bool,
        environment: &mut Environment,
    ) {
        self.hedger.refill_budgets();
        let jobs = self.jobs.take_jobs(.., |job| {
            let may_be_committed =
                job.due_at.is_some() || environment.now < job.last_progress_at + IDLE_TIMEOUT;
            // A started part would keep its request open, with the bytes of the cancelled ones.
            let has_live_bytes = job.received_bytes > 0 && job.priority == Priority::Live;
            let is_started =
                has_live_bytes || (environment.policy.has_followers() && may_be_committed);
            !is_started
                && !is_prefetched(job.fill.key())
                && environment
                    .shared
                    .cache
                    .lock()
                    .remove_unread_fill(&job.fill)
        });
        for mut job in jobs {
            for id in job.iter_timed_out_upstreams(environment.now) {
                environment.throttle.record_timeout(id, environment.now);
            }
            job.close_attempts(environment);
            self.finished_keys
                .push((job.fill.key(), job.priority, false));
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
            .jobs
            .take_jobs(key..=key, |job| {
                job.is_reading_disk && job.header == Some(header)
            })
            .pop()
        else {
            return;
        };
        if let Some(bytes) = bytes {
            job.fill.set_result(Ok((header, bytes)));
            return self.finish_job(&mut job, true, environment);
        }
        job.is_reading_disk = false;
        job.is_lost = self.obtained_parts.contains_key(&key);
        if job.attempts.is_empty() {
            // For a peer, this shield may ask neither an origin again nor another peer.
            if job.is_lost && !job.may_use_peers {
                return self.abort_job(*job, FillError::Unavailable, environment);
            }
            job.fill.set_waiting_for_peers(job.is_lost);
            job.last_progress_at = environment.now;
            job.start_best_attempt(upstreams, environment);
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
        environment
            .shared
            .metrics
            .fetched_bytes
            .inc_by(chunk.len() as u64);
        let Some((mut job, index)) = self.jobs.take_attempt(id) else {
            return self
                .overtaken_fetches
                .handle_chunk(id, chunk.len(), environment);
        };
        let now = environment.now;
        if *job.header.get_or_insert(header) != header {
            environment.shared.metrics.corrupt_fills.inc();
            return self.fail_attempt(job, index, None, upstreams, environment);
        }
        job.mark_due(upstreams, now);
        let attempt = &mut job.attempts[index];
        attempt.last_activity_at = now;
        attempt.range_progress.record_chunk(now);
        if attempt.priority != Priority::Live {
            upstreams.bulk_byte_count += chunk.len() as u64;
        }
        match upstreams.get_mut(attempt.upstream) {
            Some(upstream) if attempt.priority == Priority::Live => {
                upstream.last_live_byte_at = now;
                let start =
                    &mut upstream.newest_served_starts[select_live_connection(id.key.track)];
                *start = attempt.transfer_start.instant.max(*start);
            }
            Some(upstream) => upstream.last_bulk_byte_at = now,
            None => {}
        }
        let duplicate_count = (job.received_bytes - attempt.offset) as usize;
        attempt.offset += chunk.len() as u32;
        if chunk.len() > duplicate_count {
            chunk.advance(duplicate_count);
            job.has_several_suppliers |=
                *job.first_supplier.get_or_insert(attempt.upstream) != attempt.upstream;
            (job.received_bytes, job.last_progress_at) = (attempt.offset, now);
            job.fill.append_chunk(header, chunk);
        }
        match job.fill.get_result() {
            None => self.store_job(job, upstreams, now),
            Some(Ok(bytes)) => {
                if job.priority == Priority::Live {
                    job.log_completion(index, upstreams, now);
                }
                let attempt = &job.attempts[index];
                if attempt.priority == Priority::Rewind {
                    (environment.throttle).record_completed_part(attempt.upstream, header.length);
                }
                self.hedger.record_success(&job, index, upstreams, now);
                if environment.policy.has_followers() {
                    environment.push_action(Action::WriteDisk(header, bytes));
                    self.overtaken_fetches
                        .take_attempts(&mut job, upstreams, now);
                }
                self.finish_job(&mut job, true, environment);
            }
            Some(Err(error)) => {
                let last_supplier = job.attempts[index].upstream;
                let attempts = job.attempts.iter().map(|attempt| attempt.upstream);
                let others = attempts
                    .chain(job.first_supplier)
                    .filter(|_| job.has_several_suppliers);
                for supplier in others.chain([last_supplier]) {
                    if let Some(upstream) = upstreams.get_mut(supplier) {
                        upstream.suspect_until = now + IDLE_TIMEOUT;
                    }
                }
                if let Some(upstream) = upstreams.get_mut(last_supplier) {
                    tracing::warn!(key = %id.key, upstream = &*upstream.spec.name, "received a corrupt part");
                    // A shield relays bytes before it has verified them. The retry has one source.
                    if !job.has_several_suppliers {
                        upstream.record_slow_fetch(IDLE_TIMEOUT, now);
                    }
                }
                self.abort_job(*job, error, environment);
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
        self.overtaken_fetches.close_fetch(id, environment);
        if let Some((job, index)) = self.jobs.take_attempt(id) {
            self.fail_attempt(job, index, error, upstreams, environment);
        }
    }

    /// Moves held fetches off impaired upstreams, and brings the checks of running ones forward.
    pub(super) fn leave_impaired_upstreams(
        &mut self,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let policy = environment.policy;
        let is_affected = |job: &Job| match job.due_at {
            None => job.attempts.len() > 1 || job.is_impaired(upstreams),
            Some(_) => is_stalled(job, upstreams),
        };
        for mut job in self.jobs.take_jobs(.., is_affected) {
            let is_held = job.due_at.is_none();
            if is_held {
                policy.close_parallel_attempts(&mut job, upstreams, environment);
            }
            let is_movable = is_held && policy.may_move_held_job(&job, upstreams);
            if job.is_impaired(upstreams)
                && (is_movable || job.attempts.is_empty())
                && let Some(target) = policy.choose_upstream(&job, upstreams, environment)
                && !upstreams.is_impaired(target)
            {
                job.move_attempts(target, upstreams, environment);
            }
            self.store_job(job, upstreams, environment.now);
        }
    }

    pub(super) fn handle_timeouts(&mut self, upstreams: &Upstreams, environment: &mut Environment) {
        let (now, mut flows) = (environment.now, None);
        while let Some((_, key)) = self.jobs.get_next_timer().filter(|timer| timer.0 <= now)
            && let Some(job) = self.jobs.get_job(key)
        {
            let is_progressing = job.priority == Priority::Live
                && !job.is_outranked(upstreams)
                && (job.is_about_to_end(now)
                    || flows
                        .get_or_insert_with(|| Flows::collect_from(&self.jobs, environment))
                        .is_keeping_up(job, upstreams, now));
            let has_origin_share =
                (flows.as_ref()).is_some_and(|flows| flows.has_origin_share(job, upstreams, now));
            let Some(mut job) = self.jobs.take_job(key) else {
                return;
            };
            job.has_origin_share = has_origin_share;
            (job.is_progressing, job.check_at) = (is_progressing, None);
            job.apply_range_progress();
            job.report_late_media(upstreams, environment);
            let origin_attempt = job.find_origin_attempt(upstreams);
            let idle_timeout = origin_attempt.map_or(IDLE_TIMEOUT, |_| ORIGIN_IDLE_TIMEOUT);
            if is_progressing {
                job.last_progress_at = now;
            } else if job.due_at.is_some() && now >= job.last_progress_at + idle_timeout {
                self.abort_job(*job, FillError::Unavailable, environment);
                continue;
            } else if job.attempts.is_empty() && !job.is_reading_disk {
                job.start_best_attempt(upstreams, environment);
            } else {
                (self.hedger).start_hedge_if_due(&mut job, upstreams, environment);
            }
            self.store_job(job, upstreams, now);
        }
    }

    fn start_job(
        &mut self,
        mut job: Box<Job>,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let (key, now) = (job.fill.key(), environment.now);
        job.header = self.obtained_parts.get(&key).copied();
        job.has_used_origin = job.header.is_some();
        let is_gone = environment.shared.read_timeline(|_, timeline| {
            match timeline.find_part(key) {
                // A part is requested only after this node has had its stream.
                None => return true,
                Some(PartLookup::Expired) => return true,
                Some(PartLookup::Future) => {
                    return timeline
                        .get_stream(key.epoch)
                        .is_some_and(|stream| stream.ended);
                }
                Some(PartLookup::NotLoaded) => {}
                Some(PartLookup::Found { position, part }) => {
                    (job.header, job.continues_segment) = (Some(part.into()), position.part > 0)
                }
            }
            job.mark_due(upstreams, now);
            false
        });
        if is_gone == Some(true) {
            let error = match (environment.shared)
                .read_timeline(|_, timeline| timeline.is_unloaded(key.epoch))
            {
                Some(true) => FillError::Unavailable,
                _ => FillError::Gone,
            };
            return self.abort_job(*job, error, environment);
        }
        // Only a live part can be requested before it is committed.
        if job.priority != Priority::Live {
            job.mark_due(upstreams, now);
        }
        match job.header.filter(|_| environment.policy.has_followers()) {
            Some(header) => {
                job.mark_due(upstreams, now);
                job.is_reading_disk = true;
                environment.push_action(Action::ReadDisk(key, header, job.priority));
            }
            None => job.start_best_attempt(upstreams, environment),
        }
        self.store_job(job, upstreams, now);
    }

    fn fail_attempt(
        &mut self,
        mut job: Box<Job>,
        index: usize,
        error: Option<FetchError>,
        upstreams: &mut Upstreams,
        environment: &mut Environment,
    ) {
        let id = job.attempts[index].upstream;
        // One unreadable part causes the refusal of its whole request, so each part is retried alone.
        // At an overloaded shield, that would multiply the requests.
        let is_shared_refusal = matches!(error, Some(FetchError::Unavailable { .. }))
            && !(job.priority == Priority::Rewind && environment.throttle.is_limited(id))
            && job.attempts[index].range_progress.has_several_parts();
        job.continues_segment &= !is_shared_refusal;
        let upstream = upstreams.get_mut(job.close_attempt(index, environment));
        // That peer has probably lost the part too, so its refusal is no sign of an overload.
        let is_peer_miss = job.is_lost
            && upstream
                .as_ref()
                .is_some_and(|upstream| upstream.spec.is_peer);
        // Nor is that of an origin without a leader, which cannot obtain the parts that it has missed.
        let is_miss = is_peer_miss
            || is_shared_refusal
            || upstream.as_ref().is_some_and(|upstream| {
                upstream.is_origin && upstream.health == Health::Leaderless
            });
        let is_shed = matches!(error, Some(FetchError::Overloaded { .. }));
        match (error, upstream) {
            (Some(FetchError::Gone), _) => {
                return self.abort_job(*job, FillError::Gone, environment);
            }
            (Some(FetchError::Unavailable { retry_after }), Some(upstream)) => {
                upstream.refuses_until = environment.now + retry_after
            }
            (Some(FetchError::Overloaded { retry_after }), Some(upstream)) => {
                // The remainder is for the transit of this refusal and of the ones that it causes.
                upstream.overloaded_until = environment.now + retry_after * 3 / 4;
                if !environment.policy.has_followers() {
                    environment.throttle.record_overload(id, environment.now);
                }
            }
            (None, Some(upstream)) => {
                job.has_used_origin |= upstream.is_origin && job.due_at.is_some()
            }
            (_, None) => {}
        }
        if job.is_impaired(upstreams) {
            let target = environment
                .policy
                .choose_upstream(&job, upstreams, environment)
                .filter(|id| is_shared_refusal || !job.tried_upstreams.contains(id))
                .filter(|id| {
                    let is_overloaded = environment.throttle.is_limited(*id)
                        || (upstreams.get(*id))
                            .is_some_and(|target| environment.now < target.overloaded_until);
                    !(is_shed && is_overloaded)
                });
            if error.is_some()
                && job.priority != Priority::Live
                && job.attempts.is_empty()
                && (target.is_none() || !(is_miss || self.hedger.bulk_budget.try_acquire_retry()))
            {
                return self.abort_job(*job, FillError::Unavailable, environment);
            }
            if let Some(target) = target {
                environment.shared.metrics.retries.inc();
                job.start_attempt(target, upstreams, environment);
                if is_peer_miss {
                    job.ask_further_peers(upstreams, environment);
                }
            }
        }
        self.store_job(job, upstreams, environment.now);
    }

    fn abort_job(&mut self, mut job: Job, error: FillError, environment: &mut Environment) {
        let (fill, metrics) = (job.fill.clone(), &environment.shared.metrics);
        metrics
            .failed_fills
            .inc_by((error == FillError::Unavailable).into());
        metrics
            .corrupt_fills
            .inc_by((error == FillError::Corrupt).into());
        // A reader that retries after the error must find a new fill.
        self.finish_job(&mut job, false, environment);
        fill.set_result(Err(error));
    }

    fn finish_job(&mut self, job: &mut Job, is_complete: bool, environment: &mut Environment) {
        let (key, header) = (job.fill.key(), job.header.filter(|_| is_complete));
        job.close_attempts(environment);
        environment.shared.cache.lock().finish_fill(key, header);
        self.obtained_parts.extend(
            header
                .filter(|_| environment.policy.has_followers())
                .map(|header| (key, header)),
        );
        self.finished_keys.push((key, job.priority, is_complete));
    }

    /// Stores `job` with the time of its next check.
    fn store_job(&mut self, mut job: Box<Job>, upstreams: &Upstreams, now: Instant) {
        let latest = self.hedger.get_check_time(&job, upstreams, now);
        job.check_at = latest.map(|latest| job.check_at.unwrap_or(latest).min(latest));
        self.jobs.insert_job(job);
    }
}
