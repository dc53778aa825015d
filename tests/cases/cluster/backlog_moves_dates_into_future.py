"""The bridge's backlog after a gateway's outage moves the HLS dates far into the future, so markers and dated cues miss their media.

Promise: HLS dates are corrected only after media has arrived over 1 s late for 10 s, the bridge repeats its uploads
after a gateway's outage, and an event that is announced ahead is signalled at its date.
Trigger: the only gateway is down for 30 s. The bridge then uploads its backlog within a second, and is on time again.
Expected: the live edge's EXT-X-PROGRAM-DATE-TIME stays within 3 s of the wall clock, so an event 6 s ahead is after the live edge.
--encoder: no bridge. An encoder with a send buffer delivers 30 s of media in a burst, to a gateway that never stops.
--control: no outage.
"""

import asyncio
import sys
import time
from datetime import UTC, datetime

from support.bridge import Bridge
from support.demo_stream import parse_segment_dates
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import fetch_playlist
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

OUTAGE_S = 0 if IS_CONTROL else 30
MAX_ERROR_S = 3


async def send_through_bridge(cluster: GatewayCluster) -> None:
    await encode_source(
        cluster, "source.flv", 70, options="-b:v 3000k -minrate 3000k -maxrate 3000k -bufsize 1000k -nal-hrd cbr"
    )
    bridge = Bridge(cluster, "rtmp")
    await bridge.wait_until_listening()
    bridge.start_sender("source.flv")
    await asyncio.sleep(8)
    if OUTAGE_S:
        cluster.kill_node("gateway-1")
        await asyncio.sleep(OUTAGE_S)
        cluster.start_node("gateway-1")
    await asyncio.sleep(12)


async def send_from_encoder(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    await encoder.send_segments(range(4))
    await asyncio.sleep(OUTAGE_S)
    first_live_segment = 4 + OUTAGE_S // 2
    for segment in range(4, first_live_segment):
        await asyncio.gather(*(encoder.send_segment(track, segment, False) for track in encoder.tracks))
    await encoder.send_segments(range(first_live_segment, first_live_segment + 6))


async def run_scenario(cluster: GatewayCluster) -> None:
    await (send_from_encoder if "--encoder" in sys.argv else send_through_bridge)(cluster)
    playlist = await fetch_playlist(cluster, "video")
    if playlist.count("#EXTINF") < 8 + OUTAGE_S // 2:
        raise RuntimeError(f"the playlist has only {playlist.count('#EXTINF')} segments")
    edge_date_s = max(parse_segment_dates(playlist).values())[1]
    error_s = edge_date_s - time.time()
    log_event(
        f"the live edge's date is {datetime.fromtimestamp(edge_date_s, UTC)}, {error_s:+.1f} s from the wall clock"
    )
    if error_s > MAX_ERROR_S:
        count = playlist.count("#EXT-X-DISCONTINUITY\n")
        cluster.add_violation(
            "wrong dates", f"the dates are {error_s:.1f} s in the future, after {count} discontinuities"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
