"""PB-20, IN-3: the MPD has a period per change of initialization section.

Trigger: through the ingest API, the second video track gets a new initialization section from segment 3
on, while the first track keeps its own. `--control` gives the first track a new section too.
Expected: for every segment of every track, the MPD names the section with which it was published,
as the HLS playlist does. A refusal of the upload is also right.
The bug: the MPD keeps one period, and names the new section for the older segments as well.
"""

import asyncio
import random
import sys
from xml.etree import ElementTree

from audit_support import Publisher, log_event, run_audit

NAMESPACES = {"": "urn:mpeg:dash:schema:mpd:2011"}
SEGMENT_COUNT = 6


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=2)
    await publisher.create_stream()
    await publisher.prefill_history(SEGMENT_COUNT // 2)
    for track in publisher.tracks if "--control" in sys.argv else publisher.tracks[1:]:
        init = random.randbytes(700)
        response = await publisher.send_ingest(f"/tracks/{track}/init", body=init)
        log_event(f"new initialization section of {track}: {response.describe()}")
        if response.is_success:
            publisher.inits[track] = init
    await publisher.prefill_history(SEGMENT_COUNT // 2)
    await asyncio.sleep(1)
    manifest = ElementTree.fromstring((await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")).body)
    for track in publisher.tracks:
        templates = manifest.findall(f".//Representation[@id='{track}']/SegmentTemplate", NAMESPACES)
        log_event(f"{track}: periods start at segments {[template.get('startNumber') for template in templates]}")
        for msn in range(SEGMENT_COUNT):
            template = [template for template in templates if int(template.get("startNumber")) <= msn][-1]
            response = await cluster.fetch_from_edge("edge-1", f"/live/final/{template.get('initialization')}")
            if response.body != publisher.uploads[track][6 * msn].init:
                cluster.add_violation(
                    "init", f"{track} segment {msn}: the MPD names {template.get('initialization')}, another section"
                )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
