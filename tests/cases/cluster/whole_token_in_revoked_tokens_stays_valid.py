"""A whole playback token in `edge.revoked_tokens` is accepted as a revocation, and revokes nothing.

Trigger: the operator pastes the token with its signature into the list. `--control` removes the signature.
Expected: `init` refuses the entry, as its validation intends, or the edge refuses the token.
"""

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import IS_CONTROL, log_event
from support.runner import run_case


def run_scenario(deployment: Deployment):
    deployment.start_cluster('protected_streams = ["final"]')
    token = deployment.run_command("playback-token", "create", "--stream", "final", *CONFIG_ARGUMENTS).stdout.strip()
    entry, path = token.rpartition(".")[0] if IS_CONTROL else token, deployment.config_path
    path.write_text(path.read_text().replace("[edge]\n", f'[edge]\nrevoked_tokens = ["{entry}"]\n'))
    if deployment.run_init(is_checked=False).returncode != 0:
        return None
    deployment.apply_changes()
    exit_status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False).returncode
    status = deployment.send_cleartext("edge-1", f"/access/final?token={token}").status
    log_event(f"`status --check` exits with {exit_status}, and the token gets {status}")
    return ["the listed token is still valid"] * (status == 200)


if __name__ == "__main__":
    run_case(run_scenario, Deployment())
