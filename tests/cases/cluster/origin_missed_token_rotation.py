"""One origin's machine is down during a token rotation, and boots with its previous configuration.

Promise: SE-7 (the rotation steps work), OP-9 (`steer` works while one origin is faulty), EN-14 (a gateway
tries the next origin after an error) and P4a (ingest continues with one faulty origin).
Trigger: origin-1's machine is down while the ingest and admin tokens are rotated as documented, so it does
not get the files. It boots again, and every node is ready. The operator steers, and restarts the other
two origins one at a time. `--control` copies the files to origin-1's machine before it boots.
Expected: `steer` succeeds and the stream advances, since two origins accept the tokens and have a quorum.
"""

import time

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def run_json_command(*arguments):
        return json.loads(deployment.run_command(*arguments, "--json", *CONFIG_ARGUMENTS).stdout)

    def apply_except_on_origin_1() -> None:
        deployment.run_init()
        deployment.distribute_files(excluded_name="origin-1")
        time.sleep(2.5)

    deployment.start_cluster()
    encoder_token = run_json_command("token", "create", "--stream", "final")["token"]
    deployment.apply_changes()
    deployment.start_encoder("final", encoder_token)
    require_condition(
        wait_until(lambda: (deployment.get_live_position("final") or (0, 0)) > (1, 0), 20), "the stream did not start"
    )

    deployment.stop_node(deployment.nodes["origin-1"])
    previous_ids = [token["id"] for token in run_json_command("token", "list") if token["saved"]]
    for scope in ("ingest", "admin"):
        run_json_command("token", "create", "--scope", scope, "--save")
    apply_except_on_origin_1()
    for token_id in previous_ids:
        run_json_command("token", "revoke", token_id)
    apply_except_on_origin_1()
    if IS_CONTROL:
        deployment.distribute_files()
    deployment.start_node(deployment.nodes["origin-1"])
    deployment.require_ready()
    time.sleep(6)
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(
        f"status --check exited with {status.returncode}; problems: {[line for line in status.stdout.splitlines() if 'Problem' in line]}"
    )

    results = [
        deployment.run_command("steer", "--weights", "a=100", *CONFIG_ARGUMENTS, is_checked=False) for _ in range(10)
    ]
    errors = [result.stderr.strip() for result in results if result.returncode]
    violations = [f"{len(errors)} of 10 steer commands failed: {errors[0]}"] if errors else []
    for name in ORIGINS[1:]:
        deployment.restart_node(deployment.nodes[name])
        time.sleep(2)
    first_position = deployment.get_live_position("final")
    time.sleep(15)
    last_position = deployment.get_live_position("final")
    require_condition(first_position and last_position, "no origin reports the stream")
    log_event(
        f"position {first_position} -> {last_position} in 15 s; gateway: {deployment.get_status(deployment.nodes['gateway-1'])['encoders']}"
    )
    return violations + [f"the stream stayed at {last_position} for 15 s while all origins are ready"] * (
        first_position == last_position
    )


run_case(find_violations, has_gateway=True)
