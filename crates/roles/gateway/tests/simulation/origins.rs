//! The origins as one linearizable log: the real sequencer and planner, and the parts' bytes.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use livetier_sequencer::{
    Command, Outcome, Rejection, Sequencer,
    sources::{
        AppendRequest, LocalTime, OriginClock, PlannerInput, Recording, SourceCommand, SourcePart,
        SourceStatus,
    },
};
use livetier_timeline::{Checksum, Epoch, Record, TrackChange};

use crate::{
    encoder::START_UNIX_TIME_US,
    history::{Entry, History, OperationKind, PublishedPart, RecordedPart},
    report::{describe_entry, describe_signal},
};

pub const STREAM_NAME: &str = "live";

pub struct Origins {
    pub sequencer: Sequencer,
    pub wall_offset_us: i64,
    is_traced: bool,
    /// That of the leader, which also serves all requests.
    clock: OriginClock,
    /// That of a follower.
    peer_clock: OriginClock,
    parts: HashMap<Checksum, Bytes>,
    backup: Option<Backup>,
}

/// An earlier state, with the lengths that the history's lists had then.
struct Backup {
    sequencer: Sequencer,
    append_count: usize,
    entry_counts: BTreeMap<(Epoch, String), usize>,
}

impl Origins {
    pub fn new(is_traced: bool) -> Self {
        let mut origins = Self {
            sequencer: Sequencer::default(),
            wall_offset_us: START_UNIX_TIME_US,
            is_traced,
            clock: OriginClock::default(),
            peer_clock: OriginClock::default(),
            parts: HashMap::new(),
            backup: None,
        };
        origins.share_cluster_time(0);
        origins
    }

    /// The origin that restarts loses its clock, takes its state from a snapshot, and then leads.
    pub fn restart_origin(&mut self) {
        self.clock = OriginClock::default();
        let snapshot = livetier_encoding::encode(&self.sequencer);
        self.sequencer = livetier_encoding::decode(&snapshot).unwrap();
    }

    /// No origin keeps its clock.
    pub fn restart_all_origins(&mut self) {
        self.peer_clock = OriginClock::default();
        self.restart_origin();
    }

    pub fn share_cluster_time(&mut self, now_us: i64) {
        let time = self.read_local_time(now_us);
        for (clock, is_leader) in [(&mut self.clock, true), (&mut self.peer_clock, false)] {
            if let Some(command) = clock.poll_command(&self.sequencer, time, is_leader) {
                let command = Command::Source(Box::new(command));
                (self.sequencer.apply_command(&command, &mut Vec::new())).unwrap();
            }
        }
    }

    pub fn save_backup(&mut self, history: &History) {
        let timelines = history.timelines.iter();
        self.backup = Some(Backup {
            sequencer: self.sequencer.clone(),
            append_count: history.appends.len(),
            entry_counts: timelines
                .map(|(key, entries)| (key.clone(), entries.len()))
                .collect(),
        });
    }

    /// Viewers get a new epoch, so what was published after the backup no longer counts.
    pub fn restore_backup(&mut self, seed: u64, history: &mut History) {
        let backup = self.backup.take().unwrap();
        self.sequencer = backup.sequencer;
        self.sequencer.renew_epochs(seed);
        history.lost_appends = history.appends.split_off(backup.append_count);
        for (key, entries) in &mut history.timelines {
            entries.truncate(backup.entry_counts.get(key).copied().unwrap_or(0));
        }
    }

    pub fn observe_expiry(&self, now_us: i64, history: &mut History) {
        for part in history
            .appends
            .iter_mut()
            .filter(|part| part.removed_at_us.is_none())
        {
            let source = self.sequencer.get_source(STREAM_NAME, &part.source);
            let oldest = source.and_then(|source| source.tracks.get(&part.track)?.parts.front());
            if oldest.is_none_or(|oldest| oldest.start_us > part.start_us) {
                part.removed_at_us = Some(now_us);
            }
        }
    }

    fn read_local_time(&self, now_us: i64) -> LocalTime {
        LocalTime {
            monotonic_us: now_us,
            wall_us: now_us + self.wall_offset_us,
        }
    }

    pub fn read_cluster_time_us(&mut self, now_us: i64) -> Option<i64> {
        let time = self.read_local_time(now_us);
        self.clock.read_time_us(&self.sequencer, time)
    }

    pub fn create_planner_input(&mut self, now_us: i64, random: u64) -> Option<PlannerInput> {
        Some(PlannerInput {
            now_us: self.read_cluster_time_us(now_us)?,
            wall_us: now_us + self.wall_offset_us,
            random,
        })
    }

    pub fn commit_append(
        &mut self,
        request: &AppendRequest,
        bodies: &[Bytes],
        now_us: i64,
        history: &mut History,
    ) -> Result<SourceStatus, Rejection> {
        let parts = Vec::from_iter(request.tracks.iter().flat_map(|track| &track.parts));
        let describe_body = |bytes: &Bytes| (bytes.len() as u32, Checksum::compute(bytes));
        let descriptions = parts.iter().map(|part| (part.length, part.checksum));
        if !descriptions.eq(bodies.iter().map(describe_body)) {
            return Err(Rejection::Invalid(
                "the bytes do not match the parts".into(),
            ));
        }
        let checksums = parts.iter().map(|part| part.checksum);
        self.parts.extend(checksums.zip(bodies.iter().cloned()));

        let received_at_us = self.read_cluster_time_us(now_us).unwrap_or(0);
        let command = Command::Source(Box::new(SourceCommand::Append {
            request: request.clone(),
            received_at_us,
        }));
        self.commit_command(&command, now_us, history)?;
        let source = self.sequencer.get_source(STREAM_NAME, &request.source);
        for append in &request.tracks {
            let Some(recording) = source.and_then(|source| source.tracks.get(&append.track)) else {
                continue;
            };
            for part in &append.parts {
                let index = recording.find_index_after(part.start_us).saturating_sub(1);
                let stored = recording.parts.get(index);
                if let Some(part) = stored.filter(|stored| stored.checksum == part.checksum) {
                    let recorded =
                        self.read_part((&request.source, &append.track), recording, part);
                    history.appends.push(RecordedPart {
                        time_us: now_us,
                        gateway: request.gateway.clone(),
                        ..recorded
                    });
                }
            }
        }
        let cluster_time_us = self.read_cluster_time_us(now_us).unwrap_or(0);
        let mut status = self.sequencer.get_source_status(request, cluster_time_us);
        if let Some((track, checksum)) = self.sequencer.find_requested_part(request) {
            status.tracks.entry(track).or_default().part = self.parts.get(&checksum).cloned();
        }
        Ok(status)
    }

    /// Returns whether the request was accepted.
    pub fn commit_operation(
        &mut self,
        kind: OperationKind,
        now_us: i64,
        history: &mut History,
    ) -> bool {
        let stream = STREAM_NAME.into();
        let clock = Command::Source(Box::new(SourceCommand::AdvanceClock {
            now_us: (self.read_cluster_time_us(now_us)).expect("the caller waits for the clock"),
            wall_us: None,
        }));
        let command = match kind {
            OperationKind::Discontinuity => Command::Discontinuity {
                stream,
                request_id: None,
                writer: None,
                explicit_gaps: false,
            },
            OperationKind::End => Command::EndStream { stream },
            OperationKind::Delete => Command::DeleteStream { stream },
        };
        ([clock, command].iter())
            .all(|command| self.commit_command(command, now_us, history).is_ok())
    }

    pub fn commit_command(
        &mut self,
        command: &Command,
        now_us: i64,
        history: &mut History,
    ) -> Result<Outcome, Rejection> {
        let mut records = Vec::new();
        let result = self.sequencer.apply_command(command, &mut records);
        for record in records {
            if let Some(description) = self.is_traced.then(|| describe_signal(&record)).flatten() {
                println!("{:9.6} {description}", now_us as f64 / 1e6);
            }
            self.observe_record(record, now_us, history);
        }
        result
    }

    pub fn list_recorded_parts(&self) -> Vec<RecordedPart> {
        let mut parts = Vec::new();
        for (id, source) in self.sequencer.list_sources(STREAM_NAME) {
            for (track, recording) in &source.tracks {
                let stored = recording.parts.iter();
                parts.extend(stored.map(|part| self.read_part((id, track), recording, part)));
            }
        }
        parts
    }

    fn read_part(
        &self,
        (source, track): (&str, &str),
        recording: &Recording,
        part: &SourcePart,
    ) -> RecordedPart {
        RecordedPart {
            time_us: 0,
            removed_at_us: None,
            gateway: String::new(),
            source: source.into(),
            track: track.into(),
            start_us: part.start_us,
            section: (recording.get_section(part.section).cloned()).unwrap_or_default(),
            bytes: self.parts[&part.checksum].clone(),
        }
    }

    fn observe_record(&self, record: Record, now_us: i64, history: &mut History) {
        let Record::TrackChanged {
            epoch,
            track,
            change,
        } = record
        else {
            return;
        };
        // One tick can expire the last segments of an ended stream, and then the stream.
        let Some(stream) = self.sequencer.timeline().get_stream(epoch) else {
            return;
        };
        let definition = &stream.definition;
        history.target_duration_us =
            (history.target_duration_us).max(definition.target_duration_us() as i64);
        let name = definition.tracks[usize::from(track)].name.clone();
        if name == crate::signals::TEXT_TRACK {
            return;
        }
        let epoch = self.sequencer.get_progress(epoch).unwrap().original_epoch;
        let entries = history.timelines.entry((epoch, name.clone())).or_default();
        let (header, part) = match change {
            TrackChange::PartAdded { header, part, .. } => (header, Some(part)),
            TrackChange::GapAdded { header, .. } => (Some(header), None),
            _ => return,
        };
        let header = header.unwrap_or_else(|| entries.last().unwrap().header);
        let section = (header.init).and_then(|id| stream.tracks[usize::from(track)].get_init(id));
        entries.push(Entry {
            time_us: now_us,
            header,
            media: part.map(|part| PublishedPart {
                part,
                section: section.cloned().unwrap_or_default(),
                bytes: self.parts[&part.checksum].clone(),
            }),
        });
        if self.is_traced {
            let description = describe_entry(&name, entries.last().unwrap());
            println!("{:9.6} {description}", now_us as f64 / 1e6);
        }
    }
}
