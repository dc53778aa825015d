//! Converts a spool of format version 1 or 2 to the current format, once, before it is loaded.
//!
//! Those spools hold numbered parts, and a file for each track's initialization section. The parts
//! that share a clock become one source, which keeps their boundaries so that the origins recognize
//! the last one that they have published. A conversion that is interrupted and repeated stores some
//! fragments twice, and loading drops the copies.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use livetier_cmaf::{FragmentReader, InitSection, Item, Splitter};
use serde::Deserialize;

use super::{
    disk::{self, Disk},
    forwarder::CONTINUING_SOURCE_PREFIX,
    runs::FIXED_URL_FILE,
    spool::{FileBuilder, FragmentId, FragmentInfo, Media, Spool},
};
use crate::fixed_url::{FixedUrlRuns, RestoredPosition};

/// The value of a `.part` file.
#[derive(Deserialize)]
struct PartFile {
    info: OldPart,
}

#[derive(Clone, Deserialize)]
struct OldPart {
    track: String,
    period: u64,
    start_us: i64,
    duration_us: i64,
    /// The wall clock of the gateway, which is close to the cluster clock.
    received_at_us: i64,
    /// Only the first part of a segment has it.
    init: Option<Bytes>,
    /// Absent in version 1.
    #[serde(default)]
    source: OldSource,
}

#[derive(Clone, Default, Deserialize)]
#[serde(default)]
struct OldSource {
    /// The times at which the section and the encoder were first seen.
    run_id: i64,
    first_run_id: i64,
    /// Identifies the parts whose timestamps come from one clock.
    session: u64,
    /// The shift of the encoder's timestamps.
    offset_us: i64,
    path_number: Option<u64>,
}

/// The value of an `.init` file, whose payload is the track's latest section.
#[derive(Deserialize)]
#[serde(untagged)]
enum TrackFile {
    Version1(String),
    Version2(OldTrack),
}

#[derive(Default, Deserialize)]
struct OldTrack {
    track: String,
    announced_at_us: i64,
    /// The track's latest segments, whether or not they are spooled.
    parts: Vec<OldPart>,
    encoder_start_time: Option<String>,
    #[serde(skip)]
    section: Bytes,
}

/// The fields of the `.period` file of version 1 and of the `.metadata` file of version 2 that have
/// the hash of each track's published section.
#[derive(Default, Deserialize)]
#[serde(default)]
struct PublishedSections {
    init_hashes: BTreeMap<String, u64>,
    tracks: BTreeMap<String, PublishedTrack>,
}

#[derive(Deserialize)]
struct PublishedTrack {
    init_hash: Option<u64>,
}

struct OldSpool {
    /// With the name of each part's file, in the order of arrival.
    parts: Vec<(String, OldPart)>,
    tracks: BTreeMap<String, OldTrack>,
    published_hashes: BTreeMap<String, u64>,
    /// The files other than parts.
    other_names: Vec<String>,
    lost_count: usize,
}

/// Replaces the files of earlier versions on `disk`. Returns the number of those that are unusable.
pub(crate) fn convert_old_spool(disk: &dyn Disk) -> io::Result<usize> {
    let mut old = OldSpool::load(disk)?;
    if let Some(runs) = old.restore_running_encoder() {
        disk.write_file(FIXED_URL_FILE, &disk::encode_file(&runs, Vec::new()))?;
    }
    if !old.parts.is_empty() {
        old.convert_parts(disk)?;
    }
    (old.other_names.iter()).try_for_each(|name| disk.remove_file(name))?;
    Ok(old.lost_count)
}

impl OldSpool {
    fn load(disk: &dyn Disk) -> io::Result<Self> {
        let parts = disk::load_files(disk, "part", |name| {
            Ok(disk::read_value::<PartFile>(disk, name)?.info)
        })?;
        let mut old = Self {
            parts: parts.values,
            tracks: BTreeMap::new(),
            published_hashes: BTreeMap::new(),
            other_names: Vec::new(),
            lost_count: parts.corrupt_count,
        };
        let read_track = |name: &str| {
            let track = match disk::read_value(disk, name)? {
                TrackFile::Version1(track) => OldTrack {
                    track,
                    ..OldTrack::default()
                },
                TrackFile::Version2(track) => track,
            };
            let section = disk::read_payload(disk, name)?;
            Ok(OldTrack { section, ..track })
        };
        for (name, track) in disk::load_files(disk, "init", read_track)?.values {
            old.tracks.insert(track.track.clone(), track);
            old.other_names.push(name);
        }
        for extension in ["period", "metadata"] {
            let read_hashes = |name: &str| disk::read_value::<PublishedSections>(disk, name);
            for (name, file) in disk::load_files(disk, extension, read_hashes)?.values {
                let tracks = file.tracks.into_iter();
                let hashes = tracks.filter_map(|(name, track)| Some((name, track.init_hash?)));
                old.published_hashes = file.init_hashes.into_iter().chain(hashes).collect();
                old.other_names.push(name);
            }
        }
        Ok(old)
    }

    /// Yields the known parts of `track` in order: those of its file, then the spooled ones.
    fn list_track_parts<'a>(
        &'a self,
        track: &'a str,
    ) -> impl DoubleEndedIterator<Item = &'a OldPart> + Clone {
        let remembered = self.tracks.get(track).into_iter();
        let spooled = self.parts.iter().map(|(_, part)| part);
        (remembered.flat_map(|track| &track.parts))
            .chain(spooled.filter(move |part| part.track == track))
    }

    /// Returns the state in which an encoder that still runs continues its source.
    fn restore_running_encoder(&self) -> Option<FixedUrlRuns> {
        let find_latest =
            |name| (self.list_track_parts(name)).max_by_key(|part| part.received_at_us);
        let newest = (self.tracks.keys().filter_map(|name| find_latest(name)))
            .max_by_key(|part| part.received_at_us);
        let announcements = self.tracks.values().map(|track| track.announced_at_us);
        // Version 1 has no times. An encoder that ran through the upgrade of the origins has spooled parts,
        // so without any, the next request is that of another encoder.
        let announced_at_us = announcements
            .max()
            .filter(|&at_us| at_us > 0 || newest.is_some())?;
        // A section without later media belongs to an encoder that has only just started.
        let newest = newest.filter(|part| part.received_at_us >= announced_at_us);
        let mut tracks = Vec::new();
        for (name, track) in &self.tracks {
            let latest = find_latest(name).filter(|part| {
                newest.is_some_and(|newest| part.get_source_id() == newest.get_source_id())
            });
            if let Ok(init) = InitSection::parse(&track.section) {
                tracks.push((
                    name.clone(),
                    init,
                    latest.map(|part| RestoredPosition {
                        end_us: part.start_us + part.duration_us - part.source.offset_us,
                        arrived_at_us: part.received_at_us,
                        segment_number: part.source.path_number,
                    }),
                ));
            }
        }
        let is_shifted = |name| find_latest(name).is_some_and(|part| part.source.offset_us != 0);
        let (run, began_at_us) = match newest {
            Some(part) if !self.tracks.keys().any(|name| is_shifted(name)) => {
                (part.get_source_id(), self.find_start_us(part))
            }
            _ => (format!("{CONTINUING_SOURCE_PREFIX}next"), announced_at_us),
        };
        let start_time =
            (self.tracks.values()).find_map(|track| track.encoder_start_time.as_deref());
        Some(FixedUrlRuns::restore_run(
            &run,
            began_at_us,
            start_time,
            tracks,
        ))
    }

    /// Returns when the encoder of `part` was first seen. Version 1 has only the spooled parts' times.
    fn find_start_us(&self, part: &OldPart) -> i64 {
        let id = part.get_source_id();
        let mut spooled = self.parts.iter().map(|(_, part)| part);
        let first = spooled
            .find(|other| other.get_source_id() == id)
            .unwrap_or(part);
        match first.source.first_run_id {
            0 => first.received_at_us,
            time_us => time_us,
        }
    }

    /// Returns the section of `part`, whose segment has begun before the spool's oldest part.
    fn find_published_section(&self, part: &OldPart) -> Option<Bytes> {
        let others = self.list_track_parts(&part.track);
        let same_run = others.clone().filter(|other| {
            (other.get_source_id(), other.source.run_id)
                == (part.get_source_id(), part.source.run_id)
        });
        let latest = self.tracks.get(&part.track).map(|track| &track.section);
        let hash = self.published_hashes.get(&part.track);
        (same_run.filter_map(|other| other.init.as_ref()).next())
            .or_else(|| {
                let mut sections = latest
                    .into_iter()
                    .chain(others.filter_map(|other| other.init.as_ref()));
                sections
                    .find(|bytes| hash.is_none_or(|hash| *hash == disk::compute_hash([&bytes[..]])))
            })
            .cloned()
    }

    fn convert_parts(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let mut writer = Writer::new(disk)?;
        let (mut starts_us, mut inits) = (BTreeMap::new(), BTreeMap::new());
        for (name, part) in &self.parts {
            let source = part.get_source_id();
            let started_at_us =
                *(starts_us.entry(source.clone())).or_insert_with(|| self.find_start_us(part));
            let key = (source.clone(), part.track.clone());
            if part.init.is_some() || !inits.contains_key(&key) {
                let section = (part.init.clone()).or_else(|| self.find_published_section(part));
                let init = section.and_then(|bytes| InitSection::parse(&bytes).ok());
                inits.insert(key.clone(), init.map(Arc::new));
            }
            match read_fragments(disk, name, inits[&key].as_ref()) {
                Ok(fragments) => {
                    let part_end_us = fragments.last().map(|media| media.fragment.end_us);
                    for media in fragments {
                        let info = FragmentInfo {
                            source: source.clone(),
                            track: part.track.clone(),
                            started_at_us,
                            arrived_at_us: part.received_at_us,
                            part_end_us,
                            ..FragmentInfo::describe_media(&media)
                        };
                        writer.add_fragment(info, &media)?;
                    }
                }
                Err(error) if disk::is_corruption(&error) => {
                    tracing::error!(name, %error, "removing an unusable spool file");
                    self.lost_count += 1;
                }
                Err(error) => return Err(io::Error::new(error.kind(), format!("{name}: {error}"))),
            }
            writer.replaced_names.push(name.clone());
        }
        writer.finish_file()
    }
}

impl OldPart {
    fn get_source_id(&self) -> String {
        match self.source.session {
            0 => format!("{CONTINUING_SOURCE_PREFIX}period-{}", self.period),
            session => format!("{CONTINUING_SOURCE_PREFIX}{session:x}"),
        }
    }
}

fn read_fragments(
    disk: &dyn Disk,
    name: &str,
    init: Option<&Arc<InitSection>>,
) -> io::Result<Vec<Media>> {
    let init = init.ok_or_else(|| disk::create_corruption_error("its section is unknown"))?;
    let items = Splitter::split_bytes(&disk::read_payload(disk, name)?);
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

/// Writes the new files, and removes each old one once its fragments are synced.
struct Writer<'a> {
    disk: &'a dyn Disk,
    builder: FileBuilder,
    next_id: FragmentId,
    replaced_names: Vec<String>,
}

impl<'a> Writer<'a> {
    fn new(disk: &'a dyn Disk) -> io::Result<Self> {
        Ok(Self {
            disk,
            builder: FileBuilder::default(),
            next_id: Spool::load(disk)?.0.next_id,
            replaced_names: Vec::new(),
        })
    }

    fn add_fragment(&mut self, info: FragmentInfo, media: &Media) -> io::Result<()> {
        while !self.builder.add_fragment(self.next_id, info.clone(), media) {
            self.finish_file()?;
        }
        self.next_id += 1;
        Ok(())
    }

    fn finish_file(&mut self) -> io::Result<()> {
        if !self.builder.is_empty() {
            let (name, chunks, _) = std::mem::take(&mut self.builder).finish_file();
            self.disk.write_file(&name, &chunks)?;
        }
        (self.replaced_names.drain(..)).try_for_each(|name| self.disk.remove_file(&name))
    }
}
