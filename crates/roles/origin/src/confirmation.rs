//! Decides whether the playlists keep their URLs in a new incarnation.
//!
//! The disks cannot tell a power cut from a restored snapshot, after which the playlists would list the
//! numbers of lost parts again. A cache that has followed the records until their end can. So the origins refuse the probes of
//! all other caches, which therefore serve no live playlist, until such a cache confirms the
//! incarnation. If none does, the live streams get new epochs.

use std::{sync::Arc, time::Duration};

use livetier_sequencer::Command;
use livetier_timeline::Timeline;
use livetier_wire::{AppliedPrefix, ClusterId, Commit, ProbeError};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Origin, ingest::compute_part_rate, log::Operation};

/// The time in which an edge that has kept running reaches a shield that has restarted.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A cache counts as current although it lacks as many records as this much media has parts.
const MAX_WITNESS_LAG: Duration = Duration::from_secs(3);

/// The probes that this origin has refused without a pause of [`CONFIRMATION_TIMEOUT`].
#[derive(Default)]
pub(crate) struct RefusedProbes(Mutex<Option<RefusalPeriod>>);

struct RefusalPeriod {
    cluster: ClusterId,
    first_at: Instant,
    last_at: Instant,
}

impl Origin {
    /// Returns the answer to a probe whose `applied` prefix has no lost records, and the operation
    /// that it makes due.
    pub(crate) fn review_probe(
        &self,
        commit: Commit,
        applied: Option<AppliedPrefix>,
    ) -> (Commit, Option<Operation>) {
        let state = self.log.read_state();
        let (Ok(cursor), Some(incarnation)) =
            (commit, state.sequencer.get_unconfirmed_incarnation())
        else {
            return (commit, None);
        };
        // `applied` was not compared with a cluster that has begun during the probe.
        if state.cluster != Some(cursor.cluster) {
            return (Err(ProbeError::NoLeader), None);
        }
        let timeline = state.sequencer.timeline();
        if applied.is_some_and(|prefix| is_witness(prefix, cursor.cluster, timeline)) {
            let command = Command::ConfirmIncarnation { incarnation };
            return (commit, Some(Operation::Command(command)));
        }
        let is_overdue = self.refused_probes.record_refusal(cursor.cluster) >= CONFIRMATION_TIMEOUT;
        if is_overdue {
            tracing::warn!(
                "no shield or edge was current before the origins' reboot or recovery, which may \
                 have lost parts, so each live stream gets a new epoch"
            );
        }
        let renewal = is_overdue.then_some(Operation::RenewTimeline(cursor.cluster));
        (Err(ProbeError::NoLeader), renewal)
    }

    /// A later probe repeats an `operation` that does not commit.
    pub(crate) async fn commit_for_probe(self: Arc<Self>, operation: Operation) {
        let commit = self.log.commit_operation(operation);
        self.log.run_with_quorum_timeout(commit).await;
    }
}

/// Whether a cache with `prefix` would have had any records that `cluster` has lost. One that lacks
/// many of those that remain was cut off, perhaps before a snapshot was taken.
fn is_witness(prefix: AppliedPrefix, cluster: ClusterId, timeline: &Timeline) -> bool {
    let (cursor, forks) = (prefix.cursor, timeline.forks());
    let is_in_history = forks.iter().any(|fork| fork.cluster == cursor.cluster.0);
    let missing_count =
        (forks.last()).map_or(0, |fork| fork.sequence.saturating_sub(cursor.sequence));
    let live_streams = timeline.streams().filter(|stream| !stream.ended);
    let parts_per_s: f64 = live_streams.map(compute_part_rate).sum();
    let was_current = missing_count as f64 <= parts_per_s * MAX_WITNESS_LAG.as_secs_f64();
    !prefix.is_unconfirmed && (cursor.cluster == cluster || (is_in_history && was_current))
}

impl RefusedProbes {
    /// Returns for how long probes have been refused in `cluster`.
    fn record_refusal(&self, cluster: ClusterId) -> Duration {
        let (mut period, now) = (self.0.lock(), Instant::now());
        period.take_if(|period| {
            period.cluster != cluster || now - period.last_at >= CONFIRMATION_TIMEOUT
        });
        let period = period.get_or_insert(RefusalPeriod {
            cluster,
            first_at: now,
            last_at: now,
        });
        period.last_at = now;
        now - period.first_at
    }
}
