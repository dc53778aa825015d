"""The bridge publishes the second audio PID in the first one's track while the first has no data at the start of a run.

Trigger: an SRT feed has video and two audio PIDs without a language, with 440 Hz and 880 Hz. The sender reconnects with the
same program table, and the first audio PID begins 6 s late.
Expected: the track `audio` has only 440 Hz or gaps, and `audio2` has all of the second PID.
`language=eng`: both PIDs are English, and the second is an audio description.
--control: both PIDs begin at once.
"""

import array
import asyncio
import itertools
import subprocess

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import FEED_VIDEO_OPTIONS, capture_ffmpeg, start_bridge
from support.environment import IS_CONTROL, get_option, log_event
from support.gateway import GatewayCluster
from support.published import PublishedSegment, fetch_text, read_track
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt

FIRST_AUDIO_PID, LANGUAGE = 0x101, get_option("language", "")
FIRST_TRACK = f"audio-{LANGUAGE}" if LANGUAGE else "audio"


def encode_packets(duration_s: int) -> list:
    source = "testsrc2=s=160x90:r=25[out0];sine=440:r=48000[out1];sine=880:r=48000[out2]"
    options = f"-t {duration_s} -map 0 {FEED_VIDEO_OPTIONS} -c:a aac -b:a 64k"
    options += f" -metadata:s:a language={LANGUAGE} -disposition:a:1 visual_impaired" * bool(LANGUAGE)
    return parse_transport_stream(capture_ffmpeg(f"-f lavfi -i {source} {options} -f mpegts -"))


def measure_tone_hz(segment: PublishedSegment) -> int:
    """Returns the nearest multiple of 440 Hz, or 0 for a gap."""
    command = ["ffmpeg", "-v", "quiet", "-i", "-", "-ac", "1", "-ar", "48000", "-f", "s16le", "-"]
    output = subprocess.run(command, input=segment.init + segment.body, capture_output=True, check=False).stdout
    samples = array.array("h", output)
    crossing_count = sum(earlier < 0 <= later for earlier, later in itertools.pairwise(samples))
    return 440 * round(crossing_count * 48000 / max(1, len(samples)) / 440)


def run_scenario(cluster: GatewayCluster) -> None:
    bridge, delay_s = start_bridge(cluster, "srt"), 0 if IS_CONTROL else 6
    send_srt(BRIDGE_PORT, encode_packets(8))
    asyncio.run(bridge.wait_until_listening(2))
    packets = encode_packets(14)
    send_srt(BRIDGE_PORT, [item for item in packets if item.pid != FIRST_AUDIO_PID or item.send_time_s >= delay_s])
    asyncio.run(asyncio.sleep(4))
    log_event(f"the bridge's warnings: {bridge.list_problems()}")
    lines = asyncio.run(fetch_text(cluster, "master.m3u8")).splitlines()
    log_event(f"renditions: {[line for line in lines if 'TYPE=AUDIO' in line]}")
    for track, expected_hz in (FIRST_TRACK, 440), (f"{FIRST_TRACK}2", 880):
        segments = asyncio.run(read_track(cluster, track))
        tones_hz = [measure_tone_hz(segment) for segment in segments if segment.is_gap or len(segment.body) > 8000]
        log_event(f"{track}: {tones_hz}")
        if set(tones_hz) - {0, expected_hz}:
            cluster.add_violation("wrong audio", f"{track} has the tones {tones_hz}, expected {expected_hz}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
