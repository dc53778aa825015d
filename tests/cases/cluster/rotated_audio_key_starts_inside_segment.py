"""An encoder rotates its key exactly at its audio segments' starts, but HLS names the old key for the whole first segment of the new one.

The origins close an audio segment a few frames early, so the next one begins with frames of the old key.
Promise: new EXT-X-KEY tags precede the first segment of a new key, if the encoder changes keys at segment boundaries.
Trigger: the layout of Shaka Packager's low-latency mode with `--crypto_period_duration`: one audio frame in each chunk, and a
segment that is a few frames longer than a whole number of parts.
Expected: every sample's `seig` key is the one that the playlist names for its segment.
--control: a segment has exactly six parts of 16 frames.
"""

import asyncio
import re
import struct

from support.boxes import build_box, list_boxes
from support.encryption import build_pssh, protect_init
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster, upload_chunks
from support.published import end_stream, fetch_playlist, fetch_track_file
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder, build_init

SEGMENT_COUNT, FRAMES_PER_SEGMENT = 8, 96 if IS_CONTROL else 100
FRAME_TICKS = 180_000 // FRAMES_PER_SEGMENT


def build_chunk(segment: int, frame: int) -> bytes:
    key_id, number = bytes([1 + segment // 2]) * 16, segment * FRAMES_PER_SEGMENT + frame

    def build_moof(data_offset: int) -> bytes:
        traf = build_box(
            b"traf",
            build_box(b"tfhd", struct.pack(">II", 0x20000, 1)),
            build_box(b"tfdt", struct.pack(">IQ", 1 << 24, number * FRAME_TICKS)),
            build_box(b"trun", struct.pack(">5I", 0x301, 1, data_offset, FRAME_TICKS, 64)),
            build_box(b"sbgp", bytes(4), b"seig", struct.pack(">3I", 1, 1, 0x10001)),
            build_box(b"sgpd", b"\1\0\0\0seig", struct.pack(">II", 20, 1), b"\0\0\1\x08", key_id),
            build_box(b"senc", struct.pack(">IIQ", 0, 1, number)),
        )
        return build_box(b"moof", build_box(b"mfhd", struct.pack(">II", 0, number + 1)), traf, build_pssh(key_id))

    prefix = build_box(b"styp", b"msdh", bytes(4)) if frame == 0 else b""
    return prefix + build_moof(len(build_moof(0)) + 8) + build_box(b"mdat", number.to_bytes(64, "big"))


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a", tracks=("video",))
    await encoder.send_inits()
    chunks = [build_chunk(segment, frame) for segment in range(SEGMENT_COUNT) for frame in range(FRAMES_PER_SEGMENT)]
    audio = upload_chunks(
        cluster, "audio.mp4", [protect_init(build_init("audio")), *chunks], 2 / FRAMES_PER_SEGMENT, encoder.run_path
    )
    status, _ = await asyncio.gather(audio, encoder.send_segments(range(SEGMENT_COUNT)))
    if status != 200:
        raise RuntimeError(f"the audio got {status}")
    await end_stream(cluster)
    named_key, segment_count = None, 0
    for key, name in re.findall(r"KEYID=0x(\w+)|^([^#\n].*)$", await fetch_playlist(cluster, "audio"), re.MULTILINE):
        named_key = key or named_key
        if name:
            segment_count += 1
            keys = [sgpd[20:36].hex() for sgpd in list_boxes(await fetch_track_file(cluster, "audio", name), b"sgpd")]
            if other_keys := [other for other in keys if other != named_key]:
                message = f"{name} has the key {named_key}, but {len(other_keys)} of its samples use {other_keys[0]}"
                cluster.add_violation("unsignalled key", message)
    if segment_count < SEGMENT_COUNT or not named_key:
        raise RuntimeError(f"the playlist has {segment_count} segments, and the key {named_key}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
