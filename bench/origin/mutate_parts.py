#!/usr/bin/env python3
"""Removes one rule for the bytes of parts at a time, and reports which schedule fails."""

import sys

from mutations import Mutation, Suite, run_suites

MUTATIONS = [
    Mutation(
        "acknowledge with one copy",
        "roles/origin/src/parts/quorum.rs",
        "QUORUM_SIZE: usize = 2",
        "QUORUM_SIZE: usize = 1",
    ),
    Mutation(
        "count a failed write as a copy",
        "roles/origin/src/parts/quorum.rs",
        "self.write_copy(id, staged.clone()).await?;",
        "let _ = self.write_copy(id, staged.clone()).await;",
    ),
    Mutation(
        "trust the copy of a peer that has restarted",
        "roles/origin/src/parts/commit.rs",
        "!= status.peer_start_count",
        "< status.peer_start_count",
    ),
    Mutation(
        "report ready before the refill",
        "roles/origin/src/status.rs",
        "origin.repairs.is_complete()",
        "origin.log.is_synchronized()",
    ),
    Mutation(
        "count an unreachable copy as lost",
        "roles/origin/src/parts/repair.rs",
        "(part, Failure::Fetch)",
        "(part, Failure::NoCopy)",
    ),
    Mutation(
        "no scan after a start",
        "roles/origin/src/parts/repair.rs",
        "origin.repairs.request_scan();\n    let now",
        "let now",
    ),
    Mutation(
        "no scan after a peer's snapshot",
        "roles/origin/src/log/driver.rs",
        "origin.repairs.request_scan();",
        "",
    ),
    Mutation(
        "no repair of newly committed parts",
        "roles/origin/src/parts/repair.rs",
        "self.committed.lock().extend(parts);",
        "",
    ),
    Mutation(
        "no scrub",
        "roles/origin/src/parts/maintenance.rs",
        "verify_parts(origin, &batch)",
        "verify_parts(origin, &batch[..0])",
    ),
    Mutation(
        "collect parts whose proposal can still commit",
        "roles/origin/src/parts/local.rs",
        "origin.parts.pin_parts(&staged);",
        "",
    ),
    Mutation(
        "collect a part that is marked as live",
        "storage/store/src/index.rs",
        "part.generation = get_previous_generation(self.generation);",
        "",
    ),
    Mutation(
        "acknowledge the uploads of a batch that has failed",
        "roles/origin/src/parts/batching.rs",
        "result.as_ref().copied().map_err(copy_error)",
        "Ok(())",
    ),
    Mutation(
        "no fsync of part files",
        "storage/store/src/writer.rs",
        "self.file.sync_data()?;",
        "",
    ),
    Mutation(
        "no fsync of the log",
        "storage/consensus/src/disk/log_file.rs",
        "file.sync_data()?;",
        "",
    ),
    Mutation(
        "no fsync of the part files' directory",
        "storage/store/src/writer.rs",
        "File::open(&store.directory)?.sync_all()?;",
        "",
    ),
    Mutation(
        "compact a file without a copy",
        "storage/store/src/compaction.rs",
        "self.bulk_writer.append_parts(self, &batch, None)?;",
        "",
    ),
]

SITE_MUTATIONS = [
    Mutation(
        "the leader proposes before its copy is synced",
        "roles/origin/src/parts/local.rs",
        "if checksums.iter().all(is_synced) {",
        "if true || checksums.iter().all(is_synced) {",
    ),
    Mutation(
        "the leader counts a failed write as synced",
        "roles/origin/src/parts/local.rs",
        "pin.synced_until_ms >= until_ms",
        "pin.until_ms >= until_ms",
    ),
    Mutation(
        "delegate without a local copy",
        "roles/origin/src/parts/commit.rs",
        "self.peers.local_id && result.is_ok()",
        "self.peers.local_id",
    ),
    Mutation(
        "repeat a held proposal",
        "roles/origin/src/log/driver.rs",
        "insert_proposal(id, payload, reply, None)",
        "insert_proposal(id, payload, reply, Some(self.now))",
    ),
    Mutation(
        "send held proposals to a new leader",
        "roles/origin/src/log/proposals.rs",
        "proposal.sent_at.is_some())",
        "proposal.sent_at.is_some() || true)",
    ),
    Mutation(
        "wait for the leader although the third origin has the bytes",
        "roles/origin/src/parts/commit.rs",
        "(has_leader_copy && unsent.is_none())",
        "(true || has_leader_copy)",
    ),
]

IO_ERROR_MUTATIONS = [
    Mutation(
        "replace a file by one that is not synced",
        "storage/store/src/compaction.rs",
        "output.sync_data()?;",
        "",
    ),
    Mutation(
        "count the copy in a file that cannot be opened",
        "storage/store/src/lib.rs",
        "Err(error) if is_resource_exhaustion(&error) =>",
        "Err(error) if error.kind() != io::ErrorKind::NotFound =>",
    ),
    Mutation(
        "prefer the copy in the higher file, although it is corrupt",
        "storage/store/src/directory.rs",
        "let indexed_location = self.index.read().find_location(checksum);",
        "self.index.write().insert_entries(&[entry]); let indexed_location = Some(location);",
    ),
    Mutation(
        "replace an unreadable copy with a corrupt one",
        "storage/store/src/directory.rs",
        "if has_unreadable_copy {",
        "if false {",
    ),
    Mutation(
        "count the origin's own unreadable copy as lost",
        "roles/origin/src/parts/repair.rs",
        "!origin.parts.store.may_contain(part.checksum)",
        "true",
    ),
    Mutation(
        "take an unreadable header for the end of a scan",
        "storage/store/src/format.rs",
        "Err(error) if is_corruption(error.kind()) => break,",
        "Err(_) => break,",
    ),
    Mutation(
        "take an unreadable part for a corrupt one in a scan",
        "storage/store/src/format.rs",
        "read_error.map_or(Ok(offset), Err)",
        "read_error.map_or(Ok(offset), |_| Ok(offset))",
    ),
    Mutation(
        "answer 404 while a file is not loaded",
        "roles/origin/src/parts/local.rs",
        "None if has_unloaded_files =>",
        "None if has_unloaded_files && false =>",
    ),
    Mutation(
        "delete a file that is not loaded",
        "storage/store/src/garbage.rs",
        "if parts.is_empty() {",
        "if true {",
    ),
    Mutation(
        "drop an unreadable copy",
        "storage/store/src/index.rs",
        "error.is_some_and(is_corruption)",
        "error.is_some()",
    ),
]

TESTS = "-p livetier-origin --lib seeded_"
SEED_RANGES = ("0..8", "8..64", "64..256", "256..1000")

if __name__ == "__main__":
    io_error_suite = Suite(
        IO_ERROR_MUTATIONS, "crates", "-p livetier-origin --lib error_at_each_call_site"
    )
    site_suite = Suite(
        SITE_MUTATIONS, "crates", "-p livetier-origin --lib simulation::sites"
    )
    sys.exit(
        run_suites(
            Suite(MUTATIONS, "crates", TESTS, SEED_RANGES), site_suite, io_error_suite
        )
    )
