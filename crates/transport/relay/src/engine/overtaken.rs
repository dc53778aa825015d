//! Live fetches over long paths whose part another upstream has already supplied.
//!
//! They run to their end. That keeps their congestion windows large, and is the only way to notice
//! a slow upstream while redundant fetches hide its delay.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use livetier_wire::Priority;

use super::{
    Action, AttemptId, Environment, UpstreamId, job::Job, upstream::SLOW_START_ROUND_TRIPS,
    upstreams::Upstreams,
};

const MIN_TIMEOUT: Duration = Duration::from_millis(400);
/// Allows a paced burst and two retransmissions.
const TIMEOUT_ROUND_TRIPS: u32 = 4;
/// A connection that has carried less is in TCP slow start.
const SLOW_START_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct OvertakenFetches(BTreeMap<AttemptId, OvertakenFetch>);

struct OvertakenFetch {
    upstream: UpstreamId,
    remaining_bytes: usize,
    deadline: Instant,
}

impl OvertakenFetches {
    /// Takes over the unfinished attempts on long paths of `job`, which is complete.
    pub(super) fn take_attempts(&mut self, job: &mut Job, upstreams: &Upstreams, now: Instant) {
        let (key, length) = (job.fill.key(), job.received_bytes);
        job.attempts.retain(|attempt| {
            let Some(upstream) = upstreams.get(attempt.upstream).filter(|upstream| {
                attempt.priority == Priority::Live
                    && attempt.offset < length
                    && upstream.is_distant()
                    && !upstream.is_impaired()
            }) else {
                return true;
            };
            let round_trip_count = if upstream.count_connection_bytes() < SLOW_START_BYTES {
                SLOW_START_ROUND_TRIPS
            } else {
                TIMEOUT_ROUND_TRIPS
            };
            let timeout = upstream.min_round_trip.unwrap_or_default() * round_trip_count;
            let fetch = OvertakenFetch {
                upstream: attempt.upstream,
                remaining_bytes: (length - attempt.offset) as usize,
                deadline: now + timeout.max(MIN_TIMEOUT),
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
        upstreams: &mut Upstreams,
        environment: &mut Environment,
    ) {
        let Some(fetch) = self.0.get_mut(&id) else {
            return;
        };
        if let Some(upstream) = upstreams.get_mut(fetch.upstream) {
            upstream.live_byte_count += byte_count as u64;
        }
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
                upstream.record_slow_fetch(now);
            }
        }
    }
}
