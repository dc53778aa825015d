//! Buffers observations and writes them from a thread, so that no proxy waits for the disk.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use livetier_checker::observation::{Observation, ObservationWriter};
use parking_lot::Mutex;
use tokio::{task::spawn_blocking, time::sleep};

const FLUSH_INTERVAL: Duration = Duration::from_secs(1);

/// A handle to one observation file. Clones share it.
#[derive(Clone)]
pub struct Recorder(Arc<Shared>);

struct Shared {
    pending: Mutex<Vec<Observation>>,
    /// `None` once the file is finished.
    writer: Mutex<Option<ObservationWriter>>,
    error: Mutex<Option<anyhow::Error>>,
}

impl Recorder {
    /// Creates a file in `directory` whose name starts with `prefix`.
    pub fn create(directory: &Path, prefix: &str) -> Result<Self> {
        let writer = Mutex::new(Some(ObservationWriter::create(directory, prefix)?));
        Ok(Self(Arc::new(Shared {
            pending: Mutex::default(),
            writer,
            error: Mutex::default(),
        })))
    }

    /// Queues `observation` for the next flush.
    pub fn record(&self, observation: Observation) {
        self.0.pending.lock().push(observation);
    }

    /// Makes the next flush fail, because observations were lost.
    pub fn record_error(&self, error: anyhow::Error) {
        self.0.error.lock().get_or_insert(error);
    }

    /// Writes the queued observations.
    pub async fn flush(&self) -> Result<()> {
        let shared = self.0.clone();
        let write_batch = move || {
            let mut writer = shared.writer.lock();
            let batch = std::mem::take(&mut *shared.pending.lock());
            writer
                .as_mut()
                .map_or(Ok(()), |writer| writer.append_batch(&batch))
        };
        spawn_blocking(write_batch)
            .await?
            .context("cannot write observations")?;
        self.0.error.lock().take().map_or(Ok(()), Err)
    }

    /// Writes the queued observations, and marks the file as complete.
    pub async fn finish_file(&self) -> Result<()> {
        self.flush().await?;
        let writer = self.0.writer.lock().take();
        writer
            .map_or(Ok(()), ObservationWriter::finish_file)
            .context("cannot write observations")
    }

    /// Flushes every second. Returns only on failure.
    pub async fn flush_periodically(&self) -> Result<()> {
        loop {
            sleep(FLUSH_INTERVAL).await;
            self.flush().await?;
        }
    }
}
