"""A live dash.js viewer gets an error event when the stream ends. No fault.

Usage: dash_js_fails_at_stream_end.py [END_DELAY_SECONDS, default 0.3] [--control]
Trigger: ffmpeg exits, and `POST .../end` follows. If that is late, dash.js has requested a predicted segment, and gets 404.
Expected: the video element reaches `ended` without an error.
--control: dash.js only opens the stream after its end.
"""

import asyncio
import sys

from support.browser import Browser, get_edge_url, wait_for_segment
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

END_DELAY_S = next((float(argument) for argument in sys.argv[1:] if not argument.startswith("--")), 0.3)


async def run_scenario(cluster: GatewayCluster) -> None:
    async with Browser() as browser:
        encoder = start_dash_encoder(cluster, 16)
        await wait_for_segment(cluster, 3)
        url = f"{get_edge_url(cluster, 'edge-1')}/live/final/"
        documents = {"dash.js": "manifest.mpd"}
        players = {
            f"{kind}, live": await browser.open_player(kind, url + name)
            for kind, name in documents.items()
            if not IS_CONTROL
        }
        await wait_for_exit(encoder)
        await asyncio.sleep(END_DELAY_S)
        response = await cluster.send_to_origin("/v1/streams/final/end", "POST")
        assert response.is_success, response.describe()
        await asyncio.sleep(1)
        players |= {f"{kind}, replay": await browser.open_player(kind, url + name) for kind, name in documents.items()}
        await asyncio.sleep(25)
        for track in ("stream0", "stream1"):
            await count_published_samples(cluster, track)
        for name, player in players.items():
            observation = await player.get_observation()
            message = f"{name}: ended={observation['hasEnded']}, position={observation['samples'][-1][2]:.2f}, errors={observation['errors'][:1]}"
            if observation["errors"] or not observation["hasEnded"]:
                cluster.add_violation("end", message)
            else:
                log_event(message)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
