"""`livetier publish --prefill` on an existing stream dates the new period before the old one.

Promise: EN-14 (`publish` continues an existing stream), PB-20 (the MPD spans the window, with a period per discontinuity).
Trigger: `publish --demo --prefill 60` runs and stops, and `--prefill 120` then continues the same stream.
Expected: dates and the starts of the MPD's periods increase, or the second run is refused.
--control: the second run has no --prefill.
"""

import asyncio
import json
import re
import subprocess

from audit_support import BINARY
from gateway_support import *


async def run_publisher(cluster, *arguments) -> int:
    command = [
        BINARY,
        "publish",
        "--config",
        "livetier.toml",
        "--stream",
        "final",
        "--demo",
        "--duration",
        "6",
        *arguments,
    ]
    return (
        await asyncio.to_thread(subprocess.run, command, cwd=cluster.directory, capture_output=True, timeout=90)
    ).returncode


async def run_scenario(cluster) -> None:
    assert await run_publisher(cluster, "--prefill", "60") == 0
    log_event(
        f"the second run exited with {await run_publisher(cluster, *([] if IS_CONTROL else ['--prefill', '120']))}"
    )
    epoch = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["epoch"]
    dates = re.findall(
        r"DATE-TIME:(\S+)", (await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/v0/dvr.m3u8")).body.decode()
    )
    manifest = (await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")).body.decode()
    starts_s = [float(start) for start in re.findall(r'<Period [^>]*start="PT([\d.]+)S"', manifest)]
    log_event(f"dates={dates} periods={re.findall('<Period[^>]*>', manifest)}")
    assert dates and starts_s
    if dates != sorted(dates) or starts_s != sorted(starts_s):
        cluster.add_violation("dates", "the second period starts before the first")


if __name__ == "__main__":
    run_case(run_scenario)
