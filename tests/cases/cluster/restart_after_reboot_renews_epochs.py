"""A long outage of two origins still renews the epochs, if the third reboots and later restarts its process.

Promise: P2d; O45 lists only "all three origins were off for over 5 minutes".
Trigger: all origins lose power. origin-3 boots at once. 305 s later (libfaketime) its process restarts, and the others boot.
`--control` leaves out that restart.
Expected: the edge still serves the playlist that viewers were reloading.
"""

import contextlib

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher, position_files = Publisher(deployment), []
    require_condition(wait_until(lambda: len(publisher.parts) > 6, 20), "too few parts were published")
    playlist_path = next(iter(publisher.parts)).rpartition("/")[0] + "/live.m3u8"
    with contextlib.suppress(StopIteration):  # Release 0.1.0 has no position files.
        position_files = [find_position_file(deployment, name) for name in ORIGINS]
    stop_nodes(deployment, ORIGINS, signal.SIGKILL)
    for path in position_files:
        os.remove(path)
    start_nodes(deployment, ["origin-3"])
    time.sleep(3)
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    if "--real-time" in sys.argv:
        publisher.stop()
        time.sleep(305)
    else:
        deployment.environment = {
            "LD_PRELOAD": library,
            "FAKETIME": "+305",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
    if not IS_CONTROL:
        restart_nodes(deployment, ["origin-3"])
    start_nodes(deployment, ORIGINS[:2])
    deployment.require_ready()
    time.sleep(5)
    status = fetch_from_edge(deployment, playlist_path).status
    publisher.stop()
    return [f"{playlist_path} gets {status}"] * (status != 200)


run_case(find_violations)
