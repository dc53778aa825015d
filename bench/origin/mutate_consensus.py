#!/usr/bin/env python3
"""Removes one rule of the replicated log at a time, and reports which test fails."""

import sys

from mutations import Mutation, Suite, run_suites

SAFETY_MUTATIONS = [
    Mutation(
        "vote without the peers' reported logs",
        "replica/election.rs",
        ".max(self.get_recovery_target())",
        "",
    ),
    Mutation(
        "campaign before recovery ends",
        "replica/election.rs",
        "self.recovery.is_none()",
        "self.is_validated()",
    ),
    Mutation(
        "vote before the term is durable",
        "replica/election.rs",
        "self.persistence.durable().term == self.term",
        "true",
    ),
    Mutation(
        "share terms between replicas",
        "replica/election.rs",
        " + (self.id.index() as u64 + 2 - self.term % 3) % 3",
        "",
    ),
    Mutation(
        "recover with one report",
        "replica/recovery.rs",
        ".count() == 2",
        ".count() >= 1",
    ),
    Mutation(
        "ignore the peers' reported terms",
        "replica/recovery.rs",
        "adopt_term(term)",
        "adopt_term(term.min(1))",
    ),
    Mutation(
        "accept replies to an earlier process",
        "replica/mod.rs",
        "process_id == self.process_id",
        "process_id != 0",
    ),
    Mutation(
        "confirm entries before their fsync",
        "replica/replication.rs",
        ".min(self.persistence.durable().index)",
        "",
    ),
    Mutation(
        "commit without the leader's fsync",
        "replica/replication.rs",
        "self.persistence.durable().index.min(first.max(second))",
        "first.max(second)",
    ),
    Mutation(
        "commit entries of earlier terms by count",
        "replica/replication.rs",
        "if index >= leadership.first_index && ",
        "if ",
    ),
    Mutation(
        "read before the term's first commit",
        "replica/replication.rs",
        "self.commit_index >= leadership.first_index",
        "leadership.first_index > 0",
    ),
    Mutation(
        "confirm a read with an earlier heartbeat",
        "replica/replication.rs",
        "(acceptance.read_id, self.commit_index)",
        "(self.reads.requested_id, self.commit_index)",
    ),
    Mutation(
        "count replaced entries as durable",
        "replica/replication.rs",
        "self.persistence.invalidate_after(index - 1);",
        "",
    ),
]

FAILOVER_MUTATIONS = [
    Mutation(
        "no resignation message",
        "replica/election.rs",
        "self.broadcast_message(&Message::Resignation);",
        "",
    ),
    Mutation(
        "no detours",
        "replica/mod.rs",
        "if !measures_link",
        "if false && !measures_link",
    ),
    Mutation(
        "a slow leader stays",
        "replica/election.rs",
        " || self.is_disk_bottleneck()",
        "",
    ),
    Mutation(
        "a leader with slow links stays",
        "replica/election.rs",
        " || self.is_link_bottleneck()",
        "",
    ),
    Mutation(
        "repeat appended proposals",
        "replica/replication.rs",
        "!appended.contains(&payload[..])",
        "true",
    ),
    Mutation(
        "a fixed election timeout",
        "replica/election.rs",
        " + 3 * self.get_round_trip()",
        "",
    ),
]

RECOVERY_MUTATIONS = [
    Mutation(
        "force a recovery within the old generation",
        "generation.rs",
        "u64::from(generation) << GENERATION_SHIFT",
        "term.min(generation.into()).max(term)",
    ),
    Mutation(
        "never replace a fenced state",
        "replica/fencing.rs",
        "self.is_fenced |= ",
        "let _ = ",
    ),
    Mutation(
        "never report a loss",
        "generation.rs",
        "get_generation(term) != get_generation(previous_term)",
        "false",
    ),
    Mutation(
        "keep a forced recovery pending",
        "replica/recovery.rs",
        "self.now < expires_at",
        "true",
    ),
    Mutation(
        "never accept a position",
        "replica/lineage.rs",
        "if is_complete",
        "if false",
    ),
    Mutation(
        "accept a position with an old disk",
        "replica/lineage.rs",
        "has_entry && ",
        "",
    ),
    Mutation(
        "take old disks for current ones",
        "replica/lineage.rs",
        "(!has_entry).then_some(last)",
        "None",
    ),
    Mutation(
        "accept a second process",
        "replica/identity.rs",
        "self.verify_process(envelope) &&",
        "(self.verify_process(envelope) | true) &&",
    ),
    Mutation(
        "accept an earlier lineage",
        "replica/lineage.rs",
        "self.lineages[peer.index()].max(lineage)",
        "if lineage.number > 0 { lineage } else { return }",
    ),
    Mutation(
        "accept another cluster",
        "replica/identity.rs",
        "!is_foreign",
        "true",
    ),
    Mutation(
        "compact past a follower",
        "replica/mod.rs",
        ".min(self.get_slowest_follower_index())",
        "",
    ),
]

DIRECTORY = "crates/consensus/src"
TESTS = "-p livetier-consensus --tests --"

if __name__ == "__main__":
    sys.exit(
        run_suites(
            Suite(SAFETY_MUTATIONS, DIRECTORY, f"{TESTS} seeded_ replica::"),
            Suite(FAILOVER_MUTATIONS, DIRECTORY, f"{TESTS} failover::"),
            Suite(RECOVERY_MUTATIONS, DIRECTORY, f"{TESTS} recovery:: identity::"),
        )
    )
