"""A re-created stream takes its dates from the deleted stream of that name, so its MPD has no current segment. No fault.

Promise: docs/encoders.md ("Dates: the gateway's clock when the media arrives"), PB-20, PB-21.
Trigger: ffmpeg sends a 120 s file without `-re`. The operator deletes the stream, and starts the documented command.
Expected: the new stream's first date is within 2 s of the encoder's start.
--control: the first run has `-re`, and lasts 6 s.
"""

import asyncio
import json
import re
import time
from datetime import datetime

from encoder_support import start_dash_encoder, wait_for_exit
from gateway_support import IS_CONTROL, GatewayCluster, run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    await wait_for_exit(start_dash_encoder(cluster, 6 if IS_CONTROL else 120, is_paced=IS_CONTROL))
    assert await cluster.wait_until_drained(), "the first run's spool is not empty"
    response = await cluster.send_to_origin("/v1/streams/final", "DELETE", "admin")
    assert response.is_success, response.describe()
    await asyncio.sleep(6)
    start_time = time.time()
    start_dash_encoder(cluster, 60)
    await asyncio.sleep(12)
    epoch = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["epoch"]
    playlist = (await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/stream0/dvr.m3u8")).body.decode()
    offset_s = datetime.fromisoformat(re.search(r"PROGRAM-DATE-TIME:(\S+)", playlist)[1]).timestamp() - start_time
    if abs(offset_s) > 2:
        cluster.add_violation(
            "date", f"the new stream's first segment is dated {offset_s:.1f} s after the encoder's start"
        )


if __name__ == "__main__":
    run_case(run_scenario)
