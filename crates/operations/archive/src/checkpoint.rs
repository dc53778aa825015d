//! Reads and writes an archive's timeline and manifests, so that none replaces a later one of another command.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use livetier_encoding::{decode_frame, encode_frame};
use livetier_timeline::{Excerpt, TrackId};
use object_store::PutMode;

use crate::{
    manifests::{DASH_PATH, MULTIVARIANT_PATH, render_manifests},
    output::{Output, WriteResult},
};

/// One checksummed frame for each field of the [`Checkpoint`]. The second is absent if it is empty.
const TIMELINE_PATH: &str = "timeline.v3";

/// The state from which a command resumes.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Checkpoint {
    pub archived: Excerpt,
    pub lost_segments: BTreeSet<(TrackId, u64)>,
}

pub(crate) struct CheckpointStore<'a> {
    output: &'a Output,
    /// The precondition of the next write of each file that this command has seen.
    update_modes: HashMap<String, PutMode>,
    /// No checkpoint exists, so the first must replace no file.
    is_new: bool,
}

impl Checkpoint {
    fn decode(mut frames: &[u8]) -> Result<Self> {
        let describe_error = || format!("its {TIMELINE_PATH} is corrupt");
        Ok(Self {
            archived: decode_frame(&mut frames).with_context(describe_error)?,
            lost_segments: match frames.is_empty() {
                true => BTreeSet::new(),
                false => decode_frame(&mut frames).with_context(describe_error)?,
            },
        })
    }

    fn encode(&self) -> Bytes {
        let mut frames = Vec::new();
        encode_frame(&self.archived, &mut frames);
        if !self.lost_segments.is_empty() {
            encode_frame(&self.lost_segments, &mut frames);
        }
        frames.into()
    }

    /// Returns the later of two checkpoints of one archive, without the gaps that the other has filled.
    fn merge(self, other: Self) -> Result<Self> {
        let get_start = |it: &Self| (it.archived.stream.epoch, it.archived.msns.start);
        ensure!(
            get_start(&self) == get_start(&other),
            "another command has begun another archive at this --output"
        );
        let get_end = |it: &Self| (it.archived.msns.end, it.archived.stream.ended);
        let (earlier, mut later) = match get_end(&self) < get_end(&other) {
            true => (self, other),
            false => (other, self),
        };
        (later.lost_segments)
            .retain(|key| earlier.lost_segments.contains(key) || !earlier.has_segment(key));
        Ok(later)
    }

    pub fn has_segment(&self, &(id, msn): &(TrackId, u64)) -> bool {
        (self.archived.stream.tracks.get(usize::from(id)))
            .is_some_and(|track| track.get_segment(msn).is_some())
    }
}

impl<'a> CheckpointStore<'a> {
    /// Also returns the stored checkpoint, unless the archive is new.
    pub async fn open(output: &'a Output, stream_name: &str) -> Result<(Self, Option<Checkpoint>)> {
        let mut store = Self {
            output,
            update_modes: HashMap::new(),
            is_new: true,
        };
        let Some(file) = output.read_file(TIMELINE_PATH).await? else {
            for path in [MULTIVARIANT_PATH, DASH_PATH] {
                ensure!(
                    output.read_file(path).await?.is_none(),
                    "it has a {path} that is not an archive's"
                );
            }
            return Ok((store, None));
        };
        let checkpoint = Checkpoint::decode(&file.bytes)?;
        let name = &checkpoint.archived.stream.name;
        ensure!(
            **name == *stream_name,
            "it is the archive of stream {name:?}"
        );
        (store.update_modes).insert(TIMELINE_PATH.into(), file.update_mode);
        store.is_new = false;
        Ok((store, Some(checkpoint)))
    }

    /// Writes the timeline and then the manifests. Returns the checkpoint that they have, which
    /// includes any that another command has written.
    pub async fn write_checkpoint(&mut self, mut checkpoint: Checkpoint) -> Result<Checkpoint> {
        loop {
            let (content_type, bytes) = ("application/octet-stream", checkpoint.encode());
            if let Some(stored) = self.write_file(TIMELINE_PATH, content_type, bytes).await? {
                checkpoint = checkpoint.merge(Checkpoint::decode(&stored)?)?;
            } else if self.write_manifests(&checkpoint).await? {
                self.is_new = false;
                return Ok(checkpoint);
            }
        }
    }

    /// Returns `false` if another command has written a timeline since this one.
    async fn write_manifests(&mut self, checkpoint: &Checkpoint) -> Result<bool> {
        let archived = (checkpoint.archived).replace_with_gaps(&checkpoint.lost_segments);
        for file in render_manifests(&archived) {
            while (self.write_file(&file.path, file.content_type, file.bytes.clone()))
                .await?
                .is_some()
            {
                // The stored manifest is from this timeline or an earlier one, unless that has changed.
                let timeline = self.output.read_file(TIMELINE_PATH).await?;
                if timeline.is_some_and(|timeline| timeline.bytes != checkpoint.encode()) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// If the stored file is not the one that this command saw last, keeps it and returns its bytes.
    async fn write_file(
        &mut self,
        path: &str,
        content_type: &'static str,
        bytes: Bytes,
    ) -> Result<Option<Bytes>> {
        let mode = (self.update_modes.get(path).cloned()).unwrap_or(PutMode::Create);
        let write = self.output.put_file(path, content_type, bytes, mode);
        let (update_mode, stored) = match write.await? {
            WriteResult::Written(update_mode) => (update_mode, None),
            WriteResult::Conflict(file) => {
                ensure!(
                    !self.is_new,
                    "{path} exists already; another command may use this --output"
                );
                (file.update_mode, Some(file.bytes))
            }
        };
        self.update_modes.insert(path.into(), update_mode);
        Ok(stored)
    }
}

#[cfg(test)]
mod tests {
    use livetier_relay::testing::{ScriptedUpstream, build_definition};

    use super::*;

    /// Returns the checkpoints of one stream after 2, 4 and 6 segments.
    fn create_checkpoints() -> [Checkpoint; 3] {
        let upstream = ScriptedUpstream::new();
        upstream.create_stream("final", build_definition(1));
        for _ in 0..60 {
            upstream.publish_next_part("final", "v0", "part".into());
        }
        let state = upstream.copy_state();
        let stream = state.timeline().find_stream("final").unwrap();
        [2, 4, 6].map(|segment_count| Checkpoint {
            archived: stream.copy_excerpt(Some(0), segment_count),
            lost_segments: BTreeSet::new(),
        })
    }

    async fn open_store(output: &Output) -> CheckpointStore<'_> {
        CheckpointStore::open(output, "final").await.unwrap().0
    }

    async fn assert_stored(output: &Output, expected: &Checkpoint) {
        let (_, stored) = CheckpointStore::open(output, "final").await.unwrap();
        assert_eq!(stored.unwrap().encode(), expected.encode());
        for manifest in render_manifests(&expected.archived) {
            let file = output.read_file(&manifest.path).await.unwrap();
            assert_eq!(file.unwrap().bytes, manifest.bytes);
        }
    }

    #[tokio::test]
    async fn latest_checkpoint_of_two_commands_remains_in_either_order() {
        let [first, mut earlier, latest] = create_checkpoints();
        earlier.lost_segments.insert((TrackId(0), 3));
        for checkpoints in [[&latest, &earlier], [&earlier, &latest]] {
            let output = Output::open_memory();
            let mut store = open_store(&output).await;
            store.write_checkpoint(first.clone()).await.unwrap();
            let mut other_store = open_store(&output).await;
            let [other, own] = checkpoints.map(Checkpoint::clone);
            other_store.write_checkpoint(other).await.unwrap();
            let written = store.write_checkpoint(own).await.unwrap();
            assert_eq!(written.encode(), latest.encode());
            assert_stored(&output, &latest).await;
        }
    }

    #[tokio::test]
    async fn delayed_manifests_replace_no_later_ones() {
        let ([first, _, latest], output) = (create_checkpoints(), Output::open_memory());
        let mut store = open_store(&output).await;
        store.write_checkpoint(first.clone()).await.unwrap();
        let mut other_store = open_store(&output).await;
        other_store.write_checkpoint(latest.clone()).await.unwrap();
        assert!(!store.write_manifests(&first).await.unwrap());
        assert_stored(&output, &latest).await;
    }

    #[tokio::test]
    async fn first_checkpoint_replaces_no_other_content() {
        let ([first, later, _], output) = (create_checkpoints(), Output::open_memory());
        let [mut store, mut other_store] = [open_store(&output).await, open_store(&output).await];
        store.write_checkpoint(first.clone()).await.unwrap();
        assert!(other_store.write_checkpoint(later).await.is_err());
        assert_stored(&output, &first).await;
    }
}
