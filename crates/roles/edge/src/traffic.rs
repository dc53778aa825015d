//! The recent request rates of a whole edge.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Long enough to include the periodic requests of every player.
const WINDOW: Duration = Duration::from_secs(4);
/// The requests per second of a low-latency viewer with separate audio and 3 parts per second.
const VIEWER_REQUEST_RATE: f64 = 12.0;

/// One reading of an edge's counters.
#[derive(Clone, Copy, Debug)]
pub struct TrafficSample {
    pub taken_at: Instant,
    pub request_total: u64,
    pub steering_request_total: u64,
}

/// Rates over the last [`WINDOW`].
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    requests_per_s: f64,
    pub steering_requests_per_s: f64,
}

#[derive(Default)]
pub struct TrafficMeter {
    samples: VecDeque<TrafficSample>,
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
        Traffic {
            requests_per_s: (last.request_total - first.request_total) as f64 / duration_s,
            steering_requests_per_s: (last.steering_request_total - first.steering_request_total)
                as f64
                / duration_s,
        }
    }
}

impl Traffic {
    /// Returns the number of viewers that send these requests, however many share a connection.
    pub fn estimate_viewer_count(self) -> u32 {
        (self.requests_per_s / VIEWER_REQUEST_RATE) as u32
    }
}
