//! Orders the work of admitted connections, and decides when arrivals may go first.
//!
//! Protected connections are served by the time at which their clients need the output. The others follow
//! by seniority. See `journal/match-capacity.md`.

use std::time::{Duration, Instant};

use super::queues::Class;
use super::{Client, DEADLINE_INTERVAL_COUNT, Scheduler, Status};
use crate::{Round, Seniority};

/// With shorter intervals, the ordinary delays of a host would shed connections.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// The share of a client's extra reserve that postpones its turn. With all of it, the last parts of a slow
/// round would take over 3 intervals from the encoder.
const RESERVE_SHARE: f64 = 0.7;
/// The extra reserve postpones a late turn by at most this share of an interval.
const MAX_EXTRA_WAIT_PERCENT: u32 = 40;
/// The largest round's responses have about this multiple of the mean size.
const LARGEST_RESPONSE_FACTOR: f64 = 2.0;
/// A client whose link is slower needs no earlier turn than the first.
const MAX_TRANSFER_SHARE: f32 = 0.5;
/// The period over which the share of time with unacknowledged output is measured.
const TRANSFER_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// The thread counts as behind only if more connections than this and 1% of all are.
const MIN_DELAYED_COUNT: usize = 2;
/// Arrivals may stretch a round to this share of its [`Round::max_duration`]. The rest is for a processor
/// that slows down.
const PACED_ROUND_SHARE: f64 = 0.75;
/// A crowd that resumes is as short of time as the admitted clients, so it may make a round overrun its
/// [`Round::max_duration`] by this many intervals, but not make it late.
const RESUMING_OVERRUN_COUNT: f64 = 0.3;

#[derive(Clone, Copy)]
pub struct StartedRound {
    pub start_time: Instant,
    pub interval: Duration,
    max_duration: Duration,
}

/// What makes a client need its output earlier or later than others.
#[derive(Clone, Copy)]
pub struct Urgency {
    /// See [`crate::Responder::set_extra_reserve`].
    extra_reserve: Duration,
    /// The share of time in which its own link was carrying output.
    transfer_share: f32,
    /// The total of that time at `sample_time`.
    transfer_time: Duration,
    sample_time: Instant,
}

impl StartedRound {
    /// Returns the time from which a round is its successor, and not that of a further track.
    pub fn get_next_time(self) -> Instant {
        self.start_time + self.interval * 3 / 4
    }
}

impl Urgency {
    pub fn new(now: Instant) -> Self {
        Self {
            extra_reserve: Duration::ZERO,
            transfer_share: 0.0,
            transfer_time: Duration::ZERO,
            sample_time: now,
        }
    }
}

impl Client {
    /// Returns its key in [`Class::Due`] for output that became available at `time`.
    fn compute_due_time(&self, time: Instant) -> Instant {
        let Status::Admitted(Seniority(admission_time)) = self.status else {
            return time;
        };
        let transfer_count = LARGEST_RESPONSE_FACTOR * f64::from(self.urgency.transfer_share);
        // A millisecond of seniority counts as a nanosecond, which only breaks ties.
        let age_ns = (time - admission_time).as_millis().min(1_000_000) as u64;
        let lead = Duration::from_nanos(
            (self.interval.as_nanos() as f64 * transfer_count) as u64 + age_ns,
        );
        match self.is_starting(time) {
            true => time - lead,
            false => time + self.urgency.extra_reserve - lead,
        }
    }

    /// Returns when its pending work is late.
    pub(super) fn get_late_time(&self) -> Instant {
        let late_time = self.ready_time + DEADLINE_INTERVAL_COUNT * self.interval;
        match self.class {
            Some(Class::Due) => {
                late_time
                    + self
                        .urgency
                        .extra_reserve
                        .min(self.interval * MAX_EXTRA_WAIT_PERCENT / 100)
            }
            _ => late_time,
        }
    }
}

impl Scheduler {
    /// See [`crate::Responder::start_round`].
    pub fn start_round(&mut self, round: Round, now: Instant) {
        self.had_backlog = self.queues.has_members_besides(Class::Deferred);
        let spacing = round.spacing;
        let round = StartedRound {
            start_time: now,
            interval: round.interval.max(MIN_INTERVAL),
            max_duration: round.max_duration,
        };
        (self.latest_round, self.is_round_open) = (Some(round), true);
        let is_early = spacing < round.get_next_time() - now;
        if is_early {
            self.early_round_time = Some(now);
        }
        while let Some((time, index)) = self.queues.peek_first(Class::Deferred)
            && (time <= now || is_early)
        {
            self.join_round(index, round, now);
        }
    }

    /// See [`crate::Responder::set_extra_reserve`].
    pub fn set_extra_reserve(&mut self, index: usize, reserve: Duration, now: Instant) {
        let client = &mut self.clients[index];
        if client.is_new && client.is_starting(now) {
            client.urgency.extra_reserve = reserve.mul_f64(RESERVE_SHARE);
        }
    }

    /// Measures the speed of the client's own link, if that is due. `read_transfer_time` returns the total
    /// time for which the socket at `index` has had unacknowledged output.
    pub fn measure_transfer(
        &mut self,
        index: usize,
        now: Instant,
        read_transfer_time: impl FnOnce() -> Option<Duration>,
    ) {
        let urgency = &mut self.clients[index].urgency;
        if now >= urgency.sample_time + TRANSFER_SAMPLE_INTERVAL {
            let elapsed = now - std::mem::replace(&mut urgency.sample_time, now);
            let total = read_transfer_time().unwrap_or(urgency.transfer_time);
            let time = total.saturating_sub(std::mem::replace(&mut urgency.transfer_time, total));
            urgency.transfer_share = time.div_duration_f32(elapsed).min(MAX_TRANSFER_SHARE);
        }
    }

    pub(super) fn join_round(&mut self, index: usize, round: StartedRound, now: Instant) {
        let client = &self.clients[index];
        match client.is_behind && client.defers_input {
            true => self.catch_up_with_round(index, round, now),
            false => self.join_round_at(index, round, round.start_time, now),
        }
    }

    /// Queues input that follows a large body, although `round` has started. It asks for the next body, which
    /// an earlier round may have released.
    pub(super) fn catch_up_with_round(&mut self, index: usize, round: StartedRound, now: Instant) {
        let next_time = self.clients[index].release_time + round.interval;
        let oldest_time = now - (DEADLINE_INTERVAL_COUNT + 1) * round.interval;
        let release_time =
            match (oldest_time..round.start_time + round.interval / 2).contains(&next_time) {
                true => next_time.min(round.start_time),
                // It is further behind than its reserve, so it must not precede the clients that are not.
                false => now,
            };
        self.join_round_at(index, round, release_time, now);
    }

    fn join_round_at(
        &mut self,
        index: usize,
        round: StartedRound,
        release_time: Instant,
        now: Instant,
    ) {
        let client = &mut self.clients[index];
        (client.round, client.interval) = (Some(round), round.interval);
        (client.release_time, client.due_time) =
            (release_time, client.compute_due_time(release_time));
        let ready_time = round.start_time.max(now - round.interval);
        let (class, key) = self.classify_admitted_work(index, now);
        self.enqueue_client(index, class, key, ready_time);
    }

    /// Returns the class and the key of work outside a round. A reaction to a round keeps its key, and other
    /// work precedes the latest round.
    pub(super) fn classify_reaction(&mut self, index: usize, now: Instant) -> (Class, Instant) {
        let client = &mut self.clients[index];
        let is_recent = |round: StartedRound| now < round.start_time + 3 * round.interval;
        if client.class.is_none_or(|class| class > Class::Unprotected)
            && !client.round.is_some_and(is_recent)
        {
            (client.release_time, client.due_time) =
                (now, client.compute_due_time(now) - client.interval);
        }
        self.classify_admitted_work(index, now)
    }

    /// Returns by how many intervals the service of protected connections trails their keys.
    pub(super) fn measure_delay(&self, now: Instant) -> f64 {
        // The first few may have been late with their requests.
        let position = MIN_DELAYED_COUNT + self.admission.connection_count / 100;
        self.queues
            .find_nth(Class::Due, position)
            .map_or(0.0, |index| {
                let client = &self.clients[index];
                (now - client.due_time.max(client.release_time)).div_duration_f64(client.interval)
            })
    }

    /// Moves the waiting connections whose protection has changed.
    pub(super) fn reclassify_clients(&mut self, now: Instant) {
        let is_waiting =
            |client: &Client| matches!(client.class, Some(Class::Due | Class::Unprotected));
        let clients = self.clients.iter().filter(|(_, client)| is_waiting(client));
        for index in Vec::from_iter(clients.map(|(index, _)| index)) {
            let (class, key) = self.classify_admitted_work(index, now);
            if Some(class) != self.clients[index].class {
                self.enqueue_client(index, class, key, self.clients[index].ready_time);
            }
        }
    }

    /// Whether the current round would end in time if arrivals go first.
    pub(super) fn is_ahead_of_pace(&self, now: Instant) -> bool {
        let Some(round) = (self.peek_next_index()).and_then(|index| self.clients[index].round)
        else {
            return false;
        };
        let duration = match self.meter.are_arrivals_resuming() {
            true => (round.max_duration + round.interval.mul_f64(RESUMING_OVERRUN_COUNT))
                .min(DEADLINE_INTERVAL_COUNT * round.interval),
            false => round.max_duration.mul_f64(PACED_ROUND_SHARE),
        };
        let waiting_share = self.queues.count_members(&[Class::Due]) as f64
            / self.admission.connection_count.max(1) as f64;
        // The pace is even, so a thread that slows down falls behind it at once.
        !self.protection.has_shortage()
            && (now - round.start_time).div_duration_f64(duration) < 1.0 - waiting_share
    }

    /// Returns the class and the key of the admitted connection at `index`.
    fn classify_admitted_work(&self, index: usize, now: Instant) -> (Class, Instant) {
        let (client, rank) = (&self.clients[index], self.get_rank(index, now));
        // One that exceeds its allowance, or catches up after an overload, takes whatever time it gets.
        let is_recovering = client.has_been_late && !client.is_established(now);
        let is_bounded = self.admission.allows_usage(client) && !is_recovering;
        match is_bounded && self.protection.is_protected(rank) {
            true => (Class::Due, client.due_time),
            false => (Class::Unprotected, rank),
        }
    }
}
