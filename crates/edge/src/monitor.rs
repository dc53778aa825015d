//! The periodic work of an edge: health reports, the steering directory, keys and metrics.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use livetier_http::Statistics;
use livetier_node::{Config, NodeContext};
use livetier_relay::Relay;

use crate::{
    rules::Confirmation,
    steering::{Availability, Directory, Health, HealthReports},
    token::PlaybackKeys,
    worker::{Environment, Shared},
};

const KEY_RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// The requests per second of a low-latency viewer with separate audio and 3 parts per second.
const VIEWER_REQUEST_RATE: f64 = 12.0;
const REQUEST_RATE_WINDOW: Duration = Duration::from_secs(1);
/// An older table of the region's reports is ignored.
const MAX_TABLE_AGE: Duration = Duration::from_secs(5);

pub struct Monitor {
    context: NodeContext,
    relay: Relay,
    keys: Arc<PlaybackKeys>,
    keys_loaded_at: Instant,
    health: Health,
    /// The total number of requests at recent updates, oldest first.
    request_totals: VecDeque<(Instant, u64)>,

    started_at: Instant,
}

impl Monitor {
    /// Fails if a stream is protected and the playback keys cannot be read.
    pub fn new(context: NodeContext, relay: Relay) -> Result<Self> {
        let now = Instant::now();
        Ok(Self {
            keys: Arc::new(load_keys(&context.config())?),
            context,
            relay,
            keys_loaded_at: now,
            health: Health::SILENT,
            request_totals: VecDeque::new(),

            started_at: now,
        })
    }

    pub fn availability(&self) -> Availability {
        self.health.availability
    }

    pub fn update(&mut self, shared: &Shared, threads: &[Statistics]) {
        let now = Instant::now();
        let reports: Vec<_> = shared.reports.iter().map(|report| *report.lock()).collect();
        let viewer_count = reports.iter().map(|report| report.viewer_count).sum();
        shared.metrics.record_statistics(threads, viewer_count);

        let availability =
            self.compute_availability(reports.iter().any(|report| report.is_full), now);
        if availability != self.health.availability {
            tracing::info!(?availability, "availability changed");
        }
        let idle_cores: f64 = threads
            .iter()
            .map(|thread| 1.0 - thread.load.utilization)
            .sum();
        // Steps of 10% keep small changes of load from reassigning standby pathways.
        let idle_percent = (10.0 * (10.0 * idle_cores).ceil()) as u32;
        // Behind a proxy, one connection carries many viewers.
        let viewer_count = viewer_count
            .max((self.measure_request_rate(threads, now) / VIEWER_REQUEST_RATE) as u32);
        self.health = Health {
            availability,
            idle_percent,
            viewer_count,
        };
        self.relay.set_load_report(&self.health.encode());
        self.context.set_ready(availability != Availability::Down);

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
            keys: self.keys.clone(),
            directory,
        })
    }

    fn measure_request_rate(&mut self, threads: &[Statistics], now: Instant) -> f64 {
        let total = threads.iter().map(|thread| thread.requests).sum();
        self.request_totals
            .retain(|&(sampled_at, _)| now < sampled_at + REQUEST_RATE_WINDOW);
        self.request_totals.push_back((now, total));
        (total - self.request_totals[0].1) as f64 / REQUEST_RATE_WINDOW.as_secs_f64()
    }

    fn compute_availability(&self, is_full: bool, now: Instant) -> Availability {
        let state = *self.relay.watch_state().borrow();
        let confirmation = Confirmation {
            probe_sent_at: state
                .freshness
                .confirmation
                .map(|confirmation| confirmation.sent_at),
            running_since: self.started_at,
        };
        if !state.is_warm || confirmation.is_stale(now) {
            Availability::Down
        } else if self.context.shutdown_token().is_cancelled() {
            Availability::Draining
        } else if is_full {
            Availability::Full
        } else {
            Availability::Accepting
        }
    }

    fn reload_keys(&mut self) {
        match load_keys(&self.context.config()) {
            Ok(keys) if keys.to_text() == self.keys.to_text() => {}
            Ok(keys) => {
                tracing::info!("playback keys loaded");
                self.keys = Arc::new(keys);
            }
            Err(error) => tracing::error!("the previous playback keys stay in use: {error:#}"),
        }
    }
}

fn load_keys(config: &Config) -> Result<PlaybackKeys> {
    if config.edge.protected_streams.is_empty() {
        return Ok(PlaybackKeys::default());
    }
    PlaybackKeys::load(&config.playback_keys_path()).context(
        "edge.protected_streams needs a key; create one with `livetier playback-token add-key`",
    )
}
