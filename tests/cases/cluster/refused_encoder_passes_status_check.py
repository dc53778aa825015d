"""`livetier status --check` passes while a live stream is stuck, because each of its uploads is refused.

Promise: `livetier status --help` ("no stream is stuck").
Trigger: for 12 s, an encoder sends parts without an initialization section. Then it sends the section.
`--control` sends the section first.
Expected: the check fails after those 12 s, and passes once a part is accepted.
"""

import json
import time

from operator_support import CONFIG_ARGUMENTS, IS_CONTROL, Deployment, log_event, run_case


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    token, violations = deployment.read_token("ingest"), []

    def send_upload(path: str, body: str) -> int:
        path = f"/v1/streams/final{path}"
        return deployment.send_cleartext("origin-1", path, method="PUT", body=body, token=token).status

    track = {"name": "v0", "kind": "video", "bandwidth": 400000, "codecs": "avc1.64001e"}
    send_upload("", json.dumps({"target_duration_s": 2, "part_target_s": 0.334, "tracks": [track]}))
    for has_section, attempt_count in ((IS_CONTROL, 12), (True, 1)):
        if has_section:
            send_upload("/tracks/v0/init", "section")
        for _ in range(attempt_count):
            status = send_upload("/tracks/v0/parts/0/0?duration_us=333333", "part")
            time.sleep(1)
        exit_status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False).returncode
        log_event(message := f"parts get {status}, and status --check exits with {exit_status}")
        violations += [message] * ((exit_status == 0) != has_section)
    return violations


run_case(find_violations)
