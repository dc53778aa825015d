"""P2a: viewers behind a stock cache continue where they stopped (docs/players.md: P2a holds behind a cache).

Trigger: four plain HLS viewers reload live.m3u8 through Varnish with its built-in VCL, which reuses its connections to
the edge. The edge is cut off from its shield for 40 s. With `--control`, each viewer has its own connection to the edge.
Expected: no playlist starts after the segment that follows the viewer's previous playlist.
The bug: the first viewer's reload moves the connection's position to the live edge, and the others get 30 s.
"""

import asyncio
import subprocess

from audit_support import BASE_PORT, HOST, LINK_SILENT, Client, Publisher, run_audit
from delivery_support import IS_CONTROL, parse_media_playlist

CACHE_PORT = BASE_PORT + 180


async def reload_playlist(cluster, port: int, path: str, index: int) -> None:
    client, next_msn = Client(cluster, port), None
    await asyncio.sleep(index / 2)
    while True:
        response = await client.send_request(path)
        cluster.counts[f"status {response.status}"] += 1
        if response.is_success:
            playlist = parse_media_playlist(response.body.decode())
            if next_msn is not None and playlist.media_sequence > next_msn:
                cluster.add_violation(
                    "gap", f"viewer {index} needs msn={next_msn}, got MEDIA-SEQUENCE:{playlist.media_sequence}"
                )
            next_msn = max(playlist.segments) + 1
        await asyncio.sleep(2)


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(20)
    publisher.start()
    edge_port = cluster.ports["edge-1"] + 1
    command = f"varnishd -F -j none -T none -a {HOST}:{CACHE_PORT} -b {HOST}:{edge_port} -s malloc,16m -n"
    cache = subprocess.Popen([*command.split(), cluster.directory / "varnish"], stderr=subprocess.DEVNULL)
    try:
        await asyncio.sleep(4)
        path = publisher.get_track_path("v0") + "live.m3u8"
        port = edge_port if IS_CONTROL else CACHE_PORT
        tasks = [asyncio.create_task(reload_playlist(cluster, port, path, index)) for index in range(4)]
        await asyncio.sleep(5)
        assert cluster.counts["status 200"] >= 4, "the viewers got no playlist"
        cluster.set_links(["edge-1"], cluster.shields, LINK_SILENT)
        await asyncio.sleep(40)
        cluster.set_links(["edge-1"], cluster.shields)
        await asyncio.sleep(9)
        for task in tasks:
            task.cancel()
    finally:
        cache.terminate()
        cache.wait()


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
