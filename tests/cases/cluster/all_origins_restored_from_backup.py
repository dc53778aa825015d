"""All three origins are restored from a backup while the shields and edges keep running.

Promise: P3b and P4a for parts that are acknowledged after the restore. No document promises a restore, and
docs/origin.md says that two old disks are not detected (CV-3).
Trigger: the origins' data directories are replaced by copies that are 15 s old, and a new stream starts.
`--control` uses copies made after the origins stopped.
Expected: 6 s later the edge serves the new stream, or answers 503. It must not answer 404.
"""

import shutil
import time

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def get_data_directory(name: str) -> Path:
        return deployment.get_machine_directory(deployment.nodes[name]) / "data" / name

    def create_backup() -> None:
        for name in ORIGINS:
            shutil.copytree(get_data_directory(name), deployment.directory / "backup" / name)

    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(2)
    if not IS_CONTROL:
        create_backup()
    time.sleep(15)
    publisher.stop()
    for name in ORIGINS:
        deployment.stop_node(deployment.nodes[name])
    if IS_CONTROL:
        create_backup()
    for name in ORIGINS:
        shutil.rmtree(get_data_directory(name))
        shutil.copytree(deployment.directory / "backup" / name, get_data_directory(name))
        deployment.start_node(deployment.nodes[name])
    require_condition(
        wait_until(lambda: all(deployment.is_ready(deployment.nodes[name]) for name in ORIGINS), 15),
        "the origins are not ready",
    )
    publisher = Publisher(deployment, "next")
    time.sleep(6)
    publisher.stop()
    statuses = [deployment.send_cleartext("edge-1", path).status for path in publisher.parts]
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    sequences = {
        name: deployment.get_status(deployment.nodes[name])["sequence"] for name in ("origin-1", "shield-1", "edge-1")
    }
    log_event(f"status --check exited with {status.returncode}; sequences: {sequences}")
    return [f"{statuses.count(404)} of {len(statuses)} parts that were acknowledged after the restore get 404"] * (
        404 in statuses
    )


run_case(find_violations)
