"""A forward jump of one track's timestamps discards the media of all other tracks for the length of the jump.

Trigger: the audio's decode times jump ahead by 10 minutes. The video is unaffected.
Expected: the video's confirmed segments are published. At most 2 may be lost.
--control: no jump.
"""

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

JUMP_S = 0 if IS_CONTROL else 600


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster)
    await encoder.send_inits()
    await encoder.send_segments(range(4))
    encoder.offsets_s["audio"] = JUMP_S
    await encoder.send_segments(range(4, 16))
    await cluster.wait_until_drained(5)
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    await read_tags(cluster, "audio")
    if len(lost := list_lost_segments(encoder, "video", await read_tags(cluster, "video"))) > 2:
        cluster.add_violation("lost", f"video segments {lost} got 200 and were never published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
