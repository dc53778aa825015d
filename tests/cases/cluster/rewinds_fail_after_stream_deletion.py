"""P4a, P3a: every acknowledged part in the window is fetchable through any edge that has a path.

Trigger: an operator deletes a stream while 500 viewers of one edge are rewinding in it. No node and no link has a
fault. The effect accumulates, so up to three streams are deleted in turn. One player keeps reloading `final`.
Expected: afterwards, old segments of the other stream `final` are fetchable at that edge, with retries for 3 s.
With --control, each stream is deleted one second after its viewers have stopped.
Environment: VIEWER_COUNT (500), PART_BYTES (4000), EDGE_THREADS (1), OBSERVATION_S (15).
"""

from history_support import *

VIEWER_COUNT, PART_BYTES, EDGE_THREADS, OBSERVATION_S = (
    int(os.environ.get(name, default))
    for name, default in (("VIEWER_COUNT", 500), ("PART_BYTES", 4000), ("EDGE_THREADS", 1), ("OBSERVATION_S", 15))
)
SEGMENTS_PER_VIEWER = 2


async def fetch_with_retries(cluster, edge: str, path: str) -> Response:
    deadline = get_time() + 3
    while not (response := await cluster.fetch_from_edge(edge, path)).is_success and get_time() < deadline:
        await asyncio.sleep(1)
    return response


async def delete_during_rewinds(cluster, stream: str, is_control: bool) -> None:
    path, statuses = (
        await publish_history(cluster, stream, VIEWER_COUNT * SEGMENTS_PER_VIEWER + 20, PART_BYTES),
        collections.Counter(),
    )
    await asyncio.sleep(1.5)

    async def play_segments(first_msn: int) -> None:
        client = Http1Client(cluster.ports["edge-1"] + 1)
        for msn in range(first_msn, first_msn + SEGMENTS_PER_VIEWER):
            statuses[(await client.send_request(f"{path}v0/s{msn}.m4s")).status] += 1
        client.close()

    viewers = asyncio.gather(*(play_segments(index * SEGMENTS_PER_VIEWER) for index in range(VIEWER_COUNT)))
    while not viewers.done() and statuses[200] < 20:
        await asyncio.sleep(0.001)
    if is_control:
        await viewers
        await asyncio.sleep(1)
    assert (await cluster.send_ingest(stream, "DELETE")).is_success, f"cannot delete {stream}"
    await viewers
    log_event(f"{stream} is deleted and its viewers have left; their statuses: {dict(statuses)}")


async def run_scenario(cluster, is_control: bool) -> list[str]:
    track_path, msns = await publish_history(cluster, "final", 300, PART_BYTES) + "v0/", iter(range(280))
    await asyncio.sleep(2)
    assert (await fetch_with_retries(cluster, "edge-1", f"{track_path}s{next(msns)}.m4s")).is_success, (
        "a rewind fails before the trigger"
    )

    async def reload_playlist() -> None:
        for _ in range(60_000):
            await cluster.fetch_from_edge("edge-1", f"{track_path}live.m3u8")
            await asyncio.sleep(0.01)

    reload_task, violations = asyncio.create_task(reload_playlist()), []
    for round_index in range(3):
        await delete_during_rewinds(cluster, f"replay-{round_index + 1}", is_control)
        deleted_at = get_time()
        await asyncio.sleep(5)
        for attempt_index in range(40):
            path = f"{track_path}s{next(msns)}.m4s"
            if not (response := await fetch_with_retries(cluster, "edge-1", path)).is_success:
                violations.append(
                    f"{get_time() - deleted_at:.0f} s after deletion {round_index + 1}, edge-1 {path}: {response.describe()}; "
                    f"ready={await cluster.is_ready('edge-1')}; edge-2: status={(await fetch_with_retries(cluster, 'edge-2', path)).status}"
                )
                await asyncio.sleep(OBSERVATION_S / 10)
            if get_time() > deleted_at + OBSERVATION_S or (attempt_index >= 10 and not violations):
                break
        if violations:
            break
    reload_task.cancel()
    return violations


if __name__ == "__main__":
    run_case(run_scenario, shield_count=2, edge_count=2, settings=f"[edge]\nthreads = {EDGE_THREADS}")
