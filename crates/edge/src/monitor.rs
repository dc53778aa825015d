//! The periodic work of an edge: health reports, the steering directory, keys and metrics.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use livetier_http::{DeliveryLoad, Statistics};
use livetier_node::{Config, NodeContext};
use livetier_relay::Relay;
use parking_lot::Mutex;

use crate::{
    link::{LinkMeter, LinkSample},
    metrics::Metrics,
    rules::Confirmation,
    steering::{Availability, Directory, Health, HealthReports, Reachability},
    token::PlaybackKeys,
    traffic::{TrafficMeter, TrafficSample},
    worker::{Environment, Shared, WorkerReport},
};

const KEY_RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Less traffic than this fills no server's link, so its delays come from the viewers' links.
const MIN_MEASURED_BITS_PER_S: f64 = 100e6;
/// An older table of the region's reports is ignored.
const MAX_TABLE_AGE: Duration = Duration::from_secs(5);

pub struct Monitor {
    context: NodeContext,
    relay: Relay,
    keys: Arc<Mutex<Arc<PlaybackKeys>>>,
    keys_loaded_at: Instant,
    health: Health,
    traffic_meter: TrafficMeter,
    link_meter: LinkMeter,
    link_viewer_limits: Vec<u32>,
    shedding_count: u32,
    playlist_bytes_per_s: Option<f64>,
    reachability: Reachability,
    started_at: Instant,
}

impl Monitor {
    /// Fails if a stream is protected and the playback keys cannot be read.
    pub fn new(context: NodeContext, relay: Relay) -> Result<Self> {
        let now = Instant::now();
        let keys = PlaybackKeys::load_required(&context.config())?;
        let keys = Arc::new(Mutex::new(Arc::new(keys)));
        let reported_keys = keys.clone();
        context.add_status_source(move |status| {
            status.playback_keys_checksum = Some(reported_keys.lock().compute_checksum());
        });
        Ok(Self {
            keys,
            context,
            relay,
            keys_loaded_at: now,
            health: Health::MISSING,
            traffic_meter: TrafficMeter::default(),
            link_meter: LinkMeter::default(),
            link_viewer_limits: Vec::new(),
            shedding_count: 0,
            playlist_bytes_per_s: None,
            reachability: Reachability::new(now),
            started_at: now,
        })
    }

    pub fn availability(&self) -> Availability {
        self.health.availability
    }

    pub fn update(&mut self, shared: &Shared, threads: &[Statistics]) {
        let now = Instant::now();
        let reports: Vec<_> = shared.reports.iter().map(|report| *report.lock()).collect();
        let request_totals = reports.iter().map(|report| report.playback_request_total);
        let probe_rate = shared
            .environment
            .lock()
            .directory
            .get_probe_rate(self.context.node());
        self.reachability
            .record_sample(request_totals.sum(), probe_rate, now);
        shared
            .metrics
            .record_statistics(threads, shared.audience.count_viewers());
        self.update_health(&reports, threads, &shared.metrics, now);
        let has_remote_provider = shared.environment.lock().directory.has_remote_provider;
        self.relay
            .set_load_report(&self.health.encode(), has_remote_provider);
        self.context
            .set_ready(self.health.availability != Availability::Down);

        if now >= self.keys_loaded_at + KEY_RELOAD_INTERVAL
            || !Arc::ptr_eq(&shared.environment.lock().config, &self.context.config())
        {
            self.keys_loaded_at = now;
            self.reload_keys();
        }
        *shared.environment.lock() = self.build_environment();
    }

    pub fn build_environment(&self) -> Arc<Environment> {
        let config = self.context.config();
        let policy = self
            .relay
            .read_timeline(|_, timeline| timeline.steering().clone())
            .unwrap_or_default();
        let is_drained = policy.drained.contains(&self.context.node().name);
        self.context.set_drained(is_drained);
        let table = self.relay.watch_load_table().borrow().clone();
        let table = table.filter(|table| table.received_at.elapsed() < MAX_TABLE_AGE);
        let reports = HealthReports {
            local: self.context.node(),
            local_health: self.health,
            table: table.as_ref().map(|table| &*table.entries),
        };
        let directory = Directory::build(&config, &policy, &reports);
        Arc::new(Environment {
            config,
            keys: self.keys.lock().clone(),
            directory,
            link_viewer_limits: self.link_viewer_limits.clone(),
            shedding_count: self.shedding_count,
            playlist_bytes_per_s: self.playlist_bytes_per_s,
        })
    }

    fn update_health(
        &mut self,
        reports: &[WorkerReport],
        threads: &[Statistics],
        metrics: &Metrics,
        now: Instant,
    ) {
        let availability = match threads.iter().any(|thread| thread.is_hung) {
            true => Availability::Down,
            false => self.compute_availability(reports.iter().any(|report| report.is_full), now),
        };
        let connection_count = reports.iter().map(|report| report.viewer_count).sum();
        let traffic = self.traffic_meter.record_sample(TrafficSample {
            taken_at: now,
            request_total: threads.iter().map(|thread| thread.requests).sum(),
            steering_request_total: reports
                .iter()
                .map(|report| report.steering_request_total)
                .sum(),
            sent_bytes_total: threads.iter().map(|thread| thread.sent_bytes).sum(),
            viewer_count: connection_count,
        });
        // Behind a proxy, one connection carries many viewers.
        let viewer_count = connection_count.max(traffic.estimate_viewer_count());
        let config = self.context.config();
        let link_mbit_per_s = config.edge.link_mbit_per_s;
        let is_measured = config.edge.is_link_measured();
        let delivery = select_delivery_load(threads)
            .filter(|_| is_measured && traffic.bits_per_s >= MIN_MEASURED_BITS_PER_S);
        let link = self.link_meter.record_sample(LinkSample {
            taken_at: now,
            delivery,
            connection_count,
            viewer_count,
        });
        tracing::trace!(
            connection_count,
            viewer_count,
            ?delivery,
            link.load,
            link.connection_limit
        );
        if availability != self.health.availability {
            tracing::info!(
                ?availability,
                link_load = link.load,
                utilization = metrics.get_utilization(),
                "availability changed"
            );
        }
        metrics.record_link_load(link.load);
        self.shedding_count = link.shedding_count;

        let link_bits_per_s =
            link_mbit_per_s.map_or(f64::INFINITY, |rate| 1e6 * f64::from(rate.get()));
        self.playlist_bytes_per_s = traffic
            .compute_playlist_rate(link_bits_per_s, link.load)
            .map(|rate| rate / threads.len() as f64);
        let connection_limit = traffic
            .compute_viewer_limit(link_bits_per_s)
            .min(link.connection_limit);
        self.link_viewer_limits = divide_limit(connection_limit, reports);
        let link_idle_fraction = traffic
            .compute_idle_fraction(link_bits_per_s)
            .min(1.0 - link.load);
        let idle_cores: f64 = threads
            .iter()
            .map(|thread| 1.0 - thread.load.utilization)
            .sum();
        let idle_cores = idle_cores.min(threads.len() as f64 * link_idle_fraction);
        self.health = Health {
            availability,
            // Steps of 10% keep small changes of load from reassigning standby pathways.
            idle_percent: (10.0 * (10.0 * idle_cores).ceil()) as u32,
            capacity_percent: 100 * threads.len() as u32,
            viewer_count,
            steering_rate: traffic.steering_requests_per_s as u32,
            is_silent: self.reachability.is_silent(),
            ports: self.context.node().into(),
        };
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

    fn reload_keys(&mut self) {
        let result = PlaybackKeys::load_required(&self.context.config());
        self.context
            .record_reload("playback keys", result.as_ref().err());
        if let Ok(keys) = result
            && keys.to_text() != self.keys.lock().to_text()
        {
            tracing::info!("playback keys loaded");
            *self.keys.lock() = Arc::new(keys);
        }
    }
}

/// Returns the measurement of the thread with the median delay.
fn select_delivery_load(threads: &[Statistics]) -> Option<DeliveryLoad> {
    let mut loads: Vec<_> = threads
        .iter()
        .filter_map(|thread| thread.load.delivery)
        .collect();
    loads.sort_by(|left, right| left.shared_delay.total_cmp(&right.shared_delay));
    loads.get(loads.len() / 2).copied()
}

/// Gives each thread an equal share of the vacancies below the edge's `viewer_limit`.
fn divide_limit(viewer_limit: u32, reports: &[WorkerReport]) -> Vec<u32> {
    let viewer_counts = reports.iter().map(|report| report.viewer_count);
    let vacancy_count = viewer_limit.saturating_sub(viewer_counts.clone().sum());
    match vacancy_count.div_ceil(reports.len() as u32) {
        0 => vec![0; reports.len()],
        share => viewer_counts
            .map(|count| count.saturating_add(share))
            .collect(),
    }
}

impl PlaybackKeys {
    /// Loads the keys if `config` protects a stream.
    pub fn load_required(config: &Config) -> Result<Self> {
        if config.edge.protected_streams.is_empty() {
            return Ok(Self::default());
        }
        Self::load(&config.playback_keys_path()).context(
            "edge.protected_streams needs a key; create one with `livetier playback-token add-key`",
        )
    }
}
