"""`status --check` passes while one edge accepts the tokens of a retired key and refuses those of the new key.

Promise: SE-14 and OP-8. `--check` compares the nodes' tokens and protected streams, but not their playback keys.
Trigger: edge-2 misses the distribution after `playback-token add-key` and `retire-key`.
Expected: both edges answer alike, or `status --check` exits with 1. --control distributes to every host.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def run_key_command(*arguments) -> str:
        return deployment.run_command("playback-token", *arguments, *CONFIG_ARGUMENTS).stdout.strip()

    deployment.start_cluster('protected_streams = ["final"]')
    publisher = Publisher(deployment)
    require_condition(wait_until(lambda: publisher.parts, 5), "no part was published")
    tokens = [run_key_command("create", "--stream", "final", "--ttl", "600")]
    run_key_command("add-key")
    run_key_command("retire-key")
    tokens.append(run_key_command("create", "--stream", "final", "--ttl", "600"))
    deployment.run_init()
    deployment.distribute_files(None if IS_CONTROL else "edge-2")
    time.sleep(3)
    path = next(iter(publisher.parts))
    statuses = {
        edge: [deployment.send_cleartext(edge, f"/t/{token}{path}").status for token in tokens]
        for edge in ("edge-1", "edge-2")
    }
    exit_code = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False).returncode
    publisher.stop()
    description = f"statuses of [retired, new] tokens: {statuses}; status --check exits with {exit_code}"
    return [description] * (statuses["edge-1"] != statuses["edge-2"] and exit_code == 0)


run_case(find_violations, edge_count=2)
