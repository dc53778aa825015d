"""A report must say whom its gates leave out, and its header must say why the run failed.

Promise: FL-4; the report describes the run truthfully.
Trigger: 20 of 24 viewers are in a group with `judged = false`, and stall on slow links. The run misses a gate on
`join_p99_ms`.
Expected: the header names that gate. `stall_free_percent` covers all viewers, or the header or the table of gates
mentions the omitted group.
"""

import re

from checker_support import SetupError, VoidRun, run_case, run_scenario

SCENARIO = """duration_s = 16
[stream]
video_kbps = [400]
[[audience]]
name = "regular"
viewers = 4
[[audience]]
name = "throttled"
viewers = 20
judged = false
link_kbit_s = 350
[gates.limits]
join_p99_ms = 0.001
"""


def extract_text(page, pattern):
    return " ".join(re.sub(r"<[^>]*>", " ", re.search(pattern, page, re.DOTALL)[0]).split())


def find_bug(directory):
    result = run_scenario(directory, SCENARIO)
    report = result.report
    if report and report["verdict"] == "void":
        raise VoidRun(report["notes"])
    if not report or report["verdict"] != "failed" or report["groups"]["throttled"]["stall_free_percent"] > 50:
        raise SetupError(f"expected a failed run in which the group `throttled` stalls: {result.describe()}")
    page, problems = (directory / "output/report.html").read_text(), []
    header, gates = extract_text(page, "<header>.*?</header>"), extract_text(page, "<h2>Gates.*?</section>")
    print(f"header: {header}\ngates: {gates}")
    percent = report["measurements"]["stall_free_percent"]
    if percent > 70 and not re.search(r"throttled|judged|exclud|omit|le(ft|aves?) out", header + gates):
        problems.append(f"the report has stall_free_percent={percent}, and does not mention the 20 omitted viewers")
    if "join_p99_ms" not in header:
        problems.append("the header does not name the missed gate join_p99_ms")
    return "; ".join(problems)


run_case(find_bug, has_cluster=False)
