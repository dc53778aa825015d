//! Decides when a round starts, when it preempts the previous one, and when arrivals may go first.

use std::time::{Duration, Instant};

use super::queues::Class;
use super::{DEADLINE_INTERVAL_COUNT, Scheduler};
use crate::Round;

/// With shorter intervals, the ordinary delays of a host would shed connections.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// A round waits for protected connections this many intervals beyond its [`Round::max_delay`], which
/// absorbs a slow round. It never waits beyond their deadline.
const GRACE_INTERVAL_COUNT: f64 = 0.3;
/// Arrivals may stretch a round to this share of the time until its preemption. The rest is for a
/// processor that slows down.
const PACED_ROUND_SHARE: f64 = 0.75;
/// A crowd that resumes is as short of time as the admitted clients, so it may postpone the end of a round
/// to this share of the time after which they are late or preempted.
const RESUMING_ROUND_SHARE: f64 = 0.85;

#[derive(Clone, Copy)]
pub struct StartedRound {
    pub start_time: Instant,
    pub interval: Duration,
    max_delay: Duration,
    max_duration: Duration,
}

impl StartedRound {
    /// Returns its key in [`Class::Released`].
    fn get_preemption_time(self) -> Instant {
        self.start_time + self.max_delay
    }

    fn get_grace_period(self) -> Duration {
        self.interval.mul_f64(GRACE_INTERVAL_COUNT)
    }
}

impl Scheduler {
    /// See [`crate::Responder::start_round`].
    pub fn start_round(&mut self, round: Round, now: Instant) {
        self.had_backlog = self.queues.has_members_besides(Class::Deferred);
        let round = StartedRound {
            start_time: now,
            interval: round.interval.max(MIN_INTERVAL),
            max_delay: round.max_delay,
            max_duration: round.max_duration,
        };
        (self.latest_round, self.is_round_open) = (Some(round), true);
        while let Some((time, index)) = self.queues.peek_first(Class::Deferred)
            && time <= now
        {
            self.join_round(index, round, now);
        }
    }

    pub(super) fn join_round(&mut self, index: usize, round: StartedRound, now: Instant) {
        let client = &mut self.clients[index];
        (client.round, client.interval) = (Some(round), round.interval);
        let ready_time = round.start_time.max(now - round.interval);
        let (class, key) = match round.get_preemption_time() {
            time if self.last_due_key != Some(time) => (Class::Released, time),
            _ => (self.get_round_class(now), self.get_rank(index, now)),
        };
        self.enqueue_client(index, class, key, ready_time);
    }

    /// Makes each round due that may no longer wait, or the oldest if nothing precedes it.
    pub(super) fn start_due_rounds(&mut self, now: Instant) {
        while let Some((preemption_time, index)) = self.queues.peek_first(Class::Released)
            && let Some(round) = self.clients[index].round
        {
            match self.peek_next_client() {
                Some((rank, _)) if now < round.start_time + self.get_delay(round, rank, now) => {
                    break;
                }
                Some(_) => self.early_end_time = now,
                None => (self.current_round, self.early_end_time) = (Some(round), preemption_time),
            }
            self.last_due_key = Some(preemption_time);
            while let Some((time, index)) = self.queues.peek_first(Class::Released)
                && time == preemption_time
            {
                self.move_client(index, self.get_round_class(now), now);
            }
        }
        while now >= self.early_end_time
            && let Some((_, index)) = self.queues.peek_first(Class::Early)
        {
            self.move_client(index, Class::Due, now);
        }
    }

    /// Whether the current round would end in time if arrivals go first.
    pub(super) fn is_ahead_of_pace(&self, now: Instant) -> bool {
        let Some(round) = self.current_round else {
            return false;
        };
        let classes = [Class::Due, Class::Early, Class::Released];
        let waiting_count = self.queues.count_members(&classes) as f64;
        let elapsed = now - round.start_time;
        match self.protection.limit {
            _ if self.protection.has_shortage() => false,
            Some(limit) if self.meter.are_arrivals_resuming() => {
                // A round of a full thread takes the time from its own preemption to that of the next.
                let full_duration = round.max_duration.saturating_sub(round.max_delay);
                let end = (round.max_duration + round.get_grace_period())
                    .min(DEADLINE_INTERVAL_COUNT * round.interval);
                elapsed + full_duration.mul_f64(waiting_count / limit.max(1.0))
                    < end.mul_f64(RESUMING_ROUND_SHARE)
            }
            // A thread that slows down falls behind this even pace at once.
            _ => {
                let admitted_count = self.admission.admitted_count.max(1) as f64;
                elapsed.div_duration_f64(round.max_duration.mul_f64(PACED_ROUND_SHARE))
                    < 1.0 - waiting_count / admitted_count
            }
        }
    }

    /// Returns how long `round` waits for earlier work of `rank`.
    fn get_delay(&self, round: StartedRound, rank: Instant, now: Instant) -> Duration {
        match self.protection.is_protected(rank) {
            // On a full link, the largest round alone takes until the deadline.
            true if self.meter.get_link_utilization() > 0.0 => round.max_delay,
            true => (round.max_delay + round.get_grace_period()).min(round.interval),
            // The shortage has outlasted a deadline, so this work would only use up the others' reserve.
            false if self.has_late_clients(now) => Duration::ZERO,
            false => round.max_delay,
        }
    }

    /// Returns the class of the members of the last round that became due.
    fn get_round_class(&self, now: Instant) -> Class {
        match now < self.early_end_time {
            true => Class::Early,
            false => Class::Due,
        }
    }

    /// Queues the admitted connection at `index` in `class`, by seniority.
    fn move_client(&mut self, index: usize, class: Class, now: Instant) {
        self.clients[index].class = Some(class);
        self.queues.insert(class, self.get_rank(index, now), index);
    }
}
