"""A `steer` or `drain` that timed out at one origin takes effect again later, and reverts a newer update.

Usage: delayed_steering_update.py [{steer,drain}] [{partition,isolation,pause}] [TRIAL_COUNT] [--control]
Trigger: the link from the operator to an origin is silenced (`isolation`: its links to the other origins; `pause`: SIGSTOP)
after it has answered the command's read, and before
the command's update arrives. The command repeats the update at another origin and exits with 0. A second command sets the
opposite and exits with 0. Then the link returns, and delivers the first update.
Expected: the policy is that of the second command.
--control starts the same fault before the first command instead of during it.
"""

import asyncio
import json

from support.cluster import HTTPS_OFFSET, LINK_OPEN, LINK_SILENT, Cluster, run_command
from support.environment import ARGUMENTS, IS_CONTROL, log_event, wait_until
from support.runner import run_case

OPERATION, FAULT, TRIAL_COUNT = ARGUMENTS + ["steer", "partition", "3"][len(ARGUMENTS) :]
COMMANDS = {
    "steer": (["steer", "--weights", "a=100,b=0"], ["steer", "--weights", "a=0,b=100"]),
    "drain": (["drain", "edge-1"], ["drain", "edge-1", "--undo"]),
}
OPERATOR_CONFIG = "cluster/operator.toml"
NEAR_DELAY_S, FAR_DELAY_S = 0.15, 0.25


async def fetch_policy(cluster, origin: str) -> dict:
    headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
    response = await cluster.send_once(cluster.ports[origin] + 1, "/v1/steering", headers=headers)
    assert response.is_success, f"GET /v1/steering: {response.describe()}"
    return {name: json.loads(response.body)[name] for name in ("weights", "drained")}


async def run_trial(cluster, faulty: str) -> None:
    healthy = next(name for name in cluster.origins if name != faulty)
    for name in cluster.origins:
        cluster.set_links(["operator"], [name], delay_s=NEAR_DELAY_S if name == faulty else FAR_DELAY_S)

    def set_fault(is_active: bool) -> None:
        mode = LINK_SILENT if is_active else LINK_OPEN
        if FAULT == "pause":
            cluster.pause_node(faulty) if is_active else cluster.resume_node(faulty)
        elif FAULT == "isolation":
            cluster.set_links([faulty], cluster.origins, mode)
        else:
            cluster.set_links(["operator"], [faulty], mode, NEAR_DELAY_S, is_one_way=not IS_CONTROL)

    set_fault(IS_CONTROL)
    byte_count = cluster.network.byte_counts["operator", faulty]
    first = asyncio.create_task(run_command(cluster, *COMMANDS[OPERATION][0], config=OPERATOR_CONFIG))
    if not IS_CONTROL:
        assert await wait_until(lambda: cluster.network.byte_counts["operator", faulty] > byte_count, 5)
        # The ClientHello has arrived. The read arrives after 2 more one-way delays, and the update after 4.
        await asyncio.sleep(3 * NEAR_DELAY_S)
        set_fault(True)
    results = [await first, await run_command(cluster, *COMMANDS[OPERATION][1], config=OPERATOR_CONFIG)]
    expected = await fetch_policy(cluster, healthy)
    set_fault(False)
    await asyncio.sleep(2)
    actual = await fetch_policy(cluster, healthy)
    log_event(f"{FAULT} of {faulty}: exit statuses {[status for status, _ in results]}")
    assert results[1][0] == 0, f"the second command failed: {results[1][1]}"
    cluster.counts["trials"] += 1
    if actual != expected:
        cluster.add_violation(
            "reverted", f"the policy was {expected} after the second command, and is {actual} after {faulty} returned"
        )


async def run_scenario(cluster) -> None:
    text = cluster.insert_proxies(cluster.config_path.read_text(), "operator", cluster.origins, HTTPS_OFFSET)
    (cluster.directory / OPERATOR_CONFIG).write_text(text)
    for trial_index in range(int(TRIAL_COUNT)):
        await run_trial(cluster, cluster.origins[trial_index % 3])
        await cluster.wait_until_ready(cluster.origins)


if __name__ == "__main__":
    run_case(run_scenario, Cluster())
