"""A reload that failed for a transient reason is never repeated, so a revoked token stays valid.

Promise: SE-6 and CF-2 (token changes apply in about 1 s).
Trigger: a token is revoked while the node cannot open files for 2.5 s (EMFILE, through RLIMIT_NOFILE). `node=origin-1` uses an origin.
Expected: the token gets 401 within 15 s of the end of the fault.
--control: the token is revoked just after the same fault.
"""

import asyncio
import resource

from gateway_support import *
from spoolleads_support import *

NODE = get_option("node", "gateway-1")


async def run_scenario(cluster) -> None:
    created = run_token_command(cluster, NODE, "create", "--stream", "final")
    await asyncio.sleep(2.5)

    async def get_upload_status() -> int:
        if NODE.startswith("gateway"):
            return (
                await cluster.upload_file("final", "video/init.mp4", build_init("video"), token=created["token"])
            ).status
        cluster.tokens["stream"] = created["token"]
        definition = b'{"target_duration_s":2,"part_target_s":0.334,"tracks":[{"name":"v","kind":"video","bandwidth":1000,"codecs":"avc1.64001e"}]}'
        return (await cluster.send_to_origin("/v1/streams/final", "PUT", "stream", NODE, definition)).status

    assert await get_upload_status() // 100 == 2, "the new token was not accepted"
    pid = cluster.processes[NODE].pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    if not IS_CONTROL:
        run_token_command(cluster, NODE, "revoke", created["id"])
    await asyncio.sleep(2.5)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    if IS_CONTROL:
        run_token_command(cluster, NODE, "revoke", created["id"])
    await asyncio.sleep(15)
    status = await get_upload_status()
    warnings = json.loads((await cluster.send_once(cluster.ports[NODE] + 4, "/v1/status")).body).get("warnings")
    log_event(
        f"status={status} config_reload_failed={(await cluster.get_metrics(NODE))['config_reload_failed']} warnings={warnings}"
    )
    if status != 401:
        cluster.add_violation("revoked token", f"{NODE} answers {status} to the revoked token 15 s after the fault")


if __name__ == "__main__":
    run_case(run_scenario)
