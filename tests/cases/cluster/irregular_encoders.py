"""Media as real encoders send it must be published whole, with valid manifests.

Usage: irregular_encoders.py [PREFIX...] runs the entries of CASES whose names start with a PREFIX, or all of them.
It needs ffmpeg with libx264 and libx265.
"""

import json
import math
import re
import struct
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import urljoin
from xml.etree import ElementTree

from blackbox.playlist import parse_attributes, parse_multivariant
from support.boxes import find_box_offset
from support.client import send_request
from support.deployment import CONFIG_ARGUMENTS
from support.environment import log_event, require_condition, wait_until_blocking
from support.ffmpeg import FIXED_GOP
from support.real_media import (
    MPD_NAMESPACE,
    MediaCluster,
    Track,
    encode_audio,
    encode_video,
    fetch_body,
    fetch_track,
    format_audio_input,
    format_live_inputs,
    format_video_input,
    require,
    schedule_track,
    select_fragments,
    shift_fragments,
    upload_tracks,
)
from support.runner import run_case

# Assertions that several cases share


def require_frames(track: Track, sent_count: int, max_lost_count: int = 0) -> None:
    actual = f"{track.count_samples()} and {track.count_discontinuities()} discontinuities"
    require(
        track.count_samples() >= sent_count - max_lost_count,
        f"{sent_count - max_lost_count} video frames or more",
        actual,
    )


def require_consistent_dates(video: Track, audio: Track) -> None:
    """RFC 8216, 6.2.4: all playlists map dates to timestamps alike. The tolerance is one video frame."""
    video_segments = {segment.msn: segment for segment in video.get_media_segments()}
    differences_s = [
        (segment.date_s - segment.fragments[0].start_s) - (other.date_s - other.fragments[0].start_s)
        for segment in audio.get_media_segments()
        if (other := video_segments.get(segment.msn))
    ]
    error_s = max(differences_s, key=abs)
    require(
        abs(error_s) <= 0.034, "equal dates for equal audio and video timestamps", f"audio dates {error_s:+.3f} s off"
    )


def require_dash_timing(cluster: MediaCluster, stream: str, tracks: list[Track]) -> None:
    """ISO/IEC 23009-1: a segment starts within half a duration of the time that the MPD gives it."""
    manifest = ElementTree.fromstring(fetch_body(cluster.get_playback_url(stream, "manifest.mpd")))
    for track in tracks:
        path = f".//Representation[@id='{track.url.split('/')[-2]}']/SegmentTemplate"
        templates = manifest.findall(path, MPD_NAMESPACE)
        errors = []
        for segment in track.get_media_segments():
            template = [item for item in templates if int(item.get("startNumber")) <= segment.msn][-1]
            start_s, duration_s = compute_segment_time(template, segment.msn)
            errors.append((abs(start_s - segment.fragments[0].start_s) / duration_s, start_s, segment))
        relative_error, start_s, segment = max(errors, key=lambda error: error[0])
        actual = f"{segment.fragments[0].start_s:.3f} s"
        require(relative_error <= 0.5, f"segment {segment.msn} to start near its MPD time of {start_s:.3f} s", actual)


def list_timeline_entries(template: ElementTree.Element) -> list[tuple[int, int]]:
    """Returns the start and duration in ticks of each segment in the `SegmentTimeline`, if there is one."""
    entries, start_ticks = [], 0
    for entry in template.iterfind(".//S", MPD_NAMESPACE):
        start_ticks = int(entry.get("t", start_ticks))
        for _ in range(max(int(entry.get("r", 0)), 0) + 1):
            entries.append((start_ticks, int(entry.get("d"))))
            start_ticks += int(entry.get("d"))
    return entries


def compute_segment_time(template: ElementTree.Element, number: int) -> tuple[float, float]:
    """Returns the media time and the duration in seconds that `template` gives the segment `number`."""
    index, timescale = number - int(template.get("startNumber")), int(template.get("timescale"))
    if entries := list_timeline_entries(template):
        start_ticks, duration_ticks = entries[min(index, len(entries) - 1)]
    else:
        duration_ticks = int(template.get("duration"))
        start_ticks = int(template.get("presentationTimeOffset", 0)) + index * duration_ticks
    return start_ticks / timescale, duration_ticks / timescale


# Cases. Each raises CheckFailure if it fails.


def check_part_durations(cluster: MediaCluster, stream: str, key_frame_times: str) -> None:
    """Only a segment's last part and independent parts may be under 85% of PART-TARGET."""
    init, fragments = encode_video(cluster, 8, f"-force_key_frames {key_frame_times}")
    cluster.upload_track(stream, "video", schedule_track(init, fragments))
    time.sleep(1)
    text = cluster.fetch_tracks(stream)[0].text
    target_s = float(re.search(r"PART-TARGET=([\d.]+)", text)[1])
    inner_parts = [parse_attributes(line) for line in re.findall(r"#EXT-X-PART:(.*)\n(?=#EXT-X-PART:)", text)]
    duration_s = min(float(part["DURATION"]) for part in inner_parts if "INDEPENDENT" not in part)
    require(duration_s >= 0.85 * target_s, f"parts of 85% of PART-TARGET={target_s} or more", f"DURATION={duration_s}")


def check_segment_key_frames(cluster: MediaCluster, stream: str, key_frame_times: str) -> None:
    cluster.publish_dash(stream, f"{format_live_inputs(12)} {FIXED_GOP} -force_key_frames {key_frame_times} -c:a aac")
    cluster.end_stream(stream)
    segments = cluster.fetch_tracks(stream)[0].get_media_segments()
    start_times_s = [segment.fragments[0].start_s for segment in segments if not segment.fragments[0].is_sync]
    require(not start_times_s, "a key frame at the start of each segment", f"none at {start_times_s} s")


def check_dash_numbering(cluster: MediaCluster, stream: str, key_frame_times: str) -> None:
    cluster.publish_dash(stream, f"{format_live_inputs(20)} {FIXED_GOP} -force_key_frames {key_frame_times} -c:a aac")
    time.sleep(1)
    require_dash_timing(cluster, stream, cluster.fetch_tracks(stream))


def check_dropped_frames(cluster: MediaCluster, stream: str, drop_expression: str) -> None:
    """The source lacks the frames that match `drop_expression`, and ffmpeg relays it with `-c copy`."""
    cluster.run_ffmpeg(
        f"{format_video_input(16)} {format_audio_input(16)} -vf \"select='not({drop_expression})'\" -vsync vfr "
        f"{FIXED_GOP} -force_key_frames expr:gte(t,n_forced*2) -c:a aac {stream}.mp4"
    )
    checksums = cluster.run_ffmpeg(f"-i {stream}.mp4 -map 0:v -c copy -f framecrc pipe:1")
    cluster.publish_dash(stream, f"-re -i {stream}.mp4 -c copy")
    cluster.end_stream(stream)
    require_frames(cluster.fetch_tracks(stream)[0], len(re.findall(rb"^0,", checksums, re.MULTILINE)))


def check_timestamps(
    cluster: MediaCluster, stream: str, offset_s: float, jump_s: float = 0.0, version: int = 1, max_lost_count: int = 0
) -> None:
    """All timestamps are shifted by `offset_s`, and from 7 s on also by `jump_s`. `version` is that of `tfdt`."""
    schedules = {}
    for name, (init, fragments) in {"video": encode_video(cluster, 24), "audio": encode_audio(cluster, 24)}.items():
        before = shift_fragments(init, select_fragments(fragments, 0, 7), offset_s, version)
        after = shift_fragments(init, select_fragments(fragments, 7), offset_s + jump_s, version)
        schedules[name] = schedule_track(init, before + after)
    upload_tracks(cluster, stream, schedules)
    time.sleep(1)
    tracks = cluster.fetch_tracks(stream)
    require_frames(tracks[0], 24 * 30, max_lost_count)
    counts = [track.count_discontinuities() for track in tracks]
    if version == 1:
        expected_counts = [int(jump_s != 0)] * 2
        require(counts == expected_counts, f"{expected_counts} discontinuities", counts)
    require_dash_timing(cluster, stream, tracks)


def check_audio_dates(cluster: MediaCluster, stream: str, audio_offset_s: float) -> None:
    video_init, video_fragments = encode_video(cluster, 8)
    audio_init, audio_fragments = encode_audio(cluster, 8)
    audio = schedule_track(audio_init, shift_fragments(audio_init, audio_fragments, audio_offset_s), audio_offset_s)
    upload_tracks(cluster, stream, {"video": schedule_track(video_init, video_fragments), "audio": audio})
    cluster.end_stream(stream)
    require_consistent_dates(*cluster.fetch_tracks(stream))


def check_audio_offset(cluster: MediaCluster, stream: str, muxer_arguments: str = "") -> None:
    """The source's audio starts 0.8 s after its video. Keep DASH_MUXER equal to docs/encoders.md."""
    inputs = f"-re {format_video_input(8)} -itsoffset 0.8 -re {format_audio_input(7.2)}"
    cluster.publish_dash(stream, f"{inputs} {FIXED_GOP} -c:a aac", muxer_arguments)
    cluster.end_stream(stream)
    last_fragments = [track.get_media_segments()[-1].fragments[-1] for track in cluster.fetch_tracks(stream)]
    video_end_s, audio_end_s = [fragment.start_s + fragment.duration_s for fragment in last_fragments]
    expected = f"the audio to end with the video at {video_end_s:.2f} s"
    require(abs(audio_end_s - video_end_s) <= 0.1, expected, f"{audio_end_s:.2f} s")


def check_live_edge_date(
    cluster: MediaCluster, stream: str, duration_s: int, burst_s: float = 0.0, speed: float = 1.0
) -> None:
    """The encoder sends its first `burst_s` at once, and its clock runs at `speed`."""
    cluster.upload_track(stream, "video", schedule_track(*encode_video(cluster, duration_s), -burst_s, speed))
    end_time = time.time()
    time.sleep(1)
    last = cluster.fetch_tracks(stream)[0].segments[-1]
    error_s = last.date_s + duration_s - last.fragments[0].start_s - end_time
    require(abs(error_s) <= 1, "the live edge's date within 1 s of the clock", f"{error_s:+.1f} s")


def check_late_track(cluster: MediaCluster, stream: str, delay_s: float) -> None:
    video_init, video_fragments = encode_video(cluster, 16)
    video = schedule_track(video_init, select_fragments(video_fragments, delay_s), delay_s)
    upload_tracks(cluster, stream, {"video": video, "audio": schedule_track(*encode_audio(cluster, 16))})
    time.sleep(1)
    names = sorted(track.url.split("/")[-2] for track in cluster.fetch_tracks(stream) if track.count_samples())
    require(names == ["audio", "video"], "the tracks audio and video", names)


def check_audio_codec_groups(cluster: MediaCluster, stream: str, second_codec: str) -> None:
    """A browser without AC-3 can use only a variant whose CODECS does not name it."""
    cluster.publish_dash(
        stream, f"{format_live_inputs(6)} -map 0 -map 1 -map 1 {FIXED_GOP} -c:a:0 aac -c:a:1 {second_codec}"
    )
    time.sleep(1)
    codecs = [variant["CODECS"] for variant in cluster.fetch_multivariant(stream)[0]]
    require(
        any("mp4a" in item and "ac-3" not in item for item in codecs), "a variant with AAC and without AC-3", codecs
    )


def require_languages(cluster: MediaCluster, stream: str) -> None:
    variants, renditions = cluster.fetch_multivariant(stream)
    languages = [rendition.get("LANGUAGE") for rendition in renditions]
    actual = f"{len(variants)} variants and the rendition languages {languages}"
    require(len(set(languages) - {None}) == 2, "a rendition for each of 2 languages", actual)


def check_languages_in_init(cluster: MediaCluster, stream: str, has_video: bool) -> None:
    schedules = {"video": schedule_track(*encode_video(cluster, 6))} if has_video else {}
    for language in ("eng", "deu"):
        arguments = f"{format_audio_input(6)} -c:a aac -metadata:s:a language={language}"
        schedules[language] = schedule_track(*cluster.encode_track(arguments, is_video=False))
    upload_tracks(cluster, stream, schedules)
    time.sleep(1)
    require_languages(cluster, stream)


def check_languages_in_manifest(cluster: MediaCluster, stream: str) -> None:
    """ffmpeg's DASH muxer writes the languages into its MPD only."""
    languages = "-metadata:s:a:0 language=eng -metadata:s:a:1 language=deu"
    cluster.publish_dash(stream, f"{format_live_inputs(6)} -map 0 -map 1 -map 1 {FIXED_GOP} -c:a aac {languages}")
    time.sleep(1)
    require_languages(cluster, stream)


def check_bandwidth(cluster: MediaCluster, stream: str, black_duration_s: float) -> None:
    """Apple's authoring rules allow a live peak of 25% over BANDWIDTH."""
    fill = f"drawbox=c=black:t=fill:enable='lt(t,{black_duration_s})'"
    cluster.publish_dash(
        stream, f'-re {format_video_input(12)} -vf "{fill}" {FIXED_GOP} -crf 23 -maxrate 300k -bufsize 300k'
    )
    time.sleep(1)
    bandwidth = int(cluster.fetch_multivariant(stream)[0][0]["BANDWIDTH"])
    segments = cluster.fetch_tracks(stream)[0].get_media_segments()
    peak = max(
        8 * sum(len(fragment.data) for fragment in segment.fragments) / segment.duration_s for segment in segments
    )
    require(peak <= 1.25 * bandwidth, f"BANDWIDTH near the peak of {peak:.0f}", bandwidth)


def check_closed_captions(cluster: MediaCluster, stream: str) -> None:
    """Every frame has an SEI message with one CEA-608 byte pair."""
    payload = b"\xb5\x00\x31GA94\x03\xc1\xff\xfc\xc8\x49\xff"
    sei = b"\x00\x00\x01\x06\x04" + bytes([len(payload)]) + payload + b"\x80"
    video = cluster.run_ffmpeg(f"{format_video_input(6)} {FIXED_GOP} -f h264 pipe:1")
    video = re.sub(rb"\x00\x00\x01[\x41\x65]", lambda match: sei + match[0], video)
    (cluster.directory / f"{stream}.h264").write_bytes(video)
    cluster.publish_dash(stream, f"-re -r 30 -i {stream}.h264 {FIXED_GOP} -a53cc 1")
    time.sleep(1)
    data = cluster.fetch_tracks(stream)[0].segments[0].fragments[0].data
    require(b"GA94" in data, "caption data in the first segment", "none")
    value = cluster.fetch_multivariant(stream)[0][0].get("CLOSED-CAPTIONS")
    require(value != "NONE", "captions to be declared, or the attribute to be absent", f"CLOSED-CAPTIONS={value}")


def check_video_range(cluster: MediaCluster, stream: str) -> None:
    """An absent VIDEO-RANGE means SDR."""
    encoder = (
        "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=60:scenecut=0:open-gop=0:pools=1 -tag:v hvc1"
    )
    colour = "-pix_fmt yuv420p10le -color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc"
    cluster.publish_dash(stream, f"-re {format_video_input(6)} {encoder} {colour}")
    time.sleep(1)
    value = cluster.fetch_multivariant(stream)[0][0].get("VIDEO-RANGE")
    require(value == "PQ", "VIDEO-RANGE=PQ", value)


def publish_resolution_change(cluster: MediaCluster, stream: str, second_size: str) -> Track:
    """At the key frame at 8 s the video gets a new initialization section. Timestamps are continuous."""
    first_init, first_fragments = encode_video(cluster, 8)
    second_init, second_fragments = encode_video(cluster, 16, f"-s {second_size}")
    video = schedule_track(first_init, first_fragments) + schedule_track(
        second_init, select_fragments(second_fragments, 8), 8
    )
    upload_tracks(cluster, stream, {"video": video, "audio": schedule_track(*encode_audio(cluster, 16))})
    cluster.end_stream(stream)
    return cluster.fetch_tracks(stream)[0]


def check_init_after_resolution_change(cluster: MediaCluster, stream: str, second_size: str) -> None:
    segments = publish_resolution_change(cluster, stream, second_size).get_media_segments()
    actual = []
    for segment in (segments[0], segments[-1]):
        init = fetch_body(segment.init_url)
        width, height = struct.unpack_from(">HH", init, find_box_offset(init, "moov/trak/mdia/minf/stbl/stsd") + 40)
        actual.append((f"{width}x{height}", segment.period_index))
    expected = [("160x90", 0), ("320x180", 1)]
    require(actual == expected, f"the resolutions and discontinuity counts {expected}", actual)


def check_frames_after_resolution_change(cluster: MediaCluster, stream: str, second_size: str) -> None:
    require_frames(publish_resolution_change(cluster, stream, second_size), 16 * 30)


def check_stream_names(cluster: MediaCluster, _stream: str, valid_names: list[str], invalid_names: list[str]) -> None:
    init, fragments = encode_video(cluster, 6)
    body = init + b"".join(fragment.data for fragment in fragments)
    for name in valid_names + invalid_names:
        status = send_request(
            cluster.get_gateway_url(name, "video.mp4"),
            "POST",
            body if name in valid_names else init,
            cluster.authorization,
        ).status
        expected_status = 200 if name in valid_names else 400
        require(status == expected_status, f"status {expected_status} for the name {name!r}", status)
    time.sleep(4)
    for name in valid_names:
        require_frames(cluster.fetch_tracks(name)[0], 6 * 30, max_lost_count=60)


def check_token_propagation(cluster: MediaCluster, stream: str) -> None:
    """A client that resolves each URI against its document needs the token in the first URL only."""
    cluster.publish_dash(stream, f"{format_live_inputs(8)} {FIXED_GOP} -c:a aac")
    time.sleep(1)
    token = cluster.run_command("playback-token", "create", *CONFIG_ARGUMENTS, "--stream", stream).stdout.strip()
    status = send_request(cluster.get_playback_url(stream)).status
    require(status == 403, "status 403 without a token", status)
    query = f"?campaign=a%26b&token={token}&CMCD=sid%3D%22x%22"
    url = cluster.get_playback_url(stream, "master.m3u8" + query)
    variants, renditions = parse_multivariant(url, fetch_body(url).decode())
    for track in [fetch_track(entry["URI"]) for entry in variants + renditions]:
        for uri in re.findall(r'#EXT-X-(?:PART|RENDITION-REPORT):.*URI="([^"]*)"', track.text):
            fetch_body(urljoin(track.url, uri))
    url = cluster.get_playback_url(stream, "manifest.mpd" + query)
    manifest = ElementTree.fromstring(fetch_body(url))
    fetch_body(urljoin(url, manifest.findtext("Location", "", MPD_NAMESPACE)))
    base_url = urljoin(url, manifest.findtext("BaseURL", "", MPD_NAMESPACE))
    for template in manifest.iterfind(".//SegmentTemplate", MPD_NAMESPACE):
        fetch_body(urljoin(base_url, template.get("initialization")))
        fetch_body(urljoin(base_url, template.get("media").replace("$Number$", template.get("startNumber"))))


def check_long_run_drift(cluster: MediaCluster, stream: str, duration_s: int) -> None:
    """Repeats one video segment and one 44.1 kHz audio fragment for `duration_s`, at 40 times real time."""
    video_init, video_fragments = encode_video(cluster, 2, "-s 32x18")
    audio_init, audio_fragments = encode_audio(cluster, 2, 44100)
    schedules = {}
    for name, init, fragments in [("video", video_init, video_fragments), ("audio", audio_init, audio_fragments[:1])]:
        loop_s = sum(fragment.duration_s for fragment in fragments)
        loops = [shift_fragments(init, fragments, index * loop_s) for index in range(int(duration_s / loop_s))]
        schedules[name] = schedule_track(init, [fragment for loop in loops for fragment in loop], speed=40)
    upload_tracks(cluster, stream, schedules)
    wait_until_blocking(
        lambda: (
            min(t["next_msn"] for t in json.loads(cluster.send_ingest(stream).body)["tracks"]) >= duration_s // 2 - 1
        ),
        60,
    )
    time.sleep(1)
    tracks = cluster.fetch_tracks(stream)
    require_frames(tracks[0], duration_s * 30, max_lost_count=60)
    require_consistent_dates(*tracks)
    require_dash_timing(cluster, stream, tracks)


def check_static_manifest(cluster: MediaCluster, stream: str, video_duration_s: float, audio_duration_s: float) -> None:
    """The stream is ended as soon as ffmpeg exits. Every segment that the static MPD implies must exist."""
    inputs = f"-re {format_video_input(video_duration_s)} -re {format_audio_input(audio_duration_s, 44100)}"
    cluster.publish_dash(stream, f"{inputs} {FIXED_GOP} -c:a aac")
    cluster.end_stream(stream)
    url = cluster.get_playback_url(stream, "manifest.mpd")
    manifest = ElementTree.fromstring(fetch_body(url))
    require(manifest.get("type") == "static", "type=static", manifest.get("type"))
    duration_s = float(manifest.get("mediaPresentationDuration").strip("PTS"))
    for template in manifest.iterfind(".//SegmentTemplate", MPD_NAMESPACE):
        first_number = int(template.get("startNumber"))
        segment_count = len(list_timeline_entries(template)) or math.ceil(
            duration_s / compute_segment_time(template, first_number)[1]
        )
        for number in range(first_number, first_number + segment_count):
            fetch_body(urljoin(url, template.get("media").replace("$Number$", str(number))))


def check_end_after_encoder_exit(cluster: MediaCluster, stream: str, end_delay_s: float) -> None:
    cluster.publish_dash(stream, f"{format_live_inputs(8)} {FIXED_GOP} -c:a aac")
    cluster.end_stream(stream, end_delay_s)
    track = cluster.fetch_tracks(stream)[0]
    require("#EXT-X-ENDLIST" in track.text, "EXT-X-ENDLIST", "none")
    require_frames(track, 8 * 30)


WRAP_32_BIT_S = 2**32 / 90000
PROTECTED_PREFIX = "case-36"
CASES: dict[str, Callable[[MediaCluster, str], None]] = {
    "17 part durations with an extra key frame": partial(check_part_durations, key_frame_times="0,2,4,4.5,6"),
    "26a segments start with a key frame after a scene cut": partial(check_segment_key_frames, key_frame_times="7.5"),
    "26b DASH timing after three scene cuts": partial(check_dash_numbering, key_frame_times="7.5,10.2,13"),
    "26c DASH timing after a scene cut in the first segment": partial(check_dash_numbering, key_frame_times="1.5"),
    "27a four dropped frames": partial(check_dropped_frames, drop_expression="between(n,189,192)"),
    "27b frame rate falls from 30 to 7.5": partial(check_dropped_frames, drop_expression="between(t,6,14)*mod(n,4)"),
    "28a Unix time in tfdt": partial(check_timestamps, offset_s=1_799_430_000),
    "28b negative first tfdt": partial(check_timestamps, offset_s=-0.064),
    "28c timestamps jump ahead": partial(check_timestamps, offset_s=0, jump_s=90.7, max_lost_count=60),
    "28d 33-bit timestamps wrap": partial(
        check_timestamps, offset_s=2 * WRAP_32_BIT_S - 7, jump_s=-2 * WRAP_32_BIT_S, max_lost_count=60
    ),
    # docs/encoders.md allows a track that restarts alone gaps of 5 s and two segments.
    "28e 32-bit video tfdt wraps": partial(
        check_timestamps, offset_s=WRAP_32_BIT_S - 7, version=0, max_lost_count=9 * 30
    ),
    "29a dates of audio that starts 0.15 s after the video": partial(check_audio_dates, audio_offset_s=0.15),
    "29b the documented ffmpeg command keeps an audio offset": check_audio_offset,
    "30a dates after an initial burst of 5 s": partial(check_live_edge_date, duration_s=16, burst_s=5),
    "30b dates with an encoder clock that is 5% slow": partial(check_live_edge_date, duration_s=40, speed=0.95),
    "31 video starts 4 s after audio": partial(check_late_track, delay_s=4),
    "32a AAC and AC-3 tracks": partial(check_audio_codec_groups, second_codec="ac3"),
    "32b two languages without video": partial(check_languages_in_init, has_video=False),
    "32c two languages with the documented ffmpeg command": check_languages_in_manifest,
    "33a BANDWIDTH after 4 s of black": partial(check_bandwidth, black_duration_s=4),
    "33b embedded captions": check_closed_captions,
    "33c HDR video": check_video_range,
    "34a new initialization section after a resolution change": partial(
        check_init_after_resolution_change, second_size="320x180"
    ),
    "34b no frame is lost at a resolution change": partial(check_frames_after_resolution_change, second_size="320x180"),
    "35 unusual stream names": partial(
        check_stream_names,
        valid_names=["192.168.1.68", "streamp", "Cam_1", "master.m3u8", "live", "t", "-a", "0", "x" * 64],
        invalid_names=["a%20b", "caf%C3%A9", "a+b", "x" * 65],
    ),
    "36 the token reaches every URI": check_token_propagation,
    "37a 44.1 kHz audio for 30 minutes": partial(check_long_run_drift, duration_s=1800),
    "37b static MPD with tracks of equal length": partial(
        check_static_manifest, video_duration_s=8, audio_duration_s=8
    ),
    "37c static MPD with audio 0.3 s shorter": partial(
        check_static_manifest, video_duration_s=8.2, audio_duration_s=7.9
    ),
    "37d end request right after the encoder exits": partial(check_end_after_encoder_exit, end_delay_s=0),
}
# These load the cluster, so they run after the cases that depend on real time.
SEQUENTIAL_PREFIXES = ("37a",)


def run_named_case(cluster: MediaCluster, name: str) -> str | None:
    """Returns the violation, if there is one."""
    try:
        CASES[name](cluster, f"case-{name.split()[0]}")
    except Exception as error:
        return f"{name}: {error!r}"
    log_event(f"passed: {name}")
    return None


def run_scenario(cluster: MediaCluster) -> list[str]:
    names = [name for name in CASES if name.startswith(tuple(sys.argv[1:]) or "")]
    require_condition(names, f"no case name starts with any of {sys.argv[1:]}")
    sequential_names = [name for name in names if name.startswith(SEQUENTIAL_PREFIXES)]
    with ThreadPoolExecutor(max_workers=8) as pool:
        results = list(
            pool.map(partial(run_named_case, cluster), [name for name in names if name not in sequential_names])
        )
    return list(filter(None, results + [run_named_case(cluster, name) for name in sequential_names]))


run_case(run_scenario, MediaCluster(f'protected_streams = ["{PROTECTED_PREFIX}*"]'))
