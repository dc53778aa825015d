//! Decides whether one worker thread takes another viewer. It performs no I/O and reads no clock.
//!
//! The limit follows the CPU time of established viewers, and the delay with which the thread serves
//! a key frame to all of them. See `journal/edge-admission.md`.

mod capacity;
mod intervals;
mod shedding;
mod surge;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::{Duration, Instant},
};

use livetier_http::{JOIN_DURATION, Load};

use self::{
    capacity::CapacityModel,
    intervals::MediaIntervals,
    shedding::SheddingPolicy,
    surge::{Demand, SurgeDetector},
};

/// A connection counts as a viewer for one to two of these periods after its last request.
const ACTIVITY_PERIOD: Duration = Duration::from_secs(3);
/// The time over which the server measures [`Load`].
const LOAD_WINDOW: Duration = Duration::from_secs(1);
/// Established viewers may take this much of the thread. The rest is for a processor that slows
/// down, since all viewers of a saturated thread stall together.
const MAX_UTILIZATION: f64 = 0.9;
/// An audience that needs less is admitted whatever the delay, which then comes from its joins. So a
/// thread absorbs a provider's failure without a refusal.
const BUSY_UTILIZATION: f64 = 0.8;
/// The tolerated queue delay, in media intervals. The last players of a scan stall at 3.
const DELAY_BUDGET: f64 = 2.4;
/// The lower budget of a thread that has been refusing for [`SUSTAINED_OVERLOAD`]. Waiting viewers
/// take any capacity at once, so the full budget would ratchet up to the thread's best moment.
const OVERLOAD_DELAY_BUDGET: f64 = 1.0;
/// Below this, viewers have left, and the thread reopens without waiting for the peak to expire.
const REOPENING_UTILIZATION: f64 = 0.6;
/// Viewers are admitted up to this share even if retries fill the rest. Otherwise enough refused
/// clients would keep a thread closed by themselves.
const RESERVED_UTILIZATION: f64 = 0.6;
const SUSTAINED_OVERLOAD: Duration = Duration::from_secs(1);
/// During an overload, the delay budget allows at most this multiple of the mean viewer count over
/// [`LOAD_WINDOW`], so that the cost of new viewers is measured before more are admitted.
const MAX_OVERLOAD_GROWTH: f64 = 1.05;
/// A thread is late while [`Load::standing_delay`] exceeds this many media intervals. The next key
/// frame adds up to 2.
const STANDING_DELAY_BUDGET: f64 = 0.8;
/// A late thread admits only up to [`BUSY_UTILIZATION`]. After this long, the cause is no burst of
/// joins, and it admits nobody.
const MAX_LATE_DURATION: Duration = Duration::from_secs(1);
/// The demand is extrapolated from its growth over the first of these times, for the second.
const DEMAND_WINDOW: Duration = Duration::from_millis(200);
const DEMAND_HORIZON: Duration = Duration::from_millis(1500);
/// With so few viewers a delay has another cause, such as a stall of the host.
const MIN_VIEWER_LIMIT: u32 = 100;
/// One viewer can start this many sessions on a connection, by reloading its page or changing streams.
const MAX_VIEWER_SESSIONS: u32 = 16;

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
    capacity: CapacityModel,
    surge: SurgeDetector,
    shedding: SheddingPolicy,
    late_since: Option<Instant>,
    session_count: u64,
    seek_count: usize,
    /// Whether a viewer was refused since the last sample.
    has_refused: bool,
    /// The times of the first and the last refusal of the current overload.
    overload: Option<Range<Instant>>,
    /// Of the requests since the last sample.
    media_intervals: MediaIntervals,
    /// Of the requests within [`LOAD_WINDOW`].
    recent_intervals: MediaIntervals,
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
    session_count: u32,
}

struct Sample {
    taken_at: Instant,
    viewer_count: u32,
    /// The viewers that have neither joined nor sought within [`JOIN_DURATION`].
    established_count: usize,
    admission_count: u64,
    session_count: u64,
    seek_count: usize,
    queued_handshake_count: usize,
    utilization: f64,
    queue_delay: Duration,
    standing_delay: Duration,
    media_intervals: MediaIntervals,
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
            capacity: CapacityModel::default(),
            surge: SurgeDetector::default(),
            shedding: SheddingPolicy::default(),
            late_since: None,
            session_count: 0,
            seek_count: 0,
            has_refused: false,
            overload: None,
            media_intervals: MediaIntervals::default(),
            recent_intervals: MediaIntervals::default(),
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
        self.surge.is_active()
    }

    /// Whether the connection with `ticket` is admitted and has not become idle since.
    #[inline]
    pub fn is_viewer(&self, ticket: Ticket) -> bool {
        ticket.generation == self.generation || self.viewers.contains_key(&ticket.sequence_number)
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

    /// Whether a further player may start on the connection with `ticket`, which may be a proxy's.
    pub fn admit_session(&self, ticket: &mut Ticket) -> bool {
        ticket.session_count = ticket
            .session_count
            .saturating_add(self.is_viewer(*ticket).into());
        ticket.session_count <= MAX_VIEWER_SESSIONS || !self.is_full()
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
        self.media_intervals.record_request(interval);
    }

    /// Returns the mean of the intervals that were recorded within [`LOAD_WINDOW`].
    pub fn get_media_interval(&self) -> Duration {
        self.recent_intervals.get_mean()
    }

    /// Records that a client starts to play, as opposed to one that comes from another edge.
    pub fn record_new_session(&mut self) {
        self.session_count += 1;
    }

    /// Records that a viewer's cost is left out of the established utilization for [`JOIN_DURATION`].
    pub fn record_seek(&mut self) {
        self.seek_count += 1;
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
        let load = (now > running_since + LOAD_WINDOW).then_some(load);
        self.record_sample(load, now);
        let (is_measured, load) = (load.is_some(), load.unwrap_or_default());
        self.shed_if_overloaded(load, now);
        let capacity = self.capacity.predict_viewer_count(MAX_UTILIZATION);
        self.surge
            .handle_load(load, self.predict_demand(now), capacity, now);
        let is_late = load
            .standing_delay
            .div_duration_f64(self.get_media_interval())
            > STANDING_DELAY_BUDGET;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        let is_surge = self.surge.is_active();
        let limit = if is_surge
            || self
                .late_since
                .is_some_and(|since| now >= since + MAX_LATE_DURATION)
        {
            0.0
        } else if is_measured {
            self.compute_limit(load, capacity)
        } else {
            capacity
        };
        self.viewer_limit = (limit as u32).max(MIN_VIEWER_LIMIT);
        tracing::trace!(viewer_count = self.viewer_count(), self.viewer_limit, capacity, is_surge, load.utilization, load.established_utilization, ?load.queue_delay, ?load.standing_delay, load.queued_handshake_count);
    }

    /// Lowers the limit to `viewer_limit` until the next [`Self::handle_load`].
    pub fn restrict_limit(&mut self, viewer_limit: u32) {
        self.viewer_limit = self.viewer_limit.min(viewer_limit);
    }

    fn shed_if_overloaded(&mut self, load: Load, now: Instant) {
        let earlier = self.find_sample(now, LOAD_WINDOW);
        let earlier_delay = earlier.map_or(Duration::ZERO, |sample| sample.standing_delay);
        let interval = self.get_media_interval();
        if let Some(fraction) = self
            .shedding
            .handle_load(load, earlier_delay, interval, now)
            && self.viewer_count() > MIN_VIEWER_LIMIT
        {
            tracing::warn!(viewer_count = self.viewer_count(), fraction, ?load.live_delay, ?load.standing_delay, "a worker thread is overloaded; shedding its newest viewers");
            self.shed_viewers(fraction, 0.0);
            self.capacity.record_saturation(self.viewer_count().into());
        }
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
        if ticket.sequence_number == 0 && self.is_full() && (was_shed || !is_viewer_admitted()) {
            self.has_refused = true;
            return false;
        }
        if !self.is_viewer(*ticket) {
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

    /// `load` is absent just after a pause.
    fn record_sample(&mut self, load: Option<Load>, now: Instant) {
        let elapsed = self.samples.back().map(|sample| now - sample.taken_at);
        let earlier = self.find_sample(now, JOIN_DURATION);
        let first_joining = earlier.map_or(0, |sample| sample.admission_count) + 1;
        let seeking_count = self.seek_count - earlier.map_or(0, |sample| sample.seek_count);
        let unsteady_count = self.viewers.range(first_joining..).count() + seeking_count;
        let established_count = self.viewers.len().saturating_sub(unsteady_count);
        self.samples
            .retain(|sample| now < sample.taken_at + LOAD_WINDOW);
        let Load {
            utilization,
            established_utilization,
            queue_delay,
            standing_delay,
            queued_handshake_count,
            ..
        } = load.unwrap_or_default();
        self.samples.push_back(Sample {
            taken_at: now,
            viewer_count: self.viewer_count(),
            established_count,
            admission_count: self.admission_count,
            session_count: self.session_count,
            seek_count: self.seek_count,
            queued_handshake_count,
            utilization,
            queue_delay,
            standing_delay,
            was_full: self.is_full(),
            media_intervals: std::mem::take(&mut self.media_intervals),
        });
        self.recent_intervals = self
            .samples
            .iter()
            .map(|sample| sample.media_intervals)
            .sum();
        if let Some((elapsed, _)) = elapsed.zip(load) {
            let established_count = self.compute_mean(|sample| sample.established_count as f64);
            self.capacity
                .record_sample(established_count, established_utilization, elapsed);
        }
    }

    /// Returns the newest sample that is `age` old, or else the oldest.
    fn find_sample(&self, now: Instant, age: Duration) -> Option<&Sample> {
        let mut samples = self.samples.iter();
        samples
            .rfind(|sample| now >= sample.taken_at + age)
            .or(self.samples.front())
    }

    fn predict_demand(&self, now: Instant) -> Demand {
        let Some((earlier, present)) = self
            .find_sample(now, DEMAND_WINDOW)
            .zip(self.samples.back())
        else {
            return Demand::default();
        };
        let count_clients =
            |sample: &Sample| f64::from(sample.viewer_count) + sample.queued_handshake_count as f64;
        let increase = (count_clients(present) - count_clients(earlier)).max(0.0);
        Demand {
            client_count: count_clients(present),
            growth: increase * DEMAND_HORIZON.div_duration_f64(DEMAND_WINDOW),
            is_from_new_sessions: 2 * (present.session_count - earlier.session_count)
                > present.admission_count - earlier.admission_count,
        }
    }

    fn compute_mean(&self, select: impl Fn(&Sample) -> f64) -> f64 {
        self.samples.iter().map(select).sum::<f64>() / self.samples.len() as f64
    }

    /// Each sample is itself a maximum or a mean over one window, so together they include a key frame.
    fn compute_limit(&self, load: Load, capacity: f64) -> f64 {
        let samples = || self.samples.iter();
        let viewer_count = self.compute_mean(|sample| f64::from(sample.viewer_count));
        let peak_utilization = samples()
            .map(|sample| sample.utilization)
            .fold(0.0, f64::max);
        let delay = samples()
            .map(|sample| sample.queue_delay)
            .fold(Duration::from_micros(1), Duration::max);
        let headroom = self.recent_intervals.get_shortest().div_duration_f64(delay);
        let delay_limit = match self.late_since {
            Some(_) => 0.0,
            None => viewer_count * DELAY_BUDGET * headroom,
        };
        let guaranteed_limit = self.capacity.predict_viewer_count(BUSY_UTILIZATION);
        let limit = delay_limit.max(guaranteed_limit).min(capacity);
        let has_room_for_all = (load.connection_count as f64) < guaranteed_limit;
        let Some(overload) = self.overload.as_ref().filter(|_| !has_room_for_all) else {
            return if peak_utilization > BUSY_UTILIZATION {
                limit
            } else {
                f64::INFINITY
            };
        };
        // Refused viewers keep their connections, and would all enter within one retry interval.
        let mut growth = MAX_OVERLOAD_GROWTH;
        if overload.end > overload.start + SUSTAINED_OVERLOAD {
            // The oldest sample covers the window before the current one. Both include the retries.
            let oldest_utilization = samples().next().map_or(0.0, |sample| sample.utilization);
            let cpu_growth = f64::max(
                MAX_UTILIZATION / oldest_utilization.midpoint(load.utilization),
                self.capacity.predict_viewer_count(RESERVED_UTILIZATION) / viewer_count,
            );
            growth = growth.min(OVERLOAD_DELAY_BUDGET * headroom).min(cpu_growth);
        }
        let idle_growth = f64::max(
            BUSY_UTILIZATION / peak_utilization,
            REOPENING_UTILIZATION / load.utilization,
        );
        limit.min(viewer_count * growth.max(idle_growth))
    }
}
