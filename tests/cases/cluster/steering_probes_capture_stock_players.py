"""Stock players follow steering.

Trigger: viewers cannot reach edge-3, which is otherwise healthy, as behind a wrong firewall rule. 24
simulated viewers give the region enough steering requests for probes. Three hls.js players use only
edge-1 and edge-2. After 50 s, `livetier steer` moves everyone to provider b. `--control` leaves edge-3 reachable.
With `standby`, edge-2 is drained for 5 s while edge-3 restarts, and so is not yet known to be unreachable.
Expected: within 15 s, every player loads its media from provider b.
The bug: a probe sets a player's RELOAD-URI to edge-3. A stock player repeats that URL for ever, so it
never gets another steering manifest, although both of its own edges are healthy.
"""

import asyncio
import collections
import re
import subprocess
import sys

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.cluster import run_command
from support.environment import BASE_PORT, BINARY, HOST, IS_CONTROL, get_time, log_event

CLOSED_PORT = BASE_PORT + 192


async def run_scenario(cluster, browser) -> None:
    if not IS_CONTROL:
        for edge in cluster.edges:
            path = cluster.get_config_path(edge)
            text = path.read_text()
            for offset in (0, 1):
                binding = f'bind = "{HOST}:{cluster.ports["edge-3"] + offset}"'
                text = text.replace(binding, f'{binding}, advertise = "{HOST}:{CLOSED_PORT + offset}"')
            path.write_text(text)
        cluster.restart_nodes(cluster.edges)
        await cluster.wait_until_ready(cluster.edges)
    start_encoder(cluster, heights=(90,))
    await run_command(cluster, "steer", "--weights", "a=1000,b=1")
    await run_command(cluster, "drain", "edge-3")
    await wait_for_segment(cluster, 3)
    fleet_url = f"{get_edge_url(cluster, 'edge-1', use_tls=False)}/live/final/master.m3u8"
    arguments = ["fleet", fleet_url, "--viewers", "24", "--duration", "120", "--threads", "1", "--set", "steering=true"]
    cluster.helper_processes.append(
        subprocess.Popen([BINARY, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8?steering=true"
    players = [await browser.open_player("hls.js", url) for _ in range(3)]
    await asyncio.gather(*(player.require_playback() for player in players))
    if "standby" in sys.argv:
        await run_command(cluster, "drain", "edge-2")
    await run_command(cluster, "drain", "edge-3", "--undo")
    if "standby" in sys.argv:
        cluster.restart_nodes(["edge-3"])
        await asyncio.sleep(5)
        await run_command(cluster, "drain", "edge-2", "--undo")
    await asyncio.sleep(50)
    await run_command(cluster, "steer", "--weights", "a=0,b=100")
    await asyncio.sleep(15)
    for player in players:
        requests = (await player.get_observation())["requests"]
        polls = collections.Counter(
            (re.search(r"edge-\d", url)[0], status) for _, url, status in requests if "steering.json" in url
        )
        media_edges = {
            re.search(r"edge-\d", url)[0] for at_time, url, _ in requests if ".m4s" in url and at_time > get_time() - 3
        }
        log_event(f"media from {sorted(media_edges)}; steering polls {dict(polls)}")
        if "edge-1" in media_edges:
            cluster.add_violation("steering", "a player still uses provider a, 15 s after its weight became 0")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=3)
