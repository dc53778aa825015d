"""The origins' CPU time grows with the number of stopped runs of one stream, until every stream stops.

Trigger: an encoder in a crash loop starts 3,000 named runs, and each sends one fragment. A supervisor that restarts it
every 2 s does that within the default window.
Expected: afterwards, one healthy run of that stream costs the origins at most five times the CPU time that it cost before,
and a second stream is published whole.
--control: 10 runs.
"""

import asyncio
import collections
import json
import os
from pathlib import Path

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.ingest_history import Run, Sample, Stream, build_fragment
from support.runner import run_case
from support.scripted_encoder import build_init

RUN_COUNT = 10 if IS_CONTROL else int(os.environ.get("RUN_COUNT", "3000"))


def read_cpu_time_s(cluster) -> float:
    rows = [Path(f"/proc/{cluster.processes[name].pid}/stat").read_text().split() for name in cluster.origins]
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")


async def measure_run(cluster, stream: Stream, name: str) -> float:
    start_s = read_cpu_time_s(cluster)
    await Run(stream, name).send_media(10)
    cpu_time_s = read_cpu_time_s(cluster) - start_s
    log_event(f"run={name}: the origins used {cpu_time_s:.2f} s of CPU time in 10 s")
    return cpu_time_s


async def run_scenario(cluster) -> None:
    stream, indices, statuses = Stream(cluster, "loop"), iter(range(RUN_COUNT)), collections.Counter()

    async def start_runs() -> None:
        for index in indices:
            samples = [Sample(b"%d-%d" % (index, frame), frame * 3000, 3000, frame == 0) for frame in range(10)]
            await cluster.upload_file(f"loop/run=x{index}", "hd/init.mp4", build_init("hd"))
            response = await cluster.upload_file(f"loop/run=x{index}", "hd/1.m4s", build_fragment(samples, True))
            statuses[response.status] += 1

    baseline_s = await measure_run(cluster, stream, "before")
    await asyncio.gather(*(start_runs() for _ in range(4)))
    log_event(f"statuses={dict(statuses)} is_drained={await cluster.wait_until_drained(30)}")
    await asyncio.sleep(5)
    if (cpu_time_s := await measure_run(cluster, stream, "after")) > 5 * baseline_s:
        cluster.add_violation("CPU time", f"{cpu_time_s:.2f} s after {RUN_COUNT} runs, and {baseline_s:.2f} s before")
    other = Stream(cluster, "other")
    await Run(other, "a").send_media(8)
    await asyncio.sleep(5)
    await other.check_history()
    cluster.violations += other.findings
    response = await cluster.send_to_origin("/v1/streams/loop/sources", scope="admin")
    log_event(f"source_count={len(json.loads(response.body or '{}').get('sources', []))}\n{other.format_report()}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
