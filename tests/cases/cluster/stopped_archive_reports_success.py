"""`livetier archive` of an ended stream exits with 0 after SIGTERM, with part of the stream, and says that it continues.

Trigger: SIGTERM during the copy, as from a shutdown. `livetier archive ... && livetier stream delete ...` then loses the rest.
Expected: a status other than 0, or all segments. The control sends no signal.
"""

import json
import random
import time

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import BINARY, IS_CONTROL, log_event, require_condition
from support.runner import run_case

SEGMENT_COUNT = 200


def run_scenario(deployment: Deployment):
    deployment.start_cluster()
    track = {"name": "v0", "kind": "video", "bandwidth": 100_000, "codecs": "avc1.64001e"}
    batch = b"".join(
        f"{msn}/0?duration_us=1000000&independent=1&last=1 8000\n".encode() + random.randbytes(8000)
        for msn in range(SEGMENT_COUNT)
    )
    for method, suffix, body in (
        ("PUT", "", json.dumps({"target_duration_s": 2, "part_target_s": 1, "tracks": [track]})),
        ("PUT", "/tracks/v0/init", b"init"),
        ("POST", "/tracks/v0/parts", batch),
        ("POST", "/end", b""),
    ):
        path, token = f"/v1/streams/final{suffix}", deployment.read_token("ingest")
        response = deployment.send_cleartext("origin-1", path, method=method, body=body, token=token)
        require_condition(response.is_success, f"{method} {path}: {response.describe()}")
    command = [BINARY, "archive", "final", "--output", "out", "--max-rate", "1", *CONFIG_ARGUMENTS]
    archive = deployment.start_process("archive", command)
    if not IS_CONTROL:
        time.sleep(7)
        archive.terminate()
    exit_status = archive.wait(60)
    log_event((deployment.directory / "archive.log").read_text().splitlines()[-1])
    listed_count = next(deployment.directory.glob("out/*/v0/*.m3u8")).read_text().count("#EXTINF")
    is_wrong = exit_status == 0 and listed_count < SEGMENT_COUNT
    return [f"exit status 0 with {listed_count} of {SEGMENT_COUNT} segments"] * is_wrong


if __name__ == "__main__":
    run_case(run_scenario, Deployment())
