#!/usr/bin/env python3
"""Removes one rule that keeps media paths unique at a time, and reports which test fails."""

import sys

from mutations import Mutation, Suite, run_suites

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
        "msn: self.next_position().map_or(0, |position| position.msn),",
        "msn: self.next_segment_msn().unwrap_or(0),",
    ),
    Mutation(
        "rename earlier parts",
        "media/timeline/src/track.rs",
        "part_index: self.part_indices.end,",
        "part_index: self.part_indices.start,",
    ),
    Mutation(
        "compare terms across histories",
        "storage/consensus/src/replica/identity.rs",
        "self.verify_history(envelope)",
        "(self.verify_history(envelope) | true)",
    ),
]

if __name__ == "__main__":
    sys.exit(
        run_suites(
            Suite(
                MUTATIONS, "crates", "-p livetier-origin --lib restores::", ("0..24",)
            )
        )
    )
