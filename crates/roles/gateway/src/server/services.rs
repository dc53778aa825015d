//! What the gateway's streams share.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use livetier_ingest_client::{IngestClient, IngestError};
use livetier_node::{ClusterAccess, Config, NodeContext, TokenScope};
use livetier_sequencer::sources::{AppendRequest, SourceSettings, SourceStatus};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    backlog_order::BacklogOrder, clock::Clock, cluster_time::ClusterTime, health::Health,
    text::Upload,
};
use crate::core::{CallError, FailureReason, Settings, Usage};

const RECONFIGURE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Services {
    pub context: NodeContext,
    pub health: Health,
    pub clock: Clock,
    pub backlog_order: BacklogOrder,
    pub client: IngestClient,
    cluster_time: Mutex<ClusterTime>,
    process_id: u64,
    totals: Mutex<Share>,
}

/// The resources of one stream, or of all.
#[derive(Clone, Copy, Default)]
pub(crate) struct Share {
    pub usage: Usage,
    /// The number of streams with a running encoder or a backlog.
    pub active_count: usize,
}

impl Services {
    pub fn new(context: &NodeContext) -> anyhow::Result<Self> {
        let config = context.config();
        Ok(Self {
            context: context.clone(),
            health: Health::register(context),
            clock: Clock::new(),
            client: IngestClient::new(
                &config,
                &list_origin_urls(&config),
                config.read_token(TokenScope::Ingest)?,
            )?,
            cluster_time: Mutex::default(),
            process_id: rand::random(),
            totals: Mutex::default(),
            backlog_order: BacklogOrder::default(),
        })
    }

    /// Returns the current settings of a stream that holds `own`.
    pub fn create_settings(&self, own: Share) -> Settings {
        let (config, totals) = (self.context.config(), *self.totals.lock());
        let settings = &config.gateway;
        Settings {
            gateway: self.context.node().name.clone(),
            process_id: self.process_id,
            boot_clock: self.clock.boot_clock.clone(),
            source: SourceSettings {
                window_s: settings.window_s,
                takeover_delay_ms: settings.takeover_delay_ms,
            },
            reorder_timeout_us: i64::from(settings.reorder_timeout_ms) * 1000,
            fairplay_key_uri: settings.fairplay_key_uri.clone(),
            spool_limit_bytes: compute_spool_share(
                (settings.spool_limit_mib as usize) << 20,
                totals.usage.spool_bytes - own.usage.spool_bytes,
                totals.active_count,
            ),
        }
    }

    /// Whether a stream that holds `own` may buffer `byte_count` more.
    pub fn has_buffer_capacity(&self, own: Share, byte_count: usize) -> bool {
        let limit_bytes = (self.context.config().gateway.buffer_limit_mib as usize) << 20;
        let free_bytes = limit_bytes.saturating_sub(self.totals.lock().usage.buffer_bytes);
        may_buffer(own.usage.buffer_bytes, byte_count, free_bytes)
    }

    pub fn replace_share(&self, previous: Share, next: Share) {
        let totals = &mut *self.totals.lock();
        let (usage, old, new) = (&mut totals.usage, previous.usage, next.usage);
        usage.buffer_bytes = usage.buffer_bytes - old.buffer_bytes + new.buffer_bytes;
        usage.spool_bytes = usage.spool_bytes - old.spool_bytes + new.spool_bytes;
        totals.active_count = totals.active_count - previous.active_count + next.active_count;
        self.health.spool_bytes.set(usage.spool_bytes as i64);
    }

    /// Sends `request` to the origins, and reports a failure.
    pub async fn call_origins(
        &self,
        request: &AppendRequest,
        bodies: &[Bytes],
    ) -> Result<SourceStatus, CallError> {
        let called_at_us = self.clock.get_time().monotonic_us;
        let result = match self
            .backlog_order
            .wait_for_outbox(request, &self.clock)
            .await
        {
            true => self.client.append_source(request, bodies).await,
            false => Err(IngestError::Unavailable(
                "earlier subtitles or events are still in the spool".into(),
            )),
        };
        if let Ok(status) = &result {
            self.record_cluster_time(called_at_us, status.sent_at_us);
        }
        result.map_err(|error| {
            let (reason, kind) = match error {
                IngestError::Rejected { status: 401, .. } => {
                    // The token may have been rotated.
                    if let Ok(token) = self.context.config().read_token(TokenScope::Ingest) {
                        self.client.set_token(token);
                    }
                    (FailureReason::InvalidToken, CallError::Unavailable)
                }
                IngestError::Rejected {
                    status: 400 | 413, ..
                } => (
                    FailureReason::Incompatible,
                    CallError::Invalid(error.to_string()),
                ),
                _ => (FailureReason::OriginUnavailable, CallError::Unavailable),
            };
            // An idle stream has no media that the failure could delay.
            if !request.is_idle {
                (self.health).report_failure(&request.stream, &reason.with_message(error));
            }
            kind
        })
    }

    /// Sends `upload`, which arrived at the monotonic time `received_at_us`.
    pub async fn put_upload(
        &self,
        stream: &str,
        upload: &mut Upload,
        received_at_us: i64,
    ) -> Result<(), IngestError> {
        let arrived_at_us = self.convert_to_cluster_time(stream, received_at_us).await?;
        let age_us = self.clock.get_time().monotonic_us - received_at_us;
        match upload {
            Upload::Text(upload) => {
                (upload.arrived_at_us, upload.age_us) = (arrived_at_us, age_us);
                self.client.put_text(upload).await
            }
            Upload::Events(upload) => {
                (upload.arrived_at_us, upload.age_us) = (arrived_at_us, age_us);
                self.client.put_events(upload).await
            }
        }
    }

    /// Asks the origins for their clock, unless a recent reply has stated it. Those of protocol
    /// version 3 do not tell it, and read only an upload's age.
    async fn convert_to_cluster_time(
        &self,
        stream: &str,
        monotonic_us: i64,
    ) -> Result<Option<i64>, IngestError> {
        loop {
            let called_at_us = self.clock.get_time().monotonic_us;
            if let Some(now_us) = self.cluster_time.lock().get_time_us(called_at_us) {
                return Ok(Some(now_us - (called_at_us - monotonic_us)));
            }
            match self.client.get_cluster_time_us(stream).await {
                Err(IngestError::Rejected {
                    status: 404 | 405, ..
                }) => return Ok(None),
                result => self.record_cluster_time(called_at_us, result?),
            }
        }
    }

    fn record_cluster_time(&self, called_at_us: i64, time_us: i64) {
        let now_us = self.clock.get_time().monotonic_us;
        (self.cluster_time.lock()).record_reply(called_at_us, now_us, time_us);
    }

    /// Keeps the client's origins, authorities and token up to date with the configuration.
    pub async fn follow_config(&self, mut configs: watch::Receiver<Arc<Config>>) {
        while configs.changed().await.is_ok() {
            let config = configs.borrow_and_update().clone();
            if let Err(error) = self.reconfigure_client(&config) {
                tracing::error!("cannot apply the configuration to the origins' client: {error:#}");
                tokio::time::sleep(RECONFIGURE_RETRY_INTERVAL).await;
                configs.mark_changed();
            }
        }
    }

    fn reconfigure_client(&self, config: &Config) -> anyhow::Result<()> {
        self.client.reconfigure(config, &list_origin_urls(config))?;
        self.client
            .set_token(config.read_token(TokenScope::Ingest)?);
        Ok(())
    }
}

fn list_origin_urls(config: &Config) -> Vec<String> {
    let config = config.clone();
    ClusterAccess { config }.origin_urls()
}

/// A stream gets more only while it holds less than is free, so it cannot take the memory that other
/// streams need.
fn may_buffer(own_bytes: usize, added_bytes: usize, free_bytes: usize) -> bool {
    own_bytes.max(added_bytes) <= free_bytes
}

/// Returns how much of `limit_bytes` a stream may use while the others use `other_bytes`. It may
/// exceed an equal share only while it leaves as much free as it holds. A single stream leaves an
/// eighth for those that start later.
fn compute_spool_share(limit_bytes: usize, other_bytes: usize, stream_count: usize) -> usize {
    let available_bytes = limit_bytes.saturating_sub(other_bytes);
    let equal_bytes = (limit_bytes / stream_count.max(1)).min(limit_bytes / 8 * 7);
    equal_bytes.clamp(available_bytes / 2, available_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_that_holds_its_share_leaves_memory_for_another() {
        let mut own_bytes = 0;
        while may_buffer(own_bytes, 10, 1000 - own_bytes) {
            own_bytes += 10;
        }
        assert_eq!(own_bytes, 510);
        assert!(may_buffer(0, 200, 1000 - own_bytes));
    }

    #[test]
    fn one_stream_leaves_spool_capacity_for_the_others() {
        assert_eq!(compute_spool_share(64, 0, 1), 56);
        assert_eq!(compute_spool_share(64, 56, 2), 8);
        assert_eq!(compute_spool_share(64, 0, 2), 32);
        assert_eq!(compute_spool_share(64, 4, 8), 30);
    }
}
