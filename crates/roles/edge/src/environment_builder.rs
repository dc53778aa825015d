//! Builds the environment that the workers share, from the keys and the health of the region's edges.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use livetier_node::NodeContext;
use livetier_relay::Relay;

use crate::{
    key_loader::KeyLoader,
    steering::{Directory, Health, HealthReports},
    worker::Environment,
};

/// An older table of the region's reports is ignored.
const MAX_TABLE_AGE: Duration = Duration::from_secs(5);

pub struct EnvironmentBuilder {
    context: NodeContext,
    relay: Relay,
    key_loader: KeyLoader,
}

impl EnvironmentBuilder {
    /// Fails if a stream is protected and the playback keys cannot be read.
    pub fn new(context: NodeContext, relay: Relay) -> Result<Self> {
        Ok(Self {
            key_loader: KeyLoader::new(context.clone(), Instant::now())?,
            context,
            relay,
        })
    }

    /// Reloads the keys first, if they are due.
    pub fn build_environment(&mut self, local_health: Health) -> Arc<Environment> {
        self.key_loader.update(Instant::now());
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
            local_health,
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
