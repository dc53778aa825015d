//! The rules by which a request was rejected as a delayed copy.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{
    encode_positional,
    sequencer::{Command, Sequencer},
};
use crate::{compute_checksum, require};

const DISCONTINUITY_TARGET: [&str; 3] = ["discontinuity", "", ""];

#[derive(Clone, Copy, Deserialize)]
pub struct Precondition {
    revision: u64,
    epoch: Option<u64>,
    tolerates_one_change: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NameTable {
    revision: u64,
    generation_start: u64,
    ineffective_at: u64,
    pub entries: BTreeMap<String, NameEntry>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NameEntry {
    changed_at: u64,
    previously_requested_at: u64,
    deletion: Option<Tombstone>,
    settings: VecDeque<Setting>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tombstone {
    pub epoch: u64,
    pub is_expired: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Setting {
    target: [u8; 16],
    command: [u8; 16],
    written_at: u64,
    previously_written_at: u64,
}

impl Sequencer {
    pub fn confine_to_period(
        &self,
        precondition: Precondition,
        is_revision_stated: bool,
        commands: &mut [Command],
    ) -> Option<()> {
        for command in commands {
            let name = command.get_stream_name();
            let Some(epoch) = self.find_epoch(name, precondition.epoch) else {
                continue;
            };
            let (stream, state) = (&self.timeline.streams[&epoch], &self.streams[&epoch]);
            let can_change_period = match &*command {
                Command::PutPart(.., upload) => state.has_lease(&upload.writer),
                Command::InsertGaps(.., writer) | Command::PutTrack(.., writer) => {
                    state.has_lease(writer)
                }
                Command::Discontinuity(_, id @ Some(_), ..) => !state.has_request(*id),
                Command::EndStream(_) => !stream.ended,
                _ => false,
            };
            let latest = self.names.find_setting(name, DISCONTINUITY_TARGET);
            let is_stale = latest.is_some_and(|latest| latest.written_at > precondition.revision);
            require(!(is_revision_stated && can_change_period && is_stale))?;
            if let Command::PutTrack(_, description, Some(from_msn), _) = command
                && (stream.definition.tracks.iter()).all(|track| track.name != description.name)
            {
                *from_msn = state.lease.first_msn.unwrap_or(0).max(*from_msn);
            }
        }
        Some(())
    }

    pub fn replay_request(
        &mut self,
        precondition: Precondition,
        commands: &[Command],
    ) -> Option<()> {
        (commands.iter())
            .try_for_each(|command| self.replay_requested_command(precondition, command))
    }

    fn replay_requested_command(
        &mut self,
        precondition: Precondition,
        command: &Command,
    ) -> Option<()> {
        let name = command.get_stream_name();
        let epoch = self.find_epoch(name, precondition.epoch);
        require(epoch.is_some() || precondition.epoch.is_none() || name.is_empty())?;
        require(!self.has_name_changed(command, precondition))?;
        let target = match command {
            Command::PutInit(_, track, writer, _) => Some(["init", track, writer]),
            Command::PutTrack(_, description, ..) => Some(["track", &description.name, ""]),
            Command::Steer(..) => Some(["settings", "", ""]),
            Command::Discontinuity(..) => Some(DISCONTINUITY_TARGET),
            _ => None,
        };
        let latest = target.and_then(|target| self.names.find_setting(name, target));
        let newer_write = latest.filter(|latest| latest.written_at > precondition.revision);
        let is_repeated = newer_write.is_some_and(|latest| latest.command == hash_value(command));
        if let Some(latest) = newer_write {
            let has_started_period =
                epoch.is_some_and(|epoch| !self.streams[&epoch].discontinuity_pending);
            let is_tolerated = precondition.tolerates_one_change
                && latest.previously_written_at <= precondition.revision;
            match command {
                Command::Discontinuity(_, Some(_), ..) => {}
                Command::Discontinuity(..) if has_started_period => return None,
                Command::Steer(..) if is_repeated => return Some(()),
                _ => require(is_repeated || is_tolerated)?,
            }
        }
        self.names.revision += 1;
        let sequence = self.timeline.sequence;
        let result = self.replay_command(command);
        let changes_name = matches!(
            command,
            Command::CreateStream(..) | Command::DeleteStream(_)
        );
        if changes_name && sequence == self.timeline.sequence
            || matches!(command, Command::EndStream(_))
        {
            self.names.ineffective_at = self.names.revision;
        }
        result?;
        if let Some(target) = target.filter(|_| !is_repeated).as_ref().map(hash_value) {
            let settings = &mut self.names.entries.entry(name.into()).or_default().settings;
            settings.retain(|other| other.target != target);
            settings.push_back(Setting {
                target,
                command: hash_value(command),
                written_at: self.names.revision,
                previously_written_at: latest.map_or(0, |latest| latest.written_at),
            });
            settings.drain(..settings.len().saturating_sub(2048));
        }
        Some(())
    }

    /// Returns the epoch of the stream `name`, unless `stated` is that of another stream.
    fn find_epoch(&self, name: &str, stated: Option<u64>) -> Option<u64> {
        let epoch = *self.timeline.epochs.get(name)?;
        let superseded = &self.streams[&epoch].superseded_epochs;
        (stated.is_none_or(|stated| stated == epoch || superseded.contains(&stated)))
            .then_some(epoch)
    }

    fn has_name_changed(&self, command: &Command, precondition: Precondition) -> bool {
        let name = command.get_stream_name();
        let exists = self.timeline.epochs.contains_key(name);
        let is_stale = |entry: &NameEntry| {
            let changed_at = match precondition.tolerates_one_change {
                true => entry.previously_requested_at,
                false => entry.changed_at,
            };
            let is_ambiguous = match command {
                Command::CreateStream(..) => !exists,
                Command::DeleteStream(_) | Command::EndStream(_) => exists,
                _ => exists && entry.deletion.is_some(),
            };
            changed_at > precondition.revision && is_ambiguous
        };
        precondition.revision < self.names.generation_start
            || precondition.epoch.is_none() && self.names.entries.get(name).is_some_and(is_stale)
    }
}

impl NameTable {
    /// Version 3 does not read `settings`, so it takes every earlier revision for stale.
    pub fn invalidate_revisions(&mut self) {
        self.generation_start = self.revision;
    }

    pub fn begin_generation(&mut self) {
        self.revision += 1 << 40;
        self.generation_start = self.revision;
    }

    pub fn record_creation(&mut self, name: &str, epochs: &BTreeMap<String, u64>) {
        if self.entries.len() > 5120 {
            let deleted = self.entries.iter().filter(|(other, entry)| {
                entry.deletion.is_some() && *other != name && !epochs.contains_key(*other)
            });
            if let Some((oldest, _)) = deleted.min_by_key(|(_, entry)| entry.changed_at) {
                self.entries.remove(&oldest.clone());
            }
        }
        self.record_change(name);
    }

    pub fn record_deletion(&mut self, name: &str, tombstone: Tombstone) {
        let entry = self.record_change(name);
        (entry.deletion, entry.settings) = (Some(tombstone), VecDeque::new());
    }

    fn record_change(&mut self, name: &str) -> &mut NameEntry {
        let entry = self.entries.entry(name.into()).or_default();
        entry.previously_requested_at = entry.changed_at.max(self.ineffective_at);
        entry.changed_at = self.revision;
        entry
    }

    fn find_setting(&self, name: &str, target: [&str; 3]) -> Option<Setting> {
        let (mut settings, target) = (self.entries.get(name)?.settings.iter(), hash_value(&target));
        settings.find(|setting| setting.target == target).copied()
    }
}

fn hash_value(value: &impl Serialize) -> [u8; 16] {
    compute_checksum(&encode_positional(value))
}
