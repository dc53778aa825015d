//! The ingest state of one stream, and the rules for its parts and initialization sections.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    definition::{StreamDefinition, TrackKind, is_valid_name},
    timeline::{InitSection, Part, Position, Segment, SegmentHeader, Stream, Track},
};
use crate::{compute_identifier, require};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartUpload {
    pub position: Position,
    pub part: Part,
    pub writer: String,
    pub date_us: Option<i64>,
    pub decode_time_us: Option<u64>,
    pub received_at_us: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamState {
    pub period: Option<Period>,
    pub discontinuity_pending: bool,
    pub discontinuity_requests: VecDeque<(u64, u64)>,
    pub lease: WriterLease,
    pub updated_at_ms: u64,
    pub tracks: Vec<TrackState>,
    pub superseded_epochs: Vec<u64>,
    pub recent_gap_count: u64,
    pub created_definition: Option<StreamDefinition>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Period {
    pub first_msn: u64,
    pub date_us: i64,
    pub program_date_offset_us: i64,
    pub discontinuity_sequence: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WriterLease {
    pub writer: Option<String>,
    pub writer_term: u64,
    pub first_msn: Option<u64>,
    pub explicit_gaps: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrackState {
    pub inits: VecDeque<(String, Bytes)>,
    pub has_forgotten_init: bool,
    pub owner: String,
    pub silence_ms: u64,
    pub segment_times_ms: VecDeque<u64>,
    pub unlistings: VecDeque<(u64, u64)>,
    pub last_expired: Option<Segment>,
}

/// Changes one stream. Its methods name a track by its index.
pub struct StreamReplay<'a> {
    pub stream: &'a mut Stream,
    pub state: &'a mut StreamState,
    pub sequence: &'a mut u64,
    pub clock_ms: u64,
}

impl PartUpload {
    pub fn is_valid(&self) -> bool {
        (self.writer.is_empty() || is_valid_name(&self.writer))
            && (1..=16 << 20).contains(&self.part.length)
            && self.position.0 <= u64::MAX - 4
            && (0..221_845_392_000_000_000).contains(&self.date_us.unwrap_or(0))
    }
}

impl StreamState {
    pub fn has_lease(&self, writer: &str) -> bool {
        self.lease
            .writer
            .as_ref()
            .is_none_or(|holder| holder == writer)
    }

    pub fn has_request(&self, request_id: Option<u64>) -> bool {
        (self.discontinuity_requests.iter()).any(|(id, _)| Some(*id) == request_id)
    }
}

impl StreamReplay<'_> {
    pub fn put_init(
        &mut self,
        track_name: &str,
        writer: &str,
        bytes: &Bytes,
        has_capacity: bool,
    ) -> Option<()> {
        let index = self.find_track(track_name)?;
        require(
            (writer.is_empty() || is_valid_name(writer)) && (1..=256 << 10).contains(&bytes.len()),
        )?;
        if self.find_init(index, writer) == Some(bytes) {
            return Some(());
        }
        require(!self.stream.ended && has_capacity)?;
        let lease_holder = self.state.lease.writer.as_deref().unwrap_or_default();
        let state = &mut self.state.tracks[index];
        state.inits.retain(|(name, _)| name != writer);
        state.inits.push_back((writer.into(), bytes.clone()));
        let is_unused =
            |(name, _): &(String, _)| !["", &state.owner, lease_holder].contains(&&**name);
        if state.inits.len() > 16
            && let Some(unused) = state.inits.iter().position(is_unused)
        {
            state.inits.remove(unused);
            state.has_forgotten_init = true;
        }
        Some(())
    }

    pub fn put_part(&mut self, track_name: &str, upload: &PartUpload) -> Option<()> {
        let index = self.find_track(track_name).filter(|_| upload.is_valid())?;
        let PartUpload {
            position: position @ (msn, part_number),
            part,
            ..
        } = *upload;
        let (track, definition) = (&self.stream.tracks[index], &self.stream.definition);
        let segment = track.get_segment(msn);
        if let Some(stored) = segment.and_then(|segment| segment.parts.get(part_number as usize)) {
            return require(*stored == part);
        }
        let part_target_us = definition.part_target_us();
        require(!self.stream.ended && self.state.has_lease(&upload.writer))?;
        require((1..=part_target_us).contains(&part.duration_us.into()))?;
        let next = (track.next_position()).or(self.get_first_msn().zip(Some(0)));
        if part_number == 0 {
            let next = next.unwrap_or(position);
            let may_skip = track.next_msn() == Some(msn)
                || self.is_silent(index) && msn <= self.get_live_msn();
            require(position == next || position > next && may_skip)?;
            self.open_segment(index, upload)?;
        } else {
            require(next == Some(position) && self.state.tracks[index].owner == upload.writer)?;
            let duration_us = u64::from(segment?.duration_us) + u64::from(part.duration_us);
            require(duration_us <= definition.max_segment_us() && part_number < 2000)?;
            self.stream.tracks[index].append_part(part)?;
            self.record_change(index);
        }
        let interval_ms = self.clock_ms - self.state.updated_at_ms;
        self.state.updated_at_ms = self.clock_ms;
        for state in &mut self.state.tracks {
            state.silence_ms += interval_ms.min(part_target_us / 1000 + 1000);
        }
        self.state.tracks[index].silence_ms = 0;
        Some(())
    }

    pub fn end_stream(self) {
        if !std::mem::replace(&mut self.stream.ended, true) {
            for track in &mut self.stream.tracks {
                track.close_segment();
            }
            self.state.updated_at_ms = self.clock_ms;
            *self.sequence += 1;
        }
    }

    /// Adds the segment that `upload` begins, with that part.
    fn open_segment(&mut self, index: usize, upload: &PartUpload) -> Option<()> {
        let msn = upload.position.0;
        if msn >= self.get_next_common_msn() {
            self.check_gap_budget(self.count_missing_segments(msn + 1).saturating_sub(1))?;
        }
        let state = &self.state.tracks[index];
        let may_be_forgotten = state.has_forgotten_init && state.owner != upload.writer;
        let unnamed = self.find_init(index, "").filter(|_| !may_be_forgotten);
        let bytes = self.find_init(index, &upload.writer).or(unnamed)?.clone();
        let (init, inits) = (
            compute_identifier(&bytes),
            &mut self.stream.tracks[index].inits,
        );
        if !inits.contains_key(&init) {
            let retained_bytes: usize = inits.values().map(|init| init.bytes.len()).sum();
            require(retained_bytes + bytes.len() <= 4 << 20)?;
            inits.insert(
                init,
                InitSection {
                    bytes,
                    last_msn: u64::MAX,
                },
            );
            *self.sequence += 1;
        }
        self.pad_track(index, msn);
        let period = self.resolve_period(upload);
        self.state.tracks[index].owner.clone_from(&upload.writer);
        let header = SegmentHeader {
            init: Some(init),
            decode_time_us: upload.decode_time_us,
            ..period.create_header(msn, self.assign_date(index, upload, period))
        };
        self.append_segment(index, header, Ok(upload.part));
        Some(())
    }

    /// `content` is the first part, or the duration of a gap.
    pub fn append_segment(
        &mut self,
        index: usize,
        header: SegmentHeader,
        content: Result<Part, u32>,
    ) {
        let track = &mut self.stream.tracks[index];
        let is_first_run = track.period_starts.is_empty();
        track.append_segment(header, content.err());
        if let Ok(part) = content {
            track.append_part(part);
        }
        self.record_change(index);
        let starts = self.list_tracks().filter_map(|other| {
            let start = self.stream.tracks[other]
                .period_starts
                .iter()
                .find(|start| {
                    start.discontinuity_sequence == header.discontinuity_sequence
                        && start.msn < header.msn
                })?;
            Some((*start, self.get_kind(other)))
        });
        if is_first_run
            && let Some((origin, _)) = starts.min_by_key(|(start, kind)| (start.msn, *kind))
        {
            self.stream.tracks[index].period_starts[0].infer_decode_time(&origin);
        }
        let video_date_us = (self.list_tracks())
            .filter(|&other| self.get_kind(other) == TrackKind::Video)
            .filter_map(|other| self.stream.tracks[other].get_segment(header.msn))
            .find_map(|segment| (!segment.is_gap()).then_some(segment.header.date_us));
        for (track, definition) in self
            .stream
            .tracks
            .iter_mut()
            .zip(&self.stream.definition.tracks)
        {
            if let (TrackKind::Audio, Some(date_us)) = (definition.kind, video_date_us)
                && let Ok(run) =
                    (track.period_starts).binary_search_by_key(&header.msn, |start| start.msn)
            {
                track.period_starts[run].move_to_date(date_us);
            }
        }
    }

    /// Accounts for a record that has changed the track's newest segment.
    fn record_change(&mut self, index: usize) {
        let times_ms = &mut self.state.tracks[index].segment_times_ms;
        times_ms.truncate(self.stream.tracks[index].segments.len() - 1);
        times_ms.push_back(self.clock_ms);
        *self.sequence += 1;
    }

    pub fn list_tracks(&self) -> std::ops::Range<usize> {
        0..self.stream.tracks.len()
    }

    pub fn get_kind(&self, index: usize) -> TrackKind {
        self.stream.definition.tracks[index].kind
    }

    pub fn find_track(&self, name: &str) -> Option<usize> {
        (self.stream.definition.tracks.iter()).position(|track| track.name == name)
    }

    pub fn get_first_msn(&self) -> Option<u64> {
        self.stream
            .tracks
            .iter()
            .filter_map(|track| track.first_msn)
            .min()
    }

    pub fn get_live_msn(&self) -> u64 {
        let positions = self.stream.tracks.iter().filter_map(Track::next_position);
        positions.max().unwrap_or_default().0
    }

    pub fn get_next_common_msn(&self) -> u64 {
        self.stream
            .tracks
            .iter()
            .filter_map(Track::next_msn)
            .max()
            .unwrap_or(0)
    }

    fn find_init(&self, index: usize, writer: &str) -> Option<&Bytes> {
        let mut inits = self.state.tracks[index].inits.iter();
        Some(&inits.find(|(name, _)| name == writer)?.1)
    }
}
