"""Complete audio whose timestamps are arrival times is cut into holes, and Chromium does not play the stream properly.

Trigger: the audio frames get their timestamps in bursts of 8 (171 ms), as from a camera with `-use_wallclock_as_timestamps 1`.
No frame is missing, and no timestamp is off by more than 0.15 s.
Expected: hls.js plays in real time, with the sound in sync.
--control: the timestamps are regular.
"""

import asyncio
import statistics

from support.browser import get_edge_url, run_player_case, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event
from support.ffmpeg import DASH_MUXER, H264_60K_OPTIONS, start_dash_output
from support.lip_sync import INSTALL_ANALYSER, NUMBERED_FRAME_FILTERS, RISING_TONE

TIMESTAMPS = "" if IS_CONTROL else r"-bsf:a setts=ts=floor(N/8)*8192+mod(N\,8)*48"


async def run_scenario(cluster, browser) -> None:
    source = f"color=s=20x2:r=30,{NUMBERED_FRAME_FILTERS}[out0];{RISING_TONE}[out1]"
    arguments = f"-re -f lavfi -i {source} {H264_60K_OPTIONS} -c:a aac {TIMESTAMPS} {DASH_MUXER}"
    start_dash_output(cluster, arguments, "final/run=a")
    await wait_for_segment(cluster, 3)
    player = await browser.open_player("hls.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8")
    has_started = await player.wait_until_playing(15)
    await player.evaluate(INSTALL_ANALYSER)
    start_time, leads_s = get_time(), []
    for _ in range(12):
        await asyncio.sleep(1)
        video_time_s, audio_time_s = await player.evaluate("observation.samples.length ? measureTimes() : [0, 0]")
        leads_s.append(round((audio_time_s or 0) - (video_time_s or 0), 2))
    frame_count, range_count = (
        len(set(await player.get_frame_numbers(start_time))),
        len(await player.get_played_ranges()),
    )
    log_event(
        f"{frame_count} different frames, {range_count} played ranges, leads {leads_s}; {await player.describe()}"
    )
    if not has_started or range_count > 3 or abs(statistics.median(leads_s)) > 0.6:
        cluster.add_violation("playback", f"has_started={has_started} range_count={range_count}")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
