"""Two origins start with old copies of their disks, and acknowledged parts vanish without `livetier recover`.

Usage: two_old_disks.py [{empty,running,restarted}] [--control]
Promises: P1c (all acknowledged uploads of one key agree for all time), PB-3 (a media path never refers to other bytes), and
OR-6 (an origin with an old disk catches up before it answers).
Trigger: origin-1 and origin-2 are restored from snapshots of their disks. origin-3 starts `empty`. For comparison, it
keeps `running` with its current disk, or is `restarted` with it; both of those pass.
Expected: the origins keep every acknowledged part, or refuse to serve. They never acknowledge other bytes at a used URI.
--control restores only origin-1, and origin-2 restarts with its current disk.
"""

from suspects_support import *

THIRD_ORIGIN = (ARGUMENTS + ["empty"])[0]


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(3)
    await asyncio.sleep(1)
    restored = cluster.origins[: 1 if IS_CONTROL else 2]
    for name in restored:
        cluster.pause_node(name)
        await asyncio.sleep(0.05)
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / f"{name}.snapshot")
        cluster.resume_node(name)
        await asyncio.sleep(0.5)
    await publisher.prefill_history(3)
    await asyncio.sleep(1)
    assert (await cluster.fetch_from_edge("edge-1", publisher.uploads["v0"][18].location)).is_success, (
        "edge-1 does not serve p18.m4s"
    )
    stopped = cluster.origins[: 2 if THIRD_ORIGIN == "running" else 3]
    for name in stopped:
        cluster.kill_node(name)
    if THIRD_ORIGIN == "empty":
        cluster.wipe_disk("origin-3")
    for name in restored:
        cluster.wipe_disk(name)
        shutil.copytree(cluster.directory / f"{name}.snapshot", cluster.get_data_directory(name))
    for name in stopped:
        cluster.start_node(name)
    if not await cluster.wait_until_ready(cluster.origins[:2], 10):
        return log_event("the origins refuse to serve")
    await asyncio.sleep(2)
    next_msn = (await fetch_stream_state(cluster))["tracks"][0]["next_msn"]
    log_event(
        f"the origins are ready with next_msn={next_msn}; status --check exits with {(await run_command(cluster, 'status', '--check'))[0]}"
    )
    if next_msn != 6:
        cluster.add_violation(
            "data loss", f"next_msn={next_msn}, expected 6: {6 * (6 - next_msn)} acknowledged parts are gone"
        )
    old = publisher.uploads["v0"][18]
    response = await publisher.send_ingest(f"/tracks/v0/parts/{publisher.format_part_query(18)}", body=b"other bytes")
    if response.is_success:
        cluster.add_violation(
            "reused URI",
            f"other bytes at 3/0 get {response.status} with Location {response.headers['location']}; "
            f"the first upload had {old.location}",
        )
        await asyncio.sleep(3)
        response = await cluster.fetch_from_edge("edge-1", publisher.get_track_path("v0") + "live.m3u8")
        part = await cluster.fetch_from_edge("edge-1", old.location)
        log_event(
            f"edge-1 3 s later: playlist status={response.status} last_position={parse_playlist(response.body.decode()).last_position}, "
            f"the origins have 18; p18.m4s has the first upload's bytes: {part.body == old.body}"
        )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
