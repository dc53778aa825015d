//! The edge's Prometheus metrics. Workers count locally, and the monitor copies their totals here.

use std::sync::atomic::{AtomicU64, Ordering};

use livetier_http::{Rejection, Statistics};
use livetier_node::{NodeContext, status::NodeStatus};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

use crate::refusal::Refusal;

type ReadTotal = fn(&Statistics) -> u64;

const SERVER_TOTALS: [(&str, &str, ReadTotal); 8] = [
    ("edge_requests", "Playback requests", |thread| {
        thread.requests
    }),
    (
        "edge_sent_bytes",
        "Bytes written to viewers' sockets",
        |thread| thread.sent_bytes,
    ),
    (
        "edge_refused_connections",
        "Connections closed before any request because of overload",
        |thread| thread.refused_connections,
    ),
    (
        "edge_accepted_connections",
        "Accepted connections",
        |thread| thread.accepted_connections,
    ),
    ("edge_full_handshakes", "Full TLS handshakes", |thread| {
        thread.full_handshakes
    }),
    (
        "edge_resumed_handshakes",
        "Resumed TLS handshakes",
        |thread| thread.resumed_handshakes,
    ),
    (
        "edge_protocol_errors",
        "Connections closed for a TLS or HTTP error, or for a flood",
        |thread| thread.protocol_errors,
    ),
    (
        "edge_slow_reader_disconnects",
        "Connections closed because the client read too slowly",
        |thread| thread.slow_reader_disconnects,
    ),
];

#[derive(Clone, Default)]
pub struct Metrics {
    refusals: Family<[(&'static str, &'static str); 1], Counter>,
    server_totals: [Counter; SERVER_TOTALS.len()],
    viewers: Gauge,
    connections: Gauge,
    utilization: Gauge<f64, AtomicU64>,
    queue_delay: Gauge<f64, AtomicU64>,
    link_load: Gauge<f64, AtomicU64>,
}

impl Metrics {
    pub fn register(context: &NodeContext) -> Self {
        let metrics = Self {
            refusals: context.register_metric(
                "edge_refusals",
                "Error responses, by reason",
                Family::default(),
            ),
            server_totals: SERVER_TOTALS
                .map(|(name, help, _)| context.register_metric(name, help, Counter::default())),
            viewers: context.register_metric(
                "edge_viewers",
                "Viewers that recently requested a playlist or media",
                Gauge::default(),
            ),
            connections: context.register_metric(
                "edge_connections",
                "Open playback connections",
                Gauge::default(),
            ),
            utilization: context.register_metric(
                "edge_utilization_ratio",
                "Busy fraction of the busiest worker thread",
                Gauge::default(),
            ),
            queue_delay: context.register_metric(
                "edge_queue_delay_seconds",
                "Longest recent wait of a ready response for its worker thread",
                Gauge::default(),
            ),
            link_load: context.register_metric(
                "edge_link_load_ratio",
                "Measured load of the path to the viewers; at 1, new viewers are refused",
                Gauge::default(),
            ),
        };
        let source = metrics.clone();
        context.add_status_source(move |status| source.fill_status(status));
        metrics
    }

    pub fn get_refusal_counter(&self, refusal: Refusal) -> Counter {
        self.refusals
            .get_or_create(&[("reason", refusal.into())])
            .clone()
    }

    /// The busy fraction of the busiest worker thread.
    pub fn get_utilization(&self) -> f64 {
        self.utilization.get()
    }

    pub fn record_statistics(&self, threads: &[Statistics], viewer_count: u32) {
        for (counter, (_, _, read_total)) in self.server_totals.iter().zip(SERVER_TOTALS) {
            counter
                .inner()
                .store(threads.iter().map(read_total).sum(), Ordering::Relaxed);
        }
        for rejection in Rejection::ALL {
            let counts = threads
                .iter()
                .map(|thread| thread.rejections[rejection as usize]);
            self.refusals
                .get_or_create(&[("reason", rejection.get_reason())])
                .inner()
                .store(counts.sum(), Ordering::Relaxed);
        }
        let loads = threads.iter().map(|thread| thread.load);
        self.viewers.set(viewer_count.into());
        self.connections
            .set(loads.clone().map(|load| load.connection_count as i64).sum());
        self.utilization.set(
            loads
                .clone()
                .map(|load| load.utilization)
                .fold(0.0, f64::max),
        );
        self.queue_delay.set(
            loads
                .map(|load| load.queue_delay.as_secs_f64())
                .fold(0.0, f64::max),
        );
    }

    pub fn record_link_load(&self, load: f64) {
        self.link_load.set(load);
    }

    fn fill_status(&self, status: &mut NodeStatus) {
        let [requests, sent_bytes, refused_connections, ..] = &self.server_totals;
        status.viewers = Some(self.viewers.get().unsigned_abs());
        status.requests = requests.get();
        status.sent_bytes = sent_bytes.get();
        status.shed_requests =
            self.get_refusal_counter(Refusal::Overloaded).get() + refused_connections.get();
    }
}
