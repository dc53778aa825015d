"""An edge is removed as documented, and a new edge later gets its name.

Promise: OP-10 (`--undo` returns the edge) and OP-5 (an added edge is used).
Trigger: `drain edge-2 --wait`, stop it, remove it from the host list, try `drain edge-2 --undo`, and add a new
edge-2 on another host. `--control` runs `--undo` before the removal.
Expected: `--undo` clears the entry, or the new edge is not drained.
"""

import json
import signal

from operator_support import CONFIG_ARGUMENTS, IS_CONTROL, Deployment, log_event, run_case


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    deployment.run_command("drain", "edge-2", "--wait", "5", *CONFIG_ARGUMENTS)
    deployment.stop_node(deployment.nodes.pop("edge-2"), signal.SIGTERM)
    if IS_CONTROL:
        deployment.run_command("drain", "edge-2", "--undo", *CONFIG_ARGUMENTS)
    deployment.apply_changes()
    undo = deployment.run_command("drain", "edge-2", "--undo", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(f"drain --undo exits with {undo.returncode}: {undo.stderr.strip()}")
    deployment.nodes["edge-2"] = deployment.allocate_node("edge-2", "provider=b")
    deployment.apply_changes()
    deployment.start_node(deployment.nodes["edge-2"])
    deployment.require_ready()
    report = json.loads(deployment.run_command("status", "--json", *CONFIG_ARGUMENTS).stdout)
    health = next(node["health"] for node in report["nodes"] if node["name"] == "edge-2")
    return [f"`drain --undo` exited with {undo.returncode}, and the new edge-2 is {health}"] * (health != "ready")


run_case(find_violations, edge_count=2)
