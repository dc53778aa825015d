"""Upgrades of a cluster that `--previous-program` started."""

import asyncio
import json
import re
import signal

from ..cluster import Node
from ..faults import Injector
from ..fixture import Case
from ..playlist import decode_text
from .commands import expect_exit
from .gateway import fill_spool
from .load import STRESS_SETTINGS, run_faults, run_traffic
from .playback import fetch_url, find_steering_url


async def check_stored_state(case: Case) -> None:
    """Logs, snapshots, parts, the steering policy and a spool are whole after a crash of all old nodes."""
    cluster = case.cluster
    cluster.add_settings(STRESS_SETTINGS)
    await cluster.stop()
    await cluster.start()
    live, ended, deleted = [await case.create_stream("v0 a0") for _ in range(3)]
    for stream in (live, ended, deleted):
        # The tracks alternate, because an origin pads one that is silent for 6 s. Audio ends two segments early.
        for msn in range(40):
            await stream.publish_segments(range(msn, msn + 1), size=60_000)
            if msn < 38:
                await stream.publish_segments(range(msn, msn + 1), "a0")
        msn = await stream.insert_discontinuity()
        for track in ("v0", "a0"):
            await stream.publish_segments(range(msn, msn + 2), track)
    case.expect_status(await ended.send_ingest("POST", "/end"), 200, 204)
    case.expect_status(await deleted.delete_stream(), 200, 204)
    await expect_exit(case, 0, "steer --state-dir . --weights a=0,b=100")
    tracks = [(stream, track) for stream in (live, ended) for track in ("v0", "a0")]
    playlists = [await stream.get_playlist(track, entry="dvr") for stream, track in tracks]
    encoder = await fill_spool(case)

    await cluster.kill_nodes(*cluster.nodes)
    await cluster.stop()
    cluster.program = case.audited_program
    await cluster.start()

    for (stream, track), expected in zip(tracks, playlists, strict=True):
        playlist = await stream.get_playlist(track, entry="dvr")
        # The names of parts after an upgrade begin with an incarnation.
        hint_path = playlist.hint_path and re.sub(r"/[0-9a-f]{16}-", "/", playlist.hint_path)
        case.expect_equal((playlist.ended, hint_path), (expected.ended, expected.hint_path))
        for segment, expected_segment in zip(playlist.segments, expected.segments, strict=True):
            case.expect_equal(segment, expected_segment)
    case.expect_status(await deleted.send_ingest("GET"), 404)
    for edge in live.edges * 4:
        url = find_steering_url(decode_text(await edge.get(f"/live/{live.name}/master.m3u8?steering=true")))
        case.expect_equal(json.loads((await fetch_url(case, url)).body)["PATHWAY-PRIORITY"][0], "b")
    await live.publish_segments(range(msn + 2, msn + 3))
    await asyncio.sleep(4)
    await encoder.expect_published([*range(6)])
    for origin in cluster.origins:
        await cluster.kill_nodes(origin)
        await asyncio.sleep(1)
        await asyncio.gather(live.verify_window(), ended.verify_window())
        cluster.start_nodes(origin)
        await cluster.replace_nodes(*cluster.shields, *cluster.edges)
        await cluster.wait_until_ready(*cluster.nodes)


async def check_stored_history(case: Case) -> None:
    """`check` reads the previous program's history and publisher's record."""
    publisher = asyncio.create_task(
        expect_exit(case, 0, "publish --stream final --state-dir . --duration 12 --output-dir history")
    )
    await asyncio.sleep(4)
    url = f"{case.cluster.edges[0].http_url}/live/final/master.m3u8"
    await expect_exit(case, 0, f"fleet {url} --viewers 10 --duration 5 --output-dir history")
    await publisher

    async def list_passed_predicates() -> list[str]:
        lines = (await expect_exit(case, 0, "check history")).stdout.splitlines()
        return [line.split()[1] for line in lines if line.startswith("passed")]

    expected = await list_passed_predicates()
    case.expect("P1a" in expected, expected)
    case.cluster.program = case.audited_program
    case.expect_equal(await list_passed_predicates(), expected)


async def check_origins_first(case: Case) -> None:
    cluster = case.cluster
    await upgrade_under_load(case, [[node] for node in cluster.origins + cluster.shields + cluster.edges])


async def check_edges_first(case: Case) -> None:
    cluster = case.cluster
    await upgrade_under_load(case, [[node] for node in cluster.edges + cluster.shields + cluster.origins])


async def check_origins_together(case: Case) -> None:
    cluster = case.cluster
    await upgrade_under_load(case, [cluster.origins, *([node] for node in cluster.shields + cluster.edges)])


async def upgrade_under_load(case: Case, steps: list[list[Node]]) -> None:
    """Upgrades the nodes of each step together. Then one origin returns with a disk from before the upgrade."""
    async with run_traffic(case) as injector:
        for nodes in steps:
            await run_faults(*(upgrade_node(injector, node, case.audited_program) for node in nodes), rest_s=3)
        await run_faults(injector.restart_node(case.generator.choice(case.cluster.origins), 1, "old"))


async def upgrade_node(injector: Injector, node: Node, program: str) -> None:
    if not node.is_running():
        raise RuntimeError(f"{node.name} exited before its upgrade")
    node.command[0] = program
    await injector.restart_node(node, 0, "intact", signal.SIGTERM)
