//! Separates the delay that a thread's connections share from that of their own links.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

/// Long enough to include a key frame.
pub const DELIVERY_WINDOW: Duration = Duration::from_secs(2);
/// Fewer deliveries have no result.
const MIN_DELIVERY_COUNT: f64 = 20.0;
/// A connection counts at most this many times as much as the median one.
const MAX_CONNECTION_WEIGHT: f64 = 3.0;
/// A player has stalled by then, in media intervals.
const MAX_DELAY: f64 = 3.0;
/// Longer delays count as this quantile, because a minority of slow clients is normal. It rises by
/// the fraction of retransmitted bytes: a shared queue that overflows delays few clients, but long.
const CAP_QUANTILE: f64 = 0.8;
/// A delay counts as shared if this much of it is growth. The rest may predate the connections.
const MIN_GROWTH_FRACTION: f64 = 0.5;
/// A connection with a longer baseline overloads its own link, so its delay grows by itself.
const MAX_BASELINE_DELAY: f64 = 0.6;
/// Growth within this many standard errors is noise.
const NOISE_STANDARD_ERRORS: f64 = 3.0;
/// The resolution of the delivery rate: well below the length of a burst on a loaded link.
const RATE_BIN_COUNT: usize = 50;

/// How the network delivered a thread's media over the last [`DELIVERY_WINDOW`]. Delays are in
/// media intervals, and exclude the shortest round trip.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeliveryLoad {
    /// The mean delay of a byte, as far as the clients' own links do not explain it.
    pub shared_delay: f64,
    /// The 95th percentile of the whole delay.
    pub tail_delay: f64,
    /// The mean delivery rate over the rate within bursts. The link is at most this busy.
    pub duty_cycle: f64,
}

/// One acknowledged probe.
pub struct Delivery {
    pub connection_id: u64,
    pub time: Instant,
    /// A join fills the client's own link, so it says nothing about the usual delay there.
    pub is_expedited: bool,
    pub delay: f64,
    pub retransmitted_fraction: f64,
    pub represented_bytes: u64,
}

#[derive(Default)]
pub struct DeliveryWindow {
    entries: VecDeque<Entry>,
    /// By connection identifier.
    baselines: HashMap<u64, Baseline>,
}

struct Entry {
    delivery: Delivery,
    /// The delay beyond the connection's baseline, if it had one.
    growth: Option<f64>,
    is_in_baseline: bool,
}

/// A connection's past delays, each less the growth that all connections had at its time.
#[derive(Default)]
struct Baseline {
    delay_sum: f64,
    count: f64,
}

impl DeliveryWindow {
    pub fn record_delivery(&mut self, mut delivery: Delivery) {
        delivery.delay = delivery.delay.min(MAX_DELAY);
        let baseline = self.baselines.entry(delivery.connection_id).or_default();
        let own_delay = (baseline.count > 0.0).then(|| baseline.delay_sum / baseline.count);
        self.entries.push_back(Entry {
            growth: own_delay.map(|own_delay| match own_delay < MAX_BASELINE_DELAY {
                true => delivery.delay - own_delay,
                false => 0.0,
            }),
            is_in_baseline: false,
            delivery,
        });
    }

    pub fn forget_connection(&mut self, connection_id: u64) {
        self.baselines.remove(&connection_id);
    }

    pub fn summarize_deliveries(&mut self, now: Instant) -> Option<DeliveryLoad> {
        self.entries
            .retain(|entry| now < entry.delivery.time + DELIVERY_WINDOW);
        let entries = self.weigh_entries();
        let retransmitted = compute_mean(&entries, |entry| {
            Some(entry.delivery.retransmitted_fraction)
        })?;
        let cap = find_delay_quantile(&entries, CAP_QUANTILE + retransmitted);
        let delay = compute_mean(&entries, |entry| Some(entry.delivery.delay.min(cap)))?;
        let (growth, standard_error) = measure_growth(&entries).unwrap_or_default();
        let certain_growth = growth - NOISE_STANDARD_ERRORS * standard_error;
        let load = DeliveryLoad {
            shared_delay: (certain_growth / MIN_GROWTH_FRACTION).clamp(0.0, delay),
            tail_delay: find_delay_quantile(&entries, 0.95),
            duty_cycle: compute_duty_cycle(&entries, now),
        };
        self.update_baselines(growth.clamp(0.0, delay), now);
        Some(load)
    }

    /// `growth` is a mean over the window, so it applies to the entries in its middle.
    fn update_baselines(&mut self, growth: f64, now: Instant) {
        for entry in &mut self.entries {
            if entry.delivery.time + DELIVERY_WINDOW / 2 <= now
                && !entry.delivery.is_expedited
                && !std::mem::replace(&mut entry.is_in_baseline, true)
                && let Some(baseline) = self.baselines.get_mut(&entry.delivery.connection_id)
            {
                baseline.delay_sum += entry.delivery.delay - growth;
                baseline.count += 1.0;
            }
        }
    }

    /// Returns the entries in order of delay. The weights make one heavy client a minority too.
    fn weigh_entries(&self) -> Vec<(&Entry, f64)> {
        let mut entries: Vec<_> = self.entries.iter().collect();
        entries.sort_unstable_by_key(|entry| entry.delivery.connection_id);
        let mut connections: Vec<_> = entries
            .chunk_by(|left, right| left.delivery.connection_id == right.delivery.connection_id)
            .collect();
        connections.sort_unstable_by_key(|connection| connection.len());
        let weighted = connections.iter().flat_map(|connection| {
            let max_count = MAX_CONNECTION_WEIGHT * connections[connections.len() / 2].len() as f64;
            let weight = (max_count / connection.len() as f64).min(1.0);
            connection.iter().map(move |&entry| (entry, weight))
        });
        let mut weighted: Vec<_> = weighted.collect();
        weighted.sort_unstable_by(|(left, _), (right, _)| {
            left.delivery.delay.total_cmp(&right.delivery.delay)
        });
        weighted
    }
}

/// Returns `None` if too few entries have a value.
fn compute_mean(
    entries: &[(&Entry, f64)],
    get_value: impl Fn(&Entry) -> Option<f64>,
) -> Option<f64> {
    let values = entries
        .iter()
        .filter_map(|(entry, weight)| Some((get_value(entry)?, weight)));
    let total_weight: f64 = values.clone().map(|(_, weight)| weight).sum();
    let sum: f64 = values.map(|(value, weight)| value * weight).sum();
    (total_weight >= MIN_DELIVERY_COUNT).then(|| sum / total_weight)
}

/// Returns the mean growth and its standard error.
fn measure_growth(entries: &[(&Entry, f64)]) -> Option<(f64, f64)> {
    let mean = compute_mean(entries, |entry| entry.growth)?;
    let variance = compute_mean(entries, |entry| Some((entry.growth? - mean).powi(2)))?;
    let count = entries.iter().filter_map(|(entry, _)| entry.growth).count();
    Some((mean, (variance / count as f64).sqrt()))
}

fn find_delay_quantile(sorted_entries: &[(&Entry, f64)], quantile: f64) -> f64 {
    let mut remaining_weight =
        quantile * sorted_entries.iter().map(|(_, weight)| weight).sum::<f64>();
    let found = sorted_entries.iter().find(|(_, weight)| {
        remaining_weight -= weight;
        remaining_weight <= 0.0
    });
    found.map_or(MAX_DELAY, |(entry, _)| entry.delivery.delay)
}

fn compute_duty_cycle(entries: &[(&Entry, f64)], now: Instant) -> f64 {
    let mut bin_bytes = [0.0; RATE_BIN_COUNT];
    for (Entry { delivery, .. }, weight) in entries {
        let age = (now - delivery.time).div_duration_f64(DELIVERY_WINDOW);
        bin_bytes[(age * RATE_BIN_COUNT as f64) as usize] +=
            weight * delivery.represented_bytes as f64;
    }
    let square_sum: f64 = bin_bytes.iter().map(|bytes| bytes * bytes).sum();
    bin_bytes.iter().sum::<f64>().powi(2) / square_sum / RATE_BIN_COUNT as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the highest shared delay of 20 s. `describe_probe` takes the second and the index of one
    /// of 100 probes, and returns its connection and its delay.
    fn find_max_shared_delay(
        retransmitted_fraction: f64,
        describe_probe: impl Fn(u64, u64) -> (u64, f64),
    ) -> f64 {
        let (mut window, start) = (DeliveryWindow::default(), Instant::now());
        let delays = (0..100).map(|step| {
            let time = start + Duration::from_millis(200 * step);
            for index in 0..100 {
                let (connection_id, delay) = describe_probe(step / 5, index);
                window.record_delivery(Delivery {
                    connection_id,
                    time,
                    is_expedited: false,
                    delay,
                    retransmitted_fraction,
                    represented_bytes: 1,
                });
            }
            window.summarize_deliveries(time).unwrap().shared_delay
        });
        (100.0 * delays.fold(0.0, f64::max)).round() / 100.0
    }

    #[test]
    fn growing_delay_is_shared_even_if_every_connection_is_replaced() {
        let delay = find_max_shared_delay(0.0, |second, index| {
            (10 * second + index, second.min(15) as f64 / 50.0)
        });
        assert_eq!(delay, 0.3);
    }

    #[test]
    fn audience_that_shifts_to_slow_links_has_no_shared_delay() {
        let delay = find_max_shared_delay(0.0, |second, index| {
            let connection_id = 10 * second + index;
            (connection_id, f64::from(connection_id > 130))
        });
        assert_eq!(delay, 0.0);
    }

    #[test]
    fn backlog_on_overloaded_own_links_is_not_shared() {
        let delay = find_max_shared_delay(0.1, |second, index| (index, 1.0 + second as f64 / 10.0));
        assert_eq!(delay, 0.0);
    }

    #[test]
    fn minority_that_slows_down_counts_only_with_packet_loss() {
        let describe_probe = |second, index| (index, f64::from(second > 10 && index < 20));
        assert_eq!(find_max_shared_delay(0.0, describe_probe), 0.0);
        assert_eq!(find_max_shared_delay(0.3, describe_probe), 0.2);
    }

    #[test]
    fn one_client_with_most_of_the_traffic_is_a_minority() {
        let delay = find_max_shared_delay(0.0, |second, index| {
            (index.min(30), f64::from(second > 10 && index >= 30))
        });
        assert_eq!(delay, 0.0);
    }
}
