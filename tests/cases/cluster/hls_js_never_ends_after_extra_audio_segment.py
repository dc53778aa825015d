"""hls.js never reaches the end of a stream whose encoder finished on a segment boundary. No fault.

Trigger: the documented ffmpeg command sends exactly 16 s, and `POST .../end` follows. AAC's last frame then opens an audio
segment of 21 ms that the video lacks.
Expected: each video element reaches `ended` within 25 s, without an error.
--control: ffmpeg sends 15 s, so both tracks end inside one segment.
"""

import asyncio

from support.browser import Browser, get_edge_url, wait_for_segment
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    async with Browser() as browser:
        encoder = start_dash_encoder(cluster, 15 if IS_CONTROL else 16)
        await wait_for_segment(cluster, 3)
        url = f"{get_edge_url(cluster, 'edge-1')}/live/final/"
        documents = {"hls.js": "master.m3u8"}
        players = {f"{kind}, live": await browser.open_player(kind, url + name) for kind, name in documents.items()}
        await wait_for_exit(encoder)
        await asyncio.sleep(0.3)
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
