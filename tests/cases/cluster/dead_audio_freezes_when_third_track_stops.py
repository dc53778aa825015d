"""The playlist of a dead audio track stops when an unrelated audio track stops, although its substitute keeps running.

Promise: a dead audio track's playlist lists the segments of a running track with the same codec, and playlists do not
trail the live edge while a path exists.
Trigger: a stream has three audio tracks. a1 is dead, and its playlist names the segments of a0. Then a2 stops.
Expected: the playlist of a1 names each segment of a0 within 3 s of its completion.
--control: a2 keeps running.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event, require_condition
from support.runner import run_case
from support.writers import LiveWriter

MAX_DELAY_S = 3


async def run_scenario(cluster) -> None:
    writer = await LiveWriter(cluster, "final", dict.fromkeys(["v0", "a0", "a1", "a2"], 500)).create_stream()
    await writer.send_live_parts(12)
    await writer.send_live_parts(50, ["v0", "a0", "a2"])
    newest = (await writer.fetch_playlist("a1")).segments[-1]
    require_condition("a0/" in newest.path, f"a1 ends with {newest}")
    log_event(f"a1 ends with {newest.path}; a2 {'continues' if IS_CONTROL else 'stops'}")
    publisher = asyncio.create_task(writer.send_live_parts(48, ["v0", "a0"] + ["a2"] * IS_CONTROL))
    listed_at = {"a0": {}, "a1": {}}
    while not publisher.done():
        for track, times in listed_at.items():
            for segment in (await writer.fetch_playlist(track)).segments:
                if segment.path and segment.msn > newest.msn:
                    times.setdefault(segment.msn, get_time())
        await asyncio.sleep(0.1)
    delays_s = {msn: round(listed_at["a1"].get(msn, get_time()) - time, 2) for msn, time in listed_at["a0"].items()}
    log_event(f"delay of a1 after a0, by segment: {delays_s}")
    if max(delays_s.values()) > MAX_DELAY_S:
        cluster.add_violation("stall", f"a1 named a complete segment of a0 {max(delays_s.values())} s late")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
