//! The output of one encoder process for one track.

use std::collections::VecDeque;

use bytes::Bytes;
use livetier_cmaf::{CmafError, Fragment, InitSection};
use serde::{Deserialize, Serialize};

use super::session::{EncoderClock, ROUNDING_TOLERANCE_US};
use crate::{clock::Time, receipt::Receipt};

/// A smaller jump of the timestamps is absorbed into the next part's duration.
pub(super) const TIMESTAMP_TOLERANCE_US: i64 = 50_000;
/// A repetition of an older fragment is refused as late.
const HISTORY_US: i64 = 120_000_000;
const MAX_HISTORY_FRAGMENTS: usize = 8192;
/// A run's clock follows only drift, so that live media after a backlog does not seem early.
const CLOCK_SLEW_DIVISOR: i64 = 1000;
/// Media that gains this much on real time is a burst, and not jitter.
pub(super) const MIN_BURST_LEAD_US: i64 = 500_000;
const MAX_BURST_LEAD_US: i64 = 3_000_000;

/// Identifies a fragment by its bytes and by the encoder's own timestamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FragmentId {
    pub start_us: i64,
    pub end_us: i64,
    pub hash: u64,
}

pub(super) struct Run {
    /// The time at which the run was first seen. It increases within a track.
    pub id: i64,
    /// The `id` of the encoder's first run. A changed section begins another run without a restart.
    pub first_id: i64,
    pub init: InitSection,
    /// If false, the run's own section never arrived, and `init` only serves to read timestamps.
    pub has_own_init: bool,
    /// The media time of the first fragment.
    pub first_start_us: i64,
    /// The latest fragment. Only in the current run has it been accepted for certain.
    pub latest: FragmentId,
    pub sequence_number: u32,
    /// The segment number in the path of the latest request.
    pub path_number: Option<u64>,
    pub arrival: Time,
    /// The running time at which the latest fragment was accepted or refused.
    pub advanced_at_us: i64,
    /// The arrival of the latest fragment that repeated an accepted one.
    pub repeated_at: Option<Time>,
    /// The expected time until the next fragment.
    pub interval_us: i64,
    pub clock: EncoderClock,
    /// By how much the latest fragments have advanced `clock`. It decays in real time from `arrival` on.
    lead_us: i64,
    /// The running time of the first refusal since the run was last the current one.
    pub refused_since_us: Option<i64>,
    /// No fragment has arrived since the gateway started, so it may have missed a restart.
    pub is_restored: bool,
    /// The run's media is no longer published, so the same bytes cannot repeat it.
    pub is_stream_deleted: bool,
    /// A missed restart was after this time.
    pub listened_until_us: i64,
    /// The media time at which the run began. It is before `first_start_us` if requests were lost.
    pub origin_us: i64,
    /// When the section of the run that replaced it arrived.
    pub replaced_at_us: Option<i64>,
    /// The accepted fragments, oldest first.
    history: VecDeque<(FragmentId, Receipt)>,
    /// The hash of the first fragment of each of the latest refused requests.
    pub refused_hashes: VecDeque<u64>,
}

impl Run {
    pub fn new(id: i64, init: InitSection, start_us: i64, arrival: Time) -> Self {
        Self {
            id,
            first_id: id,
            init,
            has_own_init: true,
            first_start_us: start_us,
            latest: FragmentId {
                start_us,
                end_us: start_us,
                hash: 0,
            },
            sequence_number: 0,
            path_number: None,
            arrival,
            advanced_at_us: arrival.running_us,
            repeated_at: None,
            interval_us: 0,
            clock: EncoderClock::new(start_us, arrival.wall_us),
            lead_us: 0,
            refused_since_us: None,
            is_restored: false,
            is_stream_deleted: false,
            listened_until_us: arrival.wall_us,
            origin_us: start_us,
            replaced_at_us: None,
            history: VecDeque::new(),
            refused_hashes: VecDeque::new(),
        }
    }

    pub fn parse_fragment(&self, bytes: &Bytes) -> Result<Fragment, CmafError> {
        Fragment::parse(bytes.clone(), &self.init)?
            .extend_wrapped_time(&self.init, self.latest.end_us)
    }

    /// Returns the media time between the latest fragment and `fragment`.
    pub fn measure_hole(&self, fragment: &Fragment) -> i64 {
        fragment.start_us - self.latest.end_us
    }

    /// Returns the time from the start of `fragment` on the run's clock to `arrival`. It is negative
    /// only if the encoder is faster than real time.
    pub fn measure_delay(&self, fragment: &Fragment, arrival: Time) -> i64 {
        self.clock.estimate_media_time(arrival.wall_us) - fragment.start_us
    }

    /// Whether `fragment` is later than the latest one, with at most a rounding overlap.
    pub fn is_before(&self, fragment: &Fragment) -> bool {
        fragment.start_us > self.latest.start_us
            && fragment.end_us > self.latest.end_us
            && self.measure_hole(fragment) >= -TIMESTAMP_TOLERANCE_US
    }

    /// Whether no sample fits between the latest fragment and `fragment`.
    pub fn is_continued_by(&self, fragment: &Fragment) -> bool {
        let sample_us = fragment.duration_us() / fragment.sample_count as i64;
        let previous_us = self.latest.end_us - self.latest.start_us;
        self.is_before(fragment)
            && 2 * self.measure_hole(fragment)
                < sample_us.min(previous_us).min(TIMESTAMP_TOLERANCE_US)
    }

    /// Whether the run, if it lasted until `time_us`, produced media at the time of `fragment` that
    /// has not been accepted.
    pub fn lacks_media(&self, fragment: &Fragment, time_us: i64) -> bool {
        let middle_us = fragment.start_us.midpoint(fragment.end_us);
        let first_us = match self.history.front() {
            Some((oldest, _))
                if oldest.start_us != self.first_start_us && self.replaced_at_us.is_none() =>
            {
                oldest.start_us
            }
            _ => self.origin_us,
        };
        (first_us..self.clock.estimate_media_time(time_us)).contains(&middle_us)
            && !self
                .history
                .iter()
                .any(|(id, _)| (id.start_us..id.end_us).contains(&middle_us))
    }

    /// Whether an accepted fragment has media of the same time as `fragment`, beyond rounding.
    pub fn has_overlap(&self, fragment: &Fragment) -> bool {
        self.history.iter().any(|(id, _)| {
            id.end_us.min(fragment.end_us) - id.start_us.max(fragment.start_us)
                > ROUNDING_TOLERANCE_US
        })
    }

    /// Returns the receipt of the accepted fragment whose bytes have `hash`.
    pub fn find_receipt(&self, hash: u64) -> Option<&Receipt> {
        let entry = self.history.iter().rfind(|(id, _)| id.hash == hash);
        entry.map(|(_, receipt)| receipt)
    }

    /// Whether the run is faster than real time at `time`, so that its next fragment can be early.
    pub fn is_in_burst(&self, time: Time) -> bool {
        self.get_lead_us(time) > MIN_BURST_LEAD_US
    }

    fn get_lead_us(&self, time: Time) -> i64 {
        (self.lead_us - time.measure_since(self.arrival).max(0)).max(0)
    }

    pub fn record_arrival(&mut self, id: FragmentId, arrival: Time) {
        if id.start_us != self.first_start_us {
            let gain_us = (id.end_us - self.clock.estimate_media_time(arrival.wall_us)).max(0);
            self.lead_us = (self.get_lead_us(arrival) + gain_us).min(MAX_BURST_LEAD_US);
        }
        (self.latest, self.arrival) = (id, self.arrival.max(arrival));
        self.clock
            .record_arrival(id.end_us, arrival.wall_us, CLOCK_SLEW_DIVISOR);
    }

    pub fn record_accepted(&mut self, id: FragmentId, receipt: Receipt) {
        self.history.push_back((id, receipt));
        // One removal at a time keeps a jump of the timestamps from clearing the history.
        if self.history.len() > MAX_HISTORY_FRAGMENTS
            || id.end_us - self.history[0].0.end_us > HISTORY_US
        {
            self.history.pop_front();
        }
    }
}
