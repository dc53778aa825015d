//! Stores what the gateway knows about each track, for its next start.
//!
//! A track's file has its initialization section, and the descriptions of its latest durable parts.
//! It names no part that a crash could lose, so a repetition of such a part is published.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use livetier_cmaf::InitSection;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use crate::{
    clock::{advance_time_to, get_time},
    files,
    health::{Failure, FailureReason},
    segmenter::{PartInfo, Segmenter},
    stream::{ABANDONED_US, Stream},
};

const EXTENSION: &str = "init";
/// After a restart, a repetition of an earlier segment is refused as late.
const STORED_SEGMENTS: usize = 4;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredTrack {
    Version1(String),
    Version2 {
        track: String,
        announced_at_us: i64,
        parts: Vec<PartInfo>,
        encoder_start_time: Option<String>,
    },
}

/// The checkpoints of a stream's tracks.
#[derive(Default)]
pub(crate) struct Checkpoints(HashMap<String, Checkpoint>);

#[derive(Default)]
struct Checkpoint {
    parts: BTreeMap<(u64, i64, u32), PartInfo>,
    /// The file is out of date.
    is_dirty: bool,
    /// That of the file from which the track was restored.
    encoder_start_time: Option<String>,
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Checkpoints {
    /// Restores the tracks of `segmenter` from the files in `directory` and from the `spooled` parts.
    pub fn load<'a>(
        directory: &Path,
        spooled: impl Iterator<Item = &'a PartInfo>,
        segmenter: &mut Segmenter,
    ) -> anyhow::Result<Self> {
        let (mut checkpoints, mut inits) = (Self::default(), Vec::new());
        let load_track = |path: &_| Ok((files::read_value(path)?, files::read_payload(path)?));
        for (path, (stored, bytes)) in files::load_files(directory, EXTENSION, load_track)? {
            let (track, announced_at_us, parts) = match stored {
                StoredTrack::Version1(track) => (track, 0, Vec::new()),
                StoredTrack::Version2 {
                    track,
                    announced_at_us,
                    parts,
                    encoder_start_time,
                } => {
                    checkpoints.get_checkpoint(&track).encoder_start_time = encoder_start_time;
                    (track, announced_at_us, parts)
                }
            };
            advance_time_to(
                parts
                    .iter()
                    .map(|part| part.received_at_us)
                    .fold(announced_at_us, i64::max),
            );
            parts
                .iter()
                .for_each(|part| _ = checkpoints.record_part(part));
            let age = path.metadata()?.modified()?.elapsed();
            let listened_until_us =
                age.map_or(0, |age| get_time().wall_us - age.as_micros() as i64);
            inits.push((
                track,
                (InitSection::parse(&bytes)?, announced_at_us),
                listened_until_us,
            ));
        }
        spooled.for_each(|part| _ = checkpoints.record_part(part));
        for (track, init, listened_until_us) in inits {
            segmenter.restore_track(
                &track,
                init,
                &checkpoints.list_parts(&track),
                listened_until_us,
                get_time(),
            );
        }
        Ok(checkpoints)
    }

    /// Adds a durable part. Returns whether the file must be written before the request ends: after a
    /// break, and at each segment boundary.
    pub fn record_part(&mut self, part: &PartInfo) -> bool {
        let Checkpoint {
            parts, is_dirty, ..
        } = self.0.entry(part.track.clone()).or_default();
        let follows_break = parts.values().next_back().is_none_or(|latest| {
            latest.get_run_id() != part.get_run_id()
                || latest.start_us + latest.duration_us != part.start_us
        });
        if parts
            .insert((part.period, part.segment, part.part), part.clone())
            .is_some()
        {
            return false;
        }
        let mut segment_starts = parts.iter().rev().filter(|(_, other)| other.part == 0);
        if let Some((&oldest, _)) = segment_starts.nth(STORED_SEGMENTS - 1) {
            // The previous run's last segment lets a late request of that run be recognized.
            let previous =
                segment_starts.find(|(_, other)| other.get_run_id() != part.get_run_id());
            let previous = previous.map(|(_, other)| (other.period, other.segment));
            parts.retain(|key, _| *key >= oldest || Some((key.0, key.1)) == previous);
        }
        ((std::mem::replace(is_dirty, true) || follows_break) && part.part == 0) || part.last
    }

    pub fn list_parts(&self, track: &str) -> Vec<PartInfo> {
        let checkpoint = self.0.get(track).into_iter();
        checkpoint
            .flat_map(|checkpoint| checkpoint.parts.values().cloned())
            .collect()
    }

    pub fn mark_dirty(&mut self, track: &str) {
        self.get_checkpoint(track).is_dirty = true;
    }

    pub fn remove_track(&mut self, directory: &Path, track: &str) {
        self.0.remove(track);
        files::remove_file(&get_path(directory, track));
    }

    fn get_checkpoint(&mut self, track: &str) -> &mut Checkpoint {
        self.0.entry(track.into()).or_default()
    }
}

impl Stream {
    /// If `start_time` is the one that a track was stored with, its encoder has not restarted. A
    /// changed one shows that an encoder has.
    pub fn record_encoder_start_time(&self, start_time: String) {
        let state = &mut *self.state.lock();
        let mut previous = state.encoder_start_time.as_ref();
        for (track, checkpoint) in &state.checkpoints.0 {
            let stored = checkpoint.encoder_start_time.as_ref();
            if stored == Some(&start_time) {
                state.segmenter.confirm_run(track, get_time());
            }
            previous = previous.or(stored);
        }
        if previous.is_some_and(|previous| *previous != start_time) {
            state.segmenter.record_declared_restart(get_time());
        }
        state.encoder_start_time = Some(start_time);
    }

    /// Keeps renewing the modification time of the file of each track that has fallen silent. It tells
    /// the next process from when on an encoder could have restarted unnoticed.
    pub async fn renew_checkpoints(stream: Weak<Self>) {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            let Some(stream) = stream.upgrade() else {
                return;
            };
            let tracks = stream.state.lock().segmenter.list_silent_tracks(
                RENEWAL_INTERVAL.as_micros() as i64..ABANDONED_US,
                get_time(),
            );
            for path in tracks
                .iter()
                .map(|track| get_path(&stream.directory, track))
            {
                files::run_blocking(move || File::open(path)?.set_modified(SystemTime::now()))
                    .await
                    .ok();
            }
        }
    }

    /// Brings the track's file up to date. If that fails, a file with another section is removed:
    /// after a restart, that section would be joined to this encoder's media.
    pub fn spawn_checkpoint_write(
        self: &Arc<Self>,
        track: &str,
    ) -> JoinHandle<Result<(), Failure>> {
        let (stream, track) = (self.clone(), track.to_owned());
        self.services.writes.spawn(async move {
            let result = stream.write_checkpoint(track).await;
            result.inspect_err(|failure| stream.report_failure(failure.reason, failure))
        })
    }

    async fn write_checkpoint(&self, track: String) -> Result<(), Failure> {
        let write_lock = self
            .state
            .lock()
            .checkpoints
            .get_checkpoint(&track)
            .write_lock
            .clone();
        let _guard = write_lock.lock().await;
        let (stored, bytes) = {
            let state = &mut *self.state.lock();
            let is_dirty = std::mem::take(&mut state.checkpoints.get_checkpoint(&track).is_dirty);
            let Some((init, announced_at_us)) =
                state.segmenter.get_stored_init(&track).filter(|_| is_dirty)
            else {
                return Ok(());
            };
            let (parts, track) = (state.checkpoints.list_parts(&track), track.clone());
            (
                StoredTrack::Version2 {
                    track,
                    announced_at_us,
                    parts,
                    encoder_start_time: state.encoder_start_time.clone(),
                },
                init.bytes.clone(),
            )
        };
        let path = get_path(&self.directory, &track);
        let write = files::run_blocking(move || {
            files::write_file(&path, &stored, &bytes).inspect_err(|_| {
                if path.exists()
                    && !files::read_payload(&path).is_ok_and(|payload| payload == bytes)
                {
                    files::remove_file(&path);
                }
            })
        });
        write.await.map_err(|error| {
            self.state.lock().checkpoints.mark_dirty(&track);
            FailureReason::Storage.with_message(format!(
                "cannot store the state of track {track:?}: {error}"
            ))
        })
    }
}

fn get_path(directory: &Path, track: &str) -> PathBuf {
    directory.join(format!("{track}.{EXTENSION}"))
}
