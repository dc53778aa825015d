"""An origin closes the connection of a recording's download after 123 s, although the client keeps reading.

Promise: docs/recordings.md ("Download a recording"), docs/security.md (only an idle connection is closed after 120 s).
Trigger: the documented curl command over a link on which the recording takes 150 s. A rendition of 8 Mbit/s and 2 hours
takes longer than that below 470 Mbit/s. `--control` takes 100 s.
Expected: curl exits with 0, and the file is the whole recording.
"""

import asyncio
import json

from support.environment import IS_CONTROL, get_time, require_condition
from support.ffmpeg import DASH_OUTPUT, H264_OPTIONS, STREAMING_OPTIONS, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster
from support.runner import run_case

DURATION_S = 100 if IS_CONTROL else 150


async def run_scenario(cluster):
    source = "-f lavfi -i color=gray:s=320x180:r=30:d=40,noise=alls=100:allf=t+u"
    arguments = f"-readrate 4 {source} {H264_OPTIONS} -g 60 -qp 0 {DASH_OUTPUT} {STREAMING_OPTIONS}"
    await wait_for_exit(start_dash_output(cluster, arguments, "final/run=a"))
    await cluster.wait_until_drained()
    sources = json.loads((await cluster.send_to_origin("/v1/streams/final/sources", scope="admin")).body)["sources"]
    track, path = sources[0]["tracks"][0], cluster.directory / "recording.mp4"
    require_condition(track["bytes"] > 80_000_000, f"the socket buffers can hold much of {track['bytes']} bytes")
    url = f"{cluster.get_http_url('origin-1')}/v1/streams/final/sources/a/tracks/{track['name']}"
    command = ["curl", "-fsS", "-H", f"Authorization: Bearer {cluster.tokens['admin']}", "-o", path, url]
    started_at = get_time()
    process = cluster.start_process("curl", [*command, "--limit-rate", str(track["bytes"] // DURATION_S)])
    status = await asyncio.to_thread(process.wait)
    if status != 0 or path.stat().st_size < track["bytes"]:
        return f"curl exited with {status} after {get_time() - started_at:.0f} s, with {path.stat().st_size} of {track['bytes']} bytes"


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
