//! Limits the uploads in progress. It serves live media before backlogs, and the streams that have run the longest first.
//!
//! Without a limit, a load beyond the CPUs' capacity fills every queue, until heartbeats and probes time out
//! and no stream advances. The limit falls only while tasks wait for a CPU and live uploads are slow.
//! Otherwise it rises to any demand, so slow disks, distant peers and outages do not lower it.
//! See `journal/bugs/ar2-slow-disks-collapse-upload-limit.md`.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

const INITIAL_LIMIT: usize = 64;
/// This many uploads can always be in progress.
const MIN_LIMIT: usize = 12;
/// While there are more uploads than [`MIN_LIMIT`], a task sleeps for this long and measures how late it wakes.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A task that waits for longer shows that the CPUs have a queue.
const MAX_CPU_DELAY: Duration = Duration::from_millis(5);
/// That queue is shortened only while live uploads take longer than this, because fewer uploads share less of their work.
const MAX_LIVE_LATENCY: Duration = Duration::from_millis(200);
/// They may also take this many round trips with an fsync. One that does not queue takes up to four.
const MAX_ROUND_TRIP_COUNT: u32 = 5;
/// The round trip is the shortest of one or two such periods, which excludes the waits for a CPU.
const ROUND_TRIP_PERIOD: Duration = Duration::from_secs(2);
/// One slow upload counts for this long.
const SLOW_UPLOAD_PERIOD: Duration = MAX_LIVE_LATENCY;
/// The factors by which one probe changes the limit.
const IDLE_GROWTH_FACTOR: f64 = 1.08;
const BUSY_GROWTH_FACTOR: f64 = 1.01;
const DECREASE_FACTOR: f64 = 0.8;
/// After a refusal, the uploads of that rank and of later ones do not wait for this long.
const REFUSAL_PERIOD: Duration = Duration::from_secs(1);
/// While live uploads wait, the backlogs of older streams get one in this many slots, so that they can catch up.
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
    is_probing: bool,
    /// The shortest round trips of the current period and of the previous one.
    round_trips: [Duration; 2],
    period_started_at: Instant,
    /// When a live upload last exceeded [`State::get_max_latency`].
    slow_upload_at: Option<Instant>,
    next_number: u64,
    live: Queue,
    backlog: Queue,
}

#[derive(Default)]
struct Queue {
    active_count: usize,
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
            limit: INITIAL_LIMIT as f64,
            is_probing: false,
            round_trips: [Duration::MAX; 2],
            period_started_at: Instant::now(),
            slow_upload_at: None,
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

    /// Takes a sample of [`livetier_consensus::ReplicaStatus::sync_round_trip`].
    pub fn record_round_trip(&self, round_trip: Duration) {
        let mut state = self.state.lock();
        if state.period_started_at.elapsed() >= ROUND_TRIP_PERIOD {
            state.round_trips = [round_trip, state.round_trips[0]];
            state.period_started_at = Instant::now();
        }
        state.round_trips[0] = state.round_trips[0].min(round_trip);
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
        if state.needs_probe() && !mem::replace(&mut state.is_probing, true) {
            tokio::spawn(self.clone().probe_cpus());
        }
        UploadSlot {
            scheduler: self.clone(),
            is_backlog,
            key,
            grant,
            started_at: None,
        }
    }

    async fn probe_cpus(self: Arc<Self>) {
        loop {
            let start = Instant::now();
            sleep(PROBE_INTERVAL).await;
            let mut state = self.state.lock();
            state.record_cpu_delay(start.elapsed().saturating_sub(PROBE_INTERVAL));
            state.is_probing = state.needs_probe();
            if !state.is_probing {
                return;
            }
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
}

impl Drop for UploadSlot {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        let queue = state.get_queue(self.is_backlog);
        queue.remove_waiter(self.key);
        if self.started_at.is_some() || self.grant.try_recv().is_ok() {
            queue.active_count -= 1;
            if !self.is_backlog
                && self
                    .started_at
                    .is_some_and(|time| time.elapsed() > state.get_max_latency())
            {
                state.slow_upload_at = Some(Instant::now());
            }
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

    fn count_active_uploads(&self) -> usize {
        self.live.active_count + self.backlog.active_count
    }

    fn has_free_slot(&self) -> bool {
        self.count_active_uploads() < self.limit as usize
    }

    fn get_max_latency(&self) -> Duration {
        let round_trip = self.round_trips[0].min(self.round_trips[1]);
        MAX_LIVE_LATENCY.saturating_add(round_trip.saturating_mul(MAX_ROUND_TRIP_COUNT))
    }

    fn needs_probe(&self) -> bool {
        self.count_active_uploads() + self.count_waiters() > MIN_LIMIT
    }

    /// Adapts the limit to a task's wait for a CPU.
    fn record_cpu_delay(&mut self, delay: Duration) {
        let has_slow_upload = self
            .slow_upload_at
            .is_some_and(|time| time.elapsed() < SLOW_UPLOAD_PERIOD);
        let factor = match (delay > MAX_CPU_DELAY, has_slow_upload) {
            (true, true) => DECREASE_FACTOR,
            _ if self.count_waiters() == 0 => 1.0,
            (true, false) => BUSY_GROWTH_FACTOR,
            (false, _) => IDLE_GROWTH_FACTOR,
        };
        self.limit = (self.limit * factor).max(MIN_LIMIT as f64);
        self.start_waiters();
    }

    fn start_waiters(&mut self) {
        while self.has_free_slot() && self.count_waiters() > 0 {
            let is_backlog_next = match (self.live.get_first_rank(), self.backlog.get_first_rank())
            {
                (Some(live_rank), Some(backlog_rank)) => {
                    backlog_rank <= live_rank
                        && self.backlog.active_count < self.limit as usize / BACKLOG_SHARE_DIVISOR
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
        if let Some((_, waiter)) = self.waiters.pop_first() {
            self.waiting_bytes -= waiter.byte_count;
            self.active_count += 1;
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
    use tokio::time::{advance, sleep_until, timeout};

    use super::*;

    const PART_DURATION: Duration = Duration::from_millis(333);
    const TRACK_COUNT: usize = 7;
    const PART_COUNT: u32 = 30;

    fn create_priority(rank: Rank, is_backlog: bool) -> Priority {
        Priority { rank, is_backlog }
    }

    /// Uploads the parts of `stream_count` streams in phase, to an origin that takes `cpu_time` for
    /// one at a time, and then `delay`. Returns for
    /// each stream the latest acknowledgement of the last third, from the time at which its part was due.
    async fn measure_lags(
        stream_count: usize,
        cpu_time: Duration,
        delay: Duration,
    ) -> Vec<Duration> {
        let (scheduler, start) = (Arc::new(UploadScheduler::new(usize::MAX)), Instant::now());
        let busy_until = Arc::new(Mutex::new(start));
        // In virtual time no task is late, so the model reports its own queue.
        scheduler.state.lock().is_probing = true;
        scheduler.record_round_trip(delay / 4);
        let probe = (scheduler.clone(), busy_until.clone());
        tokio::spawn(async move {
            loop {
                sleep(PROBE_INTERVAL).await;
                let delay = *probe.1.lock() - Instant::now();
                sleep(delay).await;
                probe.0.state.lock().record_cpu_delay(delay);
            }
        });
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
    async fn limit_rises_without_any_commit_and_falls_only_while_tasks_and_uploads_are_late() {
        let scheduler = Arc::new(UploadScheduler::new(usize::MAX));
        scheduler.record_round_trip(Duration::ZERO);
        let enqueue_upload = |_| scheduler.enqueue_upload(Priority::default(), 1);
        let mut slots = Vec::from_iter((0..3000).map(enqueue_upload));
        let last_start = slots.last_mut().unwrap().wait_for_start();
        assert_eq!(timeout(60 * PROBE_INTERVAL, last_start).await, Ok(true));
        join_all(slots[..100].iter_mut().map(UploadSlot::wait_for_start)).await;
        sleep(REFUSAL_PERIOD).await;
        let high_limit = scheduler.state.lock().limit;
        for (cpu_delay, has_slow_uploads, expected_limit) in [
            (2 * MAX_CPU_DELAY, false, high_limit),
            (Duration::ZERO, true, high_limit),
            (2 * MAX_CPU_DELAY, true, MIN_LIMIT as f64),
        ] {
            for _ in 0..30 {
                drop(has_slow_uploads.then(|| slots.remove(0)));
                advance(PROBE_INTERVAL + cpu_delay).await;
                tokio::task::yield_now().await;
            }
            assert_eq!(scheduler.state.lock().limit, expected_limit);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn late_tasks_do_not_lower_the_limit_if_the_distance_explains_the_latency() {
        let scheduler = Arc::new(UploadScheduler::new(usize::MAX));
        let round_trip = MAX_LIVE_LATENCY / 2;
        scheduler.record_round_trip(round_trip);
        let mut slot = scheduler.enqueue_upload(Priority::default(), 1);
        assert!(slot.wait_for_start().await);
        sleep(4 * round_trip).await;
        drop(slot);
        let mut state = scheduler.state.lock();
        state.record_cpu_delay(4 * MAX_CPU_DELAY);
        assert_eq!(state.limit, INITIAL_LIMIT as f64);
    }

    #[tokio::test(start_paused = true)]
    async fn newest_waiter_gives_up_its_memory_and_a_cancelled_one_its_slot() {
        let scheduler = Arc::new(UploadScheduler::new(2));
        let enqueue_upload = |rank| scheduler.enqueue_upload(create_priority(rank, false), 1);
        let should_refuse = |rank| scheduler.should_refuse(create_priority(rank, false));
        let mut active = Vec::from_iter((0..INITIAL_LIMIT).map(|_| enqueue_upload(9)));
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
        let mut backlogs = Vec::from_iter((0..INITIAL_LIMIT + 4).map(enqueue_backlog));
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
            Vec::from_iter((0..INITIAL_LIMIT).map(|_| scheduler.enqueue_upload(priority, 1)))
        };
        let active = enqueue_uploads(5, false);
        let (_live, mut backlogs) = (enqueue_uploads(5, false), enqueue_uploads(4, true));
        drop(active);
        let starts = (backlogs.iter_mut()).filter_map(|slot| slot.wait_for_start().now_or_never());
        assert_eq!(starts.count(), INITIAL_LIMIT / BACKLOG_SHARE_DIVISOR);
    }
}
