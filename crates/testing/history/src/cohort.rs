//! Playback quality and traffic counters.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Histogram, Merge, Position, TrackId};

/// Defines a struct that merges field by field.
macro_rules! define_counters {
    ($(#[$meta:meta])* $name:ident { $($(#[$field_meta:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
        pub struct $name { $($(#[$field_meta])* pub $field: $type,)* }

        impl Merge for $name {
            fn merge_from(&mut self, other: Self) {
                $(self.$field.merge_from(other.$field);)*
            }
        }
    };
}

/// Viewers that are judged together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CohortKey {
    /// The name of the audience group.
    pub group: String,
    /// Whether the gates apply to the group.
    pub judged: bool,
    /// The edge that failed the viewers. A viewer is recorded under it from the failure until 3 s
    /// after it resumes. If no fault explains the failure, merge the cohort into its group.
    pub failed_edge: Option<String>,
}

define_counters! {
    /// The experience of one cohort.
    Cohort {
        /// Viewers that arrived.
        arrived_viewers: u64,
        /// Viewers that started playing.
        joined_viewers: u64,
        /// Viewers that waited over 2 s and never started playing, without having been refused.
        /// Their waits are in `join_us`.
        unjoined_viewers: u64,
        /// Viewers that got a 503 while joining and never started playing. Not in `join_us`.
        refused_viewers: u64,
        /// Viewers that stalled at least once.
        stalled_viewers: u64,
        /// Viewers whose first stall was in this cohort. Unlike `stalled_viewers`, the sum over cohorts
        /// counts each viewer once. It is 0 in older files.
        first_stalled_viewers: u64,
        /// Viewers that fell back from low latency to whole segments.
        fallback_viewers: u64,
        /// The total length of stalls.
        stall_us: u64,
        /// Rendition changes.
        rendition_switches: u64,
        /// Edge changes by steering or by the workload, without a failure.
        edge_moves: u64,
        /// Media duration loaded times its rendition's BANDWIDTH, in kilobits.
        delivered_kilobits: u64,
        /// Media duration loaded or missed times the BANDWIDTH of the viewer's ceiling, in kilobits.
        ceiling_kilobits: u64,
        /// From a due part's scheduled send to its last verified byte, after the warm-up.
        lag_us: Histogram,
        /// Due parts without a scheduled send time, whose lag counts from their first sighting.
        unscheduled_parts: u64,
        /// From the scheduled arrival to playable audio and video, for viewers never refused.
        join_us: Histogram,
        /// The same, for viewers that joined after at least one 503.
        refused_join_us: Histogram,
        /// From a seek to playable audio and video.
        seek_us: Histogram,
        /// From an error (reset, closed connection, 5xx) to the next media of each track.
        resume_after_error_us: Histogram,
        /// From the last byte before a silence to the next media of each track.
        resume_after_silence_us: Histogram,
        /// From sending a request to its 503.
        refusal_us: Histogram,
        /// From a viewer's scheduled arrival to its first 503, so including the TLS handshake.
        first_refusal_us: Histogram,
        /// Counters by second.
        seconds: BTreeMap<u64, CohortSecond>,
        /// Due parts that arrived over 1 s after their scheduled send. D3 counts from the
        /// acknowledgement, which is later, so only these and the missing parts can break it.
        late_parts: BTreeMap<TrackId, BTreeMap<Position, LatePart>>,
    }
}

define_counters! {
    /// One second of a cohort. Parts count in the second of their scheduled send.
    CohortSecond {
        /// Parts due: on time, late or missing.
        due_parts: u64,
        /// Due parts verified within 1 s.
        on_time_parts: u64,
        /// Due parts that never arrived.
        missing_parts: u64,
        /// The lag of the due parts that arrived, to within 12.5%.
        lag_us: Histogram,
        /// Stalls that began.
        stalls: u64,
        /// Viewers that started playing.
        joins: u64,
    }
}

define_counters! {
    /// One second of one edge, as players saw it.
    EdgeSecond {
        /// Viewers using the edge at the start of the second.
        viewers: u64,
        /// Complete 2xx responses.
        responses: u64,
        /// Their body bytes.
        bytes: u64,
        /// 503 responses.
        refusals: u64,
        /// Other failed requests.
        errors: u64,
        /// Connection attempts.
        connections: u64,
    }
}

/// The late deliveries of one part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatePart {
    /// The scheduled send, whose second holds these deliveries in [`Cohort::seconds`].
    pub scheduled_us: u64,
    /// The number of deliveries by end time, rounded up by at most 3% of the lag.
    pub ends_us: BTreeMap<u64, u64>,
}

impl Merge for LatePart {
    fn merge_from(&mut self, other: Self) {
        self.scheduled_us = self.scheduled_us.min(other.scheduled_us);
        self.ends_us.merge_from(other.ends_us);
    }
}
