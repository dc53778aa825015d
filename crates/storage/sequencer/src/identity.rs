//! Keeps a delayed copy of a request from reaching a later stream, writer or section.
//!
//! The *revision* counts the requests that the sequencer has applied. A request that states one is
//! stale if its target has changed since. A request that states none could have been sent at any time,
//! so it is refused if its target has had a predecessor. An epoch tells only streams apart.

use livetier_timeline::{Epoch, Record, Stream, validate_name};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Outcome, Predecessor, Rejection, RuleVersion, Sequencer, Tombstone,
    definitions::needs_lease,
    editor::StreamState,
    get_next_position,
    names::{Target, Write},
};

/// What the sender of a request knew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Precondition {
    /// A revision that had been reached before the request was sent.
    pub revision: Option<u64>,
    /// The only stream of its name on which the request may take effect.
    pub epoch: Option<Epoch>,
}

/// What one command depends on, and what it overwrites.
#[derive(Default)]
struct Access {
    /// It would change nothing, or be rejected for another reason.
    is_harmless: bool,
    /// It is meant for the writer between two discontinuities.
    needs_writer: bool,
    /// The section with which it would begin a segment.
    section: Option<Target>,
    overwrites: Option<Target>,
    /// It would replace a writer or a section with another.
    is_replacement: bool,
    /// Only a revision tells it from a copy of the previous write to `overwrites`.
    is_ambiguous: bool,
}

impl Sequencer {
    /// The revision of the latest request.
    pub fn revision(&self) -> u64 {
        self.names.revision
    }

    /// Returns the latest deleted stream called `name`.
    pub fn get_tombstone(&self, name: &str) -> Option<Tombstone> {
        self.names.get_entry(name).deletion
    }

    /// Returns the stream called `name`, unless `epoch` names another incarnation.
    pub fn find_incarnation(&self, name: &str, epoch: Option<Epoch>) -> Result<&Stream, Rejection> {
        let Some(stream) = self.timeline.find_stream(name) else {
            return Err(match self.get_tombstone(name) {
                Some(tombstone) => Rejection::DeletedStream(name.into(), tombstone),
                None => Rejection::UnknownStream(name.into()),
            });
        };
        let is_same_stream = |epoch| {
            epoch == stream.epoch
                || self.streams[&stream.epoch]
                    .superseded_epochs
                    .contains(&epoch)
        };
        if epoch.is_none_or(is_same_stream) {
            return Ok(stream);
        }
        Err(Rejection::OtherEpoch(name.into(), stream.epoch))
    }

    /// Applies `commands` in order, up to the first rejection. The result is that of the last one.
    /// No part is committed if a later one fails `precondition`.
    pub fn apply_request(
        &mut self,
        precondition: Precondition,
        commands: &[Command],
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        let is_version_4 = self.rule_version >= RuleVersion::V4;
        if is_version_4 {
            self.check_request(precondition, commands)?;
        }
        commands.iter().try_fold(Outcome::Unchanged, |_, command| {
            let name = command.get_stream_name().unwrap_or_default();
            let access = self.check_command(command, precondition)?;
            self.names.revision += 1;
            let result = match command {
                // A new term would disown the cues that the writer has sent since the first copy.
                Command::Discontinuity { .. } if is_version_4 && access.is_harmless => {
                    let next_msn = self.edit_stream(name, records)?.get_next_common_msn();
                    Ok(Outcome::Discontinuity { next_msn })
                }
                _ => self.apply_command(command, records),
            };
            match (&result, access.overwrites) {
                (Ok(_), Some(target)) => {
                    self.names.record_write(name, target, access.is_replacement)
                }
                (Err(Rejection::UnknownStream(_)), _)
                    if is_removal(command) && validate_name("", name).is_ok() =>
                {
                    self.names.record_early_removal(name);
                }
                _ => {}
            }
            result
        })
    }

    /// Refuses a revision that this history has not issued, and a batch in which any part fails
    /// `precondition`. The earlier parts of a batch do not change the result for a later one.
    fn check_request(
        &mut self,
        precondition: Precondition,
        commands: &[Command],
    ) -> Result<(), Rejection> {
        if let Some(revision) = precondition.revision
            && revision > self.names.revision
        {
            self.names.skip_past_revision(revision, self.epoch_salt);
            return Err(Rejection::StaleRequest);
        }
        if let [Command::PutPart { .. }, _, ..] = commands {
            for command in commands {
                self.check_command(command, precondition)?;
            }
        }
        Ok(())
    }

    fn check_command(
        &self,
        command: &Command,
        precondition: Precondition,
    ) -> Result<Access, Rejection> {
        let name = command.get_stream_name().unwrap_or_default();
        self.check_name(name, command, precondition)?;
        let access = self.describe_access(name, command);
        if !access.is_harmless {
            self.check_access(name, &access, precondition.revision)?;
        }
        Ok(access)
    }

    /// Refuses a command that could be meant for an earlier stream called `name`.
    fn check_name(
        &self,
        name: &str,
        command: &Command,
        precondition: Precondition,
    ) -> Result<(), Rejection> {
        let Precondition { revision, epoch } = precondition;
        if epoch.is_some() && !name.is_empty() {
            self.find_incarnation(name, epoch)?;
        }
        let (entry, exists) = (
            self.names.get_entry(name),
            self.timeline.find_stream(name).is_some(),
        );
        let can_apply = exists != matches!(command, Command::CreateStream { .. });
        let has_predecessor =
            entry.deletion.is_some() || entry.has_early_removal && is_removal(command);
        let is_unbound = can_apply && epoch.is_none();
        match revision {
            None if is_unbound && has_predecessor => {
                Err(Rejection::PreconditionRequired(Predecessor::Stream))
            }
            Some(revision)
                if revision < self.names.generation_start
                    || is_unbound
                        && (has_predecessor || is_removal(command))
                        && revision < entry.changed_at =>
            {
                Err(Rejection::StaleRequest)
            }
            _ => Ok(()),
        }
    }

    /// Refuses a command that could be meant for an earlier writer or section, or undo a later write.
    fn check_access(
        &self,
        name: &str,
        access: &Access,
        revision: Option<u64>,
    ) -> Result<(), Rejection> {
        let entry = self.names.get_entry(name);
        let writer = entry.get_write(&Target::Writer);
        let section =
            (access.section.as_ref()).map_or(Write::default(), |target| entry.get_write(target));
        let overwritten =
            (access.overwrites.as_ref()).map_or(Write::default(), |target| entry.get_write(target));
        if let Some(revision) = revision {
            let is_stale = access.needs_writer && writer.written_at > revision
                || section.replaced_at > revision
                || overwritten.written_at > revision;
            return if is_stale {
                Err(Rejection::StaleRequest)
            } else {
                Ok(())
            };
        }
        let has_earlier_writer = || {
            let stream = self.timeline.find_stream(name);
            writer.replaced_at > 0
                || stream.is_some_and(|stream| self.streams[&stream.epoch].has_restarted())
        };
        let may_be_copy = access.is_ambiguous && self.rule_version >= RuleVersion::V4;
        let predecessor = match access.overwrites {
            _ if access.needs_writer && has_earlier_writer() => Predecessor::Writer,
            Some(Target::Writer) if may_be_copy && writer.written_at > 0 => Predecessor::Writer,
            _ if section.replaced_at > 0 => Predecessor::Section,
            Some(Target::Section { .. }) if access.is_replacement => Predecessor::Section,
            Some(Target::Description(_)) if overwritten.written_at > 0 => Predecessor::Description,
            Some(Target::Steering) if overwritten.written_at > 0 => Predecessor::SteeringPolicy,
            _ => return Ok(()),
        };
        Err(Rejection::PreconditionRequired(predecessor))
    }

    fn describe_access(&self, name: &str, command: &Command) -> Access {
        match self.timeline.find_stream(name) {
            Some(stream) if !stream.ended => {
                describe_stream_access(stream, &self.streams[&stream.epoch], command)
            }
            _ => Access {
                overwrites: matches!(command, Command::Steer { .. }).then_some(Target::Steering),
                ..Access::default()
            },
        }
    }
}

impl StreamState {
    /// Whether a discontinuity has followed a part.
    fn has_restarted(&self) -> bool {
        (self.period)
            .is_some_and(|period| period.discontinuity_sequence > 0 || self.discontinuity_pending)
    }
}

fn describe_stream_access(stream: &Stream, state: &StreamState, command: &Command) -> Access {
    let lease = &state.lease;
    let lacks_lease = |writer| lease.writer.as_ref().is_some_and(|holder| holder != writer);
    let find_section = |track, writer| {
        let inits = &state.tracks[usize::from(stream.definition.find_track(track)?)].inits;
        Some(&inits.iter().find(|(name, _)| name == writer)?.1)
    };
    let create_target = |track: &str, writer: &str| Target::Section {
        track: track.into(),
        writer: writer.into(),
    };
    let mut access = Access {
        needs_writer: true,
        ..Access::default()
    };
    match command {
        Command::PutInit {
            track,
            writer,
            bytes,
            ..
        } => {
            let current = find_section(track, writer);
            access.is_harmless = current == Some(bytes);
            access.is_replacement = current.is_some_and(|current| current != bytes);
            access.overwrites = Some(create_target(track, writer));
        }
        Command::PutPart { track, upload, .. } => {
            let next = stream
                .definition
                .find_track(track)
                .and_then(|id| get_next_position(stream, id));
            access.is_harmless = lacks_lease(&upload.writer) || Some(upload.position) < next;
            let writer = find_section(track, &upload.writer).map_or("", |_| &upload.writer);
            access.section = (upload.position.part == 0).then(|| create_target(track, writer));
        }
        Command::Discontinuity {
            request_id,
            writer,
            explicit_gaps,
            ..
        } => {
            if (state.discontinuity_requests.iter()).any(|(id, _)| Some(*id) == *request_id) {
                return Access::default();
            }
            let mut sections = state.tracks.iter().flat_map(|track| &track.inits);
            access.is_harmless = request_id.is_none()
                && state.discontinuity_pending
                && (writer, *explicit_gaps) == (&lease.writer, lease.explicit_gaps);
            access.is_replacement = !access.is_harmless
                && (sections.any(|(sender, _)| Some(sender) != writer.as_ref())
                    || lease.writer.is_some() && lease.writer != *writer);
            access.is_ambiguous = request_id.is_none();
            access.overwrites = Some(Target::Writer);
        }
        Command::PutTrack {
            description,
            writer,
            ..
        } => {
            access.needs_writer = needs_lease(description, writer);
            access.is_harmless = (access.needs_writer && lacks_lease(writer))
                || stream.definition.tracks.contains(description);
            access.overwrites = Some(Target::Description(description.name.clone()));
        }
        Command::InsertGaps { writer, .. } => access.is_harmless = lacks_lease(writer),
        Command::PutLabel { track, label, .. } => {
            let mut tracks = stream.definition.tracks.iter();
            access.is_harmless =
                tracks.any(|old| (&old.name, old.label.as_ref()) == (track, Some(label)));
            access.needs_writer = false;
            access.overwrites = Some(Target::Description(track.clone()));
        }
        Command::EndStream { .. } => {}
        Command::PutText { upload, .. } if upload.clock != crate::text::CueClock::Date => {}
        _ => access.needs_writer = false,
    }
    access
}

/// A client may end or delete a name without knowing of a stream, before it creates one.
fn is_removal(command: &Command) -> bool {
    matches!(
        command,
        Command::EndStream { .. }
            | Command::RecordDeletionTime { .. }
            | Command::DeleteStream { .. }
    )
}
