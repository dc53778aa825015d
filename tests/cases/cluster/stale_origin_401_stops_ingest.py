"""One origin that does not know the new ingest token stops the gateway's streams, although the other two accept it.

Promise: EN-14 (the gateway tries the next origin after an error), SE-7 (the token rotation works), OR-4 and BR-4 (one origin may fail).
Trigger: the ingest token is rotated as docs/security.md says while origin-1 is down, so that host misses the new files. origin-1
then boots with its old configuration, and the gateway restarts.
Expected: the gateway publishes through the other two origins.
--control: origin-1 gets the new configuration before it boots.
"""

import asyncio
import json
import re
import subprocess

from audit_support import BINARY
from gateway_support import *

HASH_PATTERN = re.compile(r"\b[0-9a-f]{64}\b")


def run_token_command(cluster, *arguments):
    command = [BINARY, "token", *arguments, "--config", str(cluster.directory / "livetier.toml"), "--json"]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def rotate_token(cluster, names) -> None:
    """Replaces the ingest token, and distributes its hash to the nodes `names`."""
    path = cluster.directory / "livetier.toml"
    old_hashes = set(HASH_PATTERN.findall(path.read_text()))
    old_id = next(token["id"] for token in run_token_command(cluster, "list") if token["scope"] == "ingest")
    cluster.tokens["ingest"] = run_token_command(cluster, "create", "--save")["token"]
    run_token_command(cluster, "revoke", old_id)
    new_hashes = set(HASH_PATTERN.findall(path.read_text()))
    (old_hash,), (new_hash,) = old_hashes - new_hashes, new_hashes - old_hashes
    for name in names:
        path = cluster.directory / f"{name}.toml"
        path.write_text(path.read_text().replace(old_hash, new_hash))


async def get_next_msn(cluster) -> int:
    return json.loads((await cluster.send_to_origin("/v1/streams/final", origin="origin-2")).body)["tracks"][0][
        "next_msn"
    ]


async def run_scenario(cluster) -> None:
    cluster.kill_node("origin-1")
    rotate_token(cluster, [name for name in cluster.names if IS_CONTROL or name != "origin-1"])
    await asyncio.sleep(3)
    cluster.start_ffmpeg()
    await asyncio.sleep(8)
    cluster.start_node("origin-1")
    assert await cluster.wait_until_ready(cluster.origins)
    await asyncio.sleep(3)
    log_event(f"next_msn is {await get_next_msn(cluster)}; all origins are ready")
    cluster.restart_nodes(["gateway-1"])
    await asyncio.sleep(5)
    first_msn = await get_next_msn(cluster)
    await asyncio.sleep(15)
    last_msn = await get_next_msn(cluster)
    log_event(f"next_msn went from {first_msn} to {last_msn} in 15 s; counters: {await cluster.get_gateway_counters()}")
    if last_msn == first_msn:
        cluster.add_violation("stopped", "the stream does not advance, although two origins accept the gateway's token")


if __name__ == "__main__":
    run_case(run_scenario)
