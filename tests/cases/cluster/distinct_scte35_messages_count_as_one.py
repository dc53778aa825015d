"""A `time_signal` is dropped as a repetition of a `splice_insert` that has the same number as its identifier.

Promise: an `emsg` box with SCTE-35 becomes an event, and only repetitions of a message count as one (docs/events.md).
Trigger: one video segment has a `splice_insert` with `splice_event_id` 1, and a `time_signal` that starts a placement
opportunity of 30 s with `segmentation_event_id` 1.
Expected: the playlist has both messages.
--control: the `segmentation_event_id` is 2.
"""

import struct

from support.boxes import build_box
from support.environment import IS_CONTROL, log_event
from support.events import build_splice_insert, build_splice_section
from support.gateway import GatewayCluster
from support.published import fetch_playlist
from support.runner import run_case
from support.scripted_encoder import TIMESCALE, ScriptedEncoder


def build_placement_start(event_id: int) -> bytes:
    fields = b"CUEI" + struct.pack(">IBB", event_id, 0x7F, 0xFF) + (30 * TIMESCALE).to_bytes(5, "big")
    fields += b"\x09\x06ad-123" + bytes([0x34, 0, 0])
    return build_splice_section(6, b"\x7f", bytes([2, len(fields)]) + fields)


MESSAGES = {
    "splice_insert": build_splice_insert(1, duration_s=10),
    "time_signal": build_placement_start(2 if IS_CONTROL else 1),
}


class MarkingEncoder(ScriptedEncoder):
    def build_fragments(self, track: str, segment: int) -> list[bytes]:
        fragments = super().build_fragments(track, segment)
        for index, section in enumerate(MESSAGES.values() if (track, segment) == ("video", 2) else []):
            header = struct.pack(">2IQ2I", 1 << 24, TIMESCALE, 6 * TIMESCALE, 0xFFFFFFFF, index)
            fragments[index + 1] = (
                build_box(b"emsg", header, b"urn:scte:scte35:2013:bin\0\0", section) + fragments[index + 1]
            )
        return fragments


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = MarkingEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    await encoder.send_segments(range(5))
    playlist = (await fetch_playlist(cluster, "video")).lower()
    log_event(f"statuses={set(encoder.statuses.values())} failure_count={await cluster.count_gateway_failures()}")
    for name, section in MESSAGES.items():
        if section.hex() not in playlist:
            cluster.add_violation("lost event", f"the playlist lacks the {name}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
