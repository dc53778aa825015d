"""Origins that boot after over 5 minutes give a stream a new epoch, although nothing is lost.

Usage: long_power_cut_renews_epochs.py ORIGIN_COUNT
Promise: P2d.
Trigger: that many origins lose power, and start with their disks. libfaketime supplies 305 s in between.
Expected: the edge still serves the playlist that viewers were reloading.
"""

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher, names = Publisher(deployment), ORIGINS[: int(sys.argv[1])]
    require_condition(wait_until(lambda: len(publisher.parts) > 6, 20), "too few parts were published")
    playlist_path = next(iter(publisher.parts)).rpartition("/")[0] + "/live.m3u8"
    position_files = [find_position_file(deployment, name) for name in names]
    stop_nodes(deployment, names, signal.SIGKILL)
    for path in position_files:
        os.remove(path)
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    deployment.environment = {
        "LD_PRELOAD": library,
        "FAKETIME": "+305",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    part_count = len(publisher.parts)
    start_nodes(deployment, names)
    require_condition(wait_until(lambda: len(publisher.parts) > part_count + 9, 30), "ingest did not resume")
    status = fetch_from_edge(deployment, playlist_path).status
    publisher.stop()
    return [f"{playlist_path} gets {status}"] * (status != 200)


run_case(find_violations)
