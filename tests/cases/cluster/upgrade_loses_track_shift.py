"""After the upgrade, a track whose timestamps the old gateway had shifted no longer plays with the other tracks.

Promise: an encoder continues across the gateway's upgrade. On-time media is published, with one media time for a
number. LIVETIER_PREVIOUS names a binary of 0.2.0.
Trigger: under the old release the audio encoder restarts alone, so its timestamps begin at 0 again, and the gateway
shifts them to the video's. With `--jump` they jump by 1,000 s instead. The cluster is upgraded later by the steps of
CHANGELOG.md. `--control` takes the same steps, but starts with the new release.
Expected: the audio and the video that were sent together after the upgrade and got 200 are in the same segment, or
in adjacent ones.
"""

import asyncio
import sys

from support.deployment import use_previous_release
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.upgrades import terminate_nodes, upgrade_nodes

RESTART_SEGMENT, SEGMENT_COUNT = 5, 24


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final")

    async def run_encoder() -> None:
        await encoder.send_inits()
        await encoder.send_segments(range(RESTART_SEGMENT))
        encoder.offsets_s = {"audio": 1000 if "--jump" in sys.argv else -2 * RESTART_SEGMENT}
        if "--jump" not in sys.argv:
            await encoder.send_inits(["audio"])
        await encoder.send_segments(range(RESTART_SEGMENT, SEGMENT_COUNT))

    sending = asyncio.create_task(run_encoder())
    await asyncio.sleep(21)
    await terminate_nodes(cluster, cluster.origins)
    await asyncio.sleep(4)
    await upgrade_nodes(cluster)
    await sending
    await cluster.wait_until_drained(10)
    await asyncio.sleep(3)
    msns = {}
    for track in encoder.tracks:
        segments = await read_track(cluster, track)
        log_event(f"{track}: {format_segments(segments)}")
        msns[track] = {number: segment.msn for segment in segments for _, number, _ in segment.list_tags()}
    log_event(f"replies other than 200: { {key: status for key, status in encoder.statuses.items() if status != 200} }")
    numbers = range(SEGMENT_COUNT - 6, SEGMENT_COUNT)
    pairs = {number: (msns["video"].get(number), msns["audio"].get(number)) for number in numbers}
    if wrong := {number: pair for number, pair in pairs.items() if None in pair or abs(pair[0] - pair[1]) > 1}:
        cluster.add_violation("alignment", f"the (video, audio) sequence numbers of the encoder's segments are {wrong}")


if __name__ == "__main__":
    fixture = GatewayCluster()
    run_case(run_scenario, fixture if IS_CONTROL else use_previous_release(fixture))
