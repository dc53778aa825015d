"""Only one segmentation descriptor of each SCTE-35 time_signal counts, so a break's end is not paired with its start.

Promise: the end of a break whose start has the same SCTE-35 event identifier has that start's ID and START-DATE, and
the true DURATION.
Trigger: one message starts break 1 and placement opportunity 2, and the next ends 2 and then 1, as nested segments do. Later, one
message ends advertisement 10 and starts advertisement 11.
Expected: every ID with SCTE35-OUT also has SCTE35-IN and DURATION.
--control: each message has one descriptor.
"""

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.events import EVENT_INIT, build_event_fragment, build_time_signal, parse_date_ranges
from support.gateway import GatewayCluster
from support.published import end_stream, fetch_playlist
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

# For each segment, the (segmentation_event_id, segmentation_type_id) of each descriptor of its message.
MESSAGES = {
    1: [(1, 0x22), (2, 0x34)],
    3: [(2, 0x35), (1, 0x23)],
    4: [(10, 0x30)],
    6: [(10, 0x31), (11, 0x30)],
    8: [(11, 0x31)],
}


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    require_success(await cluster.upload_file(encoder.run_path, "scte35/init.mp4", EVENT_INIT), "the event section")
    for segment in range(10):
        descriptors = [(*pair, None) for pair in MESSAGES.get(segment, [])]
        groups = [[descriptor] for descriptor in descriptors] if IS_CONTROL else [descriptors] * bool(descriptors)
        fragment = build_event_fragment(
            2 * segment, 2, [(2 * segment + 1, build_time_signal(*group)) for group in groups]
        )
        require_success(await cluster.upload_file(encoder.run_path, f"scte35/{segment}.m4s", fragment), "events")
        await encoder.send_segments([segment])
    await end_stream(cluster)
    tags = parse_date_ranges(await fetch_playlist(cluster, "video"))
    log_event([(tag["ID"], *(key for key in tag if key not in ("ID", "START-DATE"))) for tag in tags])
    started = {tag["ID"] for tag in tags if "SCTE35-OUT" in tag}
    ended = {tag["ID"] for tag in tags if "SCTE35-IN" in tag and "DURATION" in tag}
    if not started:
        raise RuntimeError("the playlist has no SCTE35-OUT")
    if started - ended:
        cluster.add_violation("open break", f"{sorted(started - ended)} never end, although the encoder ended them")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
