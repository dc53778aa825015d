"""P4a, P3a, P5b: a shield without load refuses nothing, and every part in the window is fetchable.

Trigger: an operator deletes the stream `replay` while 42 viewers on each of five edges are rewinding in it. The parts
are on the shields' disks, but neither in their memory nor in the page cache. The edges are 10 ms (one way) from the
shields. There is no fault. The temporary directory must be on a disk, not in tmpfs.
Expected: 4 s later, old segments of the other stream `final` are fetchable at edge-6, which has no viewer, with
retries for 3 s. With --control, the stream is deleted one second after its viewers have stopped.
"""

from history_support import *

BUSY_EDGE_COUNT, VIEWER_COUNT, SEGMENTS_PER_VIEWER, PART_BYTES = 5, 210, 2, 50_000


async def fetch_with_retries(cluster, path: str) -> Response:
    deadline = get_time() + 3
    while not (response := await cluster.fetch_from_edge("edge-6", path)).is_success and get_time() < deadline:
        await asyncio.sleep(1)
    return response


async def fill_shield_disks(cluster, paths: list[str]) -> None:
    """Reads `paths` through each shield in turn, and then empties the memory caches and the page cache of the part files."""
    headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
    for other_shield in cluster.shields:
        cluster.set_link(("edge-6", other_shield), "is_refusing", True)
        await asyncio.sleep(1)
        for start in range(0, len(paths), 15):
            responses = await asyncio.gather(*(fetch_with_retries(cluster, path) for path in paths[start : start + 15]))
            assert all(response.is_success for response in responses), "a rewind fails before the trigger"
        cluster.set_link(("edge-6", other_shield), "is_refusing", False)
        for name in cluster.shields + ["edge-6"]:
            assert (
                await send_once(cluster.ports[name] + 4, "/v1/cache/evict", method="POST", headers=headers)
            ).is_success, f"cannot evict {name}"
    await asyncio.sleep(1)
    for shield in cluster.shields:
        for path in cluster.get_data_directory(shield).rglob("*.parts"):
            with open(path, "rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def run_scenario(cluster, is_control: bool) -> list[str]:
    segment_count, statuses, violations = VIEWER_COUNT * SEGMENTS_PER_VIEWER, collections.Counter(), []
    replay_path = await publish_history(cluster, "replay", segment_count + 40, PART_BYTES) + "v0/"
    final_path = await publish_history(cluster, "final", 60, PART_BYTES) + "v0/"
    final_paths = [f"{final_path}s{msn}.m4s" for msn in range(12)]
    await asyncio.sleep(1.5)
    await fill_shield_disks(cluster, [f"{replay_path}s{msn}.m4s" for msn in range(segment_count)] + final_paths)
    for source, target in cluster.links:
        if source in cluster.edges:
            cluster.set_link((source, target), "delay_s", 0.01)
    await asyncio.sleep(2)

    async def play_segments(index: int) -> None:
        client = Http1Client(cluster.ports[cluster.edges[index % BUSY_EDGE_COUNT]] + 1)
        for offset in range(SEGMENTS_PER_VIEWER):
            statuses[
                (await client.send_request(f"{replay_path}s{index * SEGMENTS_PER_VIEWER + offset}.m4s")).status
            ] += 1
        client.close()

    viewers = asyncio.gather(*map(play_segments, range(VIEWER_COUNT)))
    await asyncio.sleep(0.04)
    if is_control:
        await viewers
        await asyncio.sleep(1)
    assert (await cluster.send_ingest("replay", "DELETE")).is_success, "cannot delete replay"
    deleted_at = get_time()
    await viewers
    log_event(f"replay is deleted and its viewers have left; their statuses: {dict(statuses)}")
    await asyncio.sleep(4)
    for attempt_index, path in enumerate(final_paths):
        if not (response := await fetch_with_retries(cluster, path)).is_success:
            violations.append(
                f"{get_time() - deleted_at:.0f} s after the deletion, edge-6 {path}: {response.describe()}"
            )
        elif violations or attempt_index >= 4:
            log_event(f"{get_time() - deleted_at:.0f} s after the deletion, a rewind succeeds")
            break
    return violations


if __name__ == "__main__":
    run_case(run_scenario, shield_count=2, edge_count=BUSY_EDGE_COUNT + 1)
