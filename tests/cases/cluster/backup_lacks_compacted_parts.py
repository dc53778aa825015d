"""A file-by-file backup of running origins lacks acknowledged parts that a compaction moves meanwhile.

Trigger: two streams share the part files, and one is deleted. A program lists the data directories and copies all but the
part files. The origins then compact those, and the program copies the listed ones. All three backups are restored.
Expected: every part of the remaining stream is served. The control deletes no stream.
"""

import os
import shutil
import time

from support.environment import IS_CONTROL, log_event, require_condition
from support.large_streams import (
    BlockingClient,
    create_stopped_cluster,
    create_video_stream,
    send_with_retries,
    start_until_ready,
)
from support.procedures import find_position_file, measure_part_files
from support.publisher import format_part_query
from support.runner import run_case

PART_COUNT = 60
PART_BYTES = 100_000


def find_bug(cluster) -> str | None:
    start_until_ready(cluster, cluster.origins)
    client, bodies = BlockingClient(cluster, cluster.origins[0]), [os.urandom(PART_BYTES) for _ in range(PART_COUNT)]
    for name in ("deleted", "kept"):
        create_video_stream(client, name)
    for position, body in enumerate(bodies):
        for name, part in (("deleted", os.urandom(PART_BYTES)), ("kept", body)):
            send_with_retries(client, f"/v1/streams/{name}/tracks/v0/parts/{format_part_query(position)}", "PUT", part)
    if not IS_CONTROL:
        client.headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
        send_with_retries(client, "/v1/streams/deleted", "DELETE", b"")
    time.sleep(1)

    directories = [cluster.get_data_directory(name) for name in cluster.origins]
    paths = [path for directory in directories for path in directory.rglob("*.v*")]
    backup = {path: path.read_bytes() for path in paths if path.suffix != ".parts"}
    time.sleep(60)
    sizes = [measure_part_files(cluster, name) for name in cluster.origins]
    require_condition(IS_CONTROL or max(sizes) < 1.1 * PART_COUNT * PART_BYTES, f"no compaction: {sizes=}")
    backup |= {path: path.read_bytes() for path in paths if path.suffix == ".parts" and path.exists()}

    for name in cluster.origins:
        position_path = find_position_file(cluster, name)
        cluster.kill_node(name)
        os.remove(position_path)
        shutil.rmtree(cluster.get_data_directory(name))
    for path, content in backup.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    start_until_ready(cluster, cluster.origins)
    client = BlockingClient(cluster, cluster.origins[0])
    client.headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
    missing_count = sum(
        not client.send_request(f"/v1/streams/kept/tracks/v0/segments/{msn}").body.endswith(
            b"".join(bodies[6 * msn : 6 * msn + 6])
        )
        for msn in range(PART_COUNT // 6)
    )
    log_event(f"{missing_count=}")
    return f"{missing_count} segments are lost" if missing_count else None


if __name__ == "__main__":
    run_case(find_bug, create_stopped_cluster())
