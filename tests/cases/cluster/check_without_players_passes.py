"""`livetier check` must not pass a run in which no player's evidence exists.

Promise: FL-4 (no evidence gives "not checked"; "passed: there was evidence"), FL-8, OP-1. One missing shard of two
fails the run, and so does a run in which no viewer started playing.
Trigger: (1) the fleet is killed with SIGKILL in mid-run, so the directory has only the publisher's record; (2) the
fleet gets SIGTERM before `--start-at`, so its history has no viewer.
Expected: `check` exits with 1 or 2, or gives a verdict other than "passed".
"""

import time

from checker_support import HOST, IS_CONTROL, MASTER_PATH, run_case, stop_process


def find_bug(cluster):
    cluster.start_publisher()
    url = f"http://{HOST}:{cluster.edge_port}{MASTER_PATH}"
    if IS_CONTROL:
        cluster.run_fleet(url, duration_s=6)
        result = cluster.run_check(edge_port=cluster.edge_port)
        return None if result.report["measurements"].get("joined_viewers") else "the control has no viewer"
    arguments = ["fleet", url, "--viewers", 4, "--duration", 60, "--output-dir", cluster.run_directory]
    passed_cases = []
    for name, extra_arguments in (
        ("SIGKILL in mid-run", []),
        ("SIGTERM before the start", ["--start-at", time.time() + 60]),
    ):
        fleet = cluster.start_process(*arguments, *extra_arguments)
        time.sleep(4)
        if not extra_arguments:
            fleet.kill()
        stop_process(fleet)
        print(f"{name}: files {sorted(path.name for path in cluster.run_directory.iterdir())}")
        result = cluster.run_check(edge_port=cluster.edge_port)
        if result.exit_status == 0 and result.report["verdict"] == "passed":
            passed_cases.append(name)
    if passed_cases:
        return f"verdict passed and exit status 0 without any player, after: {passed_cases}"


run_case(find_bug)
