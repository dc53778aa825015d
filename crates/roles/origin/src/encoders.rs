//! What the status report says about each stream's publisher.

use std::{collections::HashMap, time::Instant};

use livetier_node::status::{EncoderStatus, LiveStreamStatus};
use livetier_sequencer::Sequencer;
use livetier_timeline::{Epoch, Record, Timeline};
use parking_lot::Mutex;

/// With this length, the errors of all streams fit into the 1 MiB of a status reply.
const MAX_ERROR_BYTES: usize = 256;

/// A stream is overdue after this time without a part, which covers an encoder's restart.
const MAX_IDLE_MS: u64 = 10_000;
/// An encoder that uploads whole segments may also be silent for this many target durations.
const MAX_IDLE_TARGET_DURATIONS: u64 = 2;

/// Returns the activity of each stream that has not ended.
pub(crate) fn list_live_streams(sequencer: &Sequencer) -> Vec<LiveStreamStatus> {
    let timeline = sequencer.timeline();
    let streams = timeline.streams();
    streams
        .filter(|stream| !stream.ended && !timeline.is_superseded(stream))
        .filter_map(|stream| {
            let progress = sequencer.get_progress(stream.epoch)?;
            let target_duration_ms = 1000 * u64::from(stream.definition.target_duration_s);
            Some(LiveStreamStatus {
                name: stream.name.to_string(),
                idle_ms: progress.idle_ms,
                max_idle_ms: MAX_IDLE_MS.max(MAX_IDLE_TARGET_DURATIONS * target_duration_ms),
                has_parts: progress.end_date_us.is_some(),
                gateway_count: sequencer.count_active_gateways(&stream.name) as u64,
            })
        })
        .collect()
}

#[derive(Default)]
pub(crate) struct EncoderMonitor(Mutex<HashMap<Epoch, Activity>>);

#[derive(Clone, Default)]
struct Activity {
    last_part_at: Option<Instant>,
    rejected_count: u64,
    last_error: Option<String>,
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
                ..EncoderStatus::default()
            }
        });
        encoders
            .filter(|encoder| is_leader || encoder.last_error.is_some())
            .collect()
    }
}
