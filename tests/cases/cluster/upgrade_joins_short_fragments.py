"""After the documented upgrade, segments of 2 s are listed with 0.2 s, each after a discontinuity.

LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: ffmpeg sends one fragment per frame to a stream that 0.1.0 created, and 10 s pass between steps 3 and 4 of
the upgrade. `--control` takes the same steps, but starts with the new release.
Expected: each video segment's EXTINF is the duration of its frames, and only the gateway's restart is a discontinuity.
"""

import re
import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL, require_condition, wait_until_blocking
from support.procedures import (
    fetch_from_edge,
    finish_upgrade,
    read_playlist,
    restart_nodes,
    start_small_encoder,
    stop_nodes,
)
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    start_small_encoder(deployment, 60, "-frag_type every_frame")
    require_condition(
        wait_until_blocking(lambda: (deployment.get_live_position("final") or (0,))[0] >= 2, 30), "no stream"
    )
    deployment.binaries = {}
    deployment.apply_changes()
    stop_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["gateway-1"])
    time.sleep(10)
    finish_upgrade(deployment)
    time.sleep(12)
    directory, playlist = read_playlist(deployment, "stream0")
    violations = []
    for listed_s, uri in re.findall(r"(?<!#EXT-X-GAP\n)#EXTINF:([\d.]+),\n(\S+)", playlist):
        body = fetch_from_edge(deployment, directory + uri).body
        sample_counts = re.findall(rb"trun[\0\x01]\0..(\0\0..)", body, re.DOTALL)
        media_s = sum(int.from_bytes(count, "big") for count in sample_counts) / 30
        if abs(media_s - float(listed_s)) > 0.1:
            violations.append(f"{uri} has {media_s:.3f} s of video, and EXTINF:{listed_s}")
    discontinuity_count = playlist.count("#EXT-X-DISCONTINUITY\n")
    return violations + [f"{discontinuity_count} discontinuities for one restart"] * (discontinuity_count > 1)


run_case(find_violations, Deployment(gateway_count=1))
