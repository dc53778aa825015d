"""A restart that gives an audio track's name to another language publishes it in the old track, and relabels the whole window.

Promise: a name that is used for another language continues the track with that language, or is added as `NAME-audio`
(docs/sources.md).
Trigger: run a has `audio` in English, and run b has `audio` in Spanish.
Expected: `dvr.m3u8` offers the English media as English, and the Spanish media as Spanish.
--control: run b calls its track `audio2`.
"""

import re

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import fetch_text, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder, build_codec_init

LANGUAGES = {"a": "eng", "b": "spa"}


async def run_scenario(cluster: GatewayCluster) -> None:
    for run, language in LANGUAGES.items():
        track = "audio2" if IS_CONTROL and run == "b" else "audio"
        encoder = ScriptedEncoder(cluster, run, tracks=("video", track), run_path=f"final/run={run}")
        await encoder.send_inits(["video"])
        init = build_codec_init("Opus", language=language)
        await cluster.upload_file(encoder.run_path, f"{track}/init.mp4", init)
        await encoder.send_segments(range(4))
    playlist = await fetch_text(cluster, "dvr.m3u8")
    for language, track in re.findall(r'LANGUAGE="(\w+)".*URI="\w+/([\w-]+)/', playlist):
        contents = sorted({LANGUAGES[run] for run, _, _ in await read_tags(cluster, track)})
        log_event(f"{track} is declared as {language}, and has {contents}")
        if contents != [language]:
            cluster.add_violation("wrong language", f"{track} is declared as {language}, and has {contents}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
