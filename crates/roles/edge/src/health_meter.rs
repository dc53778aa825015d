//! Derives the health that an edge reports to its region from its threads and its relay.

use std::time::{Duration, Instant};

use livetier_http::Statistics;
use livetier_node::NodeContext;
use livetier_relay::{LoadReport, Relay};

use crate::{
    rules::Confirmation,
    steering::{Availability, Health, Reachability},
    traffic::{TrafficMeter, TrafficSample},
    worker::Shared,
};

/// An edge reports itself as full for this long after a thread was, since waiting viewers take any
/// vacancy at once.
const FULL_HOLD_TIME: Duration = Duration::from_secs(1);

pub struct HealthMeter {
    context: NodeContext,
    relay: Relay,
    pub health: Health,
    traffic_meter: TrafficMeter,
    reachability: Reachability,
    started_at: Instant,
    full_until: Instant,
}

impl HealthMeter {
    pub fn new(context: NodeContext, relay: Relay, now: Instant) -> Self {
        Self {
            context,
            relay,
            health: Health::MISSING,
            traffic_meter: TrafficMeter::default(),
            reachability: Reachability::new(now),
            started_at: now,
            full_until: now,
        }
    }

    /// Measures the health, and reports it to the shields and as the node's readiness.
    pub fn update(&mut self, shared: &Shared, threads: &[Statistics], now: Instant) {
        let reports: Vec<_> = shared.reports.iter().map(|report| *report.lock()).collect();
        let environment = shared.environment.lock().clone();
        let request_totals = reports.iter().map(|report| report.playback_request_total);
        let probe_rate = environment.directory.get_probe_rate(self.context.node());
        self.reachability
            .record_sample(request_totals.sum(), probe_rate, now);
        let traffic = self.traffic_meter.record_sample(TrafficSample {
            taken_at: now,
            request_total: threads.iter().map(|thread| thread.requests).sum(),
            steering_request_total: reports
                .iter()
                .map(|report| report.steering_request_total)
                .sum(),
        });
        let loads = || threads.iter().map(|thread| thread.load);
        if loads().any(|load| load.is_full) {
            self.full_until = now + FULL_HOLD_TIME;
        }
        let availability = match threads.iter().any(|thread| thread.is_hung) {
            true => Availability::Down,
            false => self.compute_availability(now < self.full_until, now),
        };
        if availability != self.health.availability {
            let utilization = shared.metrics.get_utilization();
            tracing::info!(?availability, utilization, "availability changed");
        }
        let admitted_count: usize = loads().map(|load| load.admitted_count).sum();
        let idle_cores: f64 = loads().map(|load| 1.0 - load.utilization).sum();
        self.health = Health {
            availability,
            // Steps of 10% keep small changes of load from reassigning standby pathways.
            idle_percent: (10.0 * (10.0 * idle_cores).ceil()) as u32,
            capacity_percent: 100 * threads.len() as u32,
            // Behind a proxy, one connection carries many viewers.
            viewer_count: traffic.estimate_viewer_count().max(admitted_count as u32),
            steering_rate: traffic.steering_requests_per_s as u32,
            is_silent: self.reachability.is_silent(),
            ports: self.context.node().into(),
        };
        let (node, (status, load)) = (self.context.node(), self.health.encode());
        self.relay.set_load_report(LoadReport {
            region: node.region.as_str().into(),
            status: status.into(),
            load: load.into(),
            port_offset: (environment.config.find_pool(&node.name))
                .map(|_| self.context.port_offset()),
            requests_table: false,
            includes_all_regions: environment.directory.has_remote_provider,
        });
        self.context.set_ready(availability != Availability::Down);
    }

    fn compute_availability(&self, is_full: bool, now: Instant) -> Availability {
        let state = *self.relay.watch_state().borrow();
        let confirmation = Confirmation {
            probe_sent_at: state
                .freshness
                .confirmation
                .map(|confirmation| confirmation.sent_at),
            ..Confirmation::new(self.started_at)
        };
        if !state.is_warm
            || state.is_media_silent
            || confirmation.is_stale(now)
            || self.context.tls().check_https_certificate().is_err()
        {
            Availability::Down
        } else if self.context.shutdown_token().is_cancelled() {
            Availability::Draining
        } else if self.reachability.is_unreachable()
            || self.context.tls().check_https_name().is_err()
        {
            Availability::Unreachable
        } else if is_full {
            Availability::Full
        } else {
            Availability::Accepting
        }
    }
}
