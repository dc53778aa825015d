#!/usr/bin/env python3
"""Removes one rule of recoveries, restores or requests at a time, and reports which test fails."""

import sys

from mutations import Mutation, Suite, run_suites

RECOVERY = "storage/consensus/src/replica/recovery.rs"
POSITION = "roles/origin/src/log/position.rs"
CONFIRMATION = "roles/origin/src/confirmation.rs"
IDENTITY = "storage/sequencer/src/identity.rs"

ORIGIN_MUTATIONS = [
    Mutation(
        "propose an entry of any size",
        "roles/origin/src/log/mod.rs",
        "payload.len() > MAX_PAYLOAD_BYTES",
        "false",
    ),
    Mutation(
        "be ready without commits",
        "roles/origin/src/status.rs",
        "status.commit_age < MAX_WRITE_TIME",
        "true",
    ),
    Mutation(
        "let any token raise the clock",
        "roles/origin/src/ingest/appends.rs",
        "request.can_publish_all_streams()",
        "true",
    ),
    Mutation(
        "leave out a running origin",
        RECOVERY,
        "recovery.reports[id.index()].is_some()",
        "true",
    ),
    Mutation(
        "form a cluster beside an unreadable log",
        RECOVERY,
        "log.is_unreadable",
        "false",
    ),
    Mutation(
        "take an unreadable log beside part files for a new disk",
        "roles/origin/src/lib.rs",
        "store.get_usage().disk_bytes > 0 || driver.get_snapshot_bytes() > 0",
        "false",
    ),
    Mutation(
        "trust a position that was left behind",
        POSITION,
        "stored.file_id == Some(id)",
        "true",
    ),
    Mutation(
        "lose the position under another path",
        POSITION,
        "previous_link.map(|link| link.path_checksum)",
        "None",
    ),
    Mutation(
        "take a marker before the start for a later report",
        "roles/origin/src/log/stamp.rs",
        "origin.log.is_restored",
        "false",
    ),
    Mutation(
        "ignore a clock that goes back",
        "roles/origin/src/parts/maintenance.rs",
        "clock_ms < mem::replace(&mut previous_clock_ms, clock_ms)",
        "false",
    ),
    Mutation(
        "keep the pins of an abandoned history",
        "roles/origin/src/parts/local.rs",
        "pin.until_ms.min(max_until_ms)",
        "pin.until_ms",
    ),
    Mutation(
        "let a restarted cache confirm", CONFIRMATION, "!prefix.is_unconfirmed", "true"
    ),
    Mutation(
        "let a cache of another history confirm",
        CONFIRMATION,
        "fork.cluster == cursor.cluster.0",
        "true",
    ),
    Mutation(
        "count the time without any cache",
        CONFIRMATION,
        "now - period.last_at >= CONFIRMATION_TIMEOUT",
        "false",
    ),
    Mutation(
        "let a cache that was cut off confirm",
        CONFIRMATION,
        "missing_count as f64 <= parts_per_s * MAX_WITNESS_LAG.as_secs_f64()",
        "true",
    ),
    Mutation(
        "upgrade the rules beside an origin of version 3",
        "roles/origin/src/peers/versions.rs",
        "iter_older_peers(origin, status).next().is_none()",
        "true",
    ),
    Mutation(
        "serve before the upgrade of the rules",
        "roles/origin/src/log/driver.rs",
        "!is_upgrade_due(origin, status)",
        "true",
    ),
    Mutation(
        "serve uploads in the order of their arrival",
        "roles/origin/src/ingest/scheduler.rs",
        "(rank, state.next_number)",
        "(0, state.next_number)",
    ),
    Mutation(
        "take a gateway's backlog for live media",
        "roles/origin/src/ingest/appends.rs",
        "part.arrived_at_us < min_live_arrival_us",
        "false",
    ),
]

SEQUENCER_MUTATIONS = [
    Mutation(
        "accept a revision that was never issued",
        IDENTITY,
        "revision > self.names.revision",
        "false",
    ),
    Mutation(
        "begin each generation at the same revision",
        "storage/sequencer/src/names.rs",
        "derive_identifier(self.revision, seed)",
        "0",
    ),
    Mutation(
        "check a batch part by part",
        IDENTITY,
        "self.check_request(precondition, commands)",
        "self.check_request(precondition, &[])",
    ),
    Mutation(
        "repeat the first discontinuity",
        IDENTITY,
        "access.is_ambiguous && self.rule_version >= RuleVersion::V4",
        "false",
    ),
    Mutation(
        "apply a harmless discontinuity",
        IDENTITY,
        "is_version_4 && access.is_harmless",
        "false",
    ),
    Mutation(
        "keep a superseded epoch for a whole window",
        "storage/sequencer/src/expiry.rs",
        "self.count_expired_in_successor(id).unwrap_or(0)",
        "0",
    ),
]

FILE_MUTATIONS = [
    Mutation(
        "verify no file of the log",
        "storage/consensus/src/disk/scrub.rs",
        "take_frame(&mut encoded).is_none()",
        "std::mem::take(&mut encoded).is_empty()",
    ),
    Mutation(
        "append to an earlier copy of the log",
        "storage/consensus/src/disk/log_file.rs",
        "suffix == *expected && ",
        "",
    ),
    Mutation(
        "keep only the latest snapshot",
        "storage/consensus/src/disk/retention.rs",
        "earlier.index < added.index",
        "false",
    ),
    Mutation(
        "punch no holes on a full disk",
        "storage/store/src/garbage.rs",
        "reclaimed.as_ref().is_err_and(is_out_of_blocks)",
        "false",
    ),
]

if __name__ == "__main__":
    sys.exit(
        run_suites(
            Suite(
                ORIGIN_MUTATIONS,
                "crates",
                "-p livetier-origin --lib -- restores:: requests:: readiness:: snapshots:: versions:: --skip seeded",
            ),
            Suite(
                SEQUENCER_MUTATIONS, "crates", "-p livetier-sequencer --test commands"
            ),
            Suite(
                FILE_MUTATIONS,
                "crates",
                "-p livetier-consensus -p livetier-store -- disk",
            ),
        )
    )
