"""A running encoder makes the origins delete an ended stream that the operator has just restored from backups.

Promise (docs/recovery.md): a restore loses only parts that were acknowledged after the backups, and undoes later
deletions. Only the admin token deletes a stream (docs/security.md).
Trigger: an ended stream is deleted, and a new run begins under its name. The operator restores backups from before the
deletion, to archive the ended stream. `--control` begins no new run.
Expected: the restored stream stays until the operator deletes it, or its window ends.
"""

import os
import shutil
import time

from support.deployment import ORIGINS, Deployment
from support.environment import IS_CONTROL
from support.procedures import TaggedEncoder, check_encoders, find_position_file, log_command
from support.runner import run_case


def run_scenario(deployment: Deployment):
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(7)
    encoder.stop()
    log_command(deployment, "stream", "end", "final")
    time.sleep(1)
    for name in ORIGINS:
        shutil.copytree(deployment.get_data_directory(name), deployment.directory / "backup" / name)
    log_command(deployment, "stream", "delete", "final")
    if not IS_CONTROL:
        TaggedEncoder(deployment, run="b")
    time.sleep(7)
    for name in ORIGINS:
        position_path = find_position_file(deployment, name)
        deployment.stop_node(name)
        os.remove(position_path)
    for name in ORIGINS:
        deployment.wipe_disk(name)
        shutil.copytree(deployment.directory / "backup" / name, deployment.get_data_directory(name))
        deployment.start_node(name)
    deployment.require_ready()
    time.sleep(8)
    log_command(deployment, "stream", "list")
    return check_encoders(deployment, [encoder])


if __name__ == "__main__":
    run_case(run_scenario, Deployment(gateway_count=1))
