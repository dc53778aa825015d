//! The recent traffic of a whole edge, and the number of viewers that its link can carry.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Long enough to include key frames in their usual proportion.
const WINDOW: Duration = Duration::from_secs(4);
/// The rest of the link is for key frames, which are about twice the mean size, and for joins.
const MAX_LINK_UTILIZATION: f64 = 0.8;
/// Whole long playlists get this share of the link, so that a failover's burst of them delays no
/// live part, and at least the rate below.
const PLAYLIST_LINK_SHARE: f64 = 0.25;
const MIN_PLAYLIST_BYTES_PER_S: f64 = 20e6;
/// The seconds of media that a viewer loads at once when it joins.
const JOIN_MEDIA_S: f64 = 2.0;

/// A smaller audience says little about the bitrate, because steering requests can outweigh it.
const MIN_MEASURED_VIEWERS: u32 = 50;
/// The requests per second of a low-latency viewer with separate audio and 3 parts per second.
const VIEWER_REQUEST_RATE: f64 = 12.0;

/// One reading of an edge's counters.
#[derive(Clone, Copy, Debug)]
pub struct TrafficSample {
    pub taken_at: Instant,
    pub request_total: u64,
    pub steering_request_total: u64,
    pub sent_bytes_total: u64,
    pub viewer_count: u32,
}

/// Rates over the last [`WINDOW`].
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    requests_per_s: f64,
    pub steering_requests_per_s: f64,
    pub bits_per_s: f64,
    /// The bitrate of one viewer, without the bursts of joins.
    viewer_bits_per_s: f64,
}

#[derive(Default)]
pub struct TrafficMeter {
    samples: VecDeque<TrafficSample>,
    /// Recent estimates of the bitrate of one viewer.
    estimates: VecDeque<(Instant, f64)>,
}

impl TrafficMeter {
    pub fn record_sample(&mut self, last: TrafficSample) -> Traffic {
        self.samples
            .retain(|sample| last.taken_at <= sample.taken_at + WINDOW);
        self.samples.push_back(last);
        let first = self.samples[0];
        let duration_s = (last.taken_at - first.taken_at)
            .as_secs_f64()
            .max(f64::EPSILON);
        let bits = 8.0 * (last.sent_bytes_total - first.sent_bytes_total) as f64;
        let viewer_sum: f64 = self
            .samples
            .iter()
            .map(|sample| f64::from(sample.viewer_count))
            .sum();
        let join_count = f64::from(last.viewer_count.saturating_sub(first.viewer_count));
        let media_s =
            viewer_sum / self.samples.len() as f64 * duration_s + JOIN_MEDIA_S * join_count;
        // The highest recent estimate counts: viewers who have only just joined have loaded nothing yet.
        self.estimates
            .retain(|&(taken_at, _)| last.taken_at <= taken_at + WINDOW / 2);
        if last.viewer_count >= MIN_MEASURED_VIEWERS {
            self.estimates
                .push_back((last.taken_at, bits / media_s.max(1.0)));
        }
        Traffic {
            requests_per_s: (last.request_total - first.request_total) as f64 / duration_s,
            steering_requests_per_s: (last.steering_request_total - first.steering_request_total)
                as f64
                / duration_s,
            bits_per_s: bits / duration_s,
            viewer_bits_per_s: self
                .estimates
                .iter()
                .map(|&(_, rate)| rate)
                .fold(0.0, f64::max),
        }
    }
}

impl Traffic {
    /// Returns the bytes a second that whole long playlists may use, if the link's rate is
    /// configured or `link_load` is known.
    pub fn compute_playlist_rate(self, configured_bits_per_s: f64, link_load: f64) -> Option<f64> {
        let link_bits_per_s = configured_bits_per_s.min(self.bits_per_s / link_load);
        link_bits_per_s
            .is_finite()
            .then(|| MIN_PLAYLIST_BYTES_PER_S.max(PLAYLIST_LINK_SHARE * link_bits_per_s / 8.0))
    }

    /// Returns the number of viewers that send these requests, however many share a connection.
    pub fn estimate_viewer_count(self) -> u32 {
        (self.requests_per_s / VIEWER_REQUEST_RATE) as u32
    }

    /// Returns the unused fraction, from 0 to 1, of the usable rate of a link.
    pub fn compute_idle_fraction(self, link_bits_per_s: f64) -> f64 {
        (1.0 - self.bits_per_s / (MAX_LINK_UTILIZATION * link_bits_per_s)).max(0.0)
    }

    /// Returns the number of viewers like the present ones that a link can carry.
    pub fn compute_viewer_limit(self, link_bits_per_s: f64) -> u32 {
        // A few connections of a proxy say nothing about the next one, so only a full link limits them.
        if self.viewer_bits_per_s == 0.0
            && self.estimate_viewer_count() >= MIN_MEASURED_VIEWERS
            && self.compute_idle_fraction(link_bits_per_s) == 0.0
        {
            return 0;
        }
        (MAX_LINK_UTILIZATION * link_bits_per_s / self.viewer_bits_per_s).ceil() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn viewer_limit_follows_the_bitrate_during_and_after_a_ramp() {
        const VIEWER_BYTES_PER_S: u64 = 500_000;
        let mut meter = TrafficMeter::default();
        let mut sample = TrafficSample {
            taken_at: Instant::now(),
            request_total: 0,
            steering_request_total: 0,
            sent_bytes_total: 0,
            viewer_count: 0,
        };
        assert_eq!(
            meter.record_sample(sample).compute_viewer_limit(1e10),
            u32::MAX
        );
        for step in 0..100 {
            let join_count = if step < 30 { 50 } else { 0 };
            sample.taken_at += Duration::from_millis(100);
            sample.viewer_count += join_count;
            sample.sent_bytes_total +=
                u64::from(sample.viewer_count + 20 * join_count) * VIEWER_BYTES_PER_S / 10;
            let limit = meter.record_sample(sample).compute_viewer_limit(1e10);
            assert!(
                (1940..=2060).contains(&limit),
                "the limit is {limit} at step {step}"
            );
        }
    }

    #[test]
    fn few_connections_are_limited_only_while_many_viewers_fill_the_link() {
        for (requests_per_s, bits_per_s, expected_limit) in [
            (2400.0, 81e6, 0),
            (2400.0, 79e6, u32::MAX),
            (50.0, 99e6, u32::MAX),
        ] {
            let traffic = Traffic {
                requests_per_s,
                steering_requests_per_s: 0.0,
                bits_per_s,
                viewer_bits_per_s: 0.0,
            };
            assert_eq!(traffic.compute_viewer_limit(100e6), expected_limit);
        }
    }

    #[test]
    fn playlist_rate_follows_the_configured_or_measured_link() {
        let traffic = Traffic {
            requests_per_s: 0.0,
            steering_requests_per_s: 0.0,
            bits_per_s: 8e8,
            viewer_bits_per_s: 0.0,
        };
        assert_eq!(traffic.compute_playlist_rate(f64::INFINITY, 0.0), None);
        assert_eq!(
            traffic.compute_playlist_rate(f64::INFINITY, 0.5),
            Some(50e6)
        );
        assert_eq!(traffic.compute_playlist_rate(8e9, 0.0), Some(250e6));
        assert_eq!(
            traffic.compute_playlist_rate(1e6, 0.0),
            Some(MIN_PLAYLIST_BYTES_PER_S)
        );
    }
}
