//! Remembers across a restart when the edge last served, so that its viewers can continue there.

use std::{
    convert::Infallible,
    fs,
    path::PathBuf,
    sync::OnceLock,
    time::{Duration, Instant, SystemTime},
};

use livetier_node::NodeContext;

/// Players retry at most this long after their last refusal. The longest default is hls.js's 8 s.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// After a longer downtime, nearly all viewers of the edge are new ones.
const MAX_DOWNTIME: Duration = Duration::from_secs(1800);
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The downtime before this process.
#[derive(Default)]
pub struct Downtime {
    started_at: Option<SystemTime>,
    ended_at: OnceLock<Instant>,
}

impl Downtime {
    /// Reads what [`record_readiness`] left in the previous process.
    pub fn load(context: &NodeContext) -> Self {
        let metadata = fs::metadata(get_marker_path(context));
        Self {
            started_at: metadata.and_then(|metadata| metadata.modified()).ok(),
            ended_at: OnceLock::new(),
        }
    }

    /// Returns how long the viewers of the previous process have been away, until all of them have
    /// had time to retry.
    pub fn get_absence(&self, now: Instant) -> Option<Duration> {
        let absence = self.started_at?.elapsed().ok()?;
        let may_return = self
            .ended_at
            .get()
            .is_none_or(|&ended_at| now < ended_at + MAX_RETRY_DELAY);
        (may_return && absence <= MAX_DOWNTIME).then_some(absence)
    }
}

/// Ends `downtime`, and rewrites an empty file while the edge is ready.
pub async fn record_readiness(context: &NodeContext, downtime: &Downtime) -> Infallible {
    let mut has_warned = false;
    loop {
        while !context.is_ready() {
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
        downtime.ended_at.get_or_init(Instant::now);
        let (directory, path) = (context.node().data_dir.clone(), get_marker_path(context));
        let write_marker = move || fs::create_dir_all(directory).and_then(|()| fs::write(path, ""));
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write_marker).await
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(%error, path = %get_marker_path(context).display(), "cannot record the time of readiness");
        }
        tokio::time::sleep(RECORD_INTERVAL).await;
    }
}

fn get_marker_path(context: &NodeContext) -> PathBuf {
    context.node().data_dir.join("last-ready")
}
