"""Without run names, a restarted encoder that is faster than real time is refused from when it reaches the old run's schedule.

Trigger: ffmpeg's DASH output is killed after `first_s` (4), and restarted 0.5 s later at the same URL with another picture. It
reads at `rate` (1.3) times real time for `duration_s` (12) of media, as when it catches up with its input. Four streams do this.
Expected: at most two segments of the second run are refused.
--control: the rate is 1.
"""

import asyncio

from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP, run_ffmpeg, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_segment_samples, describe_segments, read_track
from support.runner import run_case

RATE, FIRST_S, DURATION_S = (
    1 if IS_CONTROL else get_option("rate", 1.3),
    get_option("first_s", 4.0),
    get_option("duration_s", 12),
)


async def restart_encoder(cluster: GatewayCluster, stream: str, delay_s: float) -> None:
    await asyncio.sleep(delay_s)
    encoder = start_dash_output(cluster, f"-re -i {cluster.directory}/first.mp4 -c copy {DASH_MUXER}", stream)
    await asyncio.sleep(FIRST_S)
    encoder.kill()
    await asyncio.sleep(0.5)
    await wait_for_exit(
        start_dash_output(cluster, f"-readrate {RATE} -i {cluster.directory}/second.mp4 -c copy {DASH_MUXER}", stream)
    )
    await asyncio.sleep(8)
    segments = await read_track(cluster, "stream0", stream)
    log_event(description := f"{stream}: {describe_segments(segments)}")
    if sum(count_segment_samples(segment) for segment in segments if segment.discontinuity) < 30 * (DURATION_S - 4):
        cluster.add_violation("refused", description)


async def run_scenario(cluster: GatewayCluster) -> None:
    for name, source in ("first", "testsrc2"), ("second", "testsrc"):
        sources = f"-f lavfi -i {source}=s=64x48:r=30:d={DURATION_S} -f lavfi -i anoisesrc=r=48000:d={DURATION_S}"
        await run_ffmpeg(cluster, f"{sources} {FIXED_GOP} -c:a aac -aac_coder fast {name}.mp4")
    await asyncio.gather(*[restart_encoder(cluster, f"stream-{index}", 0.7 * index) for index in range(4)])
    log_event(str(await cluster.get_gateway_counters()))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
