"""One flipped bit in the version digit of one file keeps the gateway from starting, for all streams.

Promise: EN-9 (a restart keeps the spool and initialization sections). Other corrupt files are logged and removed.
Trigger: while the gateway is down, `"version":3` in one stream's `cluster.clock` becomes `"version":7`.
Expected: the gateway starts.
--control: the flipped bit is in the preceding byte.
"""

from gateway_support import *


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster)
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    cluster.kill_node("gateway-1")
    path = cluster.get_data_directory("gateway-1") / "streams/final/cluster.clock"
    content = bytearray(path.read_bytes())
    content[content.index(b'"version":') + len(b'"version":') - IS_CONTROL] ^= 4
    path.write_bytes(content)
    cluster.start_node("gateway-1")
    if not await cluster.wait_until_ready(["gateway-1"], 8):
        cluster.add_violation("start", (cluster.directory / "gateway-1.log").read_text().splitlines()[-1][-100:])


if __name__ == "__main__":
    run_case(run_scenario)
