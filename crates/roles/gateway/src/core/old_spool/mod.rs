//! Uploads a spool of format version 1 or 2 from its own files, so it needs no free space.
//!
//! Those spools hold numbered parts, and a file for each track's initialization section. The parts
//! that share a clock become one source, which keeps their boundaries so that the origins recognize
//! the last one that they have published. No file is removed while another depends on it, so a crash
//! only repeats uploads.

mod files;

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use files::{OldFiles, find_section};
use livetier_cmaf::{FragmentReader, InitSection, Item, Splitter};
use livetier_sequencer::sources::SourceStatus;

use super::{
    disk::{self, Disk, DiskOperation, DiskRequest},
    runs::{FIXED_URL_FILE, Runs},
    sources::Sources,
    spool::{FragmentId, FragmentInfo, Media, Spool},
    spool_file::FileIndex,
};
use crate::failure::FailureReason;

/// A part's number determines the identifiers of its fragments. So they are the same after a restart,
/// precede those that have arrived since, and follow those of a conversion by release 0.3.0.
const FIRST_FRAGMENT_ID: FragmentId = 1 << 40;
const IDS_PER_PART: FragmentId = 1 << 20;

/// The files of earlier versions that a stream still has.
#[derive(Default)]
pub(crate) struct OldSpool {
    /// The index of each unreleased part's segment, by the name of the part's file.
    segment_indices: BTreeMap<String, usize>,
    /// Only the first part of a segment has the section, so its files are removed together.
    segments: Vec<Segment>,
    /// The files other than parts.
    other_names: Vec<String>,
    /// The parts of segments that had begun on the origins, and whose section only those still have.
    waiting_parts: Vec<Part>,
    published_hashes: BTreeMap<String, u64>,
    removable_names: Vec<String>,
}

#[derive(Default)]
struct Segment {
    released_names: Vec<String>,
    part_count: usize,
}

struct Part {
    name: String,
    /// The content of its file.
    bytes: Bytes,
    /// The fields that its fragments share.
    info: FragmentInfo,
}

impl OldSpool {
    /// Adds the parts on `disk` to `spool`, and the encoder that may still run to `runs`. Also returns
    /// the number of corrupt files.
    pub fn load(
        disk: &dyn Disk,
        gateway: &str,
        spool: &mut Spool,
        runs: &mut Runs,
    ) -> io::Result<(Self, usize)> {
        let files = OldFiles::load(disk, gateway)?;
        let (mut old, mut corrupt_count) = (Self::default(), files.corrupt_count);
        let mut parts = Vec::new();
        let (mut starts_us, mut current_segments) = (BTreeMap::new(), BTreeMap::new());
        for (name, stored) in &files.parts {
            let source = files.format_source_id(stored);
            let key = (source.clone(), &stored.track);
            if stored.init.is_some() || !current_segments.contains_key(&key) {
                let section =
                    (stored.init.clone()).or_else(|| files.find_published_section(stored));
                current_segments.insert(
                    key.clone(),
                    (old.segments.len(), parse_section(section.as_ref())),
                );
                old.segments.push(Segment::default());
            }
            let (index, init) = &current_segments[&key];
            old.segment_indices.insert(name.clone(), *index);
            old.segments[*index].part_count += 1;
            parts.push((name, stored, source, init.clone()));
        }
        for (name, stored, source, init) in parts {
            let part = Part {
                name: name.clone(),
                bytes: (disk.read_file(name))
                    .map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}")))?,
                info: FragmentInfo {
                    started_at_us: *(starts_us.entry(source.clone()))
                        .or_insert_with(|| files.find_start_us(stored)),
                    source,
                    track: stored.track.clone(),
                    arrived_at_us: stored.received_at_us,
                    ..FragmentInfo::default()
                },
            };
            spool.next_id = spool.next_id.max(part.get_first_id() + IDS_PER_PART);
            match init {
                Some(_) => {
                    corrupt_count +=
                        usize::from(old.insert_part(&part, init.as_ref(), spool).is_none())
                }
                None => old.waiting_parts.push(part),
            }
        }
        if let Some(restored) = files.restore_running_encoder()
            && !disk.list_files()?.iter().any(|name| name == FIXED_URL_FILE)
        {
            runs.fixed = restored;
        }
        (old.other_names, old.published_hashes) = (files.other_names, files.published_hashes);
        Ok((old, corrupt_count))
    }

    /// Yields the parts that wait for [`Self::insert_waiting_parts`], oldest first.
    pub fn iter_waiting_parts(&self) -> impl Iterator<Item = &FragmentInfo> {
        self.waiting_parts.iter().map(|part| &part.info)
    }

    /// `status` is the reply to a lookup of the source of a waiting part.
    pub fn insert_waiting_parts(
        &mut self,
        status: &SourceStatus,
        sources: &mut Sources,
        gateway: &str,
    ) {
        for part in std::mem::take(&mut self.waiting_parts) {
            let track = &part.info.track;
            let sections = status.stream_sections.get(track).into_iter().flatten();
            let section = find_section(sections, self.published_hashes.get(track).copied());
            match self.insert_part(&part, parse_section(section).as_ref(), &mut sources.spool) {
                Some(ids) => (ids.into_iter()).for_each(|id| sources.attach_fragment(id, gateway)),
                None => sources
                    .warnings
                    .push(FailureReason::Storage.with_message(format!(
                        "the fragments of the spool file {} are lost",
                        part.name
                    ))),
            }
        }
    }

    /// Returns the next request of `spool`, or the removal of old files that nothing needs any more.
    pub fn poll_request(&mut self, spool: &mut Spool, runs: &Runs) -> Option<DiskRequest> {
        while let Some(request) = spool.requests.pop() {
            let is_removal = matches!(request.operation, DiskOperation::Remove);
            if !(is_removal && self.release_part(&request.name)) {
                return Some(request);
            }
        }
        if self.segment_indices.is_empty() && !runs.has_pending_write() {
            self.removable_names.append(&mut self.other_names);
        }
        Some(DiskRequest {
            name: self.removable_names.pop()?,
            operation: DiskOperation::Remove,
        })
    }

    /// Returns the identifiers of the part's fragments, or `None` if it is unusable.
    fn insert_part(
        &mut self,
        part: &Part,
        init: Option<&Arc<InitSection>>,
        spool: &mut Spool,
    ) -> Option<Vec<FragmentId>> {
        let result = (init.ok_or_else(|| disk::create_corruption_error("its section is unknown")))
            .and_then(|init| Ok((init, decode_part(&part.bytes, init)?)));
        let (init, fragments) = result
            .inspect_err(|error| {
                tracing::error!(name = part.name, %error, "removing an unusable spool file");
                self.release_part(&part.name);
            })
            .ok()?;
        let part_end_us = fragments.last().map(|media| media.fragment.end_us);
        let infos = fragments.iter().map(|media| FragmentInfo {
            source: part.info.source.clone(),
            track: part.info.track.clone(),
            started_at_us: part.info.started_at_us,
            arrived_at_us: part.info.arrived_at_us,
            part_end_us,
            ..FragmentInfo::describe_media(media)
        });
        let index = FileIndex::for_old_part(init.clone(), (part.get_first_id()..).zip(infos));
        let ids = index.entries.iter().map(|entry| entry.id).collect();
        spool.insert_stored_file(&part.name, index);
        Some(ids)
    }

    /// Records that the part in the file `name` is not needed. Returns false for any other file.
    fn release_part(&mut self, name: &str) -> bool {
        let Some((name, index)) = self.segment_indices.remove_entry(name) else {
            return false;
        };
        let segment = &mut self.segments[index];
        segment.released_names.push(name);
        if segment.released_names.len() == segment.part_count {
            // The first part is removed last.
            segment.released_names.sort();
            self.removable_names.append(&mut segment.released_names);
        }
        true
    }
}

impl Part {
    fn get_first_id(&self) -> FragmentId {
        let number: u32 = self.name.trim_end_matches(".part").parse().unwrap_or(0);
        FIRST_FRAGMENT_ID + FragmentId::from(number) * IDS_PER_PART
    }
}

/// Returns the fragments in `bytes`, the content of a part's file.
pub(super) fn decode_part(bytes: &Bytes, init: &Arc<InitSection>) -> io::Result<Vec<Media>> {
    let items = Splitter::split_bytes(&disk::decode_payload(bytes)?);
    let (mut reader, mut fragments) = (FragmentReader::default(), Vec::new());
    for item in items.map_err(disk::create_corruption_error)? {
        let (Item::Init(bytes) | Item::Fragment(bytes)) = item;
        let result = reader.read_fragments(bytes, init);
        fragments.extend(result.map_err(disk::create_corruption_error)?);
    }
    let create_media = |fragment| Media {
        init: init.clone(),
        fragment: Arc::new(fragment),
    };
    Ok(fragments.into_iter().map(create_media).collect())
}

fn parse_section(bytes: Option<&Bytes>) -> Option<Arc<InitSection>> {
    InitSection::parse(bytes?).ok().map(Arc::new)
}
