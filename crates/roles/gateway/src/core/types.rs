//! The core's inputs and outputs.

use bytes::Bytes;
use livetier_sequencer::sources::{AppendRequest, SourceSettings, StreamLimits};
use serde::{Deserialize, Serialize};

use super::disk::DiskRequest;
use crate::failure::Failure;

/// The target duration that timeouts assume while the stream does not exist.
const DEFAULT_TARGET_DURATION_S: u32 = 2;

/// Identifies an encoder's request within its stream.
pub type RequestId = u64;
/// Identifies a request to the origins within its stream.
pub type CallId = u64;

/// A reading of the process's clocks, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    pub monotonic_us: i64,
    /// Excludes the time in which the process was paused or too busy to read its connections. A
    /// wait for input uses this clock, since the input may have arrived in such a time.
    pub running_us: i64,
    /// Only estimates for how long the gateway was down.
    pub wall_us: i64,
}

/// The configuration of one stream. It may change at any time.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The node's name.
    pub gateway: String,
    /// A random number that differs between starts of the process.
    pub process_id: u64,
    /// The operating system's time since its start, when [`Time::monotonic_us`] was 0.
    pub boot_clock: Option<BootClock>,
    pub source: SourceSettings,
    pub reorder_timeout_us: i64,
    pub fairplay_key_uri: Option<String>,
    /// The stream takes no fragment while [`Usage::spool_bytes`] is at least this.
    pub spool_limit_bytes: usize,
}

/// A value on the clock that counts from one start of the operating system, across processes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BootClock {
    pub boot_id: String,
    pub time_us: i64,
}

/// What the driver must do.
#[derive(Debug)]
pub enum Action {
    /// Answer the request. This happens once for each, and can precede the end of its body.
    Reply(RequestId, Result<(), Failure>),
    /// Send the request with the bytes of its parts, and pass back exactly one result.
    CallOrigin(CallId, Box<AppendRequest>, Vec<Bytes>),
    /// Execute the request at any later time, and pass back its reply.
    Disk(DiskRequest),
    /// Show the failure to the operator.
    Report(Failure),
}

/// Why a call to the origins has no result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallError {
    /// The request may have taken effect, and may succeed later.
    Unavailable,
    /// The origins refuse this request, because it is malformed or exceeds one of their limits.
    Invalid(String),
}

/// The resources that a stream holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Received media that is neither on disk nor on the origins.
    pub buffer_bytes: usize,
    /// Accepted media that is not on the origins, whether in memory or on disk.
    pub spool_bytes: usize,
}

/// What one step of the core depends on, apart from its event.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub settings: &'a Settings,
    /// The cluster clock.
    pub now_us: i64,
    /// An origin has set the cluster clock.
    pub is_synchronized: bool,
    pub running_us: i64,
    /// The running time for which the origins have been reachable.
    pub reachable_us: i64,
    pub limits: Option<StreamLimits>,
}

impl Context<'_> {
    pub fn get_target_duration_us(&self) -> i64 {
        let duration_s =
            (self.limits).map_or(DEFAULT_TARGET_DURATION_S, |limits| limits.target_duration_s);
        i64::from(duration_s) * 1_000_000
    }
}
