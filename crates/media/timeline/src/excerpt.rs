//! Copies a range of complete segments from a stream, and joins such ranges beyond any rewind window.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    KeyChange, Segment, SegmentHeader, Stream, StreamDefinition, Track, TrackChange,
    track::infer_decode_time,
};

/// The segments with the numbers `msns` of every track of a stream. A track can begin later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Excerpt {
    pub msns: Range<u64>,
    /// Its names have no incarnations. It has ended if no segment can follow `msns`.
    pub stream: Stream,
}

/// Why one [`Excerpt`] does not continue another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinError {
    #[error("the segments {} to {} have left the rewind window", .0.start, .0.end - 1)]
    Expired(Range<u64>),
    #[error("the stream has other media, so it has been created again or has lost parts")]
    OtherMedia,
}

impl Stream {
    /// Copies up to `max_count` complete segments, from `first_msn` or else from the start of the
    /// rewind window. The cost does not depend on the window.
    pub fn copy_excerpt(&self, first_msn: Option<u64>, max_count: u64) -> Excerpt {
        let begun_tracks = || (self.tracks.iter()).filter(|track| track.first_msn.is_some());
        let get_first_msn = |track: &Track| match first_msn {
            Some(msn) => track.first_msn.max(Some(msn)),
            None => (track.get_window(self.definition.window_us()).next())
                .map(|segment| segment.header.msn)
                .max(track.first_listed_msn()),
        };
        let open_msns = begun_tracks().filter_map(|track| Some(track.next_position()?.msn));
        let end_msn = match self.ended {
            true => open_msns.max(),
            false => open_msns.min(),
        };
        let end_msn = end_msn.unwrap_or(0);
        let start_msn = (begun_tracks().filter_map(get_first_msn).min()).unwrap_or(0);
        let start_msn = start_msn.min(end_msn);
        let msns = start_msn..end_msn.min(start_msn.saturating_add(max_count));
        let stream = Self {
            tracks: (self.tracks.iter().map(|track| track.copy_segments(&msns))).collect(),
            ended: self.ended && msns.end == end_msn,
            ..self.clone()
        };
        Excerpt { msns, stream }
    }
}

impl Excerpt {
    /// Appends the segments of `later` that follow this excerpt's. The proof that it continues this
    /// excerpt is a common segment, or else the epoch.
    pub fn append_excerpt(&mut self, later: &Self) -> Result<(), JoinError> {
        self.check_continuation(later)?;
        let (stream, msns) = (&mut self.stream, self.msns.end..later.msns.end);
        (stream.tracks).resize_with(later.stream.tracks.len(), Track::default);
        for (track, later_track) in stream.tracks.iter_mut().zip(&later.stream.tracks) {
            track.append_segments(later_track, &msns);
        }
        let superseded_tracks = (stream.superseded_tracks.iter())
            .chain(&*later.stream.superseded_tracks)
            .map(|earlier| ((earlier.end_msn, earlier.track), earlier.clone()));
        stream.superseded_tracks = BTreeMap::from_iter(superseded_tracks)
            .into_values()
            .collect();
        let events = (stream.events.iter().chain(&*later.stream.events))
            .map(|listed| (listed.event.number, listed.clone()));
        stream.events = BTreeMap::from_iter(events).into_values().collect();
        stream.definition = later.stream.definition.clone();
        stream.ended = later.stream.ended;
        self.msns.end = later.msns.end;
        Ok(())
    }

    /// Fails unless [`Self::append_excerpt`] accepts `later`.
    pub fn check_continuation(&self, later: &Self) -> Result<(), JoinError> {
        let end_msn = self.msns.end;
        let track_pairs = (self.stream.tracks.iter().zip(&later.stream.tracks))
            .filter(|(track, _)| track.first_msn.is_some());
        let mut common_pairs = (track_pairs.clone())
            .filter_map(|(track, later)| {
                track
                    .get_segment(end_msn - 1)
                    .zip(later.get_segment(end_msn - 1))
            })
            .peekable();
        let is_same_media = match common_pairs.peek() {
            Some(_) => common_pairs
                .all(|(own, other)| (own.header, &own.parts) == (other.header, &other.parts)),
            None => later.stream.epoch == self.stream.epoch,
        };
        let has_all_tracks = later.stream.tracks.len() >= self.stream.tracks.len();
        if !is_same_media || !has_all_tracks || later.msns.end < end_msn {
            return Err(JoinError::OtherMedia);
        }
        let first_msns = track_pairs.filter_map(|(_, later)| later.first_msn);
        match first_msns.fold(later.msns.start, u64::max) {
            first_msn if first_msn > end_msn => Err(JoinError::Expired(end_msn..first_msn)),
            _ => Ok(()),
        }
    }

    /// Returns an ended stream whose rewind window has all the segments. Its tracks begin together,
    /// because players align the playlists of an ended stream at their starts.
    pub fn to_ended_stream(&self) -> Stream {
        let definition = StreamDefinition {
            window_s: u32::MAX,
            ..StreamDefinition::clone(&self.stream.definition)
        };
        let tracks = &self.stream.tracks;
        let reference = (tracks.iter()).find(|track| track.first_msn == Some(self.msns.start));
        Stream {
            definition: Arc::new(definition),
            tracks: (tracks
                .iter()
                .map(|track| track.prepend_gaps(reference.unwrap_or(track))))
            .collect(),
            ended: true,
            ..self.stream.clone()
        }
    }
}

impl Track {
    fn copy_segments(&self, msns: &Range<u64>) -> Self {
        let mut copy = Self {
            inits: self.inits.clone(),
            period_starts: self.period_starts.clone(),
            key_changes: self.key_changes.clone(),
            ..Self::default()
        };
        copy.period_starts.retain(|start| start.msn < msns.end);
        copy.key_changes = select_key_changes(&self.key_changes, 0..msns.end).collect();
        for segment in msns.clone().filter_map(|msn| self.get_segment(msn)) {
            copy.push_segment(segment.clone());
        }
        copy
    }

    fn append_segments(&mut self, later: &Self, msns: &Range<u64>) {
        if self.first_msn.is_none() {
            *self = later.copy_segments(msns);
            return;
        }
        let starts = later.period_starts.iter();
        (self.period_starts).extend(starts.filter(|start| msns.contains(&start.msn)));
        let key_changes = self.key_changes.iter().cloned();
        self.key_changes = key_changes
            .chain(select_key_changes(&later.key_changes, msns.clone()))
            .collect();
        self.inits.extend(later.inits.clone());
        for segment in msns.clone().filter_map(|msn| later.get_segment(msn)) {
            self.push_segment(segment.clone());
        }
    }

    /// Returns this track with a gap for each earlier segment of `reference`.
    fn prepend_gaps(&self, reference: &Self) -> Self {
        let Some(first_msn) = self
            .first_msn
            .filter(|&msn| Some(msn) > reference.first_msn)
        else {
            return self.clone();
        };
        let mut track = Self {
            inits: self.inits.clone(),
            key_changes: self.key_changes.clone(),
            part_indices: self.part_indices.start..self.part_indices.start,
            ..Self::default()
        };
        for segment in
            (reference.segments.iter()).take_while(|segment| segment.header.msn < first_msn)
        {
            let header = SegmentHeader {
                init: None,
                ..segment.header
            };
            let duration_us = segment.duration_us;
            (track.apply_change(&TrackChange::GapAdded {
                header,
                duration_us,
            }))
            .expect("the numbers of a track are contiguous");
        }
        // The run of the first segment may have begun before the excerpt.
        let first = &self.segments.front().expect("first_msn names a segment");
        let init = first.header.init.filter(|_| !first.is_gap());
        let mut start = SegmentHeader {
            init,
            ..first.header
        };
        if let Some(run_start) = self.period_starts.iter().rfind(|run| run.msn <= first_msn) {
            infer_decode_time(&mut start, run_start);
        }
        track.period_starts.push(start);
        (track.period_starts).extend(
            self.period_starts
                .iter()
                .filter(|start| start.msn > first_msn),
        );
        self.segments
            .iter()
            .for_each(|segment| track.push_segment(segment.clone()));
        track
    }

    /// Appends a complete segment, and counts its start from this track's own.
    fn push_segment(&mut self, segment: Segment) {
        if self.first_msn.is_none() {
            self.first_msn = Some(segment.header.msn);
            self.part_indices.start = segment.first_part_index;
        }
        self.part_indices.end = segment.part_indices().end;
        let start_us = self.end_us;
        self.end_us += u64::from(segment.duration_us);
        self.segments.push_back(Segment {
            start_us,
            ..segment
        });
    }
}

fn select_key_changes(changes: &[KeyChange], msns: Range<u64>) -> impl Iterator<Item = KeyChange> {
    changes
        .iter()
        .filter(move |change| msns.contains(&change.msn))
        .cloned()
}
