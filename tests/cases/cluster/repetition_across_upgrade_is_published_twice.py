"""A segment that is repeated across the gateway's upgrade is published twice.

LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: after step 4, the encoder repeats its last segment, as after a lost reply. `--control` starts with the new release.
Expected: each fragment is published once.
"""

import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL
from support.procedures import TRACKS, TaggedEncoder, check_encoders, restart_nodes
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(7)
    deployment.binaries = {}
    deployment.apply_changes(delay_s=0)
    for names in (ORIGINS, ["shield-1"], ["edge-1"]):
        restart_nodes(deployment, names)
    time.sleep(5)
    encoder.stop()
    restart_nodes(deployment, ["gateway-1"])
    deployment.require_ready()
    last_segment = max(segment for _, segment in encoder.statuses)
    for segment in range(last_segment, last_segment + 3):
        for track in TRACKS:
            encoder.send_segment(track, segment, 0)
        time.sleep(2)
    time.sleep(2)
    return check_encoders(deployment, [encoder])


run_case(find_violations, Deployment(gateway_count=1))
