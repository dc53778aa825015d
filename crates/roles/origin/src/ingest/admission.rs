//! Refuses a new stream while the running ones take all the capacity for ingest.

use std::{collections::BTreeMap, time::Duration};

use livetier_node::settings::OriginSettings;
use livetier_sequencer::Sequencer;
use livetier_timeline::{Epoch, Stream, Track};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A stream keeps its share through an encoder's outage of this duration.
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);
/// The number of each track's newest segments from which its bitrate is computed.
const SAMPLED_SEGMENTS: usize = 4;

/// The streams whose first parts this origin has recently admitted. They may not be committed yet.
#[derive(Default)]
pub(crate) struct StreamAdmission(Mutex<BTreeMap<Epoch, Instant>>);

/// The refusal of a stream.
#[derive(Debug, thiserror::Error)]
#[error(
    "the origins take no new stream: the {stream_count} running ones have {value:.0} {unit}, \
     and origin.{key} is {limit}"
)]
pub(super) struct CapacityError {
    stream_count: usize,
    value: f64,
    unit: &'static str,
    key: &'static str,
    limit: u64,
}

impl StreamAdmission {
    /// Admits a part of `stream`. One that has ever had a part is never refused.
    pub(super) fn admit_part(
        &self,
        sequencer: &Sequencer,
        stream: &Stream,
        settings: &OriginSettings,
    ) -> Result<(), CapacityError> {
        if has_parts(stream) {
            return Ok(());
        }
        let mut admitted = self.0.lock();
        admitted.retain(|_, admitted_at| admitted_at.elapsed() < MAX_IDLE_TIME);
        if admitted.contains_key(&stream.epoch) {
            return Ok(());
        }
        let is_running = |other: &&Stream| {
            !other.ended
                && (admitted.contains_key(&other.epoch) || has_recent_parts(sequencer, other))
        };
        let running = Vec::from_iter(sequencer.timeline().streams().filter(is_running));
        let parts_per_s: f64 = running.iter().copied().map(compute_part_rate).sum();
        let tracks = running.iter().flat_map(|stream| stream.iter_media_tracks());
        let mbit_per_s: f64 = tracks.map(|(_, track)| measure_mbit_per_s(track)).sum();
        for (value, unit, key, limit) in [
            (
                parts_per_s,
                "parts a second",
                "max_parts_per_s",
                settings.max_parts_per_s,
            ),
            (
                mbit_per_s,
                "Mbit/s",
                "max_ingest_mbps",
                settings.max_ingest_mbps,
            ),
        ] {
            if value >= limit as f64 {
                return Err(CapacityError {
                    stream_count: running.len(),
                    value,
                    unit,
                    key,
                    limit,
                });
            }
        }
        admitted.insert(stream.epoch, Instant::now());
        Ok(())
    }
}

pub(super) fn has_recent_parts(sequencer: &Sequencer, stream: &Stream) -> bool {
    let progress = sequencer.get_progress(stream.epoch);
    progress.is_some_and(|progress| Duration::from_millis(progress.idle_ms) < MAX_IDLE_TIME)
        && has_parts(stream)
}

fn has_parts(stream: &Stream) -> bool {
    (stream.tracks.iter()).any(|track| track.part_indices().end > 0)
}

pub(crate) fn compute_part_rate(stream: &Stream) -> f64 {
    stream.iter_media_tracks().count() as f64 / stream.definition.part_target_s
}

/// It counts media time, so a backlog or a history that arrives at once does not raise it. An
/// open segment does not count, because its key frame would.
fn measure_mbit_per_s(track: &Track) -> f64 {
    let segments = track.segments().iter().rev();
    let segments = segments
        .filter(|segment| segment.closed)
        .take(SAMPLED_SEGMENTS);
    let duration_us: f64 = (segments
        .clone()
        .map(|segment| f64::from(segment.duration_us)))
    .sum();
    8.0 * segments.map(|segment| segment.length()).sum::<u64>() as f64 / duration_us.max(1.0)
}
