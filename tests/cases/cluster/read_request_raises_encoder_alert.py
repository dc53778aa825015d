"""A failed read at an origin is reported as a rejected encoder, for as long as the stream is idle.

Promise: OP-16 and OP-17. `livetier_rejected_encoders` counts "streams whose encoder is being rejected", and the
critical alert `LivetierEncoderRejected` fires at once when it is above 0.
Trigger: one `GET /v1/streams/final` without a token, after the publisher has stopped. `--control` sends the token.
Expected: the metric stays 0, since no upload was rejected.
"""

import time

from operator_support import IS_CONTROL, Deployment, Publisher, log_event, run_case


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(1)
    publisher.stop()
    time.sleep(0.5)
    response = deployment.send_cleartext(
        "origin-1", "/v1/streams/final", token=deployment.read_token("admin") if IS_CONTROL else None
    )
    time.sleep(10)
    origin = deployment.nodes["origin-1"]
    count = deployment.get_metrics(origin)["rejected_encoders"]
    log_event(f"GET got {response.status}; encoders 10 s later: {deployment.get_status(origin)['encoders']}")
    return [f"livetier_rejected_encoders is {count:.0f} without any rejected upload"] * (count > 0)


run_case(find_violations)
