//! The fragments of one stream that the origins do not hold yet.
//!
//! A fragment is uploaded from memory, and goes to disk only if it is still here after
//! [`WRITE_DELAY_US`]. So in normal running the disk adds no latency, and its failure stops nothing.
//! One file holds all fragments that were waiting for a write, and is removed with the last of them.

use std::{cmp::Ordering, collections::BTreeMap, fmt, io, sync::Arc};

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use livetier_sequencer::sources::{EncoderPosition, Fingerprint};
use serde::{Deserialize, Serialize};

use super::{
    disk::{self, Disk, DiskOperation, DiskReply, DiskRequest},
    spool_file::{EXTENSION, FileBuilder, FileEntry, FileIndex, MAX_FILE_FRAGMENTS},
};
use crate::failure::{Failure, FailureReason};

pub(crate) const WRITE_DELAY_US: i64 = 100_000;
const RETRY_INTERVAL_US: i64 = 200_000;
/// A file that stays absent for this long is lost.
const MISSING_FILE_TIMEOUT_US: i64 = 30_000_000;
/// Written fragments stay in memory while the spool is smaller than this.
const MAX_CACHED_BYTES: usize = 4 << 20;
/// Added to each fragment's length, so that the byte limits also bound the number of fragments.
pub(crate) const FRAGMENT_OVERHEAD_BYTES: usize = 2 << 10;

/// Increases in the order of arrival.
pub(crate) type FragmentId = u64;

#[derive(Default)]
pub(crate) struct Spool {
    fragments: BTreeMap<FragmentId, SpooledFragment>,
    files: BTreeMap<String, SpoolFile>,
    /// The running time at which each fragment that is only in memory must be written.
    write_deadlines: BTreeMap<FragmentId, i64>,
    is_writing: bool,
    write_retry_at_us: i64,
    pub next_id: FragmentId,
    file_bytes: usize,
    unwritten_bytes: usize,
    pub requests: Vec<DiskRequest>,
}

pub(crate) struct SpooledFragment {
    pub info: FragmentInfo,
    /// `None` while it is only on disk.
    pub media: Option<Media>,
    /// The origins hold the samples before this decode time.
    pub pending_from_us: i64,
    /// From this running time on, a part that ends with the fragment waits for no further one.
    pub flush_at_us: i64,
    /// A request may have got 200 for it.
    pub is_confirmed: bool,
    file: Option<String>,
}

#[derive(Clone)]
pub(crate) struct Media {
    pub init: Arc<InitSection>,
    pub fragment: Arc<Fragment>,
}

/// What is known about a fragment without reading it. Times ending in `_at_us` are on the cluster
/// clock, and the others are decode times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct FragmentInfo {
    pub source: String,
    pub track: String,
    /// That of the source.
    pub started_at_us: i64,
    pub arrived_at_us: i64,
    /// A correction of the clock has been applied to `arrived_at_us`.
    pub is_corrected: bool,
    /// The time for which this process had reached the origins when the fragment arrived.
    #[serde(skip)]
    pub reachable_at_us: i64,
    pub start_us: i64,
    pub last_sample_us: i64,
    pub end_us: i64,
    pub length: usize,
    /// Covers the data of all samples.
    pub hash: u64,
    pub sequence_number: u32,
    /// From the request's path.
    pub segment_number: Option<u64>,
    /// What was added to the encoder's decode times, if the run has a name.
    pub shift_us: Option<i64>,
    /// The direction in which this process has moved the fragment among its run's generations,
    /// after comparing it with a recording.
    #[serde(skip)]
    pub generation_change: Option<Ordering>,
    /// The end of the fragment that the encoder produced just before this one, if that is known.
    pub previous_end_us: Option<i64>,
    /// The hash of the last sample's [`Fingerprint`].
    pub last_sample_hash: u64,
    /// The sample that preceded the fragment in its request, if that has a run name.
    pub previous_sample: Option<Fingerprint>,
    /// The encoder starts the track's segments with `styp` boxes.
    pub has_marks: bool,
    /// The longest time between two key frames of the track so far.
    pub key_frame_interval_us: i64,
    /// The part in which an earlier release may have published the fragment ends at this time.
    pub part_end_us: Option<i64>,
}

struct SpoolFile {
    index: FileIndex,
    /// The number of entries that are still in the spool.
    pending_count: usize,
    state: FileState,
    read_retry_at_us: i64,
    missing_since_us: Option<i64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FileState {
    Writing,
    Idle,
    Reading,
}

/// A failed disk operation.
pub(crate) enum DiskFailure {
    /// The fragments stay in memory, and the write is repeated.
    Write(Failure),
    /// The read is repeated.
    Read(Failure),
    /// The caller must remove the fragments.
    Loss(Failure, Vec<FragmentId>),
}

impl Spool {
    /// Loads the index of each file. Also returns the number of corrupt files.
    pub fn load(disk: &dyn Disk) -> io::Result<(Self, usize)> {
        let mut spool = Self::default();
        let files = disk::load_files(disk, EXTENSION, |name| FileIndex::read(disk, name))?;
        for (name, index) in files.values {
            spool.insert_stored_file(&name, index);
        }
        Ok((spool, files.corrupt_count))
    }

    /// Returns the number of files whose index was read from its copy.
    pub fn count_repaired_files(&self) -> usize {
        (self.files.values().filter(|file| file.index.is_copy)).count()
    }

    /// Adds the fragments of a file that an earlier process has written.
    pub fn insert_stored_file(&mut self, name: &str, index: FileIndex) {
        let mut file = SpoolFile::new(index, FileState::Idle);
        for FileEntry { id, info, .. } in &file.index.entries {
            self.next_id = self.next_id.max(id.saturating_add(1));
            // A write that was reported as failed may have left a copy.
            if self.fragments.contains_key(id) {
                file.pending_count -= 1;
                continue;
            }
            let fragment = SpooledFragment {
                is_confirmed: true,
                file: Some(name.into()),
                ..SpooledFragment::new(info.clone(), None)
            };
            self.fragments.insert(*id, fragment);
        }
        self.file_bytes += file.index.count_bytes();
        self.files.insert(name.into(), file);
        self.remove_unused_file(name);
    }

    /// Adds a fragment that goes to disk at the running time `write_at_us`.
    pub fn insert_fragment(&mut self, fragment: SpooledFragment, write_at_us: i64) -> FragmentId {
        let id = self.next_id;
        self.next_id += 1;
        self.unwritten_bytes += fragment.count_memory_bytes();
        self.write_deadlines.insert(id, write_at_us);
        self.fragments.insert(id, fragment);
        id
    }

    pub fn remove_fragment(&mut self, id: FragmentId) -> Option<SpooledFragment> {
        let fragment = self.fragments.remove(&id)?;
        if self.write_deadlines.remove(&id).is_some() {
            self.unwritten_bytes -= fragment.count_memory_bytes();
        }
        if let Some(name) = &fragment.file
            && let Some(file) = self.files.get_mut(name)
        {
            file.pending_count -= 1;
            self.remove_unused_file(name);
        }
        Some(fragment)
    }

    /// `id` must be in the spool.
    pub fn get_fragment(&self, id: FragmentId) -> &SpooledFragment {
        &self.fragments[&id]
    }

    pub fn find_fragment_mut(&mut self, id: FragmentId) -> Option<&mut SpooledFragment> {
        self.fragments.get_mut(&id)
    }

    /// Yields the fragments in the order of their arrival.
    pub fn list_fragments(&self) -> impl ExactSizeIterator<Item = (&FragmentId, &SpooledFragment)> {
        self.fragments.iter()
    }

    pub fn list_infos_mut(&mut self) -> impl Iterator<Item = &mut FragmentInfo> {
        (self.fragments.values_mut()).map(|fragment| &mut fragment.info)
    }

    /// Whether the fragment is on disk, or has left the spool.
    pub fn is_durable(&self, id: FragmentId) -> bool {
        !self.write_deadlines.contains_key(&id)
    }

    /// Whether the fragment is only in memory, although it should be on disk by now.
    pub fn is_write_due(&self, id: FragmentId, running_us: i64) -> bool {
        (self.write_deadlines.get(&id)).is_some_and(|&deadline_us| deadline_us <= running_us)
    }

    pub fn count_unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    pub fn count_bytes(&self) -> usize {
        self.unwritten_bytes + self.file_bytes
    }

    /// Writes the fragment no later than at the running time `write_at_us`.
    pub fn advance_write(&mut self, id: FragmentId, write_at_us: i64) {
        if let Some(deadline_us) = self.write_deadlines.get_mut(&id) {
            *deadline_us = write_at_us.min(*deadline_us);
        }
    }

    /// Starts a write of the oldest unwritten fragments, if one of them is due.
    pub fn start_write(&mut self, running_us: i64) {
        let mut deadlines = self.write_deadlines.values().take(MAX_FILE_FRAGMENTS);
        if self.is_writing
            || running_us < self.write_retry_at_us
            || !deadlines.any(|&deadline_us| deadline_us <= running_us)
        {
            return;
        }
        let mut builder = FileBuilder::default();
        for id in self.write_deadlines.keys() {
            let fragment = &self.fragments[id];
            let media = fragment.media.as_ref();
            let media = media.expect("an unwritten fragment is in memory");
            if !builder.add_fragment(*id, fragment.info.clone(), media) {
                break;
            }
        }
        let (name, chunks, index) = builder.finish_file();
        for entry in &index.entries {
            (self.fragments.entry(entry.id))
                .and_modify(|fragment| fragment.file = Some(name.clone()));
        }
        (self.files).insert(name.clone(), SpoolFile::new(index, FileState::Writing));
        self.is_writing = true;
        self.push_request(&name, DiskOperation::Write(chunks));
    }

    /// Starts to read the fragment's file, unless the fragment is in memory.
    pub fn start_read(&mut self, id: FragmentId, running_us: i64) {
        let fragment = &self.fragments[&id];
        if let Some(name) = fragment.file.as_ref().filter(|_| fragment.media.is_none())
            && let Some(file) = self.files.get_mut(name)
            && file.state == FileState::Idle
            && running_us >= file.read_retry_at_us
        {
            file.state = FileState::Reading;
            self.push_request(&name.clone(), DiskOperation::Read);
        }
    }

    pub fn handle_reply(&mut self, reply: DiskReply, running_us: i64) -> Result<(), DiskFailure> {
        let DiskReply { name, result } = reply;
        let Some(file) = self.files.get_mut(&name) else {
            return Ok(());
        };
        let result = match std::mem::replace(&mut file.state, FileState::Idle) {
            FileState::Writing => self.finish_write(&name, result.map(drop), running_us),
            _ => (result.map_err(|error| self.record_read_error(&name, &error, running_us)))
                .and_then(|bytes| self.attach_media(&name, &bytes)),
        };
        self.remove_unused_file(&name);
        result
    }

    fn finish_write(
        &mut self,
        name: &str,
        result: io::Result<()>,
        running_us: i64,
    ) -> Result<(), DiskFailure> {
        self.is_writing = false;
        if let Err(error) = result {
            for id in self.list_file_fragments(name) {
                (self.fragments.entry(id)).and_modify(|fragment| fragment.file = None);
            }
            self.files.remove(name);
            self.write_retry_at_us = running_us + RETRY_INTERVAL_US;
            let message = format!("cannot write to the spool: {error}");
            return Err(DiskFailure::Write(
                FailureReason::Storage.with_message(message),
            ));
        }
        self.file_bytes += self.files[name].index.count_bytes();
        for id in self.list_file_fragments(name) {
            self.write_deadlines.remove(&id);
            self.unwritten_bytes -= self.fragments[&id].count_memory_bytes();
            if self.file_bytes > MAX_CACHED_BYTES {
                (self.fragments.entry(id)).and_modify(|fragment| fragment.media = None);
            }
        }
        Ok(())
    }

    fn attach_media(&mut self, name: &str, bytes: &Bytes) -> Result<(), DiskFailure> {
        let (mut fragments, mut lost_ids) =
            (self.files[name].index.decode_fragments(bytes), Vec::new());
        for id in self.list_file_fragments(name) {
            let spooled = self.fragments.get_mut(&id).expect("the file lists it");
            spooled.media = spooled.media.take().or(fragments.remove(&id));
            lost_ids.extend(spooled.media.is_none().then_some(id));
        }
        match lost_ids.is_empty() {
            true => Ok(()),
            false => Err(describe_loss(name, "checksum mismatch", lost_ids)),
        }
    }

    fn record_read_error(&mut self, name: &str, error: &io::Error, running_us: i64) -> DiskFailure {
        let ids = self.list_file_fragments(name);
        let file = self.files.get_mut(name).expect("the caller has found it");
        file.read_retry_at_us = running_us + RETRY_INTERVAL_US;
        file.missing_since_us = (file.missing_since_us.or(Some(running_us)))
            .filter(|_| error.kind() == io::ErrorKind::NotFound);
        let is_missing = (file.missing_since_us)
            .is_some_and(|since_us| running_us - since_us >= MISSING_FILE_TIMEOUT_US);
        if is_missing || disk::is_corruption(error) {
            return describe_loss(name, error, ids);
        }
        let message = format!("cannot read the spool file {name}: {error}");
        DiskFailure::Read(FailureReason::Storage.with_message(message))
    }

    fn list_file_fragments(&self, name: &str) -> Vec<FragmentId> {
        let ids = self.files[name].index.entries.iter().map(|entry| entry.id);
        let is_in_file = |id: &FragmentId| {
            (self.fragments.get(id)).is_some_and(|fragment| fragment.file.as_deref() == Some(name))
        };
        ids.filter(is_in_file).collect()
    }

    fn remove_unused_file(&mut self, name: &str) {
        if let Some(file) = self.files.get(name)
            && file.pending_count == 0
            && file.state == FileState::Idle
        {
            self.file_bytes -= file.index.count_bytes();
            self.files.remove(name);
            self.push_request(name, DiskOperation::Remove);
        }
    }

    fn push_request(&mut self, name: &str, operation: DiskOperation) {
        let name = name.into();
        self.requests.push(DiskRequest { name, operation });
    }
}

impl SpooledFragment {
    pub fn new(info: FragmentInfo, media: Option<Media>) -> Self {
        Self {
            pending_from_us: info.start_us,
            info,
            media,
            flush_at_us: i64::MIN,
            is_confirmed: false,
            file: None,
        }
    }

    fn count_memory_bytes(&self) -> usize {
        self.info.length + FRAGMENT_OVERHEAD_BYTES
    }
}

impl FragmentInfo {
    /// Returns `None` unless the fragment's run has a name.
    pub fn find_position(&self) -> Option<EncoderPosition> {
        Some(EncoderPosition {
            segment_number: self.segment_number,
            sequence_number: self.sequence_number,
            start_us: self.start_us,
            arrived_at_us: self.arrived_at_us,
            shift_us: self.shift_us?,
        })
    }

    pub fn get_last_sample(&self) -> Fingerprint {
        Fingerprint {
            time_us: self.last_sample_us,
            hash: self.last_sample_hash,
        }
    }

    /// Whether the fragment's request had another sample than `sample` just before it.
    pub fn has_other_predecessor(&self, sample: Fingerprint) -> bool {
        (self.previous_sample).is_some_and(|previous| previous != sample)
    }

    /// Returns the fields that follow from `media` alone.
    pub fn describe_media(Media { init, fragment }: &Media) -> Self {
        let last = &fragment.samples[fragment.samples.len() - 1];
        let last_sample = Fingerprint::compute(init.convert_to_us(last.decode_time), &last.data);
        Self {
            start_us: fragment.start_us,
            last_sample_us: last_sample.time_us,
            last_sample_hash: last_sample.hash,
            end_us: fragment.end_us,
            length: fragment.bytes.len(),
            hash: disk::compute_hash(fragment.samples.iter().map(|sample| &sample.data[..])),
            sequence_number: fragment.sequence_number,
            has_marks: fragment.starts_segment,
            ..Self::default()
        }
    }
}

impl SpoolFile {
    fn new(index: FileIndex, state: FileState) -> Self {
        Self {
            pending_count: index.entries.len(),
            index,
            state,
            read_retry_at_us: i64::MIN,
            missing_since_us: None,
        }
    }
}

fn describe_loss(name: &str, cause: impl fmt::Display, ids: Vec<FragmentId>) -> DiskFailure {
    let message = format!(
        "{} spooled fragments are lost with {name}: {cause}",
        ids.len()
    );
    DiskFailure::Loss(FailureReason::Storage.with_message(message), ids)
}
