"""After a rendition is added, the audio description is published in the default audio track, and the main audio in the other.

Trigger: one DASH output of ffmpeg has English main audio (440 Hz) and English audio with `role=description` (880 Hz). It is
restarted under a new run name with a further rendition, so the numbers in its track names shift. There is no fault.
Expected: the origins match the tracks by their descriptions (docs/encoders.md), so each audio track keeps its tone.
--control: the restart keeps the ladder.
"""

import array
import asyncio
import itertools
import subprocess

from support.environment import IS_CONTROL, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster
from support.published import PublishedSegment, fetch_text, read_track
from support.runner import run_case


async def encode_run(cluster: GatewayCluster, run: str, heights: tuple) -> None:
    source = "testsrc2=s=160x90:r=30:d=8[out0];sine=440:r=48000:d=8[out1];sine=880:r=48000:d=8[out2]"
    ladder = " ".join(f"-map 0:v -s:v:{index} {height * 16 // 9}x{height}" for index, height in enumerate(heights))
    audio = "-map 0:a -c:a aac -metadata:s:a language=eng -metadata:s:a:1 role=description"
    arguments = f"-re -f lavfi -i {source} {ladder} {FIXED_GOP} {audio} {DASH_MUXER}"
    await wait_for_exit(start_dash_output(cluster, arguments, f"final/run={run}"))


def measure_tone_hz(segment: PublishedSegment) -> int:
    """Returns the nearest multiple of 440 Hz, or 0 for a gap."""
    command = ["ffmpeg", "-v", "quiet", "-i", "-", "-ac", "1", "-ar", "48000", "-f", "s16le", "-"]
    output = subprocess.run(command, input=segment.init + segment.body, capture_output=True, check=False).stdout
    samples = array.array("h", output)
    crossing_count = sum(earlier < 0 <= later for earlier, later in itertools.pairwise(samples))
    return 440 * round(crossing_count * 48000 / max(1, len(samples)) / 440)


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_run(cluster, "a", (90,))
    log_event(
        f"before: {[line for line in (await fetch_text(cluster, 'master.m3u8')).splitlines() if 'TYPE=AUDIO' in line]}"
    )
    await encode_run(cluster, "b", (90,) if IS_CONTROL else (90, 36))
    await asyncio.sleep(3)
    log_event(
        f"after: {[line for line in (await fetch_text(cluster, 'master.m3u8')).splitlines() if 'TYPE=AUDIO' in line]}"
    )
    for track, expected_hz in ("stream1", 440), ("stream2", 880):
        segments = await read_track(cluster, track)
        tones_hz = [measure_tone_hz(segment) for segment in segments if len(segment.body) > 8000]
        log_event(f"{track}: {tones_hz}")
        if set(tones_hz) != {expected_hz}:
            cluster.add_violation("wrong audio", f"{track} has the tones {tones_hz}, expected {expected_hz}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
