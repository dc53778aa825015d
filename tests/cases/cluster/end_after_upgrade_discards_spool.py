"""`end` without `force` discards a stopped gateway's spool, if release 0.1.0 began the stream's current period.

Promise: docs/gateway.md: "If a gateway writes the stream, it also answers 503 while it cannot reach the admin listener
of any one gateway." LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: the encoder finishes during step 2 of the upgrade, and `end` arrives while step 4 has stopped the gateway.
`--control` starts with the new release.
Expected: `end` gets 503, and each segment that got 200 is published. The origins cannot wait for a gateway that has not
reported since the upgrade, so `end` may succeed, and the spooled segments are then recorded.
"""

from operator_procedure_support import *
from recordings import list_unrecorded_segments


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(6)
    deployment.binaries = {}
    deployment.apply_changes(delay_s=0)
    stop_nodes(deployment, ORIGINS)
    time.sleep(8)
    encoder.stop()
    stop_nodes(deployment, ["gateway-1"])
    start_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["shield-1", "edge-1"])
    require_condition(wait_until(lambda: deployment.is_ready(deployment.nodes["origin-1"]), 30), "origin-1 is unready")
    token = deployment.read_token("ingest")
    response = deployment.send_cleartext("origin-1", "/v1/streams/final/end", method="POST", token=token, timeout_s=20)
    log_event(f"end got {response.status}")
    start_nodes(deployment, ["gateway-1"])
    time.sleep(10)
    if response.status == 200 and not IS_CONTROL:
        published = b"".join(body for _, _, body in read_track(deployment, "final", "video"))
        return list_unrecorded_segments(deployment, encoder, first_segment=len(TAG_PATTERN.findall(published)) // 6 + 1)
    return check_encoders(deployment, [encoder])


run_case(find_violations, has_gateway=True)
