"""The bridge replaces complete audio by silence, several times a second, if its timestamps have jitter.

Trigger: every audio frame of a steady tone arrives by SRT, and its timestamp is late by a random 0 to `jitter_ms` (20), as
from a sender that stamps frames with the wall clock. With `scheme=rtmp`, 2% of the frames are stamped `jitter_ms` (200) late,
together with those that queue behind them. The timestamps never fall, and do not drift.
Expected: the published tone has no silence, because no audio is missing.
--control: exact timestamps.
"""

import array
import itertools
import random

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import DecodableTrack, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL, get_option, log_event
from support.gateway import GatewayCluster
from support.rtmp import AUDIO_TAG, RtmpSender, parse_flv
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt

DURATION_S, AUDIO_PID, WINDOW_SAMPLES = 16, 0x101, 96
SCHEME = get_option("scheme", "srt")
JITTER_MS = 0 if IS_CONTROL else get_option("jitter_ms", 20 if SCHEME == "srt" else 200)


def measure_silence(track: DecodableTrack) -> tuple[int, float]:
    """Returns the number and the total duration of the silent intervals, without the first and the last 0.1 s."""
    samples = array.array("h", track.decode_media("-ac 1 -ar 48000 -f s16le"))
    offsets = range(4800, len(samples) - 4800, WINDOW_SAMPLES)
    flags = [max(map(abs, samples[offset : offset + WINDOW_SAMPLES])) < 400 for offset in offsets]
    return sum(is_silent for is_silent, _ in itertools.groupby(flags)), sum(flags) * WINDOW_SAMPLES / 48000


def run_scenario(cluster: GatewayCluster) -> None:
    generator, bridge = random.Random(1), start_bridge(cluster, SCHEME)
    if SCHEME == "srt":
        packets = parse_transport_stream(encode_feed("mpegts", DURATION_S, "", "-pes_payload_size 0 -muxdelay 0"))
        for packet in packets:
            if packet.pid == AUDIO_PID and packet.list_timestamp_offsets():
                packet.shift_timestamps(generator.uniform(0, JITTER_MS / 1000))
        send_srt(BRIDGE_PORT, packets)
    else:
        tags, latest_ms = parse_flv(encode_feed("flv", DURATION_S)), 0
        for tag in tags:
            if tag.kind == AUDIO_TAG and tag.is_frame:
                latest_ms = max(latest_ms + 1, tag.timestamp_ms + JITTER_MS * (generator.random() < 0.02))
                tag.timestamp_ms, tag.send_time_s = latest_ms, latest_ms / 1000
        RtmpSender(BRIDGE_PORT).send_tags(sorted(tags, key=lambda tag: tag.send_time_s))
    interval_count, silence_s = measure_silence(read_bridged_tracks(bridge)["audio"])
    log_event(message := f"{interval_count} silent intervals, {silence_s:.2f} s of {DURATION_S} s")
    if interval_count > 1:
        cluster.add_violation("silence", message)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
