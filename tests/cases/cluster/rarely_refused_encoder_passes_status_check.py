"""`livetier status --check` passes while every upload of a live stream with long segments is refused.

Promise: docs/operations.md: a live stream fails the check "if it has had no part for 10 s, while an origin or a gateway
has kept refusing its encoder for as long".
Trigger: an encoder without an initialization section sends one whole segment every 10 s. `--control` has segments of 4 s.
Expected: the check fails after 20 s of refusals.
"""

from operator_procedure_support import *

SEGMENT_DURATION_S = 4 if IS_CONTROL else int(os.environ.get("SEGMENT_DURATION_S", "10"))


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    token, exit_statuses = deployment.read_token("ingest"), []

    def send_upload(path: str, body: str) -> int:
        path = f"/v1/streams/final{path}"
        return deployment.send_cleartext("origin-1", path, method="PUT", body=body, token=token).status

    track = {"name": "v0", "kind": "video", "bandwidth": 400000, "codecs": "avc1.64001e"}
    definition = {"target_duration_s": SEGMENT_DURATION_S, "part_target_s": SEGMENT_DURATION_S, "tracks": [track]}
    require_condition(send_upload("", json.dumps(definition)) == 201, "the stream was not created")
    start_time = get_time()
    for msn in range(40 // SEGMENT_DURATION_S + 1):
        time.sleep(max(0, start_time + msn * SEGMENT_DURATION_S - get_time()))
        status = send_upload(f"/tracks/v0/parts/{msn}/0?duration_us={SEGMENT_DURATION_S}000000&independent=1", "part")
        exit_status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False).returncode
        log_event(f"the part gets {status}, and status --check exits with {exit_status}")
        exit_statuses += [exit_status] * (msn * SEGMENT_DURATION_S >= 20)
    return [f"the exit statuses after 20 s of refusals are {exit_statuses}"] * (0 in exit_statuses)


run_case(find_violations)
