"""`status` must report that an edge is unready, also while it is drained.

Promise: `livetier status` shows the health of every node (docs/operations.md).
Trigger: an edge is drained, and its only shield is killed, so that its /readyz fails.
Expected: a line of `status` about that edge says "unready" or "not ready", as it does in the control without a drain.
"""

import sys

from operator_support import require_condition, run_case, send_request, wait_until


def find_violations(deployment):
    deployment.start_cluster()
    if "--control" not in sys.argv:
        deployment.run_command("drain", "edge-1", "--config", deployment.config_path)
    deployment.stop_node(deployment.nodes["shield-1"])
    edge = deployment.nodes["edge-1"]

    def is_unready() -> bool:
        # A drained edge that can serve fails /readyz too, with another body.
        return b"not ready" in send_request(edge.host, edge.base_port + 4, "/readyz", timeout_s=1).body

    require_condition(wait_until(is_unready, 30), "edge-1 stays ready")
    output = deployment.run_command("status", "--config", deployment.config_path, is_checked=False).stdout
    lines = [line for line in output.splitlines() if "edge-1" in line]
    require_condition(lines, "`status` does not list edge-1")
    if any("unready" in line or "not ready" in line for line in lines):
        return []
    return [f"/readyz of edge-1 fails, and `status` says only {lines}"]


run_case(find_violations, edge_count=2)
