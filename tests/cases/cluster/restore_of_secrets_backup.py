"""`init` after the documented backup is restored.

Promise: OP-4 (`init` keeps secrets). docs/deployment.md and the output of `init` name `cluster/secrets`
as the directory to back up.
Trigger: the operator's directory is lost. The operator restores `cluster/secrets`, and runs the
documented command that runs `init` and distributes. `--control` restores all of `cluster`.
Expected: `init` keeps the restored ca.key and tokens, or refuses and changes nothing. The running
encoder's token stays valid, and the protected stream still needs a playback token.
"""

import shutil
import time

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster('protected_streams = ["final"]')
    publisher = Publisher(deployment)
    time.sleep(2)
    get_anonymous_status = lambda: deployment.send_cleartext("edge-1", "/live/final/master.m3u8").status
    require_condition(get_anonymous_status() == 403, "the stream is not protected")
    cluster, backup = deployment.directory / "cluster", deployment.directory / "backup"
    cluster.rename(backup)
    if IS_CONTROL:
        shutil.copytree(backup, cluster)
    else:
        shutil.copytree(backup / "secrets", cluster / "secrets")
    result = deployment.run_init(is_checked=False)
    log_event(f"init exited with {result.returncode}; stderr={result.stderr!r}")
    violations = [
        f"init overwrote the restored {name}"
        for name in ("ca.key", "ingest.token", "admin.token")
        if (cluster / "secrets" / name).read_bytes() != (backup / "secrets" / name).read_bytes()
    ]
    if result.returncode == 0:
        deployment.distribute_files()
        time.sleep(3)
    violations += [f"the running encoder got {response.status}" for response in publisher.rejections]
    if (status := get_anonymous_status()) != 403:
        violations.append(f"the protected stream answers {status} without a playback token")
    publisher.stop()
    return violations


run_case(find_violations)
