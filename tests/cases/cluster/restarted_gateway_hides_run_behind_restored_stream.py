"""`livetier status --check` passes while a running programme is off air behind a restored ended stream.

Promise: docs/gateway.md, "Outages" ("The encoder gets 200, its media is recorded, and `livetier status --check` fails").
Trigger: an ended stream is backed up and deleted, and a new run begins under its name. The backups are restored, and the
gateway then restarts, as after a power cut of the site. `--control` leaves the gateway running.
Expected: the encoder gets 200, and `status --check` exits with 1.
"""

import os
import shutil
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL
from support.procedures import TaggedEncoder, find_position_file, log_command
from support.runner import run_case


def run_scenario(deployment: Deployment):
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(5)
    encoder.stop()
    log_command(deployment, "stream", "end", "final")
    time.sleep(1)
    for name in ORIGINS:
        shutil.copytree(deployment.get_data_directory(name), deployment.directory / "backup" / name)
    log_command(deployment, "stream", "delete", "final")
    encoder = TaggedEncoder(deployment, run="b")
    time.sleep(5)
    for name in ORIGINS:
        position_path = find_position_file(deployment, name)
        deployment.stop_node(name)
        os.remove(position_path)
    for name in ORIGINS:
        deployment.wipe_disk(name)
        shutil.copytree(deployment.directory / "backup" / name, deployment.get_data_directory(name))
        deployment.start_node(name)
    deployment.require_ready()
    if not IS_CONTROL:
        deployment.restart_node("gateway-1")
    time.sleep(15)
    if deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False).returncode == 0:
        yield "status --check passes"
    if 409 in encoder.statuses.values():
        yield f"the encoder got {encoder.format_statuses()}: {encoder.errors}"


if __name__ == "__main__":
    run_case(run_scenario, Deployment(gateway_count=1))
