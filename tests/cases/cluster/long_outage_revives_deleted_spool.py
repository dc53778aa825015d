"""After a power cut of over 5 minutes, a deleted stream's spool is published in the next stream of its name.

Usage: long_outage_revives_deleted_spool.py [--control] [--delete-again] [--real-time]
Promise: P1c.
Trigger: the origins lose power, and 6 s later the gateway and its encoder. The origins start 305 s later with their
disks. libfaketime supplies that time unless `--real-time` is given. The operator deletes the stream and creates it
again, and with `--delete-again` deletes that one too. Then the gateway starts. `--control` starts the origins at once.
Expected: no media of the deleted stream is published.
"""

import contextlib
import json
import os
import signal
import sys
import time

from support.deployment import ORIGINS, Deployment
from support.environment import IS_CONTROL, find_faketime_library, log_event, require_condition, wait_until_blocking
from support.procedures import TaggedEncoder, find_position_file, get_stream, read_segments, start_nodes, stop_nodes
from support.runner import run_case
from support.scripted_encoder import TAG_PATTERN

OUTAGE_S = 305


def find_violations(deployment: Deployment) -> list[str]:
    def send_stream_request(method: str, scope: str, body=None) -> None:
        options = {"method": method, "token": deployment.read_token(scope), "body": body}
        is_applied = wait_until_blocking(
            lambda: deployment.send_cleartext("origin-1", "/v1/streams/final", **options).status in (200, 201), 15
        )
        require_condition(is_applied, f"{method} did not succeed within 15 s")

    deployment.start_cluster()
    old_encoder = TaggedEncoder(deployment, run="old")
    time.sleep(5)
    position_files = []
    with contextlib.suppress(StopIteration):  # Release 0.1.0 has no position files.
        position_files = [find_position_file(deployment, name) for name in ORIGINS]
    stop_nodes(deployment, ORIGINS, signal.SIGKILL)
    for path in position_files:
        os.remove(path)
    time.sleep(6)
    old_encoder.stop()
    stop_nodes(deployment, ["gateway-1"], signal.SIGKILL)
    if "--real-time" in sys.argv:
        time.sleep(0 if IS_CONTROL else OUTAGE_S)
    elif not IS_CONTROL:
        library = find_faketime_library()
        deployment.environment = {
            "LD_PRELOAD": library,
            "FAKETIME": f"+{OUTAGE_S}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
    start_nodes(deployment, ORIGINS)
    require_condition(
        wait_until_blocking(lambda: get_stream(deployment, "final").get("started"), 30), "no quorum after 30 s"
    )
    time.sleep(3)
    stream = get_stream(deployment, "final")
    definition = {key: stream[key] for key in ("target_duration_s", "part_target_s", "segment_duration_us", "tracks")}
    for track in definition["tracks"]:
        del track["next_msn"], track["next_part"]
    send_stream_request("DELETE", "admin")
    send_stream_request("PUT", "ingest", json.dumps(definition))
    if "--delete-again" in sys.argv:
        send_stream_request("DELETE", "admin")
    start_nodes(deployment, ["gateway-1"])
    time.sleep(15)
    bodies = b"".join(body for _, _, body in read_segments(deployment, "final", "video"))
    segments = list(dict.fromkeys((run + number).decode() for run, _, number, _ in TAG_PATTERN.findall(bodies)))
    log_event(f"the new stream has {segments}")
    deleted_segments = [segment for segment in segments if segment.startswith("old")]
    return [f"the new stream has {deleted_segments} of the deleted one"] * bool(deleted_segments)


run_case(find_violations, Deployment(gateway_count=1))
