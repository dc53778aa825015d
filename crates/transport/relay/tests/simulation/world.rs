//! The event loop of one run.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use livetier_edge::testing::{ManualResponse, RequestId};
use livetier_relay::{
    Priority, Requester,
    engine::Input,
    testing::{ScriptedUpstream, build_definition},
};
use livetier_timeline::Checksum;
use livetier_wire::Source;
use rand::prelude::*;

use crate::{
    checker::{Checker, Outcome},
    network::{Connection, Message, Network},
    relay_node::RelayNode,
    schedule::{
        Audience, EDGES, END_MS, Fault, FaultKind, ORIGINS, PART_INTERVAL_MS, SURGE_MS, Schedule,
    },
    server::Server,
    subscriptions::Channels,
    viewers::Viewers,
};

/// More than a tail holds, so that every node loads history.
const PREFILL_PART_COUNT: usize = 132;
const REDIAL_DELAY_MS: u64 = 100;

/// A deliberate bug around the real logic, which the checker must report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    StaleProbeAnswers,
    UnverifiedDiskReads,
    DroppedDiskWrites,
    DroppedHedges,
    AlteredRecords,
    SkippedRecords,
    ForgedConfirmations,
    HiddenLoad,
}

pub struct World {
    environment: Environment,
    /// By node index; `None` while the node is down or has no such side.
    relays: [Option<RelayNode>; EDGES.end],
    servers: [Option<Server>; EDGES.end],
}

/// Everything outside the nodes' memory.
pub struct Environment {
    pub network: Network,
    pub checker: Checker,
    pub viewers: Viewers,
    pub channels: Channels,
    pub defect: Option<Defect>,
    pub is_traced: bool,
    /// The committed state, which all running origins serve.
    pub origin: Arc<ScriptedUpstream>,
    /// By client and server.
    pub connections: BTreeMap<(usize, usize), Connection>,
    pub disks: BTreeMap<(usize, Checksum), Bytes>,
}

impl World {
    pub fn new(schedule: Schedule, defect: Option<Defect>) -> Self {
        let mut network = Network::new(schedule.clone());
        (0..EDGES.end).for_each(|node| network.schedule_message(0, node, Message::Start));
        for time_ms in (1..END_MS).step_by(PART_INTERVAL_MS as usize) {
            network.schedule_message(time_ms, ORIGINS.start, Message::Publish);
            // An origin that no shield follows gets no message that would release its held fetches.
            ORIGINS
                .for_each(|origin| network.schedule_message(time_ms + 50, origin, Message::Timer));
            for edge in EDGES {
                let offset_ms = network.random.random_range(0..PART_INTERVAL_MS);
                network.schedule_message(time_ms + offset_ms, edge, Message::Rewind);
            }
        }
        schedule
            .faults
            .iter()
            .for_each(|fault| schedule_fault(&mut network, fault));
        if schedule.audience == Audience::Surge {
            for time_ms in SURGE_MS.step_by(5) {
                EDGES.for_each(|edge| network.schedule_message(time_ms, edge, Message::Rewind));
            }
        }
        let mut environment = Environment {
            network,
            checker: Checker::default(),
            viewers: Viewers::default(),
            channels: Channels::default(),
            is_traced: std::env::var_os("LIVETIER_SIMULATION_TRACE").is_some(),
            defect,
            origin: ScriptedUpstream::new(),
            connections: BTreeMap::new(),
            disks: BTreeMap::new(),
        };
        environment
            .origin
            .create_stream("final", build_definition(2));
        environment.create_channels();
        (0..PREFILL_PART_COUNT).for_each(|_| environment.publish_parts());
        environment.viewers = Viewers::new(&mut environment.network, &environment.checker);
        Self {
            environment,
            relays: Default::default(),
            servers: Default::default(),
        }
    }

    pub fn run_to_end(mut self) -> Outcome {
        while let Some((node, message)) = self.environment.network.pop_message()
            && self.environment.network.now_ms < END_MS
        {
            self.handle_message(node, message);
            let (relay, environment) = (&mut self.relays[node], &mut self.environment);
            relay
                .iter_mut()
                .for_each(|relay| relay.advance_node(environment));
            if let Some(server) = &mut self.servers[node] {
                server.send_responses(node, relay.as_mut(), environment);
                relay
                    .iter_mut()
                    .for_each(|relay| relay.advance_node(environment));
            }
        }
        let Environment {
            network,
            mut checker,
            viewers,
            ..
        } = self.environment;
        viewers.finish_run(&network, &mut checker);
        checker.finish_run(&network)
    }

    fn handle_message(&mut self, node: usize, message: Message) {
        let environment = &mut self.environment;
        let now = environment.network.read_clock();
        match (message, &mut self.relays[node], &mut self.servers[node]) {
            (Message::Request(connection, _) | Message::Response(connection, _), ..)
                if environment
                    .connections
                    .get(&(connection.client, connection.server))
                    != Some(&connection) => {}
            (Message::Request(connection, action), relay, Some(server)) => {
                server.handle_request(connection, action, relay.as_mut(), environment)
            }
            (Message::Response(connection, input), Some(relay), _) => {
                relay.handle_response(connection, input, now)
            }
            (Message::Delivered(permit), _, Some(server)) => server.handle_delivery(permit),
            (Message::Dial { server }, Some(_), _) => self.open_connection(node, server),
            (Message::Start, None, None)
                if !environment.network.has_fault(FaultKind::Kill, node) =>
            {
                environment.checker.begin_lifetime(node);
                environment.forget_channel_requests(node);
                self.relays[node] = (!ORIGINS.contains(&node))
                    .then(|| RelayNode::new(node, environment.network.schedule.audience, now));
                self.servers[node] = (!EDGES.contains(&node)).then(Server::new);
            }
            (Message::Kill, relay, server) => {
                if let Some(playback) = relay.take().and_then(|relay| relay.playback) {
                    for id in playback.open_requests {
                        environment.deliver_response(id, ManualResponse::default());
                    }
                    environment.viewers.reset_edge(node);
                }
                *server = None;
                self.reset_connections(node);
            }
            (Message::ResetConnections, ..) => self.reset_connections(node),
            (Message::Evict, Some(relay), _) => {
                relay.engine.handle_input(relay.shared.evict_all(), now)
            }
            (Message::ViewerRequest(index), relay, _) => {
                let (id, target) = environment
                    .viewers
                    .start_request(index, environment.network.now_ms);
                match relay.as_mut().and_then(|relay| relay.playback.as_mut()) {
                    Some(playback) => {
                        playback.open_requests.insert(id);
                        playback.edge.send_request(id, &target, now);
                    }
                    None => environment.deliver_response(id, ManualResponse::default()),
                }
            }
            (Message::Publish, ..) => environment.publish_parts(),
            (Message::Rewind, Some(relay), _) => {
                let is_surge = environment.network.schedule.audience == Audience::Surge;
                let mut key = *environment
                    .checker
                    .parts
                    .keys()
                    .choose(&mut environment.network.random)
                    .unwrap();
                if is_surge {
                    key.index %= PREFILL_PART_COUNT as u64;
                }
                let is_join = is_surge && key.index.is_multiple_of(8);
                let priority = if is_join {
                    Priority::Join
                } else {
                    Priority::Rewind
                };
                let fill = relay.request_part(key, priority, Requester::Downstream, now);
                relay.viewer_fills.push(fill);
                relay.engine.handle_input(Input::ProbeRequested, now);
                if let Some(input) = environment.draw_channel_request(node) {
                    relay.engine.handle_input(input, now);
                }
            }
            _ => {}
        }
    }

    fn open_connection(&mut self, client: usize, server: usize) {
        let Environment {
            network,
            connections,
            ..
        } = &mut self.environment;
        let is_blocked = |sender, receiver| {
            network
                .schedule
                .get_unblocked_time(sender, receiver, network.now_ms)
                > network.now_ms
        };
        if connections.contains_key(&(client, server)) {
            return;
        }
        if self.servers[server].is_none()
            || network.has_fault(FaultKind::Pause, server)
            || is_blocked(client, server)
            || is_blocked(server, client)
        {
            return self
                .environment
                .schedule_dial(client, server, REDIAL_DELAY_MS);
        }
        network.message_count += 1;
        let connection = Connection {
            client,
            server,
            serial: network.message_count,
        };
        connections.insert((client, server), connection);
        self.relays[client].as_mut().unwrap().handle_connection(
            connection,
            true,
            network.read_clock(),
        );
    }

    fn reset_connections(&mut self, node: usize) {
        let connections: Vec<_> = self
            .environment
            .connections
            .extract_if(.., |&(client, server), _| client == node || server == node)
            .collect();
        for ((client, server), connection) in connections {
            if let Some(server) = &mut self.servers[server] {
                server.close_connection(connection);
            }
            if let Some(relay) = &mut self.relays[client] {
                let network = &mut self.environment.network;
                relay.handle_connection(connection, false, network.read_clock());
                network.schedule_message(network.now_ms, client, Message::Timer);
                self.environment
                    .schedule_dial(client, server, REDIAL_DELAY_MS);
            }
        }
    }
}

impl Environment {
    pub fn deliver_response(&mut self, id: RequestId, response: ManualResponse) {
        self.viewers
            .handle_response(id, &response, &mut self.network, &mut self.checker);
    }

    pub fn send_response(&mut self, connection: Connection, input: Input) {
        self.network.send_message(
            connection.server,
            connection.client,
            Message::Response(connection, input),
        );
    }

    /// The handshakes take two round trips after `delay_ms`.
    pub fn schedule_dial(&mut self, client: usize, server: usize, delay_ms: u64) {
        let time_ms =
            self.network.now_ms + delay_ms + 4 * self.network.get_delay_ms(client, server);
        self.network
            .schedule_message(time_ms, client, Message::Dial { server });
    }

    fn publish_parts(&mut self) {
        let now_ms = self.network.now_ms;
        for (track, lengths) in [("v0", 1..200), ("v1", 400..1200)] {
            let mut bytes = vec![0; self.network.random.random_range(lengths)];
            self.network.random.fill_bytes(&mut bytes);
            let bytes = Bytes::from(bytes);
            self.checker.parts.insert(
                self.origin.publish_next_part("final", track, bytes.clone()),
                (now_ms, bytes),
            );
        }
        self.publish_channel_parts();
        let sequence = self.checker.records.len() as u64;
        let records = self.origin.backlog().read_records(sequence).unwrap();
        (self.checker.records).extend(records.into_iter().map(|record| (now_ms, record)));
        self.index_part_sequences(sequence as usize);
    }
}

/// Schedules the faults that are events. The others are states that the network looks up.
fn schedule_fault(
    network: &mut Network,
    Fault {
        kind,
        nodes,
        interval_ms,
    }: &Fault,
) {
    for node in nodes.clone() {
        match kind {
            FaultKind::Kill => {
                network.schedule_message(interval_ms.start, node, Message::Kill);
                network.schedule_message(interval_ms.end, node, Message::Start);
            }
            FaultKind::Flap => interval_ms.clone().step_by(450).for_each(|time_ms| {
                network.schedule_message(time_ms, node, Message::ResetConnections)
            }),
            FaultKind::Evict => network.schedule_message(interval_ms.start, node, Message::Evict),
            _ => {}
        }
    }
}
