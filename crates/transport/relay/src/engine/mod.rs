//! The relay's decisions, without I/O and without a clock.
//!
//! A driver passes a batch of inputs to [`Engine::handle_input`], calls [`Engine::advance_to`],
//! performs every [`Engine::poll_action`], and waits for more input or [`Engine::next_deadline`].

mod burst;
mod congestion;
mod estimator;
mod feeds;
mod flows;
mod follower;
mod hedging;
mod history;
mod job;
mod job_table;
mod messages;
mod overtaken;
mod policy;
mod prefetch;
mod ranges;
mod retry_budget;
mod selection;
mod subscriber;
mod throttle;
mod transfers;
mod upstream;
mod upstreams;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_node::status::UpstreamStatus;
use livetier_timeline::PartLookup;
use livetier_wire::{ClusterId, Priority};

pub use self::messages::{Action, AttemptId, Input, RelayRole, UpstreamId, UpstreamSpec};
pub(crate) use self::messages::{LIVE_CONNECTION_COUNT, select_live_connection};
pub(crate) use self::transfers::IDLE_TIMEOUT;
use self::{
    estimator::CHECK_INTERVAL,
    follower::Follower,
    history::HistoryLoader,
    policy::{Policy, REWIND_BATCH_SIZE, select_policy},
    prefetch::Prefetcher,
    ranges::RangeProgress,
    selection::StreamSelection,
    subscriber::Subscriber,
    throttle::RewindThrottle,
    transfers::Transfers,
    upstream::Health,
    upstreams::Upstreams,
};
use crate::{Event, Freshness, RelayState, Shared};

/// The period of probes.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Every this many ticks, failed prefetches are repeated and unread fills are cancelled.
const TICKS_PER_SWEEP: u64 = 5;
pub(crate) const SWEEP_INTERVAL: Duration = TICK_INTERVAL.saturating_mul(TICKS_PER_SWEEP as u32);
/// A timer that is later than this means that this process did not run.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(30);
/// How long after a late timer this process counts as short of CPU.
const STARVATION_DURATION: Duration = Duration::from_secs(1);
/// With a confirmation older than this, all upstreams are followed.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(450);

/// The state machine of one relay.
pub struct Engine {
    environment: Environment,
    upstreams: Upstreams,
    follower: Follower,
    selection: StreamSelection,
    subscriber: Subscriber,
    history: HistoryLoader,
    transfers: Transfers,
    prefetcher: Prefetcher,
    is_warm: bool,
    started_at: Instant,
    tick_count: u64,
    next_tick_at: Instant,
    next_deadline: Instant,
    /// After a late timer, the sockets are read until this instant before any timeout is evaluated.
    resumes_at: Option<Instant>,
}

/// What every component of the engine uses.
struct Environment {
    now: Instant,
    policy: &'static dyn Policy,
    shared: Arc<Shared>,
    actions: VecDeque<Action>,
    attempt_count: u64,
    /// That of the newest attempt.
    range_progress: RangeProgress,
    throttle: RewindThrottle,
    /// See [`congestion`].
    pauses_rewinds: bool,
    /// That of the timeline.
    cluster: Option<ClusterId>,
    /// This process recently missed a timer.
    starved_until: Instant,
}

impl Engine {
    /// Creates an engine without upstreams.
    pub fn new(shared: Arc<Shared>, now: Instant) -> Self {
        Self {
            environment: Environment {
                now,
                policy: select_policy(shared.role),
                shared,
                actions: VecDeque::new(),
                attempt_count: 0,
                range_progress: RangeProgress::new(now),
                throttle: RewindThrottle::default(),
                pauses_rewinds: false,
                cluster: None,
                starved_until: now,
            },
            upstreams: Upstreams::new(now),
            follower: Follower::default(),
            selection: StreamSelection::default(),
            subscriber: Subscriber::default(),
            history: HistoryLoader::default(),
            transfers: Transfers::default(),
            prefetcher: Prefetcher::default(),
            is_warm: false,
            started_at: now,
            tick_count: 0,
            next_tick_at: now,
            next_deadline: now,
            resumes_at: None,
        }
    }

    /// Processes one input.
    pub fn handle_input(&mut self, input: Input, now: Instant) {
        self.environment.now = now;
        if matches!(&input, Input::ProbeAnswered(_, answer) if answer.commit.is_ok()) {
            self.unload_earlier_streams();
        }
        let Self {
            environment,
            upstreams,
            transfers,
            ..
        } = self;
        match input {
            Input::UpstreamsChanged(specs) => upstreams.replace_specs(specs, environment),
            Input::Connected(id) => upstreams.set_connected(id, true, now),
            Input::Disconnected(id) => upstreams.set_connected(id, false, now),
            Input::MediaSilenceChanged(id, is_silent) => {
                if let Some(upstream) = upstreams.get_mut(id) {
                    upstream.is_media_silent = is_silent;
                }
            }
            Input::LiveBytesRead(id, byte_count) => {
                upstreams.record_read_bytes(id, byte_count, now)
            }
            Input::FeedReceived(id, message) => self.handle_feed_message(id, message),
            Input::ProbeAnswered(id, answer) => {
                upstreams.handle_answer(id, answer, &mut self.follower, environment)
            }
            Input::HistoryReceived(request, page) => {
                self.history.apply_page(request, page, environment)
            }
            Input::HistoryProgressed(id) => self.history.record_progress(id, now),
            Input::HistoryRequested(epoch, track) => {
                self.history.request_track((epoch, track), environment)
            }
            Input::ChunkReceived(attempt, header, chunk) => {
                transfers.handle_chunk(attempt, header, chunk, upstreams, environment)
            }
            Input::FetchFailed(attempt, error) => {
                transfers.handle_failure(attempt, error, upstreams, environment)
            }
            Input::DiskRead(key, header, bytes) => {
                transfers.handle_disk_read(key, header, bytes, upstreams, environment)
            }
            Input::PartsRequested {
                mut fills,
                priority,
                requester,
            } => {
                if priority == Priority::Rewind && !environment.policy.has_followers() {
                    let length = environment.shared.read_timeline(|_, timeline| {
                        match timeline.find_part(fills.first()?.key())? {
                            PartLookup::Found { part, .. } => Some(part.length),
                            _ => None,
                        }
                    });
                    fills = (environment.throttle).filter_request(
                        fills,
                        length.flatten(),
                        upstreams,
                        now,
                    );
                }
                for fill in fills {
                    transfers.handle_request(fill, priority, requester, upstreams, environment);
                }
            }
            Input::StreamRequested(epoch) => self.selection.record_request(epoch, now),
            Input::ProbeRequested => upstreams.request_urgent_probe(),
            Input::LoadReported(report) => upstreams.set_load_report(report),
            Input::CacheEvicted => {
                self.prefetcher
                    .refetch_newest_parts(transfers, upstreams, environment)
            }
        }
    }

    /// Acts on the inputs so far and on every timeout up to `now`.
    pub fn advance_to(&mut self, now: Instant) {
        self.environment.now = now;
        self.follower.confirm_applied_answers(&mut self.environment);
        self.apply_selection_changes();
        self.resumes_at = match self.resumes_at {
            None => (now > self.next_deadline + MAX_TIMER_LATENESS).then(|| now + CHECK_INTERVAL),
            Some(resumes_at) => (now < resumes_at).then_some(resumes_at),
        };
        if self.resumes_at.is_some() {
            self.environment.starved_until = now + STARVATION_DURATION;
        }
        let is_fresh = self
            .follower
            .confirmation()
            .is_some_and(|confirmation| now < confirmation.sent_at + MAX_CONFIRMATION_AGE);
        let Self {
            environment,
            upstreams,
            transfers,
            ..
        } = self;
        if self.resumes_at.is_none() {
            environment.shared.metrics.is_fresh.set(is_fresh.into());
            if upstreams.update_ranking(environment) {
                environment.limit_failing_shields(upstreams);
                transfers.leave_impaired_upstreams(upstreams, environment);
            }
            upstreams.update_feeds(
                self.is_warm,
                is_fresh,
                self.follower.get_feed_cursor(),
                &self.subscriber,
                environment,
            );
            transfers.handle_timeouts(upstreams, environment);
        }
        transfers.resolve_held_rewinds(upstreams, environment);
        congestion::update_rewind_pause(transfers.jobs(), upstreams, environment);
        upstreams.send_urgent_probes(environment);
        if now >= self.next_tick_at {
            self.handle_tick();
        }
        self.update_prefetches();
        self.history
            .request_pages(&self.selection, &self.upstreams, &mut self.environment);
        self.is_warm = self.is_warm || (is_fresh && self.prefetcher.has_backfill_ended(now));
        let timeouts = [
            self.upstreams.get_next_deadline(now),
            self.transfers.jobs().get_next_timer().map(|timer| timer.0),
        ];
        let next_timeout = timeouts
            .into_iter()
            .flatten()
            .fold(self.next_tick_at, Instant::min);
        self.next_deadline = self.resumes_at.unwrap_or(next_timeout.max(now));
    }

    /// Removes the oldest action that the driver has not performed.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.environment.actions.pop_front()
    }

    /// The latest instant for the next call of [`Self::advance_to`].
    pub fn next_deadline(&self) -> Instant {
        self.next_deadline
    }

    /// Returns the current summary.
    pub fn get_state(&self) -> RelayState {
        let best = self.upstreams.iter_ranked().next();
        RelayState {
            freshness: Freshness {
                path: self.upstreams.get_path_state(true),
                confirmation: self.follower.confirmation(),
            },
            direct_freshness: Freshness {
                path: self.upstreams.get_path_state(false),
                confirmation: self.follower.direct_confirmation(),
            },
            is_warm: self.is_warm,
            is_media_silent: self.upstreams.is_media_silent(),
            upstream_round_trip: best
                .and_then(|(_, upstream)| upstream.min_round_trip)
                .unwrap_or_default(),
        }
    }

    /// Describes every upstream, best first.
    pub fn describe_upstreams(&self) -> Vec<UpstreamStatus> {
        self.upstreams
            .iter_ranked()
            .map(|(_, upstream)| upstream.to_status())
            .collect()
    }

    fn update_prefetches(&mut self) {
        self.prefetcher.update_tracks(
            &self.selection,
            &mut self.transfers,
            &self.upstreams,
            &mut self.environment,
        );
    }

    fn handle_tick(&mut self) {
        self.next_tick_at = self.environment.now + TICK_INTERVAL;
        self.tick_count += 1;
        self.upstreams
            .send_periodic_probes(self.tick_count, &mut self.environment);
        self.transfers
            .overtaken_fetches
            .cancel_late_fetches(&mut self.upstreams, &mut self.environment);
        if self.tick_count.is_multiple_of(TICKS_PER_SWEEP) {
            let prefetcher = &self.prefetcher;
            self.transfers
                .cancel_unread_jobs(|key| prefetcher.contains_key(key), &mut self.environment);
            self.prefetcher.sweep_tracks();
            self.sweep_selection();
            self.history.schedule_scan();
        }
    }
}

impl Environment {
    /// A shield that stops answering probes during a burst of rewinds may be overloaded by them. Its
    /// fetches move away before they time out.
    fn limit_failing_shields(&mut self, upstreams: &Upstreams) {
        for (id, shield) in upstreams.iter_ranked() {
            if !self.policy.has_followers()
                && shield.health == Health::Failing
                && shield.count_rewinds() >= REWIND_BATCH_SIZE
            {
                self.throttle.record_timeout(id, self.now);
            }
        }
    }

    fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    fn emit_event(&mut self, event: Event) {
        self.push_action(Action::Emit(event));
    }
}
