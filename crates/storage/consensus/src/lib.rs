//! A replicated log for exactly three replicas, any one of which may lose its disk.
//!
//! The protocol is Raft with pre-vote, changed in these ways (see `journal/consensus.md`):
//!
//! - Each term belongs to one replica, so votes never split and an election needs no timeout.
//! - After a start, a replica takes no part until both peers have reported their logs, unless a
//!   [`DiskPosition`] proves its disk current. So an empty, old or corrupt disk needs no membership
//!   change.
//! - A recovery that may have lost entries begins a [`Branch`]. Replicas whose branches have diverged
//!   ignore each other, and one that a forced recovery left out is fenced.
//! - Each message names its sender's cluster and process, and those of others are dropped.
//! - A distant follower commits the entries that it and the leader have synced, and leadership moves
//!   to the replica that serves uploads best.
//! - Messages take a detour through the third replica while a link is down.
//!
//! [`Replica`] is the protocol, and performs no I/O. [`Disk`] keeps its files.

mod disk;
mod format;
mod generation;
mod history;
mod links;
mod log;
mod message;
mod page_files;
mod persistence;
mod position;
mod replica;

pub use disk::{Disk, StoredFile};
pub use format::Snapshot;
pub use generation::RecoveryCause;
pub use history::Branch;
pub use log::{Entry, LogId};
pub use message::{Envelope, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, ReplicaId};
pub use persistence::LogWrite;
pub use position::DiskPosition;
pub use replica::{HEARTBEAT_INTERVAL, PeerConflict, Phase, Replica, ReplicaStatus};
