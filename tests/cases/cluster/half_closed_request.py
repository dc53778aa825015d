"""An edge drops the request of an HTTP/1.1 client that closes its sending side after the request.

Usage: half_closed_request.py [--control]
Promises: P2d (a valid request ends in its content or in 503 with Retry-After), P3a (a named file is fetchable), PB-4 and PB-11.
Trigger: the client sends one request with `Connection: close`, calls shutdown(SHUT_WR), and keeps reading, as `nc -N` does.
Expected: a complete response to a plain reload, a blocking reload, a preload hint, a cached part and an old segment.
--control leaves out the shutdown.
"""

from suspects_support import *


async def send_half_closed(cluster, path: str) -> bytes:
    reader, writer = await asyncio.open_connection(HOST, cluster.ports["edge-1"] + 1)
    try:
        writer.write(f"GET {path} HTTP/1.1\r\nHost: {HOST}\r\nConnection: close\r\n\r\n".encode())
        if not IS_CONTROL:
            writer.write_eof()
        return await asyncio.wait_for(reader.read(), 8)
    except OSError:
        return b""
    finally:
        writer.close()


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(100)
    await empty_caches(cluster)
    publisher.start()
    await asyncio.sleep(2)
    directory = publisher.get_track_path("v0")
    for trial_index in range(3):
        for kind in ("plain reload", "blocking reload", "preload hint", "cached part", "old segment"):
            playlist = parse_playlist((await cluster.fetch_from_edge("edge-1", directory + "live.m3u8")).body.decode())
            uri = {
                "plain reload": "live.m3u8",
                "preload hint": playlist.hint,
                "cached part": playlist.parts[playlist.last_position],
                "blocking reload": "live.m3u8?_HLS_msn={}&_HLS_part={}".format(
                    *divmod(playlist.last_position + 1, PARTS_PER_SEGMENT)
                ),
                "old segment": f"s{trial_index}.m4s",
            }[kind]
            reply = await send_half_closed(cluster, directory + uri)
            is_answered = reply.startswith((b"HTTP/1.1 200", b"HTTP/1.1 503"))
            cluster.counts[f"{kind}: {'answered' if is_answered else 'dropped'}"] += 1
            if not is_answered:
                cluster.add_violation(
                    "no response", f"{kind} {uri}: the edge closed the connection after {len(reply)} bytes"
                )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
