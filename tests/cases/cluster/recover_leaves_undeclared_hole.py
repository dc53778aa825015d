"""A gateway does not notice that `recover` has lost the end of a segment, and continues without a discontinuity.

Promise: P2a.
Trigger: the survivor lacks the second half of segment 4, and the other two origins are lost just after that segment's
last part. `--control` loses them one part later.
Expected: a discontinuity or a gap follows the incomplete segment.
"""

import itertools
import re
import shutil
import signal
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL, require_condition, wait_until_blocking
from support.procedures import (
    TRACKS,
    TaggedEncoder,
    check_encoders,
    fetch_from_edge,
    get_stream,
    read_segments,
    start_nodes,
    stop_nodes,
)
from support.runner import run_case
from support.scripted_encoder import TAG_PATTERN


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)

    def wait_for_position(position: tuple[int, int]) -> None:
        def has_arrived() -> bool:
            tracks = get_stream(deployment, "final").get("tracks")
            return tracks and all((track["next_msn"], track["next_part"]) == position for track in tracks)

        require_condition(wait_until_blocking(has_arrived, 15), f"the tracks were never together at {position}")

    wait_for_position((4, 2))
    stop_nodes(deployment, ORIGINS[:1], signal.SIGKILL)
    wait_for_position((5, int(IS_CONTROL)))
    stop_nodes(deployment, ORIGINS[1:], signal.SIGKILL)
    for name in ORIGINS[1:]:
        shutil.rmtree(deployment.get_data_directory(name))
    start_nodes(deployment, ORIGINS)
    time.sleep(2)
    deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    time.sleep(6)
    encoder.stop()
    time.sleep(2)
    check_encoders(deployment, [encoder])
    violations = []
    for track in TRACKS:
        for (_, _, body), (marker, _, _) in itertools.pairwise(read_segments(deployment, "final", track)):
            if 0 < (count := len(TAG_PATTERN.findall(body))) < 6 and not marker:
                violations.append(f"{track}: no discontinuity follows a segment with {count} of 6 fragments")
    path = f"/live/final/{get_stream(deployment, 'final')['epoch']}/video/dvr.m3u8"
    print(
        *re.findall(
            r"^(?:#EXTINF|#EXT-X-DISC|#EXT-X-PROGRAM|s\d).*",
            fetch_from_edge(deployment, path).body.decode(),
            re.MULTILINE,
        )
    )
    return violations


run_case(find_violations, Deployment(gateway_count=1))
