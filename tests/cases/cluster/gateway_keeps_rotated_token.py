"""The documented rotation of the ingest token, under a live encoder with a token of its own.

Trigger: `token create --save`, apply, revoke the old token, apply. `--control` restarts the gateway before the
revocation.
Expected: the gateway uses the new token before the old one is revoked, so no upload gets 401, and the critical
alert `LivetierEncoderRejected` (`livetier_rejected_encoders > 0`) does not fire.
"""

import json
import time

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import IS_CONTROL, log_event, require_condition, wait_until_blocking
from support.ffmpeg import start_audio_encoder
from support.runner import run_case

SAMPLE_INTERVAL_S = 0.25


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    gateway = "gateway-1"
    tokens = json.loads(deployment.run_command("token", "list", "--json", *CONFIG_ARGUMENTS).stdout)
    old_id = next(token["id"] for token in tokens if token["scope"] == "ingest")
    encoder_token = deployment.run_command("token", "create", "--stream", "final", *CONFIG_ARGUMENTS).stdout.strip()
    deployment.run_command("token", "create", "--save", *CONFIG_ARGUMENTS)
    deployment.apply_changes()
    if IS_CONTROL:
        deployment.restart_node(gateway)
    start_audio_encoder(deployment, "final", encoder_token)
    require_condition(
        wait_until_blocking(lambda: (deployment.get_live_position("final") or (0, 0)) > (1, 0), 30),
        "the stream is not live",
    )
    deployment.run_command("token", "revoke", old_id, *CONFIG_ARGUMENTS)
    deployment.apply_changes(delay_s=0)
    alert_duration_s = 0.0
    for _ in range(36):
        metrics = deployment.get_metrics(gateway)
        alert_duration_s += SAMPLE_INTERVAL_S * (metrics["rejected_encoders"] > 0)
        time.sleep(SAMPLE_INTERVAL_S)
    failure_count = metrics['gateway_failures_total{reason="invalid_token"}']
    log_event(f"periods {metrics['gateway_periods_total']}, discarded parts {metrics['gateway_discarded_parts_total']}")
    return [f"{failure_count:.0f} uploads got 401, and the alert's condition held for {alert_duration_s} s"] * (
        failure_count > 0
    )


run_case(find_violations, Deployment(gateway_count=1))
