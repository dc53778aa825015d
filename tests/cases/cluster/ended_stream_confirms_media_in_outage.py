"""A gateway confirms media for a stream that ended earlier, and discards it after an outage of the origins.

Trigger: the encoder stops, the operator ends the stream, and an encoder starts on that name while the origins are down.
After the 409, the operator deletes the stream, as its message says. `--control` has no outage.
Expected: each segment that got 200 is published.
"""

import time

from support.deployment import ORIGINS, Deployment
from support.environment import IS_CONTROL, require_condition
from support.procedures import TaggedEncoder, check_encoders, start_nodes, stop_nodes
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    def change_stream(method: str, suffix: str, scope: str) -> None:
        path, token = f"/v1/streams/final{suffix}", deployment.read_token(scope)
        response = deployment.send_cleartext("origin-1", path, method=method, token=token, timeout_s=20)
        require_condition(response.status == 200, f"{method} {path} got {response}")

    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(5)
    encoder.stop()
    time.sleep(15)
    change_stream("POST", "/end", "ingest")
    time.sleep(3)
    stop_nodes(deployment, [] if IS_CONTROL else ORIGINS)
    encoder = TaggedEncoder(deployment, run="b", is_gateway_down=True)
    time.sleep(10)
    start_nodes(deployment, [] if IS_CONTROL else ORIGINS)
    deployment.require_ready()
    time.sleep(4)
    encoder.stop()
    change_stream("DELETE", "", "admin")
    time.sleep(8)
    return check_encoders(deployment, [encoder])


run_case(find_violations, Deployment(gateway_count=1))
