"""In a stream without decode_time_us, an added track makes the DASH media times of all tracks step back.

Promise: docs/playback-api.md, DASH: "Without decode_time_us, media time counts from 0 after each discontinuity".
Trigger: the first segments of the stream have expired when a track is added.
`--control` has a window in which none expires.
Expected: segment N is listed at N times the segment duration.
"""

from added_track_support import *


async def run_scenario(cluster, is_control):
    directory = await publish_history(cluster, "match", 1, 1000, window_s=7200 if is_control else 6)
    for msn in range(1, 25):
        await publish_parts(cluster, "match", ["v0"], range(6 * msn, 6 * msn + 6), 0.2)
    assert is_control or (await cluster.fetch_from_edge("edge-1", directory + "v0/s4.m4s")).status == 404, (
        "segment 4 has not expired"
    )
    await add_track(cluster, "match", "v1")
    await publish_parts(cluster, "match", ["v0", "v1"], range(150, 159))
    manifest = (await cluster.fetch_from_edge("edge-1", "/live/match/manifest.mpd")).get_text()
    entries = re.findall(r'/(v\d)/.*?startNumber="(\d+)".*?<S t="(\d+)"', manifest)
    assert entries, "the manifest lists no segment"
    return [
        f"segment {msn} of {track} is listed at {time_us} us, not at {int(msn) * 1_999_998} us"
        for track, msn, time_us in entries
        if abs(int(time_us) - int(msn) * 1_999_998) > 1000
    ]


if __name__ == "__main__":
    run_case(run_scenario)
