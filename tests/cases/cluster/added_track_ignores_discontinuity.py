"""The history of an added track gets the stream's newest discontinuity number.

Promise: P2b (one number has one discontinuity count in all playlists).
Trigger: segments 0 and 1, a discontinuity, segments 2 and 3; then `PUT .../tracks/v1?from_msn=0`, and v1's segments 0 to 3.
With the argument `pending`, v1 sends segments 0 and 1 before any track has sent segment 2.
`--control` uses from_msn=2.
Expected: each segment has the same discontinuity number and date in v0 and v1, or the origin refuses the request.
"""

from added_track_support import *


async def run_scenario(cluster, is_control):
    directory, first_msn = await create_stream(cluster, "match", ["v0"]), 2 * is_control
    await publish_parts(cluster, "match", ["v0"], range(12))
    await require_ingest(cluster, "match/discontinuity", "POST")
    await asyncio.sleep(6)
    if "pending" not in sys.argv:
        await publish_parts(cluster, "match", ["v0"], range(12, 24))
    await add_track(cluster, "match", "v1", f"?from_msn={first_msn}")
    first_msn = json.loads((await require_ingest(cluster, "match", "GET")).body)["tracks"][1]["next_msn"]
    await publish_parts(cluster, "match", ["v1"], range(6 * first_msn, 24))
    if "pending" in sys.argv:
        await publish_parts(cluster, "match", ["v0"], range(12, 24))
    identities = {}
    for track in ("v0", "v1"):
        playlist = parse_playlist((await cluster.fetch_from_edge("edge-1", f"{directory}{track}/dvr.m3u8")).get_text())
        identities[track] = [(segment.msn, segment.discontinuity, segment.date_us) for segment in playlist.segments]
        log_event(f"{track}: {identities[track]}")
    manifest = (await cluster.fetch_from_edge("edge-1", "/live/match/manifest.mpd")).get_text()
    log_event(" ".join(re.findall(r'<Period [^>]*>|startNumber="\d+"|<S [^>]*>', manifest)))
    return [
        f"(msn, discontinuity, date_us) is {first} in v0 and {second} in v1"
        for first, second in zip(*identities.values())
        if first != second
    ]


if __name__ == "__main__":
    run_case(run_scenario)
