"""Two replaced origins adopt a higher generation from a request, and then acknowledge parts that no viewer gets.

Trigger: two origins are paused and replaced, `recover` runs, and they resume. `livetier publish` still has their
addresses, and follows the recovery through origin-3, which then restarts, or with `pause` pauses for 1 s.
With `--control` they do not resume.
Expected: the replaced origins get no further part, and the stream continues on the recovered cluster.
"""

import json
import signal
import time

from support.client import send_request
from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import ARGUMENTS, BINARY, HOST, IS_CONTROL, log_event
from support.procedures import start_nodes
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    def read_state(base_port: int) -> tuple[int, int]:
        """Returns the generation and the next segment number."""
        url = f"http://{HOST}:{base_port + 1}/v1/streams/final"
        response = send_request(url, token=deployment.read_token("admin"), timeout_s=2)
        if response.status != 200:
            return -1, -1
        return int(response.headers["livetier-revision"]) >> 40, json.loads(response.body)["tracks"][0]["next_msn"]

    deployment.start_cluster()
    # The publisher's machine keeps this copy of the configuration.
    (deployment.directory / "cluster/publisher.toml").write_text(deployment.config_path.read_text())
    command = [BINARY, "publish", "--stream", "final", "--demo", "--config", "cluster/publisher.toml"]
    publisher = deployment.start_process("publish", command)
    time.sleep(5)
    previous_port = deployment.nodes["origin-1"].base_port
    previous_processes = [deployment.processes[name] for name in ORIGINS[:2]]
    for process in previous_processes:
        process.send_signal(signal.SIGSTOP)
    for name in ORIGINS[:2]:
        node = deployment.nodes[name] = deployment.allocate_node(name)
        options = (f"base_port={node.base_port}", "--force", *CONFIG_ARGUMENTS)
        deployment.run_command("replace-origin", name, node.host, *options)
    deployment.distribute_files()
    start_nodes(deployment, ORIGINS[:2])
    time.sleep(2)
    deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    time.sleep(6)
    for process in previous_processes * (not IS_CONTROL):
        process.send_signal(signal.SIGCONT)
    time.sleep(4)
    if "pause" in ARGUMENTS:
        deployment.pause_node("origin-3")
        time.sleep(1)
        deployment.resume_node("origin-3")
    else:
        deployment.stop_node("origin-3", signal.SIGTERM)
        time.sleep(2)
        deployment.start_node("origin-3")
    deployment.require_ready(["origin-3"])
    states = []
    for _ in range(4):
        time.sleep(4)
        states.append((read_state(previous_port), read_state(deployment.nodes["origin-3"].base_port)))
        log_event(f"(generation, next_msn) of the replaced origins and of the cluster: {states[-1]}")
    log_event(f"publish has status {publisher.poll()}: {(deployment.directory / 'publish.log').read_text()[-900:]}")
    replaced_count, current_count = (last[1] - first[1] for first, last in zip(states[0], states[-1]))
    if replaced_count > 0 or current_count < 3:
        return [f"in 12 s the replaced origins got {replaced_count} segments, and the cluster got {current_count}"]
    return []


if __name__ == "__main__":
    run_case(find_violations, Deployment())
