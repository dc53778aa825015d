"""An ffmpeg encoder with numbered frames, and stock players in headless Chromium.

LIVETIER_WEB  the project's web/ directory, after `npm ci` (default: web)
CHROMIUM      the path of the browser (default: `chromium` on PATH)
The test page uses the port AUDIT_BASE_PORT + 190.
"""

from __future__ import annotations

import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Self

from .cluster import HTTPS_OFFSET, Cluster
from .environment import BASE_PORT, HOST, create_run_path, get_time, wait_until
from .ffmpeg import DASH_OUTPUT, H264_OPTIONS, STREAMING_OPTIONS, start_dash_output
from .runner import run_case

WEB_DIRECTORY = os.path.abspath(os.environ.get("LIVETIER_WEB", "web"))
# With --helpers, each player has the integration of docs/players.md.
HELPER_KINDS = {
    "hls.js": "hls.js+loader",
    "shaka": "shaka+helpers",
    "shaka+config": "shaka+helpers",
    "dash.js": "dash.js+helpers",
}
FRAME_RATE = 30
EDGE_SETTINGS = f'[edge]\nthreads = 1\nhls_js_path = "{WEB_DIRECTORY}/node_modules/hls.js/dist/hls.min.js"\n'
EPOCH_OFFSET_S = time.time() - get_time()


def start_encoder(
    cluster: Cluster, stream="final", first_frame_number=0, heights=(90, 72), segment_s=2, fragment_s=0.333
) -> subprocess.Popen:
    """Each frame shows its number as 20 vertical bars."""
    bars = f"geq=lum='255*mod(floor((N+{first_frame_number})/pow(2,X)),2)':cb=128:cr=128"
    source = f"color=s=20x2:r={FRAME_RATE},{bars},scale=160:90:flags=neighbor[out0];sine=r=48000[out1]"
    ladder = " ".join(
        f"-map 0:v -s:v:{index} {height * 16 // 9}x{height} -b:v:{index} {2 * height}k"
        for index, height in enumerate(heights)
    )
    arguments = (
        f"-filter_threads 1 -re -f lavfi -i {source} {ladder} {H264_OPTIONS} -g {segment_s * FRAME_RATE} "
        f"-map 0:a -c:a aac {DASH_OUTPUT} {STREAMING_OPTIONS} -seg_duration {segment_s} -frag_duration {fragment_s}"
    )
    return start_dash_output(cluster, arguments, create_run_path(stream))


def get_edge_url(cluster: Cluster, edge: str, use_tls=True) -> str:
    return f"https://{HOST}:{cluster.ports[edge]}" if use_tls else f"http://{HOST}:{cluster.ports[edge] + 1}"


def create_distant_edge_url(cluster: Cluster, edge: str, round_trip_s: float) -> str:
    """Starts a proxy with `round_trip_s` in front of the `https` listener of `edge`, and returns its URL."""
    cluster.set_links(["viewer"], [edge], delay_s=round_trip_s / 2)
    return f"https://{HOST}:{cluster.start_proxy('viewer', edge, HTTPS_OFFSET)}"


async def wait_for_segment(cluster: Cluster, msn: int, stream="final") -> None:
    async def has_segment() -> bool:
        response = await cluster.send_to_origin(f"/v1/streams/{stream}")
        await asyncio.sleep(0.1)
        return response.status == 200 and min(track["next_msn"] for track in json.loads(response.body)["tracks"]) >= msn

    if not await wait_until(has_segment, 30 + 2 * msn):
        raise RuntimeError(f"stream={stream} did not reach msn={msn}")


class Browser:
    """One Chromium process. Each player has its own browser context."""

    async def __aenter__(self) -> Self:
        driver = Path(__file__).with_name("browser_driver.cjs")
        self.process = await asyncio.create_subprocess_exec(
            "node",
            driver,
            WEB_DIRECTORY,
            str(BASE_PORT + 190),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            limit=1 << 26,
        )
        self.replies: list[asyncio.Future] = []
        self.reader_task = asyncio.create_task(self.read_replies())
        return self

    async def __aexit__(self, *_) -> None:
        self.process.stdin.close()
        try:
            await asyncio.wait_for(self.process.wait(), 15)
        except TimeoutError:
            self.process.terminate()

    async def read_replies(self) -> None:
        while line := await self.process.stdout.readline():
            reply = json.loads(line)
            self.replies[reply["id"]].set_result(reply)

    async def send_command(self, name: str, **arguments):
        self.replies.append(future := asyncio.get_running_loop().create_future())
        self.process.stdin.write(json.dumps({"id": len(self.replies) - 1, "name": name, **arguments}).encode() + b"\n")
        reply = await asyncio.wait_for(future, 60)
        if "error" in reply:
            raise RuntimeError(f"browser command {name} failed: {reply['error']}")
        return reply.get("result")

    async def open_player(self, kind: str, url: str) -> Player:
        """`kind` is hls.js, hls.js+loader, shaka, shaka+config, dash.js, or page for the edge's player page."""
        started_kind = HELPER_KINDS.get(kind, kind) if "--helpers" in sys.argv else kind
        return Player(self, kind, await self.send_command("open", kind=started_kind, url=url))


class Player:
    """Times are on the scale of `get_time`."""

    def __init__(self, browser: Browser, kind: str, index: int) -> None:
        self.browser, self.kind, self.index = browser, kind, index

    async def evaluate(self, expression: str):
        return await self.browser.send_command("evaluate", index=self.index, expression=expression)

    async def close(self) -> None:
        await self.browser.send_command("close", index=self.index)

    async def get_observation(self, start=0.0) -> dict:
        """Returns `samples` (time, frame number, position), `requests` (time, URL, status), `errors` and `warnings`."""
        observation = await self.browser.send_command("observe", index=self.index)
        for key in ("samples", "requests", "errors", "warnings"):
            observation[key] = [
                (round(at_time - EPOCH_OFFSET_S, 2), *rest)
                for at_time, *rest in observation[key]
                if at_time - EPOCH_OFFSET_S >= start
            ]
        return observation

    async def get_frame_numbers(self, start: float) -> list[int]:
        return [number for _, number, _ in (await self.get_observation(start))["samples"] if number is not None]

    async def get_video_state(self) -> dict:
        return await self.evaluate(
            "(({ ended, currentTime, duration }) => ({ ended, currentTime, duration }))(document.querySelector('video'))"
        )

    async def get_played_ranges(self) -> list[list[float]]:
        return await self.evaluate(
            """(({ played }) =>
              Array.from({ length: played.length }, (_, index) => [played.start(index), played.end(index)])
            )(document.querySelector("video"))"""
        )

    async def is_playing(self, minimum_frame_number=0) -> bool:
        """Whether the last 2 s showed at least 10 different frames, all from `minimum_frame_number` on."""
        numbers = await self.get_frame_numbers(get_time() - 2)
        return len(set(numbers)) >= 10 and min(numbers) >= minimum_frame_number

    async def wait_until_playing(self, timeout_s: float, minimum_frame_number=0) -> bool:
        deadline = get_time() + timeout_s
        while not await self.is_playing(minimum_frame_number):
            if get_time() > deadline:
                return False
            await asyncio.sleep(0.5)
        return True

    async def require_playback(self) -> None:
        if not await self.wait_until_playing(30):
            raise RuntimeError(f"{self.kind} did not start: {await self.describe()}")

    async def describe(self, start=0.0) -> str:
        """Lists freezes over 0.7 s, frame number steps that real time does not explain, and errors."""
        observation = await self.get_observation(start)
        events, previous = [], None
        for at_time, number, _ in observation["samples"]:
            if number is None or (previous and number == previous[1]):
                continue
            if previous and at_time - previous[0] > 0.7:
                events.append(f"{previous[0]:.1f} froze {at_time - previous[0]:.1f} s")
            if previous and not 0 < number - previous[1] <= FRAME_RATE * min(0.7, at_time - previous[0]) + 12:
                events.append(f"{at_time:.1f} frame {previous[1]}->{number}")
            previous = (at_time, number)
        if previous is None:
            events.append("no frame")
        elif get_time() - previous[0] > 1:
            events.append(
                f"{'ended' if observation.get('hasEnded') else 'FROZEN'} since {previous[0]:.1f} at frame {previous[1]}"
            )
        else:
            events.append(f"playing frame {previous[1]}")
        errors = observation["errors"][:2] + ([observation["mediaError"]] if observation.get("mediaError") else [])
        return f"{self.kind}: {'; '.join(events[:8] + events[8:][-4:])}" + (
            f"; {len(observation['errors'])} errors {errors}" if errors else ""
        )


def run_player_case(run_scenario, edge_count=2, settings="") -> None:
    """Runs `run_scenario(cluster, browser)`. Odd edges belong to provider a, and even edges to provider b."""

    async def run_with_browser(cluster: Cluster) -> None:
        async with Browser() as browser:
            await run_scenario(cluster, browser)

    run_case(run_with_browser, Cluster(1, edge_count, gateway_count=1, settings=EDGE_SETTINGS + settings))
