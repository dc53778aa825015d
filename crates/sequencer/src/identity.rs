//! Keeps a delayed copy of a request from taking effect again, or on a later stream of its name.
//!
//! The *revision* counts the requests that the sequencer has applied. Each request comes with a
//! revision that had been reached before it was sent. If its target has changed since then, it may
//! be older than that change, and is rejected.

use std::collections::{BTreeMap, VecDeque};

use livetier_timeline::{Checksum, Epoch, Record, Stream};
use serde::{Deserialize, Serialize};

use crate::{Command, Outcome, Rejection, Sequencer, Tombstone};

/// The names of all streams, and of the most recently deleted ones.
const MAX_NAMES: usize = crate::MAX_STREAMS + 4096;
const MAX_SETTINGS_PER_STREAM: usize = 2048;
const DISCONTINUITY_TARGET: [&str; 3] = ["discontinuity", "", ""];
/// More than the requests that a forced recovery can lose.
const GENERATION_REVISION_STEP: u64 = 1 << 40;

/// What the sender of a request knew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Precondition {
    pub revision: u64,
    /// The only incarnation of the stream on which the request may take effect.
    pub epoch: Option<Epoch>,
    /// `revision` comes from an origin that may lag behind the sender's previous request. One later
    /// change is harmless, because a harmful copy follows both its repetition and another change.
    pub tolerates_one_change: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NameTable {
    revision: u64,
    /// The revision of the latest forced recovery.
    generation_start: u64,
    /// The revision of the latest creation, end or deletion that left its name unchanged.
    ineffective_at: u64,
    /// The steering policy has the empty name.
    entries: BTreeMap<String, NameEntry>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct NameEntry {
    /// The revision of the latest creation or deletion.
    changed_at: u64,
    /// At least the revision of the creation, end or deletion before that, even one without effect.
    previously_requested_at: u64,
    /// The latest deleted incarnation.
    deletion: Option<Tombstone>,
    /// Least recently written first.
    settings: VecDeque<Setting>,
}

/// The latest write to something that a command overwrites.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Setting {
    target: Checksum,
    command: Checksum,
    written_at: u64,
    previously_written_at: u64,
}

impl Sequencer {
    /// The revision of the latest request.
    pub fn revision(&self) -> u64 {
        self.names.revision
    }

    /// Returns the latest deleted stream called `name`.
    pub fn get_tombstone(&self, name: &str) -> Option<Tombstone> {
        self.names.entries.get(name)?.deletion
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
    pub fn apply_request(
        &mut self,
        precondition: Precondition,
        commands: &[Command],
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        commands.iter().try_fold(Outcome::Unchanged, |_, command| {
            let name = command.get_stream_name().unwrap_or_default();
            if precondition.epoch.is_some() && !name.is_empty() {
                self.find_incarnation(name, precondition.epoch)?;
            }
            let setting = create_setting(command, self.names.revision + 1);
            if self.has_name_changed(name, command, precondition) {
                return Err(Rejection::StaleRequest);
            }
            let newer_write = setting
                .and_then(|setting| self.names.find_setting(name, setting.target))
                .filter(|latest| latest.written_at > precondition.revision);
            let is_repeated = newer_write.is_some_and(|latest| {
                setting.is_some_and(|setting| setting.command == latest.command)
            });
            if let Some(latest) = newer_write {
                match command {
                    Command::Discontinuity {
                        request_id: Some(_),
                        ..
                    } => {}
                    Command::Discontinuity { .. } if self.has_started_period(name) => {
                        return Err(Rejection::StaleRequest);
                    }
                    Command::Steer { .. } if is_repeated => return Ok(Outcome::Unchanged),
                    _ if is_repeated => {}
                    _ if precondition.tolerates_one_change
                        && latest.previously_written_at <= precondition.revision => {}
                    _ => return Err(Rejection::StaleRequest),
                }
            }
            self.names.revision += 1;
            let result = self.apply_command(command, records);
            let is_name_unchanged = match command {
                Command::CreateStream { .. } | Command::DeleteStream { .. } => {
                    result != Ok(Outcome::Applied)
                }
                Command::EndStream { .. } => true,
                _ => false,
            };
            if is_name_unchanged {
                self.names.ineffective_at = self.names.revision;
            }
            let outcome = result?;
            // A request that confirms the current value also overrides the older ones in flight.
            if let Some(setting) = setting
                && !is_repeated
            {
                self.names.record_setting(name, setting);
            }
            Ok(outcome)
        })
    }

    fn has_name_changed(&self, name: &str, command: &Command, precondition: Precondition) -> bool {
        let Precondition {
            revision,
            epoch,
            tolerates_one_change,
        } = precondition;
        let has_changed = |entry: &NameEntry| match tolerates_one_change {
            true => entry.previously_requested_at > revision,
            false => entry.changed_at > revision,
        };
        let is_ambiguous = |entry: &NameEntry| match command {
            Command::CreateStream { .. } => self.timeline.find_stream(name).is_none(),
            _ if self.timeline.find_stream(name).is_none() => false,
            // A client may delete or end a name without knowing of a stream, before it creates one.
            Command::DeleteStream { .. } | Command::EndStream { .. } => true,
            _ => entry.deletion.is_some(),
        };
        let entry = self.names.entries.get(name).filter(|_| epoch.is_none());
        revision < self.names.generation_start
            || entry.is_some_and(|entry| has_changed(entry) && is_ambiguous(entry))
    }

    pub(crate) fn has_discontinuity_after(&self, name: &str, revision: u64) -> bool {
        let latest = self
            .names
            .find_setting(name, compute_checksum(&DISCONTINUITY_TARGET));
        latest.is_some_and(|latest| latest.written_at > revision)
    }

    /// Whether a part has followed the latest discontinuity.
    fn has_started_period(&self, name: &str) -> bool {
        let stream = self.timeline.find_stream(name);
        stream.is_some_and(|stream| !self.streams[&stream.epoch].discontinuity_pending)
    }
}

impl NameTable {
    /// Makes all requests stale that were sent before a forced recovery.
    pub fn begin_generation(&mut self) {
        self.revision += GENERATION_REVISION_STEP;
        self.generation_start = self.revision;
    }

    pub fn contains_name(&self, name: &str) -> bool {
        self.entries.contains_key(name)
    }

    pub fn record_creation(&mut self, name: &str, is_in_use: impl Fn(&str) -> bool) {
        if self.entries.len() > MAX_NAMES {
            let deleted = self.entries.iter().filter(|(other, entry)| {
                entry.deletion.is_some() && *other != name && !is_in_use(other)
            });
            if let Some((oldest, _)) = deleted.min_by_key(|(_, entry)| entry.changed_at) {
                self.entries.remove(&oldest.clone());
            }
        }
        self.record_change(name);
    }

    pub fn record_deletion(&mut self, name: &str, tombstone: Tombstone) {
        let entry = self.record_change(name);
        entry.deletion = Some(tombstone);
        entry.settings = VecDeque::new();
    }

    fn record_change(&mut self, name: &str) -> &mut NameEntry {
        let entry = self.entries.entry(name.into()).or_default();
        entry.previously_requested_at = entry.changed_at.max(self.ineffective_at);
        entry.changed_at = self.revision;
        entry
    }

    fn find_setting(&self, name: &str, target: Checksum) -> Option<&Setting> {
        let mut settings = self.entries.get(name)?.settings.iter();
        settings.find(|setting| setting.target == target)
    }

    fn record_setting(&mut self, name: &str, mut setting: Setting) {
        let previous = self.find_setting(name, setting.target);
        setting.previously_written_at = previous.map_or(0, |previous| previous.written_at);
        let settings = &mut self.entries.entry(name.into()).or_default().settings;
        settings.retain(|other| other.target != setting.target);
        settings.push_back(setting);
        settings.drain(..settings.len().saturating_sub(MAX_SETTINGS_PER_STREAM));
    }
}

/// Returns `None` for the commands whose repetition has no effect within one incarnation.
fn create_setting(command: &Command, written_at: u64) -> Option<Setting> {
    let target = match command {
        Command::PutInit { track, writer, .. } => ["init", track, writer],
        Command::PutTrack { description, .. } => ["track", &description.name, ""],
        Command::Steer { .. } => ["settings", "", ""],
        Command::Discontinuity { .. } => DISCONTINUITY_TARGET,
        Command::CreateStream { .. }
        | Command::PutPart { .. }
        | Command::EndStream { .. }
        | Command::DeleteStream { .. }
        | Command::Tick { .. }
        | Command::ReportFullDisks
        | Command::Source(_)
        | Command::ResumeTrack { .. }
        | Command::CheckEndDate { .. }
        | Command::RecordDeletionTime { .. }
        | Command::InsertGaps { .. } => return None,
    };
    Some(Setting {
        target: compute_checksum(&target),
        command: compute_checksum(command),
        written_at,
        previously_written_at: 0,
    })
}

fn compute_checksum(value: &impl Serialize) -> Checksum {
    Checksum::compute(&postcard::to_vec(value).expect("commands can be serialized"))
}
