"""After 1,024 SCTE-35 messages in the window, an encoder's advert breaks get 200 and are not signalled, without any report.

Promise: an event of an event track is signalled, and every gateway failure is reported.
Trigger: no fault. The encoder sends 1,040 content identification messages, as one every 6 s does within a 2-hour window. Here they
arrive within 36 s. It then sends the start and the end of a break.
Expected: the break is signalled, or its upload is refused.
--control: 130 messages precede the break.
"""

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert, build_time_signal, list_event_tags
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

CONTENT_IDENTIFICATION = 0x01
EVENT_COUNTS = [58] * 17 + [54] if not IS_CONTROL else [8] * 16 + [1, 1]


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    require_success(await cluster.upload_file(encoder.run_path, "scte35/init.mp4", EVENT_INIT), "the event section")
    await encoder.send_segments([0])

    async def send_events(segment: int, sections: list[bytes]) -> bool:
        events = [(2 * segment + 0.5 + index / 100, section) for index, section in enumerate(sections)]
        fragment = build_event_fragment(2 * segment, 2, events)
        response = await cluster.upload_file(encoder.run_path, f"scte35/{segment}.m4s", fragment)
        await encoder.send_segments([segment])
        return response.is_success

    for segment, count in enumerate(EVENT_COUNTS, 1):
        signals = [build_time_signal((100 * segment + index, CONTENT_IDENTIFICATION, None)) for index in range(count)]
        await send_events(segment, signals)
    confirmed = [
        attribute
        for segment, attribute in enumerate(("SCTE35-OUT", "SCTE35-IN"), len(EVENT_COUNTS) + 1)
        if await send_events(segment, [build_splice_insert(7, is_out=attribute == "SCTE35-OUT")])
    ]
    await encoder.send_segments([len(EVENT_COUNTS) + 3])
    failure_count = await cluster.count_gateway_failures()
    await end_stream(cluster)
    tags = await list_event_tags(cluster)
    log_event(f"the playlist has {len(tags)} date ranges, and the gateway has counted {failure_count} failures")
    if missing := [attribute for attribute in confirmed if not any(attribute in tag for tag in tags)]:
        cluster.add_violation("lost event", f"{missing} got 200 and are not signalled")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
