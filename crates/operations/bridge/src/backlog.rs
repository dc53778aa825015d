//! Holds the unconfirmed media of all runs, and decides in which order it is uploaded. No I/O.
//!
//! The origins take the order of arrival at a gateway for the order of capture. A backlog must
//! therefore leave in the order in which it was received, across tracks and across runs.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use livetier_cmaf::Item;
use tokio::time::Instant;

use crate::input::InputPeriod;

/// How far a request may reach beyond the oldest unconfirmed media. The origins replace a track that
/// trails the others by 6 s with gaps.
const MAX_LEAD: Duration = Duration::from_secs(3);
/// A request takes further fragments while it is smaller.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// The origins date a fragment by the earliest arrival among its next 16, which last under this long.
const MAX_HANDOVER_DELAY: Duration = Duration::from_secs(6);

/// A later run has a higher one.
pub(crate) type RunId = u64;

#[derive(Clone, Copy)]
pub(crate) struct TrackId {
    pub run_id: RunId,
    pub index: usize,
}

#[derive(Default)]
pub(crate) struct Backlog {
    runs: BTreeMap<RunId, Run>,
    next_run_id: RunId,
}

/// The body of one request. It begins with the initialization section, so any gateway can take it.
pub(crate) struct Batch {
    pub body: Bytes,
    fragment_count: usize,
}

struct Run {
    period: InputPeriod,
    tracks: BTreeMap<usize, TrackQueue>,
    /// How long the most recently confirmed fragment has waited.
    upload_delay: Duration,
    is_finished: bool,
}

#[derive(Default)]
struct TrackQueue {
    init: Bytes,
    fragments: VecDeque<QueuedFragment>,
    queued_bytes: usize,
}

struct QueuedFragment {
    queued_at: Instant,
    init: Bytes,
    bytes: Bytes,
}

impl Backlog {
    pub fn add_run(&mut self, period: InputPeriod) -> RunId {
        self.next_run_id += 1;
        let run = Run {
            period,
            tracks: BTreeMap::new(),
            upload_delay: Duration::ZERO,
            is_finished: false,
        };
        self.runs.insert(self.next_run_id, run);
        self.next_run_id
    }

    /// Discards the run's media, and releases the runs that began after its end. Returns the delay
    /// after which `remove_run` may release its standbys.
    ///
    /// The origins continue a standby with the first media that they date after this run's end, and
    /// they date a burst too early. The delay exceeds that error.
    pub fn finish_run(&mut self, run_id: RunId) -> Duration {
        let run = self.get_run_mut(run_id);
        run.is_finished = true;
        run.tracks.clear();
        let (delay, ended_at) = (run.upload_delay, run.period.get_end());
        let mut later_runs = self.runs.range(run_id + 1..);
        match later_runs.any(|(_, later)| Some(later.period.started_at) < ended_at) {
            true => delay.min(MAX_HANDOVER_DELAY),
            false => Duration::ZERO,
        }
    }

    pub fn remove_run(&mut self, run_id: RunId) {
        self.runs.remove(&run_id);
    }

    pub fn push_item(&mut self, track_id: TrackId, item: Item, now: Instant) {
        let track = self.get_track_mut(track_id);
        match item {
            Item::Init(bytes) => track.init = bytes,
            Item::Fragment(bytes) => {
                track.queued_bytes += bytes.len();
                track.fragments.push_back(QueuedFragment {
                    queued_at: now,
                    init: track.init.clone(),
                    bytes,
                });
            }
        }
    }

    pub fn count_track_bytes(&self, track_id: TrackId) -> usize {
        self.find_track(track_id)
            .map_or(0, |track| track.queued_bytes)
    }

    pub fn count_bytes(&self) -> usize {
        let tracks = self.runs.values().flat_map(|run| run.tracks.values());
        tracks.map(|track| track.queued_bytes).sum()
    }

    /// Returns the track's oldest fragments, if it is their turn. They stay until `confirm_batch`.
    pub fn build_batch(&self, track_id: TrackId) -> Option<Batch> {
        let fragments = &self.find_track(track_id)?.fragments;
        let init = &fragments.front()?.init;
        let max_queued_at = self.find_oldest_time()? + MAX_LEAD;
        let (mut body, mut fragment_count) = (init.to_vec(), 0);
        for fragment in fragments {
            if body.len() >= MAX_BATCH_BYTES
                || fragment.init != *init
                || fragment.queued_at > max_queued_at
                || self.is_blocked(track_id.run_id, fragment.queued_at)
            {
                break;
            }
            body.extend_from_slice(&fragment.bytes);
            fragment_count += 1;
        }
        (fragment_count > 0).then(|| Batch {
            body: body.into(),
            fragment_count,
        })
    }

    pub fn confirm_batch(&mut self, track_id: TrackId, batch: &Batch, now: Instant) {
        let track = self.get_track_mut(track_id);
        let mut queued_at = now;
        for fragment in track.fragments.drain(..batch.fragment_count) {
            track.queued_bytes -= fragment.bytes.len();
            queued_at = fragment.queued_at;
        }
        self.get_run_mut(track_id.run_id).upload_delay = now - queued_at;
    }

    /// Returns when the oldest fragment that waits for no other run was queued.
    fn find_oldest_time(&self) -> Option<Instant> {
        let times = self.runs.iter().flat_map(|(&run_id, run)| {
            (run.tracks.values())
                .filter_map(|track| Some(track.fragments.front()?.queued_at))
                .filter(move |&queued_at| !self.is_blocked(run_id, queued_at))
        });
        times.min()
    }

    /// Whether media of `run_id` from `queued_at` waits for an earlier run that had ended by then.
    fn is_blocked(&self, run_id: RunId, queued_at: Instant) -> bool {
        let started_at = self.runs[&run_id].period.started_at;
        self.runs.range(..run_id).any(|(_, earlier)| {
            earlier.period.get_end().is_some_and(|ended_at| {
                ended_at <= queued_at && (!earlier.is_finished || started_at < ended_at)
            })
        })
    }

    fn find_track(&self, track_id: TrackId) -> Option<&TrackQueue> {
        self.runs.get(&track_id.run_id)?.tracks.get(&track_id.index)
    }

    fn get_run_mut(&mut self, run_id: RunId) -> &mut Run {
        let run = self.runs.get_mut(&run_id);
        run.expect("only a run's own task removes it")
    }

    fn get_track_mut(&mut self, track_id: TrackId) -> &mut TrackQueue {
        let tracks = &mut self.get_run_mut(track_id.run_id).tracks;
        tracks.entry(track_id.index).or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    struct Fixture {
        backlog: Backlog,
        origin: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            Self {
                backlog: Backlog::default(),
                origin: Instant::now(),
            }
        }

        fn get_time(&self, time_s: u8) -> Instant {
            self.origin + Duration::from_secs(time_s.into())
        }

        /// Queues one fragment for each second of each track. Its only byte is that second.
        fn add_run<const N: usize>(&mut self, times_s: Range<u8>) -> [TrackId; N] {
            let period = InputPeriod::start(self.get_time(times_s.start));
            period.set_end(self.get_time(times_s.end));
            let run_id = self.backlog.add_run(period);
            std::array::from_fn(|index| {
                let track_id = TrackId { run_id, index };
                for time_s in times_s.clone() {
                    let (item, now) = (Item::Fragment(vec![time_s].into()), self.get_time(time_s));
                    self.backlog.push_item(track_id, item, now);
                }
                track_id
            })
        }

        /// Confirms batches at the time 100 s while there are any, and returns their bytes.
        fn drain_track(&mut self, track_id: TrackId) -> Vec<u8> {
            let (mut times_s, now) = (Vec::new(), self.get_time(100));
            while let Some(batch) = self.backlog.build_batch(track_id) {
                times_s.extend_from_slice(&batch.body);
                self.backlog.confirm_batch(track_id, &batch, now);
            }
            times_s
        }
    }

    #[test]
    fn run_waits_until_the_run_before_it_has_finished() {
        let mut fixture = Fixture::new();
        let ([first], [second]) = (fixture.add_run(0..2), fixture.add_run(2..4));
        assert_eq!(fixture.drain_track(second), [0; 0]);
        assert_eq!(fixture.drain_track(first), [0, 1]);
        assert_eq!(fixture.drain_track(second), [0; 0]);
        assert_eq!(fixture.backlog.finish_run(first.run_id), Duration::ZERO);
        assert_eq!(fixture.drain_track(second), [2, 3]);
    }

    #[test]
    fn tracks_of_a_backlog_leave_in_step() {
        let mut fixture = Fixture::new();
        let [video, audio] = fixture.add_run(0..20);
        assert_eq!(fixture.drain_track(audio), [0, 1, 2, 3]);
        assert_eq!(fixture.drain_track(video), [0, 1, 2, 3, 4, 5, 6, 7]);
        assert_eq!(fixture.backlog.count_bytes(), 28);
    }

    #[test]
    fn standby_holds_what_followed_the_end_of_the_active_run() {
        let mut fixture = Fixture::new();
        let ([active], [standby]) = (fixture.add_run(0..3), fixture.add_run(1..6));
        assert_eq!(fixture.drain_track(active), [0, 1, 2]);
        let delay = fixture.backlog.finish_run(active.run_id);
        assert_eq!(delay, MAX_HANDOVER_DELAY);
        assert_eq!(fixture.drain_track(standby), [1, 2]);
        fixture.backlog.remove_run(active.run_id);
        assert_eq!(fixture.drain_track(standby), [3, 4, 5]);
    }

    #[test]
    fn blocked_run_does_not_hold_back_the_late_output_of_its_predecessor() {
        let mut fixture = Fixture::new();
        let ([first], [_second]) = (fixture.add_run(0..1), fixture.add_run(1..2));
        let (item, now) = (Item::Fragment(vec![9].into()), fixture.get_time(9));
        fixture.backlog.push_item(first, item, now);
        assert_eq!(fixture.drain_track(first), [0, 9]);
    }
}
