#!/usr/bin/env python3
"""Removes one rule of the replicated log at a time, and reports which test fails."""

import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parents[2]


class Mutation(NamedTuple):
    """Replaces `original` with `replacement` in `file`, which is under crates/consensus/src."""

    description: str
    file: str
    original: str
    replacement: str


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
        "adopt_term(highest_term)",
        "adopt_term(highest_term.min(1))",
    ),
    Mutation(
        "accept replies to an earlier process",
        "replica/mod.rs",
        "incarnation == self.incarnation",
        "incarnation != 0",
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
        "a fixed election timeout",
        "replica/election.rs",
        " + 3 * self.get_round_trip()",
        "",
    ),
]


def run_mutation(
    workspace: Path, mutation: Mutation, test_filters: list[str]
) -> str | None:
    """Returns the first failure of the selected tests with `mutation` applied."""
    path = workspace / "crates/consensus/src" / mutation.file
    source = path.read_text()
    if mutation.original not in source:
        raise ValueError(f"{mutation.file} does not contain {mutation.original!r}")
    path.write_text(source.replace(mutation.original, mutation.replacement))
    command = [
        "cargo",
        "test",
        "-p",
        "livetier-consensus",
        "--tests",
        "--",
        *test_filters,
    ]
    result = subprocess.run(
        command, cwd=workspace, capture_output=True, text=True, check=False
    )
    path.write_text(source)
    if "test result" not in result.stdout:
        raise RuntimeError(result.stderr)
    match = re.search(r"thread '(\S+)'.* panicked at .*\n(.{1,160})", result.stdout)
    return ": ".join(match.groups()) if match else None


def main() -> int:
    """Returns 1 if a mutation is not detected."""
    cases = [(mutation, ["seeded_", "replica::"]) for mutation in SAFETY_MUTATIONS]
    cases += [(mutation, ["failover::"]) for mutation in FAILOVER_MUTATIONS]
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        workspace = Path(directory)
        for name in ("crates", "bench"):
            shutil.copytree(REPOSITORY / name, workspace / name)
        for name in ("Cargo.toml", "Cargo.lock"):
            shutil.copy(REPOSITORY / name, workspace)
        for mutation, test_filters in cases:
            failure = run_mutation(workspace, mutation, test_filters)
            missed_count += failure is None
            print(f"{mutation.description}: {failure or 'NOT DETECTED'}", flush=True)
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
