//! The rules that span several keys of the configuration.

use std::collections::HashSet;

use anyhow::{Result, anyhow, ensure};
use http::uri::Authority;

use super::{CONFIG_VERSION, Config, Listener, NodeConfig, Role};
use crate::TokenScope;

const ORIGIN_COUNT: usize = 3;
const MAX_LABEL_BYTES: usize = 63;

impl Config {
    /// Checks the whole configuration. An error starts with the key at fault.
    pub fn validate(&self) -> Result<()> {
        ensure!(
            self.version == CONFIG_VERSION,
            "version: this release reads version {CONFIG_VERSION}, not {}",
            self.version
        );
        let mut names = HashSet::new();
        for (index, node) in self.nodes.iter().enumerate() {
            node.validate()
                .map_err(|error| anyhow!("nodes[{index}].{error}"))?;
            ensure!(
                names.insert(&node.name),
                "nodes[{index}].name: {:?} is used twice",
                node.name
            );
        }
        for (index, pool) in self.pools.iter().enumerate() {
            self.validate_pool(pool)
                .map_err(|error| anyhow!("pools[{index}].{error}"))?;
            ensure!(
                names.insert(&pool.name),
                "pools[{index}].name: {:?} is used twice",
                pool.name
            );
        }
        let origin_count = self.nodes_with_role(Role::Origin).count();
        ensure!(
            origin_count == ORIGIN_COUNT,
            "nodes: a cluster needs exactly {ORIGIN_COUNT} origins, not {origin_count}"
        );
        let has_role = |role| self.iter_entries().any(|entry| entry.role == role);
        ensure!(
            has_role(Role::Shield) || !has_role(Role::Edge),
            "nodes: a cluster with edges needs at least 1 shield"
        );
        for (index, token) in self.tokens.iter().enumerate() {
            ensure!(
                token.scope != TokenScope::Admin || token.streams.is_none(),
                "tokens[{index}].streams: only an ingest token or a cache token can be limited to streams"
            );
        }
        self.origin.validate()?;
        self.shield.validate()?;
        self.edge.validate()?;
        self.gateway.validate()
    }
}

impl NodeConfig {
    /// Checks this entry alone. An error starts with the key at fault.
    pub fn validate(&self) -> Result<()> {
        validate_label("name", &self.name)?;
        validate_label("region", &self.region)?;
        if let Some(provider) = &self.provider {
            validate_label("provider", provider)?;
        }
        let role = self.role;
        for (key, is_present, is_required) in [
            ("provider", self.provider.is_some(), role == Role::Edge),
            (
                "internal",
                self.internal.is_some(),
                matches!(role, Role::Origin | Role::Shield),
            ),
            (
                "replication",
                self.replication.is_some(),
                role == Role::Origin,
            ),
            ("https", self.https.is_some(), role != Role::Shield),
        ] {
            ensure!(
                is_present || !is_required,
                "{key}: required for role {role}"
            );
            ensure!(
                is_required || !is_present,
                "{key}: not allowed for role {role}"
            );
        }
        ensure!(
            role != Role::Shield || self.http.is_none(),
            "http: not allowed for role {role}"
        );
        ensure!(
            self.https_certificate.is_some() || self.https_private_key.is_none(),
            "https_certificate: required with https_private_key"
        );
        let mut addresses = HashSet::new();
        for (key, listener) in self.listeners() {
            validate_listener(key, listener)?;
            ensure!(
                addresses.insert(listener.bind),
                "{key}.bind: {} is used twice",
                listener.bind
            );
        }
        Ok(())
    }
}

fn validate_listener(key: &str, listener: &Listener) -> Result<()> {
    ensure!(
        listener.bind.port() != 0,
        "{key}.bind: the port must not be 0"
    );
    match &listener.advertise {
        Some(address) => ensure!(
            address.parse::<Authority>().is_ok_and(|authority| {
                !authority.host().is_empty()
                    && !address.contains('@')
                    && authority.port_u16().is_some_and(|port| port != 0)
            }),
            "{key}.advertise: expected HOST:PORT, not {address:?}"
        ),
        None => ensure!(
            !listener.bind.ip().is_unspecified(),
            "{key}.advertise: required when bind is {}",
            listener.bind
        ),
    }
    Ok(())
}

pub(super) fn validate_label(key: &str, label: &str) -> Result<()> {
    ensure!(
        (1..=MAX_LABEL_BYTES).contains(&label.len())
            && label.trim_matches('-') == label
            && label
                .bytes()
                .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-')),
        "{key}: expected 1 to {MAX_LABEL_BYTES} lowercase letters, digits and inner hyphens, not {label:?}"
    );
    Ok(())
}
