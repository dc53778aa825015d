//! Loads the segments that are older than the tail from which this node started.

use std::collections::BTreeSet;

use livetier_timeline::{Segment, Timeline};
use livetier_wire::HistoryRequest;

use super::{Action, Environment, upstreams::Upstreams};
use crate::{Event, cache::TrackKey};

const MAX_CONCURRENT_PAGES: usize = 8;

#[derive(Default)]
pub(super) struct HistoryLoader {
    is_incomplete: bool,
    is_scan_due: bool,
    loading_tracks: BTreeSet<TrackKey>,
    /// Rises after a scan with a failure, because an upstream may lack the history itself.
    upstream_rank: usize,
    has_failure: bool,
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

    pub(super) fn request_pages(&mut self, upstreams: &Upstreams, environment: &mut Environment) {
        if !std::mem::take(&mut self.is_scan_due) {
            return;
        }
        let connected = upstreams
            .iter_ranked()
            .filter(|(_, upstream)| upstream.is_connected());
        let Some((id, _)) = connected.cycle().nth(self.upstream_rank) else {
            return;
        };
        let requests = environment
            .shared
            .read_timeline(|_, timeline| list_requests(timeline))
            .unwrap_or_default();
        self.is_incomplete = !requests.is_empty();
        for request in requests {
            if self.loading_tracks.len() < MAX_CONCURRENT_PAGES
                && self.loading_tracks.insert((request.epoch, request.track))
            {
                environment.push_action(Action::FetchHistory(id, request));
            }
        }
    }

    pub(super) fn apply_page(
        &mut self,
        request: HistoryRequest,
        page: Vec<Segment>,
        environment: &mut Environment,
    ) {
        let HistoryRequest { epoch, track, .. } = request;
        self.loading_tracks.remove(&(epoch, track));
        let mut guard = environment.shared.timeline.write();
        let Some(segments) = guard
            .as_mut()
            .and_then(|(_, timeline)| timeline.get_track_mut(epoch, track))
        else {
            return;
        };
        match segments.prepend_history(page) {
            0 => self.has_failure = true,
            _ => self.is_scan_due = true,
        }
        let is_loaded = segments.get_missing_history().is_none();
        drop(guard);
        if is_loaded {
            environment.emit_event(Event::HistoryLoaded { epoch, track });
        }
    }
}

fn list_requests(timeline: &Timeline) -> Vec<HistoryRequest> {
    let requests = timeline.streams().flat_map(|stream| {
        stream.iter_tracks().filter_map(|(track, segments)| {
            let before_msn = segments.get_missing_history()?.end;
            Some(HistoryRequest {
                epoch: stream.epoch,
                track,
                before_msn,
            })
        })
    });
    requests.collect()
}
