"""A plain delta update skips segments that the viewer's last playlist of that rendition did not list.

Promise: P2b (a delta agrees with its base).
Trigger: the viewer loads v0, a batch of 10 segments is published, and it loads v1. It then switches back with
v0/live.m3u8?_HLS_skip=YES, while its v0 playlist is under 3 s old, so RFC 8216bis allows that request.
Expected: EXT-X-SKIP replaces only segments of the earlier v0 playlist. With --control, the viewer does not load v1.
"""

from audit_support import *


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=2, part_bytes=300)
    await publisher.create_stream()
    await publisher.prefill_history(30)
    await asyncio.sleep(1)
    client = Client(cluster, cluster.ports["edge-1"] + 1)

    async def fetch_playlist(track: str, query="") -> str:
        response = await client.send_request(f"{publisher.get_track_path(track)}live.m3u8{query}")
        assert response.is_success, f"{track}: {response.describe()}"
        return response.body.decode()

    base_end_msn, loaded_at = max(parse_playlist(await fetch_playlist("v0")).segments) + 1, get_time()
    await publisher.prefill_history(10)
    await asyncio.sleep(0.5)
    if "--control" not in sys.argv:
        await fetch_playlist("v1")
    text = await fetch_playlist("v0", "?_HLS_skip=YES")
    match = re.search(r"SKIPPED-SEGMENTS=(\d+)", text)
    skipped_end_msn = parse_playlist(text).first_msn + int(match[1] if match else 0)
    log_event(
        f"the base is {get_time() - loaded_at:.1f} s old and ends before {base_end_msn}; the delta lists from {skipped_end_msn}"
    )
    if skipped_end_msn > base_end_msn:
        cluster.add_violation("delta", f"{skipped_end_msn - base_end_msn} segments are in neither playlist")


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
