//! Limits the rewinds that an edge sends to each shield that cannot carry them.
//!
//! A refusal costs a shield as much CPU time as about 30 kB of media, so unlimited requests would take
//! most of the capacity of one that is short of it. The limit follows the parts that still arrive.
//! See `journal/bugs/ev1-rewind-surge-starves-live-parts.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_timeline::PartKey;

use super::{
    UpstreamId,
    upstream::{Health, Upstream},
    upstreams::Upstreams,
};
use crate::Fill;

/// The parts that may be requested for each one that has arrived.
const PARTS_PER_COMPLETION: f64 = 2.0;
/// The further parts. They keep the shield's queue full, and its `Retry-After` current.
const EXTRA_PARTS_PER_S: f64 = 300.0;
/// The same for a shield that cannot even refuse in time. They only detect its recovery.
const UNRESPONSIVE_PARTS_PER_S: f64 = 30.0;
/// A limited shield takes over the segments of another only while it could be sent this many parts, so
/// in a general overload each segment stays with one shield.
const MIN_SPARE_PARTS: f64 = 32.0;
/// A limit ends once it has restricted no request, and its shield has failed none, for this long.
const LIMIT_DURATION: Duration = Duration::from_millis(750);
/// A shield that fails its probes gets no requests that could renew its limit, which then lasts this much longer.
const MAX_FAILURE_DURATION: Duration = Duration::from_secs(10);
/// A part that is this many times shorter than recent ones has a limit of its own. It costs a shield as little
/// as its refusal, and is usually audio, without which its viewer would abandon the video in transfer.
const MIN_LENGTH_RATIO: f64 = 16.0;
/// The weight of each request in the mean length.
const LENGTH_WEIGHT: f64 = 0.05;
/// A request waits this long for its limit. Its shield needs the remainder of the viewer's timeout.
const MAX_HOLD: Duration = Duration::from_millis(100);
/// Players that ignore `Retry-After` would repeat an immediate refusal many times a second.
const REFUSAL_DELAY: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct RewindThrottle {
    limits: BTreeMap<UpstreamId, Limit>,
    /// Of the first part of each recent request.
    mean_length: f64,
    /// Oldest first, for each [`Self::classify_length`].
    held_requests: [VecDeque<HeldRequest>; 2],
    refused_requests: VecDeque<HeldRequest>,
}

/// The token buckets of one shield.
struct Limit {
    /// The parts that may be requested, for each [`RewindThrottle::classify_length`].
    part_counts: [f64; 2],
    refilled_at: Instant,
    ends_at: Instant,
    unresponsive_until: Instant,
}

struct HeldRequest {
    /// Not empty.
    fills: Vec<Arc<Fill>>,
    arrived_at: Instant,
}

impl RewindThrottle {
    pub(super) fn is_limited(&self, id: UpstreamId) -> bool {
        self.limits.contains_key(&id)
    }

    /// Limits a shield that has shed a request.
    pub(super) fn record_overload(&mut self, id: UpstreamId, now: Instant) {
        self.renew_limit(id, now);
    }

    /// Limits a shield that has neither started nor refused requests in time.
    pub(super) fn record_timeout(&mut self, id: UpstreamId, now: Instant) {
        self.renew_limit(id, now).unresponsive_until = now + LIMIT_DURATION;
    }

    pub(super) fn record_requested_part(&mut self, id: UpstreamId, length: Option<u32>) {
        self.add_parts(id, length, -1.0);
    }

    pub(super) fn record_completed_part(&mut self, id: UpstreamId, length: u32) {
        self.add_parts(id, Some(length), PARTS_PER_COMPLETION);
    }

    /// Refills the limits, and removes those that have ended.
    pub(super) fn update_limits(&mut self, upstreams: &Upstreams, now: Instant) {
        self.limits.retain(|&id, limit| {
            let elapsed = now - std::mem::replace(&mut limit.refilled_at, now);
            let rate = match now < limit.unresponsive_until {
                true => UNRESPONSIVE_PARTS_PER_S,
                false => EXTRA_PARTS_PER_S,
            };
            for count in limit.part_counts.iter_mut().filter(|count| **count < rate) {
                *count = rate.min(*count + elapsed.as_secs_f64() * rate);
            }
            let answering_since = upstreams.get(id).and_then(|shield| shield.answering_since);
            let has_recovered = answering_since.is_some_and(|since| now >= since + LIMIT_DURATION);
            now < limit.ends_at + MAX_FAILURE_DURATION * u32::from(!has_recovered)
        });
    }

    /// Returns `fills` if they may be fetched, and otherwise holds them. `length` is that of the
    /// first, if its record is loaded.
    pub(super) fn filter_request(
        &mut self,
        fills: Vec<Arc<Fill>>,
        length: Option<u32>,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Vec<Arc<Fill>> {
        if let Some(length) = length {
            self.mean_length += LENGTH_WEIGHT * (f64::from(length) - self.mean_length);
        }
        self.update_limits(upstreams, now);
        let class = self.classify_length(length);
        let Some(key) = fills.first().map(|fill| fill.key()) else {
            return fills;
        };
        // A limit that ended under excess demand would let that demand overload the shield again.
        if !self.limits.is_empty()
            && let Some(id) = iter_shields(upstreams, now)
                .min_by_key(|(_, shield)| shield.hash_part(key))
                .map(|(id, _)| id)
            && self.count_parts(id, class) < 0.0
        {
            self.renew_limit(id, now);
        }
        if self.may_send_request(key, class, upstreams, now) {
            return fills;
        }
        self.held_requests[class].push_back(HeldRequest {
            fills,
            arrived_at: now,
        });
        Vec::new()
    }

    /// Returns a held request that may be fetched now.
    pub(super) fn pop_released_request(
        &mut self,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<Vec<Arc<Fill>>> {
        for class in 0..self.held_requests.len() {
            let has_expired = |request: &mut HeldRequest| now >= request.arrived_at + MAX_HOLD;
            while let Some(request) = self.held_requests[class].pop_front_if(has_expired) {
                if self.raise_unjustified_limits(class, upstreams, now)
                    && self.may_send_request(request.fills[0].key(), class, upstreams, now)
                {
                    return Some(request.fills);
                }
                self.refused_requests.push_back(request);
            }
            // The newest has the most time left.
            let newest_key = self.held_requests[class]
                .back()
                .map(|held| held.fills[0].key());
            if newest_key.is_some_and(|key| self.may_send_request(key, class, upstreams, now)) {
                return Some(self.held_requests[class].pop_back()?.fills);
            }
        }
        None
    }

    pub(super) fn pop_refused_request(&mut self, now: Instant) -> Option<Vec<Arc<Fill>>> {
        let is_due = |request: &mut HeldRequest| now >= request.arrived_at + REFUSAL_DELAY;
        Some(self.refused_requests.pop_front_if(is_due)?.fills)
    }

    /// While some shield is limited, returns the one for a request that begins at `key`.
    pub(super) fn select_shield(
        &self,
        key: PartKey,
        length: Option<u32>,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<UpstreamId> {
        let class = self.classify_length(length);
        (self.is_active(upstreams, now))
            .then(|| self.find_free_shield(key, class, upstreams, now))?
    }

    /// Only a shield's `Retry-After`, or the lack of any responsive shield, justifies a refusal. Returns
    /// whether no `Retry-After` is current.
    fn raise_unjustified_limits(
        &mut self,
        class: usize,
        upstreams: &Upstreams,
        now: Instant,
    ) -> bool {
        let is_unjustified =
            (upstreams.iter_ranked()).all(|(_, shield)| now >= shield.overloaded_until);
        for limit in self.limits.values_mut() {
            if is_unjustified && now >= limit.unresponsive_until {
                limit.part_counts[class] = limit.part_counts[class].max(MIN_SPARE_PARTS);
            }
        }
        is_unjustified
    }

    fn is_active(&self, upstreams: &Upstreams, now: Instant) -> bool {
        !self.limits.is_empty() && iter_shields(upstreams, now).any(|(id, _)| self.is_limited(id))
    }

    fn may_send_request(
        &self,
        key: PartKey,
        class: usize,
        upstreams: &Upstreams,
        now: Instant,
    ) -> bool {
        !self.is_active(upstreams, now)
            || self.find_free_shield(key, class, upstreams, now).is_some()
    }

    fn find_free_shield(
        &self,
        key: PartKey,
        class: usize,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<UpstreamId> {
        let shields = iter_shields(upstreams, now).map(|(id, shield)| (shield.hash_part(key), id));
        let (_, preferred) = shields.clone().min()?;
        if self.count_parts(preferred, class) >= 0.0 {
            return Some(preferred);
        }
        let spare_shields =
            shields.filter(|(_, id)| self.count_parts(*id, class) >= MIN_SPARE_PARTS);
        spare_shields.min().map(|(_, id)| id)
    }

    fn count_parts(&self, id: UpstreamId, class: usize) -> f64 {
        (self.limits.get(&id)).map_or(f64::INFINITY, |limit| limit.part_counts[class])
    }

    fn add_parts(&mut self, id: UpstreamId, length: Option<u32>, part_count: f64) {
        let class = self.classify_length(length);
        if let Some(limit) = self.limits.get_mut(&id) {
            limit.part_counts[class] += part_count;
        }
    }

    fn renew_limit(&mut self, id: UpstreamId, now: Instant) -> &mut Limit {
        let limit = self.limits.entry(id).or_insert(Limit {
            part_counts: [0.0; 2],
            refilled_at: now,
            ends_at: now,
            unresponsive_until: now,
        });
        limit.ends_at = now + LIMIT_DURATION;
        limit
    }

    /// Returns 1 for a part that is [`MIN_LENGTH_RATIO`] times shorter than recent ones, and otherwise 0.
    fn classify_length(&self, length: Option<u32>) -> usize {
        let is_short = |length| f64::from(length) * MIN_LENGTH_RATIO < self.mean_length;
        length.is_some_and(is_short).into()
    }
}

/// Iterates over the shields among which rewinds are divided. An overloaded shield can seem to have
/// failed, which must not spread its region's overload to the others.
fn iter_shields(
    upstreams: &Upstreams,
    now: Instant,
) -> impl Iterator<Item = (UpstreamId, &Upstream)> + Clone {
    let get_rank = move |shield: &Upstream| {
        let has_failed = shield.health >= Health::Failing;
        let is_unusable = !shield.is_connected() || (has_failed && now >= shield.overloaded_until);
        (is_unusable, shield.spec.is_remote, has_failed)
    };
    let shields = upstreams.iter_ranked();
    let best_rank = shields.clone().map(|(_, shield)| get_rank(shield)).min();
    shields.filter(move |(_, shield)| shield.is_connected() && Some(get_rank(shield)) == best_rank)
}
