"""The DASH manifest of a complete archive links subtitle segments that the archive lacks.

Promise (CHANGELOG.md): archives have every file that they link.
Trigger: a stream with subtitles is ended, and its last video segment has two frames. With `--control` it has 30.
Expected: every file that the archive's manifests name exists, and the edge serves each one that its manifest names.
"""

import asyncio

from support.archives import list_dash_paths, list_missing_files
from support.broadcast_history import BroadcastRun, BroadcastStream
from support.cluster import run_command
from support.environment import IS_CONTROL, log_event, require_condition
from support.gateway import GatewayCluster
from support.runner import run_case


async def run_scenario(cluster) -> None:
    stream = BroadcastStream(cluster, "final")
    await BroadcastRun(stream, "a", tracks=("hd", "audio")).send_media(9.0 if IS_CONTROL else 8.07)
    await asyncio.gather(*stream.uploads)
    await asyncio.sleep(1)
    await run_command(cluster, "stream", "end", "final")
    exit_status, output = await run_command(cluster, "archive", "final", "--output", "archive")
    require_condition(exit_status == 0 and "It is complete" in output, output)
    if missing_paths := list_missing_files(cluster.directory / "archive"):
        cluster.add_violation("archive", f"a complete archive links the absent files {missing_paths}")
    manifest = (await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")).body.decode()
    text_paths = [path for path in list_dash_paths(manifest) if "/subtitles/" in path]
    log_event(f"the edge's last subtitle segment is {text_paths[-1:]}")
    for path in text_paths:
        if not (response := await cluster.fetch_from_edge("edge-1", f"/live/final/{path}")).is_success:
            cluster.add_violation("edge", f"the listed {path} gets {response.describe()}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
