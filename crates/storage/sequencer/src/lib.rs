//! The origins' replicated state machine: it turns committed commands into timeline records.
//!
//! It decides between commit, duplicate and conflict, and assigns part indices, dates and
//! discontinuity numbers. It is deterministic and performs no I/O.

mod command;
mod dates;
mod definitions;
mod deletions;
mod editor;
mod events;
mod expiry;
mod gaps;
mod identity;
mod inits;
mod names;
mod parts;
mod recovery;
pub mod sources;
mod steering;
pub mod text;
mod version;
mod window;

use std::collections::BTreeMap;

pub use command::{Command, Conflict, Outcome, PartUpload, Predecessor, Rejection, Tombstone};
pub use deletions::DeletionTimes;
use editor::{Recorder, StreamEditor, StreamState};
pub use events::{EventRequest, parse_scte35};
pub use gaps::is_in_final_gap;
pub use identity::Precondition;
use livetier_timeline::{
    Epoch, Incarnation, PackedPages, Record, Stream, StreamDefinition, Timeline, TrackId,
    validate_name,
};
use names::NameTable;
pub use parts::{MAX_MSN, get_next_position};
pub use recovery::derive_identifier;
use serde::{Deserialize, Serialize};
use steering::SteeringRamp;
pub use version::RuleVersion;

/// The largest number of streams in one cluster.
pub const MAX_STREAMS: usize = 1024;

/// A longer tick means that the leader was paused. That time must not count as encoder silence.
const MAX_TICK_MS: u32 = 1000;
/// One tick adds at most this many gaps to a track, divided by the number of streams.
const MAX_TICK_GAPS: u64 = 256;
/// That quotient is raised to this count, which keeps up with the shortest segments in real time.
const MIN_TICK_GAPS: u64 = 10;
/// For how long a [`Command::ReportFullDisks`] has an effect.
const FULL_DISKS_DURATION_MS: u64 = 60_000;

/// The state machine. Its serialized form is the snapshot of the replicated log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sequencer {
    timeline: Timeline,
    streams: BTreeMap<Epoch, StreamState>,
    steering_ramp: SteeringRamp,
    /// The sum of all ticks.
    clock_ms: u64,
    names: NameTable,
    full_disks_until_ms: u64,
    #[serde(default)]
    deletion_times: DeletionTimes,
    #[serde(default)]
    sources: sources::SourceTable,
    /// Changes at each recovery, which may have lost the first commit of a stream's creation.
    #[serde(default)]
    epoch_salt: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unconfirmed_incarnation: Option<Incarnation>,
    #[serde(default, skip_serializing_if = "text::TextTable::is_empty")]
    text: text::TextTable,
    #[serde(default = "RuleVersion::get_unstated")]
    rule_version: RuleVersion,
}

/// Lets redundant encoders agree on one writer for all tracks of a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterLease {
    /// The writer that the latest discontinuity named. Parts from other writers are rejected.
    pub writer: Option<String>,
    /// The number of discontinuity requests so far. Contenders derive their `request_id` from it,
    /// so that only the first of their requests takes effect.
    pub writer_term: u64,
    /// The `next_msn` that the latest discontinuity returned.
    pub first_msn: Option<u64>,
    /// The writer declares its own gaps, so silent tracks are not padded.
    pub explicit_gaps: bool,
}

/// What a writer needs to decide whether, and from where, it continues a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamProgress {
    /// The epoch with which the stream was created. A forced recovery does not change it.
    pub original_epoch: Epoch,
    /// The latest date at which a track's media ends. `None` before the first part.
    pub end_date_us: Option<i64>,
    /// The time since the stream's creation, last part or end, by the replicated clock.
    pub idle_ms: u64,
    /// The `next_msn` that the latest discontinuity returned.
    pub writer_first_msn: Option<u64>,
}

impl Sequencer {
    /// Returns an empty state that applies the rules of `rule_version`.
    pub fn with_rule_version(rule_version: RuleVersion) -> Self {
        Self {
            rule_version,
            ..Self::default()
        }
    }

    /// The rules by which the next command is applied.
    pub fn rule_version(&self) -> RuleVersion {
        self.rule_version
    }

    /// Returns the lease of the stream `epoch`.
    pub fn get_writer_lease(&self, epoch: Epoch) -> Option<&WriterLease> {
        Some(&self.streams.get(&epoch)?.lease)
    }

    /// Returns the progress of the stream `epoch`.
    pub fn get_progress(&self, epoch: Epoch) -> Option<StreamProgress> {
        let (stream, state) = (self.timeline.get_stream(epoch)?, self.streams.get(&epoch)?);
        Some(StreamProgress {
            original_epoch: *state.superseded_epochs.first().unwrap_or(&epoch),
            end_date_us: state.get_end_date(stream),
            idle_ms: self.clock_ms - state.updated_at_ms,
            writer_first_msn: state.lease.first_msn,
        })
    }

    /// Whether less than half of the effect of the latest [`Command::ReportFullDisks`] remains.
    pub fn needs_full_disks_report(&self) -> bool {
        self.full_disks_until_ms < self.clock_ms + FULL_DISKS_DURATION_MS / 2
    }

    /// The timeline after all commands so far.
    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    /// Iterates over the queues that grow with the window, in an order that serialization keeps.
    pub fn iter_packed_pages(&mut self) -> impl Iterator<Item = &mut dyn PackedPages> {
        let tracks = self
            .streams
            .values_mut()
            .flat_map(|state| &mut state.tracks);
        (tracks.map(|track| &mut track.segment_times_ms as _))
            .chain(self.timeline.iter_packed_pages())
            .chain(self.sources.iter_packed_pages())
    }

    /// Applies a committed command, and appends the records that it causes to `records`. The last
    /// of them has the sequence `self.timeline().sequence()`. A rejected command causes none.
    pub fn apply_command(
        &mut self,
        command: &Command,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        let outcome = self.dispatch_command(command, records)?;
        self.follow_command(command, records);
        Ok(outcome)
    }

    fn dispatch_command(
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
            } => self.put_init(stream, track, writer, bytes, records),
            Command::PutPart {
                stream,
                track,
                upload,
            } => self.edit_stream(stream, records)?.put_part(track, upload),
            Command::Discontinuity {
                stream,
                request_id,
                writer,
                explicit_gaps,
            } => {
                let has_running_source = self.has_running_source(stream);
                self.edit_stream(stream, records)?.insert_discontinuity(
                    *request_id,
                    writer.as_deref(),
                    *explicit_gaps,
                    has_running_source,
                )
            }
            Command::EndStream { stream } => {
                self.publish_text(stream, false, records);
                let outcome = self.edit_stream(stream, records)?.end_stream();
                if outcome == Outcome::Applied {
                    self.sources.exclude_running_sources(stream);
                }
                Ok(outcome)
            }
            Command::DeleteStream { stream } => self.delete_stream(stream, records),
            Command::Steer { update, providers } => {
                let mut recorder = Recorder {
                    timeline: &mut self.timeline,
                    records,
                };
                self.steering_ramp
                    .apply_update(update, providers, self.clock_ms, &mut recorder)
            }
            Command::Tick { elapsed_ms } => self.advance_clock(*elapsed_ms, records),
            Command::PutTrack {
                stream,
                description,
                from_msn,
                writer,
            } => self
                .edit_stream(stream, records)?
                .put_track(description, *from_msn, writer),
            Command::AddEvent { stream, request } => self
                .edit_stream(stream, records)?
                .add_requested_event(request),
            Command::Source(command) => self.apply_source_command(command, records),
            Command::PutLabel {
                stream,
                track,
                label,
            } => self.edit_stream(stream, records)?.put_label(track, label),
            Command::PutText {
                upload,
                received_at_us,
            } => self.put_text(upload, *received_at_us, records),
            Command::ExtendWindow { stream, window_s } => {
                self.edit_stream(stream, records)?.extend_window(*window_s)
            }
            Command::ConfirmIncarnation { incarnation } => {
                Ok(self.confirm_incarnation(*incarnation))
            }
            Command::ReportFullDisks => {
                self.full_disks_until_ms = self.clock_ms + FULL_DISKS_DURATION_MS;
                Ok(Outcome::Applied)
            }
            Command::ResumeTrack { stream, track, msn } => {
                self.edit_stream(stream, records)?.resume_track(track, *msn)
            }
            Command::InsertGaps {
                stream,
                track,
                next_msn,
                writer,
            } => self
                .edit_stream(stream, records)?
                .insert_gaps(track, *next_msn, writer),
            Command::RecordDeletionTime { stream, time_us } => {
                self.record_deletion_time(stream, *time_us)
            }
            Command::CheckEndDate {
                stream,
                end_date_us,
            } => {
                let editor = self.edit_stream(stream, records)?;
                if editor.state.get_end_date(editor.stream()).unwrap_or(0) != *end_date_us {
                    return Err(editor.create_rejection(TrackId(0), Conflict::OtherEndDate));
                }
                Ok(Outcome::Unchanged)
            }
        }
    }

    fn create_stream(
        &mut self,
        name: &str,
        definition: &StreamDefinition,
        epoch: Epoch,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        validate_name("stream name", name)?;
        definition.validate()?;
        let tracks = definition.tracks.iter();
        let definition = &StreamDefinition {
            tracks: Vec::from_iter(
                tracks.map(|track| self.rule_version.restrict_description(track)),
            ),
            ..definition.clone()
        };
        let has_definition = |stream: &Stream| {
            *stream.definition == *definition
                || self.streams[&stream.epoch].created_definition.as_deref() == Some(definition)
        };
        match self.timeline.find_stream(name) {
            Some(stream) if has_definition(stream) => return Ok(Outcome::Unchanged),
            Some(_) => return Err(Rejection::DefinitionConflict(name.into())),
            None if self.count_named_streams() >= MAX_STREAMS => {
                return Err(Rejection::Invalid(format!(
                    "the cluster has reached its limit of {MAX_STREAMS} streams"
                )));
            }
            None => {}
        }
        // A command can commit twice. Mixing in the sequence keeps a repetition that follows a
        // deletion from reusing the deleted stream's URIs.
        let epoch = self
            .find_unused_epoch((epoch.0 ^ self.epoch_salt).wrapping_add(self.timeline.sequence()));
        self.names.record_creation(name);
        let state = StreamState {
            updated_at_ms: self.clock_ms,
            ..StreamState::new(definition.tracks.len())
        };
        self.streams.insert(epoch, state);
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
        let &Stream { epoch, ended, .. } = self.find_incarnation(name, None)?;
        self.remove_stream(epoch, false, records);
        self.sources.delete_recordings(name, ended);
        Ok(Outcome::Applied)
    }

    /// Removes the stream `epoch`. If that has the name, its superseded epochs are removed too.
    fn remove_stream(&mut self, epoch: Epoch, is_expired: bool, records: &mut Vec<Record>) {
        let Some(stream) = self.timeline.get_stream(epoch) else {
            return;
        };
        let mut epochs = vec![epoch];
        if !self.timeline.is_superseded(stream) {
            epochs.splice(..0, self.streams[&epoch].superseded_epochs.clone());
            let tombstone = Tombstone {
                epoch: epochs[0],
                is_expired,
            };
            self.names.record_deletion(&stream.name, tombstone);
            self.remove_stream_text(epoch);
        }
        let mut recorder = Recorder {
            timeline: &mut self.timeline,
            records,
        };
        for epoch in epochs {
            if self.streams.remove(&epoch).is_some() {
                recorder.emit_record(Record::StreamDeleted { epoch });
            }
        }
    }

    fn count_named_streams(&self) -> usize {
        let streams = self.timeline.streams();
        streams
            .filter(|stream| !self.timeline.is_superseded(stream))
            .count()
    }

    fn find_unused_epoch(&self, mut candidate: u64) -> Epoch {
        while self.streams.contains_key(&Epoch(candidate)) {
            candidate = candidate.wrapping_add(1);
        }
        Epoch(candidate)
    }

    fn advance_clock(
        &mut self,
        elapsed_ms: u32,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        let elapsed_ms = u64::from(elapsed_ms.min(MAX_TICK_MS));
        self.clock_ms += elapsed_ms;
        let is_disk_full = self.clock_ms < self.full_disks_until_ms;
        let max_gap_count = MIN_TICK_GAPS.max(MAX_TICK_GAPS / self.streams.len().max(1) as u64);
        self.maintain_sources(records);
        let mut expired_epochs = Vec::new();
        for epoch in Vec::from_iter(self.streams.keys().copied()) {
            let mut editor = self.edit_epoch(epoch, records);
            editor.pad_silent_tracks(elapsed_ms, max_gap_count);
            editor.expire_segments(is_disk_full);
            editor.expire_events();
            if editor.has_expired() {
                expired_epochs.push(epoch);
            }
        }
        for epoch in expired_epochs {
            self.remove_stream(epoch, true, records);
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
        let epoch = self.find_incarnation(name, None)?.epoch;
        Ok(self.edit_epoch(epoch, records))
    }

    fn edit_epoch<'a>(
        &'a mut self,
        epoch: Epoch,
        records: &'a mut Vec<Record>,
    ) -> StreamEditor<'a> {
        StreamEditor {
            epoch,
            state: self
                .streams
                .get_mut(&epoch)
                .expect("a stream and its state are created and deleted together"),
            clock_ms: self.clock_ms,
            rule_version: self.rule_version,
            recorder: Recorder {
                timeline: &mut self.timeline,
                records,
            },
        }
    }
}
