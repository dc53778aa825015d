"""One origin starts with the data_dir of another cluster that ran a62ee36. LIVETIER_PREVIOUS names that binary.

Promise: IN-1 (O18).
Trigger: as in foreign_data_directory.py, but the rehearsal cluster has format version 1 and a few elections.
`--control` restores origin-2 from a backup of its own cluster.
Expected: origin-2 refuses to start, stays unready or replaces its state, and the other two are unaffected.
"""

import shutil
import time

from operator_support import *

TRIAL_COUNT = 2


def run_trial(deployment: Deployment) -> list[str]:
    def get_data_directory(name: str) -> Path:
        return deployment.get_machine_directory(deployment.nodes[name]) / "data" / name

    backup = deployment.directory / "backup"
    require_condition("LIVETIER_PREVIOUS" in os.environ, "LIVETIER_PREVIOUS is not set")
    deployment.binaries = dict.fromkeys(deployment.nodes, os.path.abspath(os.environ["LIVETIER_PREVIOUS"]))
    deployment.start_cluster()
    for name in ORIGINS * 2:
        deployment.restart_node(deployment.nodes[name])
    deployment.binaries = {}
    rehearsal = Publisher(deployment, "rehearsal")
    time.sleep(10)
    rehearsal.stop()
    shutil.copytree(get_data_directory("origin-2"), backup)
    for node in deployment.nodes.values():
        deployment.stop_node(node)
    shutil.rmtree(deployment.directory / "cluster")
    shutil.rmtree(deployment.directory / "machines")

    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(2)
    if IS_CONTROL:
        shutil.rmtree(backup)
        shutil.copytree(get_data_directory("origin-2"), backup)
    time.sleep(2)
    deployment.stop_node(deployment.nodes["origin-2"])
    shutil.rmtree(get_data_directory("origin-2"))
    shutil.copytree(backup, get_data_directory("origin-2"))
    deployment.start_node(deployment.nodes["origin-2"])
    is_ready = wait_until(lambda: deployment.is_ready(deployment.nodes["origin-2"]), 5)
    time.sleep(3)
    streams = {name: deployment.get_status(deployment.nodes[name]).get("streams") for name in ORIGINS}
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(f"origin-2 ready={is_ready}; status --check exited with {status.returncode}; streams: {streams}")
    log_event(status.stdout)
    processes = {name: deployment.get_process(deployment.nodes[name]) for name in ORIGINS}
    violations = [f"{name} exited" for name in ("origin-1", "origin-3") if processes[name].poll() is not None]
    if is_ready and any(names != ["final"] for names in streams.values()):
        violations.append(f"origin-2 is ready, and the origins have the streams {streams}")
    violations += [f"the encoder got {response.status} {response.body.decode()}" for response in publisher.rejections]
    if (pause_s := get_time() - publisher.acknowledgement_times[-1]) > 2:
        violations.append(f"no part has been acknowledged for {pause_s:.1f} s")
    publisher.stop()
    return violations


def find_violations(deployment: Deployment) -> list[str]:
    """The result depends on the terms of the two logs, so about half of the trials show it."""
    for _ in range(TRIAL_COUNT):
        if violations := run_trial(deployment):
            return violations
        for node in deployment.nodes.values():
            deployment.stop_node(node)
        for name in ("backup", "cluster", "machines"):
            shutil.rmtree(deployment.directory / name)
    return []


run_case(find_violations)
