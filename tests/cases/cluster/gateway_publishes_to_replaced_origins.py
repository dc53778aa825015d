"""Two replaced origins return together, and acknowledge the media of a gateway that missed the new configuration.

Promise: docs/origin.md: "Once the new one has joined, a process that runs or boots on the old machine has no vote,
even beside a peer with the old configuration."
Trigger: two origins are paused and replaced, `recover` runs, and they resume. The gateway gets the new files 14 s
later. With `--control` it gets them with the other nodes.
Expected: each segment that got 200 after the recovery is published.
"""

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(5)
    previous_processes = [deployment.get_process(deployment.nodes[name]) for name in ORIGINS[:2]]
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
    deployment.restart_node(deployment.nodes["origin-3"])
    time.sleep(10)
    log_command(deployment, "status", "--check")
    deployment.distribute_files()
    time.sleep(10)
    encoder.stop()
    time.sleep(3)
    return check_encoders(deployment, [encoder])


run_case(find_violations, has_gateway=True)
