"""After a restore or `recover`, a gateway takes an earlier stream's deletion or end for that of its own stream.

Trigger: a rehearsal uses the name `final`, and origin-1 is backed up. The rehearsal's stream is `deleted` (default),
`ended` or `idle` in the backup. The name is then used for a new stream. The origins are lost and restored as
docs/recovery.md says: one backup, two empty directories and `livetier recover`. `--control` rehearses under another name.
Expected: each segment that got 200 after the origins stopped is published, and the encoder is not refused. An
`ended` stream may be the only copy of its programme, so it must stay, and `status --check` must name the remedy.
"""

import shutil
import signal
import sys
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL, require_condition
from support.procedures import TaggedEncoder, check_encoders, log_command, start_nodes, stop_nodes
from support.runner import run_case

BACKUP_STATE = next((word for word in sys.argv[1:] if word[0] != "-"), "deleted")


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    rehearsal_name = "rehearsal" if IS_CONTROL else "final"

    def change_rehearsal(method: str, suffix: str, scope: str) -> None:
        path, token = f"/v1/streams/{rehearsal_name}{suffix}", deployment.read_token(scope)
        response = deployment.send_cleartext("origin-1", path, method=method, token=token, timeout_s=20)
        require_condition(response.status == 200, f"{method} {path} got {response}")

    rehearsal = TaggedEncoder(deployment, rehearsal_name)
    time.sleep(5)
    rehearsal.stop()
    time.sleep(1)
    if BACKUP_STATE == "deleted":
        change_rehearsal("DELETE", "", "admin")
    elif BACKUP_STATE == "ended":
        change_rehearsal("POST", "/end", "ingest")
    time.sleep(1)
    shutil.copytree(deployment.get_data_directory("origin-1"), deployment.directory / "backup")
    if BACKUP_STATE != "deleted":
        change_rehearsal("DELETE", "", "admin")
    encoder = TaggedEncoder(deployment, "final", "b")
    time.sleep(9)
    stop_nodes(deployment, ORIGINS, signal.SIGKILL)
    first_spooled_segment = max(segment for _, segment in encoder.statuses) + 2
    for name in ORIGINS:
        shutil.rmtree(deployment.get_data_directory(name))
    shutil.copytree(deployment.directory / "backup", deployment.get_data_directory("origin-1"))
    time.sleep(8)
    start_nodes(deployment, ORIGINS)
    time.sleep(2)
    deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    time.sleep(12)
    status = log_command(deployment, "status", "--check")
    violations = []
    if BACKUP_STATE == "ended" and not IS_CONTROL:
        violations += check_encoders(deployment, [rehearsal])
        if status.returncode != 1 or "livetier stream delete" not in status.stdout:
            violations.append("`status --check` does not name the remedy")
        change_rehearsal("DELETE", "", "admin")
        time.sleep(4)
    encoder.stop()
    time.sleep(3)
    encoder.statuses = {key: status for key, status in encoder.statuses.items() if key[1] >= first_spooled_segment}
    violations += [f"the encoder got {error}" for error in encoder.errors]
    return violations + check_encoders(deployment, [encoder])


run_case(find_violations, Deployment(gateway_count=1))
