"""The upgrade steps of CHANGELOG.md lose the spooled media of a stream that has two gateways.

LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: the documented steps, with the origins stopped for 20 s. `--control` starts with the new release.
`--gateways-last` leaves the gateways at 0.1.0 until the outage has ended, which loses the spool.
Expected: of the time that both gateways confirmed, at most 4 s (two takeovers) are missing.
"""

import sys
import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL, get_time, log_event
from support.procedures import TaggedEncoder, read_segments, restart_nodes, start_nodes, stop_nodes
from support.runner import run_case
from support.scripted_encoder import TAG_PATTERN

GATEWAYS = ["gateway-1", "gateway-2"]
STREAMS = [f"s{index}" for index in range(10)]


def find_violations(deployment: Deployment) -> list[str]:
    def restart_gateways() -> None:
        for name in GATEWAYS:
            deployment.restart_node(name)

    deployment.nodes["gateway-2"] = deployment.allocate_node("gateway-2")
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    encoders, start_times = {}, {}
    for run_index, run in enumerate("ab"):
        for index, stream in enumerate(STREAMS):
            encoders[stream, run] = TaggedEncoder(deployment, stream, run, GATEWAYS[(index + run_index) % 2])
            start_times[stream, run] = get_time()
            time.sleep(0.15)
        time.sleep(6.1)
    deployment.binaries = {}
    deployment.apply_changes()
    stop_nodes(deployment, ORIGINS)
    time.sleep(10)
    if "--gateways-last" not in sys.argv:
        restart_gateways()
    time.sleep(10)
    start_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["shield-1"])
    restart_nodes(deployment, ["edge-1"])
    if "--gateways-last" in sys.argv:
        restart_gateways()
    time.sleep(20)
    for encoder in encoders.values():
        encoder.is_stopping = True
    time.sleep(8)
    violations = []
    for stream in STREAMS:
        segments = [TAG_PATTERN.findall(body) for _, _, body in read_segments(deployment, stream, "video")]
        log_event(f"{stream}: {' '.join((tags[0][0] + tags[0][2]).decode() if tags else 'gap' for tags in segments)}")
        published_times = [
            start_times[stream, run.decode()] + 2 * int(number) + int(index) / 3
            for tags in segments
            for run, _, number, index in tags
        ]
        missing_count = sum(
            all(abs(at_time - other) > 0.3 for other in published_times)
            for at_time in (start_times[stream, "a"] + index / 3 + 0.01 for index in range(600))
            if all(
                encoders[stream, run].statuses.get(("video", (at_time - start_times[stream, run]) // 2)) == 200
                for run in "ab"
            )
        )
        if missing_count > 12:
            violations.append(f"{stream}: {missing_count / 3:.1f} s that both gateways confirmed are missing")
    return violations


run_case(find_violations, Deployment(gateway_count=1))
