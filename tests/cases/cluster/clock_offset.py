"""Nodes whose wall clocks differ. Needs Debian's faketime, or the path of libfaketimeMT.so.1 in FAKETIME_LIBRARY.

Usage: clock_offset.py [OFFSET_S]
edge-2, shield-1 and origin-1 run OFFSET_S ahead, and origin-2 as far behind. A DASH client computes the live
segment number from each edge's manifest and UTCTiming source. Both providers should give the same number.
"""

import asyncio
import datetime
import os
import re
import sys
import urllib.parse

from audit_support import *


async def find_dash_live_number(cluster, edge: str) -> int:
    manifest = (await cluster.fetch_from_edge(edge, "/live/final/manifest.mpd")).body.decode()
    time_path = urllib.parse.urljoin("/live/final/", re.search(r'<UTCTiming [^>]*value="([^"]+)"', manifest)[1])
    now_s = datetime.datetime.fromisoformat((await cluster.fetch_from_edge(edge, time_path)).body.decode()).timestamp()
    period_start_s = float(re.findall(r'<Period [^>]*start="PT([\d.]+)S"', manifest)[-1])
    latency_s = int(re.search(r'<Latency target="(\d+)"', manifest)[1]) / 1000
    return int(re.findall(r'startNumber="(\d+)"', manifest)[-1]) + int((now_s - latency_s - period_start_s) // 2)


async def run_scenario(cluster) -> None:
    offset_s = int((sys.argv[1:] or [12])[0])
    for name, sign in (("edge-2", 1), ("shield-1", 1), ("origin-1", 1), ("origin-2", -1)):
        cluster.environments[name] = {
            "LD_PRELOAD": os.environ.get("FAKETIME_LIBRARY", "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"),
            "FAKETIME": f"{sign * offset_s:+d}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
    await cluster.start()
    publisher = Publisher(cluster)
    publisher.origin_order.reverse()
    await publisher.create_stream()
    publisher.start()
    await asyncio.sleep(1)
    viewers = start_viewers(publisher, cluster.edges, 6, roam_probability=0.5)
    await asyncio.sleep(16)
    for _ in range(3):
        numbers = {edge: await find_dash_live_number(cluster, edge) for edge in cluster.edges}
        response = await cluster.fetch_from_edge("edge-2", publisher.get_track_path("v0") + f"s{numbers['edge-2']}.m4s")
        if abs(numbers["edge-1"] - numbers["edge-2"]) > 1:
            cluster.add_violation(
                "DASH numbering", f"{numbers}; s{numbers['edge-2']}.m4s at edge-2: {response.describe()}"
            )
        await asyncio.sleep(1)
    for name in cluster.origins:
        cluster.restart_nodes([name])
        await cluster.wait_until_ready(cluster.origins)
        await asyncio.sleep(1)
    require_uninterrupted_playback(cluster, viewers, "HLS viewers", 0)
    await read_back_parts(publisher, "edge-2")


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False)
