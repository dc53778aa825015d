"""One request for a stream that does not exist hides a connection's other downloads from the usage records.

Promise: the figures give the bytes of each stream, and a record has what one viewer got, unsampled. If streams are
mixed on one HTTP/2 connection, only their split is approximate (docs/monitoring.md).
Trigger: a viewer with a token requests three segments of 2 MB on one HTTP/2 connection, and then a playlist of an
unknown stream. `--control` requests the protected stream's playlist instead.
Expected: the usage records have at least 90% of the bytes that the viewer got.
"""

import asyncio
import json

import h2.connection
import h2.events
from support.cluster import Cluster
from support.commands import create_playback_token, protect_stream
from support.environment import HOST, IS_CONTROL, log_event
from support.runner import run_case
from support.upgrades import terminate_nodes
from support.writers import RecordingWriter


async def download_files(cluster, paths: list[str]) -> int:
    """Returns the number of body bytes."""
    reader, writer = await asyncio.open_connection(HOST, cluster.ports["edge-1"], ssl=cluster.tls_context)
    session, byte_count, open_count = h2.connection.H2Connection(), 0, len(paths)
    session.initiate_connection()
    for path in paths:
        fields = [(":method", "GET"), (":path", path), (":scheme", "https"), (":authority", HOST)]
        session.send_headers(session.get_next_available_stream_id(), fields, end_stream=True)
    while open_count:
        writer.write(session.data_to_send())
        if not (data := await reader.read(65536)):
            raise RuntimeError("the edge has closed the connection")
        for event in session.receive_data(data):
            if isinstance(event, h2.events.DataReceived):
                byte_count += len(event.data)
                session.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            open_count -= isinstance(event, h2.events.StreamEnded)
    writer.close()
    return byte_count


async def run_scenario(cluster) -> None:
    protect_stream(cluster, usage_log=True)
    writer = RecordingWriter(cluster)
    await writer.create_stream()
    await writer.send_segments("v0", range(3), part_bytes=1_000_000)
    token = create_playback_token(cluster, "--stream", "final", "--viewer", "customer")
    await asyncio.sleep(2.5)
    directory = next(iter(writer.bodies)).rpartition("/")[0]
    paths = [f"/t/{token}{directory}/s{msn}.m4s" for msn in range(3)]
    byte_count = await download_files(
        cluster, [*paths, f"/t/{token}/live/{'final' if IS_CONTROL else 'unknown'}/master.m3u8"]
    )
    if byte_count < 6_000_000:
        raise RuntimeError(f"the viewer got only {byte_count} bytes")
    await asyncio.sleep(1)
    metrics = await cluster.fetch_metrics("edge-1")
    await terminate_nodes(cluster, cluster.edges)
    path = cluster.get_data_directory("edge-1") / "usage.jsonl"
    recorded_count = sum(json.loads(line)["bytes"] for line in path.read_text().splitlines()) if path.exists() else 0
    log_event(
        f"got {byte_count}, recorded {recorded_count}, {[item for item in metrics.items() if 'stream_sent' in item[0]]}"
    )
    if recorded_count < 0.9 * byte_count:
        cluster.add_violation("usage", f"the records have {recorded_count} of {byte_count} bytes")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
