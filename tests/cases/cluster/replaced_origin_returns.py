"""The machine of a replaced origin boots again.

Promise: OR-3 and P4a. A dead leader is replaced after 100 ms plus 3 round trips, and ingest continues
with one origin lost.
Trigger: origin-2's machine is lost, and `replace-origin` moves origin-2 to another machine. The lost
machine is repaired 20 s later, and its enabled unit starts the previous process with its previous
configuration and data_dir. Then the leader is killed. `--control` leaves the previous machine off.
Expected: the two remaining origins elect a leader, and no acknowledgement takes over 3 s.
"""

import time

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(2)
    deployment.stop_node(deployment.nodes["origin-2"])
    time.sleep(1)
    previous_node = deployment.replace_origin("origin-2")
    time.sleep(20)
    if not IS_CONTROL:
        deployment.start_node(previous_node)
        log_event("the previous machine of origin-2 booted")
    time.sleep(3)
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(
        f"status --check exited with {status.returncode}; problems: {[line for line in status.stdout.splitlines() if 'Problem' in line]}"
    )
    leader = deployment.find_leader()
    require_condition(leader.name != "origin-2", "the new origin-2 is the leader")
    kill_time = get_time()
    deployment.stop_node(leader)
    log_event(f"killed the leader {leader.name}")
    time.sleep(2)
    playlist_path = next(iter(publisher.parts)).rpartition("/")[0] + "/live.m3u8"
    log_event(f"the live playlist gets {deployment.send_cleartext('edge-1', playlist_path).status}")
    wait_until(lambda: publisher.acknowledgement_times[-1] > kill_time + 2, 70)
    pause_s = publisher.get_longest_pause_s(kill_time)
    log_event(f"longest time without an acknowledgement: {pause_s:.2f} s")
    publisher.stop()
    return [f"ingest stopped for {pause_s:.1f} s after the loss of one origin"] * (pause_s > 3)


run_case(find_violations)
