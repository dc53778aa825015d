"""The rewind playlist of a dead audio track names segments of its substitute that have expired.

Promise: media that a playlist names is fetchable, and leaves the playlists before it gets 404.
Trigger: a window of 20 s, and two audio tracks. One is padded with gaps. Its encoder then keeps repeating its next part, which gets
409 and stops the padding. The others continue for longer than the window.
Expected: each segment in the dead track's playlist gets 200.
--control: the dead track sends nothing more.
"""

import asyncio
import posixpath

from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time
from support.playlist import parse_playlist
from support.runner import run_case
from support.writers import PartWriter

DURATION_S = 80


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final", ("v0", "a0", "a1"), window_s=20).create_stream()
    started_at = get_time()
    for segment in range(DURATION_S // 2):
        for track in stream.tracks if segment < 2 else ("v0", "a0"):
            require_success(await stream.post_batch(6, 100, track), track)
        if segment >= 10 and not IS_CONTROL:
            await stream.put_part(100, "a1")
        directory = stream.get_track_path("a1")
        playlist = parse_playlist((await cluster.fetch_from_edge("edge-1", directory + "dvr.m3u8")).body.decode())
        for msn, uri in playlist.segments.items():
            path = posixpath.normpath(directory + uri)
            if msn not in playlist.gaps and (await cluster.fetch_from_edge("edge-1", path)).status == 404:
                cluster.add_violation("listed 404", f"the playlist of a1 names {uri}, which gets 404")
        if cluster.violations:
            return
        await asyncio.sleep(started_at + 2 * segment + 2 - get_time())


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
