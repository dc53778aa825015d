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
        "adopt_term(self.get_highest_term())",
        "adopt_term(1)",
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
        ".min(durable.index)",
        "",
    ),
    Mutation(
        "commit without the leader's fsync",
        "replica/replication.rs",
        "(durable.quorum_index).min(first.quorum_index.max(second.quorum_index))",
        "first.quorum_index.max(second.quorum_index)",
    ),
    Mutation(
        "commit entries of earlier terms by count",
        "replica/replication.rs",
        "_index >= leadership.first_index",
        "_index > 0",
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
        "(acceptance.read_id, commit_index)",
        "(self.reads.requested_id, commit_index)",
    ),
    Mutation(
        "count replaced entries as durable",
        "replica/replication.rs",
        "self.persistence.invalidate_after(index - 1);",
        "",
    ),
]

SITE_MUTATIONS = [
    Mutation(
        "a follower commits on the leader's fsync",
        "replica/replication.rs",
        "append.commit_index.min(",
        "append.commit_index.max(append.synced_index).min(",
    ),
    Mutation(
        "no handover",
        "replica/mod.rs",
        "self.update_placement();",
        "",
    ),
    Mutation(
        "no backoff of handovers",
        "replica/placement.rs",
        "recent_handover_count += 1",
        "recent_handover_count += 0",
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
        "followers wait for a leader with slow links",
        "replica/election.rs",
        "round_trip > limit",
        "round_trip > limit && false",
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
        " + silences.max().unwrap_or_default()",
        "",
    ),
]

RECOVERY_MUTATIONS = [
    Mutation(
        "finish a recovery after a second loss",
        "replica/recovery.rs",
        "!has_begun_generation && self.is_majority_lost()",
        "false",
    ),
    Mutation(
        "serve an unproven disk without a peer",
        "replica/recovery.rs",
        "self.is_disk_proven() || is_confirmed",
        "true || is_confirmed",
    ),
    Mutation(
        "recover within the old generation",
        "generation.rs",
        "highest_term.max(u64::from(generation) << GENERATION_SHIFT)",
        "highest_term.max(u64::from(generation) & 1)",
    ),
    Mutation(
        "never replace a fenced state",
        "replica/fencing.rs",
        "self.is_fenced |= ",
        "let _ = ",
    ),
    Mutation(
        "never report a loss",
        "replica/recovery.rs",
        "has_lost_entries: self.has_evidence_of_loss(),",
        "has_lost_entries: false,",
    ),
    Mutation(
        "keep a forced recovery pending",
        "replica/recovery.rs",
        "self.now < recovery.forced_until",
        "!recovery.forced_until.is_zero()",
    ),
    Mutation(
        "never accept a position",
        "replica/lineage.rs",
        "if proof.is_confirmed.contains(&true)",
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
        "self.verify_process(envelope)",
        "(self.verify_process(envelope) | true)",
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

BRANCH_MUTATIONS = [
    Mutation(
        "repeat the generation of a lost entry",
        "replica/recovery.rs",
        "lost_entry.unwrap_or_default().term",
        "lost_entry.map_or(0, |_| 0)",
    ),
    Mutation(
        "apply an unproven entry without its branch",
        "replica/replication.rs",
        "self.exclude_unproven_tail(leader, commit_index)",
        "commit_index",
    ),
    Mutation(
        "keep the read indices of an earlier generation",
        "replica/election.rs",
        "self.reads.discard_answers();",
        "",
    ),
    Mutation(
        "compare terms across histories",
        "replica/identity.rs",
        "self.verify_history(envelope)",
        "(self.verify_history(envelope) | true)",
    ),
    Mutation(
        "begin no branch after a reboot of two",
        "replica/recovery.rs",
        "proven_count >= 2 ||",
        "proven_count >= 1 ||",
    ),
    Mutation(
        "begin a branch while a position is pending",
        "replica/recovery.rs",
        " && proven_count + count_logs(ProofState::Pending) < 2",
        "",
    ),
    Mutation(
        "prove a disk before its branch is committed",
        "replica/recovery.rs",
        " && self.is_in_current_generation(self.get_committed_id())",
        "",
    ),
    Mutation(
        "accept a position of another branch",
        "replica/lineage.rs",
        "Some(own.id) == position.branch_id",
        "own.id != 0",
    ),
    Mutation(
        "derive a branch from its term alone",
        "replica/branches.rs",
        "(self.process_id, self.term).hash",
        "self.term.hash",
    ),
    Mutation(
        "append payloads before the branch is committed",
        "replica/replication.rs",
        " && self.is_last_branch_committed()",
        "",
    ),
    Mutation(
        "forget at a start that a branch is committed",
        "replica/mod.rs",
        ".max(log.find_used_branch_index())",
        "",
    ),
    Mutation(
        "let every prefix yield",
        "history.rs",
        "branch.cause.excluded == Some(other.replica)",
        "branch.id != 0",
    ),
    Mutation(
        "let an excluded replica yield its own branch",
        "history.rs",
        "let is_excluded = !other.has_committed_branch(common_count)",
        "let is_excluded = true",
    ),
    Mutation(
        "never let an excluded replica yield",
        "history.rs",
        "!is_outdated && !is_excluded",
        "!is_outdated",
    ),
    Mutation(
        "take an uncommitted branch for a divergence",
        "history.rs",
        "!is_outdated && !is_excluded",
        "!is_excluded",
    ),
    Mutation(
        "let an empty replica choose a history",
        "replica/branches.rs",
        "let separates_peers = self.recovery.is_some()",
        "let separates_peers = false",
    ),
    Mutation(
        "match entries of another branch by their terms",
        "replica/replication.rs",
        "self.truncate_foreign_branches(leader);",
        "",
    ),
    Mutation(
        "keep the terms of a discarded history",
        "replica/fencing.rs",
        "self.recovery = Some(Recovery::for_copy());",
        "",
    ),
    Mutation(
        "ignore lost commits",
        "replica/recovery.rs",
        "log.lost_commit > Some(newest)",
        "log.last > newest",
    ),
]

DIRECTORY = "crates/storage/consensus/src"
TESTS = "-p livetier-consensus --tests --"

if __name__ == "__main__":
    sys.exit(
        run_suites(
            Suite(SAFETY_MUTATIONS, DIRECTORY, f"{TESTS} seeded_ replica::"),
            Suite(FAILOVER_MUTATIONS, DIRECTORY, f"{TESTS} failover::"),
            Suite(SITE_MUTATIONS, DIRECTORY, f"{TESTS} sites:: seeded_"),
            Suite(
                RECOVERY_MUTATIONS,
                DIRECTORY,
                f"{TESTS} recovery:: identity:: replica::",
            ),
            Suite(
                BRANCH_MUTATIONS,
                DIRECTORY,
                f"{TESTS} branches:: recovery:: replica:: seeded_",
                ("0..20", "20..1000"),
            ),
        )
    )
