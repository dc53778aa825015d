#!/usr/bin/env python3
"""Removes one rule of ingest at a time, and reports which test fails."""

import sys

from mutations import Mutation, Suite, run_suites

SIMULATED_MUTATIONS = [
    Mutation(
        "take other media under a run's name",
        "roles/gateway/src/core/named_runs.rs",
        "Ok(_) if section.is_ambiguous =>",
        "Ok(_) if section.is_ambiguous && false =>",
    ),
    Mutation(
        "confirm a fragment before it is durable",
        "roles/gateway/src/core/request.rs",
        "spool.is_durable(id)",
        "spool.is_durable(id) || true",
    ),
    Mutation(
        "confirm a section before it is durable",
        "roles/gateway/src/core/request.rs",
        "Some(version) = self.awaited_version",
        "Some(version) = self.awaited_version.filter(|_| false)",
    ),
    Mutation(
        "delete a fragment that lies in a hole of the recording",
        "roles/gateway/src/core/upload.rs",
        "!is_stored(status, time_us)",
        "status.ranges.last().is_none_or(|range| range.start <= time_us) && !is_stored(status, time_us)",
    ),
    Mutation(
        "append after a hole without declaring it",
        "roles/gateway/src/core/upload.rs",
        "description.follows_hole = follows_hole &&",
        "description.follows_hole = false &&",
    ),
    Mutation(
        "declare a hole without waiting",
        "roles/gateway/src/core/upload.rs",
        "&& until_us == i64::MAX",
        "&& false",
    ),
    Mutation(
        "report no backlog",
        "roles/gateway/src/core/forwarder.rs",
        "watermark_us.min(info.arrived_at_us)",
        "watermark_us.max(info.arrived_at_us)",
    ),
    Mutation(
        "keep the estimated arrival times",
        "roles/gateway/src/core/clock.rs",
        "*time_us += self.delta_us",
        "*time_us += 0 * self.delta_us",
    ),
    Mutation(
        "append over stored samples",
        "storage/sequencer/src/sources/recording.rs",
        "previous.map(|part| part.end_us) != append.previous_end_us\n"
        "            || previous.is_some_and(|previous| !is_in_order(previous, first))",
        "false",
    ),
    Mutation(
        "expire a recording before its window has passed",
        "storage/sequencer/src/sources/retention.rs",
        "window_ms + RETENTION_MARGIN_MS",
        "window_ms - RETENTION_MARGIN_MS",
    ),
    Mutation(
        "attach a track without a key frame",
        "storage/sequencer/src/sources/actions.rs",
        "!is_decodable",
        "!is_decodable && false",
    ),
    Mutation(
        "attach a track at a published part",
        "storage/sequencer/src/sources/actions.rs",
        "Some(start_us) <= published_us.max(recording.published_until_us)",
        "Some(start_us) <= published_us",
    ),
    Mutation(
        "publish across a hole",
        "storage/sequencer/src/sources/publication.rs",
        "let follows_last = !part.follows_hole",
        "let follows_last = true",
    ),
    Mutation(
        "start a period without a key frame",
        "storage/sequencer/src/sources/actions.rs",
        "grid.can_chain(track) && msn == next_msn",
        "true",
    ),
    Mutation(
        "apply a stale plan",
        "storage/sequencer/src/sources/mod.rs",
        "condition == plan.condition",
        "condition == plan.condition || true",
    ),
    Mutation(
        "never replace an overdue source",
        "storage/sequencer/src/sources/planner/switching.rs",
        ".min(limit_us) + successor.get_takeover_delay_us();",
        ".min(limit_us) * 100 + successor.get_takeover_delay_us();",
    ),
    Mutation(
        "take every run for a restart",
        "storage/sequencer/src/sources/planner/timing.rs",
        "is_later && Some(began_at_us + CLOCK_TOLERANCE_US) >= steady_at_us",
        "is_later || steady_at_us.is_some()",
    ),
    Mutation(
        "treat locked encoders as unrelated",
        "storage/sequencer/src/sources/planner/switching.rs",
        "!late.trails_steadily(",
        "false && late.trails_steadily(",
    ),
    Mutation(
        "let a plan select a run that began before the deletion",
        "storage/sequencer/src/sources/actions.rs",
        "Some(source.started_at_us) > self.deleted_at_us",
        "Some(source.started_at_us) > self.deleted_at_us || true",
    ),
    Mutation(
        "forget the time of a deletion",
        "storage/sequencer/src/sources/retention.rs",
        "insert(name.into(), self.clock_us)",
        "insert(name.into(), 0)",
    ),
    Mutation(
        "end a stream before a gateway's backlog",
        "storage/sequencer/src/sources/planner/backlog.rs",
        "report.complete_at_us < requested_at_us",
        "report.complete_at_us < requested_at_us.min(0)",
    ),
    Mutation(
        "drop a fragment without comparing fingerprints",
        "roles/gateway/src/core/upload.rs",
        "&& !has_sample(media, stored)",
        "&& !has_sample(media, stored) && false",
    ),
]

ORIGIN_MUTATIONS = [
    Mutation(
        "leave recordings out of garbage collection and scans",
        "parts/references.rs",
        "recorded.chain(published)",
        "recorded.take(0).chain(published)",
    ),
    Mutation(
        "repair no part of a new append",
        "log/driver.rs",
        "PartReference::list_appended(&append)",
        "PartReference::list_appended(&append).take(0)",
    ),
    Mutation(
        "accept bytes that do not match their checksum",
        "ingest/appends.rs",
        "part.checksum != *checksum",
        "part.checksum != *checksum && false",
    ),
]

SIMULATION = "--release -p livetier-gateway --test simulation named_runs"
ORIGIN_TESTS = "-p livetier --test origin -- sources:: --skip resources::"

if __name__ == "__main__":
    sys.exit(
        run_suites(
            Suite(SIMULATED_MUTATIONS, "crates", SIMULATION, ("0..250", "250..2000")),
            Suite(ORIGIN_MUTATIONS, "crates/roles/origin/src", ORIGIN_TESTS),
        )
    )
