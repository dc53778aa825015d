//! All decisions of a gateway about one stream. No I/O: events and times go into a [`Stream`], and
//! [`Action`]s come out.
//!
//! A `request` finds the run and the track of its fragments in `runs`. `sources` refuses conflicts,
//! and keeps the fragments in the `spool` until the origins hold their samples. For each track, the
//! `upload` has the `cutter` form parts from the recording's end on, which the `forwarder` sends.

mod binding;
mod clock;
mod cutter;
mod description;
mod disk;
mod forwarder;
mod generations;
mod monitor;
mod named_runs;
mod old_spool;
mod position;
mod request;
mod runs;
pub(crate) mod signals;
mod sources;
mod spool;
mod spool_file;
mod state_file;
mod stream;
mod track;
mod types;
mod upload;

pub use self::{
    disk::{Disk, DiskOperation, DiskReply, DiskRequest},
    stream::{Counts, Stream, StreamStatus},
    types::{Action, BootClock, CallError, CallId, RequestId, Settings, Time, Usage},
};
pub use crate::failure::{Failure, FailureReason};
