"""A second `livetier publish` on a live name fails, and leaves its initialization section on the first one's media.

Promise: EN-14 (`publish` continues an existing stream after a discontinuity), IN-3, P1a.
Trigger: the second run starts just after the first has completed a segment, before its next part.
Segments have 2 parts, so that this interval is 1 s. With `parts=6`, the default of `publish`, it is 333 ms.
Expected: whichever run continues, each segment has the initialization section of the run that published it.
--control: the first run is stopped before the second starts.
"""

import asyncio

from gateway_support import *
from spoolleads_support import *

SEEDS = {"first": 0x1111111111111111, "second": 0x2222222222222222}


def start_publisher(cluster, run: str) -> subprocess.Popen:
    command = [
        BINARY,
        "publish",
        "--config",
        "livetier.toml",
        "--stream",
        "final",
        "--video-kbps",
        "400",
        "--size-scale",
        "0.2",
        "--parts-per-segment",
        get_option("parts", "2"),
        "--seed",
        str(SEEDS[run]),
    ]
    with open(cluster.directory / f"{run}.log", "ab") as log_file:
        cluster.helper_processes.append(
            subprocess.Popen(command, cwd=cluster.directory, stdout=log_file, stderr=log_file)
        )
    return cluster.helper_processes[-1]


def identify_runs(content: bytes) -> list[str]:
    return [run for run, seed in SEEDS.items() if seed.to_bytes(8, "big") in content]


async def run_scenario(cluster) -> None:
    async def list_tracks() -> list[dict]:
        response = await cluster.send_to_origin("/v1/streams/final")
        return json.loads(response.body)["tracks"] if response.status == 200 else []

    async def is_at_segment_start() -> bool:
        tracks = await list_tracks()
        return bool(tracks) and all(track["next_msn"] >= 2 and track["next_part"] == 0 for track in tracks)

    processes = {"first": start_publisher(cluster, "first")}
    assert await wait_until(is_at_segment_start, 20), "the first run does not publish"
    if IS_CONTROL:
        processes["first"].terminate()
        processes["first"].wait(10)
    processes["second"] = start_publisher(cluster, "second")
    await asyncio.sleep(10)
    for run, process in processes.items():
        log_event(
            f"{run}: exit status {process.poll()}; {(cluster.directory / f'{run}.log').read_text().splitlines()[-1:]}"
        )
    for track in await list_tracks():
        sources = [
            (segment.msn, identify_runs(segment.init), identify_runs(segment.body))
            for segment in await read_track(cluster, track["name"])
            if not segment.is_gap
        ]
        assert sources and all(init_runs and media_runs for _, init_runs, media_runs in sources), (
            "a body has no known seed"
        )
        if wrong := [source for source in sources if source[1] != source[2]]:
            cluster.add_violation(
                "init", f"track {track['name']}: (msn, run of the section, runs of the media) = {wrong}"
            )


if __name__ == "__main__":
    run_case(run_scenario, gateway_count=0)
