"""After `recover`, a gateway discards the spool of a track that was added in the lost interval.

Trigger: origin-1 is down while the audio track joins the stream. The other two origins are lost, the gateway spools
for 10 s, and the operator runs `livetier recover`. `--control` adds the track before origin-1 stops.
Expected: each segment that got 200 after the origins stopped is published.
"""

import shutil
import signal
import time

from support import procedures
from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL, log_event, require_condition
from support.procedures import TaggedEncoder, check_encoders, start_nodes, stop_nodes
from support.runner import run_case
from support.scripted_encoder import build_init


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    procedures.TRACKS = ("video",)
    encoder = TaggedEncoder(deployment)
    time.sleep(9)
    if not IS_CONTROL:
        stop_nodes(deployment, ORIGINS[:1], signal.SIGKILL)
    encoder.inits["audio"] = build_init("audio")
    options = {"method": "PUT", "body": encoder.inits["audio"], "token": encoder.token}
    response = deployment.send_cleartext("gateway-1", f"/v1/cmaf/{encoder.run_path}/audio/init.mp4", **options)
    require_condition(response.status == 200, f"the audio section got {response}")
    procedures.TRACKS = ("video", "audio")
    time.sleep(10)
    stop_nodes(deployment, ORIGINS, signal.SIGKILL)
    first_spooled_segment = max(segment for _, segment in encoder.statuses) + 2
    for name in ORIGINS[1:]:
        shutil.rmtree(deployment.get_data_directory(name))
    time.sleep(8)
    start_nodes(deployment, ORIGINS)
    time.sleep(2)
    deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    time.sleep(12)
    encoder.stop()
    time.sleep(3)
    log_event(f"audio statuses: {encoder.format_statuses('audio')}")
    encoder.statuses = {key: status for key, status in encoder.statuses.items() if key[1] >= first_spooled_segment}
    return check_encoders(deployment, [encoder])


run_case(find_violations, Deployment(gateway_count=1))
