//! Decides whether one worker thread takes another viewer. It performs no I/O and reads no clock.
//!
//! A thread serves all its viewers after each publication, so the longest wait for the thread is
//! proportional to their number. That predicts how many viewers fit into the delay that players
//! tolerate, whatever the bitrate and the hardware. See `journal/edge-admission.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::{Duration, Instant},
};

use livetier_http::Load;

/// A connection counts as a viewer for one to two of these periods after its last request.
const ACTIVITY_PERIOD: Duration = Duration::from_secs(3);
/// The time over which the server measures [`Load`].
const LOAD_WINDOW: Duration = Duration::from_secs(1);
/// A less busy thread admits everyone, so that it absorbs a provider's failure without a refusal.
const BUSY_UTILIZATION: f64 = 0.8;
/// Whatever the delay, viewers are admitted until the second with a key frame is this busy. Otherwise
/// one slow key frame would start an overload that never ends.
const PEAK_UTILIZATION: f64 = 0.95;
/// The tolerated queue delay, in media intervals. The last players of a scan stall at 3.
const DELAY_BUDGET: f64 = 1.6;
/// An audience within this multiple of its mean over [`LOAD_WINDOW`] cannot overshoot, so it may use
/// the next two limits, except in a sustained overload.
const GRADUAL_GROWTH: f64 = 1.02;
const GRADUAL_DELAY_BUDGET: f64 = 2.4;
const GRADUAL_UTILIZATION: f64 = 0.98;
/// The lower budgets of a thread that has been refusing for [`SUSTAINED_OVERLOAD`]. Waiting viewers
/// take any capacity at once, so the full budget would ratchet up to the thread's best moment.
const OVERLOAD_DELAY_BUDGET: f64 = 1.0;
const OVERLOAD_UTILIZATION: f64 = 0.9;
/// Below this, viewers have left, and the thread reopens without waiting for the peak to expire.
const REOPENING_UTILIZATION: f64 = 0.6;
const SUSTAINED_OVERLOAD: Duration = Duration::from_secs(1);
/// During an overload, the delay budget allows at most this multiple of the mean viewer count over
/// [`LOAD_WINDOW`], so that the cost of new viewers is measured before more are admitted.
const MAX_OVERLOAD_GROWTH: f64 = 1.05;
/// Nobody is admitted while [`Load::standing_delay`] exceeds this many media intervals. The next key
/// frame adds up to 2.
const STANDING_DELAY_BUDGET: f64 = 0.8;
/// A longer handshake queue is a backlog.
const BACKLOG_HANDSHAKE_COUNT: usize = 100;
/// A backlog of this length, about a second of joins, is a surge once it is [`SURGE_BACKLOG_AGE`]
/// old. The burst after a provider's failure has shrunk by then.
const SURGE_HANDSHAKE_COUNT: usize = 800;
/// Where handshakes are slower, a backlog of this much work is enough.
const SURGE_HANDSHAKE_WORK: Duration = Duration::from_millis(80);
const SURGE_BACKLOG_AGE: Duration = Duration::from_millis(500);
/// A surge ends after this long without a backlog: refusing clears it while clients keep arriving.
const SURGE_HOLD_TIME: Duration = Duration::from_millis(700);
/// A surge's backlog is also at least this fraction of the predicted capacity: at low bitrates,
/// joins are faster and many more viewers fit.
const SURGE_CAPACITY_FRACTION: f64 = 0.075;
/// With so few viewers a delay has another cause, such as a stall of the host.
const MIN_VIEWER_LIMIT: u32 = 100;

/// The admission state of one thread.
pub struct Admission {
    period: u32,
    period_started_at: Instant,
    /// The period of each viewer's last request, by the sequence number of its admission.
    viewers: BTreeMap<u64, u32>,
    /// The same for viewers that were shed and have not sent a request since.
    shed_viewers: BTreeMap<u64, u32>,
    admission_count: u64,
    /// Changes whenever every ticket must be looked up again.
    generation: u32,
    viewer_limit: u32,
    backlog: Option<HandshakeBacklog>,
    /// Whether a viewer was refused since the last sample.
    has_refused: bool,
    /// The times of the first and the last refusal of the current overload.
    overload: Option<Range<Instant>>,
    /// The shortest duration of the media that was requested since the last sample.
    media_interval: Duration,
    /// The samples of the last [`LOAD_WINDOW`].
    samples: VecDeque<Sample>,
}

/// The admission state of one connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket {
    /// 0 until the connection is admitted.
    sequence_number: u64,
    /// [`Admission::generation`] at the last request.
    generation: u32,
}

struct HandshakeBacklog {
    started_at: Instant,
    seen_at: Instant,
    /// Nobody is admitted until the backlog ends. A refusal costs a quarter of a join and nothing
    /// afterwards, so this is the fastest way to answer every client.
    is_surge: bool,
}

struct Sample {
    taken_at: Instant,
    viewer_count: u32,
    utilization: f64,
    queue_delay: Duration,
    media_interval: Duration,
    was_full: bool,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            period: 0,
            period_started_at: now,
            viewers: BTreeMap::new(),
            shed_viewers: BTreeMap::new(),
            admission_count: 0,
            generation: 1,
            viewer_limit: u32::MAX,
            backlog: None,
            has_refused: false,
            overload: None,
            media_interval: Duration::MAX,
            samples: VecDeque::new(),
        }
    }

    pub fn viewer_count(&self) -> u32 {
        self.viewers.len() as u32
    }

    /// Whether the thread was at its limit within the last second.
    pub fn was_full_recently(&self) -> bool {
        self.samples.iter().any(|sample| sample.was_full)
    }

    /// Whether clients arrive faster than the thread could admit them.
    pub fn is_in_surge(&self) -> bool {
        self.backlog
            .as_ref()
            .is_some_and(|backlog| backlog.is_surge)
    }

    /// Whether the connection with `ticket` may request a playlist or media. A full thread takes a new
    /// connection only if `is_viewer_admitted`, which means through another connection.
    #[inline]
    pub fn admit_request(
        &mut self,
        ticket: &mut Ticket,
        is_viewer_admitted: impl FnOnce() -> bool,
    ) -> bool {
        ticket.generation == self.generation || self.renew_ticket(ticket, is_viewer_admitted)
    }

    /// Treats the newest `fraction` of the viewers as new again, so that a full thread refuses them.
    /// `random_fraction`, from 0 to 1, rounds their number.
    pub fn shed_viewers(&mut self, fraction: f64, random_fraction: f64) {
        let shed_count = (fraction * self.viewers.len() as f64 + random_fraction) as usize;
        let newest = std::iter::from_fn(|| self.viewers.pop_last());
        self.shed_viewers.extend(newest.take(shed_count));
        self.generation += 1;
    }

    /// Records a request from a player that needs new media once per `interval`.
    #[inline]
    pub fn record_media_interval(&mut self, interval: Duration) {
        self.media_interval = self.media_interval.min(interval);
    }

    /// Returns the shortest interval that was recorded within [`LOAD_WINDOW`].
    pub fn get_media_interval(&self) -> Duration {
        let intervals = self.samples.iter().map(|sample| sample.media_interval);
        intervals.fold(Duration::MAX, Duration::min)
    }

    pub fn release_ticket(&mut self, ticket: Ticket) {
        self.viewers.remove(&ticket.sequence_number);
        self.shed_viewers.remove(&ticket.sequence_number);
    }

    /// Recomputes the limit. A `load` that covers time before `running_since` is ignored.
    pub fn handle_load(&mut self, load: Load, running_since: Instant, now: Instant) {
        if now >= self.period_started_at + ACTIVITY_PERIOD {
            self.viewers.retain(|_, period| *period == self.period);
            self.period += 1;
            self.generation += 1;
            self.period_started_at = now;
        }
        if std::mem::take(&mut self.has_refused) {
            self.overload.get_or_insert(now..now).end = now;
        }
        self.overload
            .take_if(|overload| now > overload.end + LOAD_WINDOW);
        let load = if now > running_since + LOAD_WINDOW {
            load
        } else {
            Load::default()
        };
        self.samples
            .retain(|sample| now < sample.taken_at + LOAD_WINDOW);
        let media_interval = std::mem::replace(&mut self.media_interval, Duration::MAX);
        self.samples.push_back(Sample {
            taken_at: now,
            viewer_count: self.viewer_count(),
            utilization: load.utilization,
            queue_delay: load.queue_delay,
            media_interval,
            was_full: self.is_full(),
        });
        // Refused viewers keep their connections, and would all enter within one retry interval.
        let is_limited = load.utilization > BUSY_UTILIZATION || self.overload.is_some();
        let is_late = load
            .standing_delay
            .div_duration_f64(self.get_media_interval())
            > STANDING_DELAY_BUDGET;
        self.viewer_limit = if self.detect_surge(load, now) || is_late || load.are_joins_starved {
            MIN_VIEWER_LIMIT
        } else if is_limited {
            self.predict_capacity(load)
        } else {
            u32::MAX
        };
        tracing::trace!(viewer_count = self.viewer_count(), self.viewer_limit, load.utilization, ?load.queue_delay, ?load.standing_delay, ?load.handshake_cost, load.queued_handshake_count);
    }

    /// Lowers the limit to `viewer_limit` until the next [`Self::handle_load`].
    pub fn restrict_limit(&mut self, viewer_limit: u32) {
        self.viewer_limit = self.viewer_limit.min(viewer_limit);
    }

    fn renew_ticket(
        &mut self,
        ticket: &mut Ticket,
        is_viewer_admitted: impl FnOnce() -> bool,
    ) -> bool {
        let was_shed = self.shed_viewers.remove(&ticket.sequence_number).is_some();
        if was_shed {
            *ticket = Ticket::default();
        }
        if ticket.sequence_number == 0 {
            if self.is_full() && (was_shed || !is_viewer_admitted()) {
                self.has_refused = true;
                return false;
            }
            self.admission_count += 1;
            ticket.sequence_number = self.admission_count;
        }
        ticket.generation = self.generation;
        self.viewers.insert(ticket.sequence_number, self.period);
        true
    }

    fn is_full(&self) -> bool {
        self.viewer_count() >= self.viewer_limit
    }

    fn detect_surge(&mut self, load: Load, now: Instant) -> bool {
        if load.queued_handshake_count <= BACKLOG_HANDSHAKE_COUNT {
            self.backlog
                .take_if(|backlog| !backlog.is_surge || now > backlog.seen_at + SURGE_HOLD_TIME);
            return self.is_in_surge();
        }
        let scaled_count = SURGE_CAPACITY_FRACTION * f64::from(self.predict_capacity(load));
        let work_count = SURGE_HANDSHAKE_WORK.div_duration_f64(load.handshake_cost) as usize;
        let surge_count = SURGE_HANDSHAKE_COUNT
            .min(work_count)
            .max(scaled_count as usize);
        let backlog = self.backlog.get_or_insert(HandshakeBacklog {
            started_at: now,
            seen_at: now,
            is_surge: false,
        });
        backlog.seen_at = now;
        backlog.is_surge |= load.queued_handshake_count >= surge_count
            && now >= backlog.started_at + SURGE_BACKLOG_AGE;
        backlog.is_surge
    }

    /// Each sample's delay is itself a maximum over one window, so together they include a key frame.
    fn predict_capacity(&self, load: Load) -> u32 {
        let samples = || self.samples.iter();
        let mean_viewer_count = samples()
            .map(|sample| f64::from(sample.viewer_count))
            .sum::<f64>()
            / self.samples.len() as f64;
        let delay = samples()
            .map(|sample| sample.queue_delay)
            .fold(Duration::from_micros(1), Duration::max);
        let interval = self.get_media_interval();
        let is_sustained = self
            .overload
            .as_ref()
            .is_some_and(|overload| overload.end > overload.start + SUSTAINED_OVERLOAD);
        let headroom = interval.div_duration_f64(delay);
        let max_growth = match self.overload {
            Some(_) => MAX_OVERLOAD_GROWTH,
            None => f64::INFINITY,
        };
        let peak_utilization = samples()
            .map(|sample| sample.utilization)
            .fold(0.0, f64::max);
        // The oldest sample covers the window before the current one.
        let mean_utilization = samples()
            .next()
            .map_or(0.0, |oldest| oldest.utilization)
            .midpoint(load.utilization);
        let growth = if is_sustained {
            (OVERLOAD_DELAY_BUDGET * headroom)
                .min(max_growth)
                .min(OVERLOAD_UTILIZATION / mean_utilization)
                .max(BUSY_UTILIZATION / peak_utilization)
                .max(REOPENING_UTILIZATION / load.utilization)
        } else {
            let gradual_growth = GRADUAL_GROWTH
                .min(GRADUAL_DELAY_BUDGET * headroom)
                .min(GRADUAL_UTILIZATION / mean_utilization);
            (DELAY_BUDGET * headroom)
                .min(max_growth)
                .max(gradual_growth)
                .max(BUSY_UTILIZATION / load.utilization)
                .max(PEAK_UTILIZATION / peak_utilization)
        };
        ((mean_viewer_count * growth) as u32).max(MIN_VIEWER_LIMIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PART_TARGET: Duration = Duration::from_millis(334);
    /// With this cost, 2,672 viewers fit into the delay budget.
    const DELAY_PER_VIEWER: Duration = Duration::from_micros(200);

    struct Thread {
        admission: Admission,
        tickets: Vec<Ticket>,
        queued_handshake_count: usize,
        media_interval: Duration,
        started_at: Instant,
        now: Instant,
    }

    impl Thread {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                admission: Admission::new(now),
                tickets: Vec::new(),
                queued_handshake_count: 0,
                media_interval: PART_TARGET,
                started_at: now,
                now,
            }
        }

        /// Simulates `seconds` in which `arrival_rate` viewers arrive each second and every viewer
        /// keeps requesting. Returns the number of refusals.
        fn simulate(
            &mut self,
            seconds: u32,
            arrival_rate: usize,
            delay_per_viewer: Duration,
        ) -> usize {
            let mut refusal_count = 0;
            for _ in 0..20 * seconds {
                self.tickets
                    .extend((0..arrival_rate / 20).map(|_| Ticket::default()));
                for ticket in &mut self.tickets {
                    refusal_count += usize::from(!self.admission.admit_request(ticket, || false));
                }
                self.admission.record_media_interval(self.media_interval);
                self.now += Duration::from_millis(50);
                let queue_delay = delay_per_viewer * self.admission.viewer_count();
                let utilization = queue_delay.div_duration_f64(PART_TARGET).min(1.0);
                self.admission.handle_load(
                    Load {
                        utilization,
                        queue_delay,
                        queued_handshake_count: self.queued_handshake_count,
                        ..Load::default()
                    },
                    self.started_at,
                    self.now,
                );
            }
            refusal_count
        }
    }

    #[test]
    fn audience_within_capacity_is_never_refused() {
        let mut thread = Thread::new();
        assert_eq!(
            thread.simulate(10, 100, DELAY_PER_VIEWER) + thread.simulate(1, 800, DELAY_PER_VIEWER),
            0
        );
        assert!(!thread.admission.was_full_recently());
    }

    #[test]
    fn full_thread_takes_a_further_connection_of_an_admitted_viewer_until_it_is_shed() {
        let mut admission = Admission::new(Instant::now());
        admission.restrict_limit(0);
        let mut ticket = Ticket::default();
        assert!(!admission.admit_request(&mut ticket, || false));
        assert!(admission.admit_request(&mut ticket, || true));
        admission.shed_viewers(1.0, 0.0);
        assert!(!admission.admit_request(&mut ticket, || true));
    }

    #[test]
    fn thread_that_falls_behind_admits_nobody_although_each_wait_is_short() {
        for (standing_delay_ms, is_full) in [(200, false), (300, true)] {
            let mut thread = Thread::new();
            thread.simulate(5, 200, DELAY_PER_VIEWER);
            let load = Load {
                utilization: 1.0,
                queue_delay: Duration::from_millis(400),
                standing_delay: Duration::from_millis(standing_delay_ms),
                ..Load::default()
            };
            thread
                .admission
                .handle_load(load, thread.started_at, thread.now);
            assert_eq!(thread.admission.is_full(), is_full);
        }
    }

    #[test]
    fn surge_stops_at_capacity_and_a_fast_period_does_not_raise_it() {
        let mut thread = Thread::new();
        thread.simulate(20, 400, DELAY_PER_VIEWER);
        let admitted_count = thread.admission.viewer_count();
        assert!(
            (2400..=2672).contains(&admitted_count),
            "{admitted_count} viewers were admitted"
        );
        thread.simulate(5, 0, DELAY_PER_VIEWER.mul_f64(0.7));
        assert_eq!(thread.admission.viewer_count(), admitted_count);
        assert!(thread.admission.was_full_recently());

        thread
            .tickets
            .drain(..2000)
            .for_each(|ticket| thread.admission.release_ticket(ticket));
        thread.simulate(5, 0, DELAY_PER_VIEWER);
        assert!(
            thread.admission.viewer_count() <= admitted_count,
            "the refused viewers entered all at once"
        );

        thread
            .tickets
            .drain(500..)
            .for_each(|ticket| thread.admission.release_ticket(ticket));
        assert_eq!(thread.simulate(2, 100, DELAY_PER_VIEWER), 0);
    }

    #[test]
    fn lasting_handshake_backlog_suspends_admission_until_it_ends() {
        let mut thread = Thread::new();
        thread.simulate(2, 200, DELAY_PER_VIEWER);
        thread.queued_handshake_count = SURGE_HANDSHAKE_COUNT - 1;
        assert_eq!(thread.simulate(1, 100, DELAY_PER_VIEWER), 0);

        thread.queued_handshake_count = SURGE_HANDSHAKE_COUNT;
        thread.simulate(1, 0, DELAY_PER_VIEWER);
        thread.queued_handshake_count = BACKLOG_HANDSHAKE_COUNT + 1;
        thread.simulate(2, 100, DELAY_PER_VIEWER);
        assert_eq!(thread.admission.viewer_count(), 500);

        thread.queued_handshake_count = 0;
        thread.simulate(2, 0, DELAY_PER_VIEWER);
        assert_eq!(thread.admission.viewer_count(), 700);
    }

    #[test]
    fn one_idle_second_of_a_lasting_overload_admits_nobody() {
        let mut thread = Thread::new();
        thread.simulate(20, 400, DELAY_PER_VIEWER);
        let load = Load {
            utilization: 0.7,
            ..Load::default()
        };
        thread
            .admission
            .handle_load(load, thread.started_at, thread.now);
        assert!(thread.admission.is_full());
    }

    #[test]
    fn backlog_far_below_capacity_is_not_a_surge() {
        let mut thread = Thread::new();
        thread.simulate(3, 200, DELAY_PER_VIEWER / 10);
        thread.queued_handshake_count = 2 * SURGE_HANDSHAKE_COUNT;
        assert_eq!(thread.simulate(2, 200, DELAY_PER_VIEWER / 10), 0);
    }

    #[test]
    fn slow_key_frame_does_not_close_a_thread_with_idle_time() {
        let mut thread = Thread::new();
        thread.simulate(5, 280, DELAY_PER_VIEWER);
        thread.simulate(2, 0, DELAY_PER_VIEWER);
        let load = Load {
            utilization: 0.85,
            queue_delay: 2 * PART_TARGET,
            ..Load::default()
        };
        let admission = &mut thread.admission;
        admission.handle_load(load, thread.started_at, thread.now);
        assert!(admission.admit_request(&mut Ticket::default(), || false));
    }

    #[test]
    fn audience_grows_gradually_until_the_thread_saturates_or_is_late() {
        for (utilization, delay_ms, expected_count) in
            [(0.96, 700, 20), (0.99, 700, 0), (0.96, 850, 0)]
        {
            let mut thread = Thread::new();
            thread.simulate(5, 200, DELAY_PER_VIEWER);
            let load = Load {
                utilization,
                queue_delay: Duration::from_millis(delay_ms),
                ..Load::default()
            };
            let admission = &mut thread.admission;
            admission.record_media_interval(PART_TARGET);
            admission.handle_load(load, thread.started_at, thread.now + LOAD_WINDOW);
            let admitted_count = (0..100)
                .filter(|_| admission.admit_request(&mut Ticket::default(), || false))
                .count();
            assert_eq!(admitted_count, expected_count);
        }
    }

    #[test]
    fn short_burst_of_handshakes_is_not_a_surge() {
        let now = Instant::now();
        let mut admission = Admission::new(now);
        for (elapsed_ms, queued_handshake_count) in [(0, 1500), (400, 900), (600, 600)] {
            let load = Load {
                queued_handshake_count,
                ..Load::default()
            };
            assert!(!admission.detect_surge(load, now + Duration::from_millis(elapsed_ms)));
        }
    }

    #[test]
    fn waiting_viewers_enter_gradually_when_the_prediction_jumps() {
        let mut thread = Thread::new();
        thread.simulate(20, 400, DELAY_PER_VIEWER);
        let admitted_count = thread.admission.viewer_count();
        thread.media_interval = 6 * PART_TARGET;
        thread.simulate(2, 0, DELAY_PER_VIEWER);
        assert!(thread.admission.viewer_count() < admitted_count * 3 / 2);
    }

    #[test]
    fn shedding_refuses_the_newest_viewers_until_there_is_room() {
        let mut thread = Thread::new();
        thread.simulate(1, 100, DELAY_PER_VIEWER);
        thread.admission.shed_viewers(0.3, 0.5);
        thread.admission.restrict_limit(0);
        for (index, ticket) in thread.tickets.iter_mut().enumerate() {
            assert_eq!(thread.admission.admit_request(ticket, || false), index < 70);
        }
        thread.simulate(1, 0, DELAY_PER_VIEWER);
        assert_eq!(thread.admission.viewer_count(), 100);
    }

    #[test]
    fn idle_connections_are_not_viewers() {
        let mut thread = Thread::new();
        thread.simulate(1, 100, DELAY_PER_VIEWER);
        let idle_tickets = thread.tickets.split_off(40);
        thread.simulate(7, 0, DELAY_PER_VIEWER);
        assert_eq!(thread.admission.viewer_count(), 40);
        idle_tickets
            .into_iter()
            .for_each(|ticket| thread.admission.release_ticket(ticket));
        assert_eq!(thread.admission.viewer_count(), 40);
    }
}
