"""A DELETE that a proxy holds before it connects to the origin deletes the next stream of that name.

Promise: P1c, P4a.
Trigger: a client without Livetier-Epoch or Livetier-Revision sends DELETE through a proxy that connects late. It keeps that
connection open, repeats the request at another origin, and creates the stream again.
Expected: the new stream exists afterwards.
--control: the proxy connects at once, and holds only the request.
--second-deletion: the last request is an operator's, with the Livetier-Epoch of the new stream, and must delete it.
"""

from audit_support import *
from origin_support import *


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final", origins=["origin-2"]).create()
    request = (
        f"DELETE /v1/streams/final HTTP/1.1\r\nHost: origin\r\nAuthorization: Bearer {cluster.tokens['admin']}\r\n\r\n"
    )
    port = cluster.ports["origin-1"] + 1
    connection = await asyncio.open_connection(HOST, port) if IS_CONTROL else None
    await asyncio.sleep(1)
    require_success(await stream.send_request("DELETE", ""), "the repeated DELETE")
    await stream.create()
    require_success(await stream.put_part(1000), "the upload")
    await asyncio.sleep(1)
    if "--second-deletion" in sys.argv:
        epoch = json.loads((await stream.send_request("GET", "")).body)["epoch"]
        request = request.removesuffix("\r\n") + f"Livetier-Epoch: {epoch}\r\n\r\n"
    reader, writer = connection or await asyncio.open_connection(HOST, port)
    writer.write(request.encode())
    log_event(f"the held DELETE got {await reader.readline()}")
    writer.close()
    expected_status = 404 if "--second-deletion" in sys.argv else 200
    if (status := (await stream.send_request("GET", "")).status) != expected_status:
        cluster.add_violation("deletion", f"the new stream gets {status}, expected {expected_status}")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
