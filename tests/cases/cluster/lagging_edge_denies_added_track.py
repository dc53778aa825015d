"""An edge that has not received the record of an added track answers 404 for that track.

Promise: P3a (a named part never gets 404 at another edge), P2d, and the read barrier of docs/playback-api.md.
Trigger: edge-2 is cut off from the shields, or with the argument `delay` is 100 ms from them, while a track is added.
`--control` declares the track when the stream is created.
Expected: edge-2 answers 200 or 503 for the playlist, the part and the initialization section that edge-1 names.
"""

from added_track_support import *


async def run_scenario(cluster, is_control):
    directory = await create_stream(cluster, "match", ["v0"] + ["a0"] * is_control) + "a0/"
    await publish_parts(cluster, "match", ["v0"], range(3), 0.33)
    fault = ("delay_s", 0.1) if "delay" in sys.argv else ("is_silent", [True, True])
    for shield in cluster.shields:
        cluster.set_link(("edge-2", shield), *fault)
    await asyncio.sleep(2)
    if not is_control:
        await add_track(cluster, "match", "a0")
    await publish_parts(cluster, "match", ["a0"], [0])
    response = await cluster.fetch_from_edge("edge-1", directory + "live.m3u8")
    assert response.is_success and 'URI="p0.m4s"' in response.get_text(), response.describe()
    names = ["live.m3u8", "p0.m4s", parse_playlist(response.get_text()).segments[0].init]
    responses = await asyncio.gather(*(cluster.fetch_from_edge("edge-2", directory + name) for name in names))
    log_event(f"edge-2: {[response.status for response in responses]}")
    return [f"a0/{name}: {response.describe()}" for name, response in zip(names, responses) if response.status == 404]


if __name__ == "__main__":
    run_case(run_scenario)
