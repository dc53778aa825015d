//! Copies a range of complete segments from a stream, and joins such ranges beyond any rewind window.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    Event, KeyChange, ListedEvent, Segment, SegmentHeader, Stream, StreamDefinition, Substitute,
    Track, TrackChange, TrackId, track::infer_decode_time,
};

/// The segments with the numbers `msns` of every track of a stream. A track can begin later. It
/// can also end later, with segments that would expire before the other tracks have reached them.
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
        let copy_track = |track: &Track| {
            let unlisted_end =
                (track.first_listed_msn()).filter(|_| first_msn.is_some() && msns.end == end_msn);
            let end_msn = unlisted_end
                .unwrap_or(0)
                .min(msns.end.saturating_add(max_count));
            track.copy_segments(&(msns.start..end_msn.max(msns.end)))
        };
        let stream = Self {
            tracks: self.tracks.iter().map(copy_track).collect(),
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
        let stream = &mut self.stream;
        (stream.tracks).resize_with(later.stream.tracks.len(), Track::default);
        for (track, later_track) in stream.tracks.iter_mut().zip(&later.stream.tracks) {
            let first_msn = track.next_segment_msn().unwrap_or(self.msns.end);
            let end_msn = later_track.next_segment_msn().unwrap_or(0);
            track.append_segments(later_track, &(first_msn..end_msn));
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

    /// Returns this excerpt without the segments from `end_msn` on.
    pub fn copy_prefix(&self, end_msn: u64) -> Self {
        let msns = self.msns.start..end_msn;
        let stream = Stream {
            tracks: (self
                .stream
                .tracks
                .iter()
                .map(|track| track.copy_segments(&msns)))
            .collect(),
            ended: false,
            ..self.stream.clone()
        };
        Self {
            msns: msns.start..end_msn.min(self.msns.end),
            stream,
        }
    }

    /// Returns the tracks that this excerpt lacks, although `later` shows that they reach into it.
    pub fn find_late_tracks(&self, later: &Self) -> Vec<TrackId> {
        let is_late = |(id, track): &(TrackId, &Track)| {
            let own = self.stream.tracks.get(usize::from(*id));
            own.is_none_or(|own| own.first_msn.is_none())
                && track.get_segment(self.msns.end - 1).is_some()
        };
        Vec::from_iter(later.stream.iter_tracks().filter(is_late).map(|(id, _)| id))
    }

    /// Continues the late track `id` with those of its segments in `source` that lie in this excerpt.
    pub fn backfill_track(&mut self, id: TrackId, source: &Self) -> Result<(), JoinError> {
        let (index, tracks) = (usize::from(id), &mut self.stream.tracks);
        let source_track = source
            .stream
            .tracks
            .get(index)
            .ok_or(JoinError::OtherMedia)?;
        tracks.resize_with(tracks.len().max(index + 1), Track::default);
        let next_msn = tracks[index].next_segment_msn();
        if let Some((next_msn, first_msn)) = next_msn.zip(source_track.first_msn)
            && next_msn < first_msn
        {
            return Err(JoinError::Expired(next_msn..first_msn));
        }
        let msns = next_msn.unwrap_or(self.msns.start)..source.msns.end.min(self.msns.end);
        tracks[index].append_segments(source_track, &msns);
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
        let pairs =
            track_pairs.filter_map(|(own, later)| own.next_segment_msn().zip(later.first_msn));
        let mut gaps = (pairs.chain([(end_msn, later.msns.start)])).map(|(start, end)| start..end);
        match gaps.find(|msns| !msns.is_empty()) {
            Some(msns) => Err(JoinError::Expired(msns)),
            None => Ok(()),
        }
    }

    /// Returns the stream of `later` without the segments that this excerpt has.
    pub fn select_new_segments(&self, later: &Self) -> Stream {
        let select_segments = |(index, track): (usize, &Track)| {
            let first_msn = self
                .stream
                .tracks
                .get(index)
                .and_then(Track::next_segment_msn);
            let end_msn = track.next_segment_msn().unwrap_or(0);
            track.copy_segments(&(first_msn.unwrap_or(self.msns.end)..end_msn))
        };
        Stream {
            tracks: later
                .stream
                .tracks
                .iter()
                .enumerate()
                .map(select_segments)
                .collect(),
            ..later.stream.clone()
        }
    }

    /// Returns this excerpt with a gap in place of each of `segments`.
    pub fn replace_with_gaps(&self, segments: &BTreeSet<(TrackId, u64)>) -> Self {
        let mut excerpt = self.clone();
        for (id, track) in self.stream.iter_tracks() {
            let msns = Vec::from_iter(
                segments
                    .range((id, 0)..=(id, u64::MAX))
                    .map(|&(_, msn)| msn),
            );
            excerpt.stream.tracks[usize::from(id)] = track.replace_with_gaps(&msns);
        }
        excerpt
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
        let mut stream = Stream {
            events: rename_repeated_events(&self.stream.events),
            definition: Arc::new(definition),
            tracks: (tracks
                .iter()
                .map(|track| track.prepend_gaps(reference.unwrap_or(track))))
            .collect(),
            ended: true,
            ..self.stream.clone()
        };
        (self.stream.definition.media_track_ids())
            .for_each(|id| stream.substitute_leading_gaps(id));
        stream
    }
}

impl Stream {
    /// Names another track's media in the gaps with which the track `id` begins. HLS players would
    /// otherwise wait for that track, or skip to its first media.
    fn substitute_leading_gaps(&mut self, id: TrackId) {
        let (index, candidates) = (
            usize::from(id),
            self.definition.rank_leading_substitutes(id),
        );
        let find_substitute = |msn| {
            candidates.iter().find_map(|&track| {
                let other = &self.tracks[usize::from(track)];
                let segment = other.get_segment(msn).filter(|segment| !segment.is_gap())?;
                Some(Substitute {
                    track,
                    init: segment.header.init?,
                })
            })
        };
        let mut is_leading = true;
        let mut segments = crate::PagedDeque::default();
        for segment in self.tracks[index].segments.iter() {
            is_leading &= segment.is_gap();
            let substitute = is_leading.then(|| find_substitute(segment.header.msn));
            segments.push_back(Segment {
                substitute: segment.substitute.or(substitute.flatten()),
                ..segment.clone()
            });
        }
        self.tracks[index].segments = segments;
    }
}

/// An `id` is free again once its event has left the window, but must be unique in one playlist.
fn rename_repeated_events(events: &[ListedEvent]) -> Arc<[ListedEvent]> {
    let mut used_ids = BTreeSet::new();
    let mut renamed_events = BTreeMap::<u32, Arc<Event>>::new();
    let rename_event = |listed: &ListedEvent| {
        let mut event = Event::clone(&listed.event);
        while !used_ids.insert(event.id.clone()) {
            event.id = format!("{}-{}", event.id, event.number);
        }
        if let Some(start) = &mut event.break_start
            && let Some(renamed) = renamed_events.get(&start.number)
        {
            *start = renamed.clone();
        }
        let mut listed = listed.clone();
        listed.event = Arc::new(event);
        renamed_events.insert(listed.event.number, listed.event.clone());
        listed
    };
    events.iter().map(rename_event).collect()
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

    /// `msns` is sorted.
    fn replace_with_gaps(&self, msns: &[u64]) -> Self {
        let mut track = self.clone();
        let is_replaced = |msn| msns.binary_search(&msn).is_ok();
        let mut starts =
            BTreeMap::from_iter(self.period_starts.iter().map(|start| (start.msn, *start)));
        track.segments = crate::PagedDeque::default();
        for mut segment in self.segments.iter().cloned() {
            let msn = segment.header.msn;
            let run_start = self.period_starts.iter().rfind(|start| start.msn <= msn);
            if is_replaced(msn) != msn.checked_sub(1).is_some_and(is_replaced)
                && let Some(run_start) = run_start
            {
                let mut start = SegmentHeader {
                    init: run_start.init,
                    ..segment.header
                };
                infer_decode_time(&mut start, run_start);
                starts.entry(msn).or_insert(start);
            }
            if is_replaced(msn) {
                segment.parts.clear();
                starts.entry(msn).and_modify(|start| start.init = None);
            }
            track.segments.push_back(segment);
        }
        track.period_starts = starts.into_values().collect();
        track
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
