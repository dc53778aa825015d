"""On low-latency HLS, Shaka gives the cues after an encoder's restart the time offset of an earlier run.

Trigger: a captioner posts a dated cue of 1 s every second, and the encoder restarts twice.
Expected: Shaka displays each cue that is posted while it plays the last run.
--control: no restart. --helpers adds the modules of docs/players.md.
"""

import asyncio
import json
import time

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.client import require_success
from support.environment import IS_CONTROL, log_event, require_condition
from support.writers import format_date

TEXT_TRACK = {"name": "english", "kind": "text", "bandwidth": 1000, "codecs": "wvtt", "language": "en"}
OBSERVE_CUES = """player.selectTextTrack(player.getTextTracks()[0]);
  window.displayed = new Set();
  void setInterval(() => {
    for (const track of document.querySelector("video").textTracks)
      for (const cue of track.activeCues ?? []) displayed.add(cue.text);
  }, 50)"""


async def count_missing_cues(cluster, player, prefix: str) -> int:
    texts = [f"{prefix}{index}" for index in range(8)]
    for text in texts:
        path = f"/v1/streams/final/tracks/english/cues?date={format_date(int(time.time()) + 1)}"
        body = f"WEBVTT\n\n00:00.000 --> 00:01.000\n{text}\n".encode()
        require_success(await cluster.send_to_origin(path, "POST", body=body), "a cue")
        await asyncio.sleep(1)
    await asyncio.sleep(8)
    displayed = await player.evaluate("[...displayed]")
    log_event(f"{await player.describe()}; displayed {displayed}")
    return len(set(texts) - set(displayed))


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 2)
    body = json.dumps(TEXT_TRACK).encode()
    require_success(await cluster.send_to_origin("/v1/streams/final/tracks/english", "PUT", body=body), "the track")
    await wait_for_segment(cluster, 4)
    player = await browser.open_player("shaka", f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8")
    await player.require_playback()
    await player.evaluate(OBSERVE_CUES)
    require_condition(await count_missing_cues(cluster, player, "a") < 3, "the first run's cues are missing")
    # Shaka replaces an offset of 0, which the first run has here.
    for first_frame_number in [] if IS_CONTROL else [100_000, 200_000]:
        await asyncio.sleep(5)
        encoder.terminate()
        await asyncio.sleep(0.3)
        encoder = start_encoder(cluster, first_frame_number=first_frame_number, heights=(90,))
        require_condition(await player.wait_until_playing(20, first_frame_number), await player.describe())
    if missing_count := await count_missing_cues(cluster, player, "b"):
        cluster.add_violation("cues", f"{missing_count} cues were not displayed")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
