//! Connects a relay to its node: the configuration, mutual TLS and the admin listener.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{Router, http::StatusCode, routing::post};
use futures::future::select_ok;
use livetier_node::{
    Config, NodeConfig, NodeContext, Role,
    status::{CacheStatus, NodeStatus},
    tls::Identity,
};
use livetier_wire::QuicTransport;
use tokio::{
    net::{TcpStream, lookup_host},
    time::timeout,
};

use crate::{
    Relay, RelayOptions, Transport,
    engine::{Input, RelayRole, UpstreamSpec},
    link::REFUSAL_DELAY,
};

/// A new attempt finds a restored path sooner than the retransmission of a SYN does.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(600);

impl RelayOptions {
    /// Returns the options of the shield or edge of `context`, without a disk.
    pub fn from_context(context: &NodeContext, cache_bytes: u64) -> Self {
        let (node, tcp_context, quic_context) = (context.node(), context.clone(), context.clone());
        Self {
            role: if node.role == Role::Shield {
                RelayRole::Shield
            } else {
                RelayRole::Edge
            },
            upstreams: list_upstreams(&context.config(), node),
            connector: Arc::new(move |name| Box::pin(connect_with_tcp(tcp_context.clone(), name))),
            quic_connector: Arc::new(move |name| {
                Box::pin(connect_with_quic(quic_context.clone(), name))
            }),
            cache_bytes,
            disk: None,
        }
    }
}

pub(crate) fn attach_to_node(relay: &Relay, context: &NodeContext) {
    relay.metrics.register_all(context);
    let status_relay = relay.clone();
    context.add_status_source(move |status| fill_status(&status_relay, status));
    let admin_relay = relay.clone();
    let evict_cache = move || async move {
        admin_relay.evict_cache();
        StatusCode::NO_CONTENT
    };
    context.add_admin_routes(Router::new().route("/v1/cache/evict", post(evict_cache)));

    let (mut configs, node, channels) = (
        context.watch_config(),
        context.node().clone(),
        relay.channels.clone(),
    );
    tokio::spawn(async move {
        while configs.changed().await.is_ok() {
            channels.send_input(Input::UpstreamsChanged(list_upstreams(
                &configs.borrow(),
                &node,
            )));
        }
    });
}

/// A shield rotates each group of upstreams by its index, so a region's shields prefer different origins.
fn list_upstreams(config: &Config, node: &NodeConfig) -> Vec<UpstreamSpec> {
    let node_index = config.find_sibling_index(node).unwrap_or(0);
    let is_shield = node.role == Role::Shield;
    let origins = config
        .nodes_with_role(Role::Origin)
        .filter(|_| is_shield)
        .collect();
    let shields = config
        .nodes_with_role(Role::Shield)
        .filter(|shield| shield.name != node.name);
    let (local_shields, mut remote_shields): (Vec<_>, Vec<_>) =
        shields.partition(|shield| shield.region == node.region);
    if is_shield {
        // Neighbouring shields then choose different redundant peers in each remote region.
        remote_shields.sort_by_key(|shield| &shield.region);
        for region in remote_shields.chunk_by_mut(|left, right| left.region == right.region) {
            region.rotate_left(node_index % region.len());
        }
    }
    let groups = [
        (origins, false, false),
        (local_shields, is_shield, false),
        (remote_shields, is_shield, true),
    ];
    let specs = groups
        .into_iter()
        .flat_map(|(mut group, is_peer, is_remote)| {
            if !is_shield {
                config.sort_shields(node, &mut group);
            } else if !is_remote {
                let rotation = node_index % group.len().max(1);
                group.rotate_left(rotation);
            }
            group.into_iter().map(move |upstream| UpstreamSpec {
                name: upstream.name.as_str().into(),
                region: upstream.region.as_str().into(),
                address: upstream
                    .internal
                    .as_ref()
                    .map(|listener| listener.advertised_address().to_string()),
                is_peer,
                is_remote,
            })
        });
    specs.collect()
}

async fn connect_with_tcp(context: NodeContext, name: Arc<str>) -> io::Result<Box<dyn Transport>> {
    let (addresses, identity) = resolve_node(&context, &name).await?;
    let attempts = (addresses.into_iter()).map(|address| Box::pin(TcpStream::connect(address)));
    let (socket, _) = timeout(CONNECT_TIMEOUT, select_ok(attempts)).await??;
    Ok(Box::new(
        context.tls().connect_peer(socket, &identity).await?,
    ))
}

async fn connect_with_quic(context: NodeContext, name: Arc<str>) -> io::Result<Box<dyn Transport>> {
    let (addresses, identity) = resolve_node(&context, &name).await?;
    let connect = |address| {
        Box::pin(QuicTransport::connect_peer(
            address,
            context.tls(),
            &identity,
        ))
    };
    let (transport, _) = select_ok(addresses.into_iter().map(connect)).await?;
    Ok(Box::new(transport))
}

/// Returns the addresses of the internal listener of the node `name`, and its identity.
async fn resolve_node(
    context: &NodeContext,
    name: &str,
) -> io::Result<(Vec<SocketAddr>, Identity)> {
    let config = context.config();
    let upstream = config.find_node(name).map_err(io::Error::other)?;
    let listener = upstream
        .internal
        .as_ref()
        .ok_or_else(|| io::Error::other(format!("{name} has no internal listener")))?;
    let addresses = lookup_host(listener.advertised_address()).await?;
    Ok((addresses.collect(), upstream.identity()))
}

fn fill_status(relay: &Relay, status: &mut NodeStatus) {
    relay.read_timeline(|_, timeline| {
        status.sequence = Some(timeline.sequence());
        status.streams = timeline.iter_names().map(|name| name.to_string()).collect();
    });
    let confirmation = relay.get_state().freshness.confirmation;
    status.lag_ms =
        confirmation.map(|confirmation| confirmation.sent_at.elapsed().as_millis() as u64);
    status.upstreams = relay.channels.upstreams.lock().clone();
    let refusal = relay.channels.refusal.lock().clone();
    status.warnings.extend(
        refusal
            .filter(|(_, instant)| instant.elapsed() < 2 * REFUSAL_DELAY)
            .map(|(warning, _)| warning),
    );
    status.cache = Some(CacheStatus {
        hits: relay.metrics.hit_lookups.get(),
        collapsed: relay.metrics.collapsed_lookups.get(),
        fills: relay.metrics.missed_lookups.get(),
        used_bytes: relay.metrics.cache_bytes.get() as u64,
    });
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::{
        Shared,
        engine::{Action, Engine},
    };

    /// Returns the upstreams of a shield whose last origin listens on `last_origin_port`.
    fn list_shield_upstreams(last_origin_port: u16) -> Vec<UpstreamSpec> {
        let mut text =
            String::from("version = 1\nca_certificate = 'ca.pem'\nsecrets_dir = 'secrets'\n");
        let nodes = [
            ("origin", 1100),
            ("origin", 1200),
            ("origin", last_origin_port),
            ("shield", 1400),
        ];
        for (index, (role, port)) in nodes.into_iter().enumerate() {
            text += &format!(
                "[[nodes]]\nname = 'n{index}'\nrole = '{role}'\nregion = 'r'\ndata_dir = 'n{index}'\n"
            );
            let listeners = ["admin", "internal", "https", "replication"];
            for (name, port) in
                listeners
                    .iter()
                    .zip(port..)
                    .take(if role == "origin" { 4 } else { 2 })
            {
                text += &format!("{name} = {{ bind = '127.0.0.1:{port}' }}\n");
            }
        }
        let config = Config::parse(&text).unwrap();
        list_upstreams(&config, &config.nodes[3])
    }

    #[test]
    fn changed_address_replaces_only_that_upstream() {
        let now = Instant::now();
        let mut engine = Engine::new(Arc::new(Shared::new(RelayRole::Shield, 0)), now);
        let mut apply_config = |last_origin_port| {
            let specs = list_shield_upstreams(last_origin_port);
            engine.handle_input(Input::UpstreamsChanged(specs), now);
            Vec::from_iter(std::iter::from_fn(|| engine.poll_action()))
        };
        assert_eq!(apply_config(1300).len(), 3);
        assert!(apply_config(1300).is_empty());
        let actions = apply_config(1500);
        assert!(
            matches!(
                actions[..],
                [Action::RemoveUpstream(_), Action::AddUpstream(..)]
            ),
            "{actions:?}"
        );
    }
}
