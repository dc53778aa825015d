//! Drives one real engine over the virtual network.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use livetier_relay::{
    Fill, Priority, RelayRole, Requester, Shared,
    engine::{Action, AttemptId, Engine, Input, UpstreamId, UpstreamSpec},
};
use livetier_timeline::PartKey;

use crate::{
    checker::{Rule, is_excused},
    edge_node::EdgeNode,
    network::{Connection, Message},
    schedule::{Audience, ORIGINS, SHIELDS, is_remote},
    world::{Defect, Environment},
};

pub struct RelayNode {
    pub shared: Arc<Shared>,
    pub engine: Engine,
    /// The fills for which simulated viewers wait.
    pub viewer_fills: Vec<Arc<Fill>>,
    /// The playback logic of an edge, if the schedule has an audience.
    pub playback: Option<EdgeNode>,
    node: usize,
    /// The node index of each upstream.
    servers: BTreeMap<UpstreamId, usize>,
    fetches: BTreeMap<AttemptId, Connection>,
    live_attempts: BTreeSet<AttemptId>,
    fetched_keys: BTreeSet<PartKey>,
    timer_ms: Option<u64>,
}

impl RelayNode {
    pub fn new(node: usize, audience: Audience, now: Instant) -> Self {
        let is_shield = SHIELDS.contains(&node);
        let shared = Arc::new(Shared::new(
            if is_shield {
                RelayRole::Shield
            } else {
                RelayRole::Edge
            },
            1 << 20,
        ));
        let origins = ORIGINS
            .map(|origin| (origin + node) % ORIGINS.end)
            .filter(|_| is_shield);
        let specs = origins
            .chain(SHIELDS.filter(|shield| *shield != node))
            .map(|server| UpstreamSpec {
                name: server.to_string().into(),
                region: if is_remote(server) { "remote" } else { "local" }.into(),
                address: None,
                is_peer: is_shield && SHIELDS.contains(&server),
                is_remote: SHIELDS.contains(&server) && is_remote(server) != is_remote(node),
            });
        let mut engine = Engine::new(shared.clone(), now);
        engine.handle_input(Input::UpstreamsChanged(specs.collect()), now);
        Self {
            playback: (!is_shield && audience != Audience::None)
                .then(|| EdgeNode::new(node, shared.clone(), now)),
            shared,
            engine,
            viewer_fills: Vec::new(),
            node,
            servers: BTreeMap::new(),
            fetches: BTreeMap::new(),
            live_attempts: BTreeSet::new(),
            fetched_keys: BTreeSet::new(),
            timer_ms: None,
        }
    }

    pub fn request_part(
        &mut self,
        key: PartKey,
        priority: Priority,
        requester: Requester,
        now: Instant,
    ) -> Arc<Fill> {
        let (mut fills, input) = self.shared.open_fills(key, 1, priority, requester);
        if let Some(input) = input {
            self.engine.handle_input(input, now);
        }
        fills.remove(0)
    }

    pub fn handle_response(&mut self, connection: Connection, input: Input, now: Instant) {
        if let Input::ChunkReceived(attempt, _, chunk) = &input
            && self.live_attempts.contains(attempt)
        {
            let input = Input::LiveBytesRead(self.find_upstream(connection), chunk.len() as u64);
            self.engine.handle_input(input, now);
        }
        self.engine.handle_input(input, now);
    }

    fn find_upstream(&self, connection: Connection) -> UpstreamId {
        let mut servers = self.servers.iter();
        *servers
            .find(|entry| *entry.1 == connection.server)
            .unwrap()
            .0
    }

    pub fn handle_connection(&mut self, connection: Connection, is_open: bool, now: Instant) {
        let upstream = self.find_upstream(connection);
        for (attempt, _) in self.fetches.extract_if(.., |_, used| *used == connection) {
            self.engine
                .handle_input(Input::FetchFailed(attempt, None), now);
        }
        self.engine.handle_input(
            if is_open {
                Input::Connected(upstream)
            } else {
                Input::Disconnected(upstream)
            },
            now,
        );
    }

    pub fn advance_node(&mut self, environment: &mut Environment) {
        self.advance_engine(environment);
        while let Some(playback) = &mut self.playback
            && playback.advance_edge(&mut self.engine, environment)
        {
            self.advance_engine(environment);
        }
    }

    fn advance_engine(&mut self, environment: &mut Environment) {
        let (now, now_ms) = (environment.network.read_clock(), environment.network.now_ms);
        self.engine.advance_to(now);
        while let Some(action) = self.engine.poll_action() {
            environment
                .checker
                .record_action(self.node, &action, now_ms);
            if environment.is_traced {
                println!("{now_ms} ms, node {}: {action:?}", self.node);
            }
            for action in split_by_part(action) {
                if let Some(input) = self.perform_action(action, environment) {
                    self.engine.handle_input(input, now);
                    self.engine.advance_to(now);
                }
            }
        }
        let deadline_ms = environment
            .network
            .convert_to_ms(self.engine.next_deadline());
        if self
            .timer_ms
            .is_none_or(|timer_ms| timer_ms <= now_ms || deadline_ms < timer_ms)
        {
            self.timer_ms = Some(deadline_ms);
            environment
                .network
                .schedule_message(deadline_ms, self.node, Message::Timer);
        }
        self.check_viewer_fills(environment);
        if !SHIELDS.contains(&self.node) {
            environment.check_loaded_streams(self.node, &self.shared);
        }
    }

    fn check_viewer_fills(
        &mut self,
        Environment {
            checker, network, ..
        }: &mut Environment,
    ) {
        for fill in self
            .viewer_fills
            .extract_if(.., |fill| fill.get_result().is_some())
        {
            let describe = || format!("{} on edge {} at {}", fill.key(), self.node, network.now_ms);
            match fill.get_result().unwrap() {
                Ok(bytes) => checker.check_rule(
                    Rule::BytesAreIdentical,
                    bytes == checker.parts[&fill.key()].1,
                    describe,
                ),
                Err(livetier_relay::FillError::Corrupt) => {}
                Err(_) => checker.check_rule(
                    Rule::RewindSucceeds,
                    network.schedule.audience == Audience::Surge
                        || is_excused(&network.schedule, self.node, network.now_ms),
                    describe,
                ),
            }
        }
    }

    /// Returns the action's result if it is immediate.
    fn perform_action(&mut self, action: Action, environment: &mut Environment) -> Option<Input> {
        let find_connection = |upstream| {
            environment
                .connections
                .get(&(self.node, self.servers[&upstream]))
                .copied()
        };
        let connection = match action {
            Action::AddUpstream(upstream, name, delay) => {
                let server = name.parse().unwrap();
                self.servers.insert(upstream, server);
                environment.schedule_dial(self.node, server, delay.as_millis() as u64);
                return None;
            }
            Action::SendProbe(upstream, _)
            | Action::OpenFeed(upstream, _)
            | Action::CloseFeed(upstream) => find_connection(upstream)?,
            Action::FetchHistory(upstream, request) => match find_connection(upstream) {
                Some(connection) => connection,
                None => return Some(Input::HistoryReceived(request, Vec::new())),
            },
            Action::StartFetch(attempt, upstream, request) => {
                let Some(connection) = find_connection(upstream) else {
                    return Some(Input::FetchFailed(attempt, None));
                };
                if environment.defect == Some(Defect::DroppedHedges)
                    && !self.fetched_keys.insert(request.key)
                {
                    return None;
                }
                self.fetches.insert(attempt, connection);
                self.live_attempts
                    .extend((request.priority == Priority::Live).then_some(attempt));
                connection
            }
            Action::CloseFetch(attempt) => self.fetches.remove(&attempt)?,
            Action::ReadDisk(key, header, _) => {
                let mut bytes = environment
                    .disks
                    .get(&(self.node, header.checksum))
                    .cloned();
                if environment.defect == Some(Defect::UnverifiedDiskReads) {
                    bytes = Some(Bytes::from(vec![0; header.length as usize]));
                    self.viewer_fills.extend(
                        self.shared
                            .open_fills(key, 1, Priority::Live, Requester::Downstream)
                            .0,
                    );
                }
                return Some(Input::DiskRead(key, header, bytes));
            }
            Action::WriteDisk(header, bytes)
                if environment.defect != Some(Defect::DroppedDiskWrites) =>
            {
                environment
                    .disks
                    .insert((self.node, header.checksum), bytes);
                return None;
            }
            Action::Emit(event) => {
                environment
                    .checker
                    .check_event(self.node, &event, &environment.network);
                if let Some(playback) = &mut self.playback {
                    playback
                        .edge
                        .handle_event(event, environment.network.read_clock());
                }
                return None;
            }
            _ => return None,
        };
        environment.network.send_message(
            self.node,
            connection.server,
            Message::Request(connection, action),
        );
        None
    }
}

/// The modelled servers answer each part of a request by itself.
fn split_by_part(action: Action) -> Vec<Action> {
    let Action::StartFetch(attempt, upstream, request) = action else {
        return vec![action];
    };
    Vec::from_iter((0..request.part_count).map(|index| {
        let mut request = request;
        request.key.index += u64::from(index);
        request.offset *= u32::from(index == 0);
        request.part_count = 1;
        Action::StartFetch(attempt.skip_parts(index), upstream, request)
    }))
}
