"""An edge that refuses HLS playlists as stale answers manifest.mpd with 200 and an old segment list.

Promise: docs/playback-api.md, "Read barrier" (a DASH manifest includes everything that was committed before the
request arrived), the 503 `stale`, and P3b.
Trigger: edge-2's links carry less than the stream. `--control` leaves them unlimited.
Expected: 503, or a manifest that lists every segment that had begun before the request.
"""

from added_track_support import *


def find_last_segment(manifest: str) -> int:
    count = sum(1 + int(repeat or 0) for repeat in re.findall(r'<S (?:t="\d+" )?d="\d+"(?: r="(\d+)")?/>', manifest))
    return int(re.search(r'startNumber="(\d+)"', manifest)[1]) + count - 1


async def run_scenario(cluster, is_control):
    directory, violations, requests = await create_stream(cluster, "match", ["v0"]), [], []
    await publish_parts(cluster, "match", ["v0"], range(6), 0.33, 100_000)
    for shield in cluster.shields * (not is_control):
        cluster.set_link(("edge-2", shield), "bytes_per_s", 200_000)

    async def check_manifest(index):
        manifest, playlist = await asyncio.gather(
            cluster.fetch_from_edge("edge-2", "/live/match/manifest.mpd"),
            cluster.fetch_from_edge("edge-2", directory + "v0/live.m3u8"),
        )
        if manifest.is_success and (last := find_last_segment(manifest.get_text())) < index // 6:
            violations.append(
                f"after part {divmod(index, 6)} the manifest ends at segment {last}; HLS: {playlist.status}"
            )

    for index in range(6, 48):
        await publish_parts(cluster, "match", ["v0"], [index], 0, 100_000)
        requests.append(asyncio.create_task(check_manifest(index)))
        await asyncio.sleep(0.32)
    await asyncio.gather(*requests)
    return violations


if __name__ == "__main__":
    run_case(run_scenario)
