"""Two replaced origins return together, and acknowledge the media of a gateway that missed the new configuration.

Trigger: two origins are paused and replaced, `recover` runs, and they resume. The gateway gets the new files 14 s
later. With `--control` it gets them with the other nodes.
Expected: each segment that got 200 after the recovery is published.
"""

import signal
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL
from support.procedures import TaggedEncoder, check_encoders, log_command, start_nodes
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(5)
    previous_processes = [deployment.processes[name] for name in ORIGINS[:2]]
    for process in previous_processes:
        process.send_signal(signal.SIGSTOP)
    for name in ORIGINS[:2]:
        node = deployment.nodes[name] = deployment.allocate_node(name)
        options = (f"base_port={node.base_port}", "--force", *CONFIG_ARGUMENTS)
        deployment.run_command("replace-origin", name, node.host, *options)
    deployment.distribute_files(None if IS_CONTROL else "gateway-1")
    start_nodes(deployment, ORIGINS[:2])
    time.sleep(2)
    deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    time.sleep(6)
    encoder.statuses.clear()
    for process in previous_processes:
        process.send_signal(signal.SIGCONT)
    time.sleep(4)
    deployment.restart_node("origin-3")
    time.sleep(10)
    log_command(deployment, "status", "--check")
    deployment.distribute_files()
    time.sleep(10)
    encoder.stop()
    time.sleep(3)
    return check_encoders(deployment, [encoder])


run_case(find_violations, Deployment(gateway_count=1))
