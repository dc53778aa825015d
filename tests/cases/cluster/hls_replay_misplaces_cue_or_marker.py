"""In an HLS replay across an encoder's restart, a cue outlasts its run, and stock Shaka reports a marker late.

Trigger: the first run has a cue from 6 to 26 s, and is killed after 9 s. The second run begins 5 s later, and has a marker at 3 s.
The ended stream is played from its start.
Expected: `check=cue` (hls.js): the cue is not shown on the second run, as in DASH. `check=marker` (Shaka): `scte35enter` comes within
1 s of the marked frame.
--control: the cue ends at 8 s, and the pause lasts 0 s.
"""

import asyncio
import subprocess

from support.browser import Browser, get_edge_url, wait_for_segment
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, log_event, require_condition
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert
from support.ffmpeg import FIXED_GOP, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER
from support.gateway import GatewayCluster
from support.lip_sync import NUMBERED_FRAME_FILTERS
from support.runner import run_case
from support.subtitles import build_webvtt

CHECK = get_option("check", "cue")
SECOND_FRAME_NUMBER = 10_000
INSTALL_RECORDER = """(() => {
  const getFrameNumber = () => observation.samples.at(-1)[1];
  Object.assign(window, { cueFrames: [], markerFrames: [] });
  player.addEventListener?.("scte35enter", () => markerFrames.push(getFrameNumber()));
  if (window.Hls) player.subtitleTrack = 0;
  setInterval(() => {
    const tracks = [...document.querySelector("video").textTracks].filter(({ kind }) => kind !== "metadata");
    if (tracks.some(({ activeCues }) => activeCues?.length)) cueFrames.push(getFrameNumber());
  }, 100);
})()"""


def start_run(cluster: Cluster, run: str, first_frame_number: int) -> subprocess.Popen:
    filters = NUMBERED_FRAME_FILTERS.replace("(N/", f"((N+{first_frame_number})/")
    command = f"ffmpeg -v error -nostdin -re -f lavfi -i color=s=20x2:r=30,{filters}[out0];sine=r=48000[out1]".split()
    for track, options in {"video": f"-map 0:v {FIXED_GOP}", "audio": "-map 0:a -c:a aac"}.items():
        command += f"{options} {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts".split()
        command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
        command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run={run}/{track}/manifest.mpd")
    return cluster.start_process("ffmpeg", command)


async def publish_runs(cluster: GatewayCluster) -> None:
    await cluster.upload_file(
        "final/run=a", "subtitles.vtt?language=en", build_webvtt([(6, 8 if IS_CONTROL else 26, "first")])
    )
    await cluster.upload_file("final/run=b", "subtitles.vtt?language=en", build_webvtt([]))
    await cluster.upload_file("final/run=b", "events/init.cmfm", EVENT_INIT)
    await cluster.upload_file(
        "final/run=b", "events/1.cmfm", build_event_fragment(0, 4, [(3, build_splice_insert(1, True, 2))])
    )
    encoder = start_run(cluster, "a", 0)
    await wait_for_segment(cluster, 4)
    await asyncio.sleep(1)
    encoder.kill()
    await asyncio.sleep(0 if IS_CONTROL else 5)
    start_run(cluster, "b", SECOND_FRAME_NUMBER)
    await wait_for_segment(cluster, 12)


async def run_scenario(cluster: GatewayCluster) -> None:
    await publish_runs(cluster)
    await cluster.send_to_origin("/v1/streams/final/end", "POST")
    async with Browser() as browser:
        kind = get_option("player", "shaka" if CHECK == "marker" else "hls.js")
        player = await browser.open_player(kind, f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8?start=0")
        await player.require_playback()
        await player.evaluate(INSTALL_RECORDER)
        await asyncio.sleep(30)
        cue_frames, marker_frames = await player.evaluate("[cueFrames.filter(Boolean), markerFrames]")
        state = await player.get_video_state()
        log_event(
            description := f"cue frames {cue_frames[:1] + cue_frames[-1:]}, marker frames {marker_frames}, {state}"
        )
    require_condition(CHECK != "cue" or cue_frames, "the cue was never shown")
    if CHECK == "cue":
        is_wrong = max(cue_frames) > SECOND_FRAME_NUMBER + 15
    else:
        is_wrong = len(marker_frames) != 1 or abs(marker_frames[0] - SECOND_FRAME_NUMBER - 90) > 45
    if is_wrong:
        cluster.add_violation(CHECK, description)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
