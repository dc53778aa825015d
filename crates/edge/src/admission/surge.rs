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
/// A surge ends after this long without a backlog: refusing clears it while clients keep arriving.
const SURGE_HOLD_TIME: Duration = Duration::from_millis(700);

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

    /// Unless `will_exceed_capacity`, a backlog is a surge only once its clients have waited long.
    pub fn handle_load(&mut self, load: Load, will_exceed_capacity: bool, now: Instant) {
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
        let work_count = SURGE_HANDSHAKE_WORK.div_duration_f64(load.handshake_cost) as usize;
        let is_long = load.queued_handshake_count >= SURGE_HANDSHAKE_COUNT.min(work_count)
            && now >= backlog.started_at + SURGE_BACKLOG_AGE;
        backlog.seen_at = now;
        backlog.is_surge |= load.are_joins_starved || (is_long && will_exceed_capacity);
    }
}
