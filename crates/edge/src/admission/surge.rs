//! Recognizes that clients arrive faster than a thread can admit them. See `journal/edge-surge.md`.
//!
//! Nobody is admitted during a surge. A refusal costs a quarter of a join and nothing afterwards, so
//! this is the fastest way to answer every client.

use std::time::{Duration, Instant};

use livetier_http::Load;

/// A longer handshake queue is a backlog.
const BACKLOG_HANDSHAKE_COUNT: usize = 100;
/// A backlog of this length, about a second of joins, is a surge once it is [`SURGE_BACKLOG_AGE`]
/// old. The burst after a provider's failure has shrunk by then.
const SURGE_HANDSHAKE_COUNT: usize = 800;
/// Where handshakes are slower, a backlog of this much work is enough.
const SURGE_HANDSHAKE_WORK: Duration = Duration::from_millis(80);
const SURGE_BACKLOG_AGE: Duration = Duration::from_millis(500);
/// New sessions are no such burst. If they arrive fast enough to fill a thread in 3 s, a backlog of
/// any length is a surge at this age.
const SESSION_SURGE_BACKLOG_AGE: Duration = Duration::from_millis(100);
/// A surge ends after this long without a backlog: refusing clears it while clients keep arriving.
const SURGE_HOLD_TIME: Duration = Duration::from_millis(700);

/// The clients that a thread has and expects.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// The viewers, and the clients that wait for a handshake.
    pub client_count: f64,
    /// The further clients within [`super::DEMAND_HORIZON`], at the present rate.
    pub growth: f64,
    /// Most recent arrivals started to play, and did not come from another edge.
    pub is_from_new_sessions: bool,
}

#[derive(Default)]
pub struct SurgeDetector(Option<HandshakeBacklog>);

struct HandshakeBacklog {
    started_at: Instant,
    seen_at: Instant,
    is_surge: bool,
}

impl SurgeDetector {
    pub fn is_active(&self) -> bool {
        self.0.as_ref().is_some_and(|backlog| backlog.is_surge)
    }

    /// `capacity` is infinite while it is unknown.
    pub fn handle_load(&mut self, load: Load, demand: Demand, capacity: f64, now: Instant) {
        if load.queued_handshake_count <= BACKLOG_HANDSHAKE_COUNT && !load.are_joins_starved {
            self.0
                .take_if(|backlog| !backlog.is_surge || now > backlog.seen_at + SURGE_HOLD_TIME);
            return;
        }
        let backlog = self.0.get_or_insert(HandshakeBacklog {
            started_at: now,
            seen_at: now,
            is_surge: false,
        });
        let (length, age) = (load.queued_handshake_count, now - backlog.started_at);
        let work_count = SURGE_HANDSHAKE_WORK.div_duration_f64(load.handshake_cost) as usize;
        let is_long = length >= SURGE_HANDSHAKE_COUNT.min(work_count) && age >= SURGE_BACKLOG_AGE;
        let is_session_surge = demand.is_from_new_sessions
            && demand.growth > capacity / 2.0
            && age >= SESSION_SURGE_BACKLOG_AGE;
        let will_exceed_capacity = match capacity.is_finite() {
            true => demand.client_count + demand.growth > capacity,
            false => demand.growth > length as f64,
        };
        backlog.seen_at = now;
        backlog.is_surge |=
            load.are_joins_starved || (will_exceed_capacity && (is_long || is_session_surge));
    }
}
