//! One thread with the real scheduler, a model of its costs and its link, and its clients.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::client::{
    PART_DURATION, PARTS_PER_SEGMENT, Player, Profile, Refused, Request, Response,
};
use crate::batch::Batch;
use crate::exchange::Exchange;
use crate::scheduler::{LinkClock, SAMPLE_INTERVAL, Scheduler, Turn, TurnKind, TurnReport};
use crate::socket_progress::SocketProgress;
use crate::{Applicant, Chunk, Method, ResponseHead, Round, Seniority, StatusCode};

/// The costs are those of a 2.1 GHz core times this, so that [`CAPACITY`] clients fill the thread.
const COST_SCALE: f64 = 3.65;
pub const CAPACITY: usize = 1000;
const TURN_COST_S: f64 = 18e-6;
const REQUEST_COST_S: f64 = 5.5e-6;
const HANDSHAKE_COST_S: f64 = 180e-6;
const BYTE_COST_S: f64 = 0.33e-9;
/// The threads that receive the parts share the processor.
const PUBLICATION_COST_S: f64 = 2.7e-3;
/// Under a CPU quota, the processor runs for the share of each such period that its speed gives.
const QUOTA_PERIOD_S: f64 = 0.05;
/// The bytes per part interval of each rendition, repeated in the proportion of its viewers.
const PART_LENGTHS: [usize; 10] = [
    30_000, 45_000, 72_000, 130_000, 130_000, 130_000, 213_000, 213_000, 280_000, 339_000,
];
pub const CLIENT_BYTES_PER_S: f64 = 474_600.0;
const PLAYLIST_BYTES: u64 = 1000;
/// The stream has this much history when the simulation starts.
const HISTORY: Duration = Duration::from_secs(10);
const ROUND_TRIP: Duration = Duration::from_millis(2);
/// What a client takes to react to a response.
const REACTION_TIME: Duration = Duration::from_millis(10);
/// The thread that accepts connections shares the processor.
const ACCEPT_COST_S: f64 = 12e-6;

/// Clients that arrive at an even rate.
#[derive(Clone)]
pub struct Group {
    pub count: usize,
    pub arrival_s: Range<f64>,
    pub profiles: &'static [Profile],
    /// They were playing from another server until their arrival.
    pub is_moved: bool,
    /// The share of them whose acknowledgements take up to 40 ms longer.
    pub jitter_share: f64,
    /// The share of them whose own link carries only twice their bitrate.
    pub slow_link_share: f64,
    /// Their first document names further servers, and admits nobody.
    pub is_steered: bool,
    /// They are moved, and also admitted on another connection.
    pub is_sibling: bool,
}

#[derive(Clone, Default)]
pub struct Setup {
    pub groups: Vec<Group>,
    pub duration_s: f64,
    /// The periods in which the processor has another speed than 1. At 0, it is paused.
    pub speeds: Vec<(Range<f64>, f64)>,
    /// A lower speed comes from a CPU quota, and is not uniform.
    pub has_quota: bool,
    pub link_bytes_per_s: Option<f64>,
    pub is_link_rate_known: bool,
    pub has_spare_server: bool,
    /// The bytes per part interval of every client, instead of [`PART_LENGTHS`].
    pub part_length: Option<usize>,
    /// The processor's speed changes about once a second, by a factor that differs from 1 by up to this.
    pub speed_noise: f64,
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub groups: Vec<Vec<Player>>,
    /// The admitted connections in each second.
    pub admitted_counts: Vec<usize>,
    pub shed_count: u64,
    /// The longest time until the first byte of published media or of a plain reload, and between two writes of a body.
    pub max_start_delay: Duration,
    pub max_body_pause: Duration,
    /// The most parts by which a client trailed, unless its last reload was refused.
    pub max_trail_count: u64,
    pub max_link_delay: Duration,
}

struct Client {
    group: usize,
    player: Player,
    part_length: usize,
    has_jitter: bool,
    has_slow_link: bool,
    connection: Option<usize>,
}

#[derive(Default)]
struct Connection {
    client: usize,
    /// Unread requests, with the times of their arrival.
    input: Vec<(Request, Duration)>,
    /// When the last request arrived.
    input_time: Duration,
    held: Vec<Request>,
    /// The arrival of a plain reload that waits for the next probe, and then for its turn.
    reload_time: Option<Duration>,
    awaits_probe: bool,
    /// When its client's own link will have carried its output.
    link_free_time: Duration,
    /// The total time for which that link has carried output.
    transfer_time: Duration,
    documents: Vec<Response>,
    body: Option<Body>,
    written_bytes: u64,
    /// The offset of its last large write.
    write_offset: u64,
    /// When the first byte of that write is acknowledged.
    acknowledgement_time: Duration,
}

struct Body {
    exchange: Exchange,
    progress_time: Duration,
    has_started: bool,
}

enum Event {
    Connect(usize),
    Request(usize, Request),
    Response(usize, Response),
    Publication,
    Sample,
}

struct World<'a> {
    setup: &'a Setup,
    rng: SmallRng,
    origin: Instant,
    /// Since the publication of part 0.
    now: Duration,
    scheduler: Scheduler,
    clients: Vec<Client>,
    connections: BTreeMap<usize, Connection>,
    /// By time and sequence number.
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    published_count: u64,
    publication_time: Duration,
    probe_time: Duration,
    speed_factor: f64,
    /// The used share of the current quota.
    used_quota: f64,
    link_free_time: Duration,
    media: Chunk,
    batch: Batch,
    outcome: Outcome,
}

pub fn simulate(setup: &Setup, seed: u64) -> Outcome {
    let mut rng = SmallRng::seed_from_u64(seed);
    // The seed also shifts the whole setup against the key frames.
    let start = HISTORY + Duration::from_secs_f64(rng.random_range(0.0..2.0));
    let origin = Instant::now();
    let mut world = World {
        setup,
        rng,
        origin,
        now: start,
        scheduler: Scheduler::new(LinkClock::new(origin + start), origin + start),
        clients: Vec::new(),
        connections: BTreeMap::new(),
        events: BTreeMap::new(),
        event_count: 0,
        published_count: start.div_duration_f64(PART_DURATION) as u64 + 1,
        publication_time: Duration::ZERO,
        probe_time: start,
        speed_factor: 1.0,
        used_quota: 0.0,
        link_free_time: start,
        media: bytes::Bytes::from(vec![0; 4 << 20]).into(),
        batch: Batch::default(),
        outcome: Outcome::default(),
    };
    world.scheduler.has_spare_server = setup.has_spare_server;
    (world.scheduler.link).set_rate(setup.link_bytes_per_s.filter(|_| setup.is_link_rate_known));
    world.add_clients(start);
    world.add_event(
        PART_DURATION * world.published_count as u32,
        Event::Publication,
    );
    world.add_event(start, Event::Sample);
    world.run(start);
    world.outcome.shed_count = world.scheduler.count_shed_clients();
    world.outcome.groups.resize(setup.groups.len(), Vec::new());
    for mut client in world.clients {
        client.player.detect_stall(world.now);
        world.outcome.groups[client.group].push(client.player);
    }
    world.outcome
}

impl World<'_> {
    fn add_clients(&mut self, start: Duration) {
        for (group_index, group) in self.setup.groups.iter().enumerate() {
            for index in 0..group.count {
                let Range {
                    start: first_s,
                    end: last_s,
                } = group.arrival_s;
                let arrival_s = first_s + (last_s - first_s) * index as f64 / group.count as f64;
                self.add_event(
                    start + Duration::from_secs_f64(arrival_s),
                    Event::Connect(self.clients.len()),
                );
                let profile = group.profiles[self.rng.random_range(0..group.profiles.len())];
                self.clients.push(Client {
                    group: group_index,
                    player: Player::new(profile),
                    part_length: (self.setup.part_length)
                        .unwrap_or(PART_LENGTHS[index % PART_LENGTHS.len()]),
                    has_jitter: self.rng.random_bool(group.jitter_share),
                    has_slow_link: self.rng.random_bool(group.slow_link_share),
                    connection: None,
                });
            }
        }
    }

    fn run(&mut self, start: Duration) {
        while self.now < start + Duration::from_secs_f64(self.setup.duration_s) {
            while let Some(entry) = self.events.first_entry()
                && entry.key().0 <= self.now
            {
                let ((time, _), event) = entry.remove_entry();
                self.handle_event(event, time, start);
            }
            let (now, connections) = (self.now, &self.connections);
            self.scheduler.link.poll_probes(self.origin + now, |id| {
                let connection = connections.get(&(id as usize))?;
                Some(
                    connection.get_progress(match now >= connection.acknowledgement_time {
                        true => connection.written_bytes,
                        false => connection.write_offset,
                    }),
                )
            });
            let now = self.origin + self.now;
            if let Some(turn) = self.scheduler.poll_turn(now) {
                self.serve_turn(turn, start);
            } else {
                let event_time = self.events.first_key_value().unwrap().0.0;
                let wake_time = self
                    .scheduler
                    .get_wake_time(now)
                    .map(|time| time - self.origin);
                self.now = event_time.min(wake_time.unwrap_or(event_time));
                self.scheduler.record_sleep(now, self.origin + self.now);
            }
        }
    }

    fn add_event(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    /// `time` is when the event happened, which the thread may notice later.
    fn handle_event(&mut self, event: Event, time: Duration, start: Duration) {
        let now = self.origin + self.now;
        match event {
            Event::Connect(index) => {
                let client = &mut self.clients[index];
                if self.setup.groups[client.group].is_moved && !client.player.has_joined() {
                    let join_age = PART_DURATION.mul_f64(self.rng.random());
                    client
                        .player
                        .resume_playback(self.published_count, join_age);
                }
                client.player.arrival_time = time;
                let connection = Connection {
                    client: index,
                    ..Connection::default()
                };
                let connection_index = self.scheduler.add_client(true, now);
                if self.setup.groups[client.group].is_sibling {
                    self.scheduler.expect_client(connection_index);
                }
                client.connection = Some(connection_index);
                self.connections.insert(connection_index, connection);
                self.add_event(time + ROUND_TRIP, Event::Request(index, Request::Hello));
                self.spend_time(ACCEPT_COST_S, start);
            }
            Event::Request(index, request) => {
                let index = self.clients[index].connection.unwrap();
                let connection = self.connections.get_mut(&index).unwrap();
                connection.input.push((request, time));
                connection.input_time = time;
                self.scheduler.schedule_input(index, now);
            }
            Event::Response(index, response) => {
                let player = &mut self.clients[index].player;
                if matches!(response, Response::Playlist(_))
                    && player.profile != Profile::WholeSegments
                    && player.known_count > 0
                    && !player.is_retrying
                {
                    let live_count = time.div_duration_f64(PART_DURATION) as u64 + 1;
                    let trail_count = live_count - player.known_count;
                    self.outcome.max_trail_count = self.outcome.max_trail_count.max(trail_count);
                }
                for (delay, request) in player.handle_response(response, time) {
                    self.add_event(
                        time + delay + REACTION_TIME + ROUND_TRIP / 2,
                        Event::Request(index, request),
                    );
                }
            }
            Event::Publication => {
                self.spend_time(PUBLICATION_COST_S, start);
                self.publish_part();
                self.add_event(time + PART_DURATION, Event::Publication);
            }
            Event::Sample => {
                self.scheduler.finish_sample(now);
                self.answer_plain_reloads();
                if self.rng.random_bool(0.1) {
                    self.speed_factor =
                        1.0 + self.setup.speed_noise * self.rng.random_range(-1.0..1.0);
                }
                let second_count = (self.now - start).as_secs() as usize + 1;
                let admitted_count = self.scheduler.get_load(now).admitted_count;
                self.outcome
                    .admitted_counts
                    .resize(second_count, admitted_count);
                self.add_event(self.now + SAMPLE_INTERVAL, Event::Sample);
            }
        }
    }

    fn publish_part(&mut self) {
        let (now, position) = (
            self.origin + self.now,
            self.published_count % PARTS_PER_SEGMENT,
        );
        self.published_count += 1;
        let compute_delay = |position| {
            PART_DURATION
                .mul_f64(0.15 * ((PARTS_PER_SEGMENT - position) % PARTS_PER_SEGMENT) as f64)
        };
        let round = Round {
            interval: PART_DURATION,
            spacing: self.now - std::mem::replace(&mut self.publication_time, self.now),
            max_duration: PART_DURATION + compute_delay(position + 1),
        };
        self.scheduler.start_round(round, now);
        for connection in self.connections.values_mut() {
            for document in &mut connection.documents {
                if let Response::Playlist(Ok(count)) = document {
                    *count = self.published_count;
                }
            }
        }
        for index in Vec::from_iter(self.connections.keys().copied()) {
            for request in std::mem::take(&mut self.connections.get_mut(&index).unwrap().held) {
                self.answer_request(index, request, self.now);
                self.scheduler.schedule_output(index, now);
            }
        }
    }

    /// An edge holds these until a probe has confirmed that its playlists are current.
    fn answer_plain_reloads(&mut self) {
        self.probe_time = self.now;
        for (&index, connection) in &mut self.connections {
            if std::mem::take(&mut connection.awaits_probe) {
                (connection.documents).push(Response::Playlist(Ok(self.published_count)));
                self.scheduler
                    .expedite_output(index, self.origin + self.now);
                self.scheduler
                    .schedule_output(index, self.origin + self.now);
            }
        }
    }

    /// The handler of an edge.
    fn handle_request(&mut self, index: usize, request: Request, arrival_time: Duration) {
        let now = self.origin + self.now;
        let client = &self.clients[self.connections[&index].client];
        let applicant = match request {
            Request::Hello => None,
            Request::Entry if self.setup.groups[client.group].is_steered => None,
            Request::Entry => Some(Applicant::New),
            _ if self.setup.groups[client.group].is_sibling => {
                Some(Applicant::Sibling(Seniority(self.origin)))
            }
            _ => Some(Applicant::Resuming),
        };
        let seniority =
            applicant.and_then(|applicant| self.scheduler.admit_client(index, applicant, now));
        let connection = self.connections.get_mut(&index).unwrap();
        let is_served = seniority.is_some() || self.scheduler.was_shed(index);
        let response = match request {
            Request::Hello => Response::Hello,
            Request::Entry if applicant.is_none() => {
                let has_room = self.setup.has_spare_server || !self.scheduler.get_load(now).is_full;
                Response::Entry(has_room.then_some(()).ok_or(Refused))
            }
            Request::Entry => Response::Entry(seniority.map(drop).ok_or(Refused)),
            Request::Playlist(_) if !is_served => Response::Playlist(Err(Refused)),
            Request::Media(part) if !is_served && part >= self.published_count => {
                Response::Media(Err(Refused))
            }
            _ => return self.answer_request(index, request, arrival_time),
        };
        connection.documents.push(response);
    }

    fn answer_request(&mut self, index: usize, request: Request, arrival_time: Duration) {
        let connection = self.connections.get_mut(&index).unwrap();
        let client = &self.clients[connection.client];
        match request {
            Request::Playlist(0) if client.player.profile == Profile::WholeSegments => {
                connection.reload_time = Some(arrival_time);
                connection.awaits_probe = connection.input_time >= self.probe_time;
                let response = Response::Playlist(Ok(self.published_count));
                (connection.documents).extend((!connection.awaits_probe).then_some(response));
            }
            Request::Playlist(count) if count <= self.published_count => {
                if count == 0 {
                    let age = self.now - PART_DURATION * (self.published_count - 1) as u32;
                    (self.scheduler).set_extra_reserve(
                        index,
                        age.min(PART_DURATION),
                        self.origin + self.now,
                    );
                }
                (connection.documents).push(Response::Playlist(Ok(self.published_count)));
            }
            Request::Media(part) if part < self.published_count => {
                let step = client.player.get_step();
                let factor = match (step, part % PARTS_PER_SEGMENT) {
                    (1, 0) => 2.0,
                    (1, _) => 0.8,
                    _ => step as f64,
                };
                let length = (factor * client.part_length as f64) as usize;
                let mut exchange = Exchange::new(Method::Get);
                let is_old = step > 1 || part + 2 * PARTS_PER_SEGMENT < self.published_count;
                if is_old && self.scheduler.may_defer_body(index, self.origin + self.now) {
                    exchange.defer_body();
                }
                if part + step < self.published_count {
                    self.scheduler.expect_input(index);
                }
                exchange.start(&ResponseHead::new(StatusCode::OK, [], Some(length as u64)));
                exchange.push_chunk(&self.media.slice(0..length));
                exchange.finish();
                let progress_time = arrival_time.max(PART_DURATION * part as u32);
                connection.body = Some(Body {
                    exchange,
                    progress_time,
                    has_started: false,
                });
            }
            _ => connection.held.push(request),
        }
    }

    fn serve_turn(&mut self, turn: Turn, start: Duration) {
        let index = turn.index;
        let input = std::mem::take(&mut self.connections.get_mut(&index).unwrap().input);
        let mut cost_s = TURN_COST_S;
        for &(request, arrival_time) in &input {
            cost_s += if request == Request::Hello {
                HANDSHAKE_COST_S
            } else {
                REQUEST_COST_S
            };
            self.handle_request(index, request, arrival_time);
        }
        let (mut report, responses) = self.write_output(index, self.scheduler.get_write_kind(turn));
        report.request_count = input.len();
        self.spend_time(cost_s + BYTE_COST_S * report.sent_bytes as f64, start);
        let delivery_time = self.transmit_bytes(index, report.sent_bytes);
        for response in responses {
            self.add_event(
                delivery_time,
                Event::Response(self.connections[&index].client, response),
            );
        }
        self.scheduler
            .finish_turn(turn, report, self.origin + self.now);
    }

    /// Returns the responses that the write completes.
    fn write_output(&mut self, index: usize, kind: TurnKind) -> (TurnReport, Vec<Response>) {
        let connection = self.connections.get_mut(&index).unwrap();
        let mut responses = std::mem::take(&mut connection.documents);
        if let Some(time) = connection.reload_time.take_if(|_| !connection.awaits_probe) {
            self.outcome.max_start_delay = self.outcome.max_start_delay.max(self.now - time);
        }
        let mut report = TurnReport {
            sent_bytes: PLAYLIST_BYTES * responses.len() as u64,
            ..TurnReport::default()
        };
        for response in responses
            .iter_mut()
            .filter(|_| self.scheduler.needs_refusal(index))
        {
            if let Response::Playlist(result) = response {
                (*result, report.has_refused) = (Err(Refused), true);
            }
        }
        if let Some(body) = &mut connection.body {
            body.exchange.start_turn(kind);
            let count = body.exchange.count_writable_bytes();
            self.batch.clear();
            body.exchange.write_body(count, &mut self.batch);
            if count > 0 {
                let max_delay = match std::mem::replace(&mut body.has_started, true) {
                    true => &mut self.outcome.max_body_pause,
                    false => &mut self.outcome.max_start_delay,
                };
                *max_delay = (*max_delay).max(self.now - body.progress_time);
                body.progress_time = self.now;
            }
            report.sent_bytes += count as u64;
            report.was_limited = body.exchange.is_limited();
            report.has_bulk_output = body.exchange.has_bulk_output();
            report.has_unsent_body = !body.exchange.ends_after(0);
            if !report.has_unsent_body {
                connection.body = None;
                responses.push(Response::Media(Ok(())));
            }
        }
        (report, responses)
    }

    /// Passes a write through the link's queue, and returns when its last byte arrives.
    fn transmit_bytes(&mut self, index: usize, byte_count: u64) -> Duration {
        let connection = self.connections.get_mut(&index).unwrap();
        let first_byte_time = self.link_free_time.max(self.now);
        self.outcome.max_link_delay = self.outcome.max_link_delay.max(first_byte_time - self.now);
        let duration_s = byte_count as f64 / self.setup.link_bytes_per_s.unwrap_or(f64::INFINITY);
        self.link_free_time = first_byte_time + Duration::from_secs_f64(duration_s);
        connection.written_bytes += byte_count;
        if self.scheduler.may_probe_write(byte_count) {
            let max_jitter_ms = 40 * u64::from(self.clients[connection.client].has_jitter);
            let jitter = Duration::from_millis(self.rng.random_range(0..=max_jitter_ms));
            connection.write_offset = connection.written_bytes - byte_count;
            connection.acknowledgement_time = first_byte_time + ROUND_TRIP + jitter;
            let progress = SocketProgress {
                jitter: Duration::from_millis(max_jitter_ms / 4),
                ..connection.get_progress(connection.write_offset)
            };
            (self.scheduler.link).probe_write(
                index as u64,
                byte_count,
                self.origin + self.now,
                || Some(progress),
            );
        }
        let client = &self.clients[connection.client];
        connection.link_free_time = connection.link_free_time.max(self.link_free_time);
        if client.has_slow_link {
            let duration =
                PART_DURATION.mul_f64(0.5 * byte_count as f64 / client.part_length as f64);
            connection.link_free_time += duration;
            connection.transfer_time += duration;
        }
        let read_transfer_time = || Some(connection.transfer_time);
        (self.scheduler).measure_transfer(index, self.origin + self.now, read_transfer_time);
        connection.link_free_time + ROUND_TRIP / 2
    }

    fn spend_time(&mut self, cost_s: f64, start: Duration) {
        let time_s = (self.now - start).as_secs_f64();
        let mut speeds = self.setup.speeds.iter();
        let running_s = COST_SCALE * cost_s / self.speed_factor;
        let paused_s = match speeds.find(|(period, _)| period.contains(&time_s)) {
            Some((period, 0.0)) => period.end - time_s,
            Some((_, speed)) if !self.setup.has_quota => running_s * (1.0 / speed - 1.0),
            Some((_, speed)) => {
                self.used_quota += running_s / (speed * QUOTA_PERIOD_S);
                let pause_count = self.used_quota.floor();
                self.used_quota -= pause_count;
                pause_count * (1.0 - speed) * QUOTA_PERIOD_S
            }
            None => 0.0,
        };
        self.now += Duration::from_secs_f64(running_s + paused_s);
    }
}

impl Connection {
    fn get_progress(&self, acknowledged_bytes: u64) -> SocketProgress {
        SocketProgress {
            written_bytes: self.written_bytes,
            acknowledged_bytes,
            min_round_trip: ROUND_TRIP,
            max_segment_bytes: 1448,
            ..SocketProgress::default()
        }
    }
}
