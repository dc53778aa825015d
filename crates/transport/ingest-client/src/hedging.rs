//! Decides when to send one request to which origin. No I/O.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use crate::{proximity::ProbeHistory, transfer::TransferHistory};

/// With a 250 ms failover budget, this leaves time for a second and a third origin.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(60);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each attempt takes capacity from the streams that an overloaded origin serves.
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Also the timeout of a probe.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const LATENCY_SAMPLE_COUNT: usize = 64;
/// An origin that has answered this many other requests during an attempt is working through a
/// burst of many streams. Hedges would double that burst on all origins.
const MIN_BURST_REPLIES: u64 = 32;
/// Beyond this many attempts in progress at the preferred origin, the other near origins share the
/// requests. The origin that receives a part does nearly three times the work of its peers.
const MAX_UNSHARED_ATTEMPTS: usize = 64;
/// A leader that another origin has overtaken is not preferred for this long. Trying one that this
/// client cannot reach costs a hedge delay.
const OVERTAKEN_LEADER_BACKOFF: Duration = Duration::from_secs(60);
/// After a trial hedge that loses, this many times its size must be delivered before the next one.
const TRIAL_COST_FACTOR: u64 = 16;

/// What earlier requests have shown about the origins.
#[derive(Debug)]
pub(crate) struct OriginHistory {
    /// The origin that has most recently overtaken another one, or the leader of its site.
    preferred: usize,
    /// When each origin was last overtaken.
    overtaken_times: BTreeMap<usize, Instant>,
    latencies: [Duration; LATENCY_SAMPLE_COUNT],
    next_probe_time: Option<Instant>,
    probes: ProbeHistory,
    /// The number of final replies of each origin, and the time of the latest.
    replies: BTreeMap<usize, (u64, Instant)>,
    /// The number of attempts in progress at each origin.
    attempt_counts: BTreeMap<usize, usize>,
    pub transfers: TransferHistory,
    /// The bytes that remain to be delivered before the next trial hedge.
    trial_debt_bytes: u64,
}

/// The attempts of one request. Each origin has at most one in progress.
#[derive(Debug)]
pub(crate) struct HedgeSchedule {
    /// Each origin without an attempt in progress, and the earliest time for its next one.
    idle_origins: Vec<(usize, Instant)>,
    start_time: Instant,
    hedge_time: Instant,
    pub hedge_delay: Duration,
    /// The origin of the first attempt, and its number of replies at the start. `None` after a failure.
    first_attempt: Option<(usize, u64)>,
    /// `None` after a failure.
    latest_attempt: Option<Transfer>,
    /// The bytes that each origin had answered at the start of its latest attempt.
    initial_bytes: BTreeMap<usize, u64>,
    /// The origin of this request's latest trial hedge.
    trial_origin: Option<usize>,
    first_overload_time: Option<Instant>,
}

/// An attempt that may be waiting for the link.
#[derive(Debug)]
struct Transfer {
    origin: usize,
    start_time: Instant,
    /// The bodies that shared the link when its hedge was first due. Later ones do not count, since
    /// they keep accumulating at a silent origin.
    pending_bytes: Option<u64>,
}

impl OriginHistory {
    pub fn new() -> Self {
        Self {
            preferred: 0,
            overtaken_times: BTreeMap::new(),
            latencies: [Duration::ZERO; LATENCY_SAMPLE_COUNT],
            next_probe_time: None,
            probes: ProbeHistory::default(),
            replies: BTreeMap::new(),
            attempt_counts: BTreeMap::new(),
            transfers: TransferHistory::default(),
            trial_debt_bytes: 0,
        }
    }

    /// Starts the attempt that is due and returns its origin, unless the previous one is not late yet.
    ///
    /// The replies of one origin do not show whether the uplink is slow or only the path to that origin.
    /// So one request at a time is hedged without waiting for its transfer, as a trial.
    pub fn start_due_attempt(
        &mut self,
        schedule: &mut HedgeSchedule,
        body_bytes: u64,
        now: Instant,
    ) -> Option<usize> {
        if self.postpone_hedge(schedule, now) {
            return None;
        }
        let is_trial = self.await_transfer(schedule, now);
        if is_trial && self.trial_debt_bytes > 0 {
            return None;
        }
        let origin = schedule.start_attempt(now);
        if is_trial {
            schedule.trial_origin = Some(origin);
            self.trial_debt_bytes = TRIAL_COST_FACTOR * body_bytes;
        }
        (schedule.initial_bytes).insert(origin, self.transfers.count_delivered_bytes(origin));
        Some(origin)
    }

    /// Records the reply of `origin` to a request with `body_bytes`. Returns whether the request's other
    /// attempts would occupy the link for long enough to be worth a reset.
    pub fn record_delivery(
        &mut self,
        schedule: &HedgeSchedule,
        (origin, latency): (usize, Duration),
        body_bytes: u64,
    ) -> bool {
        let sizes = (body_bytes, schedule.initial_bytes[&origin]);
        let duration = latency.saturating_sub(self.get_min_latency());
        self.transfers.record_delivery(origin, sizes, duration);
        let has_trial_won = schedule.trial_origin == Some(origin);
        let repaid_bytes = body_bytes * if has_trial_won { TRIAL_COST_FACTOR } else { 1 };
        self.trial_debt_bytes = self.trial_debt_bytes.saturating_sub(repaid_bytes);
        schedule.initial_bytes.len() > 1
            && self.transfers.estimate_duration(body_bytes) > MIN_HEDGE_DELAY
    }

    /// Postpones the attempt that is due while the link may still be carrying the previous one, which
    /// a hedge would only slow down. Returns whether it has.
    fn await_transfer(&self, schedule: &mut HedgeSchedule, now: Instant) -> bool {
        let Some(attempt) = &mut schedule.latest_attempt else {
            return false;
        };
        let transfers = &self.transfers;
        let pending_bytes = *attempt.pending_bytes.get_or_insert(transfers.pending_bytes);
        let delivered_bytes = transfers.count_delivered_bytes(attempt.origin)
            - schedule.initial_bytes[&attempt.origin];
        let duration = transfers.estimate_duration(2 * pending_bytes + delivered_bytes);
        let end_time = attempt.start_time + self.get_min_latency() + duration;
        // A trial hedge may become possible before `end_time`.
        schedule.hedge_time = end_time.min(now + MIN_HEDGE_DELAY);
        end_time > now
    }

    fn get_min_latency(&self) -> Duration {
        self.latencies.into_iter().min().unwrap_or_default()
    }

    pub fn record_attempt_start(&mut self, origin: usize) {
        *self.attempt_counts.entry(origin).or_default() += 1;
    }

    pub fn record_attempt_end(&mut self, origin: usize) {
        self.attempt_counts
            .entry(origin)
            .and_modify(|count| *count -= 1);
    }

    pub fn record_reply(&mut self, origin: usize, now: Instant) {
        self.replies
            .insert(origin, (self.count_replies(origin) + 1, now));
    }

    /// Takes the final reply of `origin` to a request that went to `first_origin` first.
    pub fn update_preferred_origin(
        &mut self,
        (first_origin, origin): (usize, usize),
        near_leader: Option<usize>,
        now: Instant,
    ) {
        if origin != first_origin {
            self.overtaken_times.insert(first_origin, now);
            self.preferred = origin;
        }
        if let Some(leader) = near_leader.filter(|_| origin == self.preferred)
            && (self.overtaken_times.get(&leader))
                .is_none_or(|&time| now >= time + OVERTAKEN_LEADER_BACKOFF)
        {
            self.preferred = leader;
        }
    }

    /// Postpones the attempt that is due while the first one waits in a burst that its origin keeps
    /// answering. Returns whether it has.
    fn postpone_hedge(&self, schedule: &mut HedgeSchedule, now: Instant) -> bool {
        let busy_until = schedule.first_attempt.and_then(|(origin, initial_count)| {
            let &(count, replied_at) = self.replies.get(&origin)?;
            (count - initial_count >= MIN_BURST_REPLIES).then_some(replied_at + MIN_HEDGE_DELAY)
        });
        let hedge_time = busy_until.map(|time| time.min(schedule.start_time + MAX_HEDGE_DELAY));
        let hedge_time =
            hedge_time.filter(|&time| time > now && schedule.hedge_time > schedule.start_time);
        hedge_time
            .inspect(|&time| schedule.hedge_time = time)
            .is_some()
    }

    fn count_attempts(&self, origin: usize) -> usize {
        self.attempt_counts.get(&origin).copied().unwrap_or(0)
    }

    fn is_preferred_origin_busy(&self) -> bool {
        self.count_attempts(self.preferred) >= MAX_UNSHARED_ATTEMPTS
    }

    fn count_replies(&self, origin: usize) -> u64 {
        self.replies.get(&origin).map_or(0, |&(count, _)| count)
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.latencies.rotate_right(1);
        self.latencies[0] = latency;
    }

    /// Returns whether the origins should be compared now. Where replies are fast, none is much nearer.
    pub fn start_probe(&mut self, now: Instant) -> bool {
        let is_due = self.next_probe_time <= Some(now)
            && (self.is_preferred_origin_busy() || self.get_median_latency() > MIN_HEDGE_DELAY);
        if is_due {
            self.next_probe_time = Some(now + PROBE_INTERVAL);
        }
        is_due
    }

    /// Takes each origin's latency in one round of probes, and prefers a faster origin if there is one.
    pub fn record_probes(&mut self, latencies: Vec<Option<Duration>>, now: Instant) {
        self.probes.record_round(latencies);
        if let Some(origin) = self.probes.find_faster_origin(self.preferred) {
            self.update_preferred_origin((self.preferred, origin), None, now);
        }
    }

    fn get_median_latency(&self) -> Duration {
        let mut latencies = self.latencies;
        *latencies.select_nth_unstable(LATENCY_SAMPLE_COUNT / 2).1
    }

    /// The hedge delay follows the median latency, so that a slow disk or uplink does not triple
    /// the load, while the few slow replies of a failover do not raise it.
    pub fn create_schedule(&self, origin_count: usize, now: Instant) -> HedgeSchedule {
        let median = self.get_median_latency();
        let origins = (0..origin_count).map(|offset| (self.preferred + offset) % origin_count);
        let mut origins = Vec::from_iter(origins);
        let is_candidate = |&index: &usize| {
            index == 0
                || self.is_preferred_origin_busy()
                    && self.probes.is_equally_near(origins[index], origins[0])
        };
        let candidates = (0..origin_count).filter(is_candidate);
        let first_index = candidates.min_by_key(|&index| self.count_attempts(origins[index]));
        origins[..=first_index.unwrap_or(0)].rotate_right(1);
        HedgeSchedule {
            first_attempt: origins
                .first()
                .map(|&origin| (origin, self.count_replies(origin))),
            idle_origins: origins.into_iter().map(|origin| (origin, now)).collect(),
            latest_attempt: None,
            initial_bytes: BTreeMap::new(),
            trial_origin: None,
            first_overload_time: None,
            start_time: now,
            hedge_time: now,
            hedge_delay: (3 * median).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY),
        }
    }
}

impl HedgeSchedule {
    /// When the next attempt is due. `None` while every origin has one in progress.
    pub fn next_attempt_time(&self) -> Option<Instant> {
        Some(self.idle_origins.first()?.1.max(self.hedge_time))
    }

    /// Returns the origin of the attempt that is due.
    pub fn start_attempt(&mut self, now: Instant) -> usize {
        self.hedge_time = now + self.hedge_delay;
        let (origin, _) = self.idle_origins.remove(0);
        self.latest_attempt = Some(Transfer {
            origin,
            start_time: now,
            pending_bytes: None,
        });
        origin
    }

    /// Makes the next origin due at once, and `origin` again after a delay that grows with the age
    /// of the request.
    pub fn handle_failure(&mut self, origin: usize, now: Instant) {
        let delay = ((now - self.start_time) / 8).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.idle_origins.push((origin, now + delay));
        self.skip_hedge_delay(now);
    }

    /// Delays the next attempt, to any origin, because all three carry the load of each upload. The
    /// delay doubles with each refusal, and does not count an outage before the first.
    pub fn handle_overload(&mut self, origin: usize, now: Instant) {
        self.handle_failure(origin, now);
        let first_time = *self.first_overload_time.get_or_insert(now);
        self.hedge_time = now + (now - first_time).max(OVERLOAD_RETRY_DELAY);
    }

    /// Makes the next origin due at once, after an attempt whose origin is not tried again.
    pub fn skip_hedge_delay(&mut self, now: Instant) {
        (self.hedge_time, self.first_attempt, self.latest_attempt) = (now, None, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_origins_are_hedged_in_turn_from_the_last_that_replied() {
        let (mut history, mut now) = (OriginHistory::new(), Instant::now());
        history.preferred = 2;
        history.record_latency(Duration::from_secs(3));
        let mut schedule = history.create_schedule(3, now);
        for expected_origin in [2, 0, 1] {
            assert_eq!(schedule.next_attempt_time(), Some(now));
            assert_eq!(schedule.start_attempt(now), expected_origin);
            now += MIN_HEDGE_DELAY;
        }
        assert_eq!(schedule.next_attempt_time(), None);
    }

    #[test]
    fn near_leader_is_preferred_unless_it_was_overtaken_recently() {
        let (mut history, start) = (OriginHistory::new(), Instant::now());
        for (time_s, origins, near_leader, expected) in [
            (0, (0, 0), None, 0),
            // A request of a shared burst says nothing about the site of the preferred origin.
            (0, (1, 1), Some(2), 0),
            (0, (0, 0), Some(2), 2),
            // The client cannot reach the leader.
            (1, (2, 0), Some(2), 0),
            (60, (0, 0), Some(2), 0),
            (61, (0, 0), Some(2), 2),
            // The leader has failed, and another has been elected.
            (62, (2, 0), Some(1), 1),
        ] {
            let now = start + Duration::from_secs(time_s);
            history.update_preferred_origin(origins, near_leader, now);
            assert_eq!(history.create_schedule(3, now).start_attempt(now), expected);
        }
    }

    #[test]
    fn failure_moves_on_at_once_until_all_origins_have_failed() {
        let now = Instant::now();
        let mut schedule = OriginHistory::new().create_schedule(3, now);
        for _ in 0..3 {
            assert_eq!(schedule.next_attempt_time(), Some(now));
            let origin = schedule.start_attempt(now);
            schedule.handle_failure(origin, now);
        }
        assert_eq!(schedule.next_attempt_time(), Some(now + MIN_RETRY_DELAY));
    }

    #[test]
    fn overload_delays_the_attempt_at_the_next_origin() {
        let now = Instant::now();
        let mut schedule = OriginHistory::new().create_schedule(3, now);
        let origin = schedule.start_attempt(now);
        let now = now + 4 * OVERLOAD_RETRY_DELAY;
        schedule.handle_overload(origin, now);
        assert_eq!(
            schedule.next_attempt_time(),
            Some(now + OVERLOAD_RETRY_DELAY)
        );
        let next_origin = schedule.start_attempt(now + OVERLOAD_RETRY_DELAY);
        assert_ne!(next_origin, origin);
        schedule.handle_overload(next_origin, now + 2 * OVERLOAD_RETRY_DELAY);
        assert_eq!(
            schedule.next_attempt_time(),
            Some(now + 4 * OVERLOAD_RETRY_DELAY)
        );
    }

    #[test]
    fn hedge_waits_only_while_the_first_origin_answers_a_burst() {
        let start = Instant::now();
        let at_ms = |time_ms| start + Duration::from_millis(time_ms);
        for (origin, reply_count, replied_ms, has_failed, expected_ms) in [
            (0, 100, 50, false, 110),
            (0, 100, 990, false, 1000),
            (0, 100, 50, true, 60),
            (0, 6, 50, false, 60),
            (1, 100, 50, false, 60),
        ] {
            let mut history = OriginHistory::new();
            let mut schedule = history.create_schedule(3, start);
            (0..reply_count).for_each(|_| history.record_reply(origin, at_ms(replied_ms)));
            assert!(!history.postpone_hedge(&mut schedule, start));
            schedule.start_attempt(start);
            if has_failed {
                schedule.handle_failure(0, at_ms(60));
            }
            history.postpone_hedge(&mut schedule, at_ms(60));
            assert_eq!(schedule.next_attempt_time(), Some(at_ms(expected_ms)));
            assert!(!history.postpone_hedge(&mut schedule, at_ms(expected_ms)));
        }
    }

    #[test]
    fn only_a_burst_is_shared_and_only_with_near_origins_that_answer() {
        for (request_count, latencies_ms, expected_counts) in [
            (64, [Some(3); 3], [64, 0, 0]),
            (300, [Some(3); 3], [100, 100, 100]),
            (300, [Some(3), None, Some(5)], [150, 0, 150]),
            (300, [Some(3), Some(80), Some(160)], [300, 0, 0]),
        ] {
            let (mut history, now) = (OriginHistory::new(), Instant::now());
            history.record_probes(
                latencies_ms
                    .map(|time_ms| time_ms.map(Duration::from_millis))
                    .into(),
                now,
            );
            for _ in 0..request_count {
                let mut schedule = history.create_schedule(3, now);
                let origin = schedule.start_attempt(now);
                assert_eq!(schedule.start_attempt(now), usize::from(origin == 0));
                history.record_attempt_start(origin);
            }
            assert_eq!(
                [0, 1, 2].map(|origin| history.count_attempts(origin)),
                expected_counts
            );
            assert!(history.start_probe(now));
        }
    }

    const STEP: Duration = Duration::from_millis(5);

    /// A gateway's request, and the origin, start and unsent bytes of each attempt.
    struct ModelRequest {
        schedule: HedgeSchedule,
        part_count: u64,
        attempts: Vec<(usize, Instant, u64)>,
    }

    /// Sends three parts a second of tracks with `part_bytes`, one request at a time for each, over a
    /// link that all attempts share equally. `is_paused` tells whether an origin reads nothing at a
    /// second. The path to each origin is limited to its `path_factors` times the ladder. Returns the
    /// longest request in the last 10 s, and the largest backlog in parts then.
    fn run_link_model(
        part_bytes: &[u64],
        (link_factor, path_factors): (f64, [f64; 3]),
        is_paused: impl Fn(usize, u64) -> bool,
    ) -> (Duration, u64) {
        let step_bytes = 3.0 * part_bytes.iter().sum::<u64>() as f64 * STEP.as_secs_f64();
        let (mut history, start) = (OriginHistory::new(), Instant::now());
        let has_slow_leader = path_factors[0].is_finite();
        history.preferred = usize::from(has_slow_leader);
        let mut tracks = Vec::from_iter(part_bytes.iter().map(|&bytes| (bytes, 0, None)));
        let (mut max_latency, mut max_backlog) = (Duration::ZERO, 0);
        for elapsed in (0..20_000).map(|index| index * STEP) {
            let (now, is_running) = (start + elapsed, |origin| {
                !is_paused(origin, elapsed.as_secs())
            });
            let requests = tracks
                .iter_mut()
                .filter_map(|(.., request)| request.as_mut());
            let attempts = requests.flat_map(|request: &mut ModelRequest| &mut request.attempts);
            let attempts = Vec::from_iter(attempts.filter(|(origin, ..)| is_running(*origin)));
            let link_share = link_factor / attempts.len() as f64;
            let path_shares = [0, 1, 2].map(|origin| {
                path_factors[origin]
                    / attempts.iter().filter(|entry| entry.0 == origin).count() as f64
            });
            for (origin, _, unsent_bytes) in attempts {
                let share = link_share.min(path_shares[*origin]);
                *unsent_bytes = unsent_bytes.saturating_sub((share * step_bytes) as u64);
            }
            for (bytes, sent_count, slot) in &mut tracks {
                let backlog = (3.0 * elapsed.as_secs_f64()) as u64 - *sent_count;
                if slot.is_none() && backlog > 0 {
                    history.transfers.pending_bytes += backlog.min(16) * *bytes;
                    *slot = Some(ModelRequest {
                        schedule: history.create_schedule(3, now),
                        part_count: backlog.min(16),
                        attempts: Vec::new(),
                    });
                }
                let Some(request) = slot else { continue };
                let (schedule, body_bytes) = (&mut request.schedule, request.part_count * *bytes);
                if elapsed.as_secs() >= 90 {
                    max_latency = max_latency.max(now - schedule.start_time);
                    max_backlog = max_backlog.max(backlog);
                }
                if let Some(&(origin, time, _)) = request.attempts.iter().find(|entry| entry.2 == 0)
                {
                    history.record_latency(now - time);
                    // Heartbeats keep the median latency low.
                    (0..2).for_each(|_| history.record_latency(STEP));
                    history.record_delivery(schedule, (origin, now - time), body_bytes);
                    history.transfers.pending_bytes -= body_bytes;
                    // With a limited path, every reply of another origin names origin 0 as the leader.
                    let leader = (has_slow_leader && origin != 0).then_some(0);
                    history.update_preferred_origin((request.attempts[0].0, origin), leader, now);
                    *sent_count += request.part_count;
                    *slot = None;
                } else if schedule.next_attempt_time().is_some_and(|time| time <= now) {
                    let origin = history.start_due_attempt(schedule, body_bytes, now);
                    (request.attempts).extend(origin.map(|origin| (origin, now, body_bytes)));
                }
            }
        }
        (max_latency, max_backlog)
    }

    #[test]
    fn backlog_drains_on_a_link_of_one_and_a_half_times_the_ladder() {
        let ladder = [90_000, 30_000, 5_000];
        for part_bytes in [&ladder[..], &[100_000], &ladder.repeat(10)] {
            for outage_s in [10..13, 10..30, 0..20] {
                let is_paused = |_, time_s| outage_s.contains(&time_s);
                let (_, backlog) = run_link_model(part_bytes, (1.5, [f64::INFINITY; 3]), is_paused);
                assert!(backlog <= 2, "{backlog} parts after {outage_s:?}");
            }
        }
    }

    #[test]
    fn leader_behind_a_slow_path_is_left_also_if_a_second_path_is_slow() {
        for part_bytes in [&[125_000, 17_000, 5_000][..], &[100_000]] {
            for path_factor in [0.05, 0.25, 0.5, 0.9, 1.5] {
                // After a pause of the followers, the rate has been measured only at the leader.
                for (pause_s, slow_origin) in [(0, 0), (3, 0), (0, 1), (0, 2)] {
                    let is_paused = |origin, time_s| origin != 0 && time_s < pause_s;
                    let mut path_factors = [path_factor, f64::INFINITY, f64::INFINITY];
                    path_factors[slow_origin] = path_factor;
                    let (latency, _) = run_link_model(part_bytes, (30.0, path_factors), is_paused);
                    assert!(
                        latency < 2 * MIN_HEDGE_DELAY,
                        "{latency:?} with {path_factors:?}, {part_bytes:?} and {pause_s}"
                    );
                }
            }
        }
    }

    #[test]
    fn paused_origin_on_a_fast_link_delays_no_request_for_long() {
        let is_paused = |origin, time_s| origin == 0 && time_s >= 95;
        let (latency, _) = run_link_model(
            &[330_000, 120_000, 5_000],
            (30.0, [f64::INFINITY; 3]),
            is_paused,
        );
        assert!(
            (MIN_HEDGE_DELAY..2 * MIN_HEDGE_DELAY).contains(&latency),
            "{latency:?}"
        );
    }

    #[test]
    fn hedge_delay_grows_when_most_replies_are_slow() {
        let (mut history, now) = (OriginHistory::new(), Instant::now());
        for _ in 0..LATENCY_SAMPLE_COUNT {
            history.record_latency(Duration::from_millis(200));
        }
        assert_eq!(
            history.create_schedule(3, now).hedge_delay,
            Duration::from_millis(600)
        );
    }
}
