"""A clock error makes a gateway discard the stream that an encoder began after a deletion.

Usage: clock_jump_discards_stream_after_deletion.py [--control] [--origin]
Trigger: a stream is deleted while the gateway is stopped. The gateway and the next encoder start afterwards, during an
outage of the origins, in which the gateway's clock jumps 20 s ahead and the gateway restarts.
With `--origin` no clock jumps, but that of the
origin that receives the DELETE is 20 s ahead. `--control` has correct clocks.
Expected: each confirmed segment of the next encoder is published.
"""

import signal
import sys
import time

from support.deployment import ORIGINS, Deployment
from support.environment import IS_CONTROL, find_faketime_library, require_condition, wait_until_blocking
from support.procedures import TaggedEncoder, check_encoders, get_stream, start_nodes, stop_nodes
from support.runner import run_case

CLOCK_OFFSET_S = 0 if IS_CONTROL else 20


def find_violations(deployment: Deployment) -> list[str]:
    def start_with_clock(name: str, **variables: str) -> None:
        library = find_faketime_library()
        deployment.environment = {"LD_PRELOAD": library, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
        deployment.environment.update(variables)
        start_nodes(deployment, [name])
        deployment.environment = {}

    deployment.start_cluster()
    if "--origin" in sys.argv:
        stop_nodes(deployment, ["origin-3"])
        start_with_clock("origin-3", FAKETIME=f"+{CLOCK_OFFSET_S}")
        deployment.require_ready()
    old_encoder = TaggedEncoder(deployment, run="old")
    require_condition(
        wait_until_blocking(lambda: get_stream(deployment, "final").get("started"), 20), "no stream after 20 s"
    )
    old_encoder.stop()
    time.sleep(2)
    stop_nodes(deployment, ["gateway-1"])
    options = {"path": "/v1/streams/final", "method": "DELETE", "token": deployment.read_token("admin")}
    is_deleted = wait_until_blocking(lambda: deployment.send_cleartext("origin-3", **options).status == 200, 10)
    require_condition(is_deleted, "DELETE did not succeed within 10 s")
    stop_nodes(deployment, ORIGINS, signal.SIGKILL)
    clock_path = deployment.directory / "clock"
    clock_path.write_text("+0")
    start_with_clock("gateway-1", FAKETIME_TIMESTAMP_FILE=str(clock_path), FAKETIME_CACHE_DURATION="1")
    time.sleep(2)
    new_encoder = TaggedEncoder(deployment, run="new")
    time.sleep(8)
    if "--origin" not in sys.argv:
        clock_path.write_text(f"+{CLOCK_OFFSET_S}")
        time.sleep(2)
        stop_nodes(deployment, ["gateway-1"])
        start_with_clock("gateway-1", FAKETIME=f"+{CLOCK_OFFSET_S}")
    time.sleep(9)
    start_nodes(deployment, ORIGINS[:2])
    time.sleep(5)
    start_nodes(deployment, ORIGINS[2:])
    time.sleep(7)
    new_encoder.stop()
    time.sleep(3)
    return check_encoders(deployment, [new_encoder])


run_case(find_violations, Deployment(gateway_count=1))
