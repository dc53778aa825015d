"""After a long loss of the quorum, the gateway's backlog moves the live playlist past viewers that play in real time.

Usage: gateway_long_outage_gap.py [--control]
Promise: P2a. A reload that names a segment inside the window never gets a playlist that starts after it.
Trigger: the origins lose their quorum for 42 s while an encoder uploads to the gateway. The gateway then publishes every part.
Expected: each viewer continues at its next part. The viewers follow Retry-After, resume where they stalled, and buffer
at most 4 s or, for comparison, without limit.
--control uses an outage of 15 s, which the 30 s playlist covers.
"""

from suspects_support import *


async def play_track(cluster, directory: str, max_buffer_s: float) -> None:
    client = Client(cluster, cluster.ports["edge-1"] + 1)
    next_msn, buffer_end_time = None, 0.0
    while True:
        await asyncio.sleep(max(0, buffer_end_time - max_buffer_s - get_time()))
        uri = "live.m3u8" if next_msn is None else f"live.m3u8?_HLS_msn={next_msn}"
        response = await client.send_request(directory + uri)
        if response.is_success:
            playlist = parse_playlist(response.body.decode())
            next_msn = max(playlist.segments) if next_msn is None else next_msn
            if playlist.first_msn > next_msn:
                segment = await client.send_request(f"{directory}s{next_msn}.m4s")
                cluster.add_violation(
                    "gap",
                    f"max_buffer_s={max_buffer_s}: {uri} got 200 with MEDIA-SEQUENCE:{playlist.first_msn}, "
                    f"although s{next_msn}.m4s gets {segment.status}",
                )
                return
            response = await client.send_request(directory + playlist.segments[next_msn])
        if response.is_success:
            next_msn, buffer_end_time = next_msn + 1, max(buffer_end_time, get_time()) + 2
            cluster.counts[f"segments with max_buffer_s={max_buffer_s}"] += 1
        else:
            await asyncio.sleep(1)


async def run_scenario(cluster) -> None:
    outage_s = 15 if IS_CONTROL else 42
    encoder = CmafEncoder(cluster, encode_track(2 * ((outage_s + 26) // 2)))
    upload = asyncio.create_task(encoder.upload_track())
    await asyncio.sleep(5)
    directory = f"/live/final/{(await fetch_stream_state(cluster))['epoch']}/video/"
    viewers = [
        asyncio.create_task(play_track(cluster, directory, max_buffer_s))
        for max_buffer_s in (4, 4, float("inf"), float("inf"))
    ]
    await asyncio.sleep(3)
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(outage_s)
    cluster.set_links(cluster.origins, cluster.origins)
    await upload
    for viewer in viewers:
        viewer.result() if viewer.done() else viewer.cancel()
    await wait_for_empty_spool(cluster)
    if lost := encoder.list_lost_fragments((await fetch_published_media(cluster))[0]):
        cluster.add_violation("data loss", f"{len(lost)} fragments that got 200 were never published")


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1, has_gateway=True)
