"""HE-AAC with explicit backward-compatible signalling, which DASH-IF recommends, is declared as AAC-LC, and v2 as mono.

Expected: mp4a.40.5 for SBR, and mp4a.40.29 with 2 channels for parametric stereo, also with hierarchical signalling.
The samples are AAC-LC at the core rate, which is valid HE-AAC without extension data.
"""

import re
import subprocess

from audit_support import log_event
from cmaf_support import edit_boxes, encode_track, fetch_text, join_fragments, upload_segments
from gateway_support import GatewayCluster, build_box, run_case

CORE_STEREO, CORE_MONO = "00010 0110 0010 000", "00010 0110 0001 000"
SBR_EXTENSION, PS_EXTENSION = "01010110111 00101 1 0011", "10101001000 1"
# track -> (AudioSpecificConfig, core channels, expected codecs, expected channels)
TRACKS = {
    "compatible-v1": (f"{CORE_STEREO} {SBR_EXTENSION}", 2, "mp4a.40.5", 2),
    "compatible-v2": (f"{CORE_MONO} {SBR_EXTENSION} {PS_EXTENSION}", 1, "mp4a.40.29", 2),
    "hierarchical-v1": ("00101 0110 0010 0011 00010 000", 2, "mp4a.40.5", 2),
    "hierarchical-v2": ("11101 0110 0001 0011 00010 000", 1, "mp4a.40.29", 2),
}


def replace_audio_config(init: bytes, bits: str) -> bytes:
    bits = bits.replace(" ", "")
    config = int(bits + "0" * (-len(bits) % 8), 2).to_bytes((len(bits) + 7) // 8, "big")
    build_descriptor = lambda tag, content: bytes([tag, len(content)]) + content
    decoder = build_descriptor(4, b"\x40\x15" + bytes(11) + build_descriptor(5, config))
    esds = build_box(b"esds", bytes(4), build_descriptor(3, b"\0\1\0" + decoder + build_descriptor(6, b"\2")))
    return edit_boxes(init, b"stsd", lambda content: content[:8] + build_box(b"mp4a", content[16:44], esds))


async def run_scenario(cluster: GatewayCluster) -> None:
    tracks = {}
    for name, (bits, channel_count, _, _) in TRACKS.items():
        init, fragments = encode_track(f"-f lavfi -i sine=r=24000 -c:a aac -ac {channel_count}", 6)
        tracks[name] = (replace_audio_config(init, bits), join_fragments(fragments, 6))
        probe = subprocess.run(
            ["ffprobe", "-v", "quiet", "-show_entries", "stream=profile,sample_rate,channels", "-of", "csv=p=0", "-"],
            input=tracks[name][0] + b"".join(fragments),
            capture_output=True,
            check=False,
        )
        log_event(f"ffprobe on {name}: {probe.stdout.decode().strip()}")
    await upload_segments(cluster, tracks)
    manifest = await fetch_text(cluster, "manifest.mpd")
    for name, (_, _, expected_codecs, expected_channels) in TRACKS.items():
        codecs, channels = re.search(rf'id="{name}"[^>]*codecs="([^"]+)".*?value="(\d+)"', manifest, re.DOTALL).groups()
        if (codecs, int(channels)) != (expected_codecs, expected_channels):
            cluster.add_violation(
                "description",
                f"{name}: codecs={codecs} channels={channels}, expected {expected_codecs} and {expected_channels}",
            )


if __name__ == "__main__":
    run_case(run_scenario)
