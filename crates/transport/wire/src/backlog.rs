//! The recent records, from which feeds continue.

use std::collections::VecDeque;

use livetier_timeline::{Epoch, PartKey, Record, TrackChange};
use tokio::sync::{Notify, futures::Notified, watch};

use crate::Demand;

/// About 2 minutes of 50 reference streams. A follower that is further behind receives a tail.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
const MAX_BATCH_RECORDS: usize = 512;
/// Held fetches wait in buckets by track, so that one record does not wake all of them.
const BUCKET_COUNT: usize = 1024;

/// The newest records of a source, and the wake-up of the feeds and fetches that wait for more.
pub struct Backlog {
    window: watch::Sender<Window>,
    buckets: Box<[Notify]>,
    demand: Demand,
}

#[derive(Default)]
pub(crate) struct Window {
    /// The sequence of the record before `records[0]`.
    base_sequence: u64,
    records: VecDeque<Record>,
    byte_count: usize,
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            window: watch::Sender::default(),
            buckets: (0..BUCKET_COUNT).map(|_| Notify::new()).collect(),
            demand: Demand::default(),
        }
    }
}

impl Backlog {
    /// Appends `records`, the last of which has `last_sequence`. If they do not directly follow the
    /// earlier records, those are dropped.
    pub fn append_records(&self, last_sequence: u64, records: &[Record]) {
        if records.is_empty() {
            return;
        }
        let previous_sequence = last_sequence.saturating_sub(records.len() as u64);
        if self.window.borrow().get_last_sequence() != previous_sequence {
            self.reset_to(previous_sequence);
        }
        let changes_live_streams = |record: &Record| {
            record.find_local_epoch().is_none() || matches!(record, Record::StreamEnded { .. })
        };
        if records.iter().any(changes_live_streams) {
            self.demand.expire_standby();
        }
        self.window
            .send_modify(|window| window.append_records(records));
        for (key, _) in records.iter().filter_map(Record::as_part) {
            self.get_bucket(key).notify_waiters();
        }
    }

    /// Drops all records. Call it whenever a timeline at `sequence` becomes readable without
    /// [`Self::append_records`]: at start-up, and after a snapshot is installed.
    pub fn reset_to(&self, sequence: u64) {
        self.demand.expire_standby();
        self.window.send_replace(Window {
            base_sequence: sequence,
            ..Window::default()
        });
        self.buckets.iter().for_each(Notify::notify_waiters);
    }

    /// Returns the next batch of records after `sequence`, which is empty if the follower is level or
    /// ahead. `None` means that those records were dropped.
    pub fn read_records(&self, sequence: u64) -> Option<Vec<Record>> {
        let window = self.window.borrow();
        let records = window.iter_after(sequence)?.take(MAX_BATCH_RECORDS);
        Some(records.cloned().collect())
    }

    /// What the source's feeds have subscribed to.
    pub fn demand(&self) -> &Demand {
        &self.demand
    }

    /// Returns the next batch after `sequence` without the records that are local to other streams than
    /// the selected ones, and the sequence at which it ends. `None` means that those records were dropped.
    pub(crate) fn select_records(
        &self,
        sequence: u64,
        is_selected: impl Fn(Epoch) -> bool,
    ) -> Option<(Vec<(u64, Record)>, u64)> {
        let window = self.window.borrow();
        let (mut records, mut end_sequence) = (Vec::new(), sequence);
        for record in window.iter_after(sequence)? {
            end_sequence += 1;
            if record.find_local_epoch().is_none_or(&is_selected) {
                records.push((end_sequence, record.clone()));
            }
            if records.len() == MAX_BATCH_RECORDS {
                break;
            }
        }
        Some((records, end_sequence))
    }

    pub(crate) fn watch_records(&self) -> watch::Receiver<Window> {
        self.window.subscribe()
    }

    /// Returns a future that completes after the next part of `key`'s track, or spuriously.
    pub(crate) fn watch_track(&self, key: PartKey) -> Notified<'_> {
        self.get_bucket(key).notified()
    }

    fn get_bucket(&self, key: PartKey) -> &Notify {
        &self.buckets[key.epoch.0.wrapping_add(key.track.0.into()) as usize % BUCKET_COUNT]
    }
}

impl Window {
    fn iter_after(&self, sequence: u64) -> Option<impl Iterator<Item = &Record>> {
        let offset = sequence.checked_sub(self.base_sequence)?;
        Some((self.records).range(offset.min(self.records.len() as u64) as usize..))
    }

    fn get_last_sequence(&self) -> u64 {
        self.base_sequence + self.records.len() as u64
    }

    fn append_records(&mut self, records: &[Record]) {
        self.byte_count += records.iter().map(estimate_size).sum::<usize>();
        self.records.extend(records.iter().cloned());
        while self.byte_count > MAX_BACKLOG_BYTES
            && let Some(record) = self.records.pop_front()
        {
            self.byte_count -= estimate_size(&record);
            self.base_sequence += 1;
        }
    }
}

fn estimate_size(record: &Record) -> usize {
    match record {
        Record::TrackChanged {
            change: TrackChange::InitAdded(bytes),
            ..
        } => size_of::<Record>() + bytes.len(),
        Record::TrackChanged {
            change: TrackChange::KeyChanged(change),
            ..
        } => size_of::<Record>() + change.key.pssh.len(),
        Record::TrackChanged {
            change: TrackChange::TextAdded { cues, .. },
            ..
        } => size_of::<Record>() + cues.iter().map(|cue| cue.count_bytes()).sum::<usize>(),
        _ => size_of::<Record>(),
    }
}

#[cfg(test)]
mod tests {
    use livetier_timeline::{Epoch, TrackId};

    use super::*;

    fn create_record(epoch: u64) -> Record {
        Record::StreamEnded {
            epoch: Epoch(epoch),
        }
    }

    #[test]
    fn records_after_a_skipped_sequence_replace_the_earlier_ones() {
        let backlog = Backlog::default();
        backlog.append_records(2, &[create_record(1), create_record(2)]);
        assert_eq!(backlog.read_records(1), Some(vec![create_record(2)]));
        backlog.append_records(9, &[create_record(9)]);
        assert_eq!(backlog.read_records(2), None);
        assert_eq!(backlog.read_records(8), Some(vec![create_record(9)]));
        assert_eq!(backlog.read_records(50), Some(vec![]));
    }

    #[test]
    fn large_records_are_dropped_by_size() {
        let backlog = Backlog::default();
        let change = TrackChange::InitAdded(vec![0; 1 << 20].into());
        let record = Record::TrackChanged {
            epoch: Epoch(1),
            track: TrackId(0),
            change,
        };
        backlog.append_records(20, &vec![record; 20]);
        assert_eq!(backlog.window.borrow().base_sequence, 5);
    }
}
