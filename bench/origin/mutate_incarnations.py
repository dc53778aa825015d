#!/usr/bin/env python3
"""Removes one rule that keeps media paths unique at a time, and reports which test fails."""

import sys

from mutations import Mutation, Suite, run_suites

REPLICATION = "storage/consensus/src/replica/replication.rs"
CHECKPOINTS = "roles/origin/src/log/checkpoints.rs"

MUTATIONS = [
    Mutation(
        "ignore a branch",
        "roles/origin/src/log/state.rs",
        "(self.sequencer).begin_incarnation(Incarnation(branch.id), previous, is_forced)",
        "drop((Incarnation(previous), is_forced))",
    ),
    Mutation(
        "repeat an incarnation after a restore",
        "roles/origin/src/log/state.rs",
        "Incarnation(branch.id)",
        "Incarnation(self.branches.len() as u64)",
    ),
    Mutation(
        "renew the epochs at every branch",
        "roles/origin/src/log/state.rs",
        "Some(_) if branch.cause.has_lost_entries",
        "Some(_) if branch.id != 0",
    ),
    Mutation(
        "never renew the epochs",
        "roles/origin/src/log/state.rs",
        "Some(_) if branch.cause.has_lost_entries",
        "Some(_) if branch.id == 0",
    ),
    Mutation(
        "keep the name of the open segment",
        "media/timeline/src/track.rs",
        "self.next_position().map_or(0, |position| position.msn)",
        "self.next_segment_msn().unwrap_or(0)",
    ),
    Mutation(
        "rename earlier parts",
        "media/timeline/src/track.rs",
        " part_index: self.part_indices.end,",
        " part_index: self.part_indices.start,",
    ),
    Mutation(
        "compare terms across histories",
        "storage/consensus/src/replica/identity.rs",
        "self.verify_history(envelope)",
        "(self.verify_history(envelope) | true)",
    ),
    Mutation(
        "keep the names of the tail",
        "roles/origin/src/log/state.rs",
        "(self.checkpoints).rename_unproven_files(&branch, &mut self.sequencer);",
        "",
    ),
    Mutation(
        "ignore the stored quorum indices",
        "storage/consensus/src/format.rs",
        "log.raise_quorum_index(index)",
        "log.raise_quorum_index(index.min(1))",
    ),
    Mutation(
        "commit before the leader has stored the quorum index",
        REPLICATION,
        "(durable.quorum_index).min(",
        "(durable.index).min(",
    ),
    Mutation(
        "commit before a follower has stored the quorum index",
        REPLICATION,
        "first.quorum_index.max(second.quorum_index)",
        "quorum_index",
    ),
    Mutation(
        "a follower commits on its own stored quorum index",
        REPLICATION,
        "append.commit_index.min(",
        "(append.commit_index.max(self.persistence.durable().quorum_index)).min(",
    ),
    Mutation(
        "forget the checkpoints of uncommitted entries",
        CHECKPOINTS,
        "entry.clock_ms < committed_clock_ms",
        "entry.clock_ms <= committed_clock_ms",
    ),
    Mutation(
        "keep the name of a segment that the tail completed",
        "media/timeline/src/incarnations.rs",
        "earlier.msn.min(start.msn)",
        "earlier.msn.max(start.msn) + 1",
    ),
]

if __name__ == "__main__":
    sys.exit(
        run_suites(
            Suite(
                MUTATIONS,
                "crates",
                "-p livetier-consensus -p livetier-origin --lib -- restores:: quorum_index",
                ("0..24",),
            )
        )
    )
