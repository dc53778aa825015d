//! What the files of format versions 1 and 2 say about parts, sections and encoders.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use livetier_cmaf::InitSection;
use serde::Deserialize;

use crate::{
    core::{
        disk::{self, Disk},
        forwarder::CONTINUING_SOURCE_PREFIX,
    },
    fixed_url::{FixedUrlRuns, RestoredPosition},
};

/// The value of a `.part` file.
#[derive(Deserialize)]
struct PartFile {
    info: OldPart,
}

#[derive(Clone, Deserialize)]
pub(super) struct OldPart {
    pub track: String,
    period: u64,
    start_us: i64,
    duration_us: i64,
    /// The wall clock of the gateway, which is close to the cluster clock.
    pub received_at_us: i64,
    /// Only the first part of a segment has it.
    pub init: Option<Bytes>,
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

#[derive(Default)]
pub(super) struct OldFiles {
    /// With the name of each part's file, in the order of arrival.
    pub parts: Vec<(String, OldPart)>,
    tracks: BTreeMap<String, OldTrack>,
    pub published_hashes: BTreeMap<String, u64>,
    /// The files other than parts.
    pub other_names: Vec<String>,
    pub corrupt_count: usize,
    /// Begins each source's identifier. Two gateways can have given different encoders the same numbers.
    source_prefix: String,
}

impl OldFiles {
    pub fn load(disk: &dyn Disk, gateway: &str) -> io::Result<Self> {
        let parts = disk::load_files(disk, "part", |name| {
            Ok(disk::read_value::<PartFile>(disk, name)?.info)
        })?;
        let gateway_hash = disk::compute_hash([gateway.as_bytes()]) as u32;
        let mut old = Self {
            parts: parts.values,
            corrupt_count: parts.corrupt_count,
            source_prefix: format!("{CONTINUING_SOURCE_PREFIX}{gateway_hash:08x}-"),
            ..Self::default()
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
    pub fn restore_running_encoder(&self) -> Option<FixedUrlRuns> {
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
            let latest = find_latest(name)
                .filter(|part| newest.is_some_and(|newest| part.get_clock() == newest.get_clock()));
            if let Ok(init) = InitSection::parse(&track.section) {
                tracks.push((
                    name.clone(),
                    init,
                    latest.map(|part| RestoredPosition {
                        end_us: part.start_us + part.duration_us - part.source.offset_us,
                        arrived_at_us: part.received_at_us,
                        segment_number: part.source.path_number,
                        shift_us: (announced_at_us > 0).then_some(part.source.offset_us),
                    }),
                ));
            }
        }
        let (run, began_at_us) = match newest {
            Some(part) => (self.format_source_id(part), self.find_start_us(part)),
            None => (format!("{}next", self.source_prefix), announced_at_us),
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
    pub fn find_start_us(&self, part: &OldPart) -> i64 {
        let id = part.get_clock();
        let mut spooled = self.parts.iter().map(|(_, part)| part);
        let first = spooled
            .find(|other| other.get_clock() == id)
            .unwrap_or(part);
        match first.source.first_run_id {
            0 => first.received_at_us,
            time_us => time_us,
        }
    }

    /// Returns the section of `part`, whose segment has begun before the spool's oldest part.
    pub fn find_published_section(&self, part: &OldPart) -> Option<Bytes> {
        let others = self.list_track_parts(&part.track);
        let same_run = others.clone().filter(|other| {
            (other.get_clock(), other.source.run_id) == (part.get_clock(), part.source.run_id)
        });
        let latest = self.tracks.get(&part.track).map(|track| &track.section);
        let hash = self.published_hashes.get(&part.track).copied();
        (same_run.filter_map(|other| other.init.as_ref()).next())
            .or_else(|| {
                let sections = others.filter_map(|other| other.init.as_ref());
                find_section(latest.into_iter().chain(sections), hash)
            })
            .cloned()
    }

    pub fn format_source_id(&self, part: &OldPart) -> String {
        match part.get_clock() {
            Clock::Period(period) => format!("{}period-{period}", self.source_prefix),
            Clock::Session(session) => format!("{}{session:x}", self.source_prefix),
        }
    }
}

/// Identifies the parts whose timestamps come from one clock.
#[derive(Clone, Copy, PartialEq)]
enum Clock {
    Period(u64),
    Session(u64),
}

impl OldPart {
    fn get_clock(&self) -> Clock {
        match self.source.session {
            0 => Clock::Period(self.period),
            session => Clock::Session(session),
        }
    }
}

/// Returns the first of `sections` that has `hash`, or the very first without one.
pub(super) fn find_section<'a>(
    mut sections: impl Iterator<Item = &'a Bytes>,
    hash: Option<u64>,
) -> Option<&'a Bytes> {
    sections.find(|bytes| hash.is_none_or(|hash| hash == disk::compute_hash([&bytes[..]])))
}
