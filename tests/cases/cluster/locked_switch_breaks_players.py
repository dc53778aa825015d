"""Stock players must play through a switch between two locked encoders inside a segment.

Usage: locked_switch_breaks_players.py [--control] [--helpers] [--allow-repeated-part] [PLAYER...]
PLAYER is hls.js, shaka, shaka-dash or dash.js
Promise: P2a.
Trigger: the runs count from the Unix epoch, with equal sections and key frames, and different samples. Each stops at
another phase of a segment, while its successor is running.
Expected: no fatal error, no frame number that falls, no freeze of over 4 s (6 s with --allow-long-freeze), and no skip of over a segment and 1 s.
--control: each run stops at a segment's end.
--allow-repeated-part: the frame number may fall by one part, as stock Shaka's does after a preload hint.
"""

import asyncio
import itertools
import struct
import sys
import time
from dataclasses import dataclass

from support.boxes import edit_boxes, list_boxes
from support.browser import FRAME_RATE, get_edge_url, run_player_case, wait_for_segment
from support.environment import HOST, IS_CONTROL, get_time, log_event
from support.ffmpeg import H264_OPTIONS, encode_track

# (kind, manifest)
PLAYERS = {
    "hls.js": ("hls.js", "master.m3u8"),
    "shaka": ("shaka", "master.m3u8"),
    "shaka-dash": ("shaka", "manifest.mpd"),
    "dash.js": ("dash.js", "manifest.mpd"),
}
STOP_TIMES_S = [26 + 10 * index + (0.02 if IS_CONTROL else (1 + index % 5) / 3 + 0.02) for index in range(6)]
DURATION_S = 88
MAX_FREEZE_S = 6 if "--allow-long-freeze" in sys.argv else 4
MAX_SKIPPED_FRAMES = 3 * FRAME_RATE
MAX_REPEATED_FRAMES = FRAME_RATE // 3 if "--allow-repeated-part" in sys.argv else 0


@dataclass
class Fragment:
    start_s: float
    end_s: float
    data: bytes


def list_fragments(init: bytes, fragments: list[bytes]) -> list[Fragment]:
    """Returns all but the last of `fragments` with their decode times."""
    times_s = [int.from_bytes(list_boxes(data, b"tfdt")[0][4:], "big") / read_timescale(init) for data in fragments]
    return [Fragment(*range_s, data) for range_s, data in zip(itertools.pairwise(times_s), fragments)]


def read_timescale(init: bytes) -> int:
    return int.from_bytes(list_boxes(init, b"mdhd")[0][12:16], "big")


def encode_locked_track(options: str, epoch_s: int, fragment_us=333_000) -> tuple[bytes, list[Fragment]]:
    """Returns the initialization section, and fragments whose decode times count from the Unix time `epoch_s`."""
    init, fragments = encode_track(options, DURATION_S, fragment_us)
    timescale = read_timescale(init)

    def shift_time(content: bytes) -> bytes:
        return content[:4] + struct.pack(">Q", int.from_bytes(content[4:], "big") + epoch_s * timescale)

    return init, [
        Fragment(item.start_s, item.end_s, edit_boxes(item.data, b"tfdt", shift_time))
        for item in list_fragments(init, fragments)
    ]


def encode_run(variant: int, epoch_s: int) -> dict[str, tuple[bytes, list[Fragment]]]:
    """Each frame shows its number as 20 vertical bars. The variants differ in their samples, and one cuts its audio at other times."""
    bars = f"geq=lum='255*mod(floor(N/pow(2,X)),2)':cb='128+9*mod(N+{variant},3)':cr=128"
    video = f"-f lavfi -i color=s=20x2:r={FRAME_RATE},{bars},scale={{}}:flags=neighbor {H264_OPTIONS} -g 60 -b:v 100k"
    audio = f"-f lavfi -i sine=f={440 + 100 * variant}:r=48000 -c:a aac"
    return {
        "high": encode_locked_track(video.format("160:90"), epoch_s),
        "low": encode_locked_track(video.format("120:68"), epoch_s),
        "audio": encode_locked_track(audio, epoch_s, 290_000 if variant == 1 else 333_000),
    }


async def send_track(cluster, path: str, init: bytes, fragments: list[Fragment], epoch_s: float) -> None:
    """Sends one long request. Each fragment leaves when the wall clock has reached its end."""
    await asyncio.sleep(epoch_s + fragments[0].start_s - time.time())
    reader, writer = await asyncio.open_connection(HOST, cluster.ports["gateway-1"] + 1)
    writer.write(
        f"POST /v1/cmaf/final/{path} HTTP/1.1\r\nHost: {HOST}\r\nTransfer-Encoding: chunked\r\n"
        f"Authorization: Bearer {cluster.tokens['ingest']}\r\n\r\n".encode()
    )
    for fragment in [Fragment(0, 0, init), *fragments]:
        await asyncio.sleep(epoch_s + fragment.end_s - time.time())
        writer.write(b"%x\r\n%s\r\n" % (len(fragment.data), fragment.data))
    writer.write(b"0\r\n\r\n")
    await reader.readline()
    writer.close()


async def send_runs(cluster) -> None:
    epoch_s = round(time.time() / 2) * 2 + 12
    variants = await asyncio.gather(*(asyncio.to_thread(encode_run, variant, epoch_s) for variant in range(3)))
    start_times_s = [0, *(stop_s // 2 * 2 - 6 for stop_s in STOP_TIMES_S)]
    uploads = []
    for index, (start_s, stop_s) in enumerate(zip(start_times_s, [*STOP_TIMES_S, DURATION_S])):
        for name, (init, fragments) in variants[index % 3].items():
            selected = [item for item in fragments if start_s <= item.start_s and item.end_s <= stop_s]
            uploads.append(send_track(cluster, f"run=locked{index}/{name}.mp4", init, selected, epoch_s))
    await asyncio.gather(*uploads)


async def check_player(cluster, name: str, player, start: float) -> None:
    log_event(f"{name}: {await player.describe(start)}")
    observation = await player.get_observation(start)
    # dash.js raises error 27 for a predicted segment that has become a gap, and plays on: V12 in docs/players.md.
    errors = [error for error in observation["errors"] if not error[1].startswith("dash.js 27:")]
    if errors or observation.get("mediaError"):
        cluster.add_violation("error", f"{name}: {errors[:2]} {observation.get('mediaError')}")
    samples = [(at_time, number) for at_time, number, _ in observation["samples"] if number is not None]
    changes = [next(group) for _, group in itertools.groupby(samples, lambda sample: sample[1])]
    for (previous_time, previous), (at_time, number) in itertools.pairwise(changes):
        if not -MAX_REPEATED_FRAMES <= number - previous <= MAX_SKIPPED_FRAMES:
            cluster.add_violation("continuity", f"{name}: at {at_time:.1f} s, frame {number} followed {previous}")
        if at_time - previous_time > MAX_FREEZE_S:
            cluster.add_violation("freeze", f"{name}: {at_time - previous_time:.1f} s at frame {previous}")
    if not changes or changes[-1][1] < (STOP_TIMES_S[-1] + 3) * FRAME_RATE:
        cluster.add_violation("freeze", f"{name}: for good, at (time, frame) {changes[-1:]}")


async def run_scenario(cluster, browser) -> None:
    runs = asyncio.create_task(send_runs(cluster))
    await wait_for_segment(cluster, 4)
    players = {}
    for name in [argument for argument in sys.argv[1:] if argument in PLAYERS] or PLAYERS:
        kind, manifest = PLAYERS[name]
        players[name] = await browser.open_player(kind, f"{get_edge_url(cluster, 'edge-1')}/live/final/{manifest}")
    await asyncio.gather(*(player.require_playback() for player in players.values()))
    await wait_for_segment(cluster, 12)
    start = get_time()
    await runs
    for name, player in players.items():
        await check_player(cluster, name, player, start)


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
