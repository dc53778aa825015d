"""Clips, DASH, cues, events, substitutes and the list of tracks, while nodes and links of every tier fail."""

import time

from ..fixture import Case
from ..history.broadcast import Broadcast
from ..history.checker import MINIMUM_COUNTS, judge_exchanges
from ..history.mutations import find_undetected_mutations
from ..history.record import History
from ..history.verdict import Check

FIRST_DATE_AGE_S = 600


async def check_content_under_faults(case: Case) -> None:
    broadcast = Broadcast(case, History((int(time.time()) - FIRST_DATE_AGE_S) * 1_000_000))
    has_passed = False
    try:
        await broadcast.run_script()
        judge_history(case, broadcast.history)
        has_passed = not case.failures
    finally:
        if not has_passed:
            broadcast.write_evidence(case.cluster.state_directory)


def judge_history(case: Case, history: History) -> None:
    verdict = judge_exchanges(history, history.exchanges)
    case.check_count += verdict.counts.total()
    for check in Check:
        violations = [description for violated, description in verdict.violations if violated == check]
        case.expect(not violations, f"{check.name} failed {len(violations)} times: {violations[:2]}")
        count, minimum_count = verdict.counts[check], MINIMUM_COUNTS[check]
        case.expect(count >= minimum_count, f"{check.name} ran {count} times, but must run {minimum_count} times")
    case.expect_equal(find_undetected_mutations(history), [])
    case.note = f"{len(history.exchanges)} requests."
