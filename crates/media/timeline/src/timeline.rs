//! The state of all streams after a prefix of the records.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Epoch, Incarnation, Incarnations, ListedEvent, PackedPages, Part, PartKey, PartLookup, Record,
    SteeringPolicy, StreamDefinition, SupersededTrack, Track, TrackChange, TrackId, TrackKind,
    track::infer_decode_time,
};

/// A cache that was offline for more incarnations is checked by its newest part alone.
const MAX_FORK_COUNT: usize = 16;

/// All streams and the steering policy, as of one sequence.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    pub(crate) sequence: u64,
    pub(crate) streams: BTreeMap<Epoch, Stream>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) unloaded_names: BTreeMap<Epoch, Arc<str>>,
    pub(crate) epochs: BTreeMap<Arc<str>, Epoch>,
    pub(crate) steering: SteeringPolicy,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) forks: Vec<Fork>,
}

/// Where the records of an earlier cluster identifier end in this timeline. Any later ones are lost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    pub cluster: u64,
    pub sequence: u64,
}

/// One stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub epoch: Epoch,
    pub name: Arc<str>,
    pub definition: Arc<StreamDefinition>,
    /// In the order of the definition.
    pub tracks: Vec<Track>,
    pub ended: bool,
    /// Oldest first.
    pub superseded_tracks: Arc<[SupersededTrack]>,
    /// The target duration or the part target is no longer that with which the stream was created.
    #[serde(default)]
    pub has_raised_limits: bool,
    /// In the order of their records.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub events: Arc<[ListedEvent]>,
}

/// A record that does not follow from the timeline's state. The timeline is left unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    #[error("the name or the epoch of stream {0} is already in use")]
    DuplicateStream(Epoch),
    #[error("stream {0}, or the track that the record names, does not exist")]
    UnknownTarget(Epoch),
    #[error("expected part index {expected}, but the record has {actual}")]
    UnexpectedPartIndex { expected: u64, actual: u64 },
    #[error("expected media sequence number {expected}, but the record has {actual}")]
    UnexpectedMsn { expected: u64, actual: u64 },
    #[error("part index {index} has no segment header, and no segment is open")]
    NoOpenSegment { index: u64 },
}

impl Timeline {
    /// The sequence of the last applied record; 0 if there is none.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// All loaded streams, ordered by epoch.
    pub fn streams(&self) -> impl ExactSizeIterator<Item = &Stream> {
        self.streams.values()
    }

    /// The steering policy.
    pub fn steering(&self) -> &SteeringPolicy {
        &self.steering
    }

    /// Returns the stream with `epoch`.
    pub fn get_stream(&self, epoch: Epoch) -> Option<&Stream> {
        self.streams.get(&epoch)
    }

    /// Returns the stream called `name`.
    pub fn find_stream(&self, name: &str) -> Option<&Stream> {
        self.get_stream(*self.epochs.get(name)?)
    }

    /// Whether another epoch has taken the name of `stream`: see [`Self::renew_epoch`].
    pub fn is_superseded(&self, stream: &Stream) -> bool {
        self.epochs.get(&stream.name) != Some(&stream.epoch)
    }

    /// The latest forks since the epochs were renewed, oldest first.
    pub fn forks(&self) -> &[Fork] {
        &self.forks
    }

    /// Puts `id` in the names of all later parts and of the open segments. `previous_cluster` has
    /// numbered the records so far.
    pub fn begin_incarnation(&mut self, id: Incarnation, previous_cluster: u64) {
        self.forks.push(Fork {
            cluster: previous_cluster,
            sequence: self.sequence,
        });
        self.forks
            .drain(..self.forks.len().saturating_sub(MAX_FORK_COUNT));
        let live_streams = self.streams.values_mut().filter(|stream| !stream.ended);
        for track in live_streams.flat_map(|stream| &mut stream.tracks) {
            track.begin_incarnation(track.get_next_start(id));
        }
    }

    /// Forgets the forks, after new epochs have accounted for the records that they lost.
    pub fn clear_forks(&mut self) {
        self.forks.clear();
    }

    /// Copies stream `previous` to the unused `epoch`, which takes its name. `previous` ends, but
    /// its open segments stay open, because lost records may have added parts to them.
    pub fn renew_epoch(&mut self, previous: Epoch, epoch: Epoch) {
        let Some(superseded) = self.streams.get_mut(&previous) else {
            return;
        };
        let mut stream = Stream {
            epoch,
            ..superseded.clone()
        };
        for track in &mut stream.tracks {
            track.incarnations = Incarnations::default();
        }
        superseded.ended = true;
        self.epochs.insert(stream.name.clone(), epoch);
        self.streams.insert(epoch, stream);
    }

    /// Returns one track of the stream with `epoch`.
    pub fn get_track(&self, epoch: Epoch, track: TrackId) -> Option<&Track> {
        self.get_stream(epoch)?.tracks.get(usize::from(track))
    }

    /// Returns one track, for [`Track::prepend_history`].
    pub fn get_track_mut(&mut self, epoch: Epoch, track: TrackId) -> Option<&mut Track> {
        self.streams
            .get_mut(&epoch)?
            .tracks
            .get_mut(usize::from(track))
    }

    /// Iterates over the segments of each track, in an order that serialization keeps.
    pub fn iter_packed_pages(&mut self) -> impl Iterator<Item = &mut dyn PackedPages> {
        let tracks = self
            .streams
            .values_mut()
            .flat_map(|stream| &mut stream.tracks);
        tracks.map(|track| &mut track.segments as _)
    }

    /// Looks a part up by its key. `None` means that the stream or the track is unknown.
    pub fn find_part(&self, key: PartKey) -> Option<PartLookup<'_>> {
        Some(self.get_track(key.epoch, key.track)?.find_part(key.index))
    }

    /// Applies the record whose sequence is `self.sequence() + 1`.
    pub fn apply_record(&mut self, record: &Record) -> Result<(), ApplyError> {
        match record {
            Record::StreamCreated {
                epoch,
                name,
                definition,
            } => {
                if self.streams.contains_key(epoch) || self.epochs.contains_key(name) {
                    return Err(ApplyError::DuplicateStream(*epoch));
                }
                let stream = Stream {
                    epoch: *epoch,
                    name: name.clone(),
                    definition: definition.clone(),
                    tracks: vec![Track::default(); definition.tracks.len()],
                    ended: false,
                    superseded_tracks: Arc::default(),
                    has_raised_limits: false,
                    events: Arc::default(),
                };
                self.epochs.insert(name.clone(), *epoch);
                self.streams.insert(*epoch, stream);
            }
            Record::StreamEnded { epoch } => {
                let stream = self
                    .streams
                    .get_mut(epoch)
                    .ok_or(ApplyError::UnknownTarget(*epoch))?;
                stream.tracks.iter_mut().for_each(Track::close_segment);
                stream.ended = true;
            }
            Record::StreamDeleted { epoch } => {
                let stream = self
                    .streams
                    .remove(epoch)
                    .ok_or(ApplyError::UnknownTarget(*epoch))?;
                if !self.is_superseded(&stream) {
                    self.epochs.remove(&stream.name);
                }
            }
            Record::TrackChanged {
                epoch,
                track,
                change,
            } => {
                self.streams
                    .get_mut(epoch)
                    .ok_or(ApplyError::UnknownTarget(*epoch))?
                    .apply_track_change(*track, change)?;
            }
            Record::EventAdded { epoch, event } => (self.streams.get_mut(epoch))
                .ok_or(ApplyError::UnknownTarget(*epoch))?
                .add_event(event.clone()),
            Record::EventsExpired {
                epoch,
                first_date_us,
            } => (self.streams.get_mut(epoch))
                .ok_or(ApplyError::UnknownTarget(*epoch))?
                .expire_events(*first_date_us),
            Record::SteeringChanged(policy) => self.steering = policy.clone(),
            Record::DefinitionChanged {
                epoch,
                definition,
                superseded_tracks,
            } => {
                let stream = self
                    .streams
                    .get_mut(epoch)
                    .ok_or(ApplyError::UnknownTarget(*epoch))?;
                let added_track = Track {
                    incarnations: (stream.tracks.first())
                        .map(|track| track.incarnations.for_added_track())
                        .unwrap_or_default(),
                    ..Track::default()
                };
                stream.tracks.resize(definition.tracks.len(), added_track);
                let get_limits = |definition: &StreamDefinition| {
                    (definition.target_duration_s, definition.part_target_us())
                };
                stream.has_raised_limits |=
                    get_limits(definition) != get_limits(&stream.definition);
                stream.definition = definition.clone();
                stream.superseded_tracks = superseded_tracks.clone();
            }
        }
        self.sequence += 1;
        Ok(())
    }

    /// Copies the state from which a cold node starts: everything but the segments that are older
    /// than the short playlist. Its size does not depend on the rewind window.
    pub fn to_tail(&self) -> Self {
        self.to_partial_tail(|_| true)
    }
}

impl Stream {
    fn apply_track_change(&mut self, id: TrackId, change: &TrackChange) -> Result<(), ApplyError> {
        let index = usize::from(id);
        let track = (self.tracks.get_mut(index)).ok_or(ApplyError::UnknownTarget(self.epoch))?;
        let was_empty = track.period_starts.is_empty();
        track.apply_change(change)?;
        // An added track can begin after the discontinuity from which unstated decode times count.
        if was_empty && let Some(&first) = track.period_starts.first() {
            let origin = (self.tracks.iter().zip(&self.definition.tracks))
                .filter_map(|(other, definition)| {
                    let start = other.period_starts.iter().find(|start| {
                        start.discontinuity_sequence == first.discontinuity_sequence
                            && start.msn < first.msn
                    })?;
                    Some((*start, definition.kind))
                })
                .min_by_key(|(start, kind)| (start.msn, *kind != TrackKind::Video));
            if let Some((origin, _)) = origin {
                infer_decode_time(&mut self.tracks[index].period_starts[0], &origin);
            }
        }
        if let TrackChange::PartAdded {
            header: Some(header),
            ..
        }
        | TrackChange::GapAdded { header, .. } = change
        {
            self.align_audio_runs(header.msn);
        }
        if let TrackChange::GapAdded { header, .. } = change {
            self.select_substitute(id, header.msn);
        }
        Ok(())
    }

    /// Starts each audio run that begins with segment `msn` at the date of that segment's video. Audio
    /// can begin in mid-segment, and a DASH period that started there would exclude the key frame.
    fn align_audio_runs(&mut self, msn: u64) {
        let video_header = (self.tracks.iter().zip(&self.definition.tracks))
            .filter(|(_, definition)| definition.kind == TrackKind::Video)
            .find_map(|(track, _)| track.get_segment(msn).filter(|segment| !segment.is_gap()))
            .map(|segment| segment.header);
        let Some(video_header) = video_header else {
            return;
        };
        for (track, definition) in self.tracks.iter_mut().zip(&self.definition.tracks) {
            if definition.kind == TrackKind::Audio {
                track.move_period_start(msn, video_header.date_us);
            }
        }
    }

    /// Iterates over the tracks with their identifiers.
    pub fn iter_tracks(&self) -> impl Iterator<Item = (TrackId, &Track)> {
        self.definition.track_ids().zip(&self.tracks)
    }

    /// Iterates over the audio and video tracks with their identifiers.
    pub fn iter_media_tracks(&self) -> impl Iterator<Item = (TrackId, &Track)> {
        self.iter_tracks()
            .filter(|(id, _)| !self.definition.is_text(*id))
    }

    /// Iterates over all loaded parts that have stored bytes, track by track, oldest first.
    pub fn iter_parts(&self) -> impl Iterator<Item = (PartKey, &Part)> {
        let epoch = self.epoch;
        self.iter_media_tracks().flat_map(move |(id, track)| {
            let parts = track
                .segments()
                .iter()
                .flat_map(|segment| segment.part_indices().zip(&segment.parts));
            parts.map(move |(index, part)| {
                (
                    PartKey {
                        epoch,
                        track: id,
                        index,
                    },
                    part,
                )
            })
        })
    }

    /// Copies this stream as [`Timeline::to_tail`] does.
    pub fn to_tail(&self) -> Self {
        // The margin lets an edge render a playlist that ends before the newest committed part.
        let duration_us =
            self.definition.live_window_us() + 4 * self.definition.target_duration_us();
        Self {
            epoch: self.epoch,
            name: self.name.clone(),
            definition: self.definition.clone(),
            tracks: self
                .tracks
                .iter()
                .map(|track| track.to_tail(duration_us))
                .collect(),
            ended: self.ended,
            superseded_tracks: self.superseded_tracks.clone(),
            has_raised_limits: self.has_raised_limits,
            events: self.events.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Checksum, Position, SegmentHeader, TrackChange, definition::tests::create_definition,
    };

    const EPOCH: Epoch = Epoch(7);
    const TRACK: TrackId = TrackId(0);

    fn create_part_record(index: u64) -> Record {
        let is_first = index.is_multiple_of(2);
        let header = SegmentHeader {
            msn: 100 + index / 2,
            date_us: 0,
            program_date_offset_us: 0,
            discontinuity_sequence: 0,
            init: None,
            decode_time_us: None,
        };
        let checksum = Checksum::compute(&index.to_le_bytes());
        let part = Part {
            duration_us: 1_000_000,
            length: 8,
            checksum,
            independent: is_first,
            last: false,
        };
        let change = TrackChange::PartAdded {
            index,
            header: is_first.then_some(header),
            part,
        };
        Record::TrackChanged {
            epoch: EPOCH,
            track: TRACK,
            change,
        }
    }

    fn create_timeline(part_count: u64) -> Timeline {
        let mut timeline = Timeline::default();
        let created = Record::StreamCreated {
            epoch: EPOCH,
            name: "final".into(),
            definition: create_definition().into(),
        };
        for record in [created]
            .into_iter()
            .chain((0..part_count).map(create_part_record))
        {
            timeline.apply_record(&record).unwrap();
        }
        timeline
    }

    fn find_part(timeline: &Timeline, index: u64) -> PartLookup<'_> {
        timeline
            .find_part(PartKey {
                epoch: EPOCH,
                track: TRACK,
                index,
            })
            .unwrap()
    }

    #[test]
    fn tail_with_records_and_history_equals_the_full_timeline() {
        let mut full = create_timeline(401);
        let mut cold = full.to_tail();
        assert_eq!(find_part(&cold, 50), PartLookup::NotLoaded);

        let lagging = full.clone();
        let change = TrackChange::Expired {
            first_msn: 110,
            first_part_index: 20,
        };
        for record in [
            create_part_record(401),
            Record::TrackChanged {
                epoch: EPOCH,
                track: TRACK,
                change,
            },
        ] {
            full.apply_record(&record).unwrap();
            cold.apply_record(&record).unwrap();
        }
        let track = cold.get_track_mut(EPOCH, TRACK).unwrap();
        while let Some(missing) = track.get_missing_history() {
            let page = lagging
                .get_track(EPOCH, TRACK)
                .unwrap()
                .get_history(missing.end, 64);
            assert_ne!(track.prepend_history(page), 0);
        }
        assert_eq!(cold, full);
        assert_eq!(find_part(&cold, 19), PartLookup::Expired);
        assert_eq!(find_part(&cold, 402), PartLookup::Future);
        assert!(matches!(
            find_part(&cold, 51),
            PartLookup::Found {
                position: Position { msn: 125, part: 1 },
                ..
            }
        ));
    }

    #[test]
    fn added_track_begins_in_the_latest_incarnation() {
        let mut timeline = create_timeline(3);
        timeline.begin_incarnation(Incarnation(1), 0);
        let mut definition = create_definition();
        let added = TrackId(definition.tracks.len() as u8);
        definition.tracks.push(definition.tracks[0].clone());
        let record = Record::DefinitionChanged {
            epoch: EPOCH,
            definition: definition.into(),
            superseded_tracks: Arc::default(),
        };
        timeline.apply_record(&record).unwrap();
        let incarnations = timeline.get_track(EPOCH, added).unwrap().incarnations();
        assert_eq!(incarnations.find_for_part(0), Some(Incarnation(1)));
        assert_eq!(incarnations.find_for_segment(0), Some(Incarnation(1)));
    }

    #[test]
    fn incarnation_is_forgotten_only_when_its_files_have_expired() {
        let mut timeline = create_timeline(0);
        for index in 0..12 {
            if index % 3 == 0 {
                timeline.begin_incarnation(Incarnation(index), 0);
            }
            timeline.apply_record(&create_part_record(index)).unwrap();
        }
        for first_part_index in (2..12).step_by(2) {
            let change = TrackChange::Expired {
                first_msn: 100 + first_part_index / 2,
                first_part_index,
            };
            let record = Record::TrackChanged {
                epoch: EPOCH,
                track: TRACK,
                change,
            };
            timeline.apply_record(&record).unwrap();
            let tail = timeline.to_tail();
            let incarnations = tail.get_track(EPOCH, TRACK).unwrap().incarnations();
            for index in first_part_index..12 {
                let expected = Incarnation(index / 3 * 3);
                assert_eq!(incarnations.find_for_part(index), Some(expected));
            }
            let first_end = incarnations.find_end(Some(Incarnation(0)));
            assert_eq!(
                first_end == crate::IncarnationEnd::Unknown,
                first_part_index >= 4
            );
        }
    }

    #[test]
    fn clone_shares_the_window_and_keeps_its_state() {
        let mut timeline = create_timeline(1000);
        let snapshot = timeline.clone();
        timeline.apply_record(&create_part_record(1000)).unwrap();
        let [original, cloned] = [&timeline, &snapshot].map(|timeline| {
            timeline
                .get_track(EPOCH, TRACK)
                .unwrap()
                .get_segment(300)
                .unwrap()
        });
        assert!(std::ptr::eq(original, cloned));
        assert_eq!(snapshot, create_timeline(1000));
    }

    #[test]
    fn skipped_record_is_rejected_without_a_change() {
        let mut timeline = create_timeline(3);
        let error = timeline.apply_record(&create_part_record(4)).unwrap_err();
        assert_eq!(
            error,
            ApplyError::UnexpectedPartIndex {
                expected: 3,
                actual: 4
            }
        );
        assert_eq!(timeline, create_timeline(3));
    }

    #[test]
    fn timeline_round_trips_through_its_binary_encoding() {
        let timeline = create_timeline(9);
        let encoded = livetier_encoding::encode(&timeline);
        assert_eq!(
            livetier_encoding::decode::<Timeline>(&encoded).unwrap(),
            timeline
        );
    }
}
