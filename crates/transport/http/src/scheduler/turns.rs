//! Selects each turn, and records what it did.

use std::time::{Duration, Instant};

use super::meter::Activity;
use super::queues::Class;
use super::{DEFAULT_INTERVAL, Lane, MAX_POLL_WAIT, Scheduler, Status};
use crate::STARTUP_DURATION;

/// More than the documents and the small bodies of one round.
pub const LARGE_WRITE_BYTES: u64 = 16 * 1024;
/// Two segments at an MTU of 1500, which a receiver acknowledges without a delay.
const MIN_PROBE_BYTES: u64 = 2 * 1448;
/// A request costs about as much time as this much output.
pub const REQUEST_COST_BYTES: u64 = 16 * 1024;
/// The same for a turn, with its system calls and cache misses.
pub const TURN_COST_BYTES: u64 = 48 * 1024;
/// A ClientHello gets a late turn after this time. It is never dropped, because it may come from an
/// admitted client that needs a further connection.
pub const MAX_HANDSHAKE_WAIT: Duration = Duration::from_millis(400);
/// While a ClientHello has waited longer, the newest is served first. In arrival order, every client would
/// wait until it gives up.
const MAX_FIFO_HANDSHAKE_WAIT: Duration = Duration::from_millis(1400);
/// Bulk output waits this long for idle time. With the deadline that follows, a body never pauses for 1.5 s.
const BULK_TIMEOUT: Duration = Duration::from_millis(600);
/// The same for a connection that is not admitted, which then gets a minimal turn at once.
const MAX_BODY_PAUSE: Duration = Duration::from_millis(1100);
/// The share of a busy thread that the late turns of each lane may take, without and with a spare server.
/// Arrivals at a full thread are only refused, which is worth more to a client that can go elsewhere.
const LATE_SHARES: [(Lane, [f64; 2]); 3] = [
    (Lane::Served, [0.5, 0.5]),
    (Lane::Handshake, [0.02, 0.08]),
    (Lane::Retry, [0.03, 0.3]),
];
/// The share of the lanes of clients that have not started, while admitted ones are not protected.
const SHORTAGE_SHARE: f64 = 0.003;
/// Beyond this delay of its late turns, [`Lane::Served`] would soon break a time limit, and takes a larger share.
const MAX_LANE_DELAY: Duration = Duration::from_millis(60);
pub const BEHIND_SERVED_SHARE: f64 = 0.85;
/// A lane may be this far ahead of its share, or behind it.
const MAX_LATE_EXCESS_S: f64 = 0.001;
/// The thread was stopped for the rest of a longer turn, as by a CPU quota. All turns share that time.
const MAX_TURN_DURATION: Duration = Duration::from_millis(3);
/// A client that takes a further large body within this time is filling its buffer.
const MAX_CATCH_UP_GAP: Duration = Duration::from_millis(150);

/// One connection's time on the thread.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub index: usize,
    pub kind: TurnKind,
    input_deadline: Option<Instant>,
    /// Present if it is a late turn.
    lane: Option<Lane>,
}

/// What a turn may write. Documents and small bodies are never limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TurnKind {
    /// A few kilobytes of each large body, which shows its client that it has started or still advances.
    Minimal,
    /// Everything but bulk bodies beyond their start.
    Normal,
    /// Also a fixed share of each bulk body.
    DueBulk,
    /// Everything.
    Bulk,
}

/// What a turn did.
#[derive(Clone, Copy, Debug, Default)]
pub struct TurnReport {
    pub sent_bytes: u64,
    pub request_count: usize,
    /// It told the client that it was shed.
    pub has_refused: bool,
    /// The ClientHello is still incomplete.
    pub awaits_hello: bool,
    /// Input or output remains that needs neither a socket event nor a bulk turn.
    pub has_more_work: bool,
    /// The limit of a minimal turn held back output that is not bulk.
    pub was_limited: bool,
    /// Output could be written in a bulk turn.
    pub has_bulk_output: bool,
    /// Some body is unfinished, for whichever reason.
    pub has_unsent_body: bool,
    /// A response waits behind such a body.
    pub has_unsent_head: bool,
}

impl TurnReport {
    /// See [`super::Client::usage`].
    pub(super) fn compute_work(self) -> u64 {
        self.sent_bytes + REQUEST_COST_BYTES * self.request_count as u64
    }
}

impl Scheduler {
    /// Returns `None` if there is no work, or if all of it waits for the link.
    pub fn poll_turn(&mut self, now: Instant) -> Option<Turn> {
        let loop_time = self.advance_clock(now);
        self.meter.record_loop_time(loop_time);
        self.is_round_open = false;
        let late_clients = [
            (self.find_late_client(now)).map(|index| (Lane::Served, index)),
            (self.deadlines[Lane::Retry as usize].peek_expired(now))
                .map(|index| (Lane::Retry, index)),
            (self.deadlines[Lane::Handshake as usize].peek_expired(now))
                .and_then(|_| Some((Lane::Handshake, self.select_handshake(now)?))),
        ];
        let mut late_clients = late_clients.into_iter().flatten();
        let has_credit = |&(lane, _): &(Lane, usize)| self.late_excess_s[lane as usize] <= 0.0;
        let (lane, index) = match late_clients.clone().find(has_credit) {
            Some(late_client) => late_client,
            None => {
                if let Some((index, kind)) = self.select_by_priority(now) {
                    return Some(self.start_turn(index, kind, now));
                }
                late_clients.next()?
            }
        };
        let (can_clients_move, rank) = (self.can_clients_move(), self.get_rank(index, now));
        let client = &mut self.clients[index];
        let is_too_costly =
            self.protection.is_bound_by_requests() && !self.protection.is_protected(rank);
        if client.is_admitted() && (is_too_costly || now >= client.get_late_time()) {
            let was_late = std::mem::replace(&mut client.was_late, true);
            client.has_been_late |= !self.protection.is_protected(rank);
            let can_move = can_clients_move && client.can_move(now);
            if client.is_established(now) {
                self.record_late_turn(now);
            }
            if was_late || can_move || is_too_costly {
                self.shed_client(index, now);
            }
        }
        Some(Turn {
            lane: Some(lane),
            ..self.start_turn(index, TurnKind::Minimal, now)
        })
    }

    /// Returns what `turn` may write, now that the handler has decided about its requests.
    pub fn get_write_kind(&self, turn: Turn) -> TurnKind {
        match turn.kind {
            TurnKind::Normal | TurnKind::DueBulk if !self.clients[turn.index].is_admitted() => {
                let has_other_work = !self.queues.is_empty()
                    || (self.bulk_queue.peek_first()).is_some_and(|(_, index)| index != turn.index);
                match has_other_work {
                    true => TurnKind::Minimal,
                    false => TurnKind::Bulk,
                }
            }
            kind => kind,
        }
    }

    /// Call it before removing a connection that the turn has closed.
    pub fn finish_turn(&mut self, turn: Turn, report: TurnReport, now: Instant) {
        let (index, elapsed) = (turn.index, self.advance_clock(now));
        let duration = elapsed.min(MAX_TURN_DURATION);
        self.meter.record_loop_time(elapsed - duration);
        self.serving_index = None;
        self.charge_lanes(turn, duration);
        self.update_client(turn, report, now);

        let client = &self.clients[index];
        // Work beyond the allowance takes whatever time is left, which says nothing about the capacity.
        let is_excess = !self.admission.allows_usage(client);
        let member = client.to_member(now).filter(|_| !is_excess);
        let has_backlog = self.peek_next_index().is_some();
        if !has_backlog && self.peek_priority_bulk(now).is_none() {
            self.protection.clear_backlog();
        }
        let is_refusal = turn.lane.is_some() && has_backlog;
        let activity = match member {
            Some(member) if member.is_established => Activity::Established,
            None if is_refusal => Activity::Refusal,
            _ if turn.kind == TurnKind::Bulk => Activity::Background,
            None if client.status != Status::Undecided => Activity::Background,
            _ => Activity::Startup,
        };
        self.meter
            .record_turn(activity, duration, report.sent_bytes);
        if is_refusal {
            self.protection.record_late_turn(duration);
        } else if let Some(member) = member {
            (self.protection).record_turn(member, report, duration);
        }
        self.link.record_write(report.sent_bytes, now);

        let is_admitted = client.is_admitted();
        if report.has_bulk_output || (report.was_limited && !is_admitted) {
            self.enqueue_bulk(index, now);
        } else {
            self.dequeue_bulk(index);
        }
        if report.has_more_work || (report.was_limited && is_admitted) {
            self.schedule_input(index, now);
        }
    }

    /// Whether a write of `byte_count` bytes may probe the link. Small writes say less about its losses, so
    /// they do that only where they are the usual ones.
    pub fn may_probe_write(&self, byte_count: u64) -> bool {
        byte_count >= LARGE_WRITE_BYTES
            || (byte_count >= MIN_PROBE_BYTES && self.protection.is_bound_by_requests())
    }

    /// Returns the connection that is likely to get the next turn.
    pub fn peek_next_index(&self) -> Option<usize> {
        let first = self.queues.peek_first(Class::Due);
        let (_, index) = first.or_else(|| self.queues.peek_first(Class::Unprotected))?;
        Some(index)
    }

    /// Like [`Scheduler::peek_next_index`], but also for the input that is read between two rounds.
    pub fn predict_next_index(&self) -> Option<usize> {
        (self.peek_next_index()).or_else(|| Some(self.queues.peek_first(Class::Deferred)?.1))
    }

    fn start_turn(&mut self, index: usize, kind: TurnKind, now: Instant) -> Turn {
        let client = &mut self.clients[index];
        let (class, input_deadline) = (client.class, client.input_deadline);
        let kind = match kind {
            TurnKind::Normal if std::mem::take(&mut client.is_bulk_due) => TurnKind::DueBulk,
            kind => kind,
        };
        if matches!(class, Some(Class::Due | Class::Unprotected)) {
            self.meter.record_wait(now - client.ready_time);
        }
        if client.defers_input && input_deadline.is_some() {
            client.is_behind = false;
        }
        self.dequeue_client(index);
        self.serving_index = Some(index);
        Turn {
            index,
            kind,
            input_deadline,
            lane: None,
        }
    }

    /// Records that `turn` took `duration`.
    fn charge_lanes(&mut self, turn: Turn, duration: Duration) {
        let is_short = self.protection.has_shortage() && !self.meter.are_arrivals_resuming();
        for (charged_lane, shares) in LATE_SHARES {
            let share = match charged_lane {
                Lane::Served if self.is_served_lane_behind() => BEHIND_SERVED_SHARE,
                Lane::Handshake | Lane::Retry if is_short => SHORTAGE_SHARE,
                _ => shares[usize::from(self.has_spare_server)],
            };
            let excess_s = &mut self.late_excess_s[charged_lane as usize];
            *excess_s +=
                duration.as_secs_f64() * (f64::from(turn.lane == Some(charged_lane)) - share);
            *excess_s = excess_s.clamp(-MAX_LATE_EXCESS_S, MAX_LATE_EXCESS_S);
        }
    }

    fn is_served_lane_behind(&self) -> bool {
        let first = self.deadlines[Lane::Served as usize].peek_first();
        first.is_some_and(|(deadline, _)| self.clock > deadline + MAX_LANE_DELAY)
    }

    fn update_client(&mut self, turn: Turn, report: TurnReport, now: Instant) {
        let client = &mut self.clients[turn.index];
        if client.status == Status::AwaitingHello && !report.awaits_hello {
            client.status = Status::Undecided;
        }
        if report.has_refused {
            (client.status, client.refusal_time) = (Status::Interrupted, Some(now));
        }
        client.turn_time = now;
        client.was_late &= turn.lane.is_some();
        client.usage += report.compute_work();
        // A late turn leaves a head unsent only if the client's socket is full. Further ones would not help.
        let has_unsent_head = report.has_unsent_head && turn.lane.is_none();
        let had_unsent_head = std::mem::replace(&mut client.has_unsent_head, has_unsent_head);
        if report.request_count > 0 && !(had_unsent_head && has_unsent_head) {
            client.response_deadline = turn.input_deadline.unwrap_or(now + MAX_POLL_WAIT);
        }
        if !client.is_admitted() {
            client.interval = DEFAULT_INTERVAL;
        }

        // A large write of a shared connection says nothing about any of its clients.
        let is_large = report.sent_bytes >= LARGE_WRITE_BYTES && !client.is_shared();
        client.is_sending_bulk |= report.has_bulk_output;
        let follows_body = (client.body_end_time.take_if(|_| is_large))
            .is_some_and(|end_time| now < end_time + MAX_CATCH_UP_GAP);
        if (follows_body && (client.is_sending_bulk || client.is_behind))
            || (client.was_shed && client.is_behind && !client.is_shared())
        {
            // It takes whatever time is idle, which says nothing about the capacity.
            client.established_time = now + STARTUP_DURATION;
        }
        // Only input that follows a large body would clear it otherwise.
        client.is_behind &= !client.was_shed || is_large || report.has_unsent_body;
        let has_ended_body = is_large && !report.has_unsent_body;
        client.defers_input = has_ended_body && !client.is_sending_bulk;
        client.is_sending_bulk &= report.has_unsent_body;
        client.bulk_deadline.take_if(|_| !report.has_unsent_body);
        if has_ended_body {
            client.body_end_time = Some(now);
            if client.first_load_end_time < now + STARTUP_DURATION && !client.is_new {
                // It has resumed, with the reserve that it brought from another server.
                client.first_load_end_time = now;
            }
        }
    }

    /// The timeout runs on if other turns leave the bulk output where it was.
    fn enqueue_bulk(&mut self, index: usize, now: Instant) {
        if self.bulk_queue.find_key(index).is_none() {
            let key = match self.clients[index].is_established(now) {
                true => self.get_rank(index, now),
                false => now,
            };
            self.bulk_queue.insert(key, index);
        }
        let client = &mut self.clients[index];
        let deadline = match client.is_admitted() {
            true => *client.bulk_deadline.get_or_insert(now + BULK_TIMEOUT),
            false => now + MAX_BODY_PAUSE,
        };
        self.bulk_deadlines.insert(deadline, index);
    }

    /// Promotes the connections that have waited long enough for idle time, and returns the first one
    /// that needs a late turn.
    fn find_late_client(&mut self, now: Instant) -> Option<usize> {
        while let Some(index) = self.bulk_deadlines.peek_expired(now) {
            self.dequeue_bulk(index);
            let client = &mut self.clients[index];
            if client.is_admitted() {
                (client.is_bulk_due, client.bulk_deadline) = (true, None);
                client
                    .input_deadline
                    .get_or_insert(now + super::MAX_INPUT_WAIT);
            } else {
                client.input_deadline = Some(now);
            }
            self.schedule_work(index, now);
        }
        loop {
            let index = self.deadlines[Lane::Served as usize].peek_expired(now)?;
            if self.clients[index].class != Some(Class::Deferred) {
                return Some(index);
            }
            self.schedule_work(index, now);
        }
    }

    /// Returns the first connection whose bulk output precedes arrivals. During a surge, which leaves no idle
    /// time, that includes admitted ones that are catching up.
    fn peek_priority_bulk(&self, now: Instant) -> Option<usize> {
        let (_, index) = self.bulk_queue.peek_first()?;
        let client = &self.clients[index];
        (client.is_established(now) || (client.is_admitted() && self.is_in_surge(now)))
            .then_some(index)
    }

    /// In a shortage, returns the first protected connection with bulk output.
    fn peek_protected_bulk(&self) -> Option<usize> {
        let (rank, index) = self.bulk_queue.peek_first()?;
        (self.protection.has_shortage() && self.protection.is_protected(rank)).then_some(index)
    }

    fn select_by_priority(&self, now: Instant) -> Option<(usize, TurnKind)> {
        let peek = |class| self.queues.peek_first(class).map(|(_, index)| index);
        if self.link.get_resume_time(now).is_some() {
            // The processor is free for work that writes little. Retries could fill the link with minimal turns.
            return Some((self.select_arrival(now)?, TurnKind::Minimal));
        }
        let to_normal_turn = |index| (index, TurnKind::Normal);
        let to_bulk_turn = |index| (index, TurnKind::Bulk);
        // Established clients need their bulk output soon in any case, so arrivals would only borrow its time.
        let is_bulk_urgent = || {
            let deadline = (self.peek_priority_bulk(now))
                .and_then(|index| self.bulk_deadlines.find_key(index));
            deadline.is_some_and(|deadline| deadline < now + BULK_TIMEOUT / 2)
                && !self.meter.are_arrivals_resuming()
        };
        (peek(Class::Startup))
            .or_else(|| self.select_arrival(now).filter(|_| !is_bulk_urgent()))
            .filter(|_| self.is_ahead_of_pace(now))
            .or_else(|| peek(Class::Due))
            .map(to_normal_turn)
            .or_else(|| {
                self.peek_protected_bulk()
                    .filter(|_| is_bulk_urgent())
                    .map(to_bulk_turn)
            })
            .or_else(|| {
                (peek(Class::Unprotected).or_else(|| peek(Class::Startup))).map(to_normal_turn)
            })
            .or_else(|| self.peek_priority_bulk(now).map(to_bulk_turn))
            .or_else(|| self.select_arrival(now).map(to_normal_turn))
            .or_else(|| peek(Class::Deferred).map(to_normal_turn))
            .or_else(|| Some(to_bulk_turn(self.bulk_queue.peek_first()?.1)))
            .or_else(|| peek(Class::Retry).map(to_normal_turn))
    }

    fn select_arrival(&self, now: Instant) -> Option<usize> {
        let arrival = self.queues.peek_first(Class::Arrival);
        arrival
            .map(|(_, index)| index)
            .or_else(|| self.select_handshake(now))
    }

    fn select_handshake(&self, now: Instant) -> Option<usize> {
        let class = match self.queues.count_members(&[Class::ExpectedHandshake]) {
            0 => Class::Handshake,
            _ => Class::ExpectedHandshake,
        };
        let (arrival_time, oldest_index) = self.queues.peek_first(class)?;
        let index = match now < arrival_time + MAX_FIFO_HANDSHAKE_WAIT {
            true => oldest_index,
            false => self.queues.peek_last(class)?.1,
        };
        Some(index)
    }
}
