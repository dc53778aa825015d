//! Waits for the gateways' backlog of a stream, which ending the stream would discard.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use livetier_node::{NodeConfig, Role, status::EncoderStatus};
use tokio::time::{Instant, sleep};

use crate::client::ControlClient;

/// A running encoder has up to this many parts of each track on their way to the origins.
const MAX_LIVE_PENDING_PARTS: u64 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Exceeds a gateway's wait for a missing track or for a takeover, at usual segment durations.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);

impl ControlClient {
    /// Returns the streams of the gateway `node`. Fails unless it is ready, because a starting gateway
    /// lists no stream until it has loaded its spool.
    pub async fn fetch_encoders(&self, node: &NodeConfig) -> Result<Vec<EncoderStatus>> {
        let status = self.fetch_status(node).await?;
        ensure!(status.ready, "it is starting or stopping");
        Ok(status.encoders)
    }

    /// Fails unless each gateway reports no input for the stream `name` within `min_idle_ms`.
    pub async fn require_idle_encoders(&self, name: &str, min_idle_ms: u64) -> Result<()> {
        for node in self.config.nodes_with_role(Role::Gateway) {
            let is_running = |encoder: &EncoderStatus| {
                encoder.stream == name
                    && encoder.idle_ms.is_some_and(|idle_ms| idle_ms < min_idle_ms)
            };
            let encoders = self.fetch_encoders(node).await?;
            ensure!(
                !encoders.iter().any(is_running),
                "{} has received its media within {min_idle_ms} ms",
                node.name
            );
        }
        Ok(())
    }

    /// Waits until no gateway that answers has a backlog of the stream `name`, or a part from before
    /// this call. With `requires_all`, fails if a gateway does not answer.
    pub async fn wait_for_spools(
        &self,
        name: &str,
        track_count: usize,
        requires_all: bool,
    ) -> Result<()> {
        let gateways = Vec::from_iter(self.config.nodes_with_role(Role::Gateway));
        let (mut min_count, mut progressed_at) = (u64::MAX, Instant::now());
        let started_at = Instant::now();
        loop {
            let elapsed_ms = started_at.elapsed().as_millis() as u64;
            let statuses = join_all(gateways.iter().map(|node| self.fetch_encoders(node))).await;
            for (node, status) in gateways.iter().zip(&statuses) {
                if let Err(error) = status
                    && requires_all
                {
                    bail!(
                        "{} may have spooled parts and does not answer ({})",
                        node.name,
                        error.root_cause()
                    );
                }
            }
            let has_backlog = |encoder: &&EncoderStatus| {
                // Only input since the previous poll shows that the encoder has not just stopped.
                let is_running = min_count < u64::MAX
                    && encoder
                        .idle_ms
                        .is_some_and(|idle_ms| u128::from(idle_ms) < POLL_INTERVAL.as_millis());
                let max_count = u64::from(is_running) * MAX_LIVE_PENDING_PARTS * track_count as u64;
                encoder.stream == name
                    && (encoder.pending_parts > max_count
                        || encoder.pending_age_ms >= Some(elapsed_ms))
            };
            let encoders = statuses.iter().flatten().flatten();
            let part_count: u64 = encoders
                .filter(has_backlog)
                .map(|encoder| encoder.pending_parts)
                .sum();
            if part_count == 0 {
                return Ok(());
            }
            if part_count < min_count {
                (min_count, progressed_at) = (part_count, Instant::now());
            }
            ensure!(
                progressed_at.elapsed() < PROGRESS_TIMEOUT,
                "a gateway cannot publish {part_count} spooled parts (see livetier status)"
            );
            sleep(POLL_INTERVAL).await;
        }
    }
}
