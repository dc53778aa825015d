//! Recognizes the further connections of an admitted viewer.
//!
//! An HTTP/1.1 player opens another connection whenever its others are busy or it has cancelled a
//! request. That connection gets the viewer's seniority, and a full edge must not refuse it.

use std::{
    collections::{HashMap, VecDeque},
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use livetier_http::{Request, Seniority};
use parking_lot::Mutex;

use crate::route::{Route, decode_cmcd};

/// A browser's limit for one host. More connections with one key are several viewers behind a NAT.
const MAX_CONNECTIONS: usize = 6;
/// A session outlives its last connection by this time, because a seek can cancel all of them.
const LINGER_TIME: Duration = Duration::from_secs(3);
const MAX_LINGERING_SESSIONS: usize = 16_384;

/// The viewers that have an admitted HTTP/1.1 connection on any thread.
#[derive(Default)]
pub struct Sessions {
    hasher: RandomState,
    sessions: Mutex<HashMap<SessionKey, Weak<Session>>>,
}

/// A hash of the client's address, and of its token and CMCD session if it sends them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SessionKey {
    hash: u64,
    /// The key includes a CMCD session, so it belongs to one player.
    pub has_session_id: bool,
}

struct Session {
    key: SessionKey,
    seniority: Seniority,
}

/// One connection's share of a session.
pub struct Membership(Arc<Session>);

/// The sessions whose last connection has just closed on one thread, oldest first.
#[derive(Default)]
pub struct LingeringSessions(VecDeque<(Membership, Instant)>);

impl LingeringSessions {
    pub fn close_connection(&mut self, sessions: &Sessions, member: Membership, now: Instant) {
        // Under the lock, so that two threads cannot each take the other's connection for the last.
        let guard = sessions.sessions.lock();
        self.0
            .extend(Some((member, now)).filter(|(member, _)| Arc::strong_count(&member.0) == 1));
        drop(guard);
        self.remove_expired(sessions, now);
    }

    pub fn remove_expired(&mut self, sessions: &Sessions, now: Instant) {
        let expired_count = self
            .0
            .partition_point(|(_, closed_at)| now >= *closed_at + LINGER_TIME);
        let excess_count = self.0.len().saturating_sub(MAX_LINGERING_SESSIONS);
        for (member, _) in self.0.drain(..expired_count.max(excess_count)) {
            sessions.remove_connection(member, false);
        }
    }
}

impl Sessions {
    pub fn compute_key(&self, client: IpAddr, request: &Request, route: &Route) -> SessionKey {
        let cmcd = decode_cmcd(request);
        let session_id = cmcd.split(',').find(|field| field.starts_with("sid="));
        let token = route.find_token(request.query);
        SessionKey {
            hash: self.hasher.hash_one((client, token, session_id)),
            has_session_id: session_id.is_some(),
        }
    }

    /// Returns the seniority of the admitted viewer to which a new connection with `key` belongs.
    pub fn find_seniority(&self, key: SessionKey) -> Option<Seniority> {
        let sessions = self.sessions.lock();
        let session =
            (sessions.get(&key)).filter(|session| session.strong_count() < MAX_CONNECTIONS)?;
        Some(session.upgrade()?.seniority)
    }

    /// `seniority` applies if the connection is the first of its session.
    pub fn add_connection(&self, key: SessionKey, seniority: Seniority) -> Membership {
        let mut sessions = self.sessions.lock();
        let entry = sessions.entry(key).or_default();
        let session = entry
            .upgrade()
            .unwrap_or_else(|| Arc::new(Session { key, seniority }));
        *entry = Arc::downgrade(&session);
        Membership(session)
    }

    /// The session ends with its last connection, or at once if `is_shed`.
    pub fn remove_connection(&self, Membership(session): Membership, is_shed: bool) {
        let mut sessions = self.sessions.lock();
        let key = session.key;
        drop(session);
        if is_shed
            || sessions
                .get(&key)
                .is_some_and(|session| session.strong_count() == 0)
        {
            sessions.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use livetier_http::{Method, RequestId};

    use super::*;

    const KEY: SessionKey = SessionKey {
        hash: 1,
        has_session_id: false,
    };

    #[test]
    fn session_expects_up_to_six_connections_until_its_last_one_closes() {
        let sessions = Sessions::default();
        let mut members = Vec::new();
        for count in 0..8 {
            assert_eq!(
                sessions.find_seniority(KEY).is_some(),
                (1..6).contains(&count)
            );
            members.push(sessions.add_connection(KEY, Seniority(Instant::now())));
        }
        while let Some(member) = members.pop() {
            sessions.remove_connection(member, false);
            assert_eq!(
                sessions.find_seniority(KEY).is_some(),
                (1..6).contains(&members.len())
            );
        }
        assert!(sessions.sessions.lock().is_empty());
    }

    #[test]
    fn viewer_that_closes_all_its_connections_may_return_for_three_seconds() {
        let (sessions, mut lingering, now) = (
            Sessions::default(),
            LingeringSessions::default(),
            Instant::now(),
        );
        for member in [KEY; 2].map(|key| sessions.add_connection(key, Seniority(now))) {
            lingering.close_connection(&sessions, member, now);
        }
        assert!(sessions.find_seniority(KEY).is_some());
        lingering.remove_expired(&sessions, now + LINGER_TIME);
        assert!(sessions.sessions.lock().is_empty());
    }

    #[test]
    fn further_connections_get_the_seniority_of_the_first() {
        let (sessions, now) = (Sessions::default(), Instant::now());
        let first = sessions.add_connection(KEY, Seniority(now));
        let _second = sessions.add_connection(KEY, Seniority(now + LINGER_TIME));
        sessions.remove_connection(first, false);
        assert_eq!(sessions.find_seniority(KEY), Some(Seniority(now)));
    }

    #[test]
    fn shed_viewer_does_not_return_through_its_other_connection() {
        let sessions = Sessions::default();
        let _other = sessions.add_connection(KEY, Seniority(Instant::now()));
        sessions.remove_connection(
            sessions.add_connection(KEY, Seniority(Instant::now())),
            true,
        );
        assert!(sessions.find_seniority(KEY).is_none());
    }

    #[test]
    fn key_depends_only_on_address_token_and_cmcd_session() {
        let sessions = Sessions::default();
        let compute_key = |host: u8, query| {
            let request = Request {
                id: RequestId {
                    connection: 0,
                    stream: 0,
                },
                method: Method::Get,
                path: "/live/final/master.m3u8",
                query,
                authority: "",
                range: None,
                accepts_gzip: false,
                accepts_brotli: false,
                is_gstreamer: false,
                cmcd_headers: "",
            };
            let route = Route::parse(request.path).unwrap();
            sessions
                .compute_key([127, 0, 0, host].into(), &request, &route)
                .hash
        };
        let key = compute_key(1, "token=a&CMCD=bl%3D1%2Csid%3D%22x%22");
        assert_eq!(key, compute_key(1, "CMCD=sid%3D%22x%22%2Cst%3Dl&token=a"));
        assert_ne!(key, compute_key(2, "token=a&CMCD=sid%3D%22x%22"));
        assert_ne!(key, compute_key(1, "token=b&CMCD=sid%3D%22x%22"));
        assert_ne!(key, compute_key(1, "token=a&CMCD=sid%3D%22y%22"));
    }
}
