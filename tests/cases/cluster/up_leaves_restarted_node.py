"""SIGTERM to `up` after a node was restarted by hand.

Promise: OP-2. "SIGINT or SIGTERM stops every node within 2 s, also one that you restarted by hand."
Trigger: edge-1 is killed, and restarted with `livetier node --config .livetier/livetier.toml --name edge-1`.
`--control` restarts it with the exact `command` of cluster.json.
Expected: the node exits with `up`, and a second `up` starts.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    command = [BINARY, "up", "--base-port", str(BASE_PORT), "--shields", "1", "--edges", "1", "--no-demo"]
    descriptor_path = deployment.directory / ".livetier/cluster.json"
    deployment.start_process("up", command)
    require_condition(wait_until(descriptor_path.exists, 30), "up is not ready after 30 s")
    edge = next(node for node in json.loads(descriptor_path.read_text())["nodes"] if node["name"] == "edge-1")
    os.kill(edge["pid"], signal.SIGKILL)
    time.sleep(0.5)
    deployment.start_process(
        "edge",
        edge["command"] if IS_CONTROL else [BINARY, "node", "--config", ".livetier/livetier.toml", "--name", "edge-1"],
    )
    require_condition(
        wait_until(lambda: deployment.run_command("status", "--check", is_checked=False).returncode == 0, 10),
        "edge-1 is not ready",
    )
    deployment.processes["up"].terminate()
    deployment.processes["up"].wait(10)
    time.sleep(3)
    if deployment.processes["edge"].poll() is not None:
        return []
    deployment.start_process("second-up", command)
    wait_until(lambda: deployment.processes["second-up"].poll() is not None, 5)
    return [
        f"edge-1 still runs 3 s after up exited; a second up prints {(deployment.directory / 'second-up.log').read_text().strip()!r}"
    ]


run_case(find_violations)
