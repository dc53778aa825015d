"""After one track has restarted alone, every later gateway restart turns several more confirmed segments into gaps.

Trigger: the audio encoder restarts alone, and is merged. Later the gateway restarts between two segments.
Expected: every segment that gets 200 after the gateway's restart is published.
--control: the audio encoder does not restart.
"""

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, offsets_s={"video": 600, "audio": 600})
    await encoder.send_inits()
    await encoder.send_segments(range(4))
    if not IS_CONTROL:
        encoder.offsets_s["audio"] = -8
        await encoder.send_inits(["audio"])
    await encoder.send_segments(range(4, 11))
    cluster.restart_nodes(["gateway-1"])
    await cluster.wait_until_ready(["gateway-1"])
    await encoder.send_segments(range(11, 19))
    await cluster.wait_until_drained(8)
    for track in encoder.tracks:
        if lost_segments := [
            segment for segment in list_lost_segments(encoder, track, await read_tags(cluster, track)) if segment >= 11
        ]:
            cluster.add_violation("lost media", f"{track}: segments {lost_segments} got 200 and are not published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
