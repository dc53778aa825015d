//! Limits the uploads in progress, and serves the streams that have run the longest first.
//!
//! Without a limit, a load beyond the capacity fills every queue, until heartbeats and probes time out
//! and no stream advances. The limit follows the latency of uploads and of the links, so it needs no knowledge of the
//! hardware. See `journal/bugs/sc5-overload-stops-running-streams.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

/// This many uploads can be in progress whatever their latency, so those of a few streams never wait.
const MIN_LIMIT: usize = 64;
/// The same during an overload.
const OVERLOAD_MIN_LIMIT: usize = 12;
/// This many waiting uploads are an overload, as is a recent refusal.
const OVERLOAD_WAITER_COUNT: usize = 2 * MIN_LIMIT;
/// The limit grows while uploads take less than this many round trips with an fsync, plus
/// [`MAX_QUEUE_DELAY`]. One that does not queue takes up to four.
const MAX_ROUND_TRIP_COUNT: u32 = 5;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(75);
/// The round trip is the shortest of one or two such periods, which excludes the waits for a CPU.
const ROUND_TRIP_PERIOD: Duration = Duration::from_secs(2);
/// After a refusal, the uploads of that rank and of later ones do not wait for this long.
const REFUSAL_PERIOD: Duration = Duration::from_secs(1);
/// Exceeds [`REFUSAL_PERIOD`] and the following wait, after which a lasting overload refuses again.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(5);

/// The position of a stream among the running ones. The lowest is served first.
pub(super) type Rank = usize;

pub(super) struct UploadScheduler {
    state: Mutex<State>,
    /// The limit for the bodies of the waiting uploads.
    max_waiting_bytes: usize,
}

struct State {
    limit: f64,
    active_count: usize,
    /// The shortest round trips of the current period and of the previous one.
    round_trips: [Duration; 2],
    period_started_at: Instant,
    /// By rank and order of arrival.
    waiters: BTreeMap<(Rank, u64), Waiter>,
    waiting_bytes: usize,
    next_number: u64,
    /// The lowest rank of the recent refusals, and when it was last refused.
    refusal: Option<(Rank, Instant)>,
}

struct Waiter {
    byte_count: usize,
    grant: oneshot::Sender<()>,
}

/// An upload that waits or is in progress.
pub(super) struct UploadSlot {
    scheduler: Arc<UploadScheduler>,
    key: (Rank, u64),
    grant: oneshot::Receiver<()>,
    started_at: Option<Instant>,
}

impl UploadScheduler {
    pub fn new(max_waiting_bytes: usize) -> Self {
        let state = State {
            limit: MIN_LIMIT as f64,
            active_count: 0,
            round_trips: [Duration::MAX; 2],
            period_started_at: Instant::now(),
            waiters: BTreeMap::new(),
            waiting_bytes: 0,
            next_number: 0,
            refusal: None,
        };
        Self {
            state: Mutex::new(state),
            max_waiting_bytes,
        }
    }

    /// Whether an upload of `rank` would probably wait in vain, so that its body is not worth reading.
    pub fn should_refuse(&self, rank: Rank) -> bool {
        let state = self.state.lock();
        !state.has_free_slot() && (state.get_refused_rank()).is_some_and(|refused| refused <= rank)
    }

    /// Adds an upload that holds `byte_count` of memory.
    pub fn enqueue_upload(self: &Arc<Self>, rank: Rank, byte_count: usize) -> UploadSlot {
        let (mut state, (sender, grant)) = (self.state.lock(), oneshot::channel());
        let key = (rank, state.next_number);
        state.next_number += 1;
        state.waiting_bytes += byte_count;
        let waiter = Waiter {
            byte_count,
            grant: sender,
        };
        state.waiters.insert(key, waiter);
        state.start_waiters();
        while state.waiting_bytes > self.max_waiting_bytes
            && let Some((&last_key, _)) = state.waiters.last_key_value()
        {
            state.remove_waiter(last_key);
            state.record_refusal(last_key.0);
        }
        UploadSlot {
            scheduler: self.clone(),
            key,
            grant,
            started_at: None,
        }
    }
}

impl UploadSlot {
    /// Returns whether the upload may begin. Otherwise its memory was needed for one of a lower rank.
    pub async fn wait_for_start(&mut self) -> bool {
        self.started_at = (&mut self.grant).await.ok().map(|()| Instant::now());
        self.started_at.is_some()
    }

    /// Notes that the upload has waited for too long.
    pub fn record_timeout(&self) {
        self.scheduler.state.lock().record_refusal(self.key.0);
    }

    /// Adapts the limit to the latency of this upload, which has committed. `round_trip` is
    /// [`livetier_consensus::ReplicaStatus::sync_round_trip`].
    pub fn record_commit(&self, round_trip: Duration) {
        let Some(started_at) = self.started_at else {
            return;
        };
        let mut state = self.scheduler.state.lock();
        let max_latency =
            MAX_ROUND_TRIP_COUNT * state.record_round_trip(round_trip) + MAX_QUEUE_DELAY;
        // Within the latency of one upload, the limit can halve or double.
        if started_at.elapsed() > max_latency {
            state.limit = (state.limit - 0.5).max(state.get_min_limit() as f64);
        } else if !state.waiters.is_empty() {
            state.limit += 1.0;
        }
    }
}

impl Drop for UploadSlot {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        state.remove_waiter(self.key);
        if self.started_at.is_some() || self.grant.try_recv().is_ok() {
            state.active_count -= 1;
            state.start_waiters();
        }
    }
}

impl State {
    fn has_free_slot(&self) -> bool {
        self.active_count < self.get_min_limit().max(self.limit as usize)
    }

    fn get_min_limit(&self) -> usize {
        match self.waiters.len() >= OVERLOAD_WAITER_COUNT || self.is_refusing() {
            true => OVERLOAD_MIN_LIMIT,
            false => MIN_LIMIT,
        }
    }

    fn is_refusing(&self) -> bool {
        (self.refusal).is_some_and(|(_, refused_at)| refused_at.elapsed() < OVERLOAD_PERIOD)
    }

    /// Returns the shortest recent round trip.
    fn record_round_trip(&mut self, round_trip: Duration) -> Duration {
        if self.period_started_at.elapsed() >= ROUND_TRIP_PERIOD {
            self.round_trips = [round_trip, self.round_trips[0]];
            self.period_started_at = Instant::now();
        }
        self.round_trips[0] = self.round_trips[0].min(round_trip);
        self.round_trips[0].min(self.round_trips[1])
    }

    fn start_waiters(&mut self) {
        while self.has_free_slot()
            && let Some((_, waiter)) = self.waiters.pop_first()
        {
            self.waiting_bytes -= waiter.byte_count;
            self.active_count += 1;
            // A slot removes its waiter before it drops the receiver.
            _ = waiter.grant.send(());
        }
    }

    fn remove_waiter(&mut self, key: (Rank, u64)) {
        self.waiting_bytes -= (self.waiters.remove(&key)).map_or(0, |waiter| waiter.byte_count);
    }

    fn get_refused_rank(&self) -> Option<Rank> {
        let (rank, refused_at) = self.refusal?;
        (refused_at.elapsed() < REFUSAL_PERIOD).then_some(rank)
    }

    fn record_refusal(&mut self, rank: Rank) {
        if (self.get_refused_rank()).is_none_or(|refused| rank <= refused) {
            self.refusal = Some((rank, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use tokio::time::{sleep, sleep_until, timeout};

    use super::*;

    const PART_DURATION: Duration = Duration::from_millis(333);
    const TRACK_COUNT: usize = 7;
    const PART_COUNT: u32 = 30;

    /// Uploads the parts of `stream_count` streams in phase, to an origin that takes `cpu_time` for
    /// one at a time, and then `delay`. Returns for each stream the latest acknowledgement of the
    /// last third, from the time at which its part was due.
    async fn measure_lags(
        stream_count: usize,
        cpu_time: Duration,
        delay: Duration,
    ) -> Vec<Duration> {
        let (scheduler, start) = (Arc::new(UploadScheduler::new(usize::MAX)), Instant::now());
        let busy_until = Arc::new(Mutex::new(start));
        let upload_track = |index: usize| {
            let (scheduler, busy_until) = (scheduler.clone(), busy_until.clone());
            let upload_part = async move || {
                let mut slot = scheduler.enqueue_upload(index / TRACK_COUNT, 0);
                if timeout(2 * REFUSAL_PERIOD, slot.wait_for_start())
                    .await
                    .is_err()
                {
                    return slot.record_timeout();
                }
                let done_at = Instant::now().max(*busy_until.lock()) + cpu_time;
                *busy_until.lock() = done_at;
                sleep_until(done_at + delay).await;
                slot.record_commit(delay / 4);
            };
            tokio::spawn(async move {
                let mut max_lag = Duration::ZERO;
                for number in 0..PART_COUNT {
                    let due_at = start + number * PART_DURATION;
                    sleep_until(due_at).await;
                    upload_part().await;
                    if number >= 2 * PART_COUNT / 3 {
                        max_lag = max_lag.max(due_at.elapsed());
                    }
                }
                max_lag
            })
        };
        let lags = join_all((0..stream_count * TRACK_COUNT).rev().map(upload_track)).await;
        let lags = Vec::from_iter(lags.into_iter().rev().map(Result::unwrap));
        Vec::from_iter((lags.chunks(TRACK_COUNT)).map(|lags| *lags.iter().max().unwrap()))
    }

    #[tokio::test(start_paused = true)]
    async fn oldest_streams_keep_real_time_at_ten_times_the_capacity() {
        let cpu_time = Duration::from_millis(1);
        let lags = measure_lags(480, cpu_time, 5 * cpu_time).await;
        assert!(lags[0] < PART_DURATION / 2, "{:?}", lags[0]);
        assert!(lags[..40].iter().all(|&lag| lag < 2 * PART_DURATION));
    }

    #[tokio::test(start_paused = true)]
    async fn distant_peers_make_no_stream_within_the_capacity_fall_behind() {
        let (cpu_time, delay) = (Duration::from_micros(20), Duration::from_millis(200));
        for stream_count in [1, 10, 30, 300] {
            let lags = measure_lags(stream_count, cpu_time, delay).await;
            let max_lag = lags.into_iter().max().unwrap();
            assert!(
                max_lag < 2 * PART_DURATION,
                "{max_lag:?} with {stream_count} streams"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn newest_waiter_gives_up_its_memory_and_a_cancelled_one_its_slot() {
        let scheduler = Arc::new(UploadScheduler::new(2));
        let mut active = Vec::from_iter((0..MIN_LIMIT).map(|_| scheduler.enqueue_upload(9, 1)));
        let [mut third, mut second, first] =
            [3, 2, 1].map(|rank| scheduler.enqueue_upload(rank, 1));
        assert_eq!(third.wait_for_start().now_or_never(), Some(false));
        assert!(scheduler.should_refuse(3) && !scheduler.should_refuse(2));
        active.pop();
        assert_eq!(second.wait_for_start().now_or_never(), None);
        drop((first, third));
        assert_eq!(second.wait_for_start().now_or_never(), Some(true));
        assert!(scheduler.should_refuse(3));
        sleep(REFUSAL_PERIOD).await;
        assert!(!scheduler.should_refuse(3));
    }
}
