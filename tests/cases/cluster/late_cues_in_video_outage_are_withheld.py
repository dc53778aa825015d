"""While the video of a named run is interrupted, its late cues are withheld, although the audio and the text continue.

Promise: a cue that is up to 30 s late is shown from the next part on (docs/subtitles.md).
Trigger: the video stops at 6 s, and returns at `return_s` (24). A live captioner uploads a cue of 1.5 s every 2 s, each 3 s late.
With `tracks=video,video2,audio`, a second rendition continues.
Expected: every cue is published, in order, and starts within 5 s of its time.
--control: the video continues.
"""

import asyncio

from support.client import require_success
from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cues

CUE_TIMES_S, DELAY_S, RETURN_S = range(3, 26, 2), 3, get_option("return_s", 24)


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(
        cluster, run_path="final/run=a", tracks=tuple(get_option("tracks", "video,audio").split(","))
    )

    async def upload_cues(cues: list) -> None:
        require_success(await cluster.upload_file(encoder.run_path, "en.vtt?language=en", build_webvtt(cues)), "cues")

    def is_omitted(track: str, segment: int) -> bool:
        return track == "video" and 6 <= 2 * segment < RETURN_S and not IS_CONTROL

    await encoder.send_inits()
    await upload_cues([])
    start_time, sender = get_time(), asyncio.create_task(encoder.send_segments(range(17), is_omitted=is_omitted))
    for time_s in CUE_TIMES_S:
        await asyncio.sleep(start_time + time_s + DELAY_S - get_time())
        await upload_cues([(time_s, time_s + 1.5, str(time_s))])
    await sender
    await end_stream(cluster)
    starts_s = {int(text): round(start_s, 1) for start_s, _, text in reversed(await read_cues(cluster, "en"))}
    log_event(description := f"the cues start at {dict(sorted(starts_s.items()))}")
    if any(starts_s.get(time_s, 1e9) > time_s + 5 for time_s in CUE_TIMES_S):
        cluster.add_violation("withheld", description)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
