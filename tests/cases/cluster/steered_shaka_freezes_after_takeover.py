"""With `?steering=true` and `shaka-config.json`, Shaka on HLS loses lip sync at a takeover, and then freezes for good.

Promise: with the configuration and the modules of docs/players.md, Shaka follows steering and crosses a change of the
encoder.
Trigger: two independent encoders on two gateways. The published one stops up to 6 times, and restarts as the standby.
Shaka has the configuration and both modules of docs/players.md. `--control` stops no encoder, and `--no-steering`
plays from one edge. `LIVETIER_WEB` is web/ after `npm ci`.
Expected: the playback position never stands still for 12 s.
"""

import asyncio
import sys

from support.redundant_stream import RedundantDeployment, play_redundant_stream
from support.runner import run_case

FREEZE_LIMIT_S = 12


def measure_current_freeze(samples: list[dict]) -> float:
    return samples[-1]["time"] - next(
        sample["time"] for sample in samples if sample["position"] == samples[-1]["position"]
    )


async def find_bug(deployment) -> str | None:
    query = "" if "--no-steering" in sys.argv else "?steering=true"
    async with play_redundant_stream(deployment, query) as (force_takeover, get_samples):
        for index in range(6):
            await force_takeover(index)
            await asyncio.sleep(9)
            while 2 < measure_current_freeze(get_samples()) < FREEZE_LIMIT_S:
                await asyncio.sleep(0.5)
            samples = get_samples()
            print(f"round {index + 1}: frozen for {measure_current_freeze(samples):.1f} s, {samples[-1]}", flush=True)
            if measure_current_freeze(samples) >= FREEZE_LIMIT_S:
                deployment.run_status("--check", is_checked=True)
                return f"the position has stood still for {FREEZE_LIMIT_S} s"


if __name__ == "__main__":
    run_case(find_bug, RedundantDeployment())
