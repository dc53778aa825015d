"""Once a growing WebVTT file spans over 30 s, its new cues get 200 and are dropped if they are slightly late.

Promise: a cue that is up to 30 s late is displayed for its whole duration, and a repeated cue is published once.
Trigger: no fault. A live captioner adds a cue to its file every 2 s, 2 s after the cue's start, and uploads the whole file.
Expected: every cue whose upload got 200 is displayed.
--control: each upload has only the new cue.
"""

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cue_texts

CUES = [(start_s + 0.1, start_s + 1.5, f"second {start_s}") for start_s in range(2, 46, 2)]


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder, confirmed = ScriptedEncoder(cluster, run_path="final/run=a"), []
    await encoder.send_inits()
    await cluster.upload_file(encoder.run_path, "english.vtt", build_webvtt([]))
    await encoder.send_segments([0])
    for index, cue in enumerate(CUES):
        await encoder.send_segments([index + 1])
        body = build_webvtt([cue] if IS_CONTROL else CUES[: index + 1])
        if (await cluster.upload_file(encoder.run_path, "english.vtt", body)).is_success:
            confirmed.append(cue[2])
    await encoder.send_segments(range(len(CUES) + 1, len(CUES) + 4))
    await end_stream(cluster)
    texts = await read_cue_texts(cluster)
    log_event(f"{len(confirmed)} cues got 200, and {len(texts)} are published")
    if not texts:
        raise RuntimeError("no cue is published")
    if missing := [text for text in confirmed if text not in texts]:
        cluster.add_violation("lost cues", f"{missing} got 200 and are not published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
