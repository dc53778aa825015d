"""A standby on the active encoder's gateway is taken for its restart, so viewers see the last 20 s again.

Promise: a standby continues at its next key frame, and no media is repeated.
Trigger: two named runs use one gateway. The active encoder uploads whole segments, and runs at 0.85 times real time, so
that no two of its requests have the same delay. The standby starts 4 s after it. The active one stops 20 s later.
Expected: the standby's first published frame was sent at most 5 s before the active encoder's last published frame.
--control: the active encoder runs in real time.
"""

import asyncio

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream, format_ranges
from support.runner import run_case


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    active = FormattedRun(stream, "active", upload_mode="whole", speed=1 if IS_CONTROL else 0.85)
    task = asyncio.create_task(active.send_media(20))
    await asyncio.sleep(4)
    await asyncio.gather(task, FormattedRun(stream, "standby").send_media(32))
    published = (await read_stream(stream))["video"]
    last = [sample for sample in published if sample.run is active][-1]
    first = next(sample for sample in published if sample.run is not active)
    if (step_s := last.sent_at - first.sent_at) > 5:
        cluster.add_violation("repeated", f"{format_ranges([last, first])} goes back by {step_s:.1f} s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
