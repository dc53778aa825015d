"""`livetier status --check` passes while one track of a live stream is silent.

Promise: EN-12 (each failure is in `status`).
Trigger: the audio's requests are lost from 6 s to 22 s.
Expected: the check fails at 18 s and names the track, and passes again at 32 s.
--control: no request is lost, and the check passes both times.
"""

import asyncio
import subprocess

from audit_support import BINARY
from gateway_support import *


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster)
    await encoder.send_inits()
    is_omitted = lambda track, segment: track == "audio" and 3 <= segment < 11 and not IS_CONTROL
    task = asyncio.create_task(encoder.send_segments(range(17), is_omitted=is_omitted))
    command = [BINARY, "status", "--check", "--config", str(cluster.directory / "gateway-1.toml")]
    for delay_s, is_silent in ((18, not IS_CONTROL), (14, False)):
        await asyncio.sleep(delay_s)
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        if (result.returncode != 0, 'track "audio"' in result.stdout) != (is_silent, is_silent):
            cluster.add_violation(
                "status", f"is_silent={is_silent}, but the exit status is {result.returncode}: {result.stdout[-500:]}"
            )
    await task


if __name__ == "__main__":
    run_case(run_scenario)
