//! Orders the running streams by the time since which they have run.

use std::{cmp::Reverse, collections::HashMap, sync::Arc, time::Duration};

use livetier_sequencer::Sequencer;
use livetier_timeline::Track;
use parking_lot::RwLock;
use tokio::time::sleep;

use super::{admission::has_recent_parts, scheduler::Rank};
use crate::Origin;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

/// The rank of each running stream, by its name.
#[derive(Default)]
pub(crate) struct StreamRanks(RwLock<HashMap<Arc<str>, Rank>>);

pub(crate) async fn rank_streams(origin: Arc<Origin>) {
    loop {
        (origin.ranks).update_ranks(&origin.log.read_state().sequencer);
        sleep(UPDATE_INTERVAL).await;
    }
}

impl StreamRanks {
    /// A stream that does not run yet follows all that do.
    pub(super) fn get_rank(&self, name: &str) -> Rank {
        self.0.read().get(name).copied().unwrap_or(Rank::MAX)
    }

    /// Returns the share of the running streams that precede `rank`.
    pub(super) fn compute_older_share(&self, rank: Rank) -> f64 {
        (rank as f64 / self.0.read().len().max(1) as f64).min(1.0)
    }

    /// Of the streams that are new to this process, those with the most media come first.
    fn update_ranks(&self, sequencer: &Sequencer) {
        let streams = sequencer.timeline().streams();
        let running = streams.filter(|stream| !stream.ended && has_recent_parts(sequencer, stream));
        let mut keys = Vec::from_iter(running.map(|stream| {
            let duration_us = stream.tracks.iter().map(Track::end_us).max();
            (
                self.get_rank(&stream.name),
                Reverse(duration_us),
                stream.name.clone(),
            )
        }));
        keys.sort_unstable();
        *self.0.write() = keys.into_iter().map(|(.., name)| name).zip(0..).collect();
    }
}
