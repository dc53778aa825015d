//! The health of one upstream, judged from its probes and transfers.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_node::status::UpstreamStatus;

use super::{UpstreamSpec, estimator::Estimator};
use crate::PathState;

const FIRST_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// The least time by which an answer must be overdue before the upstream counts as silent.
pub(super) const MIN_SILENCE_MARGIN: Duration = Duration::from_millis(120);
/// TCP's retransmission backoff can outlast an outage, so a silent connection is replaced.
const RECONNECT_AFTER: Duration = Duration::from_millis(1500);
/// The same for peers and remote shields, whose handshakes would add to a general overload.
const FALLBACK_RECONNECT_AFTER: Duration = Duration::from_secs(5);
/// The answers that arrive together after a stall count as one round-trip sample.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// "No leader" counts as healthy for this long, so that an election changes no upstream.
const ELECTION_GRACE: Duration = Duration::from_millis(320);
const MAX_PENDING_PROBES: usize = 256;
/// Below this round trip, neither a retransmission nor TCP slow start delays a part noticeably.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(30);
/// An edge probes a followed shield every 100 ms, and the answer waits up to 50 ms for the shield's.
const MAX_ANSWER_INTERVAL: Duration = Duration::from_millis(170);
/// The time for which a paced burst of parts is on a long path, beyond its propagation delay.
const BURST_DURATION: Duration = Duration::from_millis(80);
/// A long path is penalized only when its fetches have been slow for this long. Under BBR, a
/// healthy one stalls for 200 ms and a round trip every 10 to 20 s.
const MIN_DISTANT_SLOW_DURATION: Duration = Duration::from_millis(600);
/// Slow fetches that are further apart than this are unrelated.
const MAX_SLOW_FETCH_INTERVAL: Duration = Duration::from_millis(1100);
/// About as many as TCP needs until it has sent a cold start's backlog.
pub(super) const SLOW_START_ROUND_TRIPS: u32 = 10;
const MIN_PENALTY: Duration = Duration::from_secs(4);
const MAX_PENALTY: Duration = Duration::from_secs(64);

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
    /// The index in the configured order.
    pub(super) preference: usize,
    /// The result of the last [`Self::update_health`].
    pub(super) health: Health,
    pub(super) answering_since: Option<Instant>,
    /// Its transfers were slow or `is_media_silent` is set, although its probes may succeed.
    pub(super) is_penalized: bool,
    pub(super) is_media_silent: bool,
    pub(super) is_followed: bool,
    pub(super) is_reconnecting: bool,
    /// The end of its last `Retry-After`.
    pub(super) refuses_until: Instant,
    /// The same for [`livetier_wire::FetchError::Overloaded`].
    pub(super) overloaded_until: Instant,
    /// Each open rewind fetch holds a clone.
    pub(super) rewind_token: Arc<()>,
    pub(super) next_report_at: Instant,
    /// All live bytes received from it.
    pub(super) live_byte_count: u64,
    live_byte_count_at_connect: u64,
    /// See [`super::Input::LiveBytesRead`].
    pub(super) read_byte_count: u64,
    pub(super) last_read_at: Instant,
    pub(super) last_live_byte_at: Instant,
    pub(super) last_bulk_byte_at: Instant,
    /// The latest start of a live transfer of which bytes have arrived.
    pub(super) newest_served_start: Instant,
    /// The health according to the newest answer, and since when answers have said so.
    answered_health: (Health, Instant),
    newest_answered_id: u64,
    connected_at: Instant,
    last_answer_at: Instant,
    last_sample_at: Option<Instant>,
    /// The identifiers and send times of the unanswered probes.
    pending_probes: VecDeque<(u64, Instant)>,
    path_round_trip: Estimator,
    link_round_trip: Estimator,
    /// The lowest on the current connection, and so without any queue.
    pub(super) min_round_trip: Option<Duration>,
    /// The times of the first and the last of a series of slow fetches.
    slow_interval: Option<(Instant, Instant)>,
    penalty: Duration,
    penalized_until: Instant,
}

impl Upstream {
    pub(super) fn new(spec: UpstreamSpec, preference: usize, now: Instant) -> Self {
        Self {
            spec,
            preference,
            health: Health::Disconnected,
            answering_since: None,
            is_penalized: false,
            is_media_silent: false,
            is_followed: false,
            is_reconnecting: false,
            refuses_until: now,
            overloaded_until: now,
            rewind_token: Arc::default(),
            next_report_at: now,
            live_byte_count: 0,
            live_byte_count_at_connect: 0,
            read_byte_count: 0,
            last_read_at: now,
            last_live_byte_at: now,
            last_bulk_byte_at: now,
            newest_served_start: now,
            answered_health: (Health::Disconnected, now),
            newest_answered_id: 0,
            connected_at: now,
            last_answer_at: now,
            last_sample_at: None,
            pending_probes: VecDeque::new(),
            path_round_trip: Estimator::default(),
            link_round_trip: Estimator::default(),
            min_round_trip: None,
            slow_interval: None,
            penalty: Duration::ZERO,
            penalized_until: now,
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
        self.is_media_silent = false;
        self.live_byte_count_at_connect = self.live_byte_count;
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
        self.health > Health::Unknown || self.is_penalized
    }

    pub(super) fn is_distant(&self) -> bool {
        self.min_round_trip >= Some(MIN_DISTANT_ROUND_TRIP)
    }

    /// Whether its connections are distant and were new at `instant`.
    pub(super) fn is_in_slow_start(&self, instant: Instant) -> bool {
        self.is_distant()
            && instant < self.connected_at + self.get_link_round_trip() * SLOW_START_ROUND_TRIPS
    }

    /// Returns the live bytes received on the current connection.
    pub(super) fn count_connection_bytes(&self) -> u64 {
        self.live_byte_count - self.live_byte_count_at_connect
    }

    /// Returns how long this shield takes to confirm a probe with an origin.
    pub(super) fn get_origin_round_trip(&self) -> Duration {
        self.path_round_trip
            .mean()
            .unwrap_or_default()
            .saturating_sub(self.get_link_round_trip())
    }

    /// Returns until when a part that was due at `due_at` may still be on its way to this shield.
    /// A record outruns its part by a round trip to the origins if one packet is lost.
    pub(super) fn get_transit_deadline(&self, due_at: Instant) -> Option<Instant> {
        let deadline = due_at + self.get_origin_round_trip() + BURST_DURATION;
        (!self.is_impaired()).then(|| deadline.min(self.last_answer_at + MAX_ANSWER_INTERVAL))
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
            && !self.is_silent_for(self.get_silence_timeout(), now);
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
        if is_success
            && self
                .last_sample_at
                .is_none_or(|instant| now >= instant + MIN_SAMPLE_INTERVAL)
        {
            self.last_sample_at = Some(now);
            // An outage must not slow the detection of the next one.
            let limit = self.get_silence_timeout();
            self.path_round_trip.add_sample(limit.min(now - sent_at));
            let sample = limit.min((now - sent_at).saturating_sub(held));
            self.link_round_trip.add_sample(sample);
            self.min_round_trip = Some(self.min_round_trip.unwrap_or(sample).min(sample));
        }
        Some(sent_at)
    }

    pub(super) fn set_answered_health(&mut self, id: u64, health: Health, now: Instant) {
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

    /// Returns whether `health` or `is_penalized` changed.
    pub(super) fn update_health(&mut self, now: Instant) -> bool {
        let previous = (self.health, self.is_penalized);
        self.health = match self.answered_health {
            _ if self
                .get_silence_deadline()
                .is_some_and(|deadline| now >= deadline) =>
            {
                Health::Failing
            }
            (Health::Leaderless, since)
                if now < since + ELECTION_GRACE && self.health == Health::Healthy =>
            {
                Health::Healthy
            }
            (health, _) => health,
        };
        self.answering_since = matches!(self.health, Health::Healthy | Health::Leaderless)
            .then(|| self.answering_since.unwrap_or(now));
        self.is_penalized = now < self.penalized_until || self.is_media_silent;
        previous != (self.health, self.is_penalized)
    }

    /// Returns how long an answer may be overdue.
    pub(super) fn get_silence_margin(&self) -> Duration {
        self.path_round_trip
            .mean()
            .map_or(MIN_SILENCE_MARGIN, |mean| self.get_silence_timeout() - mean)
    }

    pub(super) fn get_silence_deadline(&self) -> Option<Instant> {
        Some(self.get_silence_start()? + self.get_silence_timeout())
    }

    /// Unlike the silence timeout, this allows nothing for the deviation, which one earlier fault
    /// inflates for many idle probes.
    pub(super) fn is_answer_late(&self, now: Instant) -> bool {
        let timeout = self.path_round_trip.mean().unwrap_or_default() + MIN_SILENCE_MARGIN;
        self.get_silence_start()
            .is_some_and(|start| now >= start + timeout)
    }

    pub(super) fn needs_reconnect(&self, now: Instant) -> bool {
        let is_preferred = !self.spec.is_remote && !self.spec.is_peer;
        // A connection that has never answered is new, so it is not in retransmission backoff.
        let is_preferred = is_preferred && self.last_answer_at > self.connected_at;
        self.is_silent_for(
            if is_preferred {
                RECONNECT_AFTER
            } else {
                FALLBACK_RECONNECT_AFTER
            },
            now,
        )
    }

    /// Whether it has failed for longer than a transient fault lasts.
    pub(super) fn is_down(&self, now: Instant) -> bool {
        let (health, since) = self.answered_health;
        self.is_silent_for(RECONNECT_AFTER, now)
            || (health >= Health::Failing && now >= since + RECONNECT_AFTER)
    }

    pub(super) fn record_slow_fetch(&mut self, now: Instant) {
        let series = self
            .slow_interval
            .filter(|(_, last)| now < *last + MAX_SLOW_FETCH_INTERVAL);
        let first = series.map_or(now, |(first, _)| first);
        self.slow_interval = Some((first, now));
        if !self.is_distant() || now >= first + MIN_DISTANT_SLOW_DURATION {
            self.apply_penalty(now);
        }
    }

    /// Ranks the upstream lower for a time, which doubles while the slowness recurs.
    pub(super) fn apply_penalty(&mut self, now: Instant) {
        if now < self.penalized_until || self.health > Health::Unknown {
            return;
        }
        let has_recurred = now < self.penalized_until + MIN_PENALTY;
        let penalty = if has_recurred {
            self.penalty * 2
        } else {
            MIN_PENALTY
        };
        self.penalty = penalty.clamp(MIN_PENALTY, MAX_PENALTY);
        self.penalized_until = now + self.penalty;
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

    pub(super) fn is_silent_for(&self, duration: Duration, now: Instant) -> bool {
        self.health == Health::Failing
            && self
                .get_silence_start()
                .is_some_and(|start| now >= start + duration)
    }

    pub(super) fn get_silence_start(&self) -> Option<Instant> {
        Some(self.pending_probes.front()?.1.max(self.last_answer_at))
    }

    fn get_silence_timeout(&self) -> Duration {
        self.path_round_trip
            .get_upper_bound(MIN_SILENCE_MARGIN)
            .unwrap_or(FIRST_PROBE_TIMEOUT)
    }
}
