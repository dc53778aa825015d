//! Which connections are admitted, and what is counted for them.

use std::time::{Duration, Instant};

use super::meter::MIN_LIMIT;
use super::queues::Class;
use super::{Scheduler, Status};
use crate::{Applicant, JOIN_DURATION, Load, Seniority};

/// New clients are admitted until established connections and refusals would take this share of the
/// thread. The rest is for joins, and for a processor that slows down.
const NEW_CLIENT_UTILIZATION: f64 = 0.92;
/// The same for clients that resume, which therefore precede new ones.
const RESUMING_CLIENT_UTILIZATION: f64 = 1.0;
/// The same after a refusal. Such clients take any vacancy at once, also one of a fast moment.
const RETURNING_CLIENT_UTILIZATION: f64 = 0.95;
/// At most this share of the limit may be joining. Their first second then takes the whole thread.
const MAX_JOINING_SHARE: f64 = 0.3;
/// Clients that were refused need no handshake, so thousands could start at once, and be shed. They may
/// join into this share of the vacancies, which their first second then fills.
const RETRY_VACANCY_SHARE: f64 = 0.3;
/// Nobody is admitted for this long after a shedding, until the meter has seen the remaining connections.
const CLOSED_DURATION: Duration = Duration::from_secs(1);
/// A client that stayed after a shedding is not told of another within this time. It has nowhere to go,
/// and would give up after a few refusals.
const MIN_REFUSAL_SPACING: Duration = Duration::from_secs(30);
/// Answering a shed client in minimal turns costs a quarter of serving it, and refusing it a tenth. So the
/// retained clients are at most this share of the admitted ones, or [`MIN_LIMIT`].
const MAX_RETAINED_SHARE: f64 = 0.15;
/// More waiting arrivals are a surge. A refusal costs a quarter of a join, so refusing new clients is
/// then the fastest way to answer all of them, and to reach those that resume.
const SURGE_ARRIVAL_COUNT: usize = 256;
/// Refusing clears the backlog while clients keep arriving, so a surge outlasts it.
const SURGE_HOLD_TIME: Duration = Duration::from_secs(1);
/// An admitted connection without a turn for this long keeps its seniority, but does not count.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(6);
/// A connection loses its seniority for the rest of this period once it has used [`MAX_USAGE_FACTOR`]
/// times the mean of the last period, or [`MIN_USAGE_ALLOWANCE`] if that is more. So one senior client
/// or proxy cannot starve the others.
const USAGE_PERIOD: Duration = Duration::from_secs(1);
const MAX_USAGE_FACTOR: u64 = 16;
const MIN_USAGE_ALLOWANCE: u64 = 8 << 20;

pub struct Admission {
    /// The active admitted connections at the last sample, and the changes since.
    admitted_count: usize,
    /// Those of them that are joining.
    joining_count: usize,
    retained_count: usize,
    pub shed_total: u64,
    closed_until: Instant,
    surge_until: Instant,
    pub refusal_time: Option<Instant>,
    pub usage_allowance: u64,
    usage_period_start: Instant,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            admitted_count: 0,
            joining_count: 0,
            retained_count: 0,
            shed_total: 0,
            closed_until: now,
            surge_until: now,
            refusal_time: None,
            usage_allowance: MIN_USAGE_ALLOWANCE,
            usage_period_start: now,
        }
    }
}

impl Scheduler {
    /// Returns `None` unless the connection at `index` is admitted.
    pub fn get_seniority(&self, index: usize) -> Option<Seniority> {
        match self.clients[index].status {
            Status::Admitted(seniority) => Some(seniority),
            _ => None,
        }
    }

    /// See [`crate::Responder::is_retained`].
    pub fn is_retained(&self, index: usize) -> bool {
        self.clients[index].is_retained
    }

    /// Whether the connection at `index` was shed, and no turn has reported a refusal since.
    pub fn needs_refusal(&self, index: usize) -> bool {
        self.clients[index].status == Status::Shed
    }

    /// See [`crate::Responder::admit_connection`].
    pub fn admit_client(
        &mut self,
        index: usize,
        applicant: Applicant,
        now: Instant,
    ) -> Option<Seniority> {
        if let Some(seniority) = self.get_seniority(index) {
            return Some(seniority);
        }
        let is_retry = !matches!(
            self.clients[index].status,
            Status::Undecided | Status::AwaitingHello
        );
        let seniority = self
            .has_room(applicant, is_retry, now)
            .then(|| match applicant {
                Applicant::New => Seniority(now),
                // It precedes the clients that are still joining, which have nothing to interrupt.
                Applicant::Resuming => Seniority(now - JOIN_DURATION),
                Applicant::Sibling(seniority) => seniority,
            });
        let client = &mut self.clients[index];
        if let Some(seniority) = seniority {
            if !matches!(client.status, Status::Shed | Status::Interrupted) {
                client.first_load_end_time = now + JOIN_DURATION;
            }
            (client.status, client.is_retained) = (Status::Admitted(seniority), false);
            client.established_time = now + JOIN_DURATION;
            self.admission.admitted_count += 1;
            self.admission.joining_count += usize::from(applicant == Applicant::New);
        } else {
            client.status = match applicant {
                _ if matches!(client.status, Status::Shed | Status::Interrupted) => client.status,
                Applicant::New => Status::Refused,
                _ => Status::Interrupted,
            };
            self.admission.refusal_time = Some(now);
        }
        seniority
    }

    pub fn get_load(&self, now: Instant) -> Load {
        Load {
            utilization: self.meter.get_utilization(),
            link_utilization: self.meter.get_link_utilization(),
            queue_delay: self.meter.get_max_wait(),
            connection_count: self.clients.len(),
            admitted_count: self.admission.admitted_count,
            admission_limit: self.meter.compute_limit(NEW_CLIENT_UTILIZATION),
            is_full: !self.has_room(Applicant::New, false, now)
                || self.meter.get_committed_share() >= NEW_CLIENT_UTILIZATION,
        }
    }

    /// Returns the number of connections that have lost their admission.
    pub fn count_shed_clients(&self) -> u64 {
        self.admission.shed_total
    }

    /// Updates the limit. Call it every [`super::SAMPLE_INTERVAL`].
    pub fn finish_sample(&mut self, now: Instant) {
        let loop_time = self.advance_clock(now);
        self.meter.record_loop_time(loop_time);
        let is_new_period = now >= self.admission.usage_period_start + USAGE_PERIOD;
        let (mut admitted_count, mut established_count, mut total_usage) = (0, 0, 0);
        (self.admission.joining_count, self.admission.retained_count) = (0, 0);
        for (_, client) in &mut self.clients {
            self.admission.retained_count += usize::from(client.is_retained);
            if client.is_admitted() && now < client.turn_time + ACTIVITY_TIMEOUT {
                admitted_count += 1;
                self.admission.joining_count += usize::from(client.is_joining(now));
                established_count += usize::from(client.is_established(now));
            }
            if is_new_period {
                total_usage += std::mem::take(&mut client.usage);
            }
        }
        self.admission.admitted_count = admitted_count;
        if is_new_period {
            let mean_usage = total_usage / admitted_count.max(1) as u64;
            self.admission.usage_allowance = MIN_USAGE_ALLOWANCE.max(MAX_USAGE_FACTOR * mean_usage);
            self.admission.usage_period_start = now;
        }
        self.meter.finish_sample(established_count);
        self.link.finish_sample(self.meter.get_write_rates(), now);
        if is_new_period {
            tracing::trace!(
                load = ?self.get_load(now),
                established_count,
                shed_total = self.admission.shed_total,
                handshake_count = self.queues.count_members(Class::Handshake),
                estimate = ?self.meter.estimate,
                link_bytes_per_s = self.link.estimated_bytes_per_s,
            );
        }
    }

    pub(super) fn shed_client(&mut self, index: usize, now: Instant) {
        let client = &mut self.clients[index];
        client.status = match client.refusal_time {
            Some(time) if now < time + MIN_REFUSAL_SPACING => Status::Interrupted,
            _ => Status::Shed,
        };
        let admission = &mut self.admission;
        admission.admitted_count = admission.admitted_count.saturating_sub(1);
        let max_retained_count =
            MIN_LIMIT.max((MAX_RETAINED_SHARE * admission.admitted_count as f64) as usize);
        client.is_retained = admission.retained_count < max_retained_count;
        admission.retained_count += usize::from(client.is_retained);
        admission.shed_total += 1;
        admission.closed_until = now + CLOSED_DURATION;
        self.meter.record_shedding();
    }

    pub(super) fn has_shed_recently(&self, now: Instant) -> bool {
        now < self.admission.closed_until
    }

    pub(super) fn detect_surge(&mut self, now: Instant) {
        let counts =
            [Class::Handshake, Class::Arrival].map(|class| self.queues.count_members(class));
        if counts[0] + counts[1] > SURGE_ARRIVAL_COUNT {
            self.admission.surge_until = now + SURGE_HOLD_TIME;
        }
    }

    /// Returns the share of the thread that admitted connections leave for arrivals.
    pub(super) fn get_spare_share(&self, now: Instant) -> f64 {
        if self.has_shed_recently(now) {
            return 0.0;
        }
        (NEW_CLIENT_UTILIZATION - self.meter.get_committed_share()).max(0.0)
    }

    fn has_room(&self, applicant: Applicant, is_retry: bool, now: Instant) -> bool {
        let Admission {
            admitted_count,
            joining_count,
            ..
        } = self.admission;
        let is_open = !self.has_shed_recently(now);
        match applicant {
            Applicant::Sibling(_) => true,
            Applicant::Resuming => {
                let limit = self.meter.compute_limit(match is_retry {
                    true => RETURNING_CLIENT_UTILIZATION,
                    false => RESUMING_CLIENT_UTILIZATION,
                });
                is_open && limit.is_none_or(|limit| admitted_count < limit)
            }
            Applicant::New => {
                let has_vacancy = |limit: usize| {
                    let max_joining_count = match is_retry {
                        true => {
                            RETRY_VACANCY_SHARE
                                * (limit + joining_count).saturating_sub(admitted_count) as f64
                        }
                        false => (MAX_JOINING_SHARE * limit as f64).max(MIN_LIMIT as f64),
                    };
                    admitted_count < limit && (joining_count as f64) < max_joining_count
                };
                let limit = self.meter.compute_limit(NEW_CLIENT_UTILIZATION);
                is_open && now >= self.admission.surge_until && limit.is_none_or(has_vacancy)
            }
        }
    }
}
