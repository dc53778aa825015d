"""ffmpeg publishes through a gateway, and restarts with another resolution during origin and gateway faults.

Usage: encoder_restarts.py
Afterwards both edges must return the same segments. Each must decode with its EXT-X-MAP, follow its predecessor
in decode time unless a discontinuity is declared, and be published only once.
"""

import asyncio
import shutil
import subprocess

from support.cluster import LINK_SILENT, Cluster
from support.environment import HOST, create_run_path, log_event
from support.playlist import parse_playlist
from support.runner import run_case


def start_encoder(cluster, width: int) -> subprocess.Popen:
    url = f"http://{HOST}:{cluster.ports['gateway-1'] + 1}/v1/cmaf/{create_run_path('final')}/manifest.mpd"
    command = (
        f"ffmpeg -v error -nostdin -re -f lavfi -i testsrc2=s={width}x180:r=30[out0];sine=f={width}:r=48000[out1] -map 0:v -c:v libx264 -threads 1 "
        "-preset ultrafast -tune zerolatency -g 60 -sc_threshold 0 -b:v 300k -map 0:a -c:a aac -f dash -streaming 1 -ldash 1 -seg_duration 2 "
        "-frag_type duration -frag_duration 0.333 -use_timeline 0 -format_options movflags=+cmaf -method PUT -ignore_io_errors 1"
    ).split()
    process = subprocess.Popen(
        [*command, "-http_opts", f"headers='Authorization: Bearer {cluster.tokens['ingest']}'", url],
        stderr=subprocess.DEVNULL,
    )
    cluster.helper_processes.append(process)
    log_event(f"started ffmpeg with width={width}")
    return process


async def run_scenario(cluster) -> None:
    encoder = start_encoder(cluster, 320)
    await asyncio.sleep(7)
    leader = await cluster.find_leader()
    cluster.pause_node(leader)
    encoder.kill()
    encoder = start_encoder(cluster, 336)
    await asyncio.sleep(5)
    encoder.kill()
    encoder = start_encoder(cluster, 352)
    await asyncio.sleep(3)
    cluster.resume_node(leader)
    await asyncio.sleep(4)
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(4)
    encoder.kill()
    encoder = start_encoder(cluster, 368)
    await asyncio.sleep(6)
    cluster.kill_node("gateway-1")
    backup = cluster.directory / "backup"
    shutil.copytree(cluster.get_data_directory("gateway-1"), backup)
    cluster.start_node("gateway-1")
    await asyncio.sleep(4)
    cluster.set_links(cluster.origins, cluster.origins)
    await asyncio.sleep(10)
    log_event("restarting gateway-1 with its old disk")
    cluster.kill_node("gateway-1")
    cluster.wipe_disk("gateway-1")
    shutil.copytree(backup, cluster.get_data_directory("gateway-1"))
    cluster.start_node("gateway-1")
    await asyncio.sleep(10)
    encoder.kill()
    await asyncio.sleep(2)
    master = (await cluster.fetch_from_edge("edge-1", "/live/final/dvr.m3u8")).body.decode()
    path = "/live/final/" + next(line for line in master.splitlines() if line and line[0] != "#")
    directory = path.rpartition("/")[0] + "/"
    playlist = parse_playlist((await cluster.fetch_from_edge("edge-1", path)).body.decode())
    previous_end, first_msns, summary = None, {}, []
    for msn, uri in playlist.segments.items():
        if msn in playlist.gaps:
            summary.append(f"{msn}:gap")
            continue
        init, segment, other = [
            (await cluster.fetch_from_edge(edge, directory + name)).body
            for edge, name in (("edge-1", playlist.inits[msn]), ("edge-1", uri), ("edge-2", uri))
        ]
        cluster.counts["segments"] += 1
        probe = subprocess.run(
            ["ffprobe", "-v", "error", "-show_entries", "frame=width,pts", "-of", "csv=p=0", "-"],
            input=init + segment,
            capture_output=True,
            check=False,
        )
        frames = [
            tuple(map(int, line.split(",")[:2])) for line in probe.stdout.decode().splitlines() if line[:1].isdigit()
        ]
        if segment != other or probe.stderr or not frames:
            cluster.add_violation("bytes", f"{uri}: edges agree={segment == other}, ffprobe: {probe.stderr[:150]}")
            continue
        discontinuity = playlist.discontinuities[msn]
        if previous_end and previous_end[0] == discontinuity and frames[0][0] != previous_end[1] + 512:
            cluster.add_violation(
                "gap", f"{uri} starts at pts {frames[0][0]}, and its predecessor ends at {previous_end[1]}"
            )
        previous_end = discontinuity, frames[-1][0]
        if (first_msn := first_msns.setdefault((frames[0][1], frames[0][0]), msn)) != msn:
            cluster.add_violation(
                "repeated media",
                f"{uri} repeats the frames of s{first_msn}.m4s (width {frames[0][1]}, pts {frames[0][0]})",
            )
        summary.append(f"{msn}:d{discontinuity}/w{frames[0][1]}/t{frames[0][0] / 15360:.0f}/f{len(frames)}")
    log_event(" ".join(summary))


if __name__ == "__main__":
    run_case(run_scenario, Cluster(gateway_count=1))
