//! Remembers across a restart where each track was live, so that the edge's viewers can continue there.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    path::PathBuf,
    sync::OnceLock,
    time::{Duration, Instant},
};

use livetier_node::{Durability, NodeContext, replace_file};
use livetier_relay::Relay;
use livetier_timeline::{Epoch, Timeline, TrackId};

/// Players retry at most this long after their last refusal. The longest default is hls.js's 8 s.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// After a longer downtime, nearly all viewers of the edge are new ones.
const MAX_DOWNTIME: Duration = Duration::from_secs(1800);
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time between two samples is a pause of the process, after which it may seem ready at once.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(3);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The number of each track's live segment.
type LiveSegments = BTreeMap<(Epoch, TrackId), u64>;

/// The downtime before this process.
#[derive(Default)]
pub struct Downtime {
    live_segments: LiveSegments,
    ended_at: OnceLock<Instant>,
}

impl Downtime {
    /// Reads what [`record_readiness`] left in the previous process.
    pub fn load(context: &NodeContext) -> Self {
        Self {
            live_segments: read_marker(context).unwrap_or_default(),
            ended_at: OnceLock::new(),
        }
    }

    /// Returns the segment at which the viewers of the previous process continue, until all of them
    /// have had time to retry.
    pub fn get_resume_msn(&self, epoch: Epoch, track: TrackId, now: Instant) -> Option<u64> {
        match self.ended_at.get() {
            Some(&ended_at) if now >= ended_at + MAX_RETRY_DELAY => None,
            _ => self.live_segments.get(&(epoch, track)).copied(),
        }
    }
}

/// The oldest segments at which this process's viewers can be.
struct ViewerPositions {
    /// Viewers trail the timeline, so a sample counts only from the next one on.
    previous_sample: LiveSegments,
    sampled_at: Instant,
    /// The positions of the viewers that the last outage refused.
    refused: LiveSegments,
    retry_deadline: Instant,
}

impl ViewerPositions {
    fn new(refused: LiveSegments, now: Instant) -> Self {
        Self {
            previous_sample: refused.clone(),
            sampled_at: now,
            refused,
            retry_deadline: now + MAX_RETRY_DELAY,
        }
    }

    /// Records an outage from the previous sample until `now`.
    fn record_outage(&mut self, now: Instant) {
        if self.sampled_at >= self.retry_deadline {
            self.refused = self.previous_sample.clone();
        }
        self.retry_deadline = now + MAX_RETRY_DELAY;
    }

    /// Returns the positions to store.
    fn record_sample(&mut self, mut sample: LiveSegments, now: Instant) -> LiveSegments {
        if now > self.sampled_at + MAX_SAMPLE_INTERVAL {
            self.record_outage(now);
        }
        self.sampled_at = now;
        let previous_sample = std::mem::replace(&mut self.previous_sample, sample.clone());
        sample.extend(previous_sample);
        if now < self.retry_deadline {
            sample.extend(&self.refused);
        }
        sample
    }
}

/// Ends `downtime`. While the edge is ready, writes its viewers' positions to a file.
pub async fn record_readiness(
    context: &NodeContext,
    downtime: &Downtime,
    relay: &Relay,
) -> Infallible {
    let mut has_warned = false;
    let mut positions = ViewerPositions::new(downtime.live_segments.clone(), Instant::now());
    loop {
        while !context.is_ready() {
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
            positions.record_outage(Instant::now());
        }
        downtime.ended_at.get_or_init(Instant::now);
        let sample = relay.read_timeline(|_, timeline| list_live_segments(timeline));
        let oldest = positions.record_sample(sample.unwrap_or_default(), Instant::now());
        let path = get_marker_path(context);
        let write_marker = move || {
            let bytes = serde_json::to_vec(&Vec::from_iter(oldest))?;
            replace_file(&path, &[&bytes], Durability::Unsynced)
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write_marker).await
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(%error, path = %get_marker_path(context).display(), "cannot record the live segments");
        }
        tokio::time::sleep(RECORD_INTERVAL).await;
    }
}

fn list_live_segments(timeline: &Timeline) -> LiveSegments {
    let entries = timeline.streams().flat_map(|stream| {
        let tracks = stream.definition.track_ids().zip(&stream.tracks);
        tracks.filter_map(|(id, track)| Some(((stream.epoch, id), track.next_position()?.msn)))
    });
    entries.collect()
}

fn read_marker(context: &NodeContext) -> Option<LiveSegments> {
    let path = get_marker_path(context);
    let age = fs::metadata(&path).ok()?.modified().ok()?.elapsed();
    let entries: Vec<((Epoch, TrackId), u64)> =
        serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    (age.unwrap_or_default() <= MAX_DOWNTIME).then(|| entries.into_iter().collect())
}

fn get_marker_path(context: &NodeContext) -> PathBuf {
    context.node().data_dir.join("last-ready")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Samples once in each of `seconds`, when the live segment is 100 plus that number. The edge was
    /// unready just before `outage_end_s`. Returns the last stored segment.
    fn simulate_samples(seconds: impl Iterator<Item = u64>, outage_end_s: Option<u64>) -> u64 {
        let (start, key) = (Instant::now(), (Epoch(1), TrackId(0)));
        let mut positions = ViewerPositions::new([(key, 5)].into(), start);
        seconds.fold(0, |_, second| {
            let now = start + Duration::from_secs(second);
            if Some(second) == outage_end_s {
                positions.record_outage(now);
            }
            positions.record_sample([(key, 100 + second)].into(), now)[&key]
        })
    }

    #[test]
    fn stored_position_trails_by_one_sample_except_while_refused_viewers_may_retry() {
        for (end_s, expected_msn) in [
            (0, 5),
            (9, 5),
            (10, 109),
            (11, 110),
            (40, 139),
            (49, 139),
            (50, 149),
        ] {
            let msn = simulate_samples(0..=end_s, Some(40));
            assert_eq!(msn, expected_msn, "end_s={end_s}");
        }
    }

    #[test]
    fn pause_is_an_outage_even_if_the_edge_seems_ready_afterwards() {
        for (pause_start_s, end_s, expected_msn) in [(20, 71, 120), (20, 72, 171), (4, 71, 5)] {
            let msn = simulate_samples((0..=pause_start_s).chain(62..=end_s), None);
            assert_eq!(
                msn, expected_msn,
                "pause_start_s={pause_start_s} end_s={end_s}"
            );
        }
    }
}
