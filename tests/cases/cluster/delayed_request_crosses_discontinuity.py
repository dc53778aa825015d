"""A request of a stopped encoder takes effect after its successor's discontinuity.

Promise: docs/ingest-api.md, "Repeated and delayed requests" (a request whose target has changed gets 503
`stale_request`), and "A segment gets the initialization section of its writer".
Trigger: the link to origin-2 is cut while it carries a request with both Livetier-Epoch and Livetier-Revision.
`part`: the request is part 0 of segment 1. The restarted encoder sends a discontinuity and a new section to origin-1.
`lease`: the request is a discontinuity with `writer` and `request_id`. Another writer takes over at origin-1.
`no-headers`: the part has neither header. `no-headers own-part`: that part is the restarted encoder's own, and must
get 201 when the encoder repeats it with the revision of its 428.
Then the link returns. `--control` resets the connection instead.
Expected: the successor's uploads succeed, and segment 1 has its bytes.
"""

from added_track_support import *
from preconditions import add_precondition


async def run_scenario(cluster, is_control):
    directory, is_lease = await create_stream(cluster, "match", ["v0"]), "lease" in sys.argv
    await publish_parts(cluster, "match", ["v0"], range(6))
    client, link = Http1Client(cluster.ingest_ports["origin-2"]), ("publisher", "origin-2")
    headers = {"Authorization": f"Bearer {cluster.tokens['ingest']}"}
    state = await client.send_request("/v1/streams/match", headers=headers)
    identity_headers = {
        "Livetier-Epoch": json.loads(state.body)["epoch"],
        "Livetier-Revision": state.headers.get("livetier-revision", "0"),
    }
    headers |= {} if "no-headers" in sys.argv else identity_headers
    cluster.set_link(link, "is_silent", [True, True])
    await asyncio.sleep(0.2)
    request = (
        ("/v1/streams/match/discontinuity?writer=old&request_id=1", "POST", b"")
        if is_lease
        else (f"/v1/streams/match/tracks/v0/parts/{format_position(6)}", "PUT", b"old encoder")
    )
    delayed = asyncio.create_task(client.send_request(*request, headers, timeout_s=1 if "close" in sys.argv else 10))
    await asyncio.sleep(2)
    writer = "writer=new" * is_lease
    await require_ingest(cluster, f"match/discontinuity?request_id=2&{writer}", "POST")
    await require_ingest(cluster, f"match/tracks/v0/init?{writer}", body=b"new section")
    send_part = lambda index: cluster.send_ingest(
        f"match/tracks/v0/parts/{format_position(index)}&{writer}", body=b"new encoder"
    )
    if is_lease:
        assert (await send_part(6)).is_success, "the new writer cannot publish"
    if is_control:
        cluster.set_link(link, "reset", 0)
    cluster.set_link(link, "is_silent", [False, False])
    log_event(f"the delayed request: {(await delayed).describe()}")
    if "own-part" in sys.argv:
        refusal = delayed.result()
        response = await client.send_request(*request, add_precondition(headers, refusal.status, refusal.headers))
        return [f"the encoder's part: {response.describe()}"] * (response.status != 201)
    await asyncio.sleep(0.3)
    response = await send_part(6 + is_lease)
    violations = [f"the successor's upload: {response.describe()}"] * (not response.is_success)
    segment = parse_playlist(
        (await cluster.fetch_from_edge("edge-1", directory + "v0/live.m3u8")).get_text()
    ).find_segment(1)
    section, part = [
        (await cluster.fetch_from_edge("edge-1", f"{directory}v0/{name}")).body for name in (segment.init, "p6.m4s")
    ]
    return violations + [f"segment 1 has the section {section} and the part {part}"] * (part != b"new encoder")


if __name__ == "__main__":
    run_case(run_scenario)
