"""A following archive that has kept up with the stream loses a segment and misnumbers the rest, or exits with 2.

Triggers, selected with `kind=`:
  outage  The encoder stops when one track has begun a segment that the other has not, and returns after the window.
  token   The operator rotates the admin token as docs/security.md describes.
Expected: the archive continues, and every track lists every segment after the stream's end.
The control stops both tracks in the same segment, or keeps the old token valid.
"""

import json
import random
import re
import time

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import BINARY, IS_CONTROL, get_option, log_event, require_condition
from support.runner import run_case

TRACKS = [
    {"name": "v0", "kind": "video", "bandwidth": 100_000, "codecs": "avc1.64001e"},
    {"name": "a0", "kind": "audio", "bandwidth": 100_000, "codecs": "mp4a.40.2"},
]


def send_ingest(deployment: Deployment, suffix: str, body, method="PUT") -> bytes:
    path, token = f"/v1/streams/final{suffix}", deployment.read_token("ingest")
    response = deployment.send_cleartext("origin-1", path, method=method, body=body, token=token)
    require_condition(response.is_success, f"{method} {path}: {response.describe()}")
    return response.body


def upload_parts(deployment: Deployment, msns, parts=(0, 1), tracks=("v0", "a0")) -> None:
    for msn in msns:
        for part in parts:
            for track in tracks:
                query = f"duration_us=1000000&independent={1 - part}&last={part}"
                send_ingest(deployment, f"/tracks/{track}/parts/{msn}/{part}?{query}", random.randbytes(300))


def rotate_admin_token(deployment: Deployment) -> None:
    tokens = json.loads(deployment.run_command("token", "list", "--json", *CONFIG_ARGUMENTS).stdout)
    deployment.run_command("token", "create", "--scope", "admin", "--save", *CONFIG_ARGUMENTS)
    if not IS_CONTROL:
        old_id = next(token["id"] for token in tokens if token["scope"] == "admin")
        deployment.run_command("token", "revoke", old_id, *CONFIG_ARGUMENTS)
    deployment.apply_changes()


def run_scenario(deployment: Deployment):
    deployment.start_cluster()
    definition = {"target_duration_s": 2, "part_target_s": 1, "window_s": 8, "tracks": TRACKS}
    send_ingest(deployment, "", json.dumps(definition))
    for track in TRACKS:
        send_ingest(deployment, f"/tracks/{track['name']}/init", b"init")
    upload_parts(deployment, range(3))
    archive = deployment.start_process("archive", [BINARY, "archive", "final", "--output", "out", *CONFIG_ARGUMENTS])
    time.sleep(2)
    if get_option("kind", "outage") == "token":
        rotate_admin_token(deployment)
    else:
        upload_parts(deployment, [3], parts=[0], tracks=("v0", "a0") if IS_CONTROL else ("v0",))
        time.sleep(38)
    next_msn = json.loads(send_ingest(deployment, "/discontinuity", b"", "POST"))["next_msn"]
    time.sleep(2.5)  # The first segment of a real encoder takes this long.
    upload_parts(deployment, range(next_msn, next_msn + 2))
    deployment.run_command("stream", "end", "final", *CONFIG_ARGUMENTS)
    exit_status = archive.wait(20)
    log_event((deployment.directory / "archive.log").read_text().splitlines()[-1])
    if exit_status != 0:
        return f"the archive exited with status {exit_status}"
    playlist = next(deployment.directory.glob("out/*/v0/*.m3u8")).read_text()
    msns = [int(msn) for msn in re.findall(r"^s(\d+)\.m4s", playlist, re.MULTILINE)]
    return [f"the complete archive lists the video segments {msns}"] * (msns != list(range(next_msn + 2)))


if __name__ == "__main__":
    run_case(run_scenario, Deployment())
