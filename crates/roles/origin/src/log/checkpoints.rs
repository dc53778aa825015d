//! Remembers how far each track reached after each recent log entry.
//!
//! A branch states which of the entries before it were unproven, but by then those are applied. The
//! checkpoints translate that log index into the files whose names the branch must cancel.

use std::collections::{BTreeMap, VecDeque};

use livetier_consensus::Branch;
use livetier_sequencer::Sequencer;
use livetier_timeline::{
    Epoch, Incarnation, IncarnationEnd, IncarnationStart, Record, Stream, Timeline, Track, TrackId,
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
    /// Where incarnations would have begun, had their recoveries had evidence of two lost disks.
    unproven_starts: Vec<IncarnationStart>,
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
            let Some(track) = timeline.get_track(epoch, id) else {
                return false;
            };
            while let Some((_, files)) =
                (checkpoints.recent).pop_front_if(|(entry, _)| entry.clock_ms < committed_clock_ms)
            {
                checkpoints.committed = files;
            }
            checkpoints.unproven_starts.retain(|start| {
                track.incarnations().find_end(Some(start.id)) != IncarnationEnd::Unknown
            });
            true
        });
    }

    /// Moves the files of the unpublished entries before `branch` to its incarnation, and remembers
    /// those of the unproven ones for [`Self::rename_unproven_files`].
    pub fn rename_unpublished_files(&mut self, branch: &Branch, sequencer: &mut Sequencer) {
        for (&(epoch, track), checkpoints) in &mut self.0 {
            let [unpublished, unproven] = [branch.unpublished_count, branch.unproven_count]
                .map(|count| branch.fork.index.saturating_sub(count))
                .map(|index| checkpoints.find_start_after(index, Incarnation(branch.id)));
            if let Some(start) = unpublished {
                sequencer.rename_files(epoch, track, start);
            }
            checkpoints.unproven_starts.extend(unproven);
        }
    }

    /// Cancels the names that earlier branches have kept for lack of evidence of a loss.
    pub fn rename_unproven_files(&mut self, sequencer: &mut Sequencer) {
        for (&(epoch, track), checkpoints) in &mut self.0 {
            for start in checkpoints.unproven_starts.drain(..) {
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
