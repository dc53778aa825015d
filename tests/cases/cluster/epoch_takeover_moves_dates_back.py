"""EXT-X-PROGRAM-DATE-TIME goes back when a standby with Unix epoch timestamps trails the selected encoder by 8 s.

Promise: a date identifies one position of a playlist (RFC 8216, section 6.2.1).
Trigger: both encoders count from the Unix epoch. The standby's clock or input is 8 s behind, and the first encoder stops.
Expected: no segment's date precedes the end of the previous segment.
--control: the standby is 2 s behind.
"""

import asyncio

from gateway_support import IS_CONTROL, run_case
from ingest_history_support import Run, Stream


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    task = asyncio.create_task(Run(stream, "a", is_locked=True).send_media(16))
    await asyncio.sleep(5)
    await Run(stream, "b", ("gateway-2",), is_locked=True, first_time_s=-2 if IS_CONTROL else -8).send_media(26)
    await task
    await asyncio.sleep(3)
    await stream.check_history()
    print(stream.format_report())
    cluster.violations += [finding for finding in stream.findings if finding[0] == "date goes back"]


if __name__ == "__main__":
    run_case(run_scenario, gateway_count=2)
