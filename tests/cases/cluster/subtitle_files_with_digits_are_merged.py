"""Two whole-programme subtitle files whose names differ only in trailing digits become one track, which shows both languages at once.

Promise: WebVTT files reach viewers with their text, in a track with their `language`.
Trigger: `es.vtt?language=es` and `es-419.vtt?language=es-419`, each with ten minutes of cues. `cc1.vtt` and `cc3.vtt` do the same.
Expected: no track has the cues of both files. Refusing the second file is right too.
--control: the second file is called `es-latam.vtt`.
"""

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import end_stream, list_track_names
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cues

FILES = {"es.vtt?language=es": "ordenador", f"es-{'latam' if IS_CONTROL else 419}.vtt?language=es-419": "computadora"}


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    for index, (path, text) in enumerate(FILES.items()):
        body = build_webvtt((start_s + 0.1, start_s + 1.9, text) for start_s in range(0, 600, 2))
        response = await cluster.upload_file(encoder.run_path, path, body)
        if index and response.status in (400, 409):
            return
        require_success(response, path)
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    await end_stream(cluster)
    tracks = [track for track in await list_track_names(cluster) if track not in encoder.tracks]
    texts = {track: {text for _, _, text in await read_cues(cluster, track)} for track in tracks}
    log_event(f"texts={texts}")
    if not texts:
        raise RuntimeError("the stream has no text track")
    if any(len(words) > 1 for words in texts.values()):
        cluster.add_violation("merged tracks", f"texts={texts}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
