"""While a gateway uploads the backlog of older streams, the uploads of a newer, healthy stream wait or get 503.

Trigger: a gateway with `streams=` (150) thin streams of two tracks is cut off from the origins for `outage=` (30) seconds, by nftables.
One stream that began later is published directly, in real time, and is watched. Needs root, in a network namespace of its own.
Expected: when the gateway returns, no upload of the watched stream takes 1 s or is refused.
--control: the watched stream begins before the others.
"""

import asyncio
import subprocess

from support.environment import BASE_PORT, IS_CONTROL, get_option, get_time, log_event, require_condition
from support.gateway import GatewayCluster
from support.large_streams import LiveStream, format_cpu_usage, read_cpu_ticks
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

TABLE = f"inet backlog{BASE_PORT}"
MAX_UPLOAD_S = 1.0


def run_nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)


async def send_media(encoder: ScriptedEncoder, delay_s: float) -> None:
    await asyncio.sleep(delay_s)
    await encoder.send_inits()
    start_time = get_time()
    for segment in range(1000):
        for track in encoder.tracks:
            await encoder.send_segment(track, segment, is_paced=False)
        await asyncio.sleep(start_time + 2 * (segment + 1) - get_time())


async def run_scenario(cluster: GatewayCluster) -> str | None:
    stream_count = get_option("streams", 150)
    live = await asyncio.to_thread(LiveStream, cluster, cluster.edges) if IS_CONTROL else None
    encoders = [
        ScriptedEncoder(cluster, stream=f"s{index}", run_path=f"s{index}/run=a", payload_bytes=get_option("bytes", 200))
        for index in range(stream_count)
    ]
    tasks = [asyncio.create_task(send_media(one, 2 * index / stream_count)) for index, one in enumerate(encoders)]
    await asyncio.sleep(8)
    live = live or await asyncio.to_thread(LiveStream, cluster, cluster.edges)
    start_time, ticks = get_time(), read_cpu_ticks()
    await asyncio.sleep(5)
    log_event(f"before the outage: {live.summarize(start_time)} {format_cpu_usage(ticks)}")
    ports = ", ".join(str(cluster.ports[name]) for name in cluster.origins)
    rule = f"tcp dport {{ {ports} }} reject with tcp reset"
    run_nft(f"table {TABLE} {{\nchain output {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n")
    try:
        await asyncio.sleep(get_option("outage", 30))
        spool_bytes = (await cluster.get_gateway_counters()).get("spool_bytes", 0)
    finally:
        run_nft(f"delete table {TABLE}\n")
    require_condition(spool_bytes > 20_000 * stream_count, f"the gateway has no backlog: {spool_bytes=}")
    start_time, ticks = get_time(), read_cpu_ticks()
    await asyncio.sleep(15)
    summary = live.summarize(start_time)
    shed_count = sum([(await cluster.fetch_metrics(name))["origin_shed_uploads_total"] for name in cluster.origins])
    remaining_bytes = (await cluster.get_gateway_counters()).get("spool_bytes", 0)
    log_event(f"after the outage: {summary} {shed_count=} {spool_bytes=} {remaining_bytes=} {format_cpu_usage(ticks)}")
    log_event(
        f"slow uploads: {[(round(start - start_time, 1), round(end - start, 2)) for start, end in live.uploads if end - start > 0.4]}"
    )
    for task in tasks:
        task.cancel()
    is_refused = any(error.startswith("upload") for error in summary["errors"])
    return f"the watched stream is harmed: {summary}" if is_refused or summary["max_upload_s"] >= MAX_UPLOAD_S else None


if __name__ == "__main__":
    fixture = GatewayCluster()
    fixture.has_proxies = False
    run_case(run_scenario, fixture)
