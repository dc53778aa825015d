//! The health of one upstream, judged from its probes and transfers.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_node::status::UpstreamStatus;
use livetier_timeline::PartKey;
use livetier_wire::ProbeError;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    LIVE_CONNECTION_COUNT, MAX_CONFIRMATION_AGE, UpstreamSpec,
    estimator::{CHECK_INTERVAL, DecayingDelay, Estimator, MARGIN},
};
use crate::PathState;

/// A fault that has lasted this long is not transient. TCP's retransmission backoff can outlast an
/// outage, so a silent connection is then replaced.
pub(super) const LASTING_DURATION: Duration = Duration::from_millis(1500);
/// An origin that has had no leader, or has not answered, for less than this may only be in an
/// election or busy, which changes no upstream.
pub(super) const ORIGIN_GRACE: Duration = Duration::from_millis(320);
pub(super) const MAX_PENDING_PROBES: usize = 1024;
/// A fetch on an idle connection needs one for its request, and two while the window grows.
const FETCH_ROUND_TRIPS: u32 = 3;
/// About as many as TCP needs until it has sent a cold start's backlog.
pub(super) const SLOW_START_ROUND_TRIPS: u32 = 10;

/// In the order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Healthy,
    /// Connected, without a current answer.
    Unknown,
    Leaderless,
    /// Silent, without a path to the origins, or of another cluster.
    Failing,
    Disconnected,
}

pub(super) struct Upstream {
    pub(super) spec: UpstreamSpec,
    pub(super) is_origin: bool,
    /// The index in the configured order.
    pub(super) preference: usize,
    /// The result of the last [`Self::update_health`].
    pub(super) health: Health,
    pub(super) answering_since: Option<Instant>,
    /// An answer is overdue by [`MARGIN`], which one retransmission on a long path also explains.
    pub(super) is_answer_late: bool,
    /// Its `delay` exceeds the cost of a change of upstream, or `is_media_silent` is set.
    pub(super) is_slow: bool,
    pub(super) is_media_silent: bool,
    pub(super) is_followed: bool,
    pub(super) is_reconnecting: bool,
    /// The end of its last `Retry-After`.
    pub(super) refuses_until: Instant,
    /// The same for [`livetier_wire::FetchError::Overloaded`].
    pub(super) overloaded_until: Instant,
    /// Until then it gets no redundant fetch, because it may have supplied corrupt bytes.
    pub(super) suspect_until: Instant,
    /// Each open rewind fetch holds a clone.
    pub(super) rewind_token: Arc<()>,
    pub(super) next_report_at: Instant,
    /// See [`super::Input::LiveBytesRead`].
    pub(super) read_byte_count: u64,
    pub(super) last_read_at: Instant,
    pub(super) last_live_byte_at: Instant,
    pub(super) last_bulk_byte_at: Instant,
    /// The latest start of a live transfer of which bytes have arrived, for each connection.
    pub(super) newest_served_starts: [Instant; LIVE_CONNECTION_COUNT],
    /// The health according to the newest answer, and since when answers have said so.
    answered_health: (Health, Instant),
    /// The error of the newest answer, until the upstream has been silent for long.
    pub(super) answered_error: Option<ProbeError>,
    newest_answered_id: u64,
    connected_at: Instant,
    last_answer_at: Instant,
    first_sample_at: Option<Instant>,
    last_sample_at: Option<Instant>,
    /// The identifiers and send times of the unanswered probes.
    pending_probes: VecDeque<(u64, Instant)>,
    path_round_trip: Estimator,
    link_round_trip: Estimator,
    /// The lowest on the current connection, and so without any queue.
    pub(super) min_round_trip: Option<Duration>,
    delay: DecayingDelay,
    /// The value of `delay` at the last [`Self::update_health`], if `is_slow` is set.
    ranked_delay: Duration,
    /// [`Self::estimate_fetch_duration`] in multiples of [`MARGIN`]. Smaller differences change no rank.
    pub(super) estimate_class: u32,
}

impl Upstream {
    pub(super) fn new(
        spec: UpstreamSpec,
        is_origin: bool,
        preference: usize,
        now: Instant,
    ) -> Self {
        Self {
            spec,
            is_origin,
            preference,
            health: Health::Disconnected,
            answering_since: None,
            is_answer_late: false,
            is_slow: false,
            is_media_silent: false,
            is_followed: false,
            is_reconnecting: false,
            refuses_until: now,
            overloaded_until: now,
            suspect_until: now,
            rewind_token: Arc::default(),
            next_report_at: now,
            read_byte_count: 0,
            last_read_at: now,
            last_live_byte_at: now,
            last_bulk_byte_at: now,
            newest_served_starts: [now; LIVE_CONNECTION_COUNT],
            answered_health: (Health::Disconnected, now),
            answered_error: None,
            newest_answered_id: 0,
            connected_at: now,
            last_answer_at: now,
            first_sample_at: None,
            last_sample_at: None,
            pending_probes: VecDeque::new(),
            path_round_trip: Estimator::default(),
            link_round_trip: Estimator::default(),
            min_round_trip: None,
            delay: DecayingDelay::default(),
            ranked_delay: Duration::ZERO,
            estimate_class: 0,
        }
    }

    pub(super) fn set_connected(&mut self, is_connected: bool, now: Instant) {
        self.answered_health = (
            if is_connected {
                Health::Unknown
            } else {
                Health::Disconnected
            },
            now,
        );
        self.pending_probes.clear();
        (self.is_media_silent, self.answered_error) = (false, None);
        (self.connected_at, self.min_round_trip) = (now, None);
        (self.is_followed, self.is_reconnecting) = (false, false);
    }

    pub(super) fn is_connected(&self) -> bool {
        self.answered_health.0 != Health::Disconnected
    }

    pub(super) fn get_path_state(&self) -> PathState {
        match self.health.max(self.answered_health.0) {
            Health::Healthy | Health::Unknown => PathState::Available,
            Health::Leaderless => PathState::NoLeader,
            Health::Failing | Health::Disconnected => PathState::NoPath,
        }
    }

    /// Whether there is evidence against using it.
    pub(super) fn is_impaired(&self) -> bool {
        self.health > Health::Unknown || self.is_slow
    }

    /// Returns how much longer than usual a live fetch would take if it started here now.
    pub(super) fn estimate_fetch_duration(&self) -> Duration {
        self.min_round_trip.unwrap_or(MAX_CONFIRMATION_AGE) * FETCH_ROUND_TRIPS + self.ranked_delay
    }

    /// The same if the part fits in the connection's congestion window.
    pub(super) fn estimate_min_fetch_duration(&self) -> Duration {
        self.min_round_trip.unwrap_or(MAX_CONFIRMATION_AGE) + self.ranked_delay
    }

    /// Whether its connections were new at `instant`.
    pub(super) fn is_in_slow_start(&self, instant: Instant) -> bool {
        instant < self.connected_at + self.get_link_round_trip() * SLOW_START_ROUND_TRIPS
    }

    /// Returns how long this shield takes to confirm a probe with an origin.
    pub(super) fn get_origin_round_trip(&self) -> Duration {
        self.path_round_trip
            .mean()
            .unwrap_or_default()
            .saturating_sub(self.get_link_round_trip())
    }

    /// For rendezvous hashing. The later parts of a segment join the request for its first, so only
    /// that one's hash counts.
    pub(super) fn hash_part(&self, key: PartKey) -> u64 {
        let seed = key.index ^ u64::from(key.track.0) << 56;
        xxh3_64_with_seed(self.spec.name.as_bytes(), seed)
    }

    pub(super) fn count_rewinds(&self) -> usize {
        Arc::strong_count(&self.rewind_token) - 1
    }

    pub(super) fn needs_first_probe(&self) -> bool {
        self.answered_health.0 == Health::Unknown && self.pending_probes.is_empty()
    }

    pub(super) fn get_link_round_trip(&self) -> Duration {
        self.link_round_trip.mean().unwrap_or_default()
    }

    /// Returns whether the probe may be sent. A silent upstream gets no more until it answers.
    pub(super) fn register_probe(&mut self, id: u64, now: Instant) -> bool {
        let is_allowed = self.is_connected()
            && self.pending_probes.len() < MAX_PENDING_PROBES
            && !(self.health == Health::Failing
                && (self.get_silence_deadline()).is_some_and(|deadline| now >= deadline));
        if is_allowed {
            self.pending_probes.push_back((id, now));
        }
        is_allowed
    }

    /// Returns the send time of probe `id`, which the upstream held for `held`.
    pub(super) fn complete_probe(
        &mut self,
        id: u64,
        held: Duration,
        is_success: bool,
        now: Instant,
    ) -> Option<Instant> {
        let index = self.pending_probes.iter().position(|probe| probe.0 == id)?;
        let (_, sent_at) = self.pending_probes.remove(index)?;
        self.last_answer_at = now;
        // The answers that arrive together after a stall count as one sample.
        if is_success && (self.last_sample_at).is_none_or(|instant| now >= instant + CHECK_INTERVAL)
        {
            self.first_sample_at.get_or_insert(now);
            self.last_sample_at = Some(now);
            // An outage must not slow the detection of the next one.
            let limit = self.get_expected_round_trip() + self.path_round_trip.get_margin();
            self.path_round_trip.add_sample(limit.min(now - sent_at));
            let sample = limit.min((now - sent_at).saturating_sub(held));
            self.link_round_trip.add_sample(sample);
            self.min_round_trip = Some(self.min_round_trip.unwrap_or(sample).min(sample));
        }
        Some(sent_at)
    }

    pub(super) fn set_answered_health(
        &mut self,
        id: u64,
        health: Health,
        error: Option<ProbeError>,
        now: Instant,
    ) {
        if id > self.newest_answered_id {
            self.answered_error = error;
        }
        if id > self.newest_answered_id && health != self.answered_health.0 {
            self.answered_health = (health, now);
        }
        self.newest_answered_id = self.newest_answered_id.max(id);
    }

    /// Discards a success that may precede a fault which has just affected other upstreams.
    pub(super) fn require_new_answer(&mut self, now: Instant) {
        if self.answered_health.0 == Health::Healthy {
            self.answered_health = (Health::Unknown, now);
        }
    }

    /// Returns whether anything changed by which upstreams are ranked or fetches are judged.
    pub(super) fn update_health(&mut self, now: Instant) -> bool {
        let previous = (
            self.health,
            self.is_answer_late,
            self.is_slow,
            self.estimate_class,
        );
        self.health = match self.answered_health {
            _ if self
                .get_silence_deadline()
                .is_some_and(|deadline| now >= deadline) =>
            {
                Health::Failing
            }
            (Health::Leaderless, since)
                if now < since + ORIGIN_GRACE && self.health == Health::Healthy =>
            {
                Health::Healthy
            }
            (health, _) => health,
        };
        self.answering_since = matches!(self.health, Health::Healthy | Health::Leaderless)
            .then(|| self.answering_since.unwrap_or(now));
        if self.is_silent_for(LASTING_DURATION, now) {
            self.answered_error = None;
        }
        self.is_answer_late = self.get_late_time().is_some_and(|instant| now >= instant);
        let delay = self.delay.get_value(now);
        let change_cost = self.min_round_trip.unwrap_or_default() * (FETCH_ROUND_TRIPS - 1);
        self.is_slow = delay > change_cost + CHECK_INTERVAL || self.is_media_silent;
        self.ranked_delay = delay * u32::from(self.is_slow);
        self.estimate_class = self.estimate_fetch_duration().div_duration_f64(MARGIN) as u32;
        previous
            != (
                self.health,
                self.is_answer_late,
                self.is_slow,
                self.estimate_class,
            )
    }

    /// Returns when [`Self::is_answer_late`] and then [`Self::health`] change without a further answer.
    pub(super) fn list_deadlines(&self) -> [Option<Instant>; 2] {
        [self.get_late_time(), self.get_silence_deadline()]
    }

    /// Returns how long the oldest probe has been unanswered, not counting the time in which it waited
    /// behind earlier answers.
    pub(super) fn get_silence_duration(&self, now: Instant) -> Duration {
        self.get_expected_answer_time()
            .map_or(Duration::ZERO, |expected_at| {
                (now + self.get_expected_round_trip()).saturating_duration_since(expected_at)
            })
    }

    /// Peers and remote shields wait longer, because their handshakes would add to a general overload.
    /// So does a connection that has never answered: it is new, and not in retransmission backoff.
    pub(super) fn needs_reconnect(&self, now: Instant) -> bool {
        let is_preferred = !self.spec.is_remote && !self.spec.is_peer;
        let is_urgent = is_preferred && self.last_answer_at > self.connected_at;
        self.is_silent_for(LASTING_DURATION * if is_urgent { 1 } else { 3 }, now)
    }

    /// Whether it has failed for longer than a transient fault lasts.
    pub(super) fn is_down(&self, now: Instant) -> bool {
        let (health, since) = self.answered_health;
        self.is_silent_for(LASTING_DURATION, now)
            || (health >= Health::Failing && now >= since + LASTING_DURATION)
    }

    /// Whether it had worked before `instant`, has failed, and has been answering again since then.
    pub(super) fn has_returned_since(&self, instant: Instant) -> bool {
        self.first_sample_at.is_some_and(|first| first < instant)
            && self.answering_since > Some(instant)
    }

    /// Whether it has answered for longer than a transient fault lasts.
    pub(super) fn is_stable(&self, now: Instant) -> bool {
        (self.answering_since).is_some_and(|since| now >= since + LASTING_DURATION)
    }

    /// Records a fetch that was incomplete after `duration`, although another upstream had its part.
    /// A failure that the probes have shown ends with the next answer, and so does not count.
    pub(super) fn record_slow_fetch(&mut self, duration: Duration, now: Instant) {
        if self.health <= Health::Unknown {
            self.delay.add_sample(duration, now);
        }
    }

    pub(super) fn to_status(&self) -> UpstreamStatus {
        UpstreamStatus {
            name: self.spec.name.to_string(),
            healthy: self.health == Health::Healthy,
            active: self.is_followed,
            round_trip_ms: self
                .link_round_trip
                .mean()
                .map(|mean| mean.as_secs_f64() * 1e3),
        }
    }

    fn is_silent_for(&self, duration: Duration, now: Instant) -> bool {
        self.health == Health::Failing
            && (self.get_expected_answer_time()).is_some_and(|instant| now >= instant + duration)
    }

    fn get_expected_round_trip(&self) -> Duration {
        self.path_round_trip.mean().unwrap_or(MAX_CONFIRMATION_AGE)
    }

    fn get_expected_answer_time(&self) -> Option<Instant> {
        let (_, sent_at) = *self.pending_probes.front()?;
        Some(
            self.last_answer_at
                .max(sent_at + self.get_expected_round_trip()),
        )
    }

    /// This allows nothing for the deviation, which one earlier fault inflates for many idle probes.
    fn get_late_time(&self) -> Option<Instant> {
        Some(self.get_expected_answer_time()? + MARGIN)
    }

    /// This allows for one retransmission on the link.
    fn get_silence_deadline(&self) -> Option<Instant> {
        let margin = self.path_round_trip.get_margin() + self.get_link_round_trip();
        Some(self.get_expected_answer_time()? + margin)
    }
}
