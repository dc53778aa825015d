"""`check` must not pass a run in which one of two shards stopped early.

Promise: FL-4 and FL-8. A missing shard fails the run, and so does an interrupted scenario.
Trigger: shard 1 gets SIGTERM 3 s into a run of 12 s, as at its machine's shutdown. The control lets it finish.
Expected: `check` lists a failure.
"""

import time

from checker_support import HOST, IS_CONTROL, MASTER_PATH, Cluster, run_case, stop_process


def find_bug(cluster: Cluster) -> str | None:
    publisher = cluster.start_publisher()
    shards = [
        cluster.start_process(
            "fleet",
            f"http://{HOST}:{cluster.edge_port}{MASTER_PATH}",
            "--viewers",
            8,
            "--duration",
            12,
            "--shard",
            f"{index}/2",
            "--output-dir",
            cluster.run_directory,
        )
        for index in range(2)
    ]
    time.sleep(3)
    if not IS_CONTROL:
        shards[1].terminate()
    for shard in shards:
        shard.wait(60)
    stop_process(publisher)
    result = cluster.run_check("--promises-only", edge_port=cluster.edge_port)
    if IS_CONTROL:
        return "the complete run has a failure" if result.is_rejected() else None
    return (
        None
        if result.is_rejected()
        else f"the verdict is {result.report['verdict']}, with the notes {result.report['notes']}"
    )


run_case(find_bug)
