//! A shield's live fetches whose part another upstream has already supplied.
//!
//! They run to their end. That keeps their congestion windows large, and is the only way to notice
//! a slow upstream while redundant fetches hide its delay.

use std::{collections::BTreeMap, time::Instant};

use livetier_wire::Priority;

use super::{
    Action, AttemptId, Environment, MAX_CONFIRMATION_AGE, UpstreamId, job::Job,
    upstream::SLOW_START_ROUND_TRIPS, upstreams::Upstreams,
};

#[derive(Default)]
pub(super) struct OvertakenFetches(BTreeMap<AttemptId, OvertakenFetch>);

struct OvertakenFetch {
    upstream: UpstreamId,
    remaining_bytes: usize,
    overtaken_at: Instant,
    deadline: Instant,
}

impl OvertakenFetches {
    /// Takes over the unfinished attempts of `job`, which is complete, if it had redundant ones.
    pub(super) fn take_attempts(&mut self, job: &mut Job, upstreams: &Upstreams, now: Instant) {
        let (key, length) = (job.fill.key(), job.received_bytes);
        if !job.attempts.iter().any(|attempt| attempt.is_redundant) {
            return;
        }
        job.attempts.retain(|attempt| {
            let Some(upstream) = upstreams.get(attempt.upstream).filter(|upstream| {
                attempt.priority == Priority::Live
                    && attempt.offset < length
                    && !upstream.is_impaired()
            }) else {
                return true;
            };
            let round_trip = upstream.min_round_trip.unwrap_or_default();
            let fetch = OvertakenFetch {
                upstream: attempt.upstream,
                remaining_bytes: (length - attempt.offset) as usize,
                overtaken_at: now,
                deadline: now + MAX_CONFIRMATION_AGE + round_trip * SLOW_START_ROUND_TRIPS,
            };
            let serial = attempt.serial;
            self.0.insert(AttemptId { key, serial }, fetch);
            false
        });
    }

    pub(super) fn handle_chunk(
        &mut self,
        id: AttemptId,
        byte_count: usize,
        environment: &mut Environment,
    ) {
        let Some(fetch) = self.0.get_mut(&id) else {
            return;
        };
        fetch.remaining_bytes = fetch.remaining_bytes.saturating_sub(byte_count);
        if fetch.remaining_bytes == 0 {
            self.close_fetch(id, environment);
        }
    }

    pub(super) fn close_fetch(&mut self, id: AttemptId, environment: &mut Environment) {
        if self.0.remove(&id).is_some() {
            environment.push_action(Action::CloseFetch(id));
        }
    }

    /// Cancels the fetches that are past their deadlines, and counts them against their upstreams.
    pub(super) fn cancel_late_fetches(
        &mut self,
        upstreams: &mut Upstreams,
        environment: &mut Environment,
    ) {
        let now = environment.now;
        for (id, fetch) in self.0.extract_if(.., |_, fetch| now >= fetch.deadline) {
            environment.push_action(Action::CloseFetch(id));
            if let Some(upstream) = upstreams.get_mut(fetch.upstream)
                && now >= environment.starved_until
            {
                upstream.record_slow_fetch(now - fetch.overtaken_at, now);
            }
        }
    }
}
