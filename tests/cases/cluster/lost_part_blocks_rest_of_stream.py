"""One lost segment makes the intact rest of a stream unusable.

Trigger: the origins are restored from copies in which `parts/` was copied one segment before `log/`, so the log names a
segment without bytes. A recovery from one survivor can have the same result. `--control` copies `parts/` last.
  kind=playlist  The encoder has stopped, and the shield and the edge restart with empty caches.
                 Expected (docs/runbook.md: "Those parts are unavailable, and the rest plays"): playlists get 200.
  kind=archive   The stream continues for 20 segments, and ends. The operator follows docs/archive.md, which says to write
                 the rest to another `--output`. Expected: the two archives have all intact segments.
"""

import asyncio
import os
import shutil

from support.archives import read_archive_tracks
from support.cluster import Cluster, empty_caches, run_command
from support.environment import IS_CONTROL, get_option, log_event, require_condition
from support.procedures import find_position_file
from support.runner import run_case
from support.writers import PartWriter

LOST_MSN = 10


async def restore_origins(cluster, writer: PartWriter) -> None:
    def copy_subdirectory(subdirectory: str) -> None:
        for name in cluster.origins:
            target = cluster.directory / "backup" / name / subdirectory
            shutil.copytree(cluster.get_data_directory(name) / subdirectory, target, dirs_exist_ok=True)

    copy_subdirectory("parts")
    await writer.post_batch(6, 1000)
    await asyncio.sleep(1)
    copy_subdirectory("log")
    if IS_CONTROL:
        copy_subdirectory("parts")
    for name in cluster.origins:
        position_path = find_position_file(cluster, name)
        cluster.kill_node(name)
        os.remove(position_path)
    for name in cluster.origins:
        cluster.wipe_disk(name)
        shutil.copytree(cluster.directory / "backup" / name, cluster.get_data_directory(name))
        cluster.start_node(name)
    require_condition(await cluster.wait_until_ready(cluster.names, 30), "the restored cluster is not ready")


async def check_playlists(cluster) -> None:
    await empty_caches(cluster)
    for _ in range(3):
        await asyncio.sleep(8)
        response = await cluster.fetch_from_edge("edge-1", "/live/final/dvr.m3u8")
        log_event(f"ready={cluster.is_ready('edge-1')} {response.describe()}")
    if not response.is_success:
        cluster.add_violation("playlist", f"dvr.m3u8 gets {response.describe()}")


async def check_archives(cluster, writer: PartWriter) -> None:
    await writer.post_batch(6 * 20, 1000)
    await run_command(cluster, "stream", "end", "final")
    msns = set()
    for output in ("first", "rest"):
        log_event((await run_command(cluster, "archive", "final", "--output", output))[1].splitlines()[-1][:100])
        msns |= {segment.msn for segment in read_archive_tracks(cluster.directory / output)["v0"]}
    if missing_msns := sorted(set(range(writer.positions["v0"] // 6)) - msns - {LOST_MSN}):
        cluster.add_violation("archive", f"no archive has the intact segments {missing_msns}")


async def run_scenario(cluster) -> None:
    writer = await PartWriter(cluster).create_stream()
    await writer.post_batch(6 * LOST_MSN, 1000)
    await asyncio.sleep(1)
    await restore_origins(cluster, writer)
    await (check_archives(cluster, writer) if get_option("kind", "") == "archive" else check_playlists(cluster))


if __name__ == "__main__":
    run_case(run_scenario, Cluster(1, 1, has_proxies=False))
