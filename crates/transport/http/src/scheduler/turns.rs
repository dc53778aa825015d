//! Selects each turn, and records what it did.

use std::time::{Duration, Instant};

use super::meter::Activity;
use super::queues::Class;
use super::{DEADLINE_INTERVAL_COUNT, DEFAULT_INTERVAL, Lane, Scheduler, Status};
use crate::JOIN_DURATION;

/// More than the documents and the small bodies of one round.
pub const LARGE_WRITE_BYTES: u64 = 16 * 1024;
/// A request costs about as much time as this much output.
const REQUEST_COST_BYTES: u64 = 16 * 1024;
/// A ClientHello that has waited this long is dropped, so that its client tries another server.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same, for [`REFUSAL_HOLD_TIME`] after a refusal, or while newer handshakes overtake the oldest.
const OVERLOAD_HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(1400);
const REFUSAL_HOLD_TIME: Duration = Duration::from_secs(1);
/// A ClientHello gets a late turn after this time, because it may come from an admitted client that
/// needs a further connection.
const MAX_HANDSHAKE_WAIT: Duration = Duration::from_millis(400);
/// A longer queue is served newest first. In arrival order, every client would wait until its timeout.
const MAX_FIFO_HANDSHAKES: usize = 2048;
/// Bulk output waits this long for idle time. With the deadline that follows, a body never pauses for 1.5 s.
const BULK_TIMEOUT: Duration = Duration::from_millis(600);
/// The same for a connection that is not admitted, which then gets a minimal turn at once.
const MAX_BODY_PAUSE: Duration = Duration::from_millis(1100);
/// A round waits for arrivals for this long, times the share of the thread that is spare. The largest
/// round would take 530 ms at that share, so the last admitted client is served sooner than on a full thread.
const MAX_ARRIVAL_TIME: Duration = Duration::from_millis(350);
/// The least such time, so that a join on a full thread advances in every round.
const MIN_ARRIVAL_TIME: Duration = Duration::from_millis(10);
/// The share of a busy thread that the late turns of each lane may take.
const LATE_SHARES: [(Lane, f64); 2] = [(Lane::Served, 0.5), (Lane::Arriving, 0.12)];
/// A lane may be this far ahead of its share, or behind it.
const MAX_LATE_EXCESS_S: f64 = 0.001;
/// A client that takes a further large body within this time is filling its buffer.
const MAX_CATCH_UP_GAP: Duration = Duration::from_millis(150);

/// One connection's time on the thread.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub index: usize,
    pub kind: TurnKind,
    /// The class from which it came, unless that is the bulk queue.
    class: Option<Class>,
    wait: Duration,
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
    /// Nothing: the connection is to be closed before any TLS work.
    Expired,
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
}

impl Scheduler {
    /// Returns `None` if there is no work, or if all of it waits for the link.
    pub fn poll_turn(&mut self, now: Instant) -> Option<Turn> {
        let loop_time = self.advance_clock(now);
        self.meter.record_loop_time(loop_time);
        self.is_round_open = false;
        if let Some(index) = self.find_expired_handshake(now) {
            return Some(self.start_turn(index, TurnKind::Expired, now));
        }
        let late_clients = [
            (self.find_late_client(now)).map(|index| (Lane::Served, index)),
            (self.find_late_arrival(now)).map(|index| (Lane::Arriving, index)),
        ];
        let mut late_clients = late_clients.into_iter().flatten();
        let has_credit = |&(lane, _): &(Lane, usize)| self.late_excess_s[lane as usize] <= 0.0;
        let (lane, index) = match late_clients.clone().find(has_credit) {
            Some(late_client) => late_client,
            None => {
                self.start_due_rounds(now);
                if let Some((index, kind)) = self.select_by_priority(now) {
                    return Some(self.start_turn(index, kind, now));
                }
                late_clients.next()?
            }
        };
        let client = &mut self.clients[index];
        if client.is_admitted()
            && now >= client.get_late_time()
            && (std::mem::replace(&mut client.was_late, true) || self.has_spare_server)
        {
            self.shed_client(index, now);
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
        let (index, duration) = (turn.index, self.advance_clock(now));
        self.serving_index = None;
        self.charge_lanes(turn.lane, duration);
        self.update_client(turn, report, now);

        let client = &self.clients[index];
        let activity = match client.status {
            _ if client.is_established(now) => Activity::Established,
            Status::Shed | Status::Interrupted | Status::Refused if turn.kind != TurnKind::Bulk => {
                Activity::Refusal
            }
            _ => Activity::Transient,
        };
        self.meter
            .record_turn(activity, duration, report.sent_bytes);
        self.link.record_write(report.sent_bytes, now);
        if report.sent_bytes >= LARGE_WRITE_BYTES {
            self.link_activity = activity;
        }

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

    /// Returns the connection that is likely to get the next turn.
    pub fn peek_next_index(&self) -> Option<usize> {
        self.queues.peek_first(Class::Due).map(|(_, index)| index)
    }

    fn start_turn(&mut self, index: usize, kind: TurnKind, now: Instant) -> Turn {
        let client = &mut self.clients[index];
        let class = client.class;
        let wait = class.map_or(Duration::ZERO, |_| now - client.ready_time);
        let kind = match kind {
            TurnKind::Normal if std::mem::take(&mut client.is_bulk_due) => TurnKind::DueBulk,
            kind => kind,
        };
        if class == Some(Class::Due) {
            self.meter.record_wait(wait);
        }
        self.dequeue_client(index);
        self.serving_index = Some(index);
        Turn {
            index,
            kind,
            class,
            wait,
            lane: None,
        }
    }

    /// Records a turn of `duration`, which was late if it has a `lane`.
    fn charge_lanes(&mut self, lane: Option<Lane>, duration: Duration) {
        for (charged_lane, share) in LATE_SHARES {
            let excess_s = &mut self.late_excess_s[charged_lane as usize];
            *excess_s += duration.as_secs_f64() * (f64::from(lane == Some(charged_lane)) - share);
            *excess_s = excess_s.clamp(-MAX_LATE_EXCESS_S, MAX_LATE_EXCESS_S);
        }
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
        client.usage += report.sent_bytes + REQUEST_COST_BYTES * report.request_count as u64;
        if report.request_count > 0 {
            client.request_wait = turn.wait;
        }
        let has_output = std::mem::take(&mut client.has_output);
        client.lateness = match turn.class {
            // The output of a client that is not admitted is fresh, unless it was held.
            Some(class @ (Class::Due | Class::Released | Class::Retry))
                if has_output || (client.is_admitted() && class != Class::Retry) =>
            {
                (turn.wait.saturating_sub(client.interval)).min(client.interval)
            }
            // Its first request was issued before the handshake.
            Some(Class::Handshake) => turn.wait.min(MAX_HANDSHAKE_WAIT),
            _ => Duration::ZERO,
        };
        if !client.is_admitted() {
            client.interval = DEFAULT_INTERVAL;
        }
        client.max_wait = DEADLINE_INTERVAL_COUNT * client.interval;

        let is_large = report.sent_bytes >= LARGE_WRITE_BYTES;
        client.is_sending_bulk |= report.has_bulk_output;
        if let Some(end_time) = client.body_end_time.take_if(|_| is_large)
            && now < end_time + MAX_CATCH_UP_GAP
            && (client.is_sending_bulk || turn.class == Some(Class::Deferred))
        {
            // It takes whatever time is idle, which says nothing about the capacity.
            client.established_time = now + JOIN_DURATION;
        }
        let has_ended_body = is_large && !report.has_unsent_body;
        client.defers_input = has_ended_body && !client.is_sending_bulk;
        client.is_sending_bulk &= report.has_unsent_body;
        if has_ended_body {
            client.body_end_time = Some(now);
        }
    }

    /// The timeout runs on if other turns leave the bulk output where it was.
    fn enqueue_bulk(&mut self, index: usize, now: Instant) {
        let client = &self.clients[index];
        if self.bulk_queue.find_key(index).is_none() {
            let key = match client.is_established(now) {
                true => self.get_rank(index, now),
                false => now,
            };
            self.bulk_queue.insert(key, index);
        }
        if !client.is_admitted() {
            self.bulk_deadlines.insert(now + MAX_BODY_PAUSE, index);
        } else if self.bulk_deadlines.find_key(index).is_none() {
            self.bulk_deadlines.insert(now + BULK_TIMEOUT, index);
        }
    }

    fn find_expired_handshake(&self, now: Instant) -> Option<usize> {
        let (arrival_time, index) = self.queues.peek_first(Class::Handshake)?;
        let refusal_time = self.admission.refusal_time;
        let is_overloaded = refusal_time.is_some_and(|time| now < time + REFUSAL_HOLD_TIME)
            || self.queues.count_members(Class::Handshake) > MAX_FIFO_HANDSHAKES;
        let timeout = match is_overloaded {
            true => OVERLOAD_HANDSHAKE_TIMEOUT,
            false => HANDSHAKE_TIMEOUT,
        };
        (now >= arrival_time + timeout).then_some(index)
    }

    /// A handshake comes last, because the first request of an earlier one is more urgent.
    fn find_late_arrival(&self, now: Instant) -> Option<usize> {
        let deadlines = &self.deadlines[Lane::Arriving as usize];
        deadlines.peek_expired(now).or_else(|| {
            let (arrival_time, _) = self.queues.peek_first(Class::Handshake)?;
            self.select_handshake()
                .filter(|_| now >= arrival_time + MAX_HANDSHAKE_WAIT)
        })
    }

    /// Promotes the connections that have waited long enough for idle time, and returns the first one
    /// that needs a late turn.
    fn find_late_client(&mut self, now: Instant) -> Option<usize> {
        while let Some(index) = self.bulk_deadlines.peek_expired(now) {
            self.dequeue_bulk(index);
            let client = &mut self.clients[index];
            if client.is_admitted() {
                client.is_bulk_due = true;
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

    /// Makes each round due that may no longer wait, or the oldest if nothing precedes it.
    fn start_due_rounds(&mut self, now: Instant) {
        while let Some((preemption_time, index)) = self.queues.peek_first(Class::Released) {
            let arrival_time = MAX_ARRIVAL_TIME.mul_f64(self.get_spare_share(now));
            let arrival_end_time =
                self.clients[index].round_time + arrival_time.max(MIN_ARRIVAL_TIME);
            let start_time = match self.peek_next_index() {
                Some(next) if self.clients[next].is_established(now) => preemption_time,
                Some(_) => preemption_time.max(arrival_end_time),
                None if self.select_arrival().is_some() => arrival_end_time,
                None => now,
            };
            if now < start_time {
                return;
            }
            while let Some((time, index)) = self.queues.peek_first(Class::Released)
                && time == preemption_time
            {
                // The time that the round has yielded to arrivals makes nobody late sooner.
                let client = &mut self.clients[index];
                let max_wait = client.max_wait + (now - preemption_time);
                client.max_wait = max_wait.min(DEADLINE_INTERVAL_COUNT * client.interval);
                self.schedule_work(index, now);
            }
        }
    }

    fn select_by_priority(&self, now: Instant) -> Option<(usize, TurnKind)> {
        let peek = |class| self.queues.peek_first(class).map(|(_, index)| index);
        if self.link.get_resume_time(now).is_some() {
            // The processor is free for work that writes little.
            let index = self.select_arrival().or_else(|| peek(Class::Retry))?;
            return Some((index, TurnKind::Minimal));
        }
        let to_normal_turn = |index| (index, TurnKind::Normal);
        let bulk_turn = (self.bulk_queue.peek_first()).map(|(_, index)| (index, TurnKind::Bulk));
        // Established clients need their bulk output soon in any case, so arrivals would only borrow its time.
        let is_established = |&(index, _): &(usize, _)| self.clients[index].is_established(now);
        (peek(Class::Due).map(to_normal_turn))
            .or_else(|| bulk_turn.filter(is_established))
            .or_else(|| self.select_arrival().map(to_normal_turn))
            .or_else(|| peek(Class::Deferred).map(to_normal_turn))
            .or(bulk_turn)
            .or_else(|| peek(Class::Retry).map(to_normal_turn))
    }

    fn select_arrival(&self) -> Option<usize> {
        let arrival = self.queues.peek_first(Class::Arrival);
        arrival
            .map(|(_, index)| index)
            .or_else(|| self.select_handshake())
    }

    fn select_handshake(&self) -> Option<usize> {
        let (_, index) = match self.queues.count_members(Class::Handshake) {
            0..=MAX_FIFO_HANDSHAKES => self.queues.peek_first(Class::Handshake),
            _ => self.queues.peek_last(Class::Handshake),
        }?;
        Some(index)
    }
}
