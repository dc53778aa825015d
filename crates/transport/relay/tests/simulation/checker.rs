//! The publisher's record, and the rules that every run must keep.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use livetier_relay::{Event, Priority, engine::Action};
use livetier_timeline::{PartKey, Record};

use crate::{
    network::{Connection, Network},
    schedule::{
        Audience, EDGES, END_MS, Fault, FaultKind, ORIGINS, PART_INTERVAL_MS, SHIELDS, Schedule,
    },
};

/// A player needs a part this long after its commit, not counting the propagation delay.
const MAX_PART_DELAY_MS: u64 = 670;
/// An edge answers a blocking reload only from a confirmation that is younger than this.
const MAX_CONFIRMATION_AGE_MS: u64 = 700;
/// The time that a node has after its start or after a fault that left it without a path.
const RECOVERY_MS: u64 = 1000;
const WARM_UP_MS: u64 = 1500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    BytesAreIdentical,
    TimelineIsAPrefix,
    ConfirmationCoversCommits,
    ConfirmationIsRecent,
    HeldEndIsCommitted,
    LoadedStreamIsCurrent,
    StreamIsLoaded,
    PartIsOnTime,
    RewindSucceeds,
    OneFetch,
    NoStepBack,
    ServedPlaylistIsFresh,
    WaitingViewerIsFresh,
    RequestIsAnswered,
    RequestSucceeds,
    RefusalIs503,
    EdgeAdmitsItsCapacity,
    ShieldAdmitsByPriority,
    ShieldQueuesOnlyWhenFull,
}

#[derive(Debug, Default, PartialEq)]
pub struct Outcome {
    pub violations: Vec<(Rule, String)>,
    /// The longest time from a commit until an edge with a path held the part, less propagation.
    pub max_delay_ms: u64,
    /// The live bytes that edges received, relative to one copy each.
    pub live_byte_ratio: f64,
    pub edge_live_fetch_count: u64,
    pub message_count: u64,
}

#[derive(Default)]
pub struct Checker {
    /// Every record with its commit time.
    pub records: Vec<(u64, Record)>,
    /// The commit time and the bytes of every part.
    pub parts: BTreeMap<PartKey, (u64, Bytes)>,
    /// The bytes of the parts of further streams.
    pub channel_parts: BTreeMap<PartKey, Bytes>,
    pub edge_live_bytes: usize,
    held_times_ms: BTreeMap<(usize, PartKey), u64>,
    sequences: [u64; EDGES.end],
    confirmed_times_ms: [u64; EDGES.end],
    /// By client, redundant peer and part.
    transfer_counts: BTreeMap<(usize, Option<usize>, PartKey), i32>,
    outcome: Outcome,
}

impl Checker {
    pub fn check_rule(&mut self, rule: Rule, is_kept: bool, describe: impl FnOnce() -> String) {
        if !is_kept {
            self.outcome.violations.push((rule, describe()));
        }
    }

    /// Returns the bytes of a committed part of any stream.
    pub fn find_bytes(&self, key: PartKey) -> Option<&Bytes> {
        (self.parts.get(&key).map(|part| &part.1)).or(self.channel_parts.get(&key))
    }

    pub fn begin_lifetime(&mut self, node: usize) {
        self.sequences[node] = 0;
        self.transfer_counts
            .retain(|(client, ..), _| *client != node);
    }

    /// Counts origin transfers that no fault can have stalled, and without faults or a surge every
    /// transfer. A distant shield may also get one from each peer.
    pub fn check_transfer(
        &mut self,
        Connection { client, server, .. }: Connection,
        key: PartKey,
        network: &Network,
    ) {
        let (schedule, now_ms) = (&network.schedule, network.now_ms);
        let is_disturbed = [client, server]
            .iter()
            .any(|&node| schedule.is_disturbed(node, now_ms..now_ms + 120));
        let is_redundant = SHIELDS.contains(&client)
            && SHIELDS.contains(&server)
            && network.get_delay_ms(ORIGINS.start, client) >= 40;
        if (schedule.faults.is_empty() && schedule.audience != Audience::Surge)
            || (ORIGINS.contains(&server) && !is_disturbed)
        {
            let count = self
                .transfer_counts
                .entry((client, is_redundant.then_some(server), key))
                .or_default();
            *count += 1;
            let is_first = *count <= 1;
            self.check_rule(Rule::OneFetch, is_first, || {
                format!("{client} fetches {key} again from {server} at {now_ms}")
            });
        }
    }

    pub fn record_action(&mut self, node: usize, action: &Action, now_ms: u64) {
        let is_live_fetch = matches!(action, Action::StartFetch(_, _, request) if request.priority == Priority::Live);
        // Jitter decides whether the prefetches after the last publication start before the end.
        let is_counted = (WARM_UP_MS..END_MS - PART_INTERVAL_MS / 2).contains(&now_ms);
        self.outcome.edge_live_fetch_count +=
            u64::from(is_live_fetch && EDGES.contains(&node) && is_counted);
    }

    /// Like a cut transfer, a corrupted one permits one more fetch.
    pub fn record_corrupted_transfer(&mut self, client: usize, key: PartKey) {
        *self.transfer_counts.entry((client, None, key)).or_default() -= 1;
    }

    pub fn check_event(&mut self, node: usize, event: &Event, network: &Network) {
        let now_ms = network.now_ms;
        let describe = || format!("node {node} at {now_ms}: {event:?}");
        match event {
            Event::TimelineReplaced { cursor } => {
                let previous = std::mem::replace(&mut self.sequences[node], cursor.sequence);
                self.check_rule(
                    Rule::TimelineIsAPrefix,
                    previous < cursor.sequence,
                    describe,
                );
            }
            Event::RecordsApplied {
                last_sequence,
                records,
            } => {
                let previous = std::mem::replace(&mut self.sequences[node], *last_sequence);
                let mut expected = self.records[previous as usize..*last_sequence as usize]
                    .iter()
                    .map(|entry| &entry.1);
                // [`Rule::LoadedStreamIsCurrent`] covers the records that an edge skips.
                let is_kept = match EDGES.contains(&node) && network.schedule.channel_count > 0 {
                    true => (records.iter()).all(|record| expected.any(|other| other == record)),
                    false => expected.eq(records),
                };
                self.check_rule(Rule::TimelineIsAPrefix, is_kept, describe);
            }
            Event::Confirmed(confirmation) => {
                let sent_ms = network.convert_to_ms(confirmation.sent_at);
                let committed_count =
                    self.records.partition_point(|entry| entry.0 < sent_ms) as u64;
                let is_covered = (committed_count..=self.sequences[node])
                    .contains(&confirmation.cursor.sequence);
                self.check_rule(Rule::ConfirmationCoversCommits, is_covered, describe);
                self.check_confirmation_age(node, network);
                self.confirmed_times_ms[node] = sent_ms;
            }
            &Event::HeldEndAdvanced { epoch, track, end } => {
                for key in (0..end).rev().map(|index| PartKey {
                    epoch,
                    track,
                    index,
                }) {
                    self.check_rule(
                        Rule::HeldEndIsCommitted,
                        self.find_bytes(key).is_some(),
                        describe,
                    );
                    if *self.held_times_ms.entry((node, key)).or_insert(now_ms) != now_ms {
                        break;
                    }
                }
            }
            Event::HistoryExtended { .. }
            | Event::HistoryLoaded { .. }
            | Event::StreamReplaced { .. } => {}
        }
    }

    pub fn finish_run(mut self, network: &Network) -> Outcome {
        let parts = std::mem::take(&mut self.parts);
        for edge in EDGES {
            self.check_confirmation_age(edge, network);
            for (key, (committed_ms, _)) in &parts {
                let held_ms = self
                    .held_times_ms
                    .get(&(edge, *key))
                    .copied()
                    .unwrap_or(END_MS);
                let delay_ms = held_ms
                    .saturating_sub(committed_ms + network.get_delay_ms(ORIGINS.start, edge));
                if !is_excused(&network.schedule, edge, held_ms) {
                    self.outcome.max_delay_ms = self.outcome.max_delay_ms.max(delay_ms);
                }
                let late_ms = held_ms + 1 - delay_ms + MAX_PART_DELAY_MS..held_ms + 1;
                let is_kept = is_excused_during(&network.schedule, edge, late_ms);
                self.check_rule(Rule::PartIsOnTime, is_kept, || {
                    format!("edge {edge} holds {key} at {held_ms}, {delay_ms} ms late")
                });
            }
        }
        let live_bytes: usize = parts
            .values()
            .filter(|part| part.0 > 0)
            .map(|part| part.1.len())
            .sum();
        self.outcome.live_byte_ratio =
            self.edge_live_bytes as f64 / (live_bytes * EDGES.len()) as f64;
        self.outcome.message_count = network.message_count;
        self.outcome
    }

    fn check_confirmation_age(&mut self, node: usize, network: &Network) {
        let (now_ms, age_ms) = (
            network.now_ms,
            network.now_ms - self.confirmed_times_ms[node],
        );
        let late_ms = now_ms + 1 - age_ms + MAX_CONFIRMATION_AGE_MS..now_ms + 1;
        let is_kept = !EDGES.contains(&node) || is_excused_during(&network.schedule, node, late_ms);
        self.check_rule(Rule::ConfirmationIsRecent, is_kept, || {
            format!("the confirmation of edge {node} is {age_ms} ms old at {now_ms}")
        });
    }
}

/// Whether `edge` may be late at `time_ms`: it has no path that has worked for [`RECOVERY_MS`].
pub fn is_excused(schedule: &Schedule, edge: usize, time_ms: u64) -> bool {
    let is_recent_media_fault = |fault: &Fault| {
        matches!(fault.kind, FaultKind::RateCap | FaultKind::Corrupt)
            && (fault.interval_ms.start..=fault.interval_ms.end + RECOVERY_MS).contains(&time_ms)
    };
    time_ms < WARM_UP_MS
        || !schedule.has_path(edge, time_ms - RECOVERY_MS..time_ms + 1)
        || (schedule.excuses_media_faults && schedule.faults.iter().any(is_recent_media_fault))
}

/// Whether [`is_excused`] holds for all of `interval_ms`.
fn is_excused_during(schedule: &Schedule, edge: usize, mut interval_ms: Range<u64>) -> bool {
    interval_ms.all(|time_ms| is_excused(schedule, edge, time_ms))
}
