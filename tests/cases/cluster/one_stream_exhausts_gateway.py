"""An encoder with a token for one stream stops the other streams of its gateway.

Trigger: all nodes are healthy. With `resource=spool`, ffmpeg sends a clip without `-re`, and `spool_limit_mib` is 64.
With `resource=buffer` and default settings, 17 uploads stall within a fragment of almost 16 MiB.
Expected: every segment of the other stream gets 200, and is published within 2 s while the first one sends.
--control: ffmpeg has `-re`, or the uploads stall after 1 MiB.
"""

import asyncio
import json
import subprocess

from support.environment import HOST, IS_CONTROL, get_option, get_time, log_event
from support.gateway import GatewayCluster, create_stream_token, log_gateway_counters
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import TIMESCALE, ScriptedEncoder, build_fragment, build_init

RESOURCE = get_option("resource", "spool")
MAX_DELAY_S = 2


async def send_incomplete_fragment(cluster, token: str, segment: int) -> None:
    fragment = build_fragment(segment * 2 * TIMESCALE, 2 * TIMESCALE, True, bytes((16 << 20) - 4096))
    _, writer = await asyncio.open_connection(HOST, cluster.get_gateway_port())
    writer.write(
        f"PUT /v1/cmaf/other/video/{segment}.m4s HTTP/1.1\r\nHost: {HOST}\r\nContent-Length: {len(fragment)}\r\n"
        f"Authorization: Bearer {token}\r\n\r\n".encode()
        + fragment[: 1 << 20 if IS_CONTROL else -1]
    )
    await asyncio.sleep(25)
    writer.close()


async def start_other_encoder(cluster, token: str) -> list[asyncio.Task]:
    if RESOURCE == "buffer":
        await cluster.upload_file("other", "video/init.mp4", build_init("video"), token=token)
        tasks = []
        for segment in range(17):
            tasks.append(asyncio.create_task(send_incomplete_fragment(cluster, token, segment)))
            await asyncio.sleep(0.1)
        return tasks
    clip_path = cluster.directory / "clip.mp4"
    command = [
        "ffmpeg",
        "-v",
        "error",
        "-nostdin",
        *["-re"] * IS_CONTROL,
        "-stream_loop",
        "5000",
        "-i",
        clip_path,
        "-c",
        "copy",
    ]
    command += [
        "-f",
        "dash",
        "-streaming",
        "1",
        "-ldash",
        "1",
        "-seg_duration",
        "2",
        "-frag_type",
        "duration",
        "-frag_duration",
        "0.333",
        "-use_timeline",
        "0",
        "-format_options",
        "movflags=+cmaf",
        "-method",
        "PUT",
        "-ignore_io_errors",
        "1",
    ]
    command += [
        "-http_opts",
        f"headers='Authorization: Bearer {token}'",
        f"http://{HOST}:{cluster.get_gateway_port()}/v1/cmaf/other/manifest.mpd",
    ]
    cluster.helper_processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    return []


async def measure_max_delay(cluster, start_time: float, end_time: float) -> float:
    """Returns the longest time by which the origins trail an encoder that began at `start_time`."""
    max_delay_s = 0.0
    while (request_time := get_time()) < end_time:
        response = await cluster.send_to_origin("/v1/streams/final")
        if response.status == 200:
            tracks = json.loads(response.body)["tracks"]
            published_s = min(2 * track["next_msn"] + track["next_part"] / 3 for track in tracks)
            max_delay_s = max(max_delay_s, request_time - start_time - published_s)
        await asyncio.sleep(0.5)
    return max_delay_s


async def run_scenario(cluster) -> None:
    token = (await create_stream_token(cluster, "other"))["token"]
    subprocess.run(
        [
            "ffmpeg",
            "-v",
            "error",
            "-nostdin",
            "-f",
            "lavfi",
            "-i",
            "testsrc2=s=320x180:r=30",
            "-t",
            "2",
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-g",
            "60",
            "-b:v",
            "1000k",
            "clip.mp4",
        ],
        cwd=cluster.directory,
        check=True,
    )
    encoder = ScriptedEncoder(cluster, payload_bytes=100_000)
    await encoder.send_inits()
    start_time, task = get_time(), asyncio.create_task(encoder.send_segments(range(13)))
    await asyncio.sleep(6)
    other_tasks = await start_other_encoder(cluster, token)
    delay_s = await measure_max_delay(cluster, start_time, start_time + 25)
    log_event(f"the other stream trails by at most {delay_s:.1f} s")
    if delay_s > MAX_DELAY_S:
        cluster.add_violation("other stream", f"a part is published {delay_s:.1f} s late")
    await task
    await asyncio.sleep(1)
    await log_gateway_counters(cluster)
    for track in encoder.tracks:
        tags = set(await read_tags(cluster, track))
        if missing := [
            segment for segment in range(13) if any(("a", segment, index) not in tags for index in range(6))
        ]:
            statuses = [encoder.statuses[track, segment] for segment in missing]
            cluster.add_violation(
                "other stream", f"{track}: segments {missing} are not published whole; statuses {statuses}"
            )
    for other_task in other_tasks:
        other_task.cancel()


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(settings="[gateway]\nspool_limit_mib = 64" * (RESOURCE == "spool")))
