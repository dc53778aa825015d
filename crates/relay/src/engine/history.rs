//! Loads the segments that are older than the tail from which this node started.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use livetier_timeline::{Segment, Timeline};
use livetier_wire::HistoryRequest;

use super::{Action, Environment, UpstreamId, demand::Demand, upstreams::Upstreams};
use crate::{Event, cache::TrackKey};

const MAX_CONCURRENT_PAGES: usize = 8;
/// Rewind playlists are held until their history is loaded. So a further upstream is asked for a
/// page after this time and two round trips, and then after twice as long.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(150);
const MAX_ATTEMPTS: usize = 3;

#[derive(Default)]
pub(super) struct HistoryLoader {
    is_incomplete: bool,
    is_scan_due: bool,
    pending_pages: BTreeMap<TrackKey, PendingPage>,
    /// Rises after a scan with a failure, because an upstream may lack the history itself.
    upstream_rank: usize,
    has_failure: bool,
}

struct PendingPage {
    request: HistoryRequest,
    asked_upstreams: Vec<UpstreamId>,
    next_attempt_at: Instant,
}

impl HistoryLoader {
    /// Loading begins at the next sweep, which leaves the link to the live tail first.
    pub(super) fn mark_incomplete(&mut self) {
        (self.is_incomplete, self.upstream_rank) = (true, 0);
    }

    pub(super) fn schedule_scan(&mut self) {
        self.is_scan_due = self.is_incomplete;
        self.upstream_rank += usize::from(std::mem::take(&mut self.has_failure));
    }

    pub(super) fn request_pages(
        &mut self,
        demand: &Demand,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if std::mem::take(&mut self.is_scan_due) {
            let requests = environment
                .shared
                .read_timeline(|_, timeline| list_requests(timeline, demand))
                .unwrap_or_default();
            self.is_incomplete = !requests.is_empty();
            for request in requests {
                if self.pending_pages.len() < MAX_CONCURRENT_PAGES {
                    self.pending_pages
                        .entry((request.epoch, request.track))
                        .or_insert(PendingPage {
                            request,
                            asked_upstreams: Vec::new(),
                            next_attempt_at: environment.now,
                        });
                }
            }
        }
        for page in self.pending_pages.values_mut() {
            page.start_due_attempt(self.upstream_rank, upstreams, environment);
        }
    }

    pub(super) fn apply_page(
        &mut self,
        request: HistoryRequest,
        page: Vec<Segment>,
        environment: &mut Environment,
    ) {
        let HistoryRequest { epoch, track, .. } = request;
        let key = (epoch, track);
        let was_pending = self
            .pending_pages
            .extract_if(key..=key, |_, page| page.request == request)
            .count()
            > 0;
        let mut guard = environment.shared.timeline.write();
        let Some(segments) = guard
            .as_mut()
            .and_then(|(_, timeline)| timeline.get_track_mut(epoch, track))
        else {
            return;
        };
        match segments.prepend_history(page) {
            0 => self.has_failure |= was_pending,
            _ => self.is_scan_due = true,
        }
        let is_loaded = segments.get_missing_history().is_none();
        drop(guard);
        if is_loaded {
            environment.emit_event(Event::HistoryLoaded { epoch, track });
        }
    }
}

impl PendingPage {
    /// Asks the next connected upstream, in the order of ranks that begins at `first_rank`.
    fn start_due_attempt(
        &mut self,
        first_rank: usize,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if environment.now < self.next_attempt_at || self.asked_upstreams.len() >= MAX_ATTEMPTS {
            return;
        }
        let connected = upstreams
            .iter_ranked()
            .filter(|(_, upstream)| upstream.is_connected());
        let mut candidates = connected.cycle().skip(first_rank).take(MAX_ATTEMPTS);
        if let Some((id, upstream)) = candidates.find(|(id, _)| !self.asked_upstreams.contains(id))
        {
            self.asked_upstreams.push(id);
            let delay = MIN_HEDGE_DELAY + 2 * upstream.get_link_round_trip();
            self.next_attempt_at = environment.now + delay * self.asked_upstreams.len() as u32;
            environment.push_action(Action::FetchHistory(id, self.request));
        }
    }
}

/// Returns the next pages to load. Those of the streams in `demand` come first.
fn list_requests(timeline: &Timeline, demand: &Demand) -> Vec<HistoryRequest> {
    let selected_streams = demand
        .iter_streams()
        .filter_map(|epoch| timeline.get_stream(epoch));
    let other_streams = timeline
        .streams()
        .filter(|stream| !demand.contains_stream(stream.epoch));
    let requests = selected_streams.chain(other_streams).flat_map(|stream| {
        stream.iter_tracks().filter_map(|(track, segments)| {
            let before_msn = segments.get_missing_history()?.end;
            Some(HistoryRequest {
                epoch: stream.epoch,
                track,
                before_msn,
            })
        })
    });
    requests.take(MAX_CONCURRENT_PAGES).collect()
}
