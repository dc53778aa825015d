"""Reads back what an edge serves of a gateway's stream."""

import asyncio
import json
import posixpath
import struct
import subprocess
from dataclasses import dataclass

from blackbox.playlist import parse_media_playlist

from .boxes import find_box, iterate_boxes, list_boxes, read_timescale, split_boxes
from .client import require_success
from .environment import log_event, wait_until
from .gateway import GatewayCluster
from .scripted_encoder import TAG_PATTERN, ScriptedEncoder


@dataclass
class PublishedSegment:
    msn: int
    discontinuity: int
    is_gap: bool = False
    init: bytes = b""
    body: bytes = b""
    is_of_other_track: bool = False

    def list_tags(self) -> list[tuple[str, int, int]]:
        """Returns (run, segment, index) of each fragment."""
        return [(run.decode(), int(segment), int(index)) for run, _, segment, index in TAG_PATTERN.findall(self.body)]


async def read_track(cluster: GatewayCluster, track: str, stream="final") -> list[PublishedSegment]:
    """Fetches every segment of the rewind playlist from the edge, and the parts of the open segment."""
    status = await cluster.send_to_origin(f"/v1/streams/{stream}")
    if status.status == 404:
        return []
    directory = f"/live/{stream}/{json.loads(status.body)['epoch']}/{track}/"

    async def fetch_body(name: str) -> bytes:
        for _ in range(20):
            response = await cluster.fetch_from_edge("edge-1", posixpath.normpath(directory + name))
            if response.is_success:
                return response.body
            await asyncio.sleep(0.3)
        raise RuntimeError(f"{directory}{name}: {response.describe()}")

    text = (await fetch_body("dvr.m3u8")).decode()
    segments, inits = [], {}
    for entry in parse_media_playlist("", text).segments:
        names = [entry.path] if entry.path else [part.path for part in entry.parts]
        # The gaps of a dead audio track name the segments of another track.
        is_of_other_track = names[0].startswith("../")
        segment = PublishedSegment(entry.msn, entry.discontinuity_count, entry.gap or is_of_other_track)
        segment.is_of_other_track = is_of_other_track
        if not segment.is_gap:
            if entry.init_path not in inits:
                inits[entry.init_path] = await fetch_body(entry.init_path)
            segment.init, segment.body = inits[entry.init_path], b"".join([await fetch_body(name) for name in names])
        segments.append(segment)
    return segments


def format_segments(segments: list[PublishedSegment], fragment_count=6) -> str:
    """Returns for example "a0 a1(3) | gap b2": run and segment, the fragment count if incomplete, and "|" for a discontinuity."""
    words = []
    for previous, segment in zip([None, *segments], segments):
        words += ["|"] * bool(previous and previous.discontinuity != segment.discontinuity)
        keys = [f"{run}{number}" for run, number, _ in segment.list_tags()]
        names = [
            key if keys.count(key) == fragment_count else f"{key}({keys.count(key)})" for key in dict.fromkeys(keys)
        ]
        words.append("gap" if segment.is_gap else "+".join(names))
    return " ".join(words)


async def read_tags(
    cluster: GatewayCluster, track: str, stream="final", fragment_count=6
) -> list[tuple[str, int, int]]:
    segments = await read_track(cluster, track, stream)
    log_event(f"{stream}/{track}: {format_segments(segments, fragment_count)}")
    return [tag for segment in segments for tag in segment.list_tags()]


def list_lost_segments(encoder: ScriptedEncoder, track: str, tags) -> list[int]:
    """Returns the segments that got 2xx and lack at least one fragment in `tags`."""
    published = set(tags)
    return [
        segment
        for segment in encoder.list_confirmed(track)
        if any((encoder.run, segment, index) not in published for index in range(encoder.fragment_count))
    ]


def list_repeated_segments(tags) -> list[tuple[str, int]]:
    return sorted({tag[:2] for tag in tags if tags.count(tag) > 1})


def probe_frames(segment: PublishedSegment) -> tuple[list[tuple[int, int]], str]:
    """Returns (pts, width) of each decoded video frame, and ffprobe's error output."""
    probe = subprocess.run(
        ["ffprobe", "-v", "error", "-show_entries", "frame=width,pts", "-of", "csv=p=0", "-"],
        input=segment.init + segment.body,
        capture_output=True,
        check=False,
    )
    lines = [line.split(",") for line in probe.stdout.decode().splitlines() if line[:1].isdigit()]
    return [(int(fields[0]), int(fields[1])) for fields in lines], probe.stderr.decode()


def summarize_frames(segments: list[PublishedSegment]) -> tuple[str, int]:
    """Returns each video segment as START_S/FRAME_COUNT, and the total frame count. Assumes ffmpeg's timescale for 30 frames a second."""
    words, frame_count = [], 0
    for previous, segment in zip([None, *segments], segments):
        words += ["|"] * bool(previous and previous.discontinuity != segment.discontinuity)
        frames = [] if segment.is_gap else probe_frames(segment)[0]
        words.append(
            f"{frames[0][0] / 15360:.0f}/{len(frames)}" if frames else "gap" if segment.is_gap else "undecodable"
        )
        frame_count += len(frames)
    return " ".join(words), frame_count


async def count_published_samples(cluster: GatewayCluster, track: str, stream: str = "final") -> int:
    """Logs each segment's sample count, with "|" for a discontinuity, and returns their sum."""
    segments, words, total_count = await read_track(cluster, track, stream), [], 0
    for previous, segment in zip([None, *segments], segments):
        sample_count = count_segment_samples(segment)
        words += ["|"] * bool(previous and previous.discontinuity != segment.discontinuity)
        words.append("gap" if segment.is_gap else str(sample_count))
        total_count += sample_count
    log_event(f"{stream}/{track}: {' '.join(words)}")
    return total_count


async def fetch_text(cluster: GatewayCluster, name: str, stream="final") -> str:
    """Returns the document `name` of the stream's directory, or an empty string if the edge refuses it."""
    response = await cluster.fetch_from_edge("edge-1", f"/live/{stream}/{name}")
    return response.body.decode() if response.is_success else ""


async def fetch_playlist(cluster: GatewayCluster, track: str, stream="final") -> str:
    status = json.loads((await cluster.send_to_origin(f"/v1/streams/{stream}")).body)
    return await fetch_text(cluster, f"{status.get('epoch')}/{track}/dvr.m3u8", stream)


async def measure_ffmpeg_tracks(cluster: GatewayCluster) -> tuple[list[float], list[float]]:
    """Returns the published durations and the last decode times, in seconds, of ffmpeg's video and audio."""
    durations_s, end_times_s = [], []
    for track, timescale, sample_ticks in (("stream0", 15360, 512), ("stream1", 48000, 1024)):
        durations_s.append(await count_published_samples(cluster, track) * sample_ticks / timescale)
        body = b"".join(segment.body for segment in await read_track(cluster, track))
        fragment = [content for kind, content in iterate_boxes(body) if kind == "moof"][-1]
        sample_count = int.from_bytes(find_box(fragment, "traf/trun")[4:8], "big")
        end_times_s.append(
            (int.from_bytes(find_box(fragment, "traf/tfdt")[4:], "big") + sample_count * sample_ticks) / timescale
        )
    return durations_s, end_times_s


async def get_stream_status(cluster: GatewayCluster, stream="final") -> dict:
    response = await cluster.send_to_origin(f"/v1/streams/{stream}")
    return {} if response.status == 404 else json.loads(require_success(response, "the stream's status").body)


async def list_track_names(cluster: GatewayCluster, stream="final") -> list[str]:
    return [track["name"] for track in (await get_stream_status(cluster, stream)).get("tracks", [])]


async def fetch_track_file(cluster: GatewayCluster, track: str, name: str, stream="final") -> bytes:
    epoch = (await get_stream_status(cluster, stream))["epoch"]
    path = posixpath.normpath(f"/live/{stream}/{epoch}/{track}/{name}")
    return require_success(await cluster.fetch_from_edge("edge-1", path), path).body


async def end_stream(cluster: GatewayCluster, stream="final") -> None:
    """Returns once the edge has the end in the playlist of every track."""

    async def has_ended() -> bool:
        playlists = [await fetch_playlist(cluster, track, stream) for track in await list_track_names(cluster, stream)]
        return bool(playlists) and all("#EXT-X-ENDLIST" in playlist for playlist in playlists)

    await cluster.wait_until_drained()
    require_success(await cluster.send_to_origin(f"/v1/streams/{stream}/end", "POST"), "end")
    if not await wait_until(has_ended, 15):
        raise RuntimeError("a playlist has no EXT-X-ENDLIST 15 s after the end")


def count_segment_samples(segment: PublishedSegment) -> int:
    return sum(struct.unpack_from(">I", trun, 4)[0] for trun in list_boxes(segment.body, b"trun"))


def get_declared_width(segment: PublishedSegment) -> int:
    """Returns the width in the sample entry of the segment's initialization section."""
    entry = split_boxes(list_boxes(segment.init, b"stsd")[0][8:])[0][1]
    return struct.unpack_from(">H", entry, 24)[0]


def get_start_s(segment: PublishedSegment) -> float:
    return int.from_bytes(list_boxes(segment.body, b"tfdt")[0][4:], "big") / read_timescale(segment.init)


def describe_segments(segments: list[PublishedSegment]) -> str:
    """Returns each segment as START_S/SAMPLE_COUNT or "gap", and "|" for a discontinuity."""
    words = []
    for previous, segment in zip([None, *segments], segments):
        words += ["|"] * bool(previous and previous.discontinuity != segment.discontinuity)
        words.append("gap" if segment.is_gap else f"{get_start_s(segment):.1f}/{count_segment_samples(segment)}")
    return " ".join(words)
