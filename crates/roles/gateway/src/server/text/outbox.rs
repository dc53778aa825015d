//! One stream's subtitle sections, and its uploads that the origins do not hold yet. Both are on disk.

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::{Arc, atomic::AtomicUsize},
    time::{Duration, Instant},
};

use livetier_cmaf::InitSection;
use livetier_ingest_client::IngestError;
use livetier_sequencer::{sources::EventUpload, text::TextUpload};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{arrival::Arrival, file_names::RecentFiles, sections::Sections};
use crate::{
    core::{Disk, Failure, FailureReason},
    server::{directory::Directory, services::Services},
};

const SECTIONS_FILE: &str = "sections.json";
const UPLOAD_SUFFIX: &str = ".upload";
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// An encoder may send its next video only after this reply, so the origins are not awaited longer.
const REPLY_TIMEOUT: Duration = Duration::from_millis(200);
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Outbox {
    /// The size of the bodies that the stream's requests hold.
    pub buffered_bytes: AtomicUsize,
    pub recent_files: Mutex<RecentFiles>,
    stream: String,
    directory: Directory,
    services: Arc<Services>,
    state: Mutex<State>,
    /// Orders the writes of [`SECTIONS_FILE`].
    sections_lock: tokio::sync::Mutex<()>,
}

struct State {
    sections: Sections,
    /// The size of each upload on disk, by its number. A task uploads them while there are any.
    backlog: BTreeMap<u64, usize>,
    next_number: u64,
    used_at: Instant,
}

#[derive(Serialize, Deserialize)]
struct StoredUpload {
    #[serde(flatten)]
    arrival: Arrival,
    upload: Upload,
}

/// One request to the origins.
#[derive(Serialize, Deserialize)]
pub(crate) enum Upload {
    Text(Box<TextUpload>),
    Events(EventUpload),
}

impl Outbox {
    /// Loads the stream from `directory`, and resumes its uploads. Blocks.
    pub fn load(
        stream: &str,
        directory: PathBuf,
        services: Arc<Services>,
    ) -> io::Result<Arc<Self>> {
        let directory = Directory(directory);
        let mut backlog = BTreeMap::new();
        for name in directory.list_files()? {
            if let Some(number) = name
                .strip_suffix(UPLOAD_SUFFIX)
                .and_then(|stem| stem.parse().ok())
            {
                backlog.insert(
                    number,
                    std::fs::metadata(directory.0.join(&name))?.len() as usize,
                );
            }
        }
        // Without its section, a track's next fragment gets `missing_init`.
        let bytes = directory.read_file(SECTIONS_FILE).unwrap_or_default();
        let has_backlog = !backlog.is_empty();
        let outbox = Arc::new(Self {
            buffered_bytes: AtomicUsize::new(0),
            recent_files: Mutex::default(),
            stream: stream.into(),
            directory,
            services,
            state: Mutex::new(State {
                sections: Sections::decode(&bytes),
                next_number: backlog.keys().next_back().map_or(0, |number| number + 1),
                backlog,
                used_at: Instant::now(),
            }),
            sections_lock: tokio::sync::Mutex::default(),
        });
        if has_backlog {
            tokio::spawn(outbox.clone().upload_backlog());
        }
        Ok(outbox)
    }

    pub fn get_last_use(&self) -> Instant {
        self.state.lock().used_at
    }

    /// Returns the name and the section of the text track to which the segment `file` belongs.
    pub fn find_section(
        &self,
        run: Option<&str>,
        file: &str,
    ) -> Option<(String, Arc<InitSection>)> {
        self.state.lock().sections.find_section(run, file)
    }

    /// Returns once the section is on disk.
    pub async fn insert_section(
        self: &Arc<Self>,
        run: Option<&str>,
        file: &str,
        init: Arc<InitSection>,
    ) -> Result<(), Failure> {
        (self.state.lock().sections).insert_section(run, file, init);
        self.clone().write_sections().await
    }

    /// Adds a section that the origins have kept, unless the gateway has one for that track.
    pub fn restore_section(self: &Arc<Self>, run: &str, file: &str, init: Arc<InitSection>) {
        let sections = &mut self.state.lock().sections;
        if !sections.has_section(Some(run), file) {
            sections.insert_section(Some(run), file, init);
            tokio::spawn(self.clone().write_sections());
        }
    }

    /// Forgets the text track whose section was uploaded to `file`, which now has that of audio or video.
    pub fn forget_section(self: &Arc<Self>, run: Option<&str>, file: &str) {
        if run.is_none() {
            self.recent_files.lock().forget_unnamed_files();
        }
        if self.state.lock().sections.remove_sections(run, file) {
            tokio::spawn(self.clone().write_sections());
        }
    }

    /// Returns once the origins hold `upload`, or it is on disk.
    pub async fn send_upload(self: &Arc<Self>, upload: Upload) -> Result<(), Failure> {
        let mut stored = StoredUpload {
            arrival: Arrival::new(
                self.services.clock.boot_clock.as_ref(),
                self.services.clock.get_time(),
            ),
            upload,
        };
        let has_backlog = {
            let mut state = self.state.lock();
            state.used_at = Instant::now();
            !state.backlog.is_empty()
        };
        if !has_backlog
            && let Ok(Some(result)) =
                tokio::time::timeout(REPLY_TIMEOUT, self.call_origins(&mut stored)).await
        {
            return result;
        }
        let bytes = serde_json::to_vec(&stored).expect("an upload has only string keys");
        let (byte_count, number) = (bytes.len(), self.reserve_number(bytes.len())?);
        self.write_file(format!("{number}{UPLOAD_SUFFIX}"), bytes)
            .await?;
        let backlog = &mut self.state.lock().backlog;
        backlog.insert(number, byte_count);
        if backlog.len() == 1 {
            tokio::spawn(self.clone().upload_backlog());
        }
        Ok(())
    }

    fn reserve_number(&self, byte_count: usize) -> Result<u64, Failure> {
        let mut state = self.state.lock();
        if state.backlog.values().sum::<usize>() + byte_count > MAX_BACKLOG_BYTES {
            return Err(FailureReason::Storage.with_message(format!(
                "the origins do not answer, and the stream's spooled subtitles have reached {MAX_BACKLOG_BYTES} bytes"
            )));
        }
        state.next_number += 1;
        Ok(state.next_number - 1)
    }

    async fn upload_backlog(self: Arc<Self>) {
        let mut next_number = self.state.lock().backlog.keys().next().copied();
        while let Some(number) = next_number {
            let path = self.directory.0.join(format!("{number}{UPLOAD_SUFFIX}"));
            let bytes = tokio::fs::read(&path).await;
            if let Err(error) = &bytes
                && error.kind() != io::ErrorKind::NotFound
            {
                let message = format!(
                    "cannot read {}; remove it to skip it: {error}",
                    path.display()
                );
                (self.services.health)
                    .report_failure(&self.stream, &FailureReason::Storage.with_message(message));
                self.set_oldest_arrival(None);
                tokio::time::sleep(READ_RETRY_INTERVAL).await;
                continue;
            }
            let result = match bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
                Ok(stored) => self.repeat_upload(stored).await,
                Err(error) => Err(FailureReason::Storage.with_message(format!(
                    "the subtitles in {} are lost: {error}",
                    path.display()
                ))),
            };
            if let Err(failure) = result {
                self.services.health.report_failure(&self.stream, &failure);
            }
            // A file that remains is uploaded again after a restart, which has no further effect.
            tokio::fs::remove_file(path).await.ok();
            let backlog = &mut self.state.lock().backlog;
            backlog.remove(&number);
            next_number = backlog.keys().next().copied();
            if next_number.is_none() {
                self.set_oldest_arrival(None);
            }
        }
    }

    fn convert_arrival(&self, stored: &StoredUpload) -> i64 {
        let clock = &self.services.clock;
        (stored.arrival).to_monotonic_us(clock.boot_clock.as_ref(), clock.get_time())
    }

    fn set_oldest_arrival(&self, arrived_at_us: Option<i64>) {
        (self.services.backlog_order).set_oldest_arrival(&self.stream, arrived_at_us);
    }

    async fn repeat_upload(&self, mut stored: StoredUpload) -> Result<(), Failure> {
        self.set_oldest_arrival(Some(self.convert_arrival(&stored)));
        loop {
            match self.call_origins(&mut stored).await {
                Some(result) => return result,
                None => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Returns `None` if the upload may succeed later.
    async fn call_origins(&self, stored: &mut StoredUpload) -> Option<Result<(), Failure>> {
        let received_at_us = self.convert_arrival(stored);
        let call = (self.services).put_upload(&self.stream, &mut stored.upload, received_at_us);
        match call.await {
            Ok(()) => Some(Ok(())),
            Err(IngestError::Rejected {
                status: 400 | 413,
                message,
            }) => Some(Err(FailureReason::Incompatible.with_message(message))),
            Err(IngestError::Unavailable(_)) => None,
            // The origins answer, so they may still take the media.
            Err(_) => {
                self.set_oldest_arrival(None);
                None
            }
        }
    }

    async fn write_sections(self: Arc<Self>) -> Result<(), Failure> {
        let _guard = self.sections_lock.lock().await;
        let bytes = self.state.lock().sections.encode();
        self.write_file(SECTIONS_FILE.into(), bytes).await
    }

    async fn write_file(self: &Arc<Self>, name: String, bytes: Vec<u8>) -> Result<(), Failure> {
        let outbox = self.clone();
        let write = tokio::task::spawn_blocking(move || {
            outbox.directory.write_file(&name, &[bytes.into()])
        });
        let result = write.await.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| {
            FailureReason::Storage
                .with_message(format!("cannot write subtitles to the spool: {error}"))
        })
    }
}
