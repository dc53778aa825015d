"""The run `NAME.SUFFIX` is published with the subtitles and the advert breaks of the independent run `NAME`.

Promise: a run's cues are published only with that run's video, and a standby's events only after its takeover.
A run name may contain dots (docs/encoders.md).
Trigger: no fault. The run `encoder.b` is published, and the run `encoder` stands by on a second gateway. Both send cues, and
the standby sends an advert break.
Expected: only the cues of `encoder.b`, and no break. Refusing a name with a dot is right too.
--control: the published run is `encoder-b`.
"""

import asyncio

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert, list_event_tags
from support.gateway import GatewayCluster
from support.published import end_stream, format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cue_texts


async def send_with_cues(encoder: ScriptedEncoder, segments) -> None:
    for segment in segments:
        body = build_webvtt([(2 * segment + 4.2, 2 * segment + 5.5, f"{encoder.run}{segment}")])
        require_success(
            await encoder.cluster.upload_file(encoder.run_path, "english.vtt", body, encoder.gateway), "a cue"
        )
        await encoder.send_segments([segment])


async def run_scenario(cluster: GatewayCluster) -> None:
    active = ScriptedEncoder(cluster, "active", run_path="final/run=encoder-b" if IS_CONTROL else "final/run=encoder.b")
    standby = ScriptedEncoder(cluster, "standby", gateway="gateway-2", run_path="final/run=encoder")
    if set(await active.send_inits()) == {400}:
        return
    task = asyncio.create_task(send_with_cues(active, range(11)))
    await asyncio.sleep(4.5)
    await standby.send_inits()
    await send_with_cues(standby, range(3))
    fragment = build_event_fragment(6, 2, [(14, build_splice_insert(7, duration_s=30))])
    for path, body in ("scte35/init.mp4", EVENT_INIT), ("scte35/3.m4s", fragment):
        require_success(await cluster.upload_file(standby.run_path, path, body, standby.gateway), path)
    await asyncio.sleep(0.6)
    await send_with_cues(standby, range(3, 6))
    await task
    await end_stream(cluster)
    video = format_segments(await read_track(cluster, "video"))
    if "standby" in video:
        raise RuntimeError(f"the standby has taken over: {video}")
    texts = await read_cue_texts(cluster)
    log_event(f"video: {video}; cues: {texts}")
    if other_texts := [text for text in texts if text.startswith("standby")]:
        cluster.add_violation("other run's cues", f"{other_texts} are published with the active run's video")
    if tags := await list_event_tags(cluster):
        cluster.add_violation("other run's event", f"the standby's break is signalled: {tags}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
