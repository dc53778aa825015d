"""Encodes feeds in memory for the senders of `rtmp` and `transport_stream`, and decodes what a bridge has published.

All functions block.
"""

import asyncio
import re
import subprocess
import time
from dataclasses import dataclass, field

from blackbox.playlist import parse_media_playlist, parse_multivariant

from .bridge import Bridge
from .client import require_success
from .deployment import CONFIG_ARGUMENTS
from .environment import log_event, wait_until_blocking
from .gateway import GatewayCluster

FEED_VIDEO_OPTIONS = "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v 200k"


def capture_ffmpeg(arguments: str) -> bytes:
    command = ["ffmpeg", "-v", "error", "-nostdin", *arguments.split()]
    return subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout


def encode_feed(container: str, duration_s: float, video_filter="", options="") -> bytes:
    """Returns H.264 at 25 frames a second with AAC at 48 kHz, unless `options` overrides them."""
    return capture_ffmpeg(
        f"-f lavfi -i testsrc2=s=160x90:r=25:d={duration_s}{video_filter} -f lavfi -i sine=r=48000:d={duration_s} "
        f"{FEED_VIDEO_OPTIONS} -c:a aac -b:a 64k {options} -f {container} -"
    )


def start_bridge(cluster: GatewayCluster, scheme: str, *flags: str) -> Bridge:
    bridge = Bridge(cluster, scheme, *flags)
    asyncio.run(bridge.wait_for_log("listening on", timeout_s=30))
    time.sleep(1)
    return bridge


@dataclass
class DecodableTrack:
    """Each of `periods` is a section with the segments up to the next discontinuity."""

    periods: list[bytes] = field(default_factory=list)
    gap_count: int = 0
    duration_s: float = 0.0

    def decode_media(self, options: str) -> bytes:
        """Returns the concatenated output of ffmpeg with `options` for each period."""
        command = ["ffmpeg", "-v", "error", "-i", "-", *options.split(), "-"]
        return b"".join(
            subprocess.run(command, input=data, capture_output=True, check=False).stdout for data in self.periods
        )

    def count_decoded_frames(self) -> int:
        return len(re.findall(rb"(?m)^0,", self.decode_media("-vsync passthrough -enc_time_base -1 -f framecrc")))


def fetch_edge_body(cluster: GatewayCluster, path: str) -> bytes:
    return require_success(asyncio.run(cluster.fetch_from_edge("edge-1", path, timeout_s=20)), path).body


def fetch_decodable_track(cluster: GatewayCluster, path: str) -> DecodableTrack:
    track, period_key = DecodableTrack(), None
    for segment in parse_media_playlist(path, fetch_edge_body(cluster, path).decode()).segments:
        track.gap_count += segment.gap
        if segment.path and not segment.gap:
            if period_key != (segment.init_path, segment.discontinuity_count):
                period_key = (segment.init_path, segment.discontinuity_count)
                track.periods.append(fetch_edge_body(cluster, segment.init_path))
            track.periods[-1] += fetch_edge_body(cluster, segment.path)
            track.duration_s += segment.duration_s
    return track


def read_bridged_tracks(bridge: Bridge) -> dict[str, DecodableTrack]:
    """Waits for the uploads, ends the stream and returns its tracks, or none if the stream does not exist."""
    cluster, path, tracks = bridge.cluster, "/live/final/dvr.m3u8", {}
    wait_until_blocking(lambda: re.search(r"run \S+ has (ended|failed)", bridge.read_log()), 10)
    time.sleep(3)
    cluster.run_command("stream", "end", "final", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(f"the bridge's warnings: {[line[:260] for line in bridge.list_problems()[:6]]}")
    if (response := cluster.send_cleartext("edge-1", path, timeout_s=20)).status == 404:
        return tracks
    variants, renditions = parse_multivariant(path, require_success(response, path).body.decode())
    for uri in dict.fromkeys(entry["URI"] for entry in renditions + variants):
        track = tracks[name := uri.split("/")[-2]] = fetch_decodable_track(cluster, uri)
        log_event(f"{name}: {track.duration_s:.2f} s, {len(track.periods)} periods, {track.gap_count} gaps")
    return tracks


def count_frames(tracks: dict[str, DecodableTrack], kind: str) -> int:
    """Returns the highest number of decodable frames among the tracks of `kind`, which is "audio" or "video"."""
    counts = [
        track.count_decoded_frames() for name, track in tracks.items() if name.startswith("audio") == (kind == "audio")
    ]
    return max(counts, default=0)


def get_duration_s(tracks: dict[str, DecodableTrack], kind: str) -> float:
    """Returns the longest duration without gaps among the tracks of `kind`."""
    durations_s = [track.duration_s for name, track in tracks.items() if name.startswith("audio") == (kind == "audio")]
    return max(durations_s, default=0.0)


def is_clear_refusal(bridge: Bridge, stayed_connected: bool) -> bool:
    """Whether the bridge disconnected the sender and logged a cause, so that the sender's reconnection starts a new run."""
    return not stayed_connected and bool(bridge.list_problems())
