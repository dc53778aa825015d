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
    /// The positions of the viewers that the last outage refused.
    refused: LiveSegments,
    retry_deadline: Instant,
}

impl ViewerPositions {
    fn new(refused: LiveSegments, now: Instant) -> Self {
        Self {
            previous_sample: refused.clone(),
            refused,
            retry_deadline: now + MAX_RETRY_DELAY,
        }
    }

    fn record_outage(&mut self, now: Instant) {
        if now >= self.retry_deadline {
            self.refused = self.previous_sample.clone();
        }
        self.retry_deadline = now + MAX_RETRY_DELAY;
    }

    /// Returns the positions to store.
    fn record_sample(&mut self, mut sample: LiveSegments, now: Instant) -> LiveSegments {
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

    #[test]
    fn stored_position_trails_by_one_sample_except_while_refused_viewers_may_retry() {
        let start = Instant::now();
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let create_sample = |msn| LiveSegments::from([((Epoch(1), TrackId(0)), msn)]);
        let mut positions = ViewerPositions::new(create_sample(5), start);
        for (seconds, follows_outage, msn, expected_msn) in [
            (0, false, 20, 5),
            (9, false, 30, 5),
            (10, false, 900, 30),
            (11, false, 901, 900),
            (40, true, 950, 901),
            (49, false, 955, 901),
            (50, false, 956, 955),
        ] {
            if follows_outage {
                positions.record_outage(get_time(seconds));
            }
            let stored = positions.record_sample(create_sample(msn), get_time(seconds));
            assert_eq!(stored, create_sample(expected_msn), "seconds={seconds}");
        }
    }
}
