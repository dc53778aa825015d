"""Without a run name, a track whose timestamps jump alone is shifted by arrival times, and stays out of sync by its upload delay.

Promise: lip sync is kept, and each track resumes.
Trigger: the audio always arrives 0.8 s after the video. After 12 s its timestamps jump by 600 s, and its delay stays the same.
Expected: audio that is published after the jump has its earlier relation to the video, within 0.15 s. Refusing it is right too.
--control: the timestamps do not jump.
"""

from support.environment import IS_CONTROL, log_event
from support.formatted_run import FormattedRun, TrackFormat, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream, parse_samples
from support.published import read_track
from support.runner import run_case
from support.scripted_encoder import TIMESCALE

JUMP_SEGMENT = 6


def move_audio_forward(track: str, segment: int, samples: list) -> None:
    for sample in samples if track == "audio" and segment >= JUMP_SEGMENT and not IS_CONTROL else []:
        sample.decode_time += 600 * TIMESCALE


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    formats = {"video": TrackFormat(), "audio": TrackFormat("Opus", delay_s=0.8)}
    run = FormattedRun(stream, "a", is_named=False, formats=formats, edit_segment=move_audio_forward)
    await run.send_media(30)
    await read_stream(stream)
    shifts_s = {}
    for track, track_format in formats.items():
        segment = [segment for segment in await read_track(cluster, track) if not segment.is_gap][-1]
        sample = parse_samples(segment.body)[0]
        shifts_s[track] = (
            sample.decode_time - stream.samples[sample.data].index * track_format.get_frame_ticks()
        ) / TIMESCALE
    log_event(f"the published times differ from the capture times by {shifts_s}")
    if abs(error_s := shifts_s["audio"] - shifts_s["video"]) > 0.15:
        cluster.add_violation("lip sync", f"the audio is {error_s:+.2f} s from its video")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
