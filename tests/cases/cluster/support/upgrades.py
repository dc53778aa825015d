"""The upgrade from release 0.1.0 or 0.2.0, for a `GatewayCluster` that `use_previous_release` has prepared."""

import asyncio

from .environment import require_condition
from .gateway import GatewayCluster


async def terminate_nodes(cluster: GatewayCluster, names) -> None:
    """Sends SIGTERM, and waits for the exits."""
    for name in names:
        cluster.processes[name].terminate()
    for name in names:
        await asyncio.to_thread(cluster.processes.pop(name).wait)


async def upgrade_nodes(cluster: GatewayCluster, keeps_release=False) -> None:
    """Takes steps 3 to 5 of the upgrade in CHANGELOG.md. The origins are stopped, and so may the gateways be."""
    cluster.binaries = cluster.binaries if keeps_release else {}
    for names in (cluster.gateways, cluster.origins, cluster.shields, cluster.edges):
        await terminate_nodes(cluster, [name for name in names if name in cluster.processes])
        for name in names:
            cluster.start_node(name)
        is_ready = await cluster.wait_until_ready(names, 1 if names is cluster.gateways else 20)
        require_condition(is_ready or names is cluster.gateways, f"nodes={names} are not ready after the upgrade")
