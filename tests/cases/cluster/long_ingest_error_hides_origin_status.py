"""Rejected ingest requests make a healthy origin `unreachable` in `status`.

Promise: OP-8 and SE-11. `replace-origin`, `recover` and the rolling restart rely on the same status reply.
Trigger: 20 idle streams each get one invalid definition, with a field name of 60,000 characters, which is within
the limit for JSON. `--control` uses a field name of 60 characters.
Expected: `status --check` exits with 0.
"""

import json

from operator_support import CONFIG_ARGUMENTS, IS_CONTROL, Deployment, log_event, require_condition, run_case

STREAM_COUNT = 20


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    track = {"name": "v0", "kind": "video", "bandwidth": 400000, "codecs": "avc1.64001e"}
    definition = {"target_duration_s": 2, "part_target_s": 0.334, "tracks": [track]}
    invalid_definition = {"x" * (60 if IS_CONTROL else 60_000): 1}
    for index in range(STREAM_COUNT):
        for body, expected_status in ((definition, 201), (invalid_definition, 400)):
            response = deployment.send_cleartext(
                "origin-1",
                f"/v1/streams/stream-{index}",
                method="PUT",
                body=json.dumps(body),
                token=deployment.read_token("ingest"),
            )
            require_condition(
                response.status == expected_status, f"PUT got {response.status}, expected {expected_status}"
            )
    result = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    problem = next((line[:120] for line in result.stdout.splitlines() if line.startswith("Problem")), "")
    log_event(f"origin-1 is ready: {deployment.is_ready(deployment.nodes['origin-1'])}; {problem}")
    return [f"status --check exits with {result.returncode}: {problem}"] * (result.returncode != 0)


run_case(find_violations)
