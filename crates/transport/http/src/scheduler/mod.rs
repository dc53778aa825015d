//! Decides which connection a thread serves next. It performs no I/O and reads no clock.
//!
//! The most senior connections that the thread can sustain are protected, and share its delays by their
//! clients' reserves. The others follow by seniority, so a thread that is short of CPU time or link makes
//! the newest wait. One that waits past its deadline gets a minimal turn. If that repeats it is shed, and its
//! client is told to move. `journal/seniority.md` has the measured gain of each rule.
//!
//! Report events with the `schedule_*` methods, and pass each turn of [`Scheduler::poll_turn`] to
//! [`Scheduler::finish_turn`]. Without a turn, sleep and then call [`Scheduler::record_sleep`].

mod admission;
mod link;
mod meter;
mod protection;
mod queues;
mod rounds;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;
mod turns;

use std::time::{Duration, Instant};

use slab::Slab;

use self::admission::Admission;
pub use self::link::{LinkClock, LinkPacer};
use self::meter::LoadMeter;
pub use self::meter::SAMPLE_INTERVAL;
use self::protection::Protection;
use self::queues::{Class, KeyedQueue, RunQueues};
use self::rounds::{StartedRound, Urgency};
pub use self::turns::{LARGE_WRITE_BYTES, Turn, TurnKind, TurnReport};
use crate::Seniority;
use crate::prefetch::SlabPrefetcher;

/// The interval of a connection that no round has released.
const DEFAULT_INTERVAL: Duration = Duration::from_millis(333);
/// A connection is late after waiting for this many intervals. Its client holds three in reserve, and
/// the third is for the minimal turns of all late connections.
const DEADLINE_INTERVAL_COUNT: u32 = 2;
/// Input gets at least a minimal turn after this time, so that every response starts within 1 s.
const MAX_INPUT_WAIT: Duration = Duration::from_millis(750);
/// The same if the handler may hold the request briefly, so that its response needs a second turn.
const MAX_POLL_WAIT: Duration = Duration::from_millis(400);
/// The same for a client that was shed, whose turns must be few.
const MAX_INTERRUPTED_POLL_WAIT: Duration = Duration::from_millis(650);
/// The same for a further connection of a client. Its handshake and its request each wait this long.
const MAX_EXPECTED_WAIT: Duration = Duration::from_millis(250);
/// Such a hold is expected for this long after such a response, and for the first request.
const POLLING_DURATION: Duration = Duration::from_secs(7);
/// A reload that a slow link has delayed gets a turn this long after the previous one, or its playlist would be 4 parts old.
const MAX_TURN_SPACING: Duration = Duration::from_millis(880);
/// A new client's retry waits this long for idle time, which also lowers the rate of its retries.
const MAX_RETRY_WAIT: Duration = Duration::from_millis(750);
/// An expected handshake is served like a first request, unless this many of those wait. So a crowd that
/// shares an admitted client's address takes at most 6% of the thread that way. Any other is served so if no
/// handshake and fewer than half as many first requests wait.
const MAX_EXPECTED_COUNT: usize = 64;
/// The usual connections of a client that has one request at a time on each.
const SERIAL_CONNECTION_COUNT: usize = 4;
/// A longer step of the event loop is a pause of the host, which no connection caused. It is left out of
/// the waits and of the load, at most once per [`MIN_PAUSE_SPACING`]. More are a slower processor.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(80);
const MIN_PAUSE_SPACING: Duration = Duration::from_secs(2);

pub struct Scheduler {
    pub link: LinkPacer,
    /// See [`crate::Responder::set_spare_server`].
    pub has_spare_server: bool,
    /// See [`crate::Responder::had_backlog`].
    pub had_backlog: bool,
    clients: Slab<Client>,
    pub client_prefetcher: SlabPrefetcher,
    queues: RunQueues,
    /// When each member of `queues` stops waiting in its class, by [`Lane`].
    deadlines: [KeyedQueue; 3],
    /// The connections with output that waits for idle time: established ones by seniority, and then the
    /// others in arrival order.
    bulk_queue: KeyedQueue,
    /// When each member of `bulk_queue` stops waiting for idle time.
    bulk_deadlines: KeyedQueue,
    admission: Admission,
    meter: LoadMeter,
    protection: Protection,
    latest_round: Option<StartedRound>,
    /// The start of the last round that followed its predecessor early, as after a late one.
    early_round_time: Option<Instant>,
    /// Output belongs to `latest_round` until the next turn.
    is_round_open: bool,
    /// The connection whose turn it is. That turn sends its output.
    serving_index: Option<usize>,
    /// The time that the late turns of each [`Lane`] have taken beyond their share.
    late_excess_s: [f64; 3],
    /// The end of the time that `meter` has recorded.
    clock: Instant,
    pause_time: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    AwaitingHello,
    /// Neither admitted nor refused.
    Undecided,
    Admitted(Seniority),
    /// It has lost its admission, and its client has not been told yet.
    Shed,
    /// Shed, or refused as [`crate::Applicant::Resuming`], so its client may still need responses in time.
    Interrupted,
    /// Refused as [`crate::Applicant::New`].
    Refused,
}

/// Late turns of each kind have their own share of the thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lane {
    /// Clients that are or were being served, and so have been promised responses. A connection's first
    /// request may come from one of them.
    Served,
    /// Clients that have not started, which must not displace established ones.
    Handshake,
    Retry,
}

struct Client {
    status: Status,
    /// Its class in `queues`.
    class: Option<Class>,
    /// Since when its pending work counts as waiting.
    ready_time: Instant,
    /// When its pending input must be read.
    input_deadline: Option<Instant>,
    /// It may belong to a client that is admitted on another connection.
    is_expected: bool,
    has_had_input: bool,
    /// The connections that its client will use.
    connection_count: usize,
    /// The clients that it carries. See [`Scheduler::record_open_requests`].
    weight: usize,
    /// The highest weight that its requests have shown in the current period.
    period_weight: usize,
    /// It has lost an admission.
    was_shed: bool,
    /// At some time it was shed, or missed a deadline while it was not protected.
    has_been_late: bool,
    /// Until this time, its requests are expected to get expedited responses.
    polling_end_time: Instant,
    /// Its current or last large body was announced with [`crate::Responder::expect_request`].
    is_behind: bool,
    /// Until this time, none of its bodies is deferred.
    first_load_end_time: Instant,
    /// Until this time, its work is in [`Class::Startup`].
    startup_end_time: Instant,
    /// It was admitted as [`crate::Applicant::New`].
    is_new: bool,
    /// Its client's first request went to another server or named several, so a refusal can move it.
    has_other_server: bool,
    /// When it was last told that it was shed.
    refusal_time: Option<Instant>,
    /// Its last turn was late.
    was_late: bool,
    /// The `input_deadline` of the last request that was read.
    response_deadline: Instant,
    /// Its last turn left a response unstarted, so `response_deadline` still applies.
    has_unsent_head: bool,
    /// The last round that included it.
    round: Option<StartedRound>,
    interval: Duration,
    urgency: Urgency,
    /// Its latest key in [`Class::Due`].
    due_time: Instant,
    /// When the output of that key became available.
    release_time: Instant,
    turn_time: Instant,
    /// From this time on, it counts as [`meter::Activity::Established`].
    established_time: Instant,
    /// The end of its last large body, unless another is in progress.
    body_end_time: Option<Instant>,
    /// Its last turn completed a large body that was not bulk.
    defers_input: bool,
    /// Its current large body is bulk.
    is_sending_bulk: bool,
    /// When its current bulk body stops waiting for idle time. A full socket does not postpone that.
    bulk_deadline: Option<Instant>,
    /// Its bulk bodies have waited too long for idle time.
    is_bulk_due: bool,
    /// What it has used in the current period: bytes, and [`turns::REQUEST_COST_BYTES`] for each request.
    usage: u64,
    /// It exceeded its allowance in the last period, and still had output.
    is_downloading: bool,
}

impl Scheduler {
    pub fn new(link_clock: LinkClock, now: Instant) -> Self {
        Self {
            link: LinkPacer::new(link_clock, now),
            has_spare_server: false,
            had_backlog: false,
            clients: Slab::new(),
            client_prefetcher: SlabPrefetcher::default(),
            queues: RunQueues::default(),
            deadlines: Default::default(),
            bulk_queue: KeyedQueue::default(),
            bulk_deadlines: KeyedQueue::default(),
            admission: Admission::new(now),
            meter: LoadMeter::default(),
            protection: Protection::default(),
            latest_round: None,
            early_round_time: None,
            is_round_open: false,
            serving_index: None,
            late_excess_s: [0.0; 3],
            clock: now,
            pause_time: None,
        }
    }

    /// Returns the index of the new connection. It is the key that a [`Slab`] with the same insertions
    /// and removals would return.
    pub fn add_client(&mut self, is_tls: bool, now: Instant) -> usize {
        self.meter.record_arrival();
        let index = self.clients.insert(Client {
            status: match is_tls {
                true => Status::AwaitingHello,
                false => Status::Undecided,
            },
            class: None,
            ready_time: now,
            input_deadline: None,
            is_expected: false,
            has_had_input: false,
            connection_count: 1,
            weight: 1,
            period_weight: 1,
            was_shed: false,
            has_been_late: false,
            polling_end_time: now,
            is_behind: false,
            first_load_end_time: now,
            startup_end_time: now,
            is_new: false,
            has_other_server: true,
            refusal_time: None,
            was_late: false,
            response_deadline: now,
            has_unsent_head: false,
            round: None,
            interval: DEFAULT_INTERVAL,
            urgency: Urgency::new(now),
            due_time: now,
            release_time: now,
            turn_time: now,
            established_time: now,
            body_end_time: None,
            defers_input: false,
            is_sending_bulk: false,
            bulk_deadline: None,
            is_bulk_due: false,
            usage: 0,
            is_downloading: false,
        });
        self.client_prefetcher = SlabPrefetcher::new(&self.clients, index);
        index
    }

    /// See [`crate::Handler::expects_connection`].
    pub fn expect_client(&mut self, index: usize) {
        self.clients[index].is_expected = true;
    }

    /// The client at `index` has one request at a time on a connection, and so opens further ones.
    pub fn expect_siblings(&mut self, index: usize) {
        self.clients[index].connection_count = SERIAL_CONNECTION_COUNT;
    }

    pub fn remove_client(&mut self, index: usize) {
        self.dequeue_client(index);
        self.dequeue_bulk(index);
        let client = self.clients.remove(index);
        if client.is_admitted() {
            self.meter.record_departure(client.weight);
        }
    }

    /// Whether the client at `index` has had the time to load a reserve.
    pub fn may_defer_body(&self, index: usize, now: Instant) -> bool {
        now >= self.clients[index].first_load_end_time
    }

    /// Returns since when the connection at `index` has waited for its turn, if that is in progress.
    pub fn get_ready_time(&self, index: usize) -> Option<Instant> {
        (self.serving_index == Some(index)).then(|| self.clients[index].ready_time)
    }

    /// Returns a connection that was promised nothing, and that can be closed to make room for another.
    pub fn find_evictable_client(&self, now: Instant) -> Option<usize> {
        let hello = (self.queues.peek_first(Class::Handshake))
            .filter(|&(arrival_time, _)| now >= arrival_time + turns::MAX_HANDSHAKE_WAIT);
        let (_, index) = hello.or_else(|| self.deadlines[Lane::Retry as usize].peek_first())?;
        Some(index)
    }

    /// The socket at `index` has become readable or writable.
    pub fn schedule_input(&mut self, index: usize, now: Instant) {
        self.classify_arrival(index, now);
        let client = &mut self.clients[index];
        let max_wait = match now < client.polling_end_time || client.status == Status::Undecided {
            true if client.is_interrupted() => MAX_INTERRUPTED_POLL_WAIT,
            true if client.is_expected && client.status == Status::Undecided => MAX_EXPECTED_WAIT,
            true => MAX_POLL_WAIT,
            false if now < client.turn_time + MAX_TURN_SPACING - MAX_POLL_WAIT => {
                MAX_INPUT_WAIT.min(client.turn_time + MAX_TURN_SPACING - now)
            }
            false => MAX_INPUT_WAIT,
        };
        client
            .input_deadline
            .get_or_insert(match client.has_unsent_head {
                true => client.response_deadline,
                false => now + max_wait,
            });
        if !client.is_admitted() || !client.defers_input || client.is_starting(now) {
            return self.schedule_work(index, now);
        }
        // Its next requests must not overtake clients that still wait for the current round. Reading
        // them in the next round also saves a turn.
        let next_round_time = match (client.round, self.early_round_time) {
            (Some(round), Some(time)) if round.start_time < time => time,
            (round, _) => round.map_or(now, StartedRound::get_next_time),
        };
        match self.latest_round {
            _ if client.class.is_some() => self.update_deadline(index),
            Some(round) if round.start_time >= next_round_time || client.is_behind => {
                self.catch_up_with_round(index, round, now)
            }
            _ => self.enqueue_client(index, Class::Deferred, next_round_time, now),
        }
    }

    /// The handler has produced output for the connection at `index`.
    pub fn schedule_output(&mut self, index: usize, now: Instant) {
        if self.serving_index == Some(index) {
            return;
        }
        if self.is_round_open && self.needs_refusal(index) && self.can_clients_move() {
            self.clients[index].input_deadline = Some(now);
        }
        let client = &self.clients[index];
        match self.latest_round {
            Some(round) if self.is_round_open && client.is_admitted() => {
                if client.class.is_none_or(|class| class > Class::Startup) {
                    self.join_round(index, round, now);
                }
            }
            _ if client.class.is_some_and(|class| class <= Class::Startup) => {}
            _ => self.schedule_work(index, now),
        }
    }

    /// See [`crate::Responder::expect_request`].
    pub fn expect_input(&mut self, index: usize) {
        self.clients[index].is_behind = true;
    }

    /// See [`crate::Responder::expedite_response`].
    pub fn expedite_output(&mut self, index: usize, now: Instant) {
        if self.serving_index != Some(index) {
            let client = &mut self.clients[index];
            client.polling_end_time = now + POLLING_DURATION;
            let deadline = client.response_deadline;
            client.input_deadline = Some(deadline.min(client.input_deadline.unwrap_or(deadline)));
            self.schedule_work(index, now);
        }
    }

    /// Returns when [`Self::poll_turn`] may have a turn again after it had none, without a new event.
    pub fn get_wake_time(&self, now: Instant) -> Option<Instant> {
        let deadlines = self.deadlines.iter().chain([&self.bulk_deadlines]);
        let turn_time = (deadlines.filter_map(KeyedQueue::peek_first).min())
            .map(|(deadline, _)| deadline.min(self.link.get_resume_time(now).unwrap_or(now)));
        turn_time
            .into_iter()
            .chain(self.link.get_probe_time())
            .min()
    }

    /// Records that the thread slept from `start_time` until `now`. Call it before reporting the events.
    pub fn record_sleep(&mut self, start_time: Instant, now: Instant) {
        let loop_time = self.advance_clock(start_time);
        self.meter.record_loop_time(loop_time);
        if self.queues.is_empty() && self.bulk_queue.peek_first().is_none() {
            self.meter.record_idle_time(now - self.clock);
            self.clock = now;
        } else {
            let link_time = self.advance_clock(now);
            self.meter.record_link_wait(link_time);
        }
    }

    /// Decides at its first input whether the connection at `index` is promised a timely response.
    fn classify_arrival(&mut self, index: usize, now: Instant) {
        let is_surge = self.is_in_surge(now);
        let client = &mut self.clients[index];
        if std::mem::replace(&mut client.has_had_input, true) {
            return;
        }
        let waiting_count = self.queues.count_members(&[Class::Arrival]);
        let is_first = !is_surge && self.queues.peek_first(Class::Handshake).is_none();
        client.status = match (client.status, client.is_expected) {
            (Status::AwaitingHello, true) if waiting_count < MAX_EXPECTED_COUNT => {
                Status::Undecided
            }
            (Status::AwaitingHello, false)
                if is_first && waiting_count < MAX_EXPECTED_COUNT / 2 =>
            {
                Status::Undecided
            }
            (Status::Undecided, false) if is_surge => Status::AwaitingHello,
            (status, _) => status,
        };
    }

    /// Queues the connection at `index` in the highest class that its status allows.
    fn schedule_work(&mut self, index: usize, now: Instant) {
        let client = &self.clients[index];
        let (status, old_class, old_ready_time) = (client.status, client.class, client.ready_time);
        let (class, key) = match status {
            Status::Admitted(_) if client.is_starting(now) => {
                (Class::Startup, self.get_rank(index, now))
            }
            Status::Admitted(_) => self.classify_reaction(index, now),
            Status::AwaitingHello if client.is_expected => (Class::ExpectedHandshake, now),
            Status::AwaitingHello => (Class::Handshake, now),
            Status::Undecided => (Class::Arrival, now),
            Status::Shed | Status::Interrupted | Status::Refused => (Class::Retry, now),
        };
        let ready_time = match old_class {
            Some(old_class) if old_class <= class => return self.update_deadline(index),
            None | Some(Class::Deferred) => now,
            Some(_) => old_ready_time,
        };
        self.enqueue_client(index, class, key, ready_time);
        if matches!(status, Status::AwaitingHello | Status::Undecided) {
            self.detect_surge(now);
        }
    }

    /// A crowd that resumes may come from the spare server, whose failure is reported later.
    fn can_clients_move(&self) -> bool {
        self.has_spare_server && !self.meter.are_arrivals_resuming()
    }

    /// Returns the key of the connection at `index` among others, of which the lowest is served first.
    fn get_rank(&self, index: usize, now: Instant) -> Instant {
        let client = &self.clients[index];
        match client.status {
            Status::Admitted(Seniority(time)) if self.admission.allows_usage(client) => time,
            _ => now,
        }
    }

    fn enqueue_client(&mut self, index: usize, class: Class, key: Instant, ready_time: Instant) {
        let client = &mut self.clients[index];
        (client.class, client.ready_time) = (Some(class), ready_time);
        self.queues.insert(class, key, index);
        self.update_deadline(index);
    }

    fn update_deadline(&mut self, index: usize) {
        let client = &self.clients[index];
        let deadline = client.compute_deadline();
        let deadlines = &mut self.deadlines[client.get_lane() as usize];
        if deadlines.find_key(index) != Some(deadline) {
            deadlines.insert(deadline, index);
        }
    }

    fn dequeue_client(&mut self, index: usize) {
        let client = &mut self.clients[index];
        (client.class, client.input_deadline) = (None, None);
        self.queues.remove(index);
        (self.deadlines.iter_mut()).for_each(|deadlines| deadlines.remove(index));
    }

    fn dequeue_bulk(&mut self, index: usize) {
        self.bulk_queue.remove(index);
        self.bulk_deadlines.remove(index);
    }

    /// Returns the busy time since the last call, unless it was a pause.
    fn advance_clock(&mut self, now: Instant) -> Duration {
        let elapsed = now - self.clock;
        self.clock = self.clock.max(now);
        let is_repeated = |time: Instant| now < time + MIN_PAUSE_SPACING;
        if elapsed < PAUSE_THRESHOLD || self.pause_time.is_some_and(is_repeated) {
            return elapsed;
        }
        self.pause_time = Some(now);
        for (index, client) in &mut self.clients {
            if client.class.is_some() {
                client.ready_time = now.min(client.ready_time + elapsed);
                self.deadlines[client.get_lane() as usize].insert(client.compute_deadline(), index);
            }
        }
        Duration::ZERO
    }
}

impl Client {
    fn is_admitted(&self) -> bool {
        matches!(self.status, Status::Admitted(_))
    }

    /// Whether it carries several clients, as a proxy's connection does.
    fn is_shared(&self) -> bool {
        self.weight > 1
    }

    /// Whether a refusal would take its client to a spare server. A proxy can retry there.
    fn can_move(&self, now: Instant) -> bool {
        (self.has_other_server || self.is_shared()) && !self.has_stayed(now)
    }

    fn is_interrupted(&self) -> bool {
        matches!(self.status, Status::Shed | Status::Interrupted)
    }

    fn is_established(&self, now: Instant) -> bool {
        self.is_admitted() && now >= self.established_time && !self.is_downloading
    }

    fn get_lane(&self) -> Lane {
        match self.status {
            Status::AwaitingHello => Lane::Handshake,
            Status::Refused => Lane::Retry,
            _ => Lane::Served,
        }
    }

    fn is_starting(&self, now: Instant) -> bool {
        self.is_admitted() && now < self.startup_end_time
    }

    /// Returns when it stops waiting in its class.
    fn compute_deadline(&self) -> Instant {
        let deadline = match (self.status, self.class) {
            (Status::AwaitingHello, _) => return self.ready_time + turns::MAX_HANDSHAKE_WAIT,
            (Status::Refused, _) => return self.ready_time + MAX_RETRY_WAIT,
            _ if self.is_interrupted() => self.ready_time + MAX_INPUT_WAIT,
            (_, Some(Class::Deferred)) => self.ready_time + self.interval * 5 / 4,
            _ => self.get_late_time(),
        };
        deadline.min(self.input_deadline.unwrap_or(deadline))
    }
}
