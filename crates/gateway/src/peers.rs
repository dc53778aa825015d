//! Asks the other gateways which streams they receive, so that a stream without a standby does not
//! pause for one, and a standby knows the writer's publish delay.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use livetier_control::ControlClient;
use livetier_node::{Config, NodeConfig, NodeContext, Role, status::EncoderStatus};
use parking_lot::Mutex;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Peers {
    /// The streams of all other gateways. `None` unless each has answered the latest poll.
    encoders: Mutex<Option<Vec<EncoderStatus>>>,
}

impl Peers {
    /// Returns `false` only if no other gateway has spooled parts of `stream`, or has had input for
    /// it within `max_idle_us`.
    pub fn may_have_standby(&self, stream: &str, max_idle_us: i64) -> bool {
        let is_standby = |encoder: &EncoderStatus| {
            let has_input = encoder
                .idle_ms
                .is_some_and(|idle_ms| idle_ms < max_idle_us as u64 / 1000);
            encoder.stream == stream && (has_input || encoder.pending_parts > 0)
        };
        let encoders = self.encoders.lock();
        encoders
            .as_ref()
            .is_none_or(|encoders| encoders.iter().any(is_standby))
    }

    /// Returns the highest publish delay that another gateway reports for `stream`.
    pub fn get_writer_delay_us(&self, stream: &str) -> Option<i64> {
        let encoders = self.encoders.lock();
        (encoders.iter().flatten())
            .filter(|encoder| encoder.stream == stream)
            .filter_map(|encoder| Some(i64::from(encoder.publish_delay_ms?) * 1000))
            .max()
    }

    /// Runs until it is dropped.
    pub async fn poll_gateways(&self, context: &NodeContext) {
        loop {
            let config = context.config();
            let client = ControlClient::new(config.clone());
            loop {
                let encoders = match &client {
                    Ok(client) => fetch_encoders(client, &config, context.node()).await.ok(),
                    Err(_) => None,
                };
                *self.encoders.lock() = encoders;
                tokio::time::sleep(POLL_INTERVAL).await;
                if client.is_err() || !Arc::ptr_eq(&config, &context.config()) {
                    break;
                }
            }
        }
    }
}

async fn fetch_encoders(
    client: &ControlClient,
    config: &Config,
    own_node: &NodeConfig,
) -> anyhow::Result<Vec<EncoderStatus>> {
    let peers = config
        .nodes_with_role(Role::Gateway)
        .filter(|node| node.name != own_node.name);
    let statuses = try_join_all(peers.map(|node| client.fetch_encoders(node))).await?;
    Ok(statuses.concat())
}
