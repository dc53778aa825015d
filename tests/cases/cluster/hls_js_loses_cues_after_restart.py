"""In hls.js, a rewinding viewer gets the cues after an encoder's restart at wrong times, because of `MPEGTS:0` in every WebVTT file.

With that value hls.js does not wait for the first video of a discontinuity, and adds the discontinuity's position to the raw times.
Promise: WebVTT reaches HLS viewers, and hls.js displays subtitles.
Trigger: the second run's timestamps start at 1,000 s. A viewer plays the ended stream from 10 s before the restart, on a link on
which the small text segments load before the video. Needs `npm ci` in web/.
Expected: each cue of the second run is displayed within 0.5 s of its time.
--control: the second run's timestamps start at 0.
"""

import asyncio

from support.browser import Browser
from support.client import require_success
from support.environment import HOST, IS_CONTROL, log_event
from support.ffmpeg import H264_100K_OPTIONS, VIDEO_SOURCE, encode_track
from support.gateway import GatewayCluster, upload_chunks
from support.published import end_stream
from support.runner import run_case
from support.subtitles import build_webvtt

RUNS = [("a", 0, 10), ("b", 0 if IS_CONTROL else 1000, 10)]
START_PLAYER = """(() => {
  player.destroy();
  // Each audio and video segment takes 300 ms, as on a viewer's link.
  class SlowLoader extends Hls.DefaultConfig.loader {
    load(context, ...rest) { setTimeout(() => super.load(context, ...rest), context.url.includes(".m4s") ? 300 : 0); }
  }
  const video = document.querySelector("video");
  window.player = new Hls({ fLoader: SlowLoader, subtitlePreference: { lang: "en" } });
  player.loadSource(%r);
  player.attachMedia(video);
  window.displayed = {};
  setInterval(() => {
    for (const track of video.textTracks) for (const cue of track.activeCues ?? []) displayed[cue.text] ??= video.currentTime;
  }, 50);
})()"""


async def send_run(cluster: GatewayCluster, run: str, offset_s: int, duration_s: int) -> None:
    cues = [(offset_s + second + 0.1, offset_s + second + 0.9, f"{run}{second}") for second in range(duration_s)]
    require_success(
        await cluster.upload_file(f"final/run={run}", "english.vtt?language=en", build_webvtt(cues)), "cues"
    )
    options = (
        f"{VIDEO_SOURCE} {H264_100K_OPTIONS} -output_ts_offset {offset_s} -avoid_negative_ts disabled -use_editlist 0"
    )
    init, fragments = encode_track(options, duration_s, movflags="+frag_discont+frag_keyframe")
    if await upload_chunks(cluster, "video.mp4", [init, *fragments], 0.333, f"final/run={run}") != 200:
        raise RuntimeError(f"the video of run {run} was refused")


async def run_scenario(cluster: GatewayCluster) -> None:
    for run in RUNS:
        await send_run(cluster, *run)
    await end_stream(cluster)
    url = f"http://{HOST}:{cluster.ports['edge-1'] + 1}/live/final/master.m3u8"
    async with Browser() as browser:
        player = await browser.open_player("hls.js", url)
        await player.evaluate(START_PLAYER % url)
        await asyncio.sleep(24)
        displayed, position_s = await player.evaluate("[displayed, document.querySelector('video').currentTime]")
        starts = await player.evaluate(
            "[...document.querySelector('video').textTracks].flatMap((t) => [...t.cues ?? []].map((c) => [c.text, c.startTime]))"
        )
    log_event(f"start times of the cues: {[(text, round(start_s, 1)) for text, start_s in starts]}")
    if position_s < 19 or "a5" not in displayed:
        raise RuntimeError(f"the player is at {position_s} s, and has displayed {list(displayed)}")
    if wrong := [f"b{second}" for second in range(9) if abs(displayed.get(f"b{second}", 0) - 10.1 - second) > 0.5]:
        cluster.add_violation("misplaced cues", f"{wrong} were not displayed at their times")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
