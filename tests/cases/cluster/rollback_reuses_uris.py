"""Going back to 0.1.0 must not give immutable URIs other bytes.

Promise: P1c; CHANGELOG.md, "Going back to 0.1.0".
LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: upgrade, publish, go back by the documented steps, and publish. `--control` publishes nothing in between.
The document forbids two other ways. `--restore-logs` puts copies of `log/` back, and `--restore-directories` copies of
the whole `data_dir`.
Expected: the origins refuse to start, or no URI is acknowledged for two bodies and the edge serves the new parts.
"""

import random
import shutil
import sys
import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL, log_event, wait_until_blocking
from support.procedures import ThreadedPublisher, fetch_from_edge, restart_nodes, start_nodes, stop_nodes
from support.runner import run_case

RESTORED_PATH = "log" if "--restore-logs" in sys.argv else "." if "--restore-directories" in sys.argv else None


def find_violations(deployment: Deployment) -> list[str]:
    use_previous_release(deployment)
    deployment.start_cluster()
    publisher = ThreadedPublisher(deployment)
    time.sleep(2)
    publisher.stop()
    publisher.is_stopping = False

    def publish_parts(part_count: int) -> dict[str, bytes]:
        (first_msn, first_part), bodies = deployment.get_live_position("final"), {}
        for index in range(part_count):
            (msn, part), body = divmod(6 * first_msn + first_part + index, 6), random.randbytes(1000)
            query = f"duration_us=333333&independent={int(part == 0)}&last={int(part == 5)}"
            bodies[publisher.send_ingest(f"/tracks/v0/parts/{msn}/{part}?{query}", body).headers["location"]] = body
        return bodies

    def restart_caches() -> None:
        restart_nodes(deployment, ["shield-1", "edge-1"])
        deployment.require_ready()

    deployment.binaries = {}
    deployment.apply_changes()
    stop_nodes(deployment, ORIGINS)
    for name in ORIGINS:
        shutil.copytree(deployment.get_data_directory(name), deployment.directory / f"copy-{name}")
    start_nodes(deployment, ORIGINS)
    restart_caches()
    upgraded_bodies = publish_parts(0 if IS_CONTROL else 18)
    use_previous_release(deployment)
    stop_nodes(deployment, ORIGINS)
    for name in ORIGINS:
        data_directory = deployment.get_data_directory(name)
        if RESTORED_PATH:
            shutil.rmtree(data_directory / RESTORED_PATH)
            shutil.copytree(deployment.directory / f"copy-{name}" / RESTORED_PATH, data_directory / RESTORED_PATH)
        else:
            data_directory.rename(data_directory.with_suffix(".upgraded"))
    start_nodes(deployment, ORIGINS)
    processes = [deployment.processes[name] for name in ORIGINS]
    if RESTORED_PATH and wait_until_blocking(lambda: all(process.poll() for process in processes), 3):
        log_event("the origins refuse to start")
        return []
    restart_caches()
    if not RESTORED_PATH:
        ThreadedPublisher(deployment).stop()
    new_bodies = publish_parts(18)
    if count := len(new_bodies.keys() & upgraded_bodies.keys()):
        return [f"{count} of 18 new parts have the URI of other bytes"]
    if count := sum(fetch_from_edge(deployment, path).body != body for path, body in new_bodies.items()):
        return [f"the edge does not serve {count} of 18 new parts"]
    responses = {path: fetch_from_edge(deployment, path) for path in upgraded_bodies}
    count = sum(reply.status == 200 and reply.body != upgraded_bodies[path] for path, reply in responses.items())
    return [f"{count} of 18 acknowledged URIs return other bytes with status 200"] * bool(count)


run_case(find_violations, Deployment())
