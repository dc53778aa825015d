//! Orders the running streams by the time since which they have run, and finds those that are not at real time.

use std::{cmp::Reverse, collections::HashMap, sync::Arc, time::Duration};

use livetier_sequencer::Sequencer;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

use super::{
    admission::has_recent_parts,
    scheduler::{Priority, Rank},
};
use crate::Origin;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// The end of a live stream deviates from real time by up to a target duration plus this.
const MAX_JITTER: Duration = Duration::from_secs(1);

/// Each running stream, by its name.
#[derive(Default)]
pub(crate) struct StreamRanks(RwLock<HashMap<Arc<str>, (Rank, Progress)>>);

/// A stream's media time at a reference instant, from which a live stream advances in real time.
#[derive(Clone, Copy)]
struct Progress {
    media_time: Duration,
    measured_at: Instant,
    /// The stream has recently stood still, or advanced faster than real time.
    is_backlog: bool,
}

pub(crate) async fn rank_streams(origin: Arc<Origin>) {
    loop {
        (origin.ranks).update_ranks(&origin.log.read_state().sequencer);
        sleep(UPDATE_INTERVAL).await;
    }
}

impl Progress {
    fn new(media_time: Duration, is_backlog: bool) -> Self {
        Self {
            media_time,
            measured_at: Instant::now(),
            is_backlog,
        }
    }

    /// A stream that stands still exceeds `max_deviation` again before it would count as live.
    fn advance_to(self, media_time: Duration, max_deviation: Duration) -> Self {
        let elapsed = self.measured_at.elapsed();
        match media_time.abs_diff(self.media_time + elapsed) > max_deviation {
            true => Self::new(media_time, true),
            false => Self {
                is_backlog: self.is_backlog && elapsed < max_deviation + MAX_JITTER,
                ..self
            },
        }
    }
}

impl StreamRanks {
    /// A stream that does not run yet follows all that do.
    pub(super) fn get_priority(&self, name: &str) -> Priority {
        let streams = self.0.read();
        let stream = streams.get(name);
        Priority {
            rank: stream.map_or(Rank::MAX, |&(rank, _)| rank),
            is_backlog: stream.is_some_and(|(_, progress)| progress.is_backlog),
        }
    }

    /// Returns the share of the running streams that precede `rank`.
    pub(super) fn compute_older_share(&self, rank: Rank) -> f64 {
        (rank as f64 / self.0.read().len().max(1) as f64).min(1.0)
    }

    /// Of the streams that are new to this process, those with the most media come first.
    fn update_ranks(&self, sequencer: &Sequencer) {
        let streams = sequencer.timeline().streams();
        let running = streams.filter(|stream| !stream.ended && has_recent_parts(sequencer, stream));
        let mut entries = Vec::from_iter(running.map(|stream| {
            let end_us = stream
                .iter_media_tracks()
                .map(|(_, track)| track.end_us())
                .max();
            let media_time = Duration::from_micros(end_us.unwrap_or(0));
            let max_deviation =
                Duration::from_secs(stream.definition.target_duration_s.into()) + MAX_JITTER;
            let (rank, progress) = match self.0.read().get(&stream.name) {
                Some(&(rank, progress)) => (rank, progress.advance_to(media_time, max_deviation)),
                None => (Rank::MAX, Progress::new(media_time, false)),
            };
            ((rank, Reverse(media_time), stream.name.clone()), progress)
        }));
        entries.sort_unstable_by(|(left, _), (right, _)| left.cmp(right));
        let entries = entries.into_iter().enumerate();
        *self.0.write() =
            (entries.map(|(rank, ((.., name), progress))| (name, (rank, progress)))).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a stream with 2 s segments is a backlog after each second, in which it advances by `steps_s`.
    async fn classify_steps(steps_s: &[u64]) -> String {
        let mut media_time = Duration::ZERO;
        let (mut progress, mut classes) = (Progress::new(media_time, false), String::new());
        for &step_s in steps_s {
            sleep(Duration::from_secs(1)).await;
            media_time += Duration::from_secs(step_s);
            progress = progress.advance_to(media_time, Duration::from_millis(2500));
            classes.push(if progress.is_backlog { 'B' } else { 'L' });
        }
        classes
    }

    #[tokio::test(start_paused = true)]
    async fn stream_is_a_backlog_from_its_outage_until_it_is_at_real_time_again() {
        assert_eq!(classify_steps(&[0, 2, 0, 2, 0, 0, 4]).await, "LLLLLLL");
        assert_eq!(classify_steps(&[0; 12]).await, "LLBBBBBBBBBB");
        assert_eq!(
            classify_steps(&[0, 0, 0, 5, 5, 1, 1, 1, 1, 1]).await,
            "LLBBBBBBLL"
        );
    }
}
