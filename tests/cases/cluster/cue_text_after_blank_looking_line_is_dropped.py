"""A WebVTT cue loses all its text from the first line that has only a space or a no-break space, and the upload gets 200.

Promise: WebVTT files reach viewers with their text, and a mistake gets 400 with the line's number.
Trigger: a valid file whose cues have a line with only U+0020, as in YouTube's automatic captions, or only U+00A0 or U+3000, as
authors write to raise a line. In WebVTT only an empty line ends a cue.
Expected: every word is published. A 400 is right too.
--control: the same file without those lines.
"""

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import read_text_segments

LINES = [
    *("WEBVTT", "Kind: captions", "Language: en", ""),
    *("00:00:00.160 --> 00:00:01.900 align:start position:0%", " ", "alpha<00:00:00.480><c> bravo</c>", ""),
    *("00:00:02.100 --> 00:00:03.900", "charlie", "\u00a0", "delta", ""),
    *("00:00:04.100 --> 00:00:05.900", "\u3000", "echo", ""),
]
WORDS = ("alpha", "bravo", "charlie", "delta", "echo")


async def run_scenario(cluster: GatewayCluster) -> None:
    lines = [line for line in LINES if not (IS_CONTROL and line.isspace())]
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    response = await cluster.upload_file(encoder.run_path, "english.vtt", "\n".join(lines).encode())
    log_event(f"upload of english.vtt: {response.describe()}")
    if response.status == 400 and not IS_CONTROL:
        return
    require_success(response, "english.vtt")
    await encoder.send_inits()
    await encoder.send_segments(range(4))
    await end_stream(cluster)
    text = b"".join(await read_text_segments(cluster, "english")).decode()
    if not text:
        raise RuntimeError("the text track has no segment")
    if missing_words := [word for word in WORDS if word not in text]:
        cluster.add_violation("lost text", f"the published cues lack {missing_words}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
