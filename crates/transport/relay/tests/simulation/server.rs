//! A model of the serving side of an origin or a shield.

use std::{
    collections::BTreeMap,
    task::{Poll, Waker},
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use livetier_relay::{
    Fill, FillReader, PathState, Priority, Requester,
    engine::{Action, AttemptId, Input, UpstreamId},
};
use livetier_shield::admission::PermitId;
use livetier_timeline::{Checksum, PartLookup, Record, Timeline, TrackChange};
use livetier_wire::{
    ClusterId, Commit, Cursor, Feed, FeedMessage, FetchError, FetchRequest, PartHeader,
    ProbeAnswer, ProbeError, Source,
};

use crate::{
    network::{Connection, Message},
    relay_node::RelayNode,
    schedule::{FaultKind, SHIELDS},
    shedding::CheckedAdmission,
    world::{Defect, Environment},
};

const CHUNK_BYTES: usize = 300;
const START_TIMEOUT: Duration = Duration::from_millis(1200);

pub type FetchId = (Connection, AttemptId);

/// With a relay it is a shield; without one it serves the committed state as an origin.
struct FeedState {
    upstream: UpstreamId,
    feed: Feed,
    answered: Option<Cursor>,
}

pub struct Server {
    feeds: BTreeMap<Connection, FeedState>,
    probes: Vec<(Connection, UpstreamId, u64, Instant)>,
    fetches: BTreeMap<FetchId, Fetch>,
    admission: CheckedAdmission,
}

struct Fetch {
    request: FetchRequest,
    deadline: Instant,
    fill: Option<(std::sync::Arc<Fill>, FillReader)>,
    position: usize,
    is_corrupted: bool,
    permit: Option<PermitId>,
}

impl Server {
    pub fn new() -> Self {
        Self {
            feeds: BTreeMap::new(),
            probes: Vec::new(),
            fetches: BTreeMap::new(),
            admission: CheckedAdmission::new(),
        }
    }

    pub fn close_connection(&mut self, connection: Connection) {
        self.feeds.remove(&connection);
        let fetches = self.fetches.extract_if(.., |id, _| id.0 == connection);
        for permit in fetches.filter_map(|(_, fetch)| fetch.permit) {
            self.admission.complete_request(permit);
        }
    }

    pub fn handle_delivery(&mut self, permit: PermitId) {
        self.admission.complete_request(permit);
    }

    pub fn handle_request(
        &mut self,
        connection: Connection,
        action: Action,
        relay: Option<&mut RelayNode>,
        environment: &mut Environment,
    ) {
        let now = environment.network.read_clock();
        match action {
            Action::OpenFeed(upstream, request) => {
                let backlog = (relay.as_deref())
                    .map_or(environment.origin.backlog(), |relay| relay.shared.backlog());
                let state = FeedState {
                    upstream,
                    feed: Feed::new(request, backlog),
                    answered: None,
                };
                self.feeds.insert(connection, state);
            }
            Action::CloseFeed(_) => drop(self.feeds.remove(&connection)),
            Action::SendProbe(upstream, probe) => {
                self.probes.push((connection, upstream, probe.id, now));
                if let Some(relay) = relay.filter(|_| probe.urgent) {
                    relay.engine.handle_input(Input::ProbeRequested, now);
                }
            }
            Action::FetchHistory(_, request) => {
                let page = read_timeline(relay.as_deref(), environment, |_, timeline| {
                    timeline
                        .get_track(request.epoch, request.track)
                        .unwrap()
                        .get_history(request.before_msn, 2)
                });
                environment.send_response(
                    connection,
                    Input::HistoryReceived(request, page.unwrap_or_default()),
                );
            }
            Action::StartFetch(attempt, _, request) => {
                let fetch = Fetch {
                    request,
                    deadline: now + START_TIMEOUT,
                    fill: None,
                    position: 0,
                    is_corrupted: false,
                    permit: None,
                };
                self.fetches.insert((connection, attempt), fetch);
                if relay.is_some() && request.priority != Priority::Live {
                    self.admission.submit_request(
                        (connection, attempt),
                        request.priority,
                        environment,
                    );
                }
            }
            Action::CloseFetch(attempt) => {
                if let Some(permit) = self
                    .fetches
                    .remove(&(connection, attempt))
                    .and_then(|fetch| fetch.permit)
                {
                    self.admission.complete_request(permit);
                }
            }
            action => unreachable!("{action:?} is not a request"),
        }
    }

    /// Sends every response that has become possible.
    pub fn send_responses(
        &mut self,
        node: usize,
        mut relay: Option<&mut RelayNode>,
        environment: &mut Environment,
    ) {
        self.send_records(relay.as_deref(), environment);
        let now = environment.network.read_clock();
        self.probes
            .retain(|&(connection, upstream, id, arrived_at)| {
                let commit = match &relay {
                    Some(relay) => get_shield_commit(relay, connection, arrived_at, environment),
                    None if environment.network.has_fault(FaultKind::Election, node) => {
                        Some(Err(ProbeError::NoLeader))
                    }
                    None => read_timeline(None, environment, |cluster, timeline| {
                        Ok(Cursor {
                            cluster,
                            sequence: timeline.sequence(),
                        })
                    }),
                };
                let Some(commit) = commit else { return true };
                if let (Ok(cursor), Some(feed)) = (commit, self.feeds.get_mut(&connection)) {
                    feed.answered = Some(cursor);
                }
                let answer = ProbeAnswer {
                    id,
                    commit,
                    held_us: (now - arrived_at).as_micros() as u32,
                    load_update: None,
                };
                environment.send_response(connection, Input::ProbeAnswered(upstream, answer));
                false
            });
        self.send_records(relay.as_deref(), environment);
        while let Some((id, decision)) = self.admission.poll_decision(environment) {
            match (self.fetches.get_mut(&id), decision) {
                (Some(fetch), Some(permit)) => fetch.permit = Some(permit),
                (Some(fetch), None) => fetch.deadline = now,
                (None, Some(permit)) => self.admission.complete_request(permit),
                (None, None) => {}
            }
        }
        self.fetches.retain(|&id, fetch| {
            let is_finished = match &mut relay {
                Some(relay) => fetch.serve_from_relay(id, relay, environment),
                None => fetch.serve_from_origin(id, environment),
            };
            if let Some(permit) = fetch.permit.filter(|_| is_finished) {
                let time_ms = environment.network.now_ms
                    + 2 * environment.network.get_delay_ms(id.0.client, node)
                    + environment
                        .network
                        .schedule
                        .get_service_time_ms(fetch.request.priority, environment.network.now_ms);
                environment
                    .network
                    .schedule_message(time_ms, node, Message::Delivered(permit));
            }
            !is_finished
        });
    }

    fn send_records(&mut self, relay: Option<&RelayNode>, environment: &mut Environment) {
        for (&connection, state) in &mut self.feeds {
            let origin = environment.origin.clone();
            let backlog = relay.map_or(origin.backlog(), |relay| relay.shared.backlog());
            while let Some(Some(mut message)) =
                read_timeline(relay, environment, |cluster, timeline| {
                    (state.feed).poll_message(backlog, cluster, timeline, state.answered)
                })
            {
                if environment.defect == Some(Defect::AlteredRecords)
                    && let FeedMessage::Records { records, .. } = &mut message
                    && let Record::TrackChanged {
                        change: TrackChange::PartAdded { part, .. },
                        ..
                    } = &mut records[0]
                {
                    part.duration_us += 1;
                }
                if environment.defect == Some(Defect::SkippedRecords)
                    && let FeedMessage::Selection(selection) = &mut message
                {
                    selection.records.pop();
                }
                environment.send_response(connection, Input::FeedReceived(state.upstream, message));
            }
        }
    }
}

impl Fetch {
    /// Returns whether the response has ended.
    fn serve_from_origin(&mut self, id: FetchId, environment: &mut Environment) -> bool {
        let Some(bytes) = environment.checker.find_bytes(self.request.key).cloned() else {
            return false;
        };
        let header = PartHeader {
            length: bytes.len() as u32,
            checksum: Checksum::compute(&bytes),
        };
        self.send_bytes(id, header, bytes, environment);
        true
    }

    /// Returns whether the response has ended.
    fn serve_from_relay(
        &mut self,
        id: FetchId,
        relay: &mut RelayNode,
        environment: &mut Environment,
    ) -> bool {
        let (FetchRequest { key, priority, .. }, now) =
            (self.request, environment.network.read_clock());
        let is_committed = || {
            relay
                .shared
                .read_timeline(|_, timeline| timeline.find_part(key) != Some(PartLookup::Future))
                == Some(true)
        };
        if self.fill.is_none()
            && is_committed()
            && (priority == Priority::Live || self.permit.is_some())
        {
            let requester = if SHIELDS.contains(&id.0.client) {
                Requester::Peer
            } else {
                Requester::Downstream
            };
            let fill = relay.request_part(key, priority, requester, now);
            self.fill = Some((fill.clone(), fill.create_reader()));
        }
        loop {
            match self
                .fill
                .as_mut()
                .map(|(fill, reader)| (reader.poll_chunk(Waker::noop()), fill))
            {
                Some((Poll::Ready(Ok(Some(chunk))), fill)) => {
                    let header = fill.get_header().unwrap();
                    self.send_bytes(id, header, chunk, environment);
                }
                Some((Poll::Ready(Ok(None)), _)) => return true,
                Some((Poll::Pending, _)) | None if self.position > 0 || now < self.deadline => {
                    return false;
                }
                _ => {
                    let error = (self.position == 0).then_some(FetchError::UNAVAILABLE);
                    environment.send_response(id.0, Input::FetchFailed(id.1, error));
                    return true;
                }
            }
        }
    }

    fn send_bytes(
        &mut self,
        (connection, attempt): FetchId,
        header: PartHeader,
        mut bytes: Bytes,
        environment: &mut Environment,
    ) {
        if self.position == 0 {
            environment
                .checker
                .check_transfer(connection, self.request.key, &environment.network);
        }
        let Environment {
            checker, network, ..
        } = environment;
        let is_intact = checker.find_bytes(self.request.key).unwrap()[self.position..]
            .starts_with(&bytes)
            && !network.has_fault(FaultKind::Corrupt, connection.server);
        if !is_intact && !std::mem::replace(&mut self.is_corrupted, true) {
            checker.record_corrupted_transfer(connection.client, self.request.key);
        }
        let skipped_count = (self.request.offset as usize)
            .saturating_sub(self.position)
            .min(bytes.len());
        self.position += bytes.len();
        bytes.advance(skipped_count);
        for chunk in bytes.chunks(CHUNK_BYTES) {
            environment.send_response(
                connection,
                Input::ChunkReceived(attempt, header, bytes.slice_ref(chunk)),
            );
        }
        if self.request.priority == Priority::Live && !SHIELDS.contains(&connection.client) {
            environment.checker.edge_live_bytes += bytes.len();
        }
    }
}

fn read_timeline<T>(
    relay: Option<&RelayNode>,
    environment: &Environment,
    read: impl FnOnce(ClusterId, &Timeline) -> T,
) -> Option<T> {
    match relay {
        Some(relay) => relay.shared.read_timeline(read),
        None => environment.origin.read_timeline(read),
    }
}

fn get_shield_commit(
    relay: &RelayNode,
    connection: Connection,
    arrived_at: Instant,
    environment: &Environment,
) -> Option<Commit> {
    let state = relay.engine.get_state();
    let freshness = if SHIELDS.contains(&connection.client) {
        state.direct_freshness
    } else {
        state.freshness
    };
    let cursor = match environment.defect {
        Some(Defect::StaleProbeAnswers) => freshness
            .confirmation
            .map(|confirmation| confirmation.cursor),
        _ => freshness.get_cursor_after(arrived_at),
    };
    match (cursor, freshness.path) {
        (Some(cursor), _) => Some(Ok(cursor)),
        (None, PathState::Available)
            if environment.network.read_clock() < arrived_at + START_TIMEOUT =>
        {
            None
        }
        (None, PathState::NoLeaderAtMajority) => Some(Err(ProbeError::NoLeaderAtMajority)),
        (None, PathState::NoLeader) => Some(Err(ProbeError::NoLeader)),
        (None, _) => Some(Err(ProbeError::NoPath)),
    }
}
