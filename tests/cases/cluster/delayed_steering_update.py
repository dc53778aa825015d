"""A `steer` or `drain` that timed out at one origin takes effect again later, and reverts a newer update.

Usage: delayed_steering_update.py [{steer,drain}] [{partition,isolation,pause}] [TRIAL_COUNT] [--control]
Promises: OP-9 and OP-10 (`steer` and `drain` work with one origin down), and IN-1 (every reply reflects all acknowledged requests).
Trigger: the link from the operator to an origin is silenced (`isolation`: its links to the other origins; `pause`: SIGSTOP)
after it has answered the command's read, and before
the command's update arrives. The command repeats the update at another origin and exits with 0. A second command sets the
opposite and exits with 0. Then the link returns, and delivers the first update.
Expected: the policy is that of the second command.
--control starts the same fault before the first command instead of during it.
"""

from suspects_support import *

OPERATION, FAULT, TRIAL_COUNT = ARGUMENTS + ["steer", "partition", "3"][len(ARGUMENTS) :]
COMMANDS = {
    "steer": (["steer", "--weights", "a=100,b=0"], ["steer", "--weights", "a=0,b=100"]),
    "drain": (["drain", "edge-1"], ["drain", "edge-1", "--undo"]),
}
NEAR_DELAY_S, FAR_DELAY_S = 0.15, 0.25


async def fetch_policy(cluster, origin: str) -> dict:
    headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
    response = await cluster.send_once(cluster.ports[origin] + 1, "/v1/steering", headers=headers)
    assert response.is_success, f"GET /v1/steering: {response.describe()}"
    return {name: json.loads(response.body)[name] for name in ("weights", "drained")}


async def run_trial(cluster, proxies: dict[str, TcpProxy], faulty: str) -> None:
    healthy = next(name for name in cluster.origins if name != faulty)
    for name, proxy in proxies.items():
        proxy.delay_s = NEAR_DELAY_S if name == faulty else FAR_DELAY_S

    def set_fault(is_active: bool) -> None:
        if FAULT == "pause":
            cluster.pause_node(faulty) if is_active else cluster.resume_node(faulty)
        elif FAULT == "isolation":
            cluster.set_links([faulty], cluster.origins, LINK_SILENT if is_active else LINK_OPEN)
        else:
            proxies[faulty].holds_new_connections = is_active
            for connection in proxies[faulty].connections:
                connection.is_held[:] = [is_active, is_active and IS_CONTROL]

    set_fault(IS_CONTROL)
    started_at = get_time()
    first = asyncio.create_task(run_command(cluster, *COMMANDS[OPERATION][0], config="operator.toml"))
    assert await wait_until(
        lambda: any(connection.accepted_at > started_at for connection in proxies[faulty].connections), 5
    )
    # The TLS handshake takes 2 one-way delays. The read arrives after 3, and the update after 5.
    await asyncio.sleep(proxies[faulty].connections[-1].accepted_at + 4 * NEAR_DELAY_S - get_time())
    set_fault(True)
    results = [await first, await run_command(cluster, *COMMANDS[OPERATION][1], config="operator.toml")]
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
    text, proxies = (cluster.directory / "livetier.toml").read_text(), {}
    for index, name in enumerate(cluster.origins):
        proxies[name] = await TcpProxy(BASE_PORT + 100 + index, cluster.ports[name]).start()
        binding = f'bind = "{HOST}:{cluster.ports[name]}"'
        text = text.replace(binding, f'{binding}, advertise = "{HOST}:{proxies[name].listen_port}"')
    (cluster.directory / "operator.toml").write_text(text)
    for trial_index in range(int(TRIAL_COUNT)):
        await run_trial(cluster, proxies, cluster.origins[trial_index % 3])
        await cluster.wait_until_ready(cluster.origins)


if __name__ == "__main__":
    run_audit(run_scenario)
