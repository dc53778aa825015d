"""IN-8, IN-16: a body that is too slow gets 408. A 400 tells the client that its parameters are invalid.

Trigger: the body of a part pauses for longer than the limit of 15 s, as in an outage of the encoder's uplink.
Expected: 408. --control sends the remainder after 2 s, and expects 201.
"""

import asyncio

from audit_support import HOST, Cluster, run_audit
from origin_support import IS_CONTROL, Stream


async def run_scenario(cluster: Cluster) -> None:
    await Stream(cluster, "final").create()
    reader, writer = await asyncio.open_connection(HOST, cluster.ports["origin-1"] + 1)
    writer.write(
        f"PUT /v1/streams/final/tracks/v0/parts/{Stream.format_part_query(0)} HTTP/1.1\r\nHost: {HOST}\r\n"
        f"Authorization: Bearer {cluster.tokens['ingest']}\r\nContent-Length: 2000\r\n\r\n".encode()
        + bytes(1000)
    )
    if IS_CONTROL:
        await asyncio.sleep(2)
        writer.write(bytes(1000))
    response = (await asyncio.wait_for(reader.read(4096), 70)).decode()
    expected_status = 201 if IS_CONTROL else 408
    if not response.startswith(f"HTTP/1.1 {expected_status}"):
        cluster.add_violation(
            "status", f"expected {expected_status}, got {response[:12]!r} {response.rpartition(chr(10))[2]}"
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
