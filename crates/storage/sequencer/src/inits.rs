//! The rules for initialization sections.

use bytes::Bytes;
use livetier_timeline::{InitId, MAX_INIT_BYTES, Record, Stream, TrackChange, TrackId};

use crate::{
    Conflict, Outcome, Rejection, Sequencer,
    editor::StreamEditor,
    parts::{validate_size, validate_writer},
};

/// Beyond this many writers of one track, the oldest initialization section not in use is forgotten.
pub(crate) const MAX_WRITERS: usize = 16;
/// Limits the distinct initialization sections of one track within the window.
const MAX_RETAINED_INIT_BYTES: usize = 4 << 20;
/// Every cold node loads the sections of all streams in one message, so their total is limited.
const MAX_CLUSTER_INIT_BYTES: usize = 128 << 20;
/// A stream may hold this much regardless of [`MAX_CLUSTER_INIT_BYTES`].
const RESERVED_STREAM_INIT_BYTES: usize = 128 << 10;

impl Sequencer {
    pub(crate) fn put_init(
        &mut self,
        stream: &str,
        track: &str,
        writer: &str,
        bytes: &Bytes,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        let capacity = self.check_init_capacity(self.find_incarnation(stream, None)?, bytes.len());
        let mut editor = self.edit_stream(stream, records)?;
        let track = editor.find_track(track)?;
        validate_writer(writer)?;
        validate_size(
            "the initialization section's size in bytes",
            bytes.len() as u64,
            MAX_INIT_BYTES as u64,
        )?;
        if editor.find_init(track, writer) == Some(bytes) {
            return Ok(Outcome::Unchanged);
        }
        editor.check_not_ended(track)?;
        capacity?;
        editor.store_init(track, writer, bytes);
        Ok(Outcome::Applied)
    }

    fn check_init_capacity(&self, stream: &Stream, added_bytes: usize) -> Result<(), Rejection> {
        if self.count_init_bytes(stream) + added_bytes <= RESERVED_STREAM_INIT_BYTES {
            return Ok(());
        }
        let total_bytes: usize = self
            .timeline
            .streams()
            .map(|stream| self.count_init_bytes(stream))
            .sum();
        validate_size(
            "the total size in bytes of the initialization sections of all streams",
            (total_bytes + added_bytes) as u64,
            MAX_CLUSTER_INIT_BYTES as u64,
        )
    }

    fn count_init_bytes(&self, stream: &Stream) -> usize {
        let states = self.streams[&stream.epoch].tracks.iter();
        let sent = states.flat_map(|state| state.inits.iter().map(|(_, bytes)| bytes));
        let retained = stream
            .tracks
            .iter()
            .flat_map(|track| track.inits().map(|(_, bytes)| bytes));
        sent.chain(retained).map(Bytes::len).sum()
    }
}

impl StreamEditor<'_> {
    /// Adds the writer's initialization section to the timeline, unless it is there already. A
    /// writer that is known to have sent none uses the one that was sent without a writer name.
    pub fn select_init(&mut self, track: TrackId, writer: &str) -> Result<InitId, Rejection> {
        let state = self.get_state(track);
        let may_be_forgotten = state.has_forgotten_init && state.owner != writer;
        let bytes = self
            .find_init(track, writer)
            .or_else(|| self.find_init(track, "").filter(|_| !may_be_forgotten));
        let bytes = bytes
            .ok_or_else(|| self.create_rejection(track, Conflict::MissingInit))?
            .clone();
        self.add_init(track, bytes)
    }

    /// Adds the initialization section `bytes` to the timeline, unless it is there already.
    pub fn add_init(&mut self, track: TrackId, bytes: Bytes) -> Result<InitId, Rejection> {
        let id = InitId::compute(&bytes);
        if self.get_track(track).get_init(id).is_none() {
            let retained_bytes: usize = self
                .get_track(track)
                .inits()
                .map(|(_, init)| init.len())
                .sum();
            validate_size(
                "the total size in bytes of the track's initialization sections in the window",
                (retained_bytes + bytes.len()) as u64,
                MAX_RETAINED_INIT_BYTES as u64,
            )?;
            self.emit_change(track, TrackChange::InitAdded(bytes));
        }
        Ok(id)
    }

    fn store_init(&mut self, track: TrackId, writer: &str, bytes: &Bytes) {
        let lease_holder = self.state.lease.writer.as_deref().unwrap_or_default();
        let state = &mut self.state.tracks[usize::from(track)];
        state.inits.retain(|(name, _)| name != writer);
        state
            .inits
            .push_back((writer.into(), Bytes::copy_from_slice(bytes)));
        let names_in_use = ["", &state.owner, lease_holder];
        if state.inits.len() > MAX_WRITERS
            && let Some(index) =
                (state.inits.iter()).position(|(name, _)| !names_in_use.contains(&name.as_str()))
        {
            state.inits.remove(index);
            state.has_forgotten_init = true;
        }
    }

    fn find_init(&self, track: TrackId, writer: &str) -> Option<&Bytes> {
        self.get_state(track)
            .inits
            .iter()
            .find_map(|(name, bytes)| (name == writer).then_some(bytes))
    }
}
