"""A gateway's stream after `recover`, when the lost parts end at a segment boundary.

Trigger: origin-3 is down for 6 s. The other two then lose their disks, at an instant at which the next part
of the stream is part 0 of a segment (1 instant in 6). All three start, and the operator follows the runbook.
`--control` loses the disks in the middle of a segment.
Expected: the stream advances again, with a discontinuity if necessary.
"""

import shutil
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL, log_event, require_condition, wait_until_blocking
from support.ffmpeg import start_audio_encoder
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    start_audio_encoder(deployment, "final", deployment.read_token("ingest"))
    require_condition(
        wait_until_blocking(lambda: (deployment.get_live_position("final") or (0, 0)) > (1, 0), 20),
        "the stream did not start",
    )
    deployment.stop_node("origin-3")
    time.sleep(6)
    next_part = 3 if IS_CONTROL else 0
    for expected_part in ((next_part + 4) % 6, next_part):
        require_condition(
            wait_until_blocking(lambda: deployment.get_live_position("final")[1] == expected_part, 20),
            f"no next_part={expected_part}",
        )
    time.sleep(0.05)
    lost_position = deployment.get_live_position("final")
    for name in ORIGINS[:2]:
        deployment.stop_node(name)
        shutil.rmtree(deployment.get_machine_directory(name) / "data")
    require_condition(lost_position[1] == next_part, f"the disks were lost at {lost_position}")
    for name in ORIGINS:
        deployment.start_node(name)
    time.sleep(1)
    log_event(
        f"disks lost at {lost_position}; {deployment.run_command('recover', '--accept-data-loss', *CONFIG_ARGUMENTS).stdout.strip()}"
    )
    deployment.require_ready()
    time.sleep(10)
    first_position = deployment.get_live_position("final")
    time.sleep(20)
    last_position = deployment.get_live_position("final")
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(
        f"status --check exited with {status.returncode}; problems: {[line for line in status.stdout.splitlines() if 'Problem' in line]}"
    )
    log_event(
        f"position {first_position} -> {last_position} in 20 s; gateway: {deployment.get_status('gateway-1')['encoders']}"
    )
    return [f"the stream stayed at {last_position} for 30 s after the recovery"] * (first_position == last_position)


run_case(find_violations, Deployment(gateway_count=1))
