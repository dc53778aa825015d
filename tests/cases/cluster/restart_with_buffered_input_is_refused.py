"""Without run names, an encoder that restarts with buffered input is refused.

Trigger: ffmpeg copies a live feed from a pipe to its DASH output. It is killed after `first_s`, and restarted 1 s later at the same
URL. The feed then begins with `buffer_s` of media at once, as from an HLS input or a relay's GOP cache, and continues in real time.
Both options take lists, and each pair is one stream.
Expected: at most three segments of the second run are refused.
--control: nothing is buffered.
"""

import asyncio
import itertools
import subprocess

from support.bridge_feeds import capture_ffmpeg
from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_segment_samples, describe_segments, read_track
from support.runner import run_case

DURATION_S = 30


async def send_feed(cluster: GatewayCluster, stream: str, feed: bytes, buffer_s: float, stop_s: float) -> None:
    command = f"ffmpeg -v fatal -analyzeduration 200000 -fpsprobesize 0 -f flv -i - -map 0:v -map 0:a -c copy {DASH_MUXER} -http_opts".split()
    command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
    command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/{stream}/manifest.mpd")
    encoder = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)
    cluster.helper_processes.append(encoder)
    start_time, offset = get_time(), 13
    encoder.stdin.write(feed[:offset])
    while offset < len(feed):
        end = offset + 15 + int.from_bytes(feed[offset + 1 : offset + 4], "big")
        if (time_s := int.from_bytes(feed[offset + 4 : offset + 7], "big") / 1000) > stop_s:
            return encoder.kill()
        await asyncio.sleep(start_time + time_s - buffer_s - get_time())
        await asyncio.to_thread(encoder.stdin.write, feed[offset:end])
        offset = end
    encoder.stdin.close()
    await wait_for_exit(encoder)


async def restart_encoder(cluster: GatewayCluster, feeds: list[bytes], index: int, first_s: str, buffer_s: str) -> None:
    stream = f"first{first_s}-buffer{buffer_s}-{index}".replace(".", "_")
    await asyncio.sleep(0.4 * index)
    await send_feed(cluster, stream, feeds[0], 0, float(first_s))
    await asyncio.sleep(1)
    await send_feed(cluster, stream, feeds[1], 0 if IS_CONTROL else float(buffer_s), DURATION_S + 1)
    await asyncio.sleep(6)
    segments = await read_track(cluster, "stream0", stream)
    log_event(description := f"{stream}: {describe_segments(segments)}")
    if sum(count_segment_samples(segment) for segment in segments if segment.discontinuity) < 30 * (DURATION_S - 6):
        cluster.add_violation("refused", description)


async def run_scenario(cluster: GatewayCluster) -> None:
    feeds = [
        capture_ffmpeg(
            f"-f lavfi -i {source}=s=64x48:r=30:d={DURATION_S} -f lavfi -i anoisesrc=r=48000:d={DURATION_S} "
            f"{FIXED_GOP} -b:v 30k -c:a aac -aac_coder fast -b:a 32k -f flv -"
        )
        for source in ("testsrc2", "testsrc")
    ]
    pairs = itertools.product(
        get_option("first_s", "5,5,7").split(","), get_option("buffer_s", "8,10,12,18").split(",")
    )
    await asyncio.gather(*[restart_encoder(cluster, feeds, index, *pair) for index, pair in enumerate(pairs)])
    log_event(str(await cluster.get_gateway_counters()))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
