"""A deployment with two of each role beside the origins, in which two independent encoders publish one stream."""

import asyncio
import contextlib
import subprocess

from .browser import Browser
from .deployment import CONFIG_ARGUMENTS, Deployment
from .environment import IS_CONTROL, require_condition, wait_until, wait_until_blocking
from .ffmpeg import start_dash_output

ENCODER_ARGUMENTS = (
    "-re -f lavfi -i testsrc2=s=160x90:r=30[out0];sine=r=48000[out1] -map 0 -c:a aac -c:v libx264 -preset ultrafast "
    "-tune zerolatency -g 60 -sc_threshold 0 -f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration "
    "-frag_duration 0.333 -use_timeline 0 -method PUT -ignore_io_errors 1"
)
READ_SAMPLE = """(({ audio, video }) => ({
  time: Date.now() / 1000,
  position: player.getMediaElement().currentTime,
  audio_end: audio.at(-1)?.end,
  video_end: video.at(-1)?.end,
}))(player.getBufferedInfo())"""


class RedundantDeployment(Deployment):
    def __init__(self) -> None:
        super().__init__(shield_count=2, edge_count=2, gateway_count=2)

    def run_status(self, *arguments: str, is_checked=False) -> subprocess.CompletedProcess:
        return self.run_command("status", *arguments, *CONFIG_ARGUMENTS, is_checked=is_checked)

    def start_cluster(self, edge_settings="") -> None:
        super().start_cluster(edge_settings)
        is_healthy = wait_until_blocking(lambda: self.run_status("--check-nodes").returncode == 0, 30)
        require_condition(is_healthy, "`livetier status --check-nodes` fails for 30 s")

    def start_encoder(self, gateway: str, run_name: str) -> subprocess.Popen:
        return start_dash_output(self, ENCODER_ARGUMENTS, f"final/run={run_name}", gateway)

    def require_playable(self, path="/live/final/master.m3u8") -> None:
        is_playable = wait_until_blocking(lambda: self.send_cleartext("edge-1", path, 10).status == 200, 30)
        require_condition(is_playable, f"{path} has not got 200 within 30 s")


@contextlib.asynccontextmanager
async def play_redundant_stream(deployment: RedundantDeployment, query: str):
    """Starts the nodes, two encoders, and Shaka with the configuration and both modules of docs/players.md.

    Yields `force_takeover(index)`, and `get_samples()`, which returns one result of READ_SAMPLE for every 500 ms.
    """
    deployment.start_cluster()
    encoders, samples = [deployment.start_encoder("gateway-1", "first")], []
    deployment.require_playable()
    encoders.append(deployment.start_encoder("gateway-2", "second"))
    await asyncio.sleep(4)

    async def force_takeover(index: int) -> None:
        """Stops the published encoder, and restarts it as the standby at another phase of the segment."""
        if not IS_CONTROL:
            encoders[index % 2].terminate()
        await asyncio.sleep(4 + 0.37 * index)
        if not IS_CONTROL:
            encoders[index % 2] = deployment.start_encoder(f"gateway-{index % 2 + 1}", f"restart-{index}")

    async def record_samples(player) -> None:
        while True:
            samples.append(await player.evaluate(READ_SAMPLE))
            await asyncio.sleep(0.5)

    def get_samples() -> list[dict]:
        return recorder.result() if recorder.done() else samples

    async with Browser() as browser:
        edge = deployment.nodes["edge-1"]
        url = f"https://{edge.host}:{edge.base_port}/live/final/master.m3u8{query}"
        recorder = asyncio.create_task(record_samples(await browser.open_player("shaka+helpers", url)))
        is_playing = await wait_until(lambda: len({sample["position"] for sample in get_samples()}) > 6, 40)
        require_condition(is_playing, "Shaka does not play within 40 s")
        yield force_takeover, get_samples
        recorder.cancel()
