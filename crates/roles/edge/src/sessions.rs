//! Recognizes the further connections of an admitted viewer.
//!
//! An HTTP/1.1 player opens another connection whenever its others are busy or it has cancelled a
//! request. That connection gets the viewer's seniority, and a full edge must not refuse it.

use std::{
    collections::{BTreeMap, VecDeque},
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

/// The viewers that are or were admitted on an HTTP/1.1 connection of any thread.
#[derive(Default)]
pub struct Sessions {
    hasher: RandomState,
    sessions: Mutex<BTreeMap<SessionKey, Weak<Session>>>,
}

/// The client's address, and a hash of its token and CMCD session if it sends them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionKey {
    client: IpAddr,
    hash: u64,
    /// The key includes a CMCD session, so it belongs to one player.
    pub has_session_id: bool,
}

struct Session {
    key: SessionKey,
    /// `None` while the viewer is shed.
    seniority: Mutex<Option<Seniority>>,
}

/// One connection's share of a session.
pub struct Membership {
    session: Arc<Session>,
    /// That of the connection's last admission, until its end is recorded.
    seniority: Option<Seniority>,
}

impl Membership {
    /// `seniority` applies to the session unless that has one.
    pub fn record_admission(&mut self, seniority: Seniority) {
        self.seniority = Some(*self.session.seniority.lock().get_or_insert(seniority));
    }

    /// Records that the connection is not admitted. If it was, the viewer has been shed, and must not
    /// return through another connection. Returns the seniority that the viewer still has.
    pub fn record_no_admission(&mut self) -> Option<Seniority> {
        let (mut seniority, lost_seniority) =
            (self.session.seniority.lock(), self.seniority.take());
        seniority.take_if(|seniority| Some(*seniority) == lost_seniority);
        *seniority
    }
}

/// The sessions whose last connection has just closed on one thread, oldest first.
#[derive(Default)]
pub struct LingeringSessions(VecDeque<(Membership, Instant)>);

impl LingeringSessions {
    pub fn close_connection(&mut self, sessions: &Sessions, member: Membership, now: Instant) {
        // Under the lock, so that two threads cannot each take the other's connection for the last.
        let guard = sessions.sessions.lock();
        self.0.extend(
            Some((member, now)).filter(|(member, _)| Arc::strong_count(&member.session) == 1),
        );
        drop(guard);
        self.remove_expired(sessions, now);
    }

    pub fn remove_expired(&mut self, sessions: &Sessions, now: Instant) {
        let expired_count = self
            .0
            .partition_point(|(_, closed_at)| now >= *closed_at + LINGER_TIME);
        let excess_count = self.0.len().saturating_sub(MAX_LINGERING_SESSIONS);
        for (member, _) in self.0.drain(..expired_count.max(excess_count)) {
            sessions.remove_connection(member);
        }
    }
}

impl Sessions {
    pub fn compute_key(&self, client: IpAddr, request: &Request, route: &Route) -> SessionKey {
        let cmcd = decode_cmcd(request);
        let session_id = cmcd.split(',').find(|field| field.starts_with("sid="));
        let token = route.find_token(request.query);
        SessionKey {
            client,
            hash: self.hasher.hash_one((client, token, session_id)),
            has_session_id: session_id.is_some(),
        }
    }

    /// Whether a viewer with the address `client` has a session.
    pub fn has_client(&self, client: IpAddr) -> bool {
        let first_key = SessionKey {
            client,
            hash: 0,
            has_session_id: false,
        };
        let sessions = self.sessions.lock();
        (sessions.range(first_key..).next()).is_some_and(|(key, _)| key.client == client)
    }

    /// Adds a connection with `key` to its viewer's session, if there is one.
    pub fn find_session(&self, key: SessionKey) -> Option<Membership> {
        let sessions = self.sessions.lock();
        let session =
            (sessions.get(&key)).filter(|session| session.strong_count() < MAX_CONNECTIONS)?;
        Some(Membership {
            session: session.upgrade()?,
            seniority: None,
        })
    }

    /// Adds a connection to the session with `key`, which it starts if there is none.
    pub fn add_connection(&self, key: SessionKey) -> Membership {
        let mut sessions = self.sessions.lock();
        let entry = sessions.entry(key).or_default();
        let session = entry.upgrade().unwrap_or_else(|| {
            Arc::new(Session {
                key,
                seniority: Mutex::default(),
            })
        });
        *entry = Arc::downgrade(&session);
        Membership {
            session,
            seniority: None,
        }
    }

    /// The session ends with its last connection.
    pub fn remove_connection(&self, Membership { session, .. }: Membership) {
        let mut sessions = self.sessions.lock();
        let key = session.key;
        drop(session);
        if (sessions.get(&key)).is_some_and(|session| session.strong_count() == 0) {
            sessions.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use livetier_http::{Method, RequestId};

    use super::*;

    const KEY: SessionKey = SessionKey {
        client: IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 7)),
        hash: 1,
        has_session_id: false,
    };

    #[test]
    fn session_expects_up_to_six_connections_until_its_last_one_closes() {
        let sessions = Sessions::default();
        let mut members = Vec::new();
        for count in 0..8 {
            assert_eq!(
                sessions.find_session(KEY).is_some(),
                (1..6).contains(&count)
            );
            members.push(sessions.add_connection(KEY));
        }
        while let Some(member) = members.pop() {
            sessions.remove_connection(member);
            assert_eq!(
                sessions.find_session(KEY).is_some(),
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
        for member in [KEY; 2].map(|key| sessions.add_connection(key)) {
            lingering.close_connection(&sessions, member, now);
        }
        assert!(sessions.find_session(KEY).is_some());
        lingering.remove_expired(&sessions, now + LINGER_TIME);
        assert!(sessions.sessions.lock().is_empty());
    }

    #[test]
    fn only_the_address_of_a_session_is_expected() {
        let sessions = Sessions::default();
        let member = sessions.add_connection(KEY);
        let expectations = [6, 7, 8].map(|host| sessions.has_client([192, 0, 2, host].into()));
        assert_eq!(expectations, [false, true, false]);
        sessions.remove_connection(member);
        assert!(!sessions.has_client(KEY.client));
    }

    #[test]
    fn further_connections_get_the_seniority_of_the_first() {
        let (sessions, now) = (Sessions::default(), Instant::now());
        let [mut first, mut second] = [KEY; 2].map(|key| sessions.add_connection(key));
        first.record_admission(Seniority(now));
        second.record_admission(Seniority(now + LINGER_TIME));
        sessions.remove_connection(first);
        let mut third = sessions.find_session(KEY).unwrap();
        assert_eq!(third.record_no_admission(), Some(Seniority(now)));
    }

    #[test]
    fn shed_viewer_has_no_seniority_until_any_of_its_connections_is_admitted_again() {
        let (sessions, now) = (Sessions::default(), Instant::now());
        let mut members = [KEY; 2].map(|key| sessions.add_connection(key));
        (members.iter_mut()).for_each(|member| member.record_admission(Seniority(now)));
        assert_eq!(members[0].record_no_admission(), None);
        assert_eq!(
            sessions.find_session(KEY).unwrap().record_no_admission(),
            None
        );
        let new_seniority = Seniority(now + LINGER_TIME);
        members[0].record_admission(new_seniority);
        assert_eq!(members[1].record_no_admission(), Some(new_seniority));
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
                user_agent: Default::default(),
                cmcd_headers: "",
                extra_headers: Default::default(),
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
