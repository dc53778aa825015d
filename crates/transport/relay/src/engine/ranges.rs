//! Joins the fetches of a segment's parts into one request, below live priority.
//!
//! Each part keeps its own fill, job and attempt, so a part that is cached or in flight is never
//! requested again. Only attempts that start together, at one upstream, share a request.
//! The driver sends a request for many parts in consecutive pieces, of which only the first has a timeout.

use std::{sync::Arc, time::Instant};

use livetier_timeline::PartKey;
use livetier_wire::{FetchRequest, Priority};
use parking_lot::Mutex;

use super::{Action, AttemptId, Environment, UpstreamId};

/// The state that the attempts of one request share.
#[derive(Clone)]
pub(super) struct RangeProgress(Arc<Mutex<RangeState>>);

struct RangeState {
    /// The time of the request's start or of its newest chunk. An attempt that waits behind earlier
    /// parts of its request is not slow while those arrive.
    progressed_at: Instant,
    has_chunks: bool,
    has_several_parts: bool,
}

impl RangeProgress {
    pub(super) fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(RangeState {
            progressed_at: now,
            has_chunks: false,
            has_several_parts: false,
        })))
    }

    pub(super) fn record_chunk(&self, now: Instant) {
        let mut state = self.0.lock();
        (state.progressed_at, state.has_chunks) = (now, true);
    }

    pub(super) fn has_chunks(&self) -> bool {
        self.0.lock().has_chunks
    }

    pub(super) fn get_time(&self) -> Instant {
        self.0.lock().progressed_at
    }

    pub(super) fn has_several_parts(&self) -> bool {
        self.0.lock().has_several_parts
    }
}

impl Environment {
    /// Returns the unsent request of `priority` that ends just before `key`, if it has the newest attempt.
    pub(super) fn find_preceding_request(
        &mut self,
        key: PartKey,
        priority: Priority,
    ) -> Option<(UpstreamId, &mut FetchRequest)> {
        let next_attempt = AttemptId {
            key,
            serial: self.attempt_count + 1,
        };
        let mut actions = self.actions.iter_mut();
        match actions.rfind(|action| matches!(action, Action::StartFetch(..)))? {
            Action::StartFetch(first, upstream, request)
                if priority != Priority::Live
                    && request.priority == priority
                    && request.part_count < u16::MAX
                    && first.skip_parts(request.part_count) == next_attempt =>
            {
                Some((*upstream, request))
            }
            _ => None,
        }
    }

    /// Starts an attempt for the one part of `request`, and returns its serial. With
    /// `continues_segment`, it may extend the request for the preceding part.
    pub(super) fn start_fetch(
        &mut self,
        upstream: UpstreamId,
        request: FetchRequest,
        continues_segment: bool,
    ) -> (u64, RangeProgress) {
        let may_extend = continues_segment && request.offset == 0;
        let (key, serial) = (request.key, self.attempt_count + 1);
        match self.find_preceding_request(key, request.priority) {
            Some((id, preceding)) if may_extend && id == upstream => {
                preceding.part_count += 1;
                self.range_progress.0.lock().has_several_parts = true;
            }
            _ => {
                self.range_progress = RangeProgress::new(self.now);
                self.push_action(Action::StartFetch(
                    AttemptId { key, serial },
                    upstream,
                    request,
                ));
            }
        }
        self.attempt_count = serial;
        self.shared.metrics.fetches.inc();
        (serial, self.range_progress.clone())
    }
}
