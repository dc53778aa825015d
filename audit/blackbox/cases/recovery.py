"""Durability and recovery, step by step: each case controls the exact order of uploads and faults."""

import asyncio
import itertools
import shutil
import signal
import time
from functools import partial
from pathlib import Path

from ..cluster import retry_request
from ..faults import DiskState, change_disk, corrupt_file, save_disk
from ..fixture import Case, Stream


async def check_loss_after_acknowledgement(case: Case) -> None:
    """Each origin in turn loses its disk right after its own acknowledgement."""
    cluster, stream = case.cluster, await case.create_stream()
    for msn, origin in enumerate(cluster.origins * 2):
        stream.origins = [cluster.connect(origin, case.protocol)]
        await cluster.kill_nodes(*cluster.shields)
        await stream.publish_segments(range(msn, msn + 1), size=300_000)
        await cluster.kill_nodes(origin)
        origin.wipe_data()
        await verify_through_empty_caches(stream)
        cluster.start_nodes(origin)
        await cluster.wait_until_ready(origin)


async def check_restart_orders(case: Case) -> None:
    """Two origins hold the newest parts, one of them loses them, and all three restart in each order."""
    cluster, stream = case.cluster, await case.create_stream()
    disks: tuple[DiskState, ...] = ("empty", "old")
    for index, (disk, order) in enumerate(itertools.product(disks, itertools.permutations(range(3)))):
        holder, damaged, lagging = origins = case.generator.sample(cluster.origins, 3)
        save_disk(damaged)
        await cluster.kill_nodes(lagging)
        await stream.publish_segments(range(index, index + 1))
        await cluster.kill_nodes(holder, damaged)
        change_disk(damaged, disk, case.generator)
        conflicts = []
        for origin_index in order:
            cluster.start_nodes(origins[origin_index])
            await asyncio.sleep(0.3)
            conflicts += [asyncio.create_task(stream.put_part(("v0", index, 0), b"other")) for _ in range(4)]
            await asyncio.sleep(0.5)
        await cluster.wait_until_ready(*origins)
        case.expect(
            not any(response.succeeded for response in await asyncio.gather(*conflicts)), f"a fork: {disk} {order}"
        )
        case.expect_equal(await stream.get_positions(), [(index + 1, 0)])
    await verify_through_empty_caches(stream)


async def check_single_copy_survives(case: Case) -> None:
    """A paused origin misses parts, and resumes just as one of their two holders is lost."""
    cluster, stream = case.cluster, await case.create_stream()
    for index, ranks in enumerate(itertools.permutations(range(3))):
        origins = await cluster.sort_origins()
        paused, lost, holder = (origins[rank] for rank in ranks)
        stream.origins = [cluster.connect(holder, case.protocol)]
        paused.send_signal(signal.SIGSTOP)
        await stream.publish_segments(range(3 * index, 3 * index + 2), size=1_000_000)
        await cluster.kill_nodes(lost)
        lost.wipe_data()
        paused.send_signal(signal.SIGCONT)
        await stream.publish_segments(range(3 * index + 2, 3 * index + 3))
        await verify_through_empty_caches(stream)
        cluster.start_nodes(lost)
        await cluster.wait_until_ready(*origins)


async def check_no_quorum(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(30), part_count=2)
    path = await stream.get_playlist_path()
    for rank in (0, 1):
        origins = await cluster.sort_origins()
        stream.origins = [cluster.connect(origins.pop(rank), case.protocol)]
        origins[0].send_signal(signal.SIGSTOP)
        await cluster.kill_nodes(origins[1])
        upload = partial(stream.put_part, ("v0", 30 + rank, 0), b"uncertain")
        for response in await asyncio.gather(
            upload(), stream.send_ingest("GET"), *(edge.get(path) for edge in stream.edges)
        ):
            case.expect_status(response, 503)
            case.expect_duration(response, 0, 3)
        await stream.verify_parts(retry_s=3)
        await cluster.replace_nodes(*cluster.shields, *cluster.edges)
        await stream.verify_parts(retry_s=4)
        case.expect_status(await stream.select_edge().get("/live/unknown/master.m3u8"), 503)
        origins[0].send_signal(signal.SIGCONT)
        case.expect_status(await retry_request(upload, 3), 200, 201)
        cluster.start_nodes(origins[1])
        await cluster.wait_until_ready(*cluster.nodes)
    await stream.verify_window()


async def check_no_shield(case: Case) -> None:
    cluster, stream, ended = case.cluster, await case.create_stream(), await case.create_stream()
    await ended.publish_segments(range(1))
    await ended.send_ingest("POST", "/end")
    await ended.verify_window()
    await stream.publish_segments(range(1))
    path, location = await stream.get_playlist_path(), stream.locations["v0", 0, 5]
    await asyncio.gather(*(edge.get(location) for edge in stream.edges))
    await cluster.kill_nodes(*cluster.shields)
    await cluster.replace_nodes(cluster.edges[1])
    await stream.publish_segments(range(1, 6))
    unseen = await case.create_stream()
    await unseen.publish_part(("v0", 0, 0))
    await asyncio.sleep(1)
    targets = [
        path,
        f"{path}?_HLS_msn=0&_HLS_part=5",
        f"{path}?_HLS_msn=5&_HLS_part=5",
        f"/live/{unseen.name}/master.m3u8",
    ]
    targets += [stream.locations["v0", 1, 0], stream.locations["v0", 5, 5], unseen.locations["v0", 0, 0]]
    for response in await asyncio.gather(*(edge.get(target) for edge in stream.edges for target in targets)):
        case.expect_status(response, 503)
        case.expect_duration(response, 0, 6.5)
    case.expect_body(await stream.edges[0].get(location), stream.bodies["v0", 0, 5])
    case.expect_status(await cluster.connect(cluster.edges[0], "admin").get("/readyz"), 503)
    cluster.start_nodes(cluster.shields[1])
    await cluster.wait_until_ready(cluster.shields[1])
    await asyncio.sleep(1)
    await stream.verify_window()


async def check_damage_to_each_file(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(3), size=100_000)
    origins = itertools.cycle(cluster.origins)
    for kind, file_index in itertools.product(("overwrite", "truncate", "delete", "append"), range(3)):
        origin = next(origins)
        await cluster.kill_nodes(origin)
        files = origin.list_files()
        corrupt_file(files[file_index % len(files)], kind, case.generator)
        cluster.start_nodes(origin)
        await cluster.wait_until_ready(origin)
        await verify_through_empty_caches(stream)


async def check_corruption_while_running(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(10), size=200_000)
    for origin in cluster.origins:
        for node in (origin, *cluster.shields):
            for path in node.list_files():
                corrupt_file(path, "overwrite", case.generator)
        await cluster.kill_nodes(*cluster.shields, *cluster.edges)
        cluster.start_nodes(*cluster.shields, *cluster.edges)
        await stream.verify_parts(retry_s=4)
        await verify_through_empty_caches(stream)
        await cluster.replace_nodes(origin)
        await cluster.wait_until_ready(origin)


async def check_data_directory_emptied_before_kill(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream()
    for msn, origin in enumerate(cluster.origins):
        # The origin writes a removed log again, so the directory could not be removed in place.
        removed_directory = Path(origin.data_dir).rename(f"{origin.data_dir}.removed")
        Path(origin.data_dir).mkdir(exist_ok=True)
        shutil.rmtree(removed_directory)
        await stream.publish_segments(range(msn, msn + 1))
        await cluster.kill_nodes(origin)
        cluster.start_nodes(origin)
        await cluster.wait_until_ready(origin)
    await verify_through_empty_caches(stream)


async def check_crashes_during_rejoin(case: Case) -> None:
    """Origins crash at random instants while an emptied one rejoins."""
    cluster, stream = case.cluster, await case.create_stream()
    for msn in range(25):
        await stream.publish_segments(range(msn, msn + 1), size=50_000)
        replaced = case.generator.choice(cluster.origins)
        await cluster.replace_nodes(replaced)
        for _ in range(3):
            await asyncio.sleep(case.generator.uniform(0, 0.7) ** 2)
            victims = case.generator.sample(cluster.origins, case.generator.randint(1, 3))
            await cluster.kill_nodes(*victims)
            if replaced in victims and case.generator.random() < 0.5:
                replaced.wipe_data()
            cluster.start_nodes(*victims)
        await cluster.wait_until_ready(*cluster.origins)
    await verify_through_empty_caches(stream)


async def check_cold_edge_with_long_history(case: Case) -> None:
    """The first requests of a cold edge, which arrive before it has the history, must not get 404."""
    cluster, stream = case.cluster, await case.create_stream(part_target_s=2)
    start = time.time()
    await stream.publish_segments(range(3500), size=200, part_count=1, duration_us=2_000_000)
    case.note = f"{3500 / (time.time() - start):.0f} sequential uploads/s"
    path, expected = await stream.get_playlist_path(entry="dvr"), await stream.get_playlist(entry="dvr")
    case.expect_equal(len(expected.segments), 3500)
    for _ in range(4):
        await cluster.replace_nodes(case.generator.choice(cluster.origins), *cluster.shields, *cluster.edges)
        targets = {path: expected.text.encode(), expected.segments[0].init_path: b"init v0"}
        for msn in (0, 3499, *case.generator.sample(range(3500), 5)):
            targets[expected.segments[msn].path] = targets[stream.locations["v0", msn, 0]] = stream.bodies["v0", msn, 0]
        responses = await asyncio.gather(
            *(retry_request(partial(stream.select_edge().get, target), 4) for target in targets)
        )
        for response, body in zip(responses, targets.values(), strict=True):
            case.expect_body(response, body)
        await cluster.wait_until_ready(*cluster.nodes)


async def check_recreation_behind_paused_nodes(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream(name="final")
    await stream.publish_segments(range(3))
    await stream.verify_window()
    save_disk(cluster.origins[0])
    paused = [cluster.shields[0], *cluster.edges]
    for node in paused:
        node.send_signal(signal.SIGSTOP)
    await stream.delete_stream()
    stream = await case.create_stream(name="final")
    await stream.publish_segments(range(2))
    await cluster.kill_nodes(cluster.origins[0], cluster.shields[1])
    change_disk(cluster.origins[0], "old", case.generator)
    cluster.start_nodes(cluster.origins[0])
    for node in paused:
        node.send_signal(signal.SIGCONT)
    await stream.verify_window()


async def check_failover_without_retries(case: Case) -> None:
    """A publisher and a viewer that never retry see no error when another origin and a shield fail."""
    cluster, stream = case.cluster, await case.create_stream()
    faults = itertools.product((signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM), itertools.permutations(range(3), 2))
    for msn, (fault_signal, (failed_rank, used_rank)) in enumerate(faults):
        origins = await cluster.sort_origins()
        stream.origins = [cluster.connect(origins[used_rank], case.protocol)]
        victims = [origins[failed_rank], case.generator.choice(cluster.shields)]
        for node in victims:
            asyncio.get_running_loop().call_later(case.generator.uniform(0, 0.01), node.send_signal, fault_signal)
        for part in range(6):
            response = await stream.put_part(("v0", msn, part), case.generator.randbytes(300_000))
            case.expect_status(response, 201)
            case.expect_duration(response, 0, 1)
            case.expect_equal((await stream.get_playlist()).last_position, (msn, part))
            case.expect(
                time.time() - response.ended < 1,
                f"listed {time.time() - response.ended:.2f} s after the acknowledgement",
            )
        await cluster.kill_nodes(*victims)
        cluster.start_nodes(*victims)
        await cluster.wait_until_ready(*cluster.nodes)


async def verify_through_empty_caches(stream: Stream) -> None:
    cluster = stream.case.cluster
    await cluster.replace_nodes(*cluster.shields, *cluster.edges)
    await cluster.wait_until_ready(*cluster.edges)
    await stream.verify_window()
