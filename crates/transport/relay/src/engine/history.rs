//! Loads the segments that are older than the tail from which this node started.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use livetier_timeline::{Segment, Stream, Timeline};
use livetier_wire::{ClusterId, HistoryRequest};

use super::{
    Action, Environment, UpstreamId, estimator::MARGIN, job::MAX_ATTEMPTS,
    selection::StreamSelection, transfers::IDLE_TIMEOUT, upstream::LASTING_DURATION,
    upstreams::Upstreams,
};
use crate::{Event, cache::TrackKey, shared::detached_pages::PageKey};

/// A page for which a viewer or a downstream node may be waiting starts while fewer are pending.
const MAX_REQUESTED_PAGES: usize = 64;
/// Detached pages have this many more.
const MAX_DETACHED_PAGES: usize = 16;
/// The same limit for any other page.
const MAX_BACKGROUND_PAGES: usize = 8;

#[derive(Default)]
pub(super) struct HistoryLoader {
    is_incomplete: bool,
    is_scan_due: bool,
    /// The next page of each track, and with their ends the [detached](crate::shared::detached_pages) ones.
    pending_pages: BTreeMap<(TrackKey, Option<u64>), PendingPage>,
    /// Incomplete tracks whose history a viewer or a downstream node has requested.
    requested_tracks: BTreeSet<TrackKey>,
    /// Rises after a scan with a failure, because an upstream may lack the history itself.
    upstream_rank: usize,
    has_failure: bool,
    /// The repetition of a slow page was slow too.
    is_own_link_slow: bool,
}

struct PendingPage {
    request: HistoryRequest,
    asked_upstreams: Vec<UpstreamId>,
    failure_count: usize,
    /// Of the newest attempt.
    started_at: Instant,
    /// A further upstream is asked after this long without a byte, because rewind playlists are held.
    hedge_delay: Duration,
    /// The last attempt's start, or the last byte of history from one of `asked_upstreams`.
    last_progress_at: Instant,
    is_repeated_as_slow: bool,
}

impl HistoryLoader {
    /// Loading begins at the next sweep, which leaves the link to the live tail first.
    pub(super) fn mark_incomplete(&mut self, environment: &mut Environment) {
        let pages = std::mem::take(&mut self.pending_pages).into_values();
        let cancellations = pages.map(|page| Action::CloseHistoryFetches(page.request));
        environment.actions.extend(cancellations);
        *environment.shared.detached_pages.lock() = Default::default();
        (self.is_incomplete, self.upstream_rank) = (true, 0);
        self.is_own_link_slow = false;
    }

    /// Loading begins at once, because a viewer may be waiting for a rewind playlist.
    pub(super) fn mark_stream_added(&mut self) {
        (self.is_incomplete, self.is_scan_due) = (true, true);
    }

    pub(super) fn schedule_scan(&mut self) {
        self.is_scan_due = self.is_incomplete;
        self.upstream_rank += usize::from(std::mem::take(&mut self.has_failure));
    }

    pub(super) fn request_track(&mut self, key: TrackKey, environment: &mut Environment) {
        if self.requested_tracks.insert(key) {
            self.is_scan_due = true;
            // Its earlier pages caused no event.
            environment.emit_event(Event::HistoryExtended { epoch: key.0 });
        }
    }

    /// The pages of one upstream share a connection, so the progress of one counts for all.
    pub(super) fn record_progress(&mut self, upstream: UpstreamId, now: Instant) {
        for page in self.pending_pages.values_mut() {
            if page.asked_upstreams.contains(&upstream) {
                page.last_progress_at = now;
            }
        }
    }

    pub(super) fn request_pages(
        &mut self,
        selection: &StreamSelection,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let now = environment.now;
        for (_, page) in self
            .pending_pages
            .extract_if(.., |_, page| now >= page.last_progress_at + IDLE_TIMEOUT)
        {
            self.has_failure = true;
            environment.push_action(Action::CloseHistoryFetches(page.request));
        }
        if std::mem::take(&mut self.is_scan_due) {
            environment.shared.read_timeline(|cluster, timeline| {
                let mut detached_pages = environment.shared.detached_pages.lock();
                detached_pages.retain_pages(|key| is_missing(timeline, key));
                drop(detached_pages);
                self.add_pages(cluster, timeline, selection, now)
            });
        }
        if self.is_incomplete {
            self.add_detached_pages(environment);
        }
        let mut pages = self.pending_pages.values();
        let repeated_page = pages.find(|page| page.is_repeated_as_slow);
        self.is_own_link_slow |=
            repeated_page.is_some_and(|page| now >= page.started_at + LASTING_DURATION / 2);
        let mut may_repeat = repeated_page.is_none() && !self.is_own_link_slow;
        for page in self.pending_pages.values_mut() {
            // A long transfer on a full link has pauses for retransmissions.
            let max_idle_duration = page
                .hedge_delay
                .max((page.last_progress_at - page.started_at) / 2);
            if now >= page.last_progress_at + max_idle_duration {
                page.start_attempt(self.upstream_rank, upstreams, environment);
            } else if now >= page.started_at + LASTING_DURATION && std::mem::take(&mut may_repeat) {
                // Its upstream is sending, but may be the only slow one.
                page.is_repeated_as_slow = true;
                page.start_attempt(self.upstream_rank, upstreams, environment);
            }
        }
    }

    pub(super) fn apply_page(
        &mut self,
        request: HistoryRequest,
        segments: Vec<Segment>,
        environment: &mut Environment,
    ) {
        let HistoryRequest { epoch, track, .. } = request;
        let find_pending = |key| self.pending_pages.get(&key).map(|page| page.request);
        let keys = [None, Some(request.before_msn)].map(|end_msn| ((epoch, track), end_msn));
        let Some(key) = keys
            .into_iter()
            .find(|&key| find_pending(key) == Some(request))
        else {
            return;
        };
        let (added_count, is_loaded) = (environment.shared.timeline.write().as_mut())
            .filter(|(cluster, _)| *cluster == request.cluster)
            .and_then(|(_, timeline)| timeline.get_track_mut(epoch, track))
            .map_or((0, false), |track| {
                let is_stored = key.1.is_some_and(|end_msn| {
                    (environment.shared.detached_pages.lock())
                        .insert_page((key.0, end_msn), &segments)
                });
                let added_count = usize::from(is_stored) + track.prepend_history(segments);
                (added_count, track.get_missing_history().is_none())
            });
        if let Some(page) = self.pending_pages.get_mut(&key)
            && added_count == 0
            && !is_loaded
        {
            page.failure_count += 1;
            if page.failure_count < page.asked_upstreams.len() {
                return;
            }
            self.has_failure = true;
        } else {
            self.is_scan_due = true;
            environment.shared.history_changes.notify_waiters();
        }
        for key in keys {
            let pages = self
                .pending_pages
                .extract_if(key..=key, |_, page| page.request == request);
            pages.for_each(drop);
        }
        environment.push_action(Action::CloseHistoryFetches(request));
        if is_loaded {
            environment.emit_event(Event::HistoryLoaded { epoch, track });
        } else if added_count > 0 && self.requested_tracks.contains(&(epoch, track)) {
            environment.emit_event(Event::HistoryExtended { epoch });
        }
    }

    /// Adds the next pages of `requested_tracks`, then those of the streams in `selection`, and then others.
    fn add_pages(
        &mut self,
        cluster: ClusterId,
        timeline: &Timeline,
        selection: &StreamSelection,
        now: Instant,
    ) {
        let find_request = |(epoch, track): TrackKey| {
            let missing = timeline.get_track(epoch, track)?.get_missing_history()?;
            Some(HistoryRequest {
                cluster,
                epoch,
                track,
                before_msn: missing.end,
            })
        };
        self.requested_tracks
            .retain(|key| find_request(*key).is_some());
        let selected_tracks = selection
            .iter_streams()
            .filter_map(|epoch| timeline.get_stream(epoch))
            .flat_map(iter_track_keys)
            .filter(|&key| find_request(key).is_some());
        // A live viewer needs only the newest page, so every track gets that before any gets another.
        let mut requested =
            Vec::from_iter(self.requested_tracks.iter().copied().chain(selected_tracks));
        requested.sort_by_key(|&(epoch, track)| {
            let loaded_count =
                (timeline.get_track(epoch, track)).map(|track| track.segments().len());
            (
                !self.requested_tracks.contains(&(epoch, track)),
                loaded_count,
            )
        });
        let background = timeline.streams().flat_map(iter_track_keys);
        let requests = requested
            .into_iter()
            .map(|key| (key, MAX_REQUESTED_PAGES))
            .chain(background.map(|key| (key, MAX_BACKGROUND_PAGES)))
            .filter_map(|(key, limit)| Some((key, find_request(key)?, limit)));
        self.is_incomplete = false;
        for (key, request, limit) in requests {
            self.is_incomplete = true;
            if self.pending_pages.len() >= limit {
                break;
            }
            (self.pending_pages.entry((key, None))).or_insert(PendingPage::new(request, now));
        }
    }

    /// A page that does not fit is missed again at the next attempt of its viewer.
    fn add_detached_pages(&mut self, environment: &Environment) {
        let keys = std::mem::take(&mut environment.shared.detached_pages.lock().missed_keys);
        for key @ ((epoch, track), before_msn) in keys {
            let request = environment.shared.read_timeline(|cluster, timeline| {
                is_missing(timeline, key).then_some(HistoryRequest {
                    cluster,
                    epoch,
                    track,
                    before_msn,
                })
            });
            if let Some(request) = request.flatten()
                && self.pending_pages.len() < MAX_REQUESTED_PAGES + MAX_DETACHED_PAGES
            {
                let entry = self.pending_pages.entry((key.0, Some(before_msn)));
                entry.or_insert(PendingPage::new(request, environment.now));
            }
        }
    }
}

impl PendingPage {
    fn new(request: HistoryRequest, now: Instant) -> Self {
        Self {
            request,
            asked_upstreams: Vec::new(),
            failure_count: 0,
            started_at: now,
            hedge_delay: Duration::ZERO,
            last_progress_at: now,
            is_repeated_as_slow: false,
        }
    }

    /// Asks the next working upstream, in the order of ranks that begins at `first_rank`.
    fn start_attempt(
        &mut self,
        first_rank: usize,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if self.asked_upstreams.len() >= MAX_ATTEMPTS {
            return;
        }
        let best_health = upstreams
            .iter_ranked()
            .map(|(_, upstream)| upstream.health)
            .min();
        // Only an answer shows that an upstream works: a silent one is still connected.
        let working = upstreams.iter_ranked().filter(|(_, upstream)| {
            upstream.is_connected()
                && (upstream.answering_since.is_some() || Some(upstream.health) == best_health)
        });
        let mut candidates = working.cycle().skip(first_rank).take(MAX_ATTEMPTS);
        if let Some((id, upstream)) = candidates.find(|(id, _)| !self.asked_upstreams.contains(id))
        {
            self.asked_upstreams.push(id);
            // A shield may first have to load the page itself.
            let round_trip = upstream.get_link_round_trip() + upstream.get_origin_round_trip();
            self.hedge_delay = (MARGIN + 2 * round_trip) * self.asked_upstreams.len() as u32;
            (self.started_at, self.last_progress_at) = (environment.now, environment.now);
            environment.push_action(Action::FetchHistory(id, self.request));
        }
    }
}

/// Whether the page of `key` ends before the next page of its track does.
fn is_missing(timeline: &Timeline, ((epoch, track), end_msn): PageKey) -> bool {
    let track = timeline.get_track(epoch, track);
    let missing = track.and_then(|track| track.get_missing_history());
    missing.is_some_and(|msns| end_msn < msns.end)
}

pub(super) fn iter_track_keys(stream: &Stream) -> impl Iterator<Item = TrackKey> {
    let tracks = stream.definition.track_ids();
    tracks.map(|track| (stream.epoch, track))
}

#[cfg(test)]
mod tests {
    use livetier_timeline::TrackId;

    use super::*;
    use crate::testing::{ScriptedUpstream, build_definition};

    #[test]
    fn every_track_gets_its_first_page_before_any_gets_another() {
        let (upstream, now) = (ScriptedUpstream::new(), Instant::now());
        let mut selection = StreamSelection::default();
        for index in 0..=MAX_REQUESTED_PAGES {
            let name = format!("stream-{index}");
            selection.record_request(upstream.create_stream(&name, build_definition(1)), now);
            for _ in 0..6 * 60 {
                upstream.publish_next_part(&name, "v0", "part".into());
            }
        }
        let state = upstream.copy_state();
        let mut tail = state.timeline().to_tail();
        let epochs = Vec::from_iter(selection.iter_streams());
        for &epoch in &epochs[..MAX_REQUESTED_PAGES] {
            let track = tail.get_track_mut(epoch, TrackId(0)).unwrap();
            let source = state.timeline().get_track(epoch, TrackId(0)).unwrap();
            let page = source.get_history(track.get_missing_history().unwrap().end, 1);
            assert_eq!(track.prepend_history(page), 1);
        }
        let mut loader = HistoryLoader::default();
        loader.add_pages(ClusterId(1), &tail, &selection, now);
        let last_key = (epochs[MAX_REQUESTED_PAGES], TrackId(0));
        assert!(loader.pending_pages.contains_key(&(last_key, None)));
    }
}
