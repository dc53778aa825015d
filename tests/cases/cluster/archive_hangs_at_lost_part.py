"""One part whose bytes are lost makes `livetier archive` repeat its segment for 30 minutes, and write no manifest.

Promise: the command exits with 2 and leaves a playable archive if the stream has lost parts.
Trigger: the bytes of one part are corrupt on all three origins, as a recovery leaves them absent. The stream has ended.
Expected: within 60 s the command has finished, or has exited with an error that names the segment.
kind=recovery: two origins are lost, one is replaced, and a recovery is forced. The third stays down.
--control: no part is corrupt.
"""

import asyncio

from support.client import require_success
from support.cluster import Cluster, run_command
from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, get_option, log_event, require_condition, wait_until
from support.runner import run_case
from support.writers import PartWriter


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    require_success(await stream.post_batch(60, 1000), "the batch")
    require_success(await stream.send_request("POST", "/end"), "the end")
    await asyncio.sleep(2)
    body = list(stream.bodies.values())[20]
    for name in cluster.origins:
        cluster.kill_node(name, is_quiet=True)
    for name in [] if IS_CONTROL else cluster.origins:
        for path in (cluster.get_data_directory(name) / "parts").glob("*.parts"):
            if (offset := path.read_bytes().find(body)) >= 0:
                with open(path, "r+b") as file:
                    file.seek(offset)
                    file.write(bytes(16))
    is_recovery = get_option("kind", "") == "recovery"
    running = cluster.origins[:2] if is_recovery else cluster.origins
    if is_recovery:
        cluster.wipe_disk(running[1])
    for name in running:
        cluster.start_node(name)
    if is_recovery:
        await asyncio.sleep(3)
        status, output = await run_command(cluster, "recover", "--accept-data-loss")
        require_condition(status == 0, output)
    await cluster.wait_until_ready(running, 10)
    process = cluster.start_process("archive", [BINARY, "archive", "final", "--output", "archive", *CONFIG_ARGUMENTS])
    await wait_until(lambda: process.poll() is not None, 60)
    names = sorted(path.name for path in (cluster.directory / "archive").rglob("*.*"))
    log_text = (cluster.directory / "archive.log").read_text()
    log_event(f"exit status {process.poll()}; files {names}; {log_text[-300:]}")
    if process.poll() is None:
        cluster.add_violation("hang", "the command has neither finished nor failed within 60 s")
    elif process.returncode and "segment" not in log_text:
        raise RuntimeError("the command has failed for another reason")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
