//! Remembers how far each track reached after each recent log entry.
//!
//! A branch states which of the entries before it were unproven, but by then those are applied. The
//! checkpoints translate that log index into the files whose names the branch must cancel.

use std::collections::{BTreeMap, VecDeque};

use livetier_consensus::Branch;
use livetier_sequencer::Sequencer;
use livetier_timeline::{
    Epoch, Incarnation, IncarnationStart, Record, Stream, Timeline, Track, TrackId,
};
use serde::{Deserialize, Serialize};

/// The checkpoints of all tracks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Checkpoints(BTreeMap<(Epoch, TrackId), TrackCheckpoints>);

/// The log entry that is being applied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LogPosition {
    pub index: u64,
    /// The replicated clock before the entry.
    pub clock_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct TrackCheckpoints {
    /// The first incomplete files before `recent`.
    committed: FirstFiles,
    /// Those after each later entry that has changed them, oldest first.
    recent: VecDeque<(LogPosition, FirstFiles)>,
}

/// A track's next part and its first incomplete segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct FirstFiles {
    part_index: u64,
    msn: u64,
}

impl Checkpoints {
    /// Adds a checkpoint for each track that `records` have changed.
    pub fn record_changes(&mut self, entry: LogPosition, records: &[Record], timeline: &Timeline) {
        for record in records {
            match *record {
                Record::TrackChanged { epoch, track, .. } => {
                    if let Some(state) = timeline.get_track(epoch, track) {
                        self.record_track(entry, (epoch, track), state);
                    }
                }
                Record::StreamEnded { epoch } => {
                    if let Some(stream) = timeline.get_stream(epoch) {
                        self.record_stream(entry, stream);
                    }
                }
                _ => {}
            }
        }
    }

    /// Adds a checkpoint for each track of `stream`.
    pub fn record_stream(&mut self, entry: LogPosition, stream: &Stream) {
        for (id, track) in stream.iter_tracks() {
            self.record_track(entry, (stream.epoch, id), track);
        }
    }

    /// Forgets the checkpoints that no branch needs once the replicated clock is known to have been
    /// committed up to `committed_clock_ms`.
    pub fn expire_checkpoints(&mut self, committed_clock_ms: u64, timeline: &Timeline) {
        self.0.retain(|&(epoch, id), checkpoints| {
            while let Some((_, files)) =
                (checkpoints.recent).pop_front_if(|(entry, _)| entry.clock_ms < committed_clock_ms)
            {
                checkpoints.committed = files;
            }
            timeline.get_track(epoch, id).is_some()
        });
    }

    /// Moves the files of the unproven entries before `branch` to its incarnation.
    pub fn rename_unproven_files(&self, branch: &Branch, sequencer: &mut Sequencer) {
        let proven_index = branch.fork.index.saturating_sub(branch.unproven_count);
        for (&(epoch, track), checkpoints) in &self.0 {
            if let Some(start) = checkpoints.find_start_after(proven_index, Incarnation(branch.id))
            {
                sequencer.rename_files(epoch, track, start);
            }
        }
    }

    fn record_track(&mut self, entry: LogPosition, key: (Epoch, TrackId), track: &Track) {
        let IncarnationStart {
            part_index, msn, ..
        } = track.get_next_start(Incarnation(0));
        let (checkpoints, files) = (
            self.0.entry(key).or_default(),
            FirstFiles { part_index, msn },
        );
        if checkpoints.get_files_after(u64::MAX) != files {
            checkpoints.recent.push_back((entry, files));
        }
    }
}

impl TrackCheckpoints {
    /// Returns the first of the files that the entries after `index` have completed, if there are any.
    fn find_start_after(&self, index: u64, id: Incarnation) -> Option<IncarnationStart> {
        let files @ FirstFiles { part_index, msn } = self.get_files_after(index);
        (files != self.get_files_after(u64::MAX)).then_some(IncarnationStart {
            id,
            part_index,
            msn,
        })
    }

    /// Returns the first incomplete files after the entry at `index`, or after a later committed one.
    fn get_files_after(&self, index: u64) -> FirstFiles {
        let mut recent = self.recent.iter();
        let checkpoint = recent.rfind(|(entry, _)| entry.index <= index);
        checkpoint.map_or(self.committed, |&(_, files)| files)
    }
}
