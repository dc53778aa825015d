"""After an encoder stalls and continues in real time, the MPD's live segment gets 404 for as long as the stream lasts.

Usage: dash_numbers_run_ahead_after_stall.py [--gateway] [--control]
Promises: PB-20, P3a and P2d (the MPD addresses segments by the clock, and what it names is fetchable).
Trigger: the encoder stops for 12 s and continues with the next timestamp, in real time, as one does whose source has frozen.
No node fails. --gateway sends CMAF through the gateway, which needs ffmpeg.
Expected: from 6 s after the stall, the newest segment that the MPD declares complete by its own UTCTiming clock gets 200.
--control does not stall.
Corrected: the script read SegmentTemplate@duration, which an MPD with a SegmentTimeline lacks. It now accepts both forms.
"""

import datetime
from xml.etree import ElementTree

from irregular_encoders import compute_segment_time
from suspects_support import *

NAMESPACE = {"mpd": "urn:mpeg:dash:schema:mpd:2011"}
STALL_S = 0 if IS_CONTROL else 12
USES_GATEWAY = "--gateway" in ARGUMENTS


async def check_live_segment(cluster) -> None:
    manifest = await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")
    assert manifest.is_success, f"manifest.mpd: {manifest.describe()}"
    root = ElementTree.fromstring(manifest.body)
    time_path = "/live" + root.find("mpd:UTCTiming", NAMESPACE).get("value").removeprefix("..")
    now_s = datetime.datetime.fromisoformat(
        (await cluster.fetch_from_edge("edge-1", time_path)).body.decode().strip()
    ).timestamp()
    periods = root.findall("mpd:Period", NAMESPACE)
    template = periods[-1].find(".//mpd:SegmentTemplate", NAMESPACE)
    duration_s = compute_segment_time(template, int(template.get("startNumber")))[1]
    number = int(template.get("startNumber")) + int((now_s - float(periods[-1].get("start")[2:-1])) / duration_s) - 1
    state = await fetch_stream_state(cluster)
    track_name = "video" if USES_GATEWAY else "v0"
    response = await cluster.fetch_from_edge("edge-1", f"/live/final/{state['epoch']}/{track_name}/s{number}.m4s")
    cluster.counts[f"status {response.status}"] += 1
    if not response.is_success:
        playlist = parse_playlist(
            (
                await cluster.fetch_from_edge("edge-1", f"/live/final/{state['epoch']}/{track_name}/live.m3u8")
            ).body.decode()
        )
        cluster.add_violation(
            "status",
            f"{len(periods)} period(s); segment {number} is complete by the MPD: {response.describe()}; "
            f"HLS is at segment {playlist.last_position // PARTS_PER_SEGMENT}",
        )


async def run_scenario(cluster) -> None:
    if USES_GATEWAY:
        encoder = CmafEncoder(cluster, encode_track(44))
        _task = asyncio.create_task(encoder.upload_track(lambda media_time_s: STALL_S * (media_time_s > 8.01)))
        await asyncio.sleep(8 + STALL_S)
    else:
        publisher = Publisher(cluster, track_count=1)
        await publisher.create_stream()
        publisher.start()
        await asyncio.sleep(7)
        await publisher.stop()
        await asyncio.sleep(STALL_S)
        publisher.start()
    await asyncio.sleep(6)
    for _ in range(8):
        await check_live_segment(cluster)
        await asyncio.sleep(3)


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1, has_gateway=USES_GATEWAY)
