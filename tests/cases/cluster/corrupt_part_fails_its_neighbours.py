"""One part has no readable copy, and viewers request the intact parts after it while another rewinds its segment.

Usage: corrupt_part_fails_its_neighbours.py [--control]
Promise: P4a and D1 for the intact parts. Trigger: part 2 of 6 segments is corrupt on all origins, and the caches are cold.
`--control` omits the requests for the whole segments. Expected: each intact part gets 200 at the first attempt.
"""

import asyncio

from audit_support import check_media, empty_caches, log_event, run_audit
from origin_support import IS_CONTROL, Stream, require_success

SEGMENT_COUNT = 6


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.post_batch(6 * SEGMENT_COUNT, 20_000), "the old segments")
    require_success(await stream.post_batch(240, 100), "the newer segments")
    parts = list(stream.bodies.items())
    await asyncio.sleep(1)
    for path in cluster.directory.glob("data/origin-*/parts/*.parts"):
        data = path.read_bytes()
        with open(path, "r+b") as file:
            for _, body in parts[2 : 6 * SEGMENT_COUNT : 6]:
                if (offset := data.find(body[1000:1064])) >= 0:
                    file.seek(offset)
                    file.write(bytes(64))
    cluster.restart_nodes(cluster.origins)
    await asyncio.sleep(3)
    await empty_caches(cluster)
    await asyncio.sleep(3)

    async def fetch_part(edge: str, index: int) -> None:
        path, body = parts[index]
        if not check_media(cluster, edge, path, response := await cluster.fetch_from_edge(edge, path), body):
            cluster.add_violation("refusal", f"{edge} intact part {divmod(index, 6)}: {response.describe()}")

    for msn in range(SEGMENT_COUNT):
        requests = [] if IS_CONTROL else [cluster.fetch_from_edge("edge-1", f"{stream.get_track_path()}s{msn}.m4s")]
        await asyncio.gather(*requests, fetch_part("edge-1", 6 * msn + 4), fetch_part("edge-2", 6 * msn + 5))
        await asyncio.sleep(1.5)
    log_event("requested all segments")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1)
