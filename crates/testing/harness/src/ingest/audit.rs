//! Compares the stream with what the encoders produced.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use livetier_checker::time::{Interval, MILLISECOND, SECOND, convert_to_microseconds};
use livetier_history::{History, ObjectKey};

use super::record::{EncodedFragment, IngestRecord, PartKey};
use crate::scenario::IngestFaultKind::{Delay, KillGateway, PauseGateway};

/// A fragment that was encoded this long before a fault may still have been in transit. One that
/// was encoded this near to another encoder's published fragment is covered by that.
const MARGIN_US: u64 = 500 * MILLISECOND;
/// A backlog must be published within this time, and a third of its fault's duration, after that
/// fault. A gateway also needs this long to derive the stream's definition.
const RECOVERY_US: u64 = 5 * SECOND;

pub struct IngestAudit<'a> {
    pub record: &'a IngestRecord,
    /// Each distinct pair of a segment number and its discontinuity count in the players' playlists.
    pub discontinuities: BTreeSet<(u64, u64)>,
    /// They may delay parts, but excuse no loss.
    pub cluster_faults: Vec<Interval>,
    /// The gate for acknowledgements, which 99% of the undisturbed parts must meet with their publication.
    pub max_publication_delay_us: u64,
    pub promises_only: bool,
}

pub fn list_discontinuities(history: &History) -> BTreeSet<(u64, u64)> {
    let mut pairs = BTreeSet::new();
    for (key, object) in history.tracks.values().flat_map(|track| &track.objects) {
        let msn = match key {
            ObjectKey::Segment(msn) => *msn,
            ObjectKey::Part(position) => position.msn,
            ObjectKey::Init(_) => continue,
        };
        pairs.extend(
            object
                .listings
                .iter()
                .filter_map(|listing| Some((msn, listing.discontinuity?))),
        );
    }
    pairs
}

impl IngestAudit<'_> {
    /// Returns the first counter-example of each check.
    pub fn list_failures(&self) -> Vec<String> {
        let results = [
            self.check_sources(),
            self.check_order(),
            self.check_losses(),
            self.check_delays(),
            self.check_publication_delays(),
            self.check_discontinuities(),
        ];
        let errors = results.into_iter().filter_map(Result::err);
        errors.map(|error| format!("Ingest: {error:#}.")).collect()
    }

    pub fn summarize_record(&self) -> String {
        let parts = Vec::from_iter(&self.record.parts);
        let pairs = parts.windows(2).filter(|pair| pair[1].0.track == 0);
        let pauses_us = pairs.map(|pair| pair[1].1.ack_us.saturating_sub(pair[0].1.ack_us));
        let pauses_ms = pauses_us
            .filter(|&pause_us| pause_us > MARGIN_US)
            .map(|pause_us| pause_us / MILLISECOND);
        format!(
            "{} of {} encoded fragments were published; the first track paused for {:?} ms",
            parts.len(),
            self.record.fragments.len(),
            Vec::from_iter(pauses_ms)
        )
    }

    /// Each part is a fragment of its track, and each segment has one encoder run in all tracks.
    fn check_sources(&self) -> Result<()> {
        let mut runs = BTreeMap::new();
        for (key, part) in &self.record.parts {
            let fragment = self.record.fragments.get(&part.fragment_hash);
            let fragment = fragment
                .filter(|fragment| fragment.track == key.track)
                .with_context(|| format!("no encoder produced {key:?}"))?;
            ensure!(
                *runs.entry(key.msn).or_insert(fragment.run) == fragment.run,
                "segment {} has parts of two encoder runs",
                key.msn
            );
        }
        Ok(())
    }

    /// No fragment is repeated, and each jump is declared by a gap or a discontinuity.
    fn check_order(&self) -> Result<()> {
        let fragments = BTreeSet::from_iter(self.record.fragments.values().copied());
        let counts = BTreeMap::from_iter(self.discontinuities.iter().copied());
        let published = Vec::from_iter(self.list_published());
        for (&(previous_key, previous), &(key, fragment)) in
            published.iter().zip(published.iter().skip(1))
        {
            if key.track != previous_key.track
                || fragments.range(previous..).nth(1) == Some(fragment)
            {
                continue;
            }
            ensure!(
                fragment.run != previous.run || fragment > previous,
                "{key:?} repeats earlier media"
            );
            // The players have not seen the last segments.
            let count = counts.get(&key.msn);
            let is_declared = key.msn > previous_key.msn + 1
                || count.is_none()
                || count != counts.get(&previous_key.msn);
            ensure!(
                key.part == 0 && is_declared,
                "{key:?} follows an undeclared jump"
            );
        }
        Ok(())
    }

    fn check_losses(&self) -> Result<()> {
        let published = BTreeSet::from_iter(self.list_published().map(|(_, fragment)| fragment));
        let encoders = published
            .iter()
            .map(|fragment| ((fragment.track, fragment.encoded_us), fragment.encoder));
        let encoders = BTreeMap::from_iter(encoders);
        let is_covered = |&EncodedFragment {
                              track,
                              encoder,
                              encoded_us,
                              ..
                          }: &EncodedFragment| {
            let mut nearby =
                encoders.range((track, encoded_us - MARGIN_US)..(track, encoded_us + MARGIN_US));
            nearby.any(|(_, &other)| other != encoder)
        };
        let mut lost = Vec::from_iter(self.record.fragments.values());
        lost.retain(|fragment| {
            !(published.contains(fragment) || is_covered(fragment) || self.may_be_lost(fragment))
        });
        lost.sort_by_key(|fragment| fragment.encoded_us);
        ensure!(
            lost.is_empty(),
            "{} fragments were lost, from {:?} on",
            lost.len(),
            lost[0]
        );
        Ok(())
    }

    fn may_be_lost(&self, fragment: &EncodedFragment) -> bool {
        let time_us = fragment.encoded_us;
        time_us + MARGIN_US > self.record.end_us
            || self.record.faults.iter().any(|(fault, interval)| {
                let end_us = interval.start_us + convert_to_microseconds(fault.max_loss_s);
                fault.max_loss_s > 0.0
                    && fault.affects_track(fragment.track)
                    && (interval.start_us - MARGIN_US..end_us).contains(&time_us)
            })
    }

    /// Only a fault that causes a backlog is an excuse, and only for its own tracks.
    fn check_delays(&self) -> Result<()> {
        let limit_us = if self.promises_only {
            3 * SECOND
        } else {
            SECOND
        };
        let start_us = self
            .list_published()
            .map(|(_, fragment)| fragment.encoded_us)
            .min();
        let start = start_us.map(|start_us| Interval::new(start_us, start_us));
        for (key, fragment) in self.list_published() {
            let ack_us = self.record.parts[key].ack_us;
            let faults = self.record.faults.iter().filter(|(fault, _)| {
                fault.affects_track(key.track)
                    && matches!(fault.kind, Delay | KillGateway | PauseGateway)
            });
            let mut excuses = faults
                .map(|(_, interval)| interval)
                .chain(&self.cluster_faults)
                .chain(&start);
            ensure!(
                ack_us <= fragment.encoded_us + limit_us
                    || excuses.any(|excuse| is_within_recovery(excuse, ack_us)),
                "{key:?} was acknowledged {} ms after it was encoded",
                (ack_us - fragment.encoded_us) / MILLISECOND
            );
        }
        Ok(())
    }

    /// An append that continues the published source is published in the same commit.
    fn check_publication_delays(&self) -> Result<()> {
        let parts = self.record.parts.values();
        let start_us = parts.clone().map(|part| part.ack_us).min();
        let start = start_us.map(|start_us| Interval::new(start_us, start_us));
        let faults = self.record.faults.iter().map(|(_, interval)| interval);
        let disturbances = faults.chain(&self.cluster_faults).chain(&start);
        let undisturbed = parts.filter(|part| {
            !(disturbances.clone()).any(|interval| is_within_recovery(interval, part.ack_us))
        });
        let part_count = undisturbed.clone().count();
        let late_count = undisturbed
            .filter(|part| part.publication_delay_us > self.max_publication_delay_us)
            .count();
        ensure!(
            self.promises_only || 100 * late_count <= part_count,
            "{late_count} of {part_count} undisturbed parts were published over {} ms after their upload",
            self.max_publication_delay_us / MILLISECOND
        );
        Ok(())
    }

    fn check_discontinuities(&self) -> Result<()> {
        let counts = BTreeMap::from_iter(self.discontinuities.iter().copied());
        ensure!(
            counts.len() == self.discontinuities.len(),
            "the tracks have their discontinuities at different segments: {:?}",
            self.discontinuities
        );
        let expected: u64 = self
            .record
            .faults
            .iter()
            .map(|(fault, _)| fault.discontinuities)
            .sum();
        let count = counts.values().max().copied().unwrap_or(0);
        ensure!(
            count == expected,
            "the stream has {count} discontinuities, but {expected} are expected"
        );
        Ok(())
    }

    fn list_published(&self) -> impl Iterator<Item = (&PartKey, &EncodedFragment)> {
        let parts = self.record.parts.iter();
        parts.filter_map(|(key, part)| Some((key, self.record.fragments.get(&part.fragment_hash)?)))
    }
}

fn is_within_recovery(fault: &Interval, time_us: u64) -> bool {
    let end_us = fault
        .end_us
        .saturating_add(RECOVERY_US + fault.length_us() / 3);
    (fault.start_us..end_us).contains(&time_us)
}

#[cfg(test)]
mod tests {
    use super::{super::record::AcknowledgedPart, *};

    const KEY: PartKey = PartKey {
        track: 0,
        msn: 5,
        part: 1,
    };
    const HASH: u64 = 11;

    /// Audits ten segments of two 1 s parts, after `edit`. A fragment's hash is its index.
    fn audit_stream(edit: fn(&mut IngestRecord), extra_pair: (u64, u64)) -> String {
        let mut record = IngestRecord {
            end_us: 30 * SECOND,
            ..Default::default()
        };
        for fragment_hash in 0..20 {
            let (msn, part, ack_us) = (
                fragment_hash / 2,
                fragment_hash as u32 % 2,
                (fragment_hash + 1) * SECOND,
            );
            let fragment = EncodedFragment {
                segment: msn,
                index: part,
                encoded_us: ack_us,
                ..Default::default()
            };
            record.fragments.insert(fragment_hash, fragment);
            record.parts.insert(
                PartKey {
                    track: 0,
                    msn,
                    part,
                },
                AcknowledgedPart {
                    fragment_hash,
                    ack_us,
                    publication_delay_us: 0,
                },
            );
        }
        edit(&mut record);
        let audit = IngestAudit {
            record: &record,
            discontinuities: (0..10).map(|msn| (msn, 0)).chain([extra_pair]).collect(),
            cluster_faults: Vec::new(),
            max_publication_delay_us: 150 * MILLISECOND,
            promises_only: false,
        };
        audit.list_failures().concat()
    }

    #[test]
    fn each_defect_of_a_gateway_is_reported() {
        assert_eq!(audit_stream(|_| {}, (0, 0)), "");
        let assert_failure = |expected: &str, edit, extra_pair| {
            let failures = audit_stream(edit, extra_pair);
            assert!(failures.contains(expected), "{expected}: {failures}");
        };
        assert_failure(
            "undisturbed parts were published over 150 ms",
            |record| record.parts.get_mut(&KEY).unwrap().publication_delay_us = SECOND / 2,
            (0, 0),
        );
        assert_failure(
            "no encoder produced",
            |record| _ = record.fragments.remove(&HASH),
            (0, 0),
        );
        assert_failure(
            "two encoder runs",
            |record| record.fragments.get_mut(&HASH).unwrap().run = 1,
            (0, 0),
        );
        assert_failure(
            "repeats",
            |record| record.parts.get_mut(&KEY).unwrap().fragment_hash -= 1,
            (0, 0),
        );
        assert_failure(
            "undeclared jump",
            |record| _ = record.parts.remove(&KEY),
            (0, 0),
        );
        assert_failure(
            "1 fragments were lost",
            |record| _ = record.parts.pop_last(),
            (0, 0),
        );
        assert_failure(
            "2000 ms after",
            |record| record.parts.get_mut(&KEY).unwrap().ack_us += 2 * SECOND,
            (0, 0),
        );
        assert_failure("different segments", |_| {}, (5, 1));
        assert_failure("has 1 discontinuities", |_| {}, (10, 1));
    }
}
