//! The parts that the replicated state refers to: those of the timeline, and those of recordings.

use std::{iter, sync::Arc};

use livetier_sequencer::{
    Sequencer,
    sources::{AppendRequest, SourcePart},
};
use livetier_timeline::{
    Checksum, Epoch, PagedDeque, Part, PartKey, PartLookup, Segment, Stream, Track, TrackId,
};

use crate::Origin;

/// One use of a part's bytes. A source's published part has two.
#[derive(Clone, Debug)]
pub(crate) struct PartReference {
    pub checksum: Checksum,
    pub length: u32,
    pub owner: Owner,
}

#[derive(Clone, Debug)]
pub(crate) enum Owner {
    Timeline(PartKey),
    /// With the decode time at which the part starts.
    Recording(Arc<RecordingKey>, i64),
}

#[derive(Debug)]
pub(crate) struct RecordingKey {
    stream: String,
    source: String,
    track: String,
}

impl PartReference {
    pub fn from_published((key, part): (PartKey, &Part)) -> Self {
        Self {
            checksum: part.checksum,
            length: part.length,
            owner: Owner::Timeline(key),
        }
    }

    /// Lists the parts of `request`, including those whose compare-and-swap has failed.
    pub fn list_appended(request: &AppendRequest) -> impl Iterator<Item = Self> {
        request.tracks.iter().flat_map(|append| {
            let key = RecordingKey::new(&request.stream, &request.source, &append.track);
            (append.parts.iter()).map(move |part| Self::from_recorded(&key, part))
        })
    }

    fn from_recorded(key: &Arc<RecordingKey>, part: &SourcePart) -> Self {
        Self {
            checksum: part.checksum,
            length: part.length,
            owner: Owner::Recording(key.clone(), part.start_us),
        }
    }

    /// Whether the owner has the part, and it has not expired.
    pub fn exists(&self, sequencer: &Sequencer) -> bool {
        match &self.owner {
            Owner::Timeline(key) => matches!(
                sequencer.timeline().find_part(*key),
                Some(PartLookup::Found { .. })
            ),
            Owner::Recording(key, start_us) => sequencer
                .get_source(&key.stream, &key.source)
                .and_then(|source| source.tracks.get(&key.track))
                .and_then(|recording| {
                    let index = recording.find_index_after(*start_us).checked_sub(1)?;
                    recording.parts.get(index)
                })
                .is_some_and(|part| part.checksum == self.checksum),
        }
    }
}

impl RecordingKey {
    fn new(stream: &str, source: &str, track: &str) -> Arc<Self> {
        Arc::new(Self {
            stream: stream.into(),
            source: source.into(),
            track: track.into(),
        })
    }
}

/// A copy of one track, which shares its pages with the state.
pub(super) enum TrackParts {
    Published(PartKey, PagedDeque<Segment>),
    Recorded(Arc<RecordingKey>, PagedDeque<SourcePart>),
}

impl TrackParts {
    /// Returns the checksums, oldest first.
    pub fn list_checksums(&self) -> Vec<Checksum> {
        match self {
            Self::Published(_, segments) => segments.list_checksums(),
            Self::Recorded(_, parts) => parts.list_checksums(),
        }
    }

    /// Returns the part at `offset` in [`Self::list_checksums`].
    pub fn get_reference(&self, offset: usize) -> PartReference {
        match self {
            &Self::Published(key, ref segments) => {
                let index = key.index + offset as u64;
                let segment = &segments
                    [segments.partition_point(|segment| segment.part_indices().end <= index)];
                let part = &segment.parts[(index - segment.first_part_index) as usize];
                PartReference::from_published((PartKey { index, ..key }, part))
            }
            Self::Recorded(key, parts) => PartReference::from_recorded(key, &parts[offset]),
        }
    }
}

impl Origin {
    /// Iterates over all tracks with stored bytes. The state is locked only while one stream is copied.
    /// Recordings come first, so that no part is missed that is published and leaves its recording
    /// meanwhile.
    pub(super) fn iter_tracks(&self) -> impl Iterator<Item = TrackParts> {
        let names = {
            let sequencer = &self.log.read_state().sequencer;
            Vec::from_iter(sequencer.list_source_streams().map(String::from))
        };
        let list_epochs = || {
            let sequencer = &self.log.read_state().sequencer;
            Vec::from_iter(sequencer.timeline().streams().map(|stream| stream.epoch))
        };
        let recorded = (names.into_iter())
            .flat_map(|name| copy_recorded_tracks(&self.log.read_state().sequencer, &name));
        let published = (iter::once_with(list_epochs).flatten())
            .flat_map(|epoch| copy_published_tracks(&self.log.read_state().sequencer, epoch));
        recorded.chain(published)
    }
}

fn copy_recorded_tracks(sequencer: &Sequencer, stream: &str) -> Vec<TrackParts> {
    let recordings = sequencer.list_sources(stream).flat_map(|(id, source)| {
        source.tracks.iter().map(move |(track, recording)| {
            TrackParts::Recorded(
                RecordingKey::new(stream, id, track),
                recording.parts.clone(),
            )
        })
    });
    recordings.collect()
}

fn copy_published_tracks(sequencer: &Sequencer, epoch: Epoch) -> Vec<TrackParts> {
    let stream = sequencer.timeline().get_stream(epoch);
    let tracks = stream.into_iter().flat_map(Stream::iter_media_tracks);
    let copy_track = |(id, track): (TrackId, &Track)| {
        let first_key = PartKey {
            epoch,
            track: id,
            index: (track.segments().front()).map_or(0, |segment| segment.first_part_index),
        };
        TrackParts::Published(first_key, track.segments().clone())
    };
    tracks.map(copy_track).collect()
}
