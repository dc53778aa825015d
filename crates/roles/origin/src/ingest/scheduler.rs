//! Limits the uploads in progress. It serves live media before backlogs, and the streams that have run the longest first.
//!
//! Without a limit, a load beyond the capacity fills every queue, until heartbeats and probes time out
//! and no stream advances. The limit follows the latency of uploads and of the links, so it needs no knowledge of the
//! hardware. See `journal/bugs/sc5-overload-stops-running-streams.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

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
/// The shortest fsync says little about the typical one, so this many mean times of a part's write
/// replace [`MAX_QUEUE_DELAY`] if they are longer.
/// An upload waits for three writes in turn, and each for the slower of two disks.
const MAX_WRITE_COUNT: u32 = 5;
/// A longer write counts as this, because it can be the queue of a saturated disk.
const MAX_WRITE_TIME: Duration = Duration::from_millis(100);
/// The mean write time follows about this many uploads.
const WRITE_SAMPLE_COUNT: u32 = 64;
/// The round trip is the shortest of one or two such periods, which excludes the waits for a CPU.
const ROUND_TRIP_PERIOD: Duration = Duration::from_secs(2);
/// After a refusal, the uploads of that rank and of later ones do not wait for this long.
const REFUSAL_PERIOD: Duration = Duration::from_secs(1);
/// Exceeds [`REFUSAL_PERIOD`] and the following wait, after which a lasting overload refuses again.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(5);
/// After a loss of the quorum every sender catches up at once. The limit is at least this for that long,
/// because more uploads share more of their work, and no stream is at real time that it could protect.
const CATCH_UP_LIMIT: usize = 4 * MIN_LIMIT;
const CATCH_UP_PERIOD: Duration = Duration::from_secs(2);
/// While live uploads wait, the oldest backlogs of older streams get one in this many slots, so that they can catch up.
const BACKLOG_SHARE_DIVISOR: usize = 4;

/// The position of a stream among the running ones. The lowest is served first.
pub(super) type Rank = usize;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Priority {
    pub rank: Rank,
    /// The sender is behind real time, so it takes all the capacity that it is given.
    pub is_backlog: bool,
}

pub(super) struct UploadScheduler {
    state: Mutex<State>,
    /// The limit for the bodies of the waiting uploads.
    max_waiting_bytes: usize,
}

struct State {
    limit: f64,
    /// The shortest round trips of the current period and of the previous one.
    round_trips: [Duration; 2],
    period_started_at: Instant,
    mean_write_time: Duration,
    outage_at: Option<Instant>,
    next_number: u64,
    live: Queue,
    backlog: Queue,
}

#[derive(Default)]
struct Queue {
    /// The keys of the uploads in progress.
    active: BTreeSet<(Rank, u64)>,
    /// By rank and order of arrival.
    waiters: BTreeMap<(Rank, u64), Waiter>,
    waiting_bytes: usize,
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
    is_backlog: bool,
    key: (Rank, u64),
    grant: oneshot::Receiver<()>,
    started_at: Option<Instant>,
}

impl UploadScheduler {
    pub fn new(max_waiting_bytes: usize) -> Self {
        let state = State {
            limit: MIN_LIMIT as f64,
            round_trips: [Duration::MAX; 2],
            period_started_at: Instant::now(),
            mean_write_time: Duration::ZERO,
            outage_at: None,
            next_number: 0,
            live: Queue::default(),
            backlog: Queue::default(),
        };
        Self {
            state: Mutex::new(state),
            max_waiting_bytes,
        }
    }

    /// Whether an upload of `priority` would probably wait in vain, so that its body is not worth reading.
    pub fn should_refuse(&self, Priority { rank, is_backlog }: Priority) -> bool {
        let state = self.state.lock();
        !state.has_free_slot()
            && (state.live.has_refused(rank) || is_backlog && state.backlog.has_refused(rank))
    }

    /// Notes that there is no quorum, unless an overload has caused that.
    pub fn record_outage(&self) {
        let mut state = self.state.lock();
        state.outage_at = (!state.is_refusing()).then(Instant::now);
        state.start_waiters();
    }

    /// Adds an upload that holds `byte_count` of memory.
    pub fn enqueue_upload(self: &Arc<Self>, priority: Priority, byte_count: usize) -> UploadSlot {
        let Priority { rank, is_backlog } = priority;
        let (mut state, (sender, grant)) = (self.state.lock(), oneshot::channel());
        let key = (rank, state.next_number);
        state.next_number += 1;
        let waiter = Waiter {
            byte_count,
            grant: sender,
        };
        let queue = state.get_queue(is_backlog);
        queue.waiting_bytes += byte_count;
        queue.waiters.insert(key, waiter);
        state.start_waiters();
        while state.live.waiting_bytes + state.backlog.waiting_bytes > self.max_waiting_bytes {
            let has_excess_backlog =
                state.backlog.waiting_bytes > self.max_waiting_bytes / BACKLOG_SHARE_DIVISOR;
            state.get_queue(has_excess_backlog).refuse_last_waiter();
        }
        UploadSlot {
            scheduler: self.clone(),
            is_backlog,
            key,
            grant,
            started_at: None,
        }
    }
}

impl UploadSlot {
    /// Returns whether the upload may begin. Otherwise its memory was needed for one that precedes it.
    pub async fn wait_for_start(&mut self) -> bool {
        self.started_at = (&mut self.grant).await.ok().map(|()| Instant::now());
        self.started_at.is_some()
    }

    /// Notes that the upload has waited for too long.
    pub fn record_timeout(&self) {
        let mut state = self.scheduler.state.lock();
        state.get_queue(self.is_backlog).record_refusal(self.key.0);
    }

    /// Adapts the limit to the latency of this upload, which has committed. `round_trip` is
    /// [`livetier_consensus::ReplicaStatus::sync_round_trip`], and `write_time` that of a recent part.
    pub fn record_commit(&self, round_trip: Duration, write_time: Duration) {
        let Some(started_at) = self.started_at else {
            return;
        };
        let mut state = self.scheduler.state.lock();
        let max_latency = MAX_ROUND_TRIP_COUNT * state.record_round_trip(round_trip)
            + MAX_QUEUE_DELAY.max(MAX_WRITE_COUNT * state.record_write_time(write_time));
        // Within the latency of one upload, the limit can halve or double.
        if started_at.elapsed() > max_latency {
            state.limit = (state.limit - 0.5).max(state.get_min_limit() as f64);
        } else if state.count_waiters() > 0 {
            state.limit += 1.0;
        }
    }
}

impl Drop for UploadSlot {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        let queue = state.get_queue(self.is_backlog);
        queue.remove_waiter(self.key);
        if self.started_at.is_some() || self.grant.try_recv().is_ok() {
            queue.active.remove(&self.key);
            state.start_waiters();
        }
    }
}

impl State {
    fn get_queue(&mut self, is_backlog: bool) -> &mut Queue {
        match is_backlog {
            true => &mut self.backlog,
            false => &mut self.live,
        }
    }

    fn count_waiters(&self) -> usize {
        self.live.waiters.len() + self.backlog.waiters.len()
    }

    fn has_free_slot(&self) -> bool {
        self.live.active.len() + self.backlog.active.len() < self.get_slot_count()
    }

    fn get_slot_count(&self) -> usize {
        self.get_min_limit().max(self.limit as usize)
    }

    fn is_refusing(&self) -> bool {
        self.live.is_refusing() || self.backlog.is_refusing()
    }

    fn get_min_limit(&self) -> usize {
        match self.count_waiters() >= OVERLOAD_WAITER_COUNT || self.is_refusing() {
            _ if self
                .outage_at
                .is_some_and(|time| time.elapsed() < CATCH_UP_PERIOD) =>
            {
                CATCH_UP_LIMIT
            }
            true => OVERLOAD_MIN_LIMIT,
            false => MIN_LIMIT,
        }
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

    /// Returns the moving average.
    fn record_write_time(&mut self, write_time: Duration) -> Duration {
        let total =
            (WRITE_SAMPLE_COUNT - 1) * self.mean_write_time + write_time.min(MAX_WRITE_TIME);
        self.mean_write_time = total / WRITE_SAMPLE_COUNT;
        self.mean_write_time
    }

    fn start_waiters(&mut self) {
        while self.has_free_slot() && self.count_waiters() > 0 {
            let is_backlog_next = match (self.live.get_first_rank(), self.backlog.get_first_rank())
            {
                (Some(live_rank), Some(backlog_rank)) => {
                    let older = self.backlog.active.range(..=(backlog_rank, u64::MAX));
                    backlog_rank <= live_rank
                        && older.count() < self.get_slot_count() / BACKLOG_SHARE_DIVISOR
                }
                (live_rank, _) => live_rank.is_none(),
            };
            self.get_queue(is_backlog_next).start_first_waiter();
        }
    }
}

impl Queue {
    fn get_first_rank(&self) -> Option<Rank> {
        self.waiters.keys().next().map(|&(rank, _)| rank)
    }

    fn start_first_waiter(&mut self) {
        if let Some((key, waiter)) = self.waiters.pop_first() {
            self.waiting_bytes -= waiter.byte_count;
            self.active.insert(key);
            // A slot removes its waiter before it drops the receiver.
            _ = waiter.grant.send(());
        }
    }

    fn remove_waiter(&mut self, key: (Rank, u64)) {
        self.waiting_bytes -= (self.waiters.remove(&key)).map_or(0, |waiter| waiter.byte_count);
    }

    fn refuse_last_waiter(&mut self) {
        if let Some((&key, _)) = self.waiters.last_key_value() {
            self.remove_waiter(key);
            self.record_refusal(key.0);
        }
    }

    fn is_refusing(&self) -> bool {
        (self.refusal).is_some_and(|(_, refused_at)| refused_at.elapsed() < OVERLOAD_PERIOD)
    }

    fn has_refused(&self, rank: Rank) -> bool {
        (self.get_refused_rank()).is_some_and(|refused| refused <= rank)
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

    fn create_priority(rank: Rank, is_backlog: bool) -> Priority {
        Priority { rank, is_backlog }
    }

    /// Uploads the parts of `stream_count` streams in phase, to an origin that takes `cpu_time` for
    /// one at a time, and then `delay`. Each commit reports `round_trip` and `write_time`. Returns for
    /// each stream the latest acknowledgement of the last third, from the time at which its part was due.
    async fn measure_lags(
        stream_count: usize,
        cpu_time: Duration,
        delay: Duration,
        (round_trip, write_time): (Duration, Duration),
    ) -> Vec<Duration> {
        let (scheduler, start) = (Arc::new(UploadScheduler::new(usize::MAX)), Instant::now());
        let busy_until = Arc::new(Mutex::new(start));
        let upload_track = |index: usize| {
            let (scheduler, busy_until) = (scheduler.clone(), busy_until.clone());
            let upload_part = async move || {
                let mut slot =
                    scheduler.enqueue_upload(create_priority(index / TRACK_COUNT, false), 0);
                if timeout(2 * REFUSAL_PERIOD, slot.wait_for_start())
                    .await
                    .is_err()
                {
                    return slot.record_timeout();
                }
                let done_at = Instant::now().max(*busy_until.lock()) + cpu_time;
                *busy_until.lock() = done_at;
                sleep_until(done_at + delay).await;
                slot.record_commit(round_trip, write_time);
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
        let delay = 5 * cpu_time;
        let lags = measure_lags(480, cpu_time, delay, (delay / 4, Duration::ZERO)).await;
        assert!(lags[0] < PART_DURATION / 2, "{:?}", lags[0]);
        assert!(lags[..40].iter().all(|&lag| lag < 2 * PART_DURATION));
    }

    #[tokio::test(start_paused = true)]
    async fn distant_peers_make_no_stream_within_the_capacity_fall_behind() {
        let (cpu_time, delay) = (Duration::from_micros(20), Duration::from_millis(200));
        for stream_count in [1, 10, 30, 300] {
            let lags =
                measure_lags(stream_count, cpu_time, delay, (delay / 4, Duration::ZERO)).await;
            let max_lag = lags.into_iter().max().unwrap();
            assert!(
                max_lag < 2 * PART_DURATION,
                "{max_lag:?} with {stream_count} streams"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn disk_with_some_fast_fsyncs_makes_no_stream_within_the_capacity_fall_behind() {
        let [shortest, mean, delay] = [1, 45, 200].map(Duration::from_millis);
        let lags = measure_lags(60, Duration::from_micros(20), delay, (shortest, mean)).await;
        assert!(lags.iter().all(|&lag| lag < 2 * PART_DURATION), "{lags:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn outage_raises_the_limit_for_the_senders_that_catch_up() {
        let scheduler = Arc::new(UploadScheduler::new(usize::MAX));
        let enqueue_upload = |_| scheduler.enqueue_upload(Priority::default(), 1);
        let _slots = Vec::from_iter((0..2 * CATCH_UP_LIMIT).map(enqueue_upload));
        scheduler.record_outage();
        assert_eq!(scheduler.state.lock().live.active.len(), CATCH_UP_LIMIT);
        sleep(CATCH_UP_PERIOD).await;
        assert_eq!(scheduler.state.lock().get_slot_count(), MIN_LIMIT);
    }

    #[tokio::test(start_paused = true)]
    async fn newest_waiter_gives_up_its_memory_and_a_cancelled_one_its_slot() {
        let scheduler = Arc::new(UploadScheduler::new(2));
        let enqueue_upload = |rank| scheduler.enqueue_upload(create_priority(rank, false), 1);
        let should_refuse = |rank| scheduler.should_refuse(create_priority(rank, false));
        let mut active = Vec::from_iter((0..MIN_LIMIT).map(|_| enqueue_upload(9)));
        let [mut third, mut second, first] = [3, 2, 1].map(enqueue_upload);
        assert_eq!(third.wait_for_start().now_or_never(), Some(false));
        assert!(should_refuse(3) && !should_refuse(2));
        active.pop();
        assert_eq!(second.wait_for_start().now_or_never(), None);
        drop((first, third));
        assert_eq!(second.wait_for_start().now_or_never(), Some(true));
        assert!(should_refuse(3));
        sleep(REFUSAL_PERIOD).await;
        assert!(!should_refuse(3));
    }

    #[tokio::test(start_paused = true)]
    async fn older_backlogs_leave_slots_and_memory_to_a_newer_live_stream() {
        let scheduler = Arc::new(UploadScheduler::new(4));
        let enqueue_backlog = |rank| scheduler.enqueue_upload(create_priority(rank, true), 1);
        let mut backlogs = Vec::from_iter((0..MIN_LIMIT + 4).map(enqueue_backlog));
        let priority = create_priority(500, false);
        let mut live = scheduler.enqueue_upload(priority, 1);
        let mut newest = backlogs.pop().unwrap();
        assert_eq!(newest.wait_for_start().now_or_never(), Some(false));
        assert!(scheduler.should_refuse(create_priority(500, true)));
        assert!(!scheduler.should_refuse(priority));
        backlogs.remove(0);
        assert_eq!(live.wait_for_start().now_or_never(), Some(true));
    }

    #[tokio::test(start_paused = true)]
    async fn older_backlog_gets_a_share_of_the_slots_beside_newer_live_streams() {
        let scheduler = Arc::new(UploadScheduler::new(usize::MAX));
        let enqueue_uploads = |rank, is_backlog| {
            let priority = create_priority(rank, is_backlog);
            Vec::from_iter((0..MIN_LIMIT).map(|_| scheduler.enqueue_upload(priority, 1)))
        };
        let active = enqueue_uploads(5, false);
        let (_live, mut backlogs) = (enqueue_uploads(5, false), enqueue_uploads(4, true));
        drop(active);
        let starts = (backlogs.iter_mut()).filter_map(|slot| slot.wait_for_start().now_or_never());
        assert_eq!(starts.count(), MIN_LIMIT / BACKLOG_SHARE_DIVISOR);
    }
}
