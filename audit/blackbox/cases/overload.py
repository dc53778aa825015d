"""Edges with enough viewers to shed some, and shields with saturated links."""

import asyncio
import contextlib
import os
import re
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from functools import partial
from pathlib import Path

from ..client import Response
from ..cluster import Node, retry_request
from ..fixture import Case
from ..links import Network
from ..traffic import Traffic
from .load import run_faults, run_workload

# A thread sheds only if it has over 100 viewers, and each edge has two threads.
FLEET_VIEWER_COUNT = 400
RECORDED_VIEWERS = range(100, 112)
WORKER_THREAD_NAME = re.compile(r"http-\d+")
SHEDDING_MESSAGE = "shedding its newest viewers"
# docs/promises.md extends a scheduled overload by this time.
OVERLOAD_RECOVERY_S = 2


async def check_paused_edge_keeps_viewers(case: Case) -> None:
    """The backlog after a pause is no overload, so an edge with spare CPU time sheds nobody."""
    edge = case.cluster.edges[0]
    async with run_workload(case, Network()) as (traffic, injector), run_audience(traffic, edge):
        for duration_s in (0.7, 1.5, 3, 0.7):
            await run_faults(injector.pause_nodes([edge], duration_s), rest_s=4)
        case.expect_equal(count_shedding_events(case, edge), 0)


async def check_starved_edge(case: Case) -> None:
    """An edge that sheds keeps bytes, order and statuses right, and meets every time limit after the overload."""
    edge = case.cluster.edges[0]
    async with run_workload(case, Network()) as (traffic, injector), contextlib.AsyncExitStack() as overload:
        await overload.enter_async_context(run_audience(traffic, edge))
        with injector.record_fault(f"starve {edge.name}", [edge], []):
            overload.enter_context(starve_worker_threads(edge))
            await asyncio.sleep(12)
            await overload.aclose()
            # The checker itself allows 1 s after a fault.
            await asyncio.sleep(OVERLOAD_RECOVERY_S - 1)
        await asyncio.sleep(8)
        event_count = count_shedding_events(case, edge)
        refusal_count = sum(
            request.outcome.status == 503 for request in traffic.record.playlists if request.viewer in RECORDED_VIEWERS
        )
        case.expect(event_count and refusal_count, "the case is vacuous: no recorded viewer was shed")
        case.note = f"{event_count} shedding events, {refusal_count} refused reloads, "


async def check_rewinds_on_saturated_links(case: Case) -> None:
    """P5b and P4a beside live viewers: each edge in turn requests three times what its shield links carry."""
    cluster, network, history = case.cluster, Network(has_small_buffers=True), await case.create_stream()
    await history.publish_segments(range(25), size=200_000)
    keys = list(history.bodies)
    await history.publish_segments(range(25, 50))
    async with run_workload(case, network) as (_, injector):
        for edge in cluster.edges:
            client, requests = cluster.connect(edge, case.protocol), list[asyncio.Task[Response]]()
            with injector.record_fault(f"rewind surge at {edge.name}", [], []):
                for shield in cluster.shields:
                    network.conditions[shield.name, edge.name].bytes_per_s = 2_000_000
                for key in keys:
                    requests.append(asyncio.create_task(client.get(history.locations[key])))
                    await asyncio.sleep(1 / 60)
            responses = await asyncio.gather(*requests)
            for shield in cluster.shields:
                network.conditions[shield.name, edge.name].bytes_per_s = 0
            for key, response in zip(keys, responses, strict=True):
                case.expect_status(response, 200, 503)
                case.expect(response.started - response.sent < 1.5, f"P5b: queued too long: {response}")
                if response.status == 503:
                    response = await retry_request(partial(client.get, history.locations[key]), 3)
                case.expect_body(response, history.bodies[key])
            await asyncio.sleep(3)
        metrics = [await cluster.read_metrics(shield) for shield in cluster.shields]
        refusal_count = sum(samples["livetier_shield_shed_requests_total"] for samples in metrics)
        case.expect(refusal_count, "the case is vacuous: no shield refused a request")
        case.note = f"{refusal_count:.0f} refusals by shields, "


@contextlib.asynccontextmanager
async def run_audience(traffic: Traffic, edge: Node) -> AsyncIterator[None]:
    """Loads `edge` with `livetier fleet`, whose verdict is ignored, and then adds the newest, recorded viewers."""
    cluster, stream = traffic.cluster, traffic.stream
    url = f"{edge.url}/live/{stream.name}/master.m3u8"
    flags = ["--viewers", str(FLEET_VIEWER_COUNT), "--duration", "60", "--ca-certificate", cluster.ca_certificate]
    with (cluster.state_directory / "fleet.log").open("ab") as log:
        fleet = await asyncio.create_subprocess_exec(cluster.program, "fleet", url, *flags, stdout=log, stderr=log)
    try:
        await asyncio.sleep(8)
        for viewer in RECORDED_VIEWERS:
            traffic.start_viewer(viewer, [edge.name], "v1", await stream.get_playlist_path("v1"))
        await asyncio.sleep(3)
        metrics = await cluster.read_metrics(edge)
        viewer_count = sum(value for name, value in metrics.items() if name.startswith("livetier_edge_viewers"))
        stream.case.expect(viewer_count >= FLEET_VIEWER_COUNT, f"{edge.name} has only {viewer_count} viewers")
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            fleet.kill()
        await fleet.wait()


@contextlib.contextmanager
def starve_worker_threads(edge: Node) -> Iterator[None]:
    """Leaves each worker thread of `edge` about 1.4% of one CPU, which it shares with a busy loop."""
    all_cpus = os.sched_getaffinity(0)
    thread_ids = [
        int(path.name)
        for path in Path(f"/proc/{edge.pid}/task").iterdir()
        if WORKER_THREAD_NAME.match((path / "comm").read_text())
    ]
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as busy_loop:
        try:
            for task_id in (busy_loop.pid, *thread_ids):
                os.sched_setaffinity(task_id, {max(all_cpus)})
            for thread_id in thread_ids:
                os.setpriority(os.PRIO_PROCESS, thread_id, 19)
            yield
        finally:
            busy_loop.kill()
            for thread_id in thread_ids:
                os.sched_setaffinity(thread_id, all_cpus)
                # Only a privileged process may raise a priority.
                with contextlib.suppress(PermissionError):
                    os.setpriority(os.PRIO_PROCESS, thread_id, os.getpriority(os.PRIO_PROCESS, 0))


def count_shedding_events(case: Case, edge: Node) -> int:
    return (case.cluster.state_directory / f"{edge.name}.log").read_text().count(SHEDDING_MESSAGE)
