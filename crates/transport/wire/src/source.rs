//! What a server needs from the origin or shield behind it.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use livetier_timeline::{Part, PartKey, PartLookup, Timeline};

use crate::{
    AppliedPrefix, Backlog, ClusterId, Commit, FetchError, FetchRequest, HistoryRequest, PartBody,
    ProbeError, Receipts, RewindPause,
};

/// An origin or a shield, as the next tier sees it. The server drops a returned future when the
/// requester cancels.
pub trait Source: Send + Sync + 'static {
    /// Decides which callers the server admits.
    const TIER: Tier;

    /// Whether the source obeys [`Caller::rewind_pause`] itself. Otherwise the server pauses the whole
    /// connection, which also delays its refusals.
    const PAUSES_REWINDS: bool = false;

    /// The recent records. Append each record after it is visible through `read_timeline`.
    fn backlog(&self) -> &Backlog;

    /// Calls `read` with the committed timeline. Returns `None` while there is no such timeline.
    fn read_timeline<T>(&self, read: impl FnOnce(ClusterId, &Timeline) -> T) -> Option<T>;

    /// Returns a cursor that covers every record committed before this call. Origins implement it
    /// with a linearizable read, and ignore both parameters.
    fn probe_commit(&self, caller: &Caller, urgent: bool) -> impl Future<Output = Commit> + Send;

    /// Reports that a caller had `applied` records that a later probe did not find in `cluster`. An
    /// error replaces that probe's answer.
    fn report_lost_records(
        &self,
        _cluster: ClusterId,
        _applied: AppliedPrefix,
    ) -> Result<(), ProbeError> {
        Ok(())
    }

    /// Returns the answer to a probe that has shown no loss, whose caller had `applied` records.
    fn review_answer(&self, commit: Commit, _applied: Option<AppliedPrefix>) -> Commit {
        commit
    }

    /// Supplies parts, after waiting for as long as the first is not committed: see [`wait_for_record`].
    fn fetch_part(
        &self,
        caller: &Caller,
        request: FetchRequest,
    ) -> impl Future<Output = Result<PartBody, FetchError>> + Send;

    /// Waits, for a limited time, until the timeline has the segments of `_request`.
    fn load_history(&self, _request: HistoryRequest) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// The runtime to which a connection moves at its first rewind fetch, with all later requests.
    fn get_rewind_runtime(&self) -> Option<&tokio::runtime::Handle> {
        None
    }
}

/// The tier of a [`Source`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Admits shields only.
    Origin,
    /// Admits shields and edges.
    Shield,
}

/// The node at the other end of a connection, according to its certificate.
#[derive(Clone, Debug)]
pub struct Caller {
    pub name: Arc<str>,
    pub role: CallerRole,
    /// Unique within this process.
    pub connection_id: u64,
    /// The server shares it among the connections of one caller.
    pub rewind_pause: RewindPause,
    pub receipts: Receipts,
    /// Whether responses report packet loss, which invites the caller to use [`crate::QuicTransport`].
    pub reports_loss: Arc<AtomicBool>,
}

impl Caller {
    /// Describes the caller of a new connection.
    pub fn new(name: &str, role: CallerRole) -> Self {
        static CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);
        Self {
            name: name.into(),
            role,
            connection_id: CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed),
            rewind_pause: RewindPause::default(),
            receipts: Receipts::default(),
            reports_loss: Arc::default(),
        }
    }
}

/// The roles that send requests in this protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallerRole {
    Shield,
    Edge,
}

/// Waits, without a timeout, until `source` has the record of `key`. An unknown stream is waited
/// for too, because `source` may be behind the requester.
pub async fn wait_for_record(source: &impl Source, key: PartKey) -> Result<Part, FetchError> {
    loop {
        let changed = pin!(source.backlog().watch_track(key));
        let result = source.read_timeline(|_, timeline| match timeline.find_part(key)? {
            PartLookup::Found { part, .. } => Some(Ok(*part)),
            PartLookup::Expired => Some(Err(FetchError::Gone)),
            PartLookup::NotLoaded => Some(Err(FetchError::UNAVAILABLE)),
            PartLookup::Future => None,
        });
        match result.flatten() {
            Some(result) => return result,
            None => changed.await,
        }
    }
}
