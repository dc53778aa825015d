//! Counts the viewers that an edge reports and waits for in a drain.
//!
//! An HTTP/1.1 player has several connections, and a player that closes each connection after one
//! request mostly has none. See `journal/bugs/o13-viewers-are-not-connections.md`.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::sessions::SessionKey;

/// A connection counts for at least this long after its last recorded request.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a player that blocks on parts, and so always has a request open. After a move, it
/// counts at both edges for this long.
const LOW_LATENCY_TIMEOUT: Duration = Duration::from_millis(1500);
const SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// A connection records at most one request in this time.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A low-latency HTTP/1.1 player holds a playlist and a part of both video and audio.
const CONNECTIONS_PER_VIEWER: u32 = 4;
const MAX_CLOSED_CONNECTIONS: usize = 16_384;

/// The viewers of all threads.
#[derive(Default)]
pub struct Audience(Mutex<Totals>);

#[derive(Default)]
struct Totals {
    all: Counts,
    by_stream: HashMap<Arc<str>, Counts>,
}

#[derive(Default)]
struct Counts {
    connection_counts: HashMap<SessionKey, u32>,
    viewer_count: u32,
}

/// The connections of one thread that count in the [`Audience`].
#[derive(Default)]
pub struct ActiveConnections {
    /// By connection identifier.
    open: foldhash::HashMap<u64, ActiveConnection>,
    /// Those that closed after a single request, in that order.
    closed: VecDeque<ActiveConnection>,
    next_scan_at: Option<Instant>,
}

struct ActiveConnection {
    /// A connection without a key counts as `viewer_count` viewers.
    key: Option<SessionKey>,
    viewer_count: u32,
    stream_name: Option<Arc<str>>,
    expires_at: Instant,
    timeout: Duration,
}

/// What a connection's latest request shows.
pub struct Usage {
    pub stream_name: Option<Arc<str>>,
    /// A whole-segment player can be idle for so long, and for longer after a short segment.
    pub target_duration: Duration,
    /// More than 1 on a proxy's HTTP/2 connection.
    pub viewer_count: u32,
}

/// The requests of one connection.
#[derive(Default)]
pub struct Activity {
    connection_id: u64,
    request_count: u64,
    next_renewal_at: Option<Instant>,
    /// It has sent a reload with `_HLS_part`.
    pub is_low_latency: bool,
}

impl Audience {
    pub fn count_viewers(&self) -> u32 {
        self.0.lock().all.viewer_count
    }

    /// Returns the streams that have viewers, with their number.
    pub fn count_stream_viewers(&self) -> Vec<(Arc<str>, u32)> {
        let streams = &self.0.lock().by_stream;
        Vec::from_iter((streams.iter()).map(|(name, counts)| (name.clone(), counts.viewer_count)))
    }

    /// Adds `connection` if `change` is 1, and removes it if that is -1.
    fn adjust_connections(&self, connection: &ActiveConnection, change: i32) {
        let totals = &mut *self.0.lock();
        totals.all.adjust_connections(connection, change);
        if let Some(name) = &connection.stream_name {
            let counts = totals.by_stream.entry(name.clone()).or_default();
            counts.adjust_connections(connection, change);
            if counts.viewer_count == 0 {
                totals.by_stream.remove(name);
            }
        }
    }
}

impl Counts {
    /// Adds `change`, which is 1 or -1, to the connections with the key of `connection`.
    fn adjust_connections(&mut self, connection: &ActiveConnection, change: i32) {
        let Some(key) = connection.key else {
            let change = change * connection.viewer_count as i32;
            self.viewer_count = self.viewer_count.saturating_add_signed(change);
            return;
        };
        let count_viewers = |connection_count: u32| match key.has_session_id {
            true => connection_count.min(1),
            false => connection_count.div_ceil(CONNECTIONS_PER_VIEWER),
        };
        let old_count = self.connection_counts.remove(&key).unwrap_or(0);
        let new_count = old_count.saturating_add_signed(change);
        self.connection_counts
            .extend((new_count > 0).then_some((key, new_count)));
        self.viewer_count = self.viewer_count + count_viewers(new_count) - count_viewers(old_count);
    }
}

impl ActiveConnections {
    /// Records an admitted request for a playlist or media.
    #[inline]
    pub fn record_request(
        &mut self,
        audience: &Audience,
        activity: &mut Activity,
        connection_id: u64,
        compute_key: impl FnOnce() -> Option<SessionKey>,
        describe_usage: impl FnOnce() -> Usage,
        now: Instant,
    ) {
        activity.request_count += 1;
        if Some(now) < activity.next_renewal_at {
            return;
        }
        activity.connection_id = connection_id;
        activity.next_renewal_at = Some(now + RENEWAL_INTERVAL);
        let Usage {
            stream_name,
            target_duration,
            viewer_count,
        } = describe_usage();
        let timeout = match activity.is_low_latency {
            true => LOW_LATENCY_TIMEOUT,
            false => ACTIVITY_TIMEOUT.max(2 * target_duration + RENEWAL_INTERVAL),
        };
        let expires_at = now + timeout;
        match self.open.entry(connection_id) {
            Entry::Occupied(entry) => {
                let connection = entry.into_mut();
                (connection.expires_at, connection.timeout) = (expires_at, timeout);
                if connection.stream_name != stream_name || connection.viewer_count != viewer_count
                {
                    audience.adjust_connections(connection, -1);
                    (connection.stream_name, connection.viewer_count) = (stream_name, viewer_count);
                    audience.adjust_connections(connection, 1);
                }
            }
            Entry::Vacant(entry) => {
                let connection = entry.insert(ActiveConnection {
                    key: compute_key(),
                    viewer_count,
                    stream_name,
                    expires_at,
                    timeout,
                });
                audience.adjust_connections(connection, 1);
            }
        }
    }

    /// Records that a connection has closed or was refused. After a single request, the client is
    /// expected to send the next on a new connection.
    pub fn remove_connection(&mut self, audience: &Audience, activity: Activity) {
        if activity.request_count == 0 {
            return;
        }
        let mut removed = self.open.remove(&activity.connection_id);
        if activity.request_count == 1 {
            self.closed.extend(removed);
            let is_full = self.closed.len() > MAX_CLOSED_CONNECTIONS;
            removed = self.closed.pop_front_if(|_| is_full);
        }
        if let Some(connection) = removed {
            audience.adjust_connections(&connection, -1);
        }
    }

    /// `has_request` returns whether a connection has a request that is held or being answered.
    pub fn remove_expired(
        &mut self,
        audience: &Audience,
        has_request: impl Fn(u64) -> bool,
        now: Instant,
    ) {
        if Some(now) < self.next_scan_at {
            return;
        }
        self.next_scan_at = Some(now + SCAN_INTERVAL);
        let retain_active = |connection: &ActiveConnection| {
            let is_active = now < connection.expires_at;
            if !is_active {
                audience.adjust_connections(connection, -1);
            }
            is_active
        };
        self.open.retain(|&connection_id, connection| {
            // A request in progress renews a connection that has used half of its timeout.
            if connection.expires_at < now + connection.timeout / 2 && has_request(connection_id) {
                connection.expires_at = now + connection.timeout;
            }
            retain_active(connection)
        });
        self.closed.retain(retain_active);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_usage(target_duration_s: u64, viewer_count: u32) -> Usage {
        Usage {
            stream_name: Some("final".into()),
            target_duration: Duration::from_secs(target_duration_s),
            viewer_count,
        }
    }

    /// Returns the whole seconds for which one request counts, if its answer takes `hold_time_s`.
    fn measure_activity_s(target_duration_s: u64, hold_time_s: u64) -> u64 {
        let (audience, start) = (Audience::default(), Instant::now());
        let mut connections = ActiveConnections::default();
        let describe_usage = || create_usage(target_duration_s, 1);
        let activity = &mut Activity::default();
        connections.record_request(&audience, activity, 1, || None, describe_usage, start);
        let has_expired = |&elapsed_s: &u64| {
            let now = start + Duration::from_secs(elapsed_s);
            connections.remove_expired(&audience, |_| elapsed_s < hold_time_s, now);
            audience.count_viewers() == 0
        };
        (0..100).find(has_expired).unwrap()
    }

    #[test]
    fn shared_connection_counts_as_its_viewers() {
        let (audience, start) = (Audience::default(), Instant::now());
        let (mut connections, mut activity) = (ActiveConnections::default(), Activity::default());
        for (elapsed_s, viewer_count) in (0..).zip([1, 100, 40]) {
            let now = start + Duration::from_secs(elapsed_s);
            let describe_usage = || create_usage(2, viewer_count);
            connections.record_request(&audience, &mut activity, 1, || None, describe_usage, now);
            assert_eq!(audience.count_viewers(), viewer_count);
            assert_eq!(
                audience.count_stream_viewers(),
                [("final".into(), viewer_count)]
            );
        }
        connections.remove_connection(&audience, activity);
        assert_eq!(audience.count_viewers(), 0);
    }

    #[test]
    fn idle_connection_counts_for_two_target_durations() {
        assert_eq!(
            [1, 2, 10].map(|duration_s| measure_activity_s(duration_s, 0)),
            [5, 5, 21]
        );
    }

    #[test]
    fn low_latency_viewer_that_has_moved_counts_for_under_2_s() {
        let (audience, start) = (Audience::default(), Instant::now());
        let mut connections = ActiveConnections::default();
        let activity = &mut Activity {
            is_low_latency: true,
            ..Activity::default()
        };
        let moved_at_ms = 10_000;
        for elapsed_ms in (0..moved_at_ms + 2000).step_by(50) {
            let now = start + Duration::from_millis(elapsed_ms);
            let is_playing = elapsed_ms < moved_at_ms;
            if is_playing && elapsed_ms % 350 == 0 {
                let describe_usage = || create_usage(2, 1);
                connections.record_request(&audience, activity, 1, || None, describe_usage, now);
            }
            connections.remove_expired(&audience, |_| is_playing, now);
            assert!(!is_playing || audience.count_viewers() == 1);
        }
        assert_eq!(audience.count_viewers(), 0);
    }

    #[test]
    fn connection_counts_until_after_its_held_request() {
        for hold_time_s in 4..30 {
            let idle_time_s = measure_activity_s(2, hold_time_s).checked_sub(hold_time_s);
            assert!(
                matches!(idle_time_s, Some(2..=5)),
                "hold_time_s={hold_time_s}"
            );
        }
    }
}
