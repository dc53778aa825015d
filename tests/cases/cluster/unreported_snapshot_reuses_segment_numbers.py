"""After an unreported restore of volume snapshots, a playlist keeps its URL and lists its earlier numbers with other media.

Promise: a rendition's number has one body, and a player's numbers never go back.
Trigger: all nodes stop. The origins' volumes are restored from snapshots that lack 12 parts, on rebooted machines, and without the
file `restored`. The shield and the edge start again with their disks, and the encoder continues.
Expected: the playlist's URL gets an error, or each number that it listed earlier has the same bytes.
`kind=cut_off`: a second edge is paused 18 parts before the snapshots, and resumes after the restore.
--control: the operator creates the file `restored`.
"""

import asyncio
import os
import shutil

from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, log_event
from support.playlist import parse_playlist
from support.procedures import list_position_files
from support.runner import run_case
from support.writers import PartWriter

PAUSED_EDGES = ["edge-2"] if get_option("kind", "") == "cut_off" else []


async def read_segments(cluster, directory: str) -> dict[int, bytes]:
    response = await cluster.fetch_from_edge("edge-1", directory + "live.m3u8")
    log_event(f"{directory}live.m3u8: {response.describe()}")
    uris = parse_playlist(response.body.decode()).segments if response.is_success else {}
    return {
        msn: require_success(await cluster.fetch_from_edge("edge-1", directory + uri), uri).body
        for msn, uri in uris.items()
    }


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    require_success(await stream.post_batch(12, 1000), "the first batch")
    await asyncio.sleep(1)
    for name in PAUSED_EDGES:
        cluster.pause_node(name)
        require_success(await stream.post_batch(18, 1000), "the batch that the edge misses")
        await asyncio.sleep(1)
    for name in cluster.origins:
        cluster.pause_node(name)
    for name in cluster.origins:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / "snapshot" / name)
    for name in cluster.origins:
        cluster.resume_node(name)
    require_success(await stream.post_batch(12, 1000), "the second batch")
    await asyncio.sleep(1)
    earlier_segments = await read_segments(cluster, stream.get_track_path())
    if max(earlier_segments) != 3 + 3 * len(PAUSED_EDGES):
        raise RuntimeError(f"the playlist has the unexpected segments {list(earlier_segments)}")
    position_files = [path for name in cluster.origins for path in list_position_files(cluster, name)]
    restarted_names = [name for name in cluster.names if name not in PAUSED_EDGES]
    for name in restarted_names:
        cluster.kill_node(name, is_quiet=True)
    for path in position_files:
        os.remove(path)
    for name in cluster.origins:
        # A volume's snapshot keeps the creation time of `log/stamp.v2`.
        directory, snapshot = cluster.get_data_directory(name), cluster.directory / "snapshot" / name
        for path in list(directory.rglob("*")):
            if path.is_file() and path.name != "stamp.v2":
                path.unlink()
        shutil.copytree(snapshot, directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("stamp.v2"))
        if IS_CONTROL:
            (directory / "restored").touch()
    for name in restarted_names:
        cluster.start_node(name)
    for name in PAUSED_EDGES:
        cluster.resume_node(name)
    if not await cluster.wait_until_ready(cluster.names, 30):
        raise RuntimeError("the cluster is not ready after the restore")
    track = (await stream.fetch_state())["tracks"][0]
    stream.positions["v0"] = 6 * track["next_msn"] + track["next_part"]
    for _ in range(18):
        require_success(await stream.put_part(1000), "an upload after the restore")
    await asyncio.sleep(2)
    segments = await read_segments(cluster, stream.get_track_path())
    if numbers := [msn for msn, body in earlier_segments.items() if segments.get(msn, body) != body]:
        cluster.add_violation("reused numbers", f"the same playlist lists the segments {numbers} with other bytes")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1 + len(PAUSED_EDGES)))
