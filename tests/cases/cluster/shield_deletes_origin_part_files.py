"""P4a, CF-1: acknowledged parts stay fetchable, and a configuration that cannot work is refused.

Trigger: each of three hosts runs one origin and one shield with the same `data_dir`, such as the host's media volume. A rehearsal
stream is published, the shields start, the rehearsal is deleted, and the match's history is published in batches. Later all nodes restart with their
disks. No disk fails, and nobody removes a file.
Expected: the configuration or the shields are refused, or every part is fetchable. --control keeps separate directories.
"""

import asyncio

from audit_support import Cluster, log_event, run_audit
from origin_support import IS_CONTROL, Stream, require_success
from storeleads_support import count_stored_bodies, count_unfetchable_parts

# A shield collects garbage every 15 s, and keeps an entry for two collections.
COLLECTION_WAIT_S = 33


async def run_scenario(cluster: Cluster) -> None:
    await cluster.start(excluded_names=cluster.shields + cluster.edges)
    rehearsal = await Stream(cluster, "rehearsal").create()
    require_success(await rehearsal.post_batch(12, 10_000), "rehearsal upload")
    await asyncio.sleep(0.5)
    for name in [] if IS_CONTROL else cluster.names:
        path = cluster.directory / f"{name}.toml"
        assert 'data/shield-1"' in path.read_text(), "the configuration has no data_dir of shield-1"
        path.write_text(path.read_text().replace("data/shield-", "data/origin-"))
    for name in cluster.shields + cluster.edges:
        cluster.start_node(name)
    are_all_ready = await cluster.wait_until_ready(cluster.names, 10)
    if all(cluster.processes[shield].poll() is not None for shield in cluster.shields):
        cluster.processes = {name: process for name, process in cluster.processes.items() if process.poll() is None}
        return log_event("the shields refused to start")
    assert are_all_ready, "the nodes are not ready after 10 s"
    require_success(await rehearsal.send_request("DELETE", ""), "deletion of the rehearsal")
    stream = await Stream(cluster, "final").create()
    # Shields do not prefetch a burst, so they keep no copy of their own.
    for _ in range(2):
        require_success(await stream.post_batch(240, 5000), "batch upload")
    sample = dict(list(stream.bodies.items())[::8])
    await asyncio.sleep(COLLECTION_WAIT_S)
    log_event(
        f"parts on disk: { {origin: count_stored_bodies(cluster, origin, sample.values()) for origin in cluster.origins} }"
    )
    log_event(
        f"files: {sorted(path.name for path in (cluster.get_data_directory('origin-1') / 'parts').glob('*.parts'))}"
    )
    cluster.restart_nodes(cluster.names)
    log_event(f"all ready after the restart: {await cluster.wait_until_ready(cluster.names)}")
    if failure_count := await count_unfetchable_parts(cluster, sample):
        cluster.add_violation("lost", f"{failure_count} of {len(sample)} sampled acknowledged parts are not fetchable")


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, shield_count=3, edge_count=1)
