"""A deleted stream is on air again within seconds, if one track of its running encoder started late or restarted alone.

Trigger: the video track joins 10 s after the audio, or stops for about 10 s and restarts alone. Later, DELETE.
The result depends on the phase, so the script uses 8 streams.
Expected: each stream stays deleted.
--control: both tracks start together.
"""

import asyncio

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def check_deletion(cluster, kind: str, phase_s: float) -> None:
    async def send_track(run: str, track: str, segments: range, delay_s=0.0) -> None:
        await asyncio.sleep(delay_s)
        encoder = ScriptedEncoder(cluster, run, stream, tracks=(track,))
        await encoder.send_inits()
        await encoder.send_segments(segments)

    stream = f"{kind}-{phase_s}"
    if IS_CONTROL:
        video_runs = [send_track("a", "video", range(19))]
    elif kind == "restart":
        video_runs = [send_track("a", "video", range(3)), send_track("b", "video", range(10), 16 + phase_s)]
    else:
        video_runs = [send_track("a", "video", range(5, 19), 10 + phase_s)]
    uploads = asyncio.gather(send_track("a", "audio", range(19)), *video_runs)
    await asyncio.sleep(27)
    assert (await cluster.send_to_origin(f"/v1/streams/{stream}", "DELETE", "admin")).is_success
    await uploads
    if tags := await read_tags(cluster, "video", stream):
        cluster.add_violation(
            "deleted stream returns", f"stream={stream} exists again, with {len(tags)} video fragments"
        )


async def run_scenario(cluster) -> None:
    await asyncio.gather(
        *[check_deletion(cluster, kind, phase_s) for kind in ("late", "restart") for phase_s in (0, 0.3, 0.7, 1.5)]
    )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
