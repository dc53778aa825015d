"""An ingest token that is limited to one stream moves the cluster clock, and the dates of other running streams.

Promise: a token with `--stream` publishes only its streams. Dates follow the arrival of the media.
Trigger: the holder of a token for the stream `other` sends one `POST /v1/streams/other/sources` without media, whose
`sent_at_us` is 300 days ahead. `--control` sends the current time.
Expected: the request is refused or has no effect on the stream `final`, whose dates stay within 60 s of the wall clock.
"""

import asyncio
import json
import re
import time
from datetime import datetime

from support.commands import create_token
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, list_lost_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

CLOCK_LEAD_S = 0 if IS_CONTROL else 300 * 86_400


async def check_dates(cluster, stream: str) -> None:
    epoch = json.loads((await cluster.send_to_origin(f"/v1/streams/{stream}")).body)["epoch"]
    playlist = (await cluster.fetch_from_edge("edge-1", f"/live/{stream}/{epoch}/video/dvr.m3u8")).body.decode()
    dates = re.findall(r"#EXT-X-PROGRAM-DATE-TIME:(\S+)", playlist)
    log_event(
        f"{stream}: dates from {dates[0]} to {dates[-1]}, {playlist.count('#EXT-X-DISCONTINUITY' + chr(10))} discontinuities"
    )
    if (lead_s := datetime.fromisoformat(dates[-1]).timestamp() - time.time()) > 60:
        cluster.add_violation("date", f"the dates of stream {stream} are {lead_s / 86_400:.0f} days ahead")


async def run_scenario(cluster) -> None:
    token = create_token(cluster, "--scope", "ingest", "--stream", "other")
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    sending = asyncio.create_task(encoder.send_segments(range(12)))
    await asyncio.sleep(6)
    now_us = round(time.time() * 1e6)
    request = {"stream": "other", "source": "heartbeat", "gateway": "gateway-9", "is_idle": True}
    request |= {"sent_at_us": now_us + CLOCK_LEAD_S * 10**6, "started_at_us": now_us, "complete_at_us": now_us}
    response = await cluster.send_once(
        cluster.ports["origin-1"] + 1,
        "/v1/streams/other/sources",
        method="POST",
        body=json.dumps(request).encode() + b"\n",
        headers={"Authorization": f"Bearer {token}"},
    )
    log_event(f"request of the other stream's token: {response.status} {response.body[:120]!r}")
    if IS_CONTROL and response.status != 200:
        raise RuntimeError("the request with the current time was refused")
    await sending
    await cluster.wait_until_drained()
    segments = await read_track(cluster, "video")
    log_event(f"final/video: {format_segments(segments)}")
    if lost := list_lost_segments(encoder, "video", [tag for segment in segments for tag in segment.list_tags()]):
        cluster.add_violation("loss", f"the segments {lost} of stream final got 200 and are not published")
    await check_dates(cluster, "final")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
