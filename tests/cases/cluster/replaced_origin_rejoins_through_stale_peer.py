"""The replaced machine forms a second quorum with a peer that has not received the new configuration.

Promise: P4a and P1c. No disk is lost after the replacement is ready.
Trigger: origin-3 hangs and is replaced. The files reach every host but origin-2. The new origin-3 becomes ready.
origin-2 pauses while parts are acknowledged. Then origin-1 pauses, and origin-2 and the old machine resume.
`--control` also copies the files to origin-2.
Expected: the replacement is not ready, or no acknowledged URI is acknowledged again with other bytes.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def send_signal(node: Node, signal_number: int) -> None:
        deployment.get_process(node).send_signal(signal_number)

    deployment.start_cluster()
    nodes, token, publisher = deployment.nodes, deployment.read_token("ingest"), Publisher(deployment)
    time.sleep(2)
    previous, replacement = nodes["origin-3"], deployment.allocate_node("origin-3")
    send_signal(previous, signal.SIGSTOP)
    deployment.run_command(
        "replace-origin", "origin-3", replacement.host, f"base_port={replacement.base_port}", *CONFIG_ARGUMENTS
    )
    nodes["origin-3"] = replacement
    deployment.distribute_files(excluded_name=None if IS_CONTROL else "origin-2")
    deployment.start_node(replacement)
    if not wait_until(lambda: all(deployment.is_ready(nodes[name]) for name in ORIGINS), 15):
        require_condition(not IS_CONTROL, "the origins are not ready after 15 s")
        return []
    time.sleep(2)
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    warnings = {name: deployment.get_status(nodes[name]).get("warnings") for name in ORIGINS}
    log_event(f"all origins are ready; status --check exited with {status.returncode}; warnings: {warnings}")
    send_signal(nodes["origin-2"], signal.SIGSTOP)
    time.sleep(4)
    publisher.stop()
    # A restart discards the entries in the receive buffers of origin-2.
    deployment.stop_node(nodes["origin-2"])
    send_signal(nodes["origin-1"], signal.SIGSTOP)
    deployment.start_node(nodes["origin-2"])
    send_signal(previous, signal.SIGCONT)
    time.sleep(4)
    violations = []
    state = deployment.send_cleartext("origin-2", "/v1/streams/final", token=token)
    log_event(f"origin-2 answers {state.status}")
    if state.status == 200:
        track = json.loads(state.body)["tracks"][0]
        msn, part = track["next_msn"], track["next_part"]
        if 6 * msn + part < len(publisher.parts):
            violations.append(f"origin-2 lists {6 * msn + part} of {len(publisher.parts)} acknowledged parts")
        path = f"/v1/streams/final/tracks/v0/parts/{msn}/{part}?duration_us=333333&independent=1"
        response = deployment.send_cleartext("origin-2", path, method="PUT", body=random.randbytes(999), token=token)
        log_event(f"an upload at that position got {response.status} {response.body[:150]}")
        if response.headers.get("location") in publisher.parts:
            violations.append(f"other bytes got {response.status} for {response.headers['location']}")
    send_signal(nodes["origin-1"], signal.SIGCONT)
    time.sleep(4)
    for name in ORIGINS:
        if (exit_status := deployment.get_process(nodes[name]).poll()) is not None:
            violations.append(f"{name} exited with {exit_status}")
    return violations


run_case(find_violations)
