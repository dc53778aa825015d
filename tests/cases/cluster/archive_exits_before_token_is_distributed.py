"""A following archive exits if an origin fails between the creation of a new admin token and its distribution.

Promise (docs/archive.md): the command outlasts a failed origin and a new token.
Trigger: the first step of the admin token's rotation, and then a restart of the origin that the archive uses. The origins
still accept the token with which the command started. `--control` creates no token.
Expected: the archive is complete after the rotation and the stream's end.
"""

import time

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import BINARY, IS_CONTROL, log_event
from support.procedures import TaggedEncoder
from support.runner import run_case


def run_scenario(deployment: Deployment):
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(5)
    archive = deployment.start_process("archive", [BINARY, "archive", "final", "--output", "out", *CONFIG_ARGUMENTS])
    time.sleep(3)
    if not IS_CONTROL:
        deployment.run_command("token", "create", "--scope", "admin", "--save", *CONFIG_ARGUMENTS)
    deployment.stop_node("origin-1")
    time.sleep(3)
    deployment.start_node("origin-1")
    time.sleep(3)
    deployment.apply_changes()
    encoder.stop()
    deployment.run_command("stream", "end", "final", *CONFIG_ARGUMENTS)
    exit_status = archive.wait(30)
    log_event(f"{exit_status=} {(deployment.directory / 'archive.log').read_text().splitlines()[-1]}")
    return [f"the archive has exited with {exit_status}"] * (exit_status != 0)


if __name__ == "__main__":
    run_case(run_scenario, Deployment(gateway_count=1))
