//! Reads history files of version 2: a gzip-compressed postcard encoding.
//!
//! The types here are those whose layout has changed since. A fixture in the command-line tests
//! guards the others.

use std::collections::BTreeMap;
use std::io::{self, Read};

use flate2::read::GzDecoder;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer};

use crate::{
    Cohort, CohortKey, CohortSecond, EdgeFreshness, EdgeSecond, FailureKey, Failures, Histogram,
    History, LatePart, ObjectEvidence, ObjectKey, Position, RequestRecord, TrackEvidence, TrackId,
    Violations, Worker,
};

#[derive(Deserialize)]
struct StoredHistory {
    workers: Vec<Worker>,
    cohorts: BTreeMap<CohortKey, StoredCohort>,
    edges: BTreeMap<String, BTreeMap<u64, EdgeSecond>>,
    tracks: BTreeMap<TrackId, StoredTrack>,
    failures: BTreeMap<FailureKey, Failures>,
    violations: Violations,
    samples: BTreeMap<u64, Vec<RequestRecord>>,
}

#[derive(Deserialize)]
struct StoredCohort {
    counters: [u64; 11],
    lag_us: Histogram,
    unscheduled_parts: u64,
    histograms: [Histogram; 6],
    seconds: BTreeMap<u64, CohortSecond>,
    late_parts: BTreeMap<TrackId, BTreeMap<Position, StoredLatePart>>,
}

type StoredLatePart = (u64, DeltaMap<u64, u64>);

#[derive(Deserialize)]
struct StoredTrack {
    objects: DeltaMap<ObjectKey, ObjectEvidence>,
    first_reported_us: DeltaMap<Position, u64>,
    freshness: BTreeMap<String, [DeltaMap<Position, crate::IntervalSet>; 2]>,
}

/// A map in which each entry is stored as the bytewise difference from the previous one.
struct DeltaMap<K, V>(BTreeMap<K, V>);

/// Decodes the bytes after the version line.
pub fn decode_history(compressed: &[u8]) -> io::Result<History> {
    let mut encoded = Vec::new();
    GzDecoder::new(compressed).read_to_end(&mut encoded)?;
    let stored: StoredHistory = postcard::from_bytes(&encoded).map_err(io::Error::other)?;
    Ok(History {
        workers: stored.workers,
        cohorts: convert_values(stored.cohorts, convert_cohort),
        edges: stored.edges,
        tracks: convert_values(stored.tracks, convert_track),
        failures: stored.failures,
        violations: stored.violations,
        samples: stored.samples,
        ..History::default()
    })
}

fn convert_cohort(stored: StoredCohort) -> Cohort {
    let [
        arrived_viewers,
        joined_viewers,
        unjoined_viewers,
        refused_viewers,
        stalled_viewers,
        fallback_viewers,
        stall_us,
        rendition_switches,
        edge_moves,
        delivered_kilobits,
        ceiling_kilobits,
    ] = stored.counters;
    let [
        join_us,
        refused_join_us,
        seek_us,
        resume_after_error_us,
        resume_after_silence_us,
        refusal_us,
    ] = stored.histograms;
    let convert_part = |(scheduled_us, DeltaMap(ends_us))| LatePart {
        scheduled_us,
        ends_us,
    };
    Cohort {
        arrived_viewers,
        joined_viewers,
        unjoined_viewers,
        refused_viewers,
        stalled_viewers,
        fallback_viewers,
        stall_us,
        rendition_switches,
        edge_moves,
        delivered_kilobits,
        ceiling_kilobits,
        lag_us: stored.lag_us,
        unscheduled_parts: stored.unscheduled_parts,
        join_us,
        refused_join_us,
        seek_us,
        resume_after_error_us,
        resume_after_silence_us,
        refusal_us,
        seconds: stored.seconds,
        late_parts: convert_values(stored.late_parts, |parts| {
            convert_values(parts, convert_part)
        }),
        ..Cohort::default()
    }
}

fn convert_track(stored: StoredTrack) -> TrackEvidence {
    TrackEvidence {
        objects: stored.objects.0,
        fresh_state_count: 0,
        first_ended_us: BTreeMap::new(),
        first_reported_us: stored.first_reported_us.0,
        freshness: convert_values(stored.freshness, |[DeltaMap(sent), DeltaMap(waiting)]| {
            EdgeFreshness {
                sent,
                waiting,
                ..EdgeFreshness::default()
            }
        }),
    }
}

fn convert_values<K: Ord, V, W>(map: BTreeMap<K, V>, convert: impl Fn(V) -> W) -> BTreeMap<K, W> {
    let entries = map.into_iter();
    entries.map(|(key, value)| (key, convert(value))).collect()
}

impl<'de, K: DeserializeOwned + Ord, V: DeserializeOwned> Deserialize<'de> for DeltaMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut map, mut previous) = (BTreeMap::new(), Vec::new());
        for mut bytes in Vec::<Vec<u8>>::deserialize(deserializer)? {
            for (byte, previous) in bytes.iter_mut().zip(previous) {
                *byte = byte.wrapping_add(previous);
            }
            let (key, value) = postcard::from_bytes(&bytes).map_err(D::Error::custom)?;
            map.insert(key, value);
            previous = bytes;
        }
        Ok(Self(map))
    }
}
