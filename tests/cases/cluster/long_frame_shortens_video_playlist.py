"""After a frame of 1 to 2 s, the video playlist lists less time than the audio playlist, and the error accumulates.

Trigger: ffmpeg's documented output with a screen capture that has no frame for 1.5 s in every 8 s. There is no fault.
Expected: both playlists list the same duration for the first 15 segments, within 1 s.
--control: the video has no pauses.
"""

import re

from support.environment import IS_CONTROL, log_event
from support.ffmpeg import DASH_MUXER, X264, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster
from support.published import describe_segments, fetch_playlist, read_track
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    selection = "1" if IS_CONTROL else "not(between(mod(t,8),4.3,5.8))"
    arguments = (
        "-re -f lavfi -i testsrc2=s=64x36:r=30:d=34[out0];sine=r=48000:d=34[out1] "
        f"-vf select='{selection}' -vsync passthrough {X264} -g 999 -sc_threshold 0 -force_key_frames expr:gte(t,2*n_forced) "
        f"-c:a aac {DASH_MUXER}"
    )
    await wait_for_exit(start_dash_output(cluster, arguments, "final/run=a"))
    await cluster.wait_until_drained()
    totals_s = {}
    for track in ("stream0", "stream1"):
        playlist = await fetch_playlist(cluster, track)
        durations_s = [float(text) for text in re.findall(r"#EXTINF:([\d.]+)", playlist)]
        log_event(f"{track}: {describe_segments(await read_track(cluster, track))}")
        log_event(f"{track}: {durations_s}, {re.findall(r'DATE-TIME:.*:([0-9.]+)', playlist)}")
        totals_s[track] = sum(durations_s[:15])
    if abs(totals_s["stream0"] - totals_s["stream1"]) > 1:
        cluster.add_violation("durations", f"the first 15 segments are listed with {totals_s} s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
