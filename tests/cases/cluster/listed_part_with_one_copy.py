"""A part is committed, listed and served while only one origin holds it, and is lost with that origin's disk.

Usage: listed_part_with_one_copy.py [--control]
Promises: P4a and P1c (an unanswered upload that a playlist names counts as published, and survives the loss of one origin
at a time), and P3a.
Trigger: the link between origin-1 and origin-3 is cut. origin-2 syncs a part from origin-1, but its confirmation is delayed in
the network. origin-2 loses its disk, restarts, and all three origins are ready again. The confirmation arrives, and origin-1
commits the part. An edge lists and serves it. origin-1 loses its disk before it has copied the part again (the transfers
between origin-1 and origin-2 are stalled). The encoder got no reply, and does not repeat the upload.
Expected: a part that a playlist has named is fetchable through empty caches after all links are restored.
--control restarts origin-2 with its disk.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    outgoing, incoming = await start_with_proxies(cluster, [("origin-1", "origin-2"), ("origin-2", "origin-1")])
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(2)
    directory, body = publisher.get_track_path("v0"), random.randbytes(400_000)
    cluster.set_links(["origin-1"], ["origin-3"], LINK_RESET)
    await asyncio.sleep(1.5)
    assert (await cluster.fetch_from_edge("edge-1", directory + "live.m3u8")).is_success, "the stream is not on air"

    chunk_counts = {id(connection): connection.chunk_counts[0] for connection in outgoing.connections}
    for connection in outgoing.connections:
        connection.is_held[1] = True
    upload = asyncio.create_task(
        publisher.send_attempt(
            "origin-1", f"/tracks/v0/parts/{publisher.format_part_query(12)}", body=body, timeout_s=20
        )
    )
    await asyncio.sleep(0.3)
    media_connection = max(
        outgoing.connections, key=lambda connection: connection.chunk_counts[0] - chunk_counts[id(connection)]
    )
    for connection in outgoing.connections:
        connection.is_held[1] = connection is media_connection
    restarted_at = get_time()
    cluster.restart_nodes(["origin-2"], wipe=not IS_CONTROL)
    assert await cluster.wait_until_ready(cluster.origins, 2) and get_time() < restarted_at + 1.1, (
        "the restart of origin-2 took over 1.1 s, so the upload may time out"
    )
    log_event("all origins are ready")

    outgoing.holds_new_connections = True
    for connection in incoming.connections:
        connection.is_held[1] = True
    media_connection.is_held[1] = False
    response = await cluster.fetch_from_edge("edge-1", directory + "live.m3u8?_HLS_msn=2&_HLS_part=0", timeout_s=1.5)
    uri = parse_playlist(response.body.decode()).parts.get(12)
    if uri:
        log_event(f"the playlist names {uri}: {(await cluster.fetch_from_edge('edge-1', directory + uri)).describe()}")
    log_event(f"readiness before the loss of origin-1: {[await cluster.is_ready(name) for name in cluster.origins]}")
    cluster.kill_node("origin-1")
    cluster.wipe_disk("origin-1")
    log_event(f"upload: {(await upload).describe()}")
    outgoing.holds_new_connections = False
    for connection in outgoing.connections + incoming.connections:
        connection.is_dropped, connection.is_held[:] = True, [False, False]
    cluster.set_links(cluster.origins, cluster.origins)
    cluster.start_node("origin-1")
    if not uri:
        return log_event("no playlist named the part")
    assert await cluster.wait_until_ready(cluster.origins), (
        "the origins are not ready after the replacement of origin-1"
    )
    await empty_caches(cluster)
    await asyncio.sleep(2)
    for _ in range(3):
        if (response := await cluster.fetch_from_edge("edge-1", directory + uri)).body == body:
            return
        await asyncio.sleep(1)
    playlist = await cluster.fetch_from_edge("edge-1", directory + "live.m3u8")
    cluster.add_violation(
        "data loss",
        f"{uri}: {response.describe()}; live.m3u8: status={playlist.status}, names it: {uri.encode() in playlist.body}; "
        f"lost_parts={[(await cluster.get_metrics(name))['origin_lost_parts'] for name in cluster.origins]}",
    )


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, edge_count=1)
