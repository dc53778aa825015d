//! The ingest state of one stream, and the handle through which commands change it.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use livetier_timeline::{
    Epoch, PagedDeque, Record, Segment, Stream, StreamDefinition, Timeline, Track, TrackChange,
    TrackId, TrackKind,
};
use serde::{Deserialize, Serialize};

use crate::{
    Conflict, Outcome, Rejection, RuleVersion, WriterLease, get_next_position, sources::Publication,
};

/// Applies records to the timeline and collects them for the feed.
pub(crate) struct Recorder<'a> {
    pub timeline: &'a mut Timeline,
    pub records: &'a mut Vec<Record>,
}

/// Changes one stream.
pub(crate) struct StreamEditor<'a> {
    pub epoch: Epoch,
    pub state: &'a mut StreamState,
    pub clock_ms: u64,
    pub rule_version: RuleVersion,
    pub recorder: Recorder<'a>,
}

/// The state of a stream that only origins need. Times are on the replicated clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StreamState {
    /// The newest period. `None` before the first part.
    pub period: Option<Period>,
    /// The next part begins a new period.
    pub discontinuity_pending: bool,
    /// Recent discontinuity request identifiers, each with the `next_msn` that it was given.
    pub discontinuity_requests: VecDeque<(u64, u64)>,
    pub lease: WriterLease,
    /// The time of the stream's creation, last part or end.
    pub updated_at_ms: u64,
    pub tracks: Vec<TrackState>,
    /// The epochs that the stream had before forced recoveries, oldest first.
    pub superseded_epochs: Vec<Epoch>,
    /// The gaps so far, less those that a real-time stream could have needed since.
    pub recent_gap_count: u64,
    /// The definition with which the stream was created, if it has changed since.
    pub created_definition: Option<Arc<StreamDefinition>>,
    /// `None` until a source has been selected.
    #[serde(default)]
    pub publication: Option<Publication>,
    /// The number of the latest event.
    #[serde(default, skip_serializing_if = "livetier_encoding::is_default")]
    pub event_count: u32,
}

/// The segments between two discontinuities. All tracks begin it at one number and one date.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Period {
    pub first_msn: u64,
    pub date_us: i64,
    pub program_date_offset_us: i64,
    pub discontinuity_sequence: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TrackState {
    /// Each writer's initialization section, least recently sent first.
    pub inits: VecDeque<(String, Bytes)>,
    /// The section of some writer has been removed from `inits`.
    pub has_forgotten_init: bool,
    /// The writer of the newest segment's first part.
    pub owner: String,
    /// For how long other tracks have kept committing since this track's last part.
    pub silence_ms: u64,
    /// The time of the last change to each retained segment, oldest first.
    pub segment_times_ms: PagedDeque<u64>,
    /// The `first_msn` and the time of each [`TrackChange::Unlisted`] whose segments are retained.
    pub unlistings: VecDeque<(u64, u64)>,
    /// The newest expired segment, from which dates continue after a long pause.
    pub last_expired: Option<Segment>,
    /// The writer has declared gaps up to this segment. Those of a video track can still be pending.
    #[serde(default)]
    pub declared_msn: u64,
    /// The highest gap into which a late upload has ended the track's silence.
    #[serde(default)]
    pub resumed_msn: Option<u64>,
}

impl Recorder<'_> {
    pub fn emit_record(&mut self, record: Record) {
        self.timeline
            .apply_record(&record)
            .expect("the record was derived from this timeline");
        self.records.push(record);
    }
}

impl StreamState {
    pub fn new(track_count: usize) -> Self {
        Self {
            tracks: vec![TrackState::default(); track_count],
            ..Self::default()
        }
    }

    /// Returns the latest date at which a track of `stream` ends.
    pub fn get_end_date(&self, stream: &Stream) -> Option<i64> {
        (stream.tracks.iter().zip(&self.tracks))
            .filter_map(|(track, state)| track.segments().back().or(state.last_expired.as_ref()))
            .map(Segment::end_date_us)
            .max()
    }
}

impl StreamEditor<'_> {
    pub fn stream(&self) -> &Stream {
        self.recorder
            .timeline
            .get_stream(self.epoch)
            .expect("an editor does not outlive its stream")
    }

    pub fn get_track(&self, track: TrackId) -> &Track {
        &self.stream().tracks[usize::from(track)]
    }

    pub fn get_state(&self, track: TrackId) -> &TrackState {
        &self.state.tracks[usize::from(track)]
    }

    pub fn get_state_mut(&mut self, track: TrackId) -> &mut TrackState {
        &mut self.state.tracks[usize::from(track)]
    }

    pub fn get_kind(&self, track: TrackId) -> TrackKind {
        self.stream().definition.tracks[usize::from(track)].kind
    }

    /// Returns segment `msn` of `track`, if it is retained or was the last to expire.
    pub fn find_segment(&self, track: TrackId, msn: u64) -> Option<&Segment> {
        let expired = self.get_state(track).last_expired.as_ref();
        (self.get_track(track).get_segment(msn))
            .or(expired.filter(|segment| segment.header.msn == msn))
    }

    pub fn get_newest_segment(&self, track: TrackId) -> Option<&Segment> {
        self.find_segment(track, self.get_track(track).next_segment_msn()? - 1)
    }

    /// Iterates over segment `msn` of each audio or video track that has it, with the track's kind.
    pub fn iter_segments(&self, msn: u64) -> impl Iterator<Item = (TrackKind, &Segment)> {
        (self.stream().definition.media_track_ids())
            .filter_map(move |track| Some((self.get_kind(track), self.find_segment(track, msn)?)))
    }

    pub fn find_track(&self, name: &str) -> Result<TrackId, Rejection> {
        self.stream()
            .definition
            .find_track(name)
            .ok_or_else(|| Rejection::UnknownTrack(name.into()))
    }

    /// Like [`Self::find_track`], for a request that applies only to audio and video.
    pub fn find_media_track(&self, name: &str) -> Result<TrackId, Rejection> {
        let track = self.find_track(name)?;
        match self.get_kind(track) {
            TrackKind::Text => Err(Rejection::Invalid(format!(
                "text track {name:?} has the segments of the video, and takes no parts or gaps; \
                 send its WebVTT or CMAF to POST /v1/streams/STREAM/tracks/{name}/cues"
            ))),
            TrackKind::Video | TrackKind::Audio => Ok(track),
        }
    }

    pub fn emit_change(&mut self, track: TrackId, change: TrackChange) {
        self.recorder.emit_record(Record::TrackChanged {
            epoch: self.epoch,
            track,
            change,
        });
    }

    pub fn create_rejection(&self, track: TrackId, conflict: Conflict) -> Rejection {
        Rejection::Conflict {
            conflict,
            next: get_next_position(self.stream(), track).unwrap_or_default(),
        }
    }

    pub fn check_not_ended(&self, track: TrackId) -> Result<(), Rejection> {
        if self.stream().ended {
            return Err(self.create_rejection(track, Conflict::StreamEnded));
        }
        Ok(())
    }

    pub fn check_lease(&self, track: TrackId, writer: &str) -> Result<(), Rejection> {
        match &self.state.lease.writer {
            Some(holder) if holder != writer => {
                Err(self.create_rejection(track, Conflict::OtherWriter))
            }
            _ => Ok(()),
        }
    }

    pub fn end_stream(&mut self) -> Outcome {
        if self.stream().ended {
            return Outcome::Unchanged;
        }
        self.state.updated_at_ms = self.clock_ms;
        self.recorder
            .emit_record(Record::StreamEnded { epoch: self.epoch });
        Outcome::Applied
    }
}
