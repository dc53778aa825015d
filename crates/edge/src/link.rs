//! Derives the number of viewers that the path to them can carry from how it delivers their media.
//!
//! Each publication is a burst, which a bottleneck delivers at its full rate, so the duty cycle is
//! the bottleneck's utilization. That it is a shared link, and not the CPU or the viewers' own
//! links, shows in a delay that has grown on the same connections. See `journal/edge-link.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use livetier_http::{DELIVERY_WINDOW, DeliveryLoad};

/// The link is full at this duty cycle. The rest is for key frames, joins and retransmissions.
const DUTY_CYCLE_BUDGET: f64 = 0.68;
/// The same while the slowest deliveries stay within [`TAIL_DELAY_BUDGET`], as with evenly sized parts.
const MAX_DUTY_CYCLE: f64 = 0.85;
/// In media intervals.
const TAIL_DELAY_BUDGET: f64 = 0.65;
/// A full link also raises the mean delay by this much, in media intervals.
const DELAY_BUDGET: f64 = 0.12;
/// The delay grows with this power of the traffic.
const DELAY_EXPONENT: f64 = 1.5;
/// A lower load is within the noise of the measurement.
const MIN_PREDICTIVE_LOAD: f64 = 0.25;
/// After the audience has grown faster than this within a window, joins distort the measurement for
/// another window, so they do not lower the limit.
const MAX_PREDICTIVE_GROWTH: f64 = 1.4;
/// The time from a viewer's admission until its media is delivered, on a full link.
const MEASUREMENT_LAG: Duration = Duration::from_millis(800);
/// Beyond both of these viewers stall, and the newest are shed so that the others can play.
const SHEDDING_DUTY_CYCLE: f64 = 0.8;
const SHEDDING_DELAY: f64 = 0.27;
/// The time from there to each shedding. It outlasts the burst after a provider's failure.
const SHEDDING_INTERVAL: Duration = Duration::from_secs(3);
pub const SHED_FRACTION: f64 = 0.25;
/// In a smaller audience, a few slow viewers can have most of the traffic.
const MIN_VIEWER_COUNT: u32 = 32;

/// The state of a whole edge at one time.
#[derive(Clone, Copy, Debug)]
pub struct LinkSample {
    pub taken_at: Instant,
    pub delivery: Option<DeliveryLoad>,
    /// The admitted connections.
    pub connection_count: u32,
    /// The viewers on those connections.
    pub viewer_count: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct LinkState {
    /// The traffic as a fraction of what the link carries without stalls, or 0 if that is unknown.
    pub load: f64,
    pub connection_limit: u32,
    /// Each increment tells the workers to shed [`SHED_FRACTION`] of their viewers.
    pub shedding_count: u32,
}

#[derive(Default)]
pub struct LinkMeter {
    /// The samples of the last [`DELIVERY_WINDOW`].
    samples: VecDeque<LinkSample>,
    connection_limit: Option<u32>,
    fast_growth_at: Option<Instant>,
    saturation: Option<Saturation>,
    shedding_count: u32,
}

/// The conditions for the next shedding.
struct Saturation {
    shedding_at: Instant,
    /// A delay that the last shedding did not lower to this has another cause.
    max_delay: f64,
}

impl LinkMeter {
    pub fn record_sample(&mut self, sample: LinkSample) -> LinkState {
        let now = sample.taken_at;
        let delivery = sample
            .delivery
            .filter(|_| sample.viewer_count >= MIN_VIEWER_COUNT);
        let load = delivery.and_then(compute_load).unwrap_or(0.0);
        self.update_shedding(delivery, now);
        self.samples
            .retain(|sample| now < sample.taken_at + DELIVERY_WINDOW);
        self.samples.push_back(sample);
        self.update_limit(sample, load);
        LinkState {
            load,
            connection_limit: self.connection_limit.unwrap_or(u32::MAX),
            shedding_count: self.shedding_count,
        }
    }

    fn update_limit(&mut self, sample: LinkSample, load: f64) {
        let now = sample.taken_at;
        let growth =
            f64::from(sample.connection_count) / f64::from(self.samples[0].connection_count);
        if growth > MAX_PREDICTIVE_GROWTH {
            self.fast_growth_at = Some(now);
        }
        let is_distorted = self
            .fast_growth_at
            .is_some_and(|time| now < time + DELIVERY_WINDOW);
        let prediction = (load > 0.0).then(|| (self.compute_measured_count(now) / load) as u32);
        self.connection_limit = match self.connection_limit {
            _ if !is_distorted => prediction,
            Some(limit) => prediction.map(|prediction| prediction.max(limit)),
            None => prediction.filter(|_| load >= 1.0),
        };
    }

    /// Returns the mean number of connections whose traffic the delay at `now` reflects.
    fn compute_measured_count(&self, now: Instant) -> f64 {
        let counts = self
            .samples
            .iter()
            .filter(|sample| sample.taken_at + MEASUREMENT_LAG <= now)
            .map(|sample| f64::from(sample.connection_count));
        counts.clone().sum::<f64>() / counts.count() as f64
    }

    fn update_shedding(&mut self, delivery: Option<DeliveryLoad>, now: Instant) {
        let Some(delivery) = delivery.filter(|delivery| {
            delivery.duty_cycle >= SHEDDING_DUTY_CYCLE && delivery.shared_delay >= SHEDDING_DELAY
        }) else {
            self.saturation = None;
            return;
        };
        let saturation = self.saturation.get_or_insert(Saturation {
            shedding_at: now + SHEDDING_INTERVAL,
            max_delay: f64::INFINITY,
        });
        if now >= saturation.shedding_at && delivery.shared_delay <= saturation.max_delay {
            tracing::warn!(
                ?delivery,
                "the link to the viewers is saturated; shedding the newest"
            );
            saturation.shedding_at = now + SHEDDING_INTERVAL;
            saturation.max_delay = (1.0 - SHED_FRACTION / 2.0) * delivery.shared_delay;
            self.shedding_count += 1;
        }
    }
}

fn compute_load(delivery: DeliveryLoad) -> Option<f64> {
    let to_load = |relative_delay: f64| relative_delay.powf(DELAY_EXPONENT.recip());
    let duty_cycle = delivery.duty_cycle;
    let load = to_load(delivery.tail_delay / TAIL_DELAY_BUDGET)
        .clamp(duty_cycle / MAX_DUTY_CYCLE, duty_cycle / DUTY_CYCLE_BUDGET)
        .min(to_load(delivery.shared_delay / DELAY_BUDGET));
    (load >= MIN_PREDICTIVE_LOAD).then_some(load)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An edge whose delay is the mean over a window, as the server reports it.
    struct Simulation {
        meter: LinkMeter,
        now: Instant,
        delays: VecDeque<f64>,
        viewer_count: u32,
        shedding_count: u32,
        unrelated_delay: f64,
        duty_cycle: f64,
        tail_delay: f64,
        /// The viewer count at which the shared delay equals the budget.
        capacity: f64,
    }

    impl Simulation {
        fn new(capacity: f64) -> Self {
            Self {
                meter: LinkMeter::default(),
                now: Instant::now(),
                delays: vec![0.0; 40].into(),
                viewer_count: 0,
                shedding_count: 0,
                unrelated_delay: 0.0,
                duty_cycle: 1.0,
                tail_delay: 3.0,
                capacity,
            }
        }

        /// Returns the viewer count after `seconds` with `arrival_rate` arrivals per second.
        fn offer_viewers(&mut self, seconds: u32, arrival_rate: u32) -> u32 {
            for _ in 0..20 * seconds {
                self.now += Duration::from_millis(50);
                let load = f64::from(self.viewer_count) / self.capacity;
                self.delays.pop_front();
                self.delays
                    .push_back(self.unrelated_delay + DELAY_BUDGET * load.powf(DELAY_EXPONENT));
                let state = self.meter.record_sample(LinkSample {
                    taken_at: self.now,
                    delivery: Some(DeliveryLoad {
                        shared_delay: self.delays.iter().sum::<f64>() / 40.0,
                        tail_delay: self.tail_delay,
                        duty_cycle: self.duty_cycle,
                    }),
                    connection_count: self.viewer_count,
                    viewer_count: self.viewer_count,
                });
                if std::mem::replace(&mut self.shedding_count, state.shedding_count)
                    != state.shedding_count
                {
                    self.viewer_count -= (SHED_FRACTION * f64::from(self.viewer_count)) as u32;
                }
                let vacancy_count = state.connection_limit.saturating_sub(self.viewer_count);
                self.viewer_count += vacancy_count.min(arrival_rate / 20);
            }
            self.viewer_count
        }
    }

    #[test]
    fn surge_stops_near_the_capacity_without_shedding() {
        let mut edge = Simulation::new(1000.0);
        assert_eq!(edge.offer_viewers(5, 100), 500);
        edge.offer_viewers(5, 0);
        let viewer_count = edge.offer_viewers(20, 10_000);
        assert!(
            (900..1150).contains(&viewer_count),
            "{viewer_count} viewers"
        );
        assert_eq!(edge.shedding_count, 0);
    }

    #[test]
    fn ramp_below_the_capacity_is_never_refused() {
        assert_eq!(Simulation::new(1000.0).offer_viewers(2, 400), 800);
    }

    #[test]
    fn link_that_is_idle_between_bursts_is_not_full() {
        let mut edge = Simulation::new(100.0);
        edge.duty_cycle = 0.1;
        assert_eq!(edge.offer_viewers(10, 100), 1000);
    }

    #[test]
    fn even_traffic_may_use_more_of_the_link() {
        let mut edge = Simulation::new(100.0);
        (edge.duty_cycle, edge.tail_delay) = (0.4, 0.2);
        edge.offer_viewers(5, 100);
        edge.offer_viewers(5, 0);
        assert_eq!(edge.offer_viewers(1, 500), 1000);
    }

    #[test]
    fn burst_after_a_failover_does_not_close_the_edge() {
        let mut edge = Simulation::new(100.0);
        edge.duty_cycle = 0.25;
        edge.offer_viewers(5, 100);
        edge.offer_viewers(5, 0);
        edge.offer_viewers(1, 500);
        edge.duty_cycle = 0.75;
        assert_eq!(edge.offer_viewers(2, 20), 1040);
    }

    #[test]
    fn shedding_stops_if_it_does_not_lower_the_delay() {
        let mut edge = Simulation::new(f64::INFINITY);
        edge.offer_viewers(10, 100);
        edge.unrelated_delay = 1.0;
        assert_eq!(edge.offer_viewers(30, 0), 750);
    }

    #[test]
    fn lost_capacity_sheds_viewers_and_its_return_admits_them() {
        let mut edge = Simulation::new(2000.0);
        edge.offer_viewers(10, 100);
        edge.capacity = 400.0;
        let viewer_count = edge.offer_viewers(15, 100);
        assert!((300..690).contains(&viewer_count), "{viewer_count} viewers");
        edge.capacity = 2000.0;
        assert!(edge.offer_viewers(6, 1000) > 1000);
    }
}
