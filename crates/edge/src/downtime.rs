//! Remembers across a restart where each track was live, so that the edge's viewers can continue there.

use std::{
    collections::{BTreeMap, VecDeque},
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
/// The samples span the time in which the viewers of an earlier outage may still retry.
const SAMPLE_COUNT: usize = (MAX_RETRY_DELAY.as_secs() / RECORD_INTERVAL.as_secs()) as usize + 1;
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

/// Ends `downtime`. While the edge is ready, writes each track's oldest recent sample to a file.
pub async fn record_readiness(
    context: &NodeContext,
    downtime: &Downtime,
    relay: &Relay,
) -> Infallible {
    let mut has_warned = false;
    let mut samples = VecDeque::from([downtime.live_segments.clone()]);
    loop {
        while !context.is_ready() {
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
        downtime.ended_at.get_or_init(Instant::now);
        let sample = relay.read_timeline(|_, timeline| list_live_segments(timeline));
        samples.push_front(sample.unwrap_or_default());
        samples.truncate(SAMPLE_COUNT);
        let oldest: LiveSegments = samples.iter().flat_map(Clone::clone).collect();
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
