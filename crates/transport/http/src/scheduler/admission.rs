//! Which connections are admitted, and what is counted for them.

use std::time::{Duration, Instant};

use super::meter::{MIN_LIMIT, SAMPLE_INTERVAL};
use super::protection::{Member, find_rank, sum_weights};
use super::queues::Class;
use super::{Client, Scheduler, Status};
use crate::{Applicant, Load, STARTUP_DURATION, Seniority};

/// New clients are admitted until established connections, refusals and the startups of replacements would take
/// this share of the thread in its slowest recent moment, or the second share at its present speed.
const SLOWEST_UTILIZATION: f64 = 0.96;
const MAX_NEW_CLIENT_UTILIZATION: f64 = 0.93;
/// Until somebody is refused, the share is at least this. A single slow moment would refuse audiences that fit.
const MIN_FIRST_UTILIZATION: f64 = 0.8;
/// While the processor is slower than it was, new clients may still replace those who leave, if they fit at
/// all. The limit is then the audience times this factor, but no more than the limit at which it was admitted.
const RECENT_AUDIENCE_FACTOR: f64 = 1.02;
/// A link's queue hides its rate until it is nearly full, so the meter's windows overstate it. On a thread that
/// waits for the link for this share of its time, the limit follows the lowest recent speed instead.
const MIN_LINK_UTILIZATION: f64 = 0.5;
/// While others are being refused, the utilization is lower by this, so that the thread stays at its limit.
const WAITING_CLIENT_MARGIN: f64 = 0.01;
/// The utilization for clients that resume, which therefore precede new ones.
const RESUMING_CLIENT_UTILIZATION: f64 = 1.0;
/// They also displace the refusals of clients that have not started, which take up to this share.
const MAX_WAITING_SHARE: f64 = 0.05;
/// Clients that resume after a refusal take any vacancy at once, also one of a fast moment. So their utilization
/// exceeds that for new clients only by this.
const RETURNING_CLIENT_SURPLUS: f64 = 0.02;
/// A crowd that resumes has started, and has been measured in a large round, after this time.
const CROWD_DURATION: Duration = Duration::from_secs(4);
/// At most this share of the limit may be starting. Their first second then takes the whole thread.
const MAX_STARTING_SHARE: f64 = 0.3;
/// Clients that were refused need no handshake, so thousands could start at once, and be shed. They may
/// start into this share of the vacancies, which their first second then fills.
const RETRY_VACANCY_SHARE: f64 = 0.3;
/// Nobody is admitted for this long after a shedding, until the meter has seen the remaining connections.
const CLOSED_DURATION: Duration = Duration::from_secs(1);
/// For this long after a shedding or a refusal, the strict limit applies. Waiting clients would fill any
/// excess of the other at once, and be shed.
const STRICT_DURATION: Duration = Duration::from_secs(3);
/// The usual time between the largest rounds, at the next of which a late connection may be late again.
const LATE_HOLD_TIME: Duration = Duration::from_secs(2);
/// A client that stayed after a shedding is not told of another within this time. It has nowhere to go,
/// and would give up after a few refusals.
const MIN_REFUSAL_SPACING: Duration = Duration::from_secs(30);
/// More waiting arrivals are a surge if they exceed the limit. If they arrive faster than
/// [`MAX_STARTING_SHARE`] allows them to start, those of the next [`SURGE_HORIZON_S`] count too.
/// A refusal costs a quarter of a startup, so refusing new clients is then the fastest way to answer all of
/// them, and to reach those that resume.
const SURGE_ARRIVAL_COUNT: usize = 256;
const SURGE_HORIZON_S: usize = 3;
/// Refusing clears the backlog while clients keep arriving, so a surge outlasts it.
const SURGE_HOLD_TIME: Duration = Duration::from_secs(1);
/// An admitted connection without a turn for this long keeps its seniority, but does not count.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(6);
/// A connection loses its seniority for the rest of this period once it has used [`MAX_USAGE_FACTOR`]
/// times the mean of the last period, or [`MIN_USAGE_ALLOWANCE`] if that is more. So one senior client
/// or proxy cannot starve the others. If its output still waits then, it loses the next period too.
const USAGE_PERIOD: Duration = Duration::from_secs(1);
const MAX_USAGE_FACTOR: u64 = 16;
const MIN_USAGE_ALLOWANCE: u64 = 8 << 20;
/// A shared connection may also use this multiple of the median for each of its clients.
const MAX_SHARED_USAGE_FACTOR: u64 = 2;
/// A client keeps a reload and a media request open for each of two tracks.
const CLIENT_REQUEST_COUNT: usize = 4;
/// A connection with more open requests is shared by several clients.
const MAX_CLIENT_REQUEST_COUNT: usize = 16;
/// A new client loads its reserve of three segments within this time, even on a link of little more than its bitrate.
const FIRST_LOAD_DURATION: Duration = Duration::from_secs(5);

pub struct Admission {
    /// The active admitted connections at the last sample, and the changes since.
    pub connection_count: usize,
    /// The sum of their weights. All further counts and limits are weighted too.
    admitted_count: usize,
    /// The part of that sum which refuses only clients that resume. See [`Client::count_unproven_clients`].
    unproven_count: usize,
    /// The connections that are new and starting, without weights.
    starting_count: usize,
    /// The active connections that were shed or refused, at the last sample, less those admitted since.
    waiting_count: usize,
    pub shed_total: u64,
    /// The share of the thread, at its present speed, up to which new clients are admitted.
    utilization: f64,
    /// See [`RECENT_AUDIENCE_FACTOR`].
    recent_limit: usize,
    closed_until: Instant,
    strict_until: Instant,
    /// Like `strict_until`, but the refusal of a new client does not extend it.
    overload_until: Instant,
    /// Until then, the strict limit leaves no room, because an established connection was late.
    late_until: Instant,
    surge_until: Instant,
    /// When the latest crowd of resuming clients began to arrive.
    crowd_time: Option<Instant>,
    usage_allowance: u64,
    /// The median usage of the last period for each unit of weight, which no single connection can raise.
    client_usage: u64,
    usage_period_start: Instant,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            connection_count: 0,
            admitted_count: 0,
            unproven_count: 0,
            starting_count: 0,
            waiting_count: 0,
            shed_total: 0,
            utilization: MAX_NEW_CLIENT_UTILIZATION,
            recent_limit: 0,
            closed_until: now,
            strict_until: now,
            overload_until: now,
            late_until: now,
            surge_until: now,
            crowd_time: None,
            usage_allowance: MIN_USAGE_ALLOWANCE,
            client_usage: 0,
            usage_period_start: now,
        }
    }

    fn count_proven_clients(&self) -> usize {
        self.admitted_count.saturating_sub(self.unproven_count)
    }

    fn update_utilization(&mut self, slowest_share: Option<f64>, now: Instant) {
        let min_utilization = match now < self.strict_until {
            true => 0.0,
            false => MIN_FIRST_UTILIZATION,
        };
        self.utilization = (SLOWEST_UTILIZATION * slowest_share.unwrap_or(1.0))
            .clamp(min_utilization, MAX_NEW_CLIENT_UTILIZATION);
    }

    /// Whether `client` keeps its seniority at its usage of the current period.
    pub fn allows_usage(&self, client: &Client) -> bool {
        !client.is_downloading && client.usage <= self.compute_allowance(client)
    }

    fn compute_allowance(&self, client: &Client) -> u64 {
        let shared_allowance = MAX_SHARED_USAGE_FACTOR * self.client_usage * client.weight as u64;
        self.usage_allowance.max(shared_allowance)
    }
}

impl Client {
    /// Returns the connections that it adds to those which are new and starting.
    fn count_startups(&self, now: Instant) -> usize {
        self.connection_count * usize::from(self.is_new && self.is_starting(now))
    }

    /// Returns the part of its weight that rests only on its first requests, which may cost nothing.
    fn count_unproven_clients(&self, now: Instant) -> usize {
        (self.weight - 1) * usize::from(self.is_starting(now))
    }

    pub(super) fn to_member(&self, now: Instant) -> Option<Member> {
        match self.status {
            Status::Admitted(Seniority(rank)) => Some(Member {
                rank,
                weight: self.weight,
                is_established: self.is_established(now),
            }),
            _ => None,
        }
    }

    /// Whether it is still here after it was told of a recent shedding.
    pub(super) fn has_stayed(&self, now: Instant) -> bool {
        (self.refusal_time).is_some_and(|time| now < time + MIN_REFUSAL_SPACING)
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

    /// See [`crate::Responder::was_shed`].
    pub fn was_shed(&self, index: usize) -> bool {
        self.clients[index].was_shed && !self.protection.is_bound_by_requests()
    }

    /// Derives the clients that the connection at `index` carries from its `open_count` unanswered requests.
    /// Call it before these can be admitted.
    pub fn record_open_requests(&mut self, index: usize, open_count: usize, now: Instant) {
        if open_count <= MAX_CLIENT_REQUEST_COUNT {
            return;
        }
        let client = &mut self.clients[index];
        client.period_weight = (client.period_weight).max(open_count / CLIENT_REQUEST_COUNT);
        let added_count = client.period_weight.saturating_sub(client.weight);
        client.weight += added_count;
        if client.is_admitted() {
            self.admission.admitted_count += added_count;
            self.admission.unproven_count += added_count * usize::from(client.is_starting(now));
        }
    }

    /// See [`crate::Responder::count_clients`].
    pub fn count_clients(&self, index: usize) -> usize {
        self.clients[index].weight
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
        if !is_retry && !matches!(applicant, Applicant::Sibling(_)) {
            (self.meter).record_applicant(applicant == Applicant::New, self.clients[index].weight);
        }
        let seniority = self
            .has_room(applicant, is_retry, now)
            .then(|| match applicant {
                Applicant::New => Seniority(now),
                // It precedes the clients that are still starting, which have nothing to interrupt.
                Applicant::Resuming => Seniority(now - STARTUP_DURATION),
                Applicant::Sibling(seniority) => seniority,
            });
        let client = &mut self.clients[index];
        client.has_other_server &= applicant == Applicant::Resuming;
        if let Some(seniority) = seniority {
            if !client.is_interrupted() {
                client.first_load_end_time = match applicant {
                    Applicant::Resuming => now + STARTUP_DURATION,
                    _ => seniority.0 + FIRST_LOAD_DURATION,
                };
            }
            let waiting_count = &mut self.admission.waiting_count;
            *waiting_count = waiting_count.saturating_sub(client.weight * usize::from(is_retry));
            if client.is_shared() && now < self.admission.strict_until {
                // Refusals spread the requests of a proxy's clients, which hides their number.
                let mean_weight =
                    self.admission.admitted_count / self.admission.connection_count.max(1);
                client.weight = client.weight.max(mean_weight);
                client.period_weight = client.weight;
            }
            self.admission.connection_count += 1;
            (client.status, client.was_late) = (Status::Admitted(seniority), false);
            client.established_time = now + STARTUP_DURATION;
            if !matches!(applicant, Applicant::Sibling(_)) {
                client.startup_end_time = now + STARTUP_DURATION;
                client.is_new = applicant == Applicant::New;
                self.admission.starting_count += client.count_startups(now);
            }
            self.admission.admitted_count += client.weight;
            self.admission.unproven_count += client.count_unproven_clients(now);
        } else {
            client.status = match applicant {
                _ if client.is_interrupted() => client.status,
                Applicant::New => Status::Refused,
                _ => Status::Interrupted,
            };
            self.admission.strict_until = now + STRICT_DURATION;
            if applicant != Applicant::New {
                self.admission.overload_until = now + STRICT_DURATION;
            }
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
            admission_limit: self.compute_ordinary_limit(),
            is_full: !self.has_room(Applicant::New, false, now)
                || self.meter.get_committed_share() >= self.admission.utilization,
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
        let (mut members, mut total_usage) = (Vec::with_capacity(self.clients.len()), 0);
        (self.admission.starting_count, self.admission.waiting_count) = (0, 0);
        self.admission.unproven_count = 0;
        let mut client_usages = Vec::new();
        for (_, client) in &mut self.clients {
            if is_new_period {
                let usage = std::mem::take(&mut client.usage);
                total_usage += usage;
                client.is_downloading = (client.class.is_some() || client.is_sending_bulk)
                    && usage > self.admission.compute_allowance(client);
                if client.is_admitted() {
                    client_usages.extend((usage > 0).then(|| usage / client.weight as u64));
                    client.weight = std::mem::replace(&mut client.period_weight, 1);
                }
            }
            if now < client.turn_time + ACTIVITY_TIMEOUT {
                members.extend(client.to_member(now));
                self.admission.unproven_count += client.count_unproven_clients(now);
                self.admission.starting_count += client.count_startups(now);
                self.admission.waiting_count += client.weight
                    * usize::from(client.is_interrupted() || client.status == Status::Refused);
            }
        }
        let admitted_count = sum_weights(&members, |_| true);
        let established_count = sum_weights(&members, |member| member.is_established);
        (
            self.admission.connection_count,
            self.admission.admitted_count,
        ) = (members.len(), admitted_count);
        if is_new_period {
            let mean_usage = total_usage / members.len().max(1) as u64;
            self.admission.usage_allowance = MIN_USAGE_ALLOWANCE.max(MAX_USAGE_FACTOR * mean_usage);
            client_usages.sort_unstable();
            self.admission.client_usage = client_usages
                .get(client_usages.len() / 2)
                .copied()
                .unwrap_or(0);
            self.admission.usage_period_start = now;
        }
        let times = self
            .meter
            .finish_sample(established_count, self.admission.count_proven_clients());
        self.admission
            .update_utilization(self.protection.slowest_share, now);
        let limit = self.meter.compute_limit(self.admission.utilization);
        self.admission.recent_limit = (self.admission.recent_limit.max(limit.unwrap_or(0)))
            .min((RECENT_AUDIENCE_FACTOR * admitted_count as f64) as usize);
        self.protection.record_delay(self.measure_delay(now));
        let had_shortage = self.protection.has_shortage();
        let is_overloaded = now < self.admission.overload_until;
        (self.protection).finish_sample(times, &mut members, is_overloaded);
        self.exclude_crowd(now);
        if had_shortage || self.protection.has_shortage() {
            self.reclassify_clients(now);
        }
        if (self.can_clients_move() || self.protection.is_bound_by_requests())
            && let Some(capacity) = self.protection.find_lasting_capacity()
            && let Some(rank) = find_rank(&mut members, capacity)
        {
            self.shed_junior_clients(rank, now);
        }
        self.link.finish_sample(self.meter.get_write_rates(), now);
        if is_new_period {
            tracing::trace!(
                load = ?self.get_load(now),
                established_count,
                shed_total = self.admission.shed_total,
                handshake_count = self.queues.count_members(&[Class::Handshake]),
                protected_limit = self.protection.limit,
                estimate = ?self.meter.estimate,
                link_bytes_per_s = self.link.estimated_bytes_per_s,
            );
        }
    }

    pub(super) fn shed_client(&mut self, index: usize, now: Instant) {
        let client = &mut self.clients[index];
        client.status = match client.has_stayed(now) {
            true => Status::Interrupted,
            false => Status::Shed,
        };
        let admission = &mut self.admission;
        admission.connection_count = admission.connection_count.saturating_sub(1);
        admission.admitted_count = admission.admitted_count.saturating_sub(client.weight);
        (client.was_shed, client.has_been_late) = (true, true);
        admission.shed_total += 1;
        admission.recent_limit = 0;
        admission.closed_until = now + CLOSED_DURATION;
        admission.strict_until = now + STRICT_DURATION;
        admission.overload_until = now + STRICT_DURATION;
        self.meter.record_shedding();
    }

    /// Tells the clients from `first_rank` on to move, before they have used their reserve.
    fn shed_junior_clients(&mut self, first_rank: Instant, now: Instant) {
        let is_too_costly = self.protection.is_bound_by_requests();
        let juniors = self.clients.iter().filter(|(_, client)| {
            (client.to_member(now)).is_some_and(|member| member.rank >= first_rank)
                && (client.can_move(now) || (is_too_costly && !client.has_stayed(now)))
        });
        for index in Vec::from_iter(juniors.map(|(index, _)| index)) {
            self.shed_client(index, now);
            if self.clients[index].class.is_some() {
                self.dequeue_client(index);
                self.clients[index].input_deadline = Some(now);
                self.schedule_work(index, now);
            }
        }
    }

    pub(super) fn record_late_turn(&mut self, now: Instant) {
        self.admission.late_until = now + LATE_HOLD_TIME;
    }

    pub(super) fn has_shed_recently(&self, now: Instant) -> bool {
        now < self.admission.closed_until
    }

    pub(super) fn is_in_surge(&self, now: Instant) -> bool {
        now < self.admission.surge_until
    }

    pub(super) fn detect_surge(&mut self, now: Instant) {
        let waiting_count = self.count_waiting_arrivals();
        if waiting_count + self.queues.count_members(&[Class::Startup]) > SURGE_ARRIVAL_COUNT
            && let Some(arrival_count) = self.meter.count_new_arrivals()
            && let Some(limit) = self.compute_ordinary_limit()
        {
            // The first audience of a thread fits more often than not, and its estimate is still low.
            let is_sudden = self.meter.has_steady_audience()
                && arrival_count as f64 > MAX_STARTING_SHARE * limit as f64;
            let horizon_s = match self.is_in_surge(now) || is_sudden {
                true => SURGE_HORIZON_S,
                false => 0,
            };
            if self.admission.admitted_count + waiting_count + horizon_s * arrival_count > limit {
                self.admission.surge_until = now + SURGE_HOLD_TIME;
            }
        }
    }

    /// Leaves a crowd that resumes unprotected if it may not fit. Its startups and the backlog that it has caused
    /// would otherwise make the established clients late in the next large round. Its size and the thread's
    /// speed are known only after seconds, so their delay is reason enough.
    fn exclude_crowd(&mut self, now: Instant) {
        let is_arriving = self.meter.are_arrivals_resuming();
        let is_recent = |time: Instant| now < time + CROWD_DURATION;
        let crowd_time = &mut self.admission.crowd_time;
        *crowd_time = (crowd_time.filter(|&time| is_arriving || is_recent(time)))
            .or(is_arriving.then(|| now - SAMPLE_INTERVAL));
        if let Some(time) = crowd_time.filter(|&time| is_recent(time))
            && (now < self.admission.strict_until
                || self.protection.has_shortage()
                || self.protection.has_long_delay())
        {
            self.protection.exclude_from(time - STARTUP_DURATION);
        }
    }

    fn count_waiting_arrivals(&self) -> usize {
        (self.queues).count_members(&[Class::Arrival, Class::ExpectedHandshake, Class::Handshake])
    }

    fn has_room(&self, applicant: Applicant, is_retry: bool, now: Instant) -> bool {
        let admission = &self.admission;
        let limit = match (applicant, is_retry) {
            (Applicant::Sibling(_), _) => return true,
            _ if self.has_shed_recently(now) => return false,
            (Applicant::Resuming, false) => {
                let waiting_share = self.meter.get_refusal_share().min(MAX_WAITING_SHARE);
                let limit = (self.meter).compute_limit(RESUMING_CLIENT_UTILIZATION + waiting_share);
                return limit.is_none_or(|limit| admission.admitted_count < limit);
            }
            _ if now < admission.strict_until.min(admission.late_until) => return false,
            (Applicant::Resuming, true) => {
                self.compute_strict_limit(self.admission.utilization + RETURNING_CLIENT_SURPLUS)
            }
            (Applicant::New, _) if self.is_in_surge(now) => return false,
            (Applicant::New, _) if now < admission.strict_until => {
                self.compute_strict_limit(self.admission.utilization - WAITING_CLIENT_MARGIN)
            }
            // A queue that does not fit would fill every peak of the limit, so the strict one starts at once.
            (Applicant::New, _) => (self.compute_ordinary_limit())
                .map(|limit| limit.saturating_sub(self.count_waiting_arrivals())),
        };
        match applicant {
            Applicant::New => {
                limit.is_none_or(|limit| admission.count_proven_clients() < limit)
                    && self.has_startup_room(is_retry)
            }
            _ => limit.is_none_or(|limit| admission.admitted_count < limit),
        }
    }

    /// Returns the limit for new clients while nobody is being refused.
    fn compute_ordinary_limit(&self) -> Option<usize> {
        let full_limit = self.meter.compute_limit(RESUMING_CLIENT_UTILIZATION)?;
        let limit = self.meter.compute_limit(self.admission.utilization)?;
        let limit = limit.max(full_limit.min(self.admission.recent_limit));
        Some(match self.protection.limit {
            Some(protected_limit) if self.meter.get_link_utilization() > MIN_LINK_UTILIZATION => {
                limit.min(MIN_LIMIT.max((MAX_NEW_CLIENT_UTILIZATION * protected_limit) as usize))
            }
            _ => limit,
        })
    }

    /// A saturated thread postpones work, which lowers the measured time of each connection, but not its speed.
    /// The ordinary limit applies if it has room for all who wait, so that an overload ends at once.
    fn compute_strict_limit(&self, utilization: f64) -> Option<usize> {
        let Admission {
            admitted_count,
            waiting_count,
            ..
        } = self.admission;
        let ordinary_limit = self.meter.compute_limit(self.admission.utilization)?;
        if admitted_count + waiting_count < ordinary_limit && !self.protection.has_shortage() {
            return Some(ordinary_limit);
        }
        let limit = self.meter.compute_limit(utilization)?;
        let share = utilization - self.meter.get_refusal_share();
        let strict_limit = (self.protection.compute_mean_capacity())
            .map_or(limit, |capacity| (share * capacity) as usize);
        Some(limit.min(strict_limit.max(MIN_LIMIT)))
    }

    fn has_startup_room(&self, is_retry: bool) -> bool {
        let Admission {
            admitted_count,
            starting_count,
            ..
        } = self.admission;
        self.meter
            .compute_limit(self.admission.utilization)
            .is_none_or(|limit| {
                let max_starting_count = match is_retry {
                    true => {
                        RETRY_VACANCY_SHARE
                            * (limit + starting_count).saturating_sub(admitted_count) as f64
                    }
                    false => (MAX_STARTING_SHARE * limit as f64).max(MIN_LIMIT as f64),
                };
                (starting_count as f64) < max_starting_count
            })
    }
}
