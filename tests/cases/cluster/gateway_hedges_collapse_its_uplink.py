"""After a short outage, a gateway's own hedges fill an uplink of twice the ladder's rate, and its backlog grows for good.

Promise: spooled fragments are published as fast as the origins commit them, so each track resumes and then has no
backlog.
Trigger: the ladder has 3 Mbit/s, and the gateway has one link of 6 Mbit/s to the three origins. The origins pause once
for 3 s. The link is a kernel token bucket with a queue of 100 ms. The script runs in a network namespace of its own, and
needs `unshare`, `ip` and `tc`.
Expected: 45 s after the pause, the stream trails the encoder by under 5 s. The link needs about 4 s for the backlog.
--control: no pause.
"""

import asyncio
import re

from support.environment import IS_CONTROL, get_time, log_event
from support.formatted_run import FormattedRun, TrackFormat
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.namespaces import add_token_bucket, enter_network_namespace, run_traffic_control
from support.published import get_stream_status
from support.runner import run_case

LINK_MBIT_PER_S = 6
SAMPLE_BYTES = {"hd": 9000, "sd": 3000, "audio": 340}


def pad_samples(track: str, _segment: int, samples: list) -> None:
    for sample in samples:
        sample.data = sample.data.ljust(SAMPLE_BYTES[track], b".")


async def measure_delay_s(cluster, run: FormattedRun) -> float:
    tracks = (await get_stream_status(cluster))["tracks"]
    delay_s = get_time() - run.started_at - min(2 * track["next_msn"] + track["next_part"] / 3 for track in tracks)
    link_bytes = int(re.search(r"Sent (\d+)", run_traffic_control("-s class show dev lo classid 1:10"))[1])
    media_bytes = sum(len(sample.data) for samples in run.samples.values() for sample in samples)
    log_event(f"delay_s={delay_s:.1f} link_bytes={link_bytes} media_bytes={media_bytes}")
    return delay_s


async def run_scenario(cluster) -> None:
    ports = [cluster.ports[origin] for origin in cluster.origins]
    add_token_bucket(ports, f"rate {LINK_MBIT_PER_S}mbit burst 16k latency 100ms")
    formats = {"hd": TrackFormat(), "sd": TrackFormat(), "audio": TrackFormat("Opus")}
    run = FormattedRun(Stream(cluster, "final"), "a", formats=formats, edit_segment=pad_samples)
    task = asyncio.create_task(run.send_media(120))
    await asyncio.sleep(15)
    await measure_delay_s(cluster, run)
    for origin in cluster.origins * (not IS_CONTROL):
        cluster.pause_node(origin)
    await asyncio.sleep(3)
    for origin in cluster.origins:
        cluster.resume_node(origin)
    for _ in range(9):
        await asyncio.sleep(5)
        delay_s = await measure_delay_s(cluster, run)
    task.cancel()
    if delay_s >= 5:
        cluster.add_violation("backlog", f"45 s after the pause, the stream trails the encoder by {delay_s:.1f} s")


if __name__ == "__main__":
    enter_network_namespace("mtu 1500")
    run_case(run_scenario, GatewayCluster())
