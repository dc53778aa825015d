"""When an SRT sender finishes, the bridge discards the media that it has received and acknowledged within its latency.

Promise: the bridge publishes its input. It logs that "a gateway has all its media".
Trigger: no fault. With a latency of 3 s, ffmpeg sends a file of 12 s and disconnects.
Expected: at most 0.5 s of the video are missing.
--control: the latency is 120 ms.
"""

from support.bridge import Bridge
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import count_segment_samples, end_stream, read_track
from support.runner import run_case

DURATION_S = 12


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_source(cluster, "feed.ts", DURATION_S)
    bridge = Bridge(cluster, "srt", "--srt-latency", "120" if IS_CONTROL else "3000")
    await bridge.wait_until_listening()
    if await bridge.send_file("feed.ts"):
        raise RuntimeError("the sender has failed")
    await bridge.wait_for_log("has ended, and a gateway has all its media")
    await end_stream(cluster)
    published_s = (
        sum(count_segment_samples(segment) for segment in await read_track(cluster, "video") if not segment.is_gap) / 30
    )
    log_event(f"published_s={published_s:.2f}")
    if published_s < DURATION_S - 0.5:
        cluster.add_violation("lost", f"{published_s:.1f} of {DURATION_S} s are published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
