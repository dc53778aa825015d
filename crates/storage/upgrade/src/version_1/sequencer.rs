//! The commands, and the rules that concern more than one stream.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    stream::StreamReplay,
    timeline::{Stream, StreamDefinition, convert_definition, convert_timeline},
};
use crate::{
    require,
    version_2::{
        self, definition,
        steering::{SteeringRamp, SteeringUpdate},
        stream::PartUpload,
        timeline::Timeline,
    },
};

#[derive(Clone, Debug, Deserialize)]
pub enum Command {
    /// The stream's name is the first field of each variant that has one, and the track's the second.
    CreateStream(String, StreamDefinition, u64),
    /// With the writer's name.
    PutInit(String, String, String, Bytes),
    PutPart(String, String, PartUpload),
    /// With the request's identifier and the writer's name.
    Discontinuity(String, Option<u64>, Option<String>),
    EndStream(String),
    DeleteStream(String),
    Steer(SteeringUpdate),
    Tick {
        elapsed_ms: u32,
    },
    /// With a media sequence number.
    ResumeTrack(String, String, u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequencer {
    timeline: Timeline<Stream>,
    streams: BTreeMap<u64, StreamState>,
    steering_ramp: SteeringRamp,
    clock_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamState {
    pub period: Option<Period>,
    pub discontinuity_pending: bool,
    pub discontinuity_requests: VecDeque<(u64, u64)>,
    pub lease_writer: Option<String>,
    pub writer_term: u64,
    pub updated_at_ms: u64,
    pub tracks: Vec<TrackState>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Period {
    pub first_msn: u64,
    pub date_us: i64,
    pub discontinuity_sequence: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrackState {
    pub inits: VecDeque<(String, Bytes)>,
    pub owner: String,
    pub silence_ms: u64,
    pub segment_times_ms: VecDeque<u64>,
}

impl Sequencer {
    pub fn replay_command(&mut self, command: &Command) -> Option<()> {
        match command {
            Command::CreateStream(name, definition, epoch) => {
                self.create_stream(name, definition, *epoch)
            }
            Command::PutInit(name, track, writer, bytes) => {
                self.open_stream(name)?.put_init(track, writer, bytes)
            }
            Command::PutPart(name, track, upload) => {
                self.open_stream(name)?.put_part(track, upload)
            }
            Command::Discontinuity(name, request_id, writer) => self
                .open_stream(name)?
                .insert_discontinuity(*request_id, writer),
            Command::EndStream(name) => self.open_stream(name).map(StreamReplay::end_stream),
            Command::DeleteStream(name) => self.delete_stream(name),
            Command::Steer(update) => self.steering_ramp.replay_update(
                update,
                &BTreeSet::new(),
                self.clock_ms,
                &mut self.timeline,
            ),
            Command::Tick { elapsed_ms } => self.advance_clock(*elapsed_ms),
            Command::ResumeTrack(name, track, msn) => {
                self.open_stream(name)?.resume_track(track, *msn)
            }
        }
    }

    fn create_stream(
        &mut self,
        name: &str,
        definition: &StreamDefinition,
        seed: u64,
    ) -> Option<()> {
        require(
            definition::is_valid_name(name)
                && definition::is_valid(&convert_definition(definition.clone())),
        )?;
        if let Some(epoch) = self.timeline.epochs.get(name) {
            return require(self.timeline.streams[epoch].definition == *definition);
        }
        require(self.streams.len() < 1024)?;
        let first_candidate = seed.wrapping_add(self.timeline.sequence);
        let epoch = (0..)
            .map(|offset| first_candidate.wrapping_add(offset))
            .find(|epoch| !self.streams.contains_key(epoch))?;
        let track_count = definition.tracks.len();
        self.streams.entry(epoch).or_default().tracks = vec![Default::default(); track_count];
        let stream = Stream {
            epoch,
            name: name.into(),
            definition: definition.clone(),
            tracks: vec![Default::default(); track_count],
            ended: false,
        };
        self.timeline.epochs.insert(name.into(), epoch);
        self.timeline.streams.insert(epoch, stream);
        self.timeline.sequence += 1;
        Some(())
    }

    fn delete_stream(&mut self, name: &str) -> Option<()> {
        let epoch = self.timeline.epochs.remove(name)?;
        self.timeline.streams.remove(&epoch);
        self.streams.remove(&epoch);
        self.timeline.sequence += 1;
        Some(())
    }

    fn advance_clock(&mut self, elapsed_ms: u32) -> Option<()> {
        self.clock_ms += u64::from(elapsed_ms.min(1000));
        for name in Vec::from_iter(self.timeline.epochs.keys().cloned()) {
            if !self.open_stream(&name)?.handle_tick() {
                self.delete_stream(&name)?;
            }
        }
        (self.steering_ramp).advance_shares(self.clock_ms, &mut self.timeline)
    }

    fn open_stream(&mut self, name: &str) -> Option<StreamReplay<'_>> {
        let epoch = self.timeline.epochs.get(name)?;
        Some(StreamReplay {
            stream: self.timeline.streams.get_mut(epoch)?,
            state: self.streams.get_mut(epoch)?,
            sequence: &mut self.timeline.sequence,
            clock_ms: self.clock_ms,
        })
    }
}

impl From<Sequencer> for version_2::sequencer::Sequencer {
    fn from(stored: Sequencer) -> Self {
        let streams = stored.streams.into_iter();
        Self {
            deletion_times: Default::default(),
            streams: streams
                .map(|(epoch, state)| (epoch, state.convert()))
                .collect(),
            timeline: convert_timeline(stored.timeline),
            names: Default::default(),
            full_disks_until_ms: 0,
            steering_ramp: stored.steering_ramp,
            clock_ms: stored.clock_ms,
        }
    }
}

impl StreamState {
    fn convert(self) -> version_2::stream::StreamState {
        let convert_track = |stored: TrackState| version_2::stream::TrackState {
            has_forgotten_init: stored.inits.len() >= 16,
            inits: stored.inits,
            owner: stored.owner,
            silence_ms: stored.silence_ms,
            segment_times_ms: stored.segment_times_ms,
            ..Default::default()
        };
        let writer_first_msn = self.discontinuity_requests.back().map(|&(_, msn)| msn);
        version_2::stream::StreamState {
            period: self.period.map(|period| version_2::stream::Period {
                first_msn: period.first_msn,
                date_us: period.date_us,
                program_date_offset_us: 0,
                discontinuity_sequence: period.discontinuity_sequence,
            }),
            discontinuity_pending: self.discontinuity_pending,
            discontinuity_requests: self.discontinuity_requests,
            lease: version_2::stream::WriterLease {
                writer: self.lease_writer,
                writer_term: self.writer_term,
                first_msn: writer_first_msn,
                explicit_gaps: false,
            },
            updated_at_ms: self.updated_at_ms,
            superseded_epochs: Vec::new(),
            recent_gap_count: 0,
            created_definition: None,
            tracks: self.tracks.into_iter().map(convert_track).collect(),
        }
    }
}
