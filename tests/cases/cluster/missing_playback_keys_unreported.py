"""`protected_streams` is applied while the edges have no usable playback.keys.

Promise: CF-3. With invalid files a node keeps its previous configuration, and reports the cause in
`livetier status` and in `livetier_config_reload_failed`.
Trigger: the operator sets `protected_streams` and applies, without `playback-token add-key`. An edge
refuses to start with these files. `--control` adds the key first.
Expected: `init` refuses, or `status` and the metrics report the cause, or the edge can restart.
"""

import time

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher, edge = Publisher(deployment), deployment.nodes["edge-1"]
    if IS_CONTROL:
        deployment.run_command("playback-token", "add-key", *CONFIG_ARGUMENTS)
    deployment.config_path.write_text(
        deployment.config_path.read_text().replace("[edge]\n", '[edge]\nprotected_streams = ["paid-*"]\n')
    )
    if deployment.run_init(is_checked=False).returncode:
        return []
    deployment.distribute_files()
    time.sleep(4)
    status, metrics = (
        deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False),
        deployment.get_metrics(edge),
    )
    is_reported = "Problem on edge-1" in status.stdout and metrics["config_reload_failed"] == 1
    log_event(
        f"status --check exited with {status.returncode}; config_reload_failed={metrics['config_reload_failed']} warnings={metrics['warnings']}"
    )
    deployment.stop_node(edge, signal.SIGTERM)
    deployment.start_node(edge)
    can_restart = wait_until(lambda: deployment.is_ready(edge), 5)
    publisher.stop()
    last_line = (deployment.directory / f"edge-1@{edge.host}.log").read_text().splitlines()[-1]
    return [f"status and the metrics reported no problem, but the edge cannot restart: {last_line}"] * (
        not is_reported and not can_restart
    )


run_case(find_violations)
