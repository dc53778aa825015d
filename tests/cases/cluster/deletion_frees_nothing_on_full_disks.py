"""Deleting a stream frees no space on disks that another program has filled. Needs root, to mount three tmpfs.

Trigger: two streams share the part files, another program takes the origins' last free blocks, and the operator
deletes the large stream, as docs/recovery.md advises.
Expected: its space returns, and the other stream's uploads succeed again. The control leaves 5 MiB free.
"""

import json
import os
import random
import subprocess
from contextlib import ExitStack

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL, log_event, require_condition, wait_until_blocking
from support.runner import run_case

PART_BYTES = {"large": 500_000, "small": 20_000}
SEGMENT_COUNT = 160


def send_ingest(deployment: Deployment, path: str, body) -> int:
    token = deployment.read_token("ingest")
    return deployment.send_cleartext("origin-1", f"/v1/streams/{path}", method="PUT", body=body, token=token).status


def upload_segment(deployment: Deployment, stream: str, msn: int) -> int:
    path = f"{stream}/tracks/v0/parts/{msn}/0?duration_us=1000000&independent=1&last=1"
    return send_ingest(deployment, path, random.Random(f"{stream}{msn}").randbytes(PART_BYTES[stream]))


def run_scenario(deployment: Deployment):
    deployment.write_configuration("")
    with ExitStack() as stack:
        for directory in map(deployment.get_data_directory, ORIGINS):
            directory.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory])
        for name in deployment.nodes:
            deployment.start_node(name)
        deployment.require_ready()
        track = {"name": "v0", "kind": "video", "bandwidth": 100_000, "codecs": "avc1.64001e"}
        for stream in PART_BYTES:
            send_ingest(deployment, stream, json.dumps({"target_duration_s": 2, "part_target_s": 1, "tracks": [track]}))
            send_ingest(deployment, f"{stream}/tracks/v0/init", b"init")
        for msn in range(SEGMENT_COUNT):
            for stream in PART_BYTES:
                require_condition(upload_segment(deployment, stream, msn) == 201, f"{stream} {msn=} was refused")
        for directory in map(deployment.get_data_directory, ORIGINS):
            space = os.statvfs(directory)
            (directory / "other").write_bytes(bytes(space.f_bavail * space.f_frsize - (5 << 20) * IS_CONTROL))
        require_condition(upload_segment(deployment, "small", SEGMENT_COUNT) == 507, "the disks are not full")
        deployment.run_command("stream", "delete", "large", *CONFIG_ARGUMENTS)
        has_resumed = wait_until_blocking(lambda: upload_segment(deployment, "small", SEGMENT_COUNT) in (200, 201), 90)
        stored_bytes = deployment.get_metrics("origin-1")["origin_stored_bytes"]
        log_event(f"{has_resumed=} {stored_bytes=}")
        return ["90 s after the deletion of 96% of the media, uploads still get 507"] * (not has_resumed)


if __name__ == "__main__":
    run_case(run_scenario, Deployment(shield_count=0, edge_count=0))
