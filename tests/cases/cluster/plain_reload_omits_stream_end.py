"""PB-8: a plain reload includes everything that was committed before the request arrived.

Trigger: the encoder ends the stream right after its last part of track v1, which is still crossing a slow link to the
edge. After the reply to `end`, a viewer sends a plain reload of track v0.
Expected: the playlist has EXT-X-ENDLIST, or the reply is 503. With --control, v1 gets no last part.
"""

from history_support import *


async def run_scenario(cluster, is_control: bool) -> list[str]:
    path = await publish_history(cluster, "final", 3, 1000, track_count=2) + "v0/live.m3u8"
    assert (await cluster.fetch_from_edge("edge-1", path)).is_success, "no playlist before the trigger"
    for shield in cluster.shields:
        cluster.set_link(("edge-1", shield), "bytes_per_s", 8_000_000)
    await asyncio.sleep(1)
    if not is_control:
        assert (
            await cluster.send_ingest(f"final/tracks/v1/parts/{format_position(18)}", body=create_body(1, 2_500_000))
        ).is_success
    assert (await cluster.send_ingest("final/end", "POST")).is_success, "cannot end the stream"
    response = await cluster.fetch_from_edge("edge-1", path)
    if response.is_success and not parse_playlist(response.get_text()).has_ended:
        return [
            f"a plain reload after the acknowledged end has no EXT-X-ENDLIST, and hints p{parse_playlist(response.get_text()).hint_index}.m4s"
        ]
    return []


if __name__ == "__main__":
    run_case(run_scenario, shield_count=2, edge_count=1)
