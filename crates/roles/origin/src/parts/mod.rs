//! The bytes of parts: on this origin, on a quorum, and their repair and expiry.

mod batching;
mod commit;
mod local;
mod maintenance;
mod quorum;
mod references;
mod repair;

pub(crate) use batching::WriteBatcher;
pub(crate) use commit::{CommitError, DelegatedProposal};
pub(crate) use local::{LocalParts, StagedParts, WriteBudget, WritePermit, is_disk_full};
pub(crate) use maintenance::{collect_garbage, scrub_parts};
pub(crate) use references::PartReference;
pub(crate) use repair::{RepairQueue, repair_parts};
