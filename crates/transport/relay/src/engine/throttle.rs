//! Limits the rewinds that an edge sends while all shields of its region have asked it to retry later.
//!
//! A refusal costs a shield as much CPU time as about 30 kB of media, so unlimited requests would take
//! most of the capacity of one that is short of it. The limit follows the parts that still arrive.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use super::upstreams::Upstreams;
use crate::Fill;

/// The parts that may be requested for each one that has arrived.
const PARTS_PER_COMPLETION: f64 = 2.0;
/// The further parts for each shield. They keep its queue full, and its `Retry-After` current.
const EXTRA_PARTS_PER_S: f64 = 300.0;
/// A part that is this many times shorter than recent ones is not limited. It costs a shield as little as
/// its refusal, and is usually audio, without which its viewer would abandon the video in transfer.
const MIN_LENGTH_RATIO: f64 = 16.0;
/// The weight of each request in the mean length.
const LENGTH_WEIGHT: f64 = 0.05;
/// Players that ignore `Retry-After` would repeat an immediate refusal many times a second.
const REFUSAL_DELAY: Duration = Duration::from_millis(400);

/// A token bucket of parts.
pub(super) struct RewindThrottle {
    part_count: f64,
    refilled_at: Instant,
    /// Of the first part of each recent request.
    mean_length: f64,
    /// Each with the time of its refusal.
    held_fills: VecDeque<(Arc<Fill>, Instant)>,
}

impl RewindThrottle {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            part_count: 0.0,
            refilled_at: now,
            mean_length: 0.0,
            held_fills: VecDeque::new(),
        }
    }

    pub(super) fn record_completed_part(&mut self, length: u32) {
        if !self.is_negligible(length) {
            self.part_count += PARTS_PER_COMPLETION;
        }
    }

    /// Returns `fills` if they may be fetched. Otherwise it holds them for [`Self::pop_refused_fill`].
    /// `length` is that of the first, if its record is loaded.
    pub(super) fn filter_request(
        &mut self,
        mut fills: Vec<Arc<Fill>>,
        length: Option<u32>,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Vec<Arc<Fill>> {
        if let Some(length) = length {
            self.mean_length += LENGTH_WEIGHT * (f64::from(length) - self.mean_length);
        }
        if !length.is_some_and(|length| self.is_negligible(length))
            && !self.try_acquire_parts(fills.len(), upstreams, now)
        {
            (self.held_fills).extend(fills.drain(..).map(|fill| (fill, now + REFUSAL_DELAY)));
        }
        fills
    }

    pub(super) fn pop_refused_fill(&mut self, now: Instant) -> Option<Arc<Fill>> {
        Some(self.held_fills.pop_front_if(|entry| entry.1 <= now)?.0)
    }

    fn is_negligible(&self, length: u32) -> bool {
        f64::from(length) * MIN_LENGTH_RATIO < self.mean_length
    }

    fn try_acquire_parts(
        &mut self,
        part_count: usize,
        upstreams: &Upstreams,
        now: Instant,
    ) -> bool {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let mut shields = (upstreams.iter_ranked().map(|(_, upstream)| upstream))
            .filter(|upstream| !upstream.spec.is_remote && upstream.is_connected());
        let overloaded_count = shields.try_fold(0.0, |count, upstream| {
            (now < upstream.overloaded_until).then_some(count + 1.0)
        });
        let Some(rate @ 1.0..) = overloaded_count.map(|count| count * EXTRA_PARTS_PER_S) else {
            self.part_count = 0.0;
            return true;
        };
        self.part_count += elapsed.as_secs_f64().min(1.0) * rate;
        let is_allowed = self.part_count >= 0.0;
        if is_allowed {
            self.part_count -= part_count as f64;
        }
        is_allowed
    }
}
