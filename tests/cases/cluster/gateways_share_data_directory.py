"""Two gateways run on one data directory, and one publishes the other's bytes.

Promise: EN-8, EN-10 (bytes are unchanged), EN-11 (all tracks come from one encoder between discontinuities).
Trigger: two gateways of one host have the same `data_dir`, and each gets its own encoder. The origins lose their quorum for 10 s.
Expected: the second gateway refuses to start, as an origin does, or each segment has the fragments of one track and one encoder.
--control: each gateway has its own `data_dir`.
"""

import asyncio

from audit_support import LINK_SILENT
from gateway_support import *
from spoolleads_support import *


async def run_scenario(cluster) -> None:
    cluster.kill_node("gateway-2")
    config_path = cluster.directory / "gateway-2.toml"
    if not IS_CONTROL:
        config_path.write_text(config_path.read_text().replace('"data/gateway-2"', '"data/gateway-1"'))
    cluster.start_node("gateway-2")
    if not await cluster.wait_until_ready(["gateway-2"], 5):
        assert not IS_CONTROL and cluster.processes.pop("gateway-2").wait(5), "gateway-2 is not ready"
        log_event(f"gateway-2 refused to start: {(cluster.directory / 'gateway-2.log').read_text().splitlines()[-1]}")
        return
    active, standby = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")
    await active.send_inits()
    tasks = [asyncio.create_task(active.send_segments(range(13)))]
    await asyncio.sleep(4)
    await standby.send_inits()
    tasks.append(asyncio.create_task(standby.send_segments(range(10))))
    await asyncio.sleep(4)
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(10)
    cluster.set_links(cluster.origins, cluster.origins)
    await asyncio.gather(*tasks)
    await cluster.wait_until_drained(15)
    await log_gateway_counters(cluster)
    for track in active.tracks:
        segments = await read_track(cluster, track)
        log_event(f"{track}: {format_segments(segments)}")
        for segment in segments:
            sources = {
                (run.decode(), name.decode(), int(number)) for run, name, number, _ in TAG_PATTERN.findall(segment.body)
            }
            if len(sources) > 1 or any(name != track for _, name, _ in sources):
                cluster.add_violation("bytes", f"{track} msn={segment.msn} has fragments of {sorted(sources)}")
        if lost := list_lost_segments(active, track, [tag for segment in segments for tag in segment.list_tags()]):
            cluster.add_violation("lost", f"{track}: segments {lost} got 200 from the active gateway")


if __name__ == "__main__":
    run_case(run_scenario, gateway_count=2)
