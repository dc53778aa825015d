"""A request that timed out at one origin, and was repeated at another, takes effect a second time.

Usage: delayed_ingest_request.py {delete,end,init,part} {pause,partition,isolation} [TRIAL_COUNT] [{close,keep}]

The client follows docs/ingest-api.md: after no reply it sends the same request to another origin.
`close` closes the first connection after 1 s, and `keep` leaves it open as a hedging client does.
`pause` stops the first origin with SIGSTOP. `partition` silences the client's link to it.
`isolation` silences its links to the other origins, so that with `keep` the client gets an explicit 503.
"""

import asyncio
import json
import random
import sys

from support.cluster import LINK_SILENT, Cluster
from support.playlist import parse_playlist
from support.publisher import Publisher, format_part_query
from support.runner import run_case


async def run_trial(cluster, operation, fault, should_close, trial_index) -> None:
    first_origin = cluster.origins[trial_index % 3]
    old = Publisher(cluster, f"final{trial_index}", track_count=1)
    await old.create_stream()
    await old.prefill_history(2)
    other_origins = [name for name in cluster.origins if name != first_origin]
    old.origin_order = list(other_origins)
    await old.send_attempt(first_origin, "", "GET")
    sources = other_origins if fault == "isolation" else ["publisher"]
    cluster.pause_node(first_origin) if fault == "pause" else cluster.set_links(sources, [first_origin], LINK_SILENT)
    old_body = random.randbytes(700)
    request = {
        "delete": ("", "DELETE", b""),
        "end": ("/end", "POST", b""),
        "init": ("/tracks/v0/init", "PUT", old_body),
        "part": (f"/tracks/v0/parts/{format_part_query(12)}", "PUT", old_body),
    }[operation]
    attempt = asyncio.create_task(old.send_attempt(first_origin, *request, timeout_s=1 if should_close else 30))
    await (attempt if fault == "isolation" else asyncio.sleep(1.1))
    repeated = await old.send_ingest(*request)
    assert repeated.is_success, repeated.describe()
    if operation == "init":
        new = old
        await new.send_ingest("/discontinuity", "POST")
        await new.put_inits()
    else:
        if operation != "delete":
            await old.send_ingest("", "DELETE")
        new = Publisher(cluster, old.stream, track_count=1)
        new.origin_order = list(other_origins)
        await new.create_stream()
    if operation != "part":
        await new.prefill_history(3)
    cluster.resume_node(first_origin) if fault == "pause" else cluster.set_links(sources, [first_origin])
    await asyncio.sleep(1.0)
    await attempt
    label = (
        f"trial {trial_index}, {operation} delayed at {first_origin} (first attempt: status {attempt.result().status})"
    )
    state = await new.send_ingest("", "GET")
    cluster.counts["trials"] += 1
    if operation == "delete" and state.status == 404:
        location = new.uploads["v0"][17].location
        response = await cluster.fetch_from_edge("edge-1", location)
        cluster.add_violation(
            "data loss",
            f"{label}: the new stream and its 18 acknowledged parts are gone; GET {location}: {response.status}",
        )
    elif operation == "end" and json.loads(state.body)["ended"]:
        response = await new.send_ingest(f"/tracks/v0/parts/{format_part_query(18)}", body=b"next")
        cluster.add_violation(
            "stream ended", f"{label}: the next upload gets {response.status} {json.loads(response.body)['reason']}"
        )
    elif operation == "init":
        await new.prefill_history(1)
        await asyncio.sleep(0.2)
        playlist = parse_playlist(
            (await cluster.fetch_from_edge("edge-1", new.get_track_path("v0") + "live.m3u8")).body.decode()
        )
        response = await cluster.fetch_from_edge("edge-1", new.get_track_path("v0") + playlist.inits[5])
        if response.body != new.inits["v0"]:
            cluster.add_violation(
                "bytes",
                f"{label}: segment 5 has EXT-X-MAP {playlist.inits[5]}, segment 4 has {playlist.inits[4]}; "
                f"is_previous_init={response.body == old_body}",
            )
    elif operation == "part" and json.loads(state.body)["started"]:
        response = await cluster.fetch_from_edge("edge-1", new.get_track_path("v0") + "p0.m4s")
        upload = await new.send_ingest(f"/tracks/v0/parts/{format_part_query(0)}", body=b"first")
        cluster.add_violation(
            "bytes",
            f"{label}: p0.m4s of the new epoch is the deleted stream's part: {response.body == old_body}; "
            f"the new encoder's part 0/0 gets {upload.status}",
        )


async def run_scenario(cluster) -> None:
    operation, fault, trial_count, connection = sys.argv[1:] + ["delete", "pause", "6", "close"][len(sys.argv) - 1 :]
    for trial_index in range(int(trial_count)):
        await run_trial(cluster, operation, fault, connection == "close", trial_index)
        await cluster.wait_until_ready(cluster.origins)


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
