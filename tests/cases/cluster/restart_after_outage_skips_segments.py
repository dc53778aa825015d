"""An edge that restarts after it has refused its viewers for 40 s gives them only the newest 30 s.

Promise: P2a.
Trigger: edge-1 refuses reloads because its links are too `slow` or are `cut`, or it has a `pause` and then runs for
4 s. It is then restarted, with working links. `--control` omits the restart.
Expected: a plain reload starts no later than the last segment that the viewer was told of.
"""

import signal

from added_track_support import *


async def run_scenario(cluster, is_control):
    path = await create_stream(cluster, "match", ["v0"]) + "v0/live.m3u8"
    part_bytes, published_count = 2000 if "pause" in sys.argv else 100_000, 0

    async def publish_stream():
        nonlocal published_count
        while True:
            await publish_parts(cluster, "match", ["v0"], [published_count], 0.3, part_bytes)
            published_count += 1

    publisher = asyncio.create_task(publish_stream())
    await asyncio.sleep(13)
    position = parse_playlist((await cluster.fetch_from_edge("edge-1", path)).get_text()).last_position[0]

    def set_fault(is_active):
        if "pause" in sys.argv:
            cluster.signal_node("edge-1", signal.SIGSTOP if is_active else signal.SIGCONT)
        elif "cut" in sys.argv:
            cluster.set_link(("edge-1", "shield-1"), "is_refusing", is_active)
        else:
            cluster.set_link(("edge-1", "shield-1"), "bytes_per_s", 200_000 * is_active)

    set_fault(True)
    counts = collections.Counter()
    while published_count < 6 * (position + 21) and not publisher.done():
        if "pause" not in sys.argv:
            response = await cluster.fetch_from_edge("edge-1", path)
            counts[response.status, await cluster.is_ready("edge-1")] += 1
            if response.is_success:
                position = parse_playlist(response.get_text()).last_position[0]
        await asyncio.sleep(1)
    log_event(f"(status, is_ready) during the fault: {dict(counts)}")
    set_fault(False)
    await asyncio.sleep(4 * ("pause" in sys.argv))
    if not is_control:
        cluster.kill_node("edge-1")
        cluster.start_node("edge-1")
    for _ in range(20):
        await asyncio.sleep(0.5)
        if (response := await cluster.fetch_from_edge("edge-1", path)).is_success:
            break
    publisher.cancel()
    assert response.is_success, response.describe()
    first_msn = parse_playlist(response.get_text()).first_msn
    return [f"MEDIA-SEQUENCE {first_msn}, but the viewer is at {position}"] * (first_msn > position)


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, edge_count=1)
