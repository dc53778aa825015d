"""After an encoder's outage of over 20 s, every dash.js viewer freezes 90 s after it first sees the new period.

Trigger: the documented ffmpeg command is killed for 25 s. One player crosses the outage, and one joins after it.
Expected: both play 110 s after the restart.
--control: the outage lasts 10 s.
"""

import asyncio

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, log_event

FIRST_FRAME_NUMBER = 100_000
RECORD_BUFFERS = """window.buffers = new Set(); const append = SourceBuffer.prototype.appendBuffer;
SourceBuffer.prototype.appendBuffer = function (data) { buffers.add(this); return append.call(this, data); }; 0"""
DESCRIBE_BUFFERS = """`currentTime=${document.querySelector("video").currentTime}, ` +
`appendWindowEnd=${[...buffers].map((buffer) => buffer.appendWindowEnd)}`"""


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster)
    await wait_for_segment(cluster, 3)
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd"
    players = [await browser.open_player("dash.js", url)]
    await players[0].require_playback()
    encoder.kill()
    await asyncio.sleep(10 if IS_CONTROL else 25)
    start_encoder(cluster, first_frame_number=FIRST_FRAME_NUMBER)
    await asyncio.sleep(6)
    players.append(await browser.open_player("dash.js", url))
    for player in players:
        await player.evaluate(RECORD_BUFFERS)
    await asyncio.sleep(104)
    for name, player in zip(("earlier viewer", "later viewer"), players, strict=True):
        is_playing = await player.wait_until_playing(10, FIRST_FRAME_NUMBER)
        description = f"{name}: {await player.describe()}; {await player.evaluate(DESCRIBE_BUFFERS)}"
        if is_playing:
            log_event(description)
        else:
            cluster.add_violation("freeze", description)


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
