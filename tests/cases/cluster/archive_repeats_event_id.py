"""An archive that is longer than the window lists two events with one `ID` and different dates.

Promise: the archive has every event, with unchanging attributes. RFC 8216, section 4.3.2.7: tags with one `ID` must
agree in each attribute that both have.
Trigger: with a window of 10 s, an event's `id` is used again after that event has expired, which gets 201.
`--control` uses another `id`.
Expected: the second request is refused, or the archive's playlist has two events with different `ID`s.
"""

import asyncio
import json
import re

from support.cluster import Cluster
from support.commands import start_command, wait_for_command
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster) -> None:
    writer, root = RecordingWriter(cluster, "final", ["v0"], window_s=10), cluster.directory / "archive"
    await writer.create_stream()
    process, event_count = start_command(cluster, "archive", "final", "--output", root), 0
    for msn in range(42):
        await writer.send_segments("v0", [msn])
        if msn in (1, 38):
            event = {
                "id": f"break-{msn * IS_CONTROL}",
                "duration_s": 2,
                "asset_list": f"https://example.com/{msn}.json",
            }
            response = await writer.send_request("POST", "/events", json.dumps(event).encode())
            event_count += response.status == 201
        await asyncio.sleep(1)
    await writer.send_checked("POST", "/end")
    status, output = await wait_for_command(process)
    if status != 0:
        raise RuntimeError(output)
    tags = re.findall(r'#EXT-X-DATERANGE:ID="([^"]+)",START-DATE="([^"]+)"', next(root.glob("*/v0/*.m3u8")).read_text())
    log_event(f"{event_count} events got 201, and the playlist has {tags}")
    if len({identifier for identifier, _ in tags}) < event_count:
        cluster.add_violation("event", "two events have one ID")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
