"""Follows docs/runbook.md while an encoder publishes through a gateway.

Promise: P1a, P4a, and the runbook's own statements.
Trigger: the checks and the steering of the day before; the loss of an edge, a shield, a provider, one origin and two
origins, each with the runbook's answer; the rotation of the ingest token; and the end of the stream.
Expected: every command succeeds, and each confirmed fragment is published once.
"""

import shutil
import signal
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import wait_until_blocking
from support.procedures import (
    RecordingViewer,
    TaggedEncoder,
    check_encoders,
    find_leader,
    log_command,
    start_nodes,
    stop_nodes,
)
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    violations = []

    def run_step(command: str) -> str:
        result = log_command(deployment, *command.split())
        violations.extend([f"`{command}` exited with {result.returncode}"] * (result.returncode != 0))
        return result.stdout.strip()

    def check_status() -> None:
        arguments = ("status", "--check", *CONFIG_ARGUMENTS)
        wait_until_blocking(lambda: deployment.run_command(*arguments, is_checked=False).returncode == 0, 30)
        run_step("status --check")

    deployment.start_cluster()
    encoder, viewer = TaggedEncoder(deployment), RecordingViewer(deployment, ["final"])
    time.sleep(5)
    check_status()
    stop_nodes(deployment, ["edge-2", "shield-1"], signal.SIGKILL)
    run_step("steer --weights a=100,b=0")
    shutil.rmtree(deployment.get_data_directory("shield-1"))
    start_nodes(deployment, ["edge-2", "shield-1"])
    for command in ("steer --weights a=50,b=50 --duration 300", "drain edge-2", "drain edge-2 --undo"):
        run_step(command)
    check_status()

    stop_nodes(deployment, ["origin-2"], signal.SIGKILL)
    deployment.replace_origin("origin-2")
    check_status()

    previous_token = encoder.token
    previous_id = next(line.split()[0] for line in run_step("token list").splitlines() if "ingest" in line)
    token = run_step("token create --save")
    deployment.apply_changes()
    encoder.token = token
    time.sleep(4)
    run_step(f"token revoke {previous_id}")
    deployment.apply_changes()
    status = deployment.send_cleartext("origin-1", "/v1/streams/final", token=previous_token).status
    violations += [f"the revoked token gets {status}"] * (status != 401)
    violations += viewer.check_bodies()

    survivor = find_leader(deployment)
    lost_origins = [name for name in ORIGINS if name != survivor]
    stop_nodes(deployment, lost_origins, signal.SIGKILL)
    for name in lost_origins:
        shutil.rmtree(deployment.get_data_directory(name))
    start_nodes(deployment, lost_origins)
    time.sleep(2)
    run_step("recover --accept-data-loss")
    check_status()

    time.sleep(4)
    encoder.stop()
    status = deployment.send_cleartext(
        survivor, "/v1/streams/final/end", method="POST", token=token, timeout_s=30
    ).status
    violations += [f"the end gets {status}"] * (status != 200)
    violations += [f"the encoder got {encoder.format_statuses()}"] * (set(encoder.statuses.values()) != {200})
    return violations + check_encoders(deployment, [encoder])


run_case(find_violations, Deployment(shield_count=2, edge_count=2, gateway_count=1))
