"""A dropout of over 30 s in the encoder's source closes the audio's long request with 400, so the audio never returns.

Trigger: the second documented ffmpeg command, whose input lacks 32 s of frames.
Expected: the audio after the dropout is published.
--control: a dropout of 28 s.
"""

import sys
import time

from support.ffmpeg import FIXED_GOP, MP4_MUXER
from support.real_media import MediaCluster
from support.runner import run_case

DROPOUT_END_S = 6.5 + (28 if "--control" in sys.argv else 32)


def list_violations(cluster) -> list[str]:
    condition = f"not(between(t,6.5,{DROPOUT_END_S}))"
    source = f"testsrc2=s=96x64:r=30:d=50,select='{condition}'[out0];sine=r=48000:d=50,aselect='{condition}'[out1]"
    url = cluster.get_gateway_url("final", "").replace("//", f"//encoder:{cluster.read_token('ingest')}@")
    output = f"-method POST -auth_type basic {url}"
    violations = []
    try:
        cluster.run_ffmpeg(
            f'-re -f lavfi -i "{source}" -map 0:v {FIXED_GOP} {MP4_MUXER}+frag_keyframe {output}video.mp4 '
            f"-map 0:a -c:a aac {MP4_MUXER} {output}audio.mp4"
        )
    except RuntimeError as error:
        violations.append(str(error).partition(":")[0])
    time.sleep(3)
    end_s = cluster.fetch_tracks("final")[1].get_media_segments()[-1].fragments[-1].start_s
    if end_s < DROPOUT_END_S:
        violations.append(f"the published audio ends at {end_s:.1f} s of 50 s")
    return violations


run_case(list_violations, MediaCluster())
