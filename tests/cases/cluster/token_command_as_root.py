"""`token revoke` as root, on a cluster that runs as another user. The script needs root.

Promise: SE-6. "Under `livetier up` a change applies within about a second."
Trigger: `up` runs as an unprivileged user, as livetier-local.service does. Its files have mode 0600, so
the operator runs `token revoke` as root. `--control` runs the command as the cluster's user.
Expected: the revoked token gets 401 within 3 s or the command fails, and `up` can start again.
"""

import shutil

from operator_support import *

USER_ID = 65534


def find_violations(deployment: Deployment) -> list[str]:
    require_condition(os.geteuid() == 0, "the script needs root")
    binary = shutil.copy(BINARY, deployment.directory / "livetier")
    os.chown(deployment.directory, USER_ID, USER_ID)
    unprivileged = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups", binary]
    descriptor_path = deployment.directory / ".livetier/cluster.json"

    def start_cluster(key: str) -> bool:
        deployment.start_process(
            key, [*unprivileged, "up", "--base-port", str(BASE_PORT), "--shields", "1", "--edges", "1", "--no-demo"]
        )
        wait_until(lambda: descriptor_path.exists() or deployment.processes[key].poll() is not None, 30)
        return descriptor_path.exists()

    require_condition(start_cluster("up"), "up is not ready")
    created = json.loads(
        subprocess.run(
            [*unprivileged, "token", "create", "--json"], cwd=deployment.directory, capture_output=True, check=True
        ).stdout
    )
    get_token_status = lambda: send_request("127.0.0.1", BASE_PORT + 1, "/v1/streams", token=created["token"]).status
    require_condition(wait_until(lambda: get_token_status() == 200, 5), "the new token is not accepted")
    result = subprocess.run(
        [*(unprivileged if IS_CONTROL else [binary]), "token", "revoke", created["id"]],
        cwd=deployment.directory,
        capture_output=True,
    )
    violations = []
    if result.returncode == 0 and not wait_until(lambda: get_token_status() == 401, 5):
        violations.append("token revoke exited with 0, but the token is still accepted after 5 s")
    deployment.processes["up"].terminate()
    deployment.processes["up"].wait(10)
    if not start_cluster("second-up"):
        violations.append(f"up no longer starts: {(deployment.directory / 'second-up.log').read_text().strip()}")
    return violations


run_case(find_violations)
