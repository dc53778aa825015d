//! The parts that the replicated state refers to: those of the timeline, and those of recordings.

use std::sync::Arc;

use livetier_sequencer::{
    Sequencer,
    sources::{AppendRequest, SourcePart},
};
use livetier_timeline::{Checksum, Epoch, Part, PartKey, PartLookup};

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

impl Origin {
    /// Calls `visit` with the parts of each track, oldest first. The state is locked only while one
    /// stream is copied. Recordings come first, so that no part is missed that is published and
    /// leaves its recording meanwhile.
    pub(super) fn visit_tracks(&self, mut visit: impl FnMut(Vec<PartReference>)) {
        let names = {
            let sequencer = &self.log.read_state().sequencer;
            Vec::from_iter(sequencer.list_source_streams().map(String::from))
        };
        for name in names {
            let tracks = list_recorded_parts(&self.log.read_state().sequencer, &name);
            tracks.into_iter().for_each(&mut visit);
        }
        let epochs = {
            let sequencer = &self.log.read_state().sequencer;
            Vec::from_iter(sequencer.timeline().streams().map(|stream| stream.epoch))
        };
        for epoch in epochs {
            let tracks = list_published_parts(&self.log.read_state().sequencer, epoch);
            tracks.into_iter().for_each(&mut visit);
        }
    }
}

fn list_recorded_parts(sequencer: &Sequencer, stream: &str) -> Vec<Vec<PartReference>> {
    let recordings = sequencer.list_sources(stream).flat_map(|(id, source)| {
        source.tracks.iter().map(move |(track, recording)| {
            let key = RecordingKey::new(stream, id, track);
            let parts = recording.parts.iter();
            Vec::from_iter(parts.map(|part| PartReference::from_recorded(&key, part)))
        })
    });
    recordings.collect()
}

fn list_published_parts(sequencer: &Sequencer, epoch: Epoch) -> Vec<Vec<PartReference>> {
    let Some(stream) = sequencer.timeline().get_stream(epoch) else {
        return Vec::new();
    };
    let mut tracks = vec![Vec::new(); stream.tracks.len()];
    for (key, part) in stream.iter_parts() {
        tracks[usize::from(key.track)].push(PartReference::from_published((key, part)));
    }
    tracks
}
