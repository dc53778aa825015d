"""`livetier status --check` passes while no node has the access rules of the configuration that it was given.

Promise: `livetier status` reports a node whose access rules differ (docs/playback-tokens.md).
Trigger: the operator revokes a playback token, or with `--protect` adds the stream to `edge.protected_streams`, and no
host gets the new file. `--control` distributes it.
Expected: the edge refuses the viewer, or `livetier status --check --config FILE` fails or prints a problem.
"""

import sys
import time

from support.deployment import CONFIG_ARGUMENTS
from support.environment import IS_CONTROL
from support.redundant_stream import RedundantDeployment
from support.runner import run_case

PROTECTION = 'protected_streams = ["final"]\n'


def find_bug(deployment) -> str | None:
    is_protection_case = "--protect" in sys.argv
    if is_protection_case:
        deployment.run_init()
        deployment.run_command("playback-token", "add-key", *CONFIG_ARGUMENTS)
    deployment.start_cluster("" if is_protection_case else PROTECTION)
    deployment.start_encoder("gateway-1", "main")
    token = deployment.run_command("playback-token", "create", "--stream", "final", *CONFIG_ARGUMENTS).stdout.strip()
    path = "/live/final/master.m3u8" + ("" if is_protection_case else f"?token={token}")
    deployment.require_playable(path)
    if is_protection_case:
        deployment.config_path.write_text(
            deployment.config_path.read_text().replace("[edge]\n", f"[edge]\n{PROTECTION}")
        )
    else:
        deployment.run_command("playback-token", "revoke", token, *CONFIG_ARGUMENTS)
    if IS_CONTROL:
        deployment.apply_changes(delay_s=0)
    time.sleep(5)
    viewer_status = deployment.send_cleartext("edge-1", path, 10).status
    check = deployment.run_status("--check")
    problems = [line for line in (check.stdout + check.stderr).splitlines() if "Problem" in line or "WARN" in line]
    print(f"viewer: HTTP {viewer_status}; status --check: exit status {check.returncode}, problems {problems}")
    if viewer_status == 200 and check.returncode == 0 and not problems:
        return "the edge admits the viewer, and `livetier status --check` reports nothing"


if __name__ == "__main__":
    run_case(find_bug, RedundantDeployment())
