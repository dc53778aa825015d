//! What the taps have seen, and the faults so far.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use livetier_checker::time::Interval;
use livetier_timeline::{Checksum, InitId};

use crate::scenario::IngestFault;

/// All times are in microseconds since the Unix epoch.
#[derive(Default)]
pub struct IngestRecord {
    /// Everything that the encoders produced, by the hash of its bytes.
    pub fragments: HashMap<u64, EncodedFragment>,
    /// Everything that the gateways sent, whether or not it was published.
    pub appended: HashMap<Checksum, AppendedPart>,
    pub sections: HashMap<InitId, Bytes>,
    /// The published parts.
    pub parts: BTreeMap<PartKey, AcknowledgedPart>,
    /// The interval of a fault in force ends at `u64::MAX`.
    pub faults: Vec<(IngestFault, Interval)>,
    /// When the encoders were stopped.
    pub end_us: u64,
}

/// The order is that of production within each track of each encoder run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EncodedFragment {
    pub track: usize,
    pub encoder: usize,
    pub run: usize,
    /// The number in the segment's file name, and the fragment's index in that file.
    pub segment: u64,
    pub index: u32,
    pub encoded_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartKey {
    pub track: usize,
    pub msn: u64,
    pub part: u32,
}

#[derive(Clone, Copy)]
pub struct AppendedPart {
    pub hash: u64,
    /// Leaves out an initialization section that the gateway has prepended.
    pub fragment_hash: u64,
    pub length: u32,
    pub decode_time_us: Option<i64>,
    pub section: InitId,
    pub sent_us: u64,
    pub reply_us: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct AcknowledgedPart {
    pub fragment_hash: u64,
    /// When an origin had committed the part to the stream.
    pub ack_us: u64,
    /// The time from its first upload until then.
    pub publication_delay_us: u64,
}
