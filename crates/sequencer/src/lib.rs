//! The origins' replicated state machine: it turns committed commands into timeline records.
//!
//! It decides between commit, duplicate and conflict, and assigns part indices, dates and
//! discontinuity numbers. It is deterministic and performs no I/O.

mod command;
mod editor;
mod expiry;
mod gaps;
mod parts;
mod steering;

use std::collections::BTreeMap;

pub use command::{Command, Conflict, Outcome, PartUpload, Rejection};
use editor::{Recorder, StreamEditor, StreamState};
pub use gaps::is_in_final_gap;
use livetier_timeline::{Epoch, Record, StreamDefinition, Timeline, validate_name};
pub use parts::{MAX_MSN, get_next_position};
use serde::{Deserialize, Serialize};
use steering::SteeringRamp;

/// The largest number of streams in one cluster.
pub const MAX_STREAMS: usize = 1024;

/// A longer tick means that the leader was paused. That time must not count as encoder silence.
const MAX_TICK_MS: u32 = 1000;

/// The state machine. Its serialized form is the snapshot of the replicated log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sequencer {
    timeline: Timeline,
    streams: BTreeMap<Epoch, StreamState>,
    steering_ramp: SteeringRamp,
    /// The sum of all ticks.
    clock_ms: u64,
}

/// Lets redundant encoders agree on one writer for all tracks of a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterLease {
    /// The writer that the latest discontinuity named. Parts from other writers are rejected.
    pub writer: Option<String>,
    /// The number of discontinuity requests so far. Contenders derive their `request_id` from it,
    /// so that only the first of their requests takes effect.
    pub writer_term: u64,
}

impl Sequencer {
    /// Returns the lease of the stream `epoch`.
    pub fn get_writer_lease(&self, epoch: Epoch) -> Option<&WriterLease> {
        Some(&self.streams.get(&epoch)?.lease)
    }

    /// The timeline after all commands so far.
    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    /// Applies a committed command, and appends the records that it causes to `records`. The last
    /// of them has the sequence `self.timeline().sequence()`. A rejected command causes none.
    pub fn apply_command(
        &mut self,
        command: &Command,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        match command {
            Command::CreateStream {
                stream,
                definition,
                epoch,
            } => self.create_stream(stream, definition, *epoch, records),
            Command::PutInit {
                stream,
                track,
                writer,
                bytes,
            } => self
                .edit_stream(stream, records)?
                .put_init(track, writer, bytes),
            Command::PutPart {
                stream,
                track,
                upload,
            } => self.edit_stream(stream, records)?.put_part(track, upload),
            Command::Discontinuity {
                stream,
                request_id,
                writer,
            } => self
                .edit_stream(stream, records)?
                .insert_discontinuity(*request_id, writer.as_deref()),
            Command::EndStream { stream } => Ok(self.edit_stream(stream, records)?.end_stream()),
            Command::DeleteStream { stream } => self.delete_stream(stream, records),
            Command::Steer(update) => {
                let mut recorder = Recorder {
                    timeline: &mut self.timeline,
                    records,
                };
                self.steering_ramp
                    .apply_update(update, self.clock_ms, &mut recorder)
            }
            Command::Tick { elapsed_ms } => self.advance_clock(*elapsed_ms, records),
            Command::ResumeTrack { stream, track, msn } => {
                self.edit_stream(stream, records)?.resume_track(track, *msn)
            }
        }
    }

    fn create_stream(
        &mut self,
        name: &str,
        definition: &StreamDefinition,
        mut epoch: Epoch,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        validate_name("stream name", name)?;
        definition.validate()?;
        match self.timeline.find_stream(name) {
            Some(stream) if *stream.definition == *definition => return Ok(Outcome::Unchanged),
            Some(_) => return Err(Rejection::DefinitionConflict(name.into())),
            None if self.streams.len() >= MAX_STREAMS => {
                return Err(Rejection::Invalid(format!(
                    "the cluster has reached its limit of {MAX_STREAMS} streams"
                )));
            }
            None => {}
        }
        // A command can commit twice. Mixing in the sequence keeps a repetition that follows a
        // deletion from reusing the deleted stream's URIs.
        epoch.0 = epoch.0.wrapping_add(self.timeline.sequence());
        while self.streams.contains_key(&epoch) {
            epoch.0 = epoch.0.wrapping_add(1);
        }
        self.streams
            .insert(epoch, StreamState::new(definition.tracks.len()));
        let record = Record::StreamCreated {
            epoch,
            name: name.into(),
            definition: definition.clone().into(),
        };
        Recorder {
            timeline: &mut self.timeline,
            records,
        }
        .emit_record(record);
        Ok(Outcome::Applied)
    }

    fn delete_stream(
        &mut self,
        name: &str,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        let StreamEditor {
            epoch,
            mut recorder,
            ..
        } = self.edit_stream(name, records)?;
        recorder.emit_record(Record::StreamDeleted { epoch });
        self.streams.remove(&epoch);
        Ok(Outcome::Applied)
    }

    fn advance_clock(
        &mut self,
        elapsed_ms: u32,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        self.clock_ms += u64::from(elapsed_ms.min(MAX_TICK_MS));
        let names: Vec<_> = self
            .timeline
            .streams()
            .map(|stream| stream.name.clone())
            .collect();
        for name in names {
            let mut editor = self.edit_stream(&name, records)?;
            if editor.stream().ended && editor.is_abandoned() {
                self.delete_stream(&name, records)?;
            } else {
                editor.pad_silent_tracks();
                editor.expire_segments();
            }
        }
        let mut recorder = Recorder {
            timeline: &mut self.timeline,
            records,
        };
        self.steering_ramp
            .advance_shares(self.clock_ms, &mut recorder);
        Ok(Outcome::Applied)
    }

    fn edit_stream<'a>(
        &'a mut self,
        name: &str,
        records: &'a mut Vec<Record>,
    ) -> Result<StreamEditor<'a>, Rejection> {
        let stream = self
            .timeline
            .find_stream(name)
            .ok_or_else(|| Rejection::UnknownStream(name.into()))?;
        let epoch = stream.epoch;
        Ok(StreamEditor {
            epoch,
            state: self
                .streams
                .get_mut(&epoch)
                .expect("a stream and its state are created and deleted together"),
            clock_ms: self.clock_ms,
            recorder: Recorder {
                timeline: &mut self.timeline,
                records,
            },
        })
    }
}
