//! The layout of a file of spooled fragments, in which a corrupt bit costs at most one fragment.
//!
//! The header line has the index. The payload has each fragment once and each section twice, all
//! with hashes of their own, and ends with a copy of the index on a line of its own.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use serde::{Deserialize, Serialize};

use super::{
    disk::{self, Disk},
    old_spool::decode_part,
    spool::{FRAGMENT_OVERHEAD_BYTES, FragmentId, FragmentInfo, Media},
};

pub(crate) const EXTENSION: &str = "media";
pub(crate) const MAX_FILE_FRAGMENTS: usize = 1024;
const MAX_FILE_BYTES: usize = 4 << 20;

/// The value of a file.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct FileIndex {
    pub entries: Vec<FileEntry>,
    /// The header is corrupt, so the index comes from its copy.
    #[serde(skip)]
    pub is_copy: bool,
    /// Present if the file is a part of format version 1 or 2, which has no index of its own.
    #[serde(skip)]
    old_section: Option<Arc<InitSection>>,
}

/// A fragment, with the positions of its bytes and of its section's in the file's payload.
#[derive(Serialize, Deserialize)]
pub(crate) struct FileEntry {
    pub id: FragmentId,
    pub info: FragmentInfo,
    bytes: Range<usize>,
    section: Range<usize>,
    /// The hashes of both. With them, a copy of the section directly follows it.
    #[serde(default)]
    hashes: Option<(u64, u64)>,
}

/// Collects the fragments of one file.
#[derive(Default)]
pub(crate) struct FileBuilder {
    index: FileIndex,
    payload: Vec<Bytes>,
    length: usize,
    sections: BTreeMap<Bytes, Range<usize>>,
}

impl FileIndex {
    /// Reads the index of the file `name`, or its copy if the header is corrupt.
    pub fn read(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        match disk::read_value(disk, name) {
            Err(error) if disk::is_corruption(&error) => {
                tracing::warn!(name, %error, "reading the copy of a spool file's index");
                let bytes = disk.read_file(name)?;
                Ok(Self {
                    is_copy: true,
                    ..disk::decode_value(&bytes[find_last_line(&bytes)..])?
                })
            }
            result => result,
        }
    }

    /// Describes a part of format version 1 or 2 that has the section `init`.
    pub fn for_old_part(
        init: Arc<InitSection>,
        fragments: impl Iterator<Item = (FragmentId, FragmentInfo)>,
    ) -> Self {
        let mut length = 0;
        let entries = fragments.map(|(id, info)| {
            length += info.length;
            FileEntry {
                id,
                bytes: length - info.length..length,
                info,
                section: 0..0,
                hashes: None,
            }
        });
        Self {
            entries: entries.collect(),
            old_section: Some(init),
            is_copy: false,
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.count_media_bytes() + self.entries.len() * FRAGMENT_OVERHEAD_BYTES
    }

    /// Returns the fragments that are intact in the file's `bytes`.
    pub fn decode_fragments(&self, bytes: &Bytes) -> BTreeMap<FragmentId, Media> {
        if let Some(init) = &self.old_section {
            let ids = self.entries.iter().map(|entry| entry.id);
            return ids
                .zip(decode_part(bytes, init).unwrap_or_default())
                .collect();
        }
        let payload = disk::decode_payload(bytes);
        let is_intact = payload.is_ok();
        let payload = payload.unwrap_or_else(|_| {
            let offset = disk::find_payload_offset(bytes).unwrap_or_else(|_| {
                find_last_line(bytes).saturating_sub(self.count_media_bytes() + 1)
            });
            bytes.slice(offset..)
        });
        let slice_payload = |range: Range<usize>, hash: Option<u64>| {
            let bytes = payload.get(range)?;
            (is_intact || hash.is_none_or(|hash| hash == disk::compute_hash([bytes])))
                .then(|| payload.slice_ref(bytes))
        };
        let mut inits = BTreeMap::new();
        let fragments = self.entries.iter().filter_map(|entry| {
            let ((hash, section_hash), section) = (entry.hashes.unzip(), &entry.section);
            let init = inits.entry(section.start).or_insert_with(|| {
                let copy = section.end..section.end.saturating_add(section.len());
                let bytes = slice_payload(section.clone(), section_hash)
                    .or_else(|| slice_payload(copy, section_hash))?;
                InitSection::parse(&bytes).ok().map(Arc::new)
            });
            let init = init.clone()?;
            let fragment = Fragment::parse(slice_payload(entry.bytes.clone(), hash)?, &init);
            let fragment = Arc::new(fragment.ok()?);
            Some((entry.id, Media { init, fragment }))
        });
        let fragments = fragments.collect();
        match is_intact || self.entries.iter().all(|entry| entry.hashes.is_some()) {
            true => fragments,
            false => self.select_intact_fragments(fragments),
        }
    }

    /// Takes the readable `fragments` of a corrupt file of release 0.3.0, which has hashes only of their
    /// samples. Returns none unless those locate the corruption, which can otherwise be in any header.
    fn select_intact_fragments(
        &self,
        mut fragments: BTreeMap<FragmentId, Media>,
    ) -> BTreeMap<FragmentId, Media> {
        let mut has_corrupt_samples = false;
        for FileEntry { id, info, .. } in &self.entries {
            match fragments.get(id).map(FragmentInfo::describe_media) {
                Some(read) if (read.start_us, read.end_us) == (info.start_us, info.end_us) => {
                    if read.hash != info.hash {
                        has_corrupt_samples = true;
                        fragments.remove(id);
                    }
                }
                _ => return BTreeMap::new(),
            }
        }
        fragments.retain(|_, _| has_corrupt_samples);
        fragments
    }

    fn count_media_bytes(&self) -> usize {
        self.entries.last().map_or(0, |entry| entry.bytes.end)
    }
}

impl FileBuilder {
    /// Returns `false`, without effect, if the file is full.
    pub fn add_fragment(&mut self, id: FragmentId, info: FragmentInfo, media: &Media) -> bool {
        if self.length >= MAX_FILE_BYTES || self.index.entries.len() >= MAX_FILE_FRAGMENTS {
            return false;
        }
        let (init_bytes, fragment_bytes) = (&media.init.bytes, &media.fragment.bytes);
        if !self.sections.contains_key(init_bytes) {
            let range = self.append_bytes(init_bytes);
            self.append_bytes(init_bytes);
            self.sections.insert(init_bytes.clone(), range);
        }
        let hashes = [fragment_bytes, init_bytes].map(|bytes| disk::compute_hash([&bytes[..]]));
        let bytes = self.append_bytes(fragment_bytes);
        self.index.entries.push(FileEntry {
            id,
            info,
            bytes,
            section: self.sections[init_bytes].clone(),
            hashes: Some(hashes.into()),
        });
        true
    }

    /// Returns the file's name, chunks and index.
    pub fn finish_file(mut self) -> (String, Vec<Bytes>, FileIndex) {
        let first_id = self.index.entries.first().map_or(0, |entry| entry.id);
        self.payload.push("\n".into());
        (self.payload).extend(disk::encode_file(&self.index, Vec::new()));
        let chunks = disk::encode_file(&self.index, self.payload);
        (format!("{first_id:020}.{EXTENSION}"), chunks, self.index)
    }

    fn append_bytes(&mut self, bytes: &Bytes) -> Range<usize> {
        self.payload.push(bytes.clone());
        self.length += bytes.len();
        self.length - bytes.len()..self.length
    }
}

/// Returns the offset of the last line of `bytes`, which ends with a newline.
fn find_last_line(bytes: &[u8]) -> usize {
    let mut earlier = bytes[..bytes.len().saturating_sub(1)].iter();
    (earlier.rposition(|&byte| byte == b'\n')).map_or(0, |offset| offset + 1)
}
