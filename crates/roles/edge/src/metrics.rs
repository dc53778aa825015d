//! The edge's Prometheus metrics. Workers count locally, and the monitor copies their totals here.

use std::sync::atomic::{AtomicU64, Ordering};

use livetier_http::{Load, Rejection, Statistics};
use livetier_node::{NodeContext, status::NodeStatus};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

use crate::refusal::Refusal;

type ReadTotal = fn(&Statistics) -> u64;

const SERVER_TOTALS: [(&str, &str, ReadTotal); 9] = [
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
        "edge_shed_viewers",
        "Admitted connections that waited too long and lost their admission",
        |thread| thread.shed_connections,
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
    viewer_limit: Gauge<f64, AtomicU64>,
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
            viewer_limit: context.register_metric(
                "edge_viewer_limit",
                "Viewers at which new ones are refused; infinite while the edge is too idle to tell",
                Gauge::default(),
            ),
            connections: context.register_metric(
                "edge_connections",
                "Open playback connections",
                Gauge::default(),
            ),
            utilization: context.register_metric(
                "edge_utilization_ratio",
                "Busy fraction of the busiest worker thread, with its waits for the link",
                Gauge::default(),
            ),
            queue_delay: context.register_metric(
                "edge_queue_delay_seconds",
                "Longest recent wait of a ready response for its worker thread",
                Gauge::default(),
            ),
            link_load: context.register_metric(
                "edge_link_load_ratio",
                "Fraction of time in which responses wait for the link to the viewers",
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
        let find_max = |select: fn(Load) -> f64| loads.clone().map(select).fold(0.0, f64::max);
        self.utilization.set(find_max(|load| load.utilization));
        self.queue_delay
            .set(find_max(|load| load.queue_delay.as_secs_f64()));
        self.link_load.set(find_max(|load| load.link_utilization));
        // The threads count each connection of an HTTP/1.1 viewer.
        let admitted_count: usize = loads.clone().map(|load| load.admitted_count).sum();
        let limit: Option<usize> = loads.map(|load| load.admission_limit).sum();
        let viewers_per_connection = f64::from(viewer_count.max(1)) / admitted_count.max(1) as f64;
        self.viewer_limit.set(limit.map_or(f64::INFINITY, |limit| {
            (limit as f64 * viewers_per_connection).round()
        }));
    }

    fn fill_status(&self, status: &mut NodeStatus) {
        let [requests, sent_bytes, refused_connections, shed_viewers, ..] = &self.server_totals;
        status.viewers = Some(self.viewers.get().unsigned_abs());
        status.utilization_percent = Some((100.0 * self.utilization.get()).round() as u32);
        let viewer_limit = self.viewer_limit.get();
        status.viewer_limit = viewer_limit.is_normal().then_some(viewer_limit as u64);
        status.shed_viewers = Some(shed_viewers.get());
        status.requests = requests.get();
        status.sent_bytes = sent_bytes.get();
        status.shed_requests =
            self.get_refusal_counter(Refusal::Overloaded).get() + refused_connections.get();
    }
}
