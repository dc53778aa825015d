"""When the video's frames become longer than the part target, its segments are listed too short, and the text in the rest is dropped.

Promise: a cue that arrives before its video is displayed at its own time, and up to 1 s of dropped frames continues the
track.
Trigger: a screen capture falls from 30 to 2 frames a second. Each 2 s segment of the video and the text then has EXTINF 1.368.
Expected: every cue of the file is published.
--dropped: instead, the encoder drops the last 0.8 s of one segment.
--control: no frame is missing.
"""

import re
import sys

from support.client import require_success
from support.environment import HOST, IS_CONTROL, log_event
from support.ffmpeg import run_ffmpeg
from support.gateway import GatewayCluster
from support.published import end_stream, fetch_playlist
from support.runner import run_case
from support.subtitles import build_webvtt, read_cues

SELECTION = (
    "1" if IS_CONTROL else r"not(between(t\,7.2\,7.99))" if "--dropped" in sys.argv else r"lt(t\,6)+not(mod(n\,15))"
)
CUES = [(index / 2 + 0.05, index / 2 + 0.45, f"cue-{index}") for index in range(200)]
MUXER_OPTIONS = "-c copy -f mp4 -frag_duration 333000 -method POST -auth_type basic -movflags +cmaf+empty_moov+delay_moov+default_base_moof"


async def run_scenario(cluster: GatewayCluster) -> None:
    require_success(await cluster.upload_file("final/run=a", "english.vtt", build_webvtt(CUES)), "english.vtt")
    await run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=s=160x90:r=30:d=20 -f lavfi -i sine=r=48000:d=20 -vf select={SELECTION} -vsync vfr -c:v libx264 "
        "-preset ultrafast -tune zerolatency -g 1000 -sc_threshold 0 -force_key_frames expr:gte(t,n_forced*2) -c:a aac source.mp4",
    )
    url = f"http://encoder:{cluster.tokens['ingest']}@{HOST}:{cluster.get_gateway_port()}/v1/cmaf/final/run=a"
    await run_ffmpeg(
        cluster,
        f"-re -i source.mp4 -map 0:v {MUXER_OPTIONS}+frag_keyframe {url}/video.mp4 -map 0:a {MUXER_OPTIONS} {url}/audio.mp4",
    )
    await end_stream(cluster)
    for track in ("video", "english"):
        durations = re.findall(r"EXTINF:([\d.]+)", await fetch_playlist(cluster, track))
        log_event(f"{track}: {durations}")
        if len(durations) < 9:
            raise RuntimeError(f"the playlist of {track} has {len(durations)} segments")
    texts = {text for _, _, text in await read_cues(cluster, "english")}
    if lost := [text for _, end_s, text in CUES if end_s < 18 and text not in texts]:
        cluster.add_violation("lost cues", f"{lost} are in no segment")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
