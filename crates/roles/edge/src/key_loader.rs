//! Keeps the playback keys current.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use livetier_node::{Config, NodeContext};
use parking_lot::Mutex;

use crate::token::PlaybackKeys;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub struct KeyLoader {
    context: NodeContext,
    keys: Arc<Mutex<Arc<PlaybackKeys>>>,
    loaded_at: Instant,
    /// The configuration for which `keys` were loaded.
    config: Arc<Config>,
}

impl KeyLoader {
    /// Fails if a stream is protected and the playback keys cannot be read.
    pub fn new(context: NodeContext, now: Instant) -> Result<Self> {
        let config = context.config();
        let keys = Arc::new(Mutex::new(Arc::new(PlaybackKeys::load_required(&config)?)));
        let reported_keys = keys.clone();
        context.add_status_source(move |status| {
            status.playback_keys_checksum = Some(reported_keys.lock().compute_checksum());
        });
        Ok(Self {
            context,
            keys,
            loaded_at: now,
            config,
        })
    }

    pub fn get_keys(&self) -> Arc<PlaybackKeys> {
        self.keys.lock().clone()
    }

    /// Reads the keys again if that is due or the configuration has changed.
    pub fn update(&mut self, now: Instant) {
        let config = self.context.config();
        if now < self.loaded_at + RELOAD_INTERVAL && Arc::ptr_eq(&config, &self.config) {
            return;
        }
        let result = PlaybackKeys::load_required(&config);
        (self.loaded_at, self.config) = (now, config);
        self.context
            .record_reload("playback keys", result.as_ref().err());
        if let Ok(keys) = result
            && keys.to_text() != self.keys.lock().to_text()
        {
            tracing::info!("playback keys loaded");
            *self.keys.lock() = Arc::new(keys);
        }
    }
}

impl PlaybackKeys {
    /// Loads the keys if `config` protects a stream.
    pub fn load_required(config: &Config) -> Result<Self> {
        if config.edge.protected_streams.is_empty() {
            return Ok(Self::default());
        }
        Self::load(&config.playback_keys_path()).context(
            "edge.protected_streams needs a key; create one with `livetier playback-token add-key`",
        )
    }
}
