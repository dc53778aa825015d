//! Pools: edges that join and leave without a change to the configuration.
//!
//! A pool is an edge's entry with `*.` at the start of its hosts. Its *members* are named
//! `POOL-SUFFIX`, and share its certificates. Everything else about a member follows from its name,
//! so a member cannot choose its provider, its region or the host to which viewers are sent.
//! See `journal/edge-pools.md`.

use anyhow::{Context, Result, ensure};

use super::{Config, Listener, NodeConfig, Role, validation::validate_label};

impl Config {
    /// Returns the pool to which an edge called `name` belongs.
    pub fn find_pool(&self, name: &str) -> Option<&NodeConfig> {
        (self.pools.iter()).find(|pool| is_member_name(&pool.name, name))
    }

    /// Returns the entry of the node or the pool's member called `name`. `port_offset` is added to
    /// each port of a member.
    pub fn resolve_node(&self, name: &str, port_offset: u16) -> Result<NodeConfig> {
        let name = name.to_lowercase();
        let Some(pool) = self.find_pool(&name) else {
            let node = self.find_node(&name)?;
            ensure!(
                port_offset == 0,
                "{name} is not a member of a pool, so it takes no port offset"
            );
            return Ok(node.clone());
        };
        let mut member = NodeConfig {
            data_dir: pool.data_dir.join(&name),
            name,
            ..pool.clone()
        };
        let listeners = [&mut member.https, &mut member.http].into_iter().flatten();
        for listener in listeners.chain([&mut member.admin]) {
            *listener = resolve_listener(listener, &member.name, port_offset)
                .with_context(|| format!("port offset {port_offset} leads beyond port 65535"))?;
        }
        Ok(member)
    }

    /// Iterates over the nodes, and then the pools.
    pub fn iter_entries(&self) -> impl Iterator<Item = &NodeConfig> + Clone {
        self.nodes.iter().chain(&self.pools)
    }

    /// Iterates over the provider of each edge and each pool.
    pub fn iter_providers(&self) -> impl Iterator<Item = &String> + Clone {
        self.iter_entries().flat_map(|entry| &entry.provider)
    }

    /// Returns the name in the certificates of the node `name`, which for a member is its pool's.
    pub fn get_certified_name<'a>(&'a self, name: &'a str) -> &'a str {
        self.find_pool(name).map_or(name, |pool| &pool.name)
    }

    /// An error starts with the key at fault.
    pub(super) fn validate_pool(&self, pool: &NodeConfig) -> Result<()> {
        ensure!(pool.role == Role::Edge, "role: only edges form a pool");
        pool.validate()?;
        let host = pool.https.as_ref().map(Listener::advertised_host);
        ensure!(
            host.is_some_and(|host| host.starts_with("*.")),
            "https.advertise: a pool's public host must begin with \"*.\", which stands for each member's name"
        );
        for other in self.iter_entries() {
            ensure!(
                !is_member_name(&pool.name, &other.name),
                "name: {:?} could be a member of the pool {:?}",
                other.name,
                pool.name
            );
        }
        Ok(())
    }
}

/// Whether `name` is valid for a member of the pool `pool_name`.
pub(crate) fn is_member_name(pool_name: &str, name: &str) -> bool {
    name.strip_prefix(pool_name)
        .is_some_and(|suffix| suffix.starts_with('-'))
        && validate_label("name", name).is_ok()
}

fn resolve_listener(listener: &Listener, name: &str, port_offset: u16) -> Option<Listener> {
    let mut bind = listener.bind;
    bind.set_port(bind.port().checked_add(port_offset)?);
    let advertise = match &listener.advertise {
        Some(address) => {
            let (host, port) = address.rsplit_once(':')?;
            let port = port.parse::<u16>().ok()?.checked_add(port_offset)?;
            Some(format!("{}:{port}", host.replacen('*', name, 1)))
        }
        None => None,
    };
    Some(Listener { bind, advertise })
}
