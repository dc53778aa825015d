"""The upgrade step of CHANGELOG.md: "Restart the three origins together, which takes under a second".

Promise: OP-15.
Trigger: the three origins get SIGTERM together, as from `systemctl restart`, and each starts again as soon
as it has exited. `--control` uses SIGKILL.
Expected: in the median of 5 trials, an upload is acknowledged again within 1 s of the signal.
"""

import statistics
import time

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def restart_origin(name: str) -> None:
        deployment.stop_node(deployment.nodes[name], signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        deployment.start_node(deployment.nodes[name])

    deployment.start_cluster()
    publisher, durations_s = Publisher(deployment), []
    for _ in range(5):
        time.sleep(3)
        start, threads = get_time(), [threading.Thread(target=restart_origin, args=(name,)) for name in ORIGINS]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        restart_time = get_time()
        require_condition(
            wait_until(lambda: publisher.acknowledgement_times[-1] > restart_time, 20), "ingest did not resume"
        )
        durations_s.append(round(publisher.acknowledgement_times[-1] - start, 2))
    publisher.stop()
    log_event(f"seconds from the signal to the next acknowledgement: {durations_s}")
    return [f"the median restart takes {statistics.median(durations_s)} s"] * (statistics.median(durations_s) >= 1)


run_case(find_violations)
