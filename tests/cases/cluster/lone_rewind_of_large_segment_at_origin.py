"""The only viewer of an idle cluster gets 503 for old segments with large parts, because of the origin's queue.

Promise: P3a (a listed segment starts within 1 s) and P5b (no refusal without overload).
Trigger: no fault. A stream of 20 Mbit/s has segments of 6 s in 6 parts. One viewer reads old segments in real time
through a cold shield, whose links to the origins have 60 Mbit/s. These are the parameters of R17, one tier higher.
Expected: each request gets 200 with the whole segment. With --control, the edge's link has that rate instead.
"""

from history_support import *

SEGMENT_COUNT = 8
PART_BYTES = 2_500_000
LINK_BYTES_PER_S = 7_500_000


async def run_scenario(cluster, is_control: bool) -> list[str]:
    async def send_checked(suffix: str, method="PUT", body=b"") -> dict:
        response = await cluster.send_ingest(f"final{suffix}", method, body)
        assert response.is_success, f"{method} {suffix}: {response.describe()}"
        return json.loads(response.body)

    caches = cluster.shields + cluster.edges
    for name in caches:
        cluster.kill_node(name)
    tracks = [{"name": "v0", "kind": "video", "bandwidth": 20_000_000, "codecs": "avc1.64001e"}]
    await send_checked("", body=json.dumps({"target_duration_s": 6, "part_target_s": 1, "tracks": tracks}).encode())
    await send_checked("/tracks/v0/init", body=b"init")
    epoch, bodies = (await send_checked("", "GET"))["epoch"], []
    for msn in range(SEGMENT_COUNT + 10):
        parts = [random.randbytes(PART_BYTES if msn < SEGMENT_COUNT else 100) for _ in range(6)]
        bodies.append(b"".join(parts))
        for index, body in enumerate(parts):
            query = f"duration_us=1000000&independent={int(index == 0)}&last={int(index == 5)}"
            await send_checked(f"/tracks/v0/parts/{msn}/{index}?{query}", body=body)
    for link in cluster.links:
        if link[0] in cluster.edges if is_control else link[0] in cluster.shields and link[1] in cluster.origins:
            cluster.set_link(link, "bytes_per_s", LINK_BYTES_PER_S)
    for name in caches:
        cluster.start_node(name)
    assert await cluster.wait_until_ready(cluster.names), "the nodes are not ready"
    playlist = await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/v0/dvr.m3u8")
    assert playlist.is_success and parse_playlist(playlist.get_text()).first_msn == 0, playlist.describe()

    violations = []
    for msn in range(SEGMENT_COUNT):
        response = await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/v0/s{msn}.m4s")
        log_event(f"s{msn}.m4s: {response.describe()}")
        if not response.is_success or response.body != bodies[msn]:
            violations.append(f"s{msn}.m4s: {response.describe()}")
        await asyncio.sleep(response.sent_at + 6 - get_time())
    return violations


if __name__ == "__main__":
    run_case(run_scenario, edge_count=1)
