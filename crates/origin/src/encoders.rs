//! What the status report says about each stream's publisher.

use std::{collections::HashMap, time::Instant};

use livetier_node::{ErrorStreak, status::EncoderStatus};
use livetier_timeline::{Epoch, Record, Timeline};
use parking_lot::Mutex;

/// With this length, the errors of all streams fit into the 1 MiB of a status reply.
const MAX_ERROR_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct EncoderMonitor(Mutex<HashMap<Epoch, Activity>>);

#[derive(Clone, Default)]
struct Activity {
    last_part_at: Option<Instant>,
    rejected_count: u64,
    last_error: Option<String>,
    streak: ErrorStreak,
}

impl EncoderMonitor {
    pub fn observe_records(&self, records: &[Record]) {
        let mut streams = self.0.lock();
        for record in records {
            if let Record::StreamDeleted { epoch } = record {
                streams.remove(epoch);
            } else if let Some((key, _)) = record.as_part() {
                let activity = streams.entry(key.epoch).or_default();
                activity.last_part_at = Some(Instant::now());
                activity.last_error = None;
            }
        }
    }

    pub fn record_rejection(&self, epoch: Epoch, error: String) {
        let mut streams = self.0.lock();
        let activity = streams.entry(epoch).or_default();
        activity.rejected_count += 1;
        activity.streak.record_error(Instant::now());
        let error = &error[..error.floor_char_boundary(MAX_ERROR_BYTES)];
        activity.last_error = Some(error.replace(char::is_control, " "));
    }

    /// The leader reports every live stream, and a follower those whose requests it rejects.
    pub fn list_encoders(&self, timeline: &Timeline, is_leader: bool) -> Vec<EncoderStatus> {
        let streams = self.0.lock();
        let live_streams = timeline.streams().filter(|stream| !stream.ended);
        let encoders = live_streams.map(|stream| {
            let activity = streams.get(&stream.epoch).cloned().unwrap_or_default();
            EncoderStatus {
                stream: stream.name.to_string(),
                idle_ms: activity
                    .last_part_at
                    .map(|time| time.elapsed().as_millis() as u64),
                rejected_requests: activity.rejected_count,
                last_error: activity.last_error,
                has_lasting_errors: activity.streak.is_lasting(Instant::now()),
                ..EncoderStatus::default()
            }
        });
        encoders
            .filter(|encoder| is_leader || encoder.last_error.is_some())
            .collect()
    }
}
