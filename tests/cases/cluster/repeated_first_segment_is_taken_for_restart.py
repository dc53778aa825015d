"""An encoder that reconnects and repeats its section and its first segment loses the next 3 segments of that track.

Trigger: the video connection is re-established just after segment 0. The encoder sends the same section and the same segment again.
Expected: the repetition has no effect.
--control: the same reconnection after segment 3, with that segment repeated.
"""

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import list_lost_segments, list_repeated_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

REPEATED_SEGMENT = 3 if IS_CONTROL else 0


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster)
    await encoder.send_inits()
    await encoder.send_segments(range(REPEATED_SEGMENT + 1))
    await encoder.send_inits(["video"])
    await encoder.send_segment("video", REPEATED_SEGMENT, is_paced=False)
    await encoder.send_segments(range(REPEATED_SEGMENT + 1, 10))
    await cluster.wait_until_drained(10)
    for track in encoder.tracks:
        tags = await read_tags(cluster, track)
        if repeated := list_repeated_segments(tags):
            cluster.add_violation("repeated", f"track {track}: fragments of {repeated} were published twice")
        if lost := list_lost_segments(encoder, track, tags):
            cluster.add_violation("lost", f"track {track}: segments {lost} got 200 and are missing or incomplete")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
