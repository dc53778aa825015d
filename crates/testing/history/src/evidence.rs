//! Evidence for the predicates that need the publisher's record or the fault schedule.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Fingerprint, IntervalSet, Merge, ObjectKey, Position, RequestClass, RequestRecord, TrackId,
};

/// Everything that players were told and sent about one track.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrackEvidence {
    /// Every object that a playlist named.
    pub objects: BTreeMap<ObjectKey, ObjectEvidence>,
    /// For each position in a rendition report about this track, when it was first received.
    pub first_reported_us: BTreeMap<Position, u64>,
    /// By the first position that it does not name, when a playlist with EXT-X-ENDLIST was first received.
    pub first_ended_us: BTreeMap<Position, u64>,
    /// The entries left out of `freshness`, because the encoder's schedule proves them fresh.
    pub fresh_state_count: u64,
    /// Playlist freshness by edge name.
    pub freshness: BTreeMap<String, EdgeFreshness>,
}

/// The distinct listings and bodies of one object. Two listings break P2b; two bodies break P1c.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObjectEvidence {
    /// How playlists described the object.
    pub listings: Vec<Listing>,
    /// The bodies of its complete 2xx responses.
    pub deliveries: Vec<Delivery>,
}

/// A playlist's entry for an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The URI's absolute path, without the query.
    pub path: String,
    /// The duration; 0 for an initialization section.
    pub duration_us: u64,
    /// A segment's stated date. Players compare derived dates online.
    pub date_us: Option<i64>,
    /// The discontinuity sequence number, unless only delta playlists hid it.
    pub discontinuity: Option<u64>,
    /// Whether the entry is a declared gap.
    pub gap: bool,
    /// When a playlist with this entry was first received.
    pub first_named_us: u64,
    /// The edge that sent that playlist.
    pub edge: String,
}

/// The complete responses for one object that had the same body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The body.
    pub body: Fingerprint,
    /// The number of responses.
    pub count: u64,
    /// When the first of them ended.
    pub first_end_us: u64,
    /// The edge that sent the first.
    pub edge: String,
}

/// The evidence for P3b about one track at one edge. Viewers that limit their own reading are
/// left out, and a delay that the fleet simulates is already subtracted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EdgeFreshness {
    /// By `last(q)`, the send times of the requests that got such a 200 playlist. Each interval
    /// starts and ends at a real send time, and joins those at most 100 ms apart.
    pub sent: BTreeMap<Position, IntervalSet>,
    /// By the newest part that this edge had told a viewer of, the times at which such a viewer
    /// had its next reload open.
    pub waiting: BTreeMap<Position, IntervalSet>,
    /// The same for the viewers who have got a 503 since that playlist.
    pub refused: BTreeMap<Position, IntervalSet>,
    /// The times in which viewers kept retrying, and every reload at this edge failed.
    pub failing: IntervalSet,
}

/// A class of failed or slow requests.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailureKey {
    /// The edge's name.
    pub edge: String,
    /// The second in which the requests ended.
    pub second: u64,
    /// The track, for media and media playlists. [`crate::History::compact_evidence`] merges tracks.
    pub track: Option<TrackId>,
    /// Why the requests were sent.
    pub class: RequestClass,
    /// What went wrong.
    pub kind: FailureKind,
}

/// What went wrong with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FailureKind {
    /// 503 with a valid Retry-After.
    Refused,
    /// Another status outside 2xx that only the publisher's record can judge: 404 for a hint or a
    /// multivariant playlist, 400 for a blocking reload, 404 or 410 for media that may have expired.
    Status(u16),
    /// A status that nothing can excuse. It is already in [`crate::History::violations`].
    ForbiddenStatus(u16),
    /// The server reset the stream before any response header.
    ResetBeforeHeaders,
    /// The server reset the stream after the response headers.
    ResetAfterHeaders,
    /// The connection could not be opened, or ended.
    Connection,
    /// The player gave up after a silence.
    Timeout,
    /// Named media whose first byte took over 1 s.
    SlowStart,
    /// A request that was held for over three target durations plus 0.5 s.
    HeldTooLong,
    /// Media whose body began, made no progress for over 1.5 s, and was never completed.
    StalledBody,
}

/// The requests of one [`FailureKey`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failures {
    /// The number of requests.
    pub count: u64,
    /// The earliest end. An excuse that begins after it does not cover every request.
    pub first_end_us: u64,
    /// The latest send time. An excuse that ends before it does not cover every request.
    pub last_sent_us: u64,
    /// The lowest position that any of them asked for.
    pub lowest_position: Option<Position>,
    /// The request for that position that ended first.
    pub example: RequestRecord,
}

impl Listing {
    /// Playlists round dates to milliseconds, so derived dates may differ by this much.
    pub const DATE_TOLERANCE_US: u64 = 2_000;

    /// Whether two playlists may list the same object in these two ways.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let dates = self.date_us.zip(other.date_us);
        let discontinuities = self.discontinuity.zip(other.discontinuity);
        (&self.path, self.duration_us, self.gap) == (&other.path, other.duration_us, other.gap)
            && dates.is_none_or(|(left, right)| left.abs_diff(right) <= Self::DATE_TOLERANCE_US)
            && discontinuities.is_none_or(|(left, right)| left == right)
    }
}

impl Merge for TrackEvidence {
    fn merge_from(&mut self, other: Self) {
        self.objects.merge_from(other.objects);
        self.fresh_state_count += other.fresh_state_count;
        self.freshness.merge_from(other.freshness);
        for (times, other_times) in [
            (&mut self.first_reported_us, other.first_reported_us),
            (&mut self.first_ended_us, other.first_ended_us),
        ] {
            for (position, time_us) in other_times {
                let earliest_us = times.entry(position).or_insert(time_us);
                *earliest_us = time_us.min(*earliest_us);
            }
        }
    }
}

impl Merge for ObjectEvidence {
    fn merge_from(&mut self, other: Self) {
        for listing in other.listings {
            let Some(known) = self
                .listings
                .iter_mut()
                .find(|known| known.agrees_with(&listing))
            else {
                self.listings.push(listing);
                continue;
            };
            known.date_us = known.date_us.or(listing.date_us);
            known.discontinuity = known.discontinuity.or(listing.discontinuity);
            if listing.first_named_us < known.first_named_us {
                (known.first_named_us, known.edge) = (listing.first_named_us, listing.edge);
            }
        }
        for delivery in other.deliveries {
            let Some(known) = self
                .deliveries
                .iter_mut()
                .find(|known| known.body == delivery.body)
            else {
                self.deliveries.push(delivery);
                continue;
            };
            known.count += delivery.count;
            if delivery.first_end_us < known.first_end_us {
                (known.first_end_us, known.edge) = (delivery.first_end_us, delivery.edge);
            }
        }
    }
}

impl Merge for EdgeFreshness {
    fn merge_from(&mut self, other: Self) {
        self.sent.merge_from(other.sent);
        self.waiting.merge_from(other.waiting);
        self.refused.merge_from(other.refused);
        self.failing.merge_from(other.failing);
    }
}

impl Merge for Failures {
    fn merge_from(&mut self, other: Self) {
        self.count += other.count;
        self.first_end_us = self.first_end_us.min(other.first_end_us);
        self.last_sent_us = self.last_sent_us.max(other.last_sent_us);
        if (other.lowest_position, other.example.end_us)
            < (self.lowest_position, self.example.end_us)
        {
            (self.lowest_position, self.example) = (other.lowest_position, other.example);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn appending_and_concatenating_equal_one_pass(left: Vec<u8>, right: Vec<u8>) {
            let expected = Fingerprint::from_bytes(&[&left[..], &right[..]].concat());
            let mut appended = Fingerprint::default();
            appended.append_bytes(&left);
            prop_assert_eq!(appended.concatenate(Fingerprint::from_bytes(&right)), expected);
            appended.append_bytes(&right);
            prop_assert_eq!(appended, expected);
        }
    }
}
