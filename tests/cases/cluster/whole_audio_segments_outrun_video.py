"""With whole-segment uploads, audio numbers run ahead of the video without a limit, and a takeover then skips confirmed video.

Trigger: ffmpeg without `-streaming`, with key frames every 2.5 s and `-seg_duration 2`, on two gateways. The active encoder stops after 40 s.
With --restart there is one gateway, and the encoder restarts after 40 s.
Expected: one number means one time in both tracks. The takeover skips at most one segment, and the restart declares at most one gap.
--control: key frames every 2 s.
"""

import asyncio
import json
import sys

from support.boxes import find_box
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import read_track
from support.runner import run_case

OPTIONS = f"-streaming 0 -ldash 0 -frag_type none -g {60 if IS_CONTROL else 75}"
STANDBY_DELAY_S = 10


async def run_scenario(cluster) -> None:
    is_restart = "--restart" in sys.argv
    first = start_dash_encoder(cluster, 40, OPTIONS)
    if is_restart:
        await wait_for_exit(first)
        await wait_for_exit(start_dash_encoder(cluster, 10, OPTIONS))
    else:
        await asyncio.sleep(STANDBY_DELAY_S)
        await wait_for_exit(start_dash_encoder(cluster, 50, OPTIONS, gateway="gateway-2"))
    await cluster.wait_until_drained()
    for track, timescale in (("stream0", 15360), ("stream1", 48000)):
        periods = {}
        for segment in await read_track(cluster, track):
            ticks = None if segment.is_gap else int.from_bytes(find_box(segment.body, "moof/traf/tfdt")[4:], "big")
            periods.setdefault(segment.discontinuity, []).append(
                "gap" if ticks is None else round(ticks / timescale, 1)
            )
        log_event(f"{track} starts: {list(periods.values())}")
        earlier, *others = periods.values()
        later = [time_s for period in others for time_s in period]
        if earlier.count("gap") > 1:
            cluster.add_violation(
                "false gaps", f"track={track} has {earlier.count('gap')} gaps, although no media is missing"
            )
        skipped_s = next(time_s for time_s in later if time_s != "gap") + STANDBY_DELAY_S - 40
        if skipped_s > 2.6:
            cluster.add_violation("lost media", f"the takeover skips {skipped_s:.1f} s of track={track}")
    status = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)
    log_event(f"next_msn={[track['next_msn'] for track in status['tracks']]}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=1 if "--restart" in sys.argv else 2))
