"""A stored part is corrupted while its origin is stopped.

Promise: OP-16. `LivetierCorruptStoredPart` fires when "a stored part failed its checksum".
Trigger: origin-1 is killed, one byte of its part file is inverted, and it starts again. `--control` inverts the
byte of a sealed file, where the scrub finds it.
Expected: `livetier_origin_corrupt_parts_total` rises.
"""

import time

from operator_support import IS_CONTROL, Deployment, Publisher, log_event, run_case, wait_until


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher, origin = Publisher(deployment), deployment.nodes["origin-1"]
    time.sleep(4)
    publisher.stop()
    if IS_CONTROL:
        deployment.restart_node(origin)
    deployment.stop_node(origin)
    path = max(
        (deployment.get_machine_directory(origin) / "data/origin-1/parts").glob("*.parts"),
        key=lambda path: path.stat().st_size,
    )
    contents = bytearray(path.read_bytes())
    contents[6000] ^= 0xFF
    path.write_bytes(contents)
    deployment.start_node(origin)
    deployment.require_ready()
    is_counted = wait_until(lambda: deployment.get_metrics(origin)["origin_corrupt_parts_total"] > 0, 10)
    metrics = deployment.get_metrics(origin)
    summary = {key: metrics[key] for key in ("origin_corrupt_parts_total", "origin_repaired_parts_total", "warnings")}
    log_event(str(summary))
    return [f"the corrupt copy is replaced without any alert: {summary}"] * (not is_counted)


run_case(find_violations)
