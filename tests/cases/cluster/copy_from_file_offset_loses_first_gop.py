"""The gateway confirms and publishes a key frame with a negative presentation time, which browsers discard with its GOP.

Trigger: no fault. The documented ffmpeg output copies an MP4 file from an offset (`-ss 0.3 -i FILE -c copy`), so the first key
frame is at -0.3 s. The stream is played from its start.
Expected: the start-over plays from the first GOP. Instead hls.js shows no frame, and Shaka and dash.js skip that GOP.
`player=dash.js` selects another player.
--control: the offset is 0.
"""

from support.browser import Browser, get_edge_url, run_player_case, wait_for_segment
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import FIXED_GOP, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER, run_ffmpeg
from support.lip_sync import NUMBERED_FRAME_FILTERS


async def run_scenario(cluster: Cluster, browser: Browser) -> None:
    source = f"color=s=20x2:r=30,{NUMBERED_FRAME_FILTERS}[out0];sine=r=48000[out1]"
    await run_ffmpeg(cluster, f"-f lavfi -i {source} -map 0 -t 60 {FIXED_GOP} -c:a aac source.mp4")
    command = f"ffmpeg -v error -nostdin -re -ss {0 if IS_CONTROL else 0.3} -i source.mp4".split()
    for track in ("video", "audio"):
        command += f"-map 0:{track[0]} -c copy {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts".split()
        command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
        command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run=a/{track}/manifest.mpd")
    cluster.start_process("ffmpeg", command)
    await wait_for_segment(cluster, 6)
    kind = get_option("player", "hls.js")
    manifest_name = "manifest.mpd" if kind == "dash.js" else "master.m3u8"
    player = await browser.open_player(kind, f"{get_edge_url(cluster, 'edge-1')}/live/final/{manifest_name}?start=0")
    await player.wait_until_playing(25)
    frame_numbers = await player.get_frame_numbers(0)
    log_event(description := f"first frame {frame_numbers[:1]}; {await player.describe()}")
    if not frame_numbers or frame_numbers[0] >= 60:
        cluster.add_violation("first_gop", description)


if __name__ == "__main__":
    run_player_case(run_scenario, 1)
