//! Builds the environment that the workers share, from the keys and the health of the region's edges.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use livetier_http::Statistics;
use livetier_node::NodeContext;
use livetier_relay::Relay;

use crate::{
    health_meter::HealthMeter,
    key_loader::KeyLoader,
    steering::{Availability, Directory, HealthReports},
    worker::{Environment, Shared},
};

/// An older table of the region's reports is ignored.
const MAX_TABLE_AGE: Duration = Duration::from_secs(5);

pub struct Monitor {
    context: NodeContext,
    relay: Relay,
    key_loader: KeyLoader,
    health_meter: HealthMeter,
}

impl Monitor {
    /// Fails if a stream is protected and the playback keys cannot be read.
    pub fn new(context: NodeContext, relay: Relay) -> Result<Self> {
        let now = Instant::now();
        Ok(Self {
            key_loader: KeyLoader::new(context.clone(), now)?,
            health_meter: HealthMeter::new(context.clone(), relay.clone(), now),
            context,
            relay,
        })
    }

    pub fn availability(&self) -> Availability {
        self.health_meter.health.availability
    }

    pub fn update(&mut self, shared: &Shared, threads: &[Statistics]) {
        let now = Instant::now();
        self.health_meter.update(shared, threads, now);
        self.key_loader.update(now);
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
            local_health: self.health_meter.health,
            table: table.as_ref().map(|table| &*table.entries),
        };
        let directory = Directory::build(&config, &policy, &reports);
        Arc::new(Environment {
            config,
            keys: self.key_loader.get_keys(),
            has_spare_edge: directory.has_spare_host(self.context.node()),
            directory,
            readiness: self.context.get_readiness_reply(),
        })
    }
}
