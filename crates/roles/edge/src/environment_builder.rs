//! Builds the environment that the workers share, from the keys and the health of the region's edges.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use livetier_node::NodeContext;
use livetier_relay::{LoadEntry, Relay};
use livetier_timeline::SteeringPolicy;

use crate::{
    key_loader::KeyLoader,
    steering::{Directory, Health, Roster},
    worker::Environment,
};

/// A table of the region's reports expires when no shield has confirmed it for this long.
const MAX_TABLE_AGE: Duration = Duration::from_secs(5);

pub struct EnvironmentBuilder {
    context: NodeContext,
    relay: Relay,
    key_loader: KeyLoader,
    roster: Roster,
    directory: Arc<Directory>,
    /// Those from which `directory` was built.
    inputs: Option<DirectoryInputs>,
}

#[derive(PartialEq)]
struct DirectoryInputs {
    policy: SteeringPolicy,
    local_health: Health,
    /// Equal allocations compare without their elements.
    table: Option<Arc<[LoadEntry]>>,
    is_table_expired: bool,
}

impl EnvironmentBuilder {
    /// Fails if a stream is protected and the playback keys cannot be read.
    pub fn new(context: NodeContext, relay: Relay) -> Result<Self> {
        Ok(Self {
            key_loader: KeyLoader::new(context.clone(), Instant::now())?,
            roster: Roster::new(context.config(), context.node().clone()),
            directory: Arc::default(),
            inputs: None,
            context,
            relay,
        })
    }

    /// Reloads the keys first, if they are due.
    pub fn build_environment(&mut self, local_health: Health) -> Arc<Environment> {
        self.key_loader.update(Instant::now());
        let policy = self
            .relay
            .read_timeline(|_, timeline| timeline.steering().clone())
            .unwrap_or_default();
        let is_drained = policy.drained.contains(&self.context.node().name);
        self.context.set_drained(is_drained);
        let table = self.relay.watch_load_table().borrow().clone();
        self.update_directory(DirectoryInputs {
            policy,
            local_health,
            is_table_expired: (table.as_ref())
                .is_some_and(|table| table.received_at.elapsed() >= MAX_TABLE_AGE),
            table: table.map(|table| table.entries),
        });
        Arc::new(Environment {
            config: self.roster.config.clone(),
            keys: self.key_loader.get_keys(),
            has_spare_edge: self.directory.has_spare_host(self.context.node()),
            directory: self.directory.clone(),
            readiness: self.context.get_readiness_reply(),
        })
    }

    fn update_directory(&mut self, inputs: DirectoryInputs) {
        let config = self.context.config();
        if !Arc::ptr_eq(&config, &self.roster.config) {
            self.roster = Roster::new(config, self.context.node().clone());
            self.inputs = None;
        }
        if self.inputs.as_ref() == Some(&inputs) {
            return;
        }
        let has_same_table = self.inputs.as_ref().is_some_and(|previous| {
            previous.table == inputs.table && previous.is_table_expired == inputs.is_table_expired
        });
        if let Some(table) = inputs.table.as_ref().filter(|_| !has_same_table) {
            self.roster.apply_table(table);
            if inputs.is_table_expired {
                self.roster.expire_table();
            }
        }
        self.roster.set_local_health(inputs.local_health);
        self.directory = Arc::new(Directory::build(&self.roster, &inputs.policy));
        self.inputs = Some(inputs);
    }
}
