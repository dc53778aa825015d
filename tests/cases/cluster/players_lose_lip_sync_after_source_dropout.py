"""After a dropout of the encoder's source, Shaka plays audio seconds before its video, and dash.js freezes.

Usage: players_lose_lip_sync_after_source_dropout.py [shaka|dash.js|hls.js] [DROPOUT_SECONDS, default 5] [--control]
Promise: P2b.
Trigger: the documented ffmpeg command reads MPEG-TS over UDP on loopback, and a relay drops the datagrams for 5 s.
Expected: 30 s later the player plays, and its audio and video buffers have timestamp offsets within 1 s of each other.
--control: the relay drops nothing.
"""

import asyncio
import shlex
import subprocess
import sys

from support.browser import get_edge_url, run_player_case, wait_for_segment
from support.environment import BASE_PORT, HOST, IS_CONTROL, create_run_path, get_time, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP

ARGUMENTS = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
PLAYER = ARGUMENTS[0] if ARGUMENTS else "shaka"
DROPOUT_S = float(ARGUMENTS[1]) if ARGUMENTS[1:] else 5.0
RELAY_PORT, ENCODER_PORT = BASE_PORT + 180, BASE_PORT + 181
RECORD_BUFFERS = """window.buffers = new Set(); const append = SourceBuffer.prototype.appendBuffer;
SourceBuffer.prototype.appendBuffer = function (data) { buffers.add(this); return append.call(this, data); }; 0"""


class Relay(asyncio.DatagramProtocol):
    is_dropping = False

    def connection_made(self, transport) -> None:
        self.transport = transport

    def datagram_received(self, data, _address) -> None:
        if not self.is_dropping:
            self.transport.sendto(data, (HOST, ENCODER_PORT))


def start_ffmpeg(cluster, arguments: str) -> None:
    cluster.helper_processes.append(subprocess.Popen(["ffmpeg", "-nostdin", "-v", "fatal", *shlex.split(arguments)]))


async def run_scenario(cluster, browser) -> None:
    _, relay = await asyncio.get_running_loop().create_datagram_endpoint(Relay, (HOST, RELAY_PORT))
    start_ffmpeg(
        cluster,
        f"-analyzeduration 500000 -i udp://{HOST}:{ENCODER_PORT}?localaddr={HOST} {FIXED_GOP} -c:a aac {DASH_MUXER} "
        f"""-http_opts "headers='Authorization: Bearer {cluster.tokens["ingest"]}'" """
        f"http://{HOST}:{cluster.ports['gateway-1'] + 1}/v1/cmaf/{create_run_path('final')}/manifest.mpd",
    )
    await asyncio.sleep(1)
    bars = "geq=lum='255*mod(floor(N/pow(2,X)),2)':cb=128:cr=128"
    start_ffmpeg(
        cluster,
        f'-re -f lavfi -i "color=s=20x2:r=30,{bars},scale=160:90:flags=neighbor[out0];sine=r=48000[out1]" '
        f"{FIXED_GOP} -g 15 -c:a mp2 -f mpegts udp://{HOST}:{RELAY_PORT}?pkt_size=1316",
    )
    await wait_for_segment(cluster, 3)
    file_name = "manifest.mpd" if PLAYER == "dash.js" else "master.m3u8"
    player = await browser.open_player(PLAYER, f"{get_edge_url(cluster, 'edge-1')}/live/final/{file_name}")
    await player.require_playback()
    await player.evaluate(RECORD_BUFFERS)
    await wait_for_segment(cluster, 7)
    await asyncio.sleep(0.4)
    start, relay.is_dropping = get_time(), not IS_CONTROL
    await asyncio.sleep(DROPOUT_S)
    relay.is_dropping = False
    for _ in range(3):
        await asyncio.sleep(10)
        offsets_s = await player.evaluate("[...buffers].slice(-2).map((buffer) => buffer.timestampOffset)")
        log_event(f"timestampOffset of the source buffers: {offsets_s}")
    log_event(await player.describe(start))
    if max(offsets_s) - min(offsets_s) > 1:
        cluster.add_violation("lip sync", f"audio and video are {max(offsets_s) - min(offsets_s):.2f} s apart")
    if not await player.wait_until_playing(5):
        cluster.add_violation("freeze", await player.describe(start))


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
