//! The commands, and the rules that concern more than one stream.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    definition::{self, StreamDefinition, TrackDefinition},
    derive_identifier,
    requests::{NameTable, Tombstone},
    steering::{SteeringRamp, SteeringUpdate},
    stream::{PartUpload, StreamReplay, StreamState},
    timeline::{Stream, Timeline},
};
use crate::require;

/// The stream's name is the first field of each variant that has one, and the track's the second.
#[derive(Serialize, Deserialize)]
pub enum Command {
    /// With the seed of the epoch.
    CreateStream(String, StreamDefinition, u64),
    /// With the writer's name.
    PutInit(String, String, String, Bytes),
    PutPart(String, String, PartUpload),
    /// With the request's identifier, the writer's name, and whether gaps are explicit.
    Discontinuity(String, Option<u64>, Option<String>, bool),
    EndStream(String),
    DeleteStream(String),
    /// With the providers' names.
    Steer(SteeringUpdate, BTreeSet<String>),
    /// With the elapsed time in milliseconds.
    Tick(u32),
    /// With a media sequence number.
    ResumeTrack(String, String, u64),
    /// With the next media sequence number and the writer's name.
    InsertGaps(String, String, u64, String),
    ReportFullDisks,
    /// With the first media sequence number and the writer's name.
    PutTrack(String, Box<TrackDefinition>, Option<u64>, String),
    CheckEndDate(String, i64),
    RecordDeletionTime(String, i64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequencer {
    pub timeline: Timeline,
    pub streams: BTreeMap<u64, StreamState>,
    pub steering_ramp: SteeringRamp,
    pub clock_ms: u64,
    pub names: NameTable,
    pub full_disks_until_ms: u64,
    /// In a snapshot of version 2, it follows all other state.
    #[serde(skip_deserializing, skip_serializing_if = "BTreeMap::is_empty")]
    pub deletion_times: BTreeMap<String, Vec<(u64, i64)>>,
}

impl Command {
    pub fn get_stream_name(&self) -> &str {
        match self {
            Self::CreateStream(name, ..)
            | Self::PutInit(name, ..)
            | Self::PutPart(name, ..)
            | Self::Discontinuity(name, ..)
            | Self::EndStream(name)
            | Self::DeleteStream(name)
            | Self::ResumeTrack(name, ..)
            | Self::InsertGaps(name, ..)
            | Self::PutTrack(name, ..)
            | Self::CheckEndDate(name, _)
            | Self::RecordDeletionTime(name, _) => name,
            Self::Steer(..) | Self::Tick(_) | Self::ReportFullDisks => "",
        }
    }
}

impl Sequencer {
    pub fn replay_command(&mut self, command: &Command) -> Option<()> {
        match command {
            Command::CreateStream(name, definition, seed) => {
                self.create_stream(name, definition, *seed)
            }
            Command::PutInit(name, track, writer, bytes) => {
                let has_capacity =
                    self.has_init_capacity(*self.timeline.epochs.get(name)?, bytes.len());
                self.open_stream(name)?
                    .put_init(track, writer, bytes, has_capacity)
            }
            Command::PutPart(name, track, upload) => {
                self.open_stream(name)?.put_part(track, upload)
            }
            Command::Discontinuity(name, request_id, writer, explicit_gaps) => self
                .open_stream(name)?
                .insert_discontinuity(*request_id, writer, *explicit_gaps),
            Command::EndStream(name) => self.open_stream(name).map(StreamReplay::end_stream),
            Command::DeleteStream(name) => {
                self.remove_stream(*self.timeline.epochs.get(name)?, false)
            }
            Command::Steer(update, providers) => (self.steering_ramp).replay_update(
                update,
                providers,
                self.clock_ms,
                &mut self.timeline,
            ),
            Command::Tick(elapsed_ms) => self.advance_clock(u64::from(*elapsed_ms).min(1000)),
            Command::ResumeTrack(name, track, msn) => {
                self.open_stream(name)?.resume_track(track, *msn)
            }
            Command::InsertGaps(name, track, next_msn, writer) => self
                .open_stream(name)?
                .insert_gaps(track, *next_msn, writer),
            Command::ReportFullDisks => {
                self.full_disks_until_ms = self.clock_ms + 60_000;
                Some(())
            }
            Command::PutTrack(name, description, from_msn, writer) => self
                .open_stream(name)?
                .put_track(description, *from_msn, writer),
            Command::CheckEndDate(name, date_us) => {
                require(self.open_stream(name)?.get_end_date().unwrap_or(0) == *date_us)
            }
            Command::RecordDeletionTime(name, time_us) => {
                if let Some(&epoch) = self.timeline.epochs.get(name) {
                    let epoch = *self.streams[&epoch]
                        .superseded_epochs
                        .first()
                        .unwrap_or(&epoch);
                    (self.deletion_times).retain(|other, _| self.names.entries.contains_key(other));
                    let deletions = self.deletion_times.entry(name.clone()).or_default();
                    deletions.retain(|(other, _)| *other != epoch);
                    deletions.insert(0, (epoch, *time_us));
                    deletions.truncate(16);
                }
                Some(())
            }
        }
    }

    pub fn renew_epochs(&mut self, seed: u64) {
        self.names.begin_generation();
        let live_streams = self
            .timeline
            .streams
            .values()
            .filter(|stream| !stream.ended);
        for stream in Vec::from_iter(live_streams.cloned()) {
            let previous = stream.epoch;
            let epoch = self.find_unused_epoch(derive_identifier(previous, seed));
            let mut state = self.streams[&previous].clone();
            state.superseded_epochs.push(previous);
            self.insert_stream(Stream { epoch, ..stream }, state);
            if let Some(superseded) = self.open_epoch(previous) {
                superseded.stream.ended = true;
                superseded.state.updated_at_ms = superseded.clock_ms;
            }
        }
    }

    fn create_stream(
        &mut self,
        name: &str,
        definition: &StreamDefinition,
        seed: u64,
    ) -> Option<()> {
        require(definition::is_valid_name(name) && definition::is_valid(definition))?;
        if let Some(StreamReplay { stream, state, .. }) = self.open_stream(name) {
            let created = state.created_definition.as_ref();
            return require(stream.definition == *definition || created == Some(definition));
        }
        require(self.timeline.epochs.len() < 1024)?;
        self.names.record_creation(name, &self.timeline.epochs);
        let stream = Stream {
            epoch: self.find_unused_epoch(seed.wrapping_add(self.timeline.sequence)),
            name: name.into(),
            definition: definition.clone(),
            tracks: vec![Default::default(); definition.tracks.len()],
            ended: false,
            superseded_tracks: Vec::new(),
        };
        let state = StreamState {
            updated_at_ms: self.clock_ms,
            tracks: vec![Default::default(); definition.tracks.len()],
            ..Default::default()
        };
        self.insert_stream(stream, state);
        self.timeline.sequence += 1;
        Some(())
    }

    fn insert_stream(&mut self, stream: Stream, state: StreamState) {
        self.streams.insert(stream.epoch, state);
        self.timeline
            .epochs
            .insert(stream.name.clone(), stream.epoch);
        self.timeline.streams.insert(stream.epoch, stream);
    }

    fn remove_stream(&mut self, epoch: u64, is_expired: bool) -> Option<()> {
        let (name, mut epochs) = (&self.timeline.streams.get(&epoch)?.name, vec![epoch]);
        if self.timeline.epochs.get(name) == Some(&epoch) {
            epochs.splice(..0, self.streams[&epoch].superseded_epochs.clone());
            self.names.record_deletion(
                name,
                Tombstone {
                    epoch: epochs[0],
                    is_expired,
                },
            );
            self.timeline.epochs.remove(name);
        }
        for epoch in epochs {
            self.timeline.streams.remove(&epoch);
            self.timeline.sequence += u64::from(self.streams.remove(&epoch).is_some());
        }
        Some(())
    }

    fn find_unused_epoch(&self, mut candidate: u64) -> u64 {
        while self.streams.contains_key(&candidate) {
            candidate = candidate.wrapping_add(1);
        }
        candidate
    }

    fn has_init_capacity(&self, epoch: u64, added_bytes: usize) -> bool {
        let count_bytes = |epoch: &u64| -> usize {
            let sent = self.streams[epoch]
                .tracks
                .iter()
                .flat_map(|state| &state.inits);
            let tracks = self.timeline.streams[epoch].tracks.iter();
            let retained = tracks.flat_map(|track| track.inits.values());
            let lengths = sent.map(|(_, bytes)| bytes.len());
            lengths.chain(retained.map(|init| init.bytes.len())).sum()
        };
        count_bytes(&epoch) + added_bytes <= 128 << 10
            || self.streams.keys().map(count_bytes).sum::<usize>() + added_bytes <= 128 << 20
    }

    fn advance_clock(&mut self, elapsed_ms: u64) -> Option<()> {
        self.clock_ms += elapsed_ms;
        let is_disk_full = self.clock_ms < self.full_disks_until_ms;
        let max_gap_count = (256 / self.streams.len().max(1) as u64).max(10);
        let mut expired_epochs = Vec::new();
        for epoch in Vec::from_iter(self.streams.keys().copied()) {
            let mut replay = self.open_epoch(epoch)?;
            replay.pad_silent_tracks(elapsed_ms, max_gap_count);
            replay.expire_segments(is_disk_full);
            expired_epochs.extend(replay.has_expired().then_some(epoch));
        }
        for epoch in expired_epochs {
            self.remove_stream(epoch, true);
        }
        (self.steering_ramp).advance_shares(self.clock_ms, &mut self.timeline)
    }

    fn open_stream(&mut self, name: &str) -> Option<StreamReplay<'_>> {
        self.open_epoch(*self.timeline.epochs.get(name)?)
    }

    fn open_epoch(&mut self, epoch: u64) -> Option<StreamReplay<'_>> {
        Some(StreamReplay {
            stream: self.timeline.streams.get_mut(&epoch)?,
            state: self.streams.get_mut(&epoch)?,
            sequence: &mut self.timeline.sequence,
            clock_ms: self.clock_ms,
        })
    }
}
