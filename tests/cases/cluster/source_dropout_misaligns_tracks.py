"""After a dropout of the encoder's source, audio and video have different dates for one media time.

Usage: source_dropout_misaligns_tracks.py [both|video|audio] [DROPOUT_SECONDS, default 9] [--control]
Promise: P2b.
Trigger: the documented ffmpeg command, whose input lacks DROPOUT_SECONDS of frames, as after a loss of signal.
Expected: all tracks map dates to decode times alike within 1 s, and the MPD's periods cover all published video.
--control: no dropout.
"""

import sys
import time
from xml.etree import ElementTree

from support.ffmpeg import FIXED_GOP
from support.real_media import MPD_NAMESPACE, MediaCluster, fetch_body
from support.runner import run_case

ARGUMENTS = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
KIND = ARGUMENTS[0] if ARGUMENTS else "both"
DROPOUT_S = float(ARGUMENTS[1]) if ARGUMENTS[1:] else 9.0
TOLERANCE_S = 1.0


def list_violations(cluster) -> list[str]:
    condition = "1" if "--control" in sys.argv else f"not(between(t,6.5,{6.5 + DROPOUT_S}))"
    video = f"testsrc2=s=96x64:r=30:d={DROPOUT_S + 22}" + f",select='{condition}'" * (KIND != "audio")
    audio = f"sine=r=48000:d={DROPOUT_S + 22}" + f",aselect='{condition}'" * (KIND != "video")
    # By default ffmpeg repeats the last video frame. With `-c copy` or this option it does not.
    options = "-vsync passthrough" * (KIND == "video")
    cluster.publish_dash("final", f'-re -f lavfi -i "{video}[out0];{audio}[out1]" {FIXED_GOP} -c:a aac {options}')
    time.sleep(3)
    video_track, audio_track = cluster.fetch_tracks("final")
    video_segments = {segment.msn: segment for segment in video_track.get_media_segments()}
    violations = []
    for segment in audio_track.get_media_segments():
        if other := video_segments.get(segment.msn):
            audio_s, video_s = segment.fragments[0].start_s, other.fragments[0].start_s
            error_s = (segment.date_s - audio_s) - (other.date_s - video_s)
            if abs(error_s) > TOLERANCE_S or abs(audio_s - video_s) > 2:
                violations.append(
                    f"msn={segment.msn}: audio starts at {audio_s:.2f} s, video at {video_s:.2f} s; "
                    f"the dates of one decode time differ by {error_s:+.2f} s"
                )
    manifest = ElementTree.fromstring(fetch_body(cluster.get_playback_url("final", "manifest.mpd")))
    ranges_s = []
    for period in manifest.iterfind("Period", MPD_NAMESPACE):
        template = period.find(".//SegmentTemplate", MPD_NAMESPACE)
        start_s = int(template.get("presentationTimeOffset", 0)) / int(template.get("timescale"))
        ranges_s.append((start_s - 0.1, start_s + float(period.get("duration", "inf").strip("PTS"))))
    excluded_count = sum(
        fragment.sample_count
        for segment in video_segments.values()
        for fragment in segment.fragments
        if fragment.start_s > 6.5 + DROPOUT_S and not any(low <= fragment.start_s < high for low, high in ranges_s)
    )
    if excluded_count:
        violations.append(f"{excluded_count} video frames after the dropout are in no DASH period")
    return violations


run_case(list_violations, MediaCluster())
