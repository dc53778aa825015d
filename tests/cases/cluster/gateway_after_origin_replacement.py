"""A running gateway after `replace-origin`.

Promise: OP-13 ("Running nodes reload the address") and P4a (ingest continues with one origin lost).
Trigger: while ffmpeg sends to a gateway, origin-1 and then origin-2 are replaced, one at a time and as
documented. When all nodes are ready, origin-3 is killed. `--control` replaces the two origins on their
existing addresses, with an empty data_dir.
Expected: the stream advances through the two running origins.
"""

import shutil
import time

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    deployment.start_encoder("final", deployment.read_token("ingest"))
    require_condition(
        wait_until(lambda: (deployment.get_live_position("final") or (0, 0)) > (1, 0), 20), "the stream did not start"
    )
    for name in ORIGINS[:2]:
        node = deployment.nodes[name]
        deployment.stop_node(node, signal.SIGTERM)
        if IS_CONTROL:
            shutil.rmtree(deployment.get_machine_directory(node) / "data")
            deployment.start_node(node)
        else:
            deployment.replace_origin(name)
        deployment.require_ready()
        time.sleep(3)
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS)
    log_event(
        f"status --check exited with 0; problems: {[line for line in status.stdout.splitlines() if 'Problem' in line]}"
    )
    deployment.stop_node(deployment.nodes["origin-3"])
    time.sleep(2)
    first_position = deployment.get_live_position("final")
    time.sleep(15)
    last_position = deployment.get_live_position("final")
    require_condition(first_position and last_position, "origin-1 and origin-2 have no quorum")
    gateway_status = deployment.get_status(deployment.nodes["gateway-1"])
    log_event(
        f"position {first_position} -> {last_position} in 15 s; gateway ready={gateway_status['ready']} {gateway_status['encoders']}"
    )
    return [f"the stream stayed at {last_position} for 15 s although two origins have a quorum"] * (
        first_position == last_position
    )


run_case(find_violations, has_gateway=True)
