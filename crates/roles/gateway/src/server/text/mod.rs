//! Subtitles and event tracks. A request that brings them leaves the stream's core before that has seen a byte of it, so
//! no rule for runs, holes or silent tracks applies to such a track.

mod arrival;
mod buffers;
mod detection;
mod events;
mod file_names;
mod lookups;
mod outbox;
mod sections;
mod upload;

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

pub(crate) use detection::{Detection, Detector};
pub(crate) use outbox::Upload;
use parking_lot::Mutex;
pub(crate) use upload::{TextRequest, receive_text};

use self::{lookups::Lookups, outbox::Outbox};
use super::{directory::list_stream_names, services::Services};
use crate::core::{Failure, FailureReason};

/// Beyond this many streams, one without a request and a backlog is forgotten.
const MAX_STREAMS: usize = 256;

/// The subtitles of the gateway's streams.
pub(crate) struct TextRegistry {
    directory: PathBuf,
    services: Arc<Services>,
    outboxes: Mutex<BTreeMap<String, Arc<Outbox>>>,
    lookups: Mutex<Lookups>,
}

impl TextRegistry {
    /// Loads the streams in the data directory, and resumes their uploads.
    pub fn open(services: Arc<Services>) -> anyhow::Result<Self> {
        let registry = Self {
            directory: services.context.node().data_dir.join("text"),
            services,
            outboxes: Mutex::default(),
            lookups: Mutex::default(),
        };
        for name in list_stream_names(&registry.directory)? {
            registry.open_outbox(&name)?;
        }
        Ok(registry)
    }

    fn find_outbox(&self, stream: &str) -> Option<Arc<Outbox>> {
        self.outboxes.lock().get(stream).cloned()
    }

    fn open_outbox(&self, stream: &str) -> Result<Arc<Outbox>, Failure> {
        let mut outboxes = self.outboxes.lock();
        if let Some(outbox) = outboxes.get(stream) {
            return Ok(outbox.clone());
        }
        if outboxes.len() >= MAX_STREAMS {
            // Requests and the upload of a backlog each hold a reference.
            let unused = (outboxes.iter()).filter(|(_, outbox)| Arc::strong_count(outbox) == 1);
            let oldest = unused.min_by_key(|(_, outbox)| outbox.get_last_use());
            let name = oldest.map(|(name, _)| name.clone()).ok_or_else(|| {
                FailureReason::Overloaded.with_message(format!(
                    "the gateway has reached its limit of {MAX_STREAMS} streams with subtitles"
                ))
            })?;
            outboxes.remove(&name);
            std::fs::remove_dir_all(self.directory.join(name)).ok();
        }
        let outbox = Outbox::load(stream, self.directory.join(stream), self.services.clone());
        let outbox = outbox
            .map_err(|error| FailureReason::Storage.with_message(format!("{stream}: {error}")))?;
        outboxes.insert(stream.into(), outbox.clone());
        Ok(outbox)
    }
}
