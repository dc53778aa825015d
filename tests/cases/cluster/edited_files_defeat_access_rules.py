"""An edge accepts a playback token that it should refuse, after an ordinary edit of one of its files.

kind=comment      `playback.keys` begins with a line of `#`. Expected: that line signs no token.
kind=certificate  The edge's `https` certificate is empty, as during a failed renewal. Expected: a revocation takes effect.
`--control` edits no file.
"""

import base64
import hmac
import time

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import IS_CONTROL, get_option
from support.runner import run_case

COMMENT = "#" * 40


def run_scenario(deployment: Deployment):
    deployment.start_cluster('protected_streams = ["final"]')
    edge_path = deployment.get_config_path("edge-1")
    if get_option("kind", "comment") == "comment":
        keys_path = edge_path.parent / "secrets/playback.keys"
        keys_path.write_text(f"{COMMENT}\n" * (not IS_CONTROL) + keys_path.read_text())
        claims = f"1.{int(time.time()) + 600}.viewer"
        tag = hmac.digest(COMMENT.encode(), f"final/{claims}".encode(), "sha256")[:16]
        token = f"{claims}.{base64.urlsafe_b64encode(tag).decode().rstrip('=')}"
    else:
        if not IS_CONTROL:
            (edge_path.parent / "secrets/edge-1.https.pem").write_text("")
        result = deployment.run_command("playback-token", "create", "--stream", "final", *CONFIG_ARGUMENTS)
        token = result.stdout.strip()
        deployment.run_command("playback-token", "revoke", token, "--config", str(edge_path))
    time.sleep(3)
    status = deployment.send_cleartext("edge-1", f"/access/final?token={token}").status
    return [f"the token gets {status}"] * (status != 403)


if __name__ == "__main__":
    run_case(run_scenario, Deployment())
