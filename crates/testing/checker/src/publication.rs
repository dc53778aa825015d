//! The publisher's record, arranged by track and position.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Result, ensure};
use livetier_history::{Fingerprint, MediaKind, Position, TrackId};
use livetier_synthetic::{StreamRecord, Upload, UploadEvent, read_upload_events};
use walkdir::WalkDir;

use crate::{
    observation::PartId,
    time::{Interval, SECOND},
};

/// Everything that publishers sent.
#[derive(Debug, Default)]
pub struct Publication {
    /// The tracks of all streams, under the identifiers that players use.
    pub tracks: BTreeMap<TrackId, Track>,
}

/// One published track.
#[derive(Debug, Default)]
pub struct Track {
    /// `STREAM/TRACK`, for messages.
    pub name: String,
    /// The index in the stream's definition.
    pub definition_index: usize,
    pub window_us: u64,
    pub part_target_s: f64,
    pub init_sections: Vec<Fingerprint>,
    /// In the encoder's order.
    pub parts: Vec<Part>,
    /// When the publisher asked to end the stream.
    pub end_sent_us: Option<u64>,
}

/// All uploads of one position.
#[derive(Debug, Default)]
pub struct Part {
    pub position: Position,
    pub duration_us: u64,
    pub decode_time_us: Option<i64>,
    pub is_prefill: bool,
    pub scheduled_us: u64,
    /// When the first upload began.
    pub first_sent_us: u64,
    /// When the first upload that may have committed was sent in full.
    pub fully_sent_us: Option<u64>,
    /// The first success reply.
    pub ack_us: Option<u64>,
    /// When this part and all earlier ones had been acknowledged. A part that never was takes the
    /// time of its successor.
    pub live_edge_us: Option<u64>,
    /// When it leaves the window. Pre-loaded history is aged by media time.
    pub expiry_us: u64,
    /// The distinct acknowledged bodies. More than one breaks P1c.
    pub acknowledged_bodies: Vec<Fingerprint>,
    /// The distinct bodies that were sent in full, and neither acknowledged nor refused.
    pub uncertain_bodies: Vec<Fingerprint>,
    /// The distinct playback paths in acknowledgements.
    pub locations: Vec<String>,
}

impl Publication {
    /// Reads the records in `directory` and its subdirectories.
    pub fn read_directory(directory: &Path) -> Result<Self> {
        let mut events = Vec::new();
        for entry in WalkDir::new(directory)
            .follow_links(true)
            .sort_by_file_name()
        {
            let entry = entry?;
            if entry.file_type().is_dir() {
                events.extend(read_upload_events(entry.path())?);
            }
        }
        reject_recreated_streams(&events)?;
        Ok(Self::from_events(&events))
    }

    /// Arranges `events`.
    pub fn from_events(events: &[UploadEvent]) -> Self {
        let mut publication = Self::default();
        let mut pending_uploads = BTreeMap::new();
        let mut track_ids = BTreeMap::new();
        for event in events {
            match event {
                UploadEvent::Stream(stream) => track_ids.extend(publication.add_stream(stream)),
                UploadEvent::Init(init) => {
                    let id = track_ids.get(&(&init.stream, &init.track));
                    if let Some(track) = id.and_then(|id| publication.tracks.get_mut(id)) {
                        let length = init.length.into();
                        track.init_sections.push(Fingerprint {
                            length,
                            checksum: init.hash,
                        });
                    }
                }
                UploadEvent::Upload(upload) => {
                    let id = track_ids.get(&(&upload.stream, &upload.track));
                    if let Some(track) = id.and_then(|id| publication.tracks.get_mut(id)) {
                        track.add_upload(upload);
                    }
                    if upload.status.is_some_and(|status| status < 500) || upload.is_uncertain() {
                        pending_uploads.remove(&to_upload_key(upload));
                    }
                }
                UploadEvent::Pending(upload) => {
                    pending_uploads.insert(to_upload_key(upload), upload);
                }
                UploadEvent::End {
                    stream, sent_us, ..
                } => {
                    let path = to_stream_path(stream);
                    let tracks = publication
                        .tracks
                        .iter_mut()
                        .filter(|(id, _)| id.stream == path);
                    tracks.for_each(|(_, track)| track.end_sent_us = Some(*sent_us));
                }
                UploadEvent::Discontinuity { .. } => {}
            }
        }
        // No outcome was recorded, so each of these may have been sent in full.
        for upload in pending_uploads.into_values() {
            let id = track_ids.get(&(&upload.stream, &upload.track));
            if let Some(track) = id.and_then(|id| publication.tracks.get_mut(id)) {
                track.add_upload(&Upload {
                    last_byte_us: Some(upload.first_byte_us),
                    ..upload.clone()
                });
            }
        }
        publication
            .tracks
            .values_mut()
            .for_each(Track::derive_times);
        publication
    }

    /// Iterates over every part with its track.
    pub fn list_parts(&self) -> impl Iterator<Item = (&Track, &Part)> {
        self.tracks
            .values()
            .flat_map(|track| track.parts.iter().map(move |part| (track, part)))
    }

    /// Iterates over the parts that were published in real time.
    pub fn list_live_parts(&self) -> impl Iterator<Item = (&Track, &Part)> {
        self.list_parts().filter(|(_, part)| !part.is_prefill)
    }

    /// Returns the Unix seconds for which any live part was scheduled, also one that was sent late.
    pub fn list_scheduled_seconds(&self) -> BTreeSet<u64> {
        let parts = self.list_live_parts();
        parts.map(|(_, part)| part.scheduled_us / SECOND).collect()
    }

    /// Returns the mean rate of all tracks together.
    pub fn compute_ladder_mbit_per_s(&self) -> f64 {
        let compute_rate = |track: &Track| {
            let (mut bits, mut duration_us) = (0, 0);
            for part in track.parts.iter().filter(|part| !part.is_prefill) {
                bits += part
                    .list_valid_bodies()
                    .first()
                    .map_or(0, |body| body.length * 8);
                duration_us += part.duration_us;
            }
            bits as f64 / duration_us.max(1) as f64
        };
        self.tracks.values().map(compute_rate).sum()
    }

    fn add_stream<'a>(
        &mut self,
        stream: &'a StreamRecord,
    ) -> BTreeMap<(&'a String, &'a String), TrackId> {
        let mut track_ids = BTreeMap::new();
        for (definition_index, record) in stream.tracks.iter().enumerate() {
            let earlier = stream.tracks[..definition_index].iter();
            let id = TrackId {
                stream: to_stream_path(&stream.stream),
                kind: if record.is_video {
                    MediaKind::Video
                } else {
                    MediaKind::Audio
                },
                index: earlier
                    .filter(|other| other.is_video == record.is_video)
                    .count() as u16,
            };
            self.tracks.entry(id.clone()).or_insert_with(|| Track {
                name: format!("{}/{}", stream.stream, record.name),
                definition_index,
                window_us: u64::from(stream.window_s) * SECOND,
                part_target_s: stream.part_target_s,
                ..Track::default()
            });
            track_ids.insert((&stream.stream, &record.name), id);
        }
        track_ids
    }
}

impl Track {
    /// Returns the part at `position`.
    pub fn find_part(&self, position: Position) -> Option<&Part> {
        let index = self
            .parts
            .binary_search_by_key(&position, |part| part.position)
            .ok()?;
        Some(&self.parts[index])
    }

    /// Returns the parts of the segment `msn`.
    pub fn find_segment(&self, msn: u64) -> &[Part] {
        let start = self.parts.partition_point(|part| part.position.msn < msn);
        &self.parts[start..self.count_parts_up_to(Position::new(msn, Position::LAST_PART))]
    }

    /// Returns the number of parts at or before `position`.
    pub fn count_parts_up_to(&self, position: Position) -> usize {
        self.parts.partition_point(|part| part.position <= position)
    }

    /// Returns the number of parts up to the live edge at `time_us`.
    pub fn count_acknowledged_parts(&self, time_us: u64) -> usize {
        self.parts
            .partition_point(|part| part.live_edge_us.is_some_and(|ack_us| ack_us <= time_us))
    }

    /// Whether the record covers the whole segment `msn`. An earlier publisher may have left none.
    pub fn covers_segment(&self, msn: u64) -> bool {
        self.parts
            .first()
            .is_some_and(|first| first.position <= Position::new(msn, 0))
    }

    /// Returns the times at which the encoder worked off a backlog: from the acknowledgement of a
    /// part whose successor was already due, to that of the successor if it came faster than real time.
    pub fn list_bursts(&self) -> impl Iterator<Item = Interval> {
        self.parts.windows(2).filter_map(|pair| {
            pair[0].ack_us.and(pair[1].ack_us)?;
            let burst = Interval::new(pair[0].live_edge_us?, pair[1].live_edge_us?);
            let is_catching_up =
                burst.start_us > pair[1].scheduled_us && burst.length_us() < pair[1].duration_us;
            (pair[1].is_prefill || is_catching_up).then_some(burst)
        })
    }

    fn add_upload(&mut self, upload: &Upload) {
        let position = Position::new(upload.msn, upload.part);
        let index = self.parts.partition_point(|part| part.position < position);
        if self
            .parts
            .get(index)
            .is_none_or(|part| part.position != position)
        {
            let part = Part {
                position,
                duration_us: upload.duration_us.into(),
                decode_time_us: upload.decode_time_us,
                is_prefill: upload.prefill,
                scheduled_us: upload.scheduled_us,
                first_sent_us: upload.first_byte_us,
                ..Part::default()
            };
            self.parts.insert(index, part);
        }
        self.parts[index].add_upload(upload);
    }

    fn derive_times(&mut self) {
        let mut live_edge_us = None;
        for part in &mut self.parts {
            live_edge_us = live_edge_us.max(part.ack_us);
            part.live_edge_us = part.ack_us.and(live_edge_us);
        }
        let mut next_live_edge_us = None;
        let mut next_expiry_us = u64::MAX;
        for part in self.parts.iter_mut().rev() {
            part.expiry_us = part.ack_us.unwrap_or(part.first_sent_us) + self.window_us;
            if part.is_prefill {
                part.expiry_us = part
                    .expiry_us
                    .min(next_expiry_us.saturating_sub(part.duration_us));
            }
            next_expiry_us = part.expiry_us;
            part.live_edge_us = part.live_edge_us.or(next_live_edge_us);
            next_live_edge_us = part.live_edge_us;
        }
    }
}

impl Part {
    /// Returns the bodies that a viewer may receive: the acknowledged one, or else the uncertain ones.
    pub fn list_valid_bodies(&self) -> &[Fingerprint] {
        self.acknowledged_bodies
            .get(..1)
            .unwrap_or(&self.uncertain_bodies)
    }

    /// Derives the part's name on the links between tiers from its playback path,
    /// `.../EPOCH/TRACK/.../INDEX.EXTENSION`.
    pub fn to_part_id(&self, track: &Track) -> Option<PartId> {
        let location = self.locations.first()?;
        let epoch = parse_epoch(location)?.to_owned();
        let (stem, _) = location.rsplit_once('.')?;
        let index = stem
            .rsplit(|c: char| !c.is_ascii_digit())
            .next()?
            .parse()
            .ok()?;
        Some(PartId {
            epoch,
            track: track.definition_index,
            index,
        })
    }

    fn add_upload(&mut self, upload: &Upload) {
        let body = Fingerprint {
            length: upload.length.into(),
            checksum: upload.hash,
        };
        self.first_sent_us = self.first_sent_us.min(upload.first_byte_us);
        if upload.is_acknowledged() {
            self.ack_us = self.ack_us.into_iter().chain(upload.reply_us).min();
            push_distinct(&mut self.acknowledged_bodies, body);
            if let Some(location) = &upload.location {
                push_distinct(&mut self.locations, location.clone());
            }
        } else if upload.is_uncertain() {
            push_distinct(&mut self.uncertain_bodies, body);
        } else {
            return;
        }
        self.fully_sent_us = self
            .fully_sent_us
            .into_iter()
            .chain(upload.last_byte_us)
            .min();
    }
}

/// Returns the bodies that a viewer may receive for the object that consists of `parts`.
pub fn list_object_bodies(parts: &[Part]) -> Vec<Fingerprint> {
    let (mut bodies, mut prefix) = (Vec::new(), Fingerprint::default());
    for part in parts {
        // The object may end before an uncertain part, but not before an acknowledged one.
        if part.ack_us.is_some() {
            bodies.clear();
        }
        bodies.extend(
            part.list_valid_bodies()
                .iter()
                .map(|body| prefix.concatenate(*body)),
        );
        prefix = bodies.last().copied().unwrap_or_default();
    }
    bodies
}

/// Fails if a publisher started at a used number under another epoch. Histories identify a stream
/// only by its name, so the evidence about the two streams cannot be separated.
fn reject_recreated_streams(events: &[UploadEvent]) -> Result<()> {
    let (mut newest_uploads, mut opened_streams) = (BTreeMap::new(), BTreeSet::new());
    for event in events {
        if let UploadEvent::Stream(record) = event {
            opened_streams.insert(&record.stream);
        } else if let UploadEvent::Upload(Upload {
            stream,
            msn,
            location: Some(location),
            ..
        }) = event
            && let Some(epoch) = parse_epoch(location)
        {
            let (earlier_epoch, earlier_msn) = newest_uploads
                .insert(stream, (epoch, msn))
                .unwrap_or((epoch, msn));
            ensure!(
                !opened_streams.remove(stream) || epoch == earlier_epoch || msn > earlier_msn,
                "the record has two streams named {stream:?}, with the epochs {earlier_epoch} and {epoch}: use one output directory for each"
            );
        }
    }
    Ok(())
}

fn to_upload_key(upload: &Upload) -> (&str, &str, u64, u32, u64) {
    (
        &upload.stream,
        &upload.track,
        upload.msn,
        upload.part,
        upload.hash,
    )
}

fn parse_epoch(location: &str) -> Option<&str> {
    let is_epoch = |text: &&str| text.len() == 16 && u64::from_str_radix(text, 16).is_ok();
    location.split('/').find(is_epoch)
}

fn to_stream_path(stream: &str) -> String {
    format!("/live/{stream}")
}

fn push_distinct<T: PartialEq>(values: &mut Vec<T>, value: T) {
    if !values.contains(&value) {
        values.push(value);
    }
}
