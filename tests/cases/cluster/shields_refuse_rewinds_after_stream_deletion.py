"""P4a, P3a, P5b: a shield without load refuses nothing, and every part in the window is fetchable.

Trigger: an operator deletes a stream while 42 viewers on each of five edges are rewinding in it. That is too few to
fill an edge's own rewind queue. The shields lack those parts, and are in a distant region. There is no fault.
The trigger is a race, so up to three streams are deleted in turn.
Expected: 4 s later, old segments of the other stream `final` are fetchable at edge-6, which had no viewer, with
retries for 3 s. With --control, each stream is deleted one second after its viewers have stopped.
Environment: ORIGIN_DELAY_S (0.08) and EDGE_DELAY_S (0.01), the one-way delays above and below the shields.
"""

from history_support import *

ORIGIN_DELAY_S, EDGE_DELAY_S = (
    float(os.environ.get("ORIGIN_DELAY_S", 0.08)),
    float(os.environ.get("EDGE_DELAY_S", 0.01)),
)
BUSY_EDGE_COUNT, VIEWERS_PER_EDGE, SEGMENTS_PER_VIEWER, PART_BYTES = 5, 42, 2, 20_000


async def fetch_with_retries(cluster, path: str) -> Response:
    deadline = get_time() + 3
    while not (response := await cluster.fetch_from_edge("edge-6", path)).is_success and get_time() < deadline:
        await asyncio.sleep(1)
    return response


async def delete_during_rewinds(cluster, stream: str, is_control: bool) -> None:
    viewer_count, statuses = BUSY_EDGE_COUNT * VIEWERS_PER_EDGE, collections.Counter()
    path = await publish_history(cluster, stream, viewer_count * SEGMENTS_PER_VIEWER + 80, PART_BYTES) + "v0/"
    await asyncio.sleep(3)

    async def play_segments(index: int) -> None:
        client = Http1Client(cluster.ports[cluster.edges[index % BUSY_EDGE_COUNT]] + 1)
        for offset in range(SEGMENTS_PER_VIEWER):
            statuses[(await client.send_request(f"{path}s{60 + index * SEGMENTS_PER_VIEWER + offset}.m4s")).status] += 1
        client.close()

    viewers = asyncio.gather(*map(play_segments, range(viewer_count)))
    await asyncio.sleep(0.05)
    if is_control:
        await viewers
        await asyncio.sleep(1)
    assert (await cluster.send_ingest(stream, "DELETE")).is_success, f"cannot delete {stream}"
    await viewers
    log_event(f"{stream} is deleted and its viewers have left; their statuses: {dict(statuses)}")


async def run_scenario(cluster, is_control: bool) -> list[str]:
    track_path, msns, violations = (
        await publish_history(cluster, "final", 300, PART_BYTES) + "v0/",
        iter(range(100, 280)),
        [],
    )
    for source, target in cluster.links:
        if source in cluster.edges or (source in cluster.shields and target in cluster.origins):
            cluster.set_link((source, target), "delay_s", EDGE_DELAY_S if source in cluster.edges else ORIGIN_DELAY_S)
    await asyncio.sleep(3)
    assert (await fetch_with_retries(cluster, f"{track_path}s{next(msns)}.m4s")).is_success, (
        "a rewind fails before the trigger"
    )
    for round_index in range(3):
        await delete_during_rewinds(cluster, f"replay-{round_index + 1}", is_control)
        deleted_at = get_time()
        await asyncio.sleep(4)
        for attempt_index in range(12):
            path = f"{track_path}s{next(msns)}.m4s"
            if not (response := await fetch_with_retries(cluster, path)).is_success:
                violations.append(
                    f"{get_time() - deleted_at:.0f} s after deletion {round_index + 1}, edge-6 {path}: {response.describe()}"
                )
            elif violations or attempt_index >= 4:
                log_event(f"{get_time() - deleted_at:.0f} s after the deletion, a rewind succeeds")
                break
        if violations:
            break
    return violations


if __name__ == "__main__":
    run_case(run_scenario, shield_count=2, edge_count=BUSY_EDGE_COUNT + 1)
