"""P2b: one number means the same media time, and so the same date, in all video renditions.

Trigger: an encoder that does not send `last` stops when v1 is one part ahead of v0, across a segment boundary. After
more than the stream's window (6 s here, plus 5 target durations) it continues at four times real time, without a
discontinuity. It skips the positions that get 409 `position_passed`, as docs/ingest-api.md says.
Expected: each segment has one EXT-X-PROGRAM-DATE-TIME in both renditions, or no further part is accepted.
With --control, the pause is shorter than the window.
"""

from history_support import *

WINDOW_S, FIRST_PART_COUNT = 6, 18


async def run_scenario(cluster, is_control: bool) -> list[str]:
    epoch_path = await publish_history(cluster, "final", FIRST_PART_COUNT // 6, 1000, track_count=2, window_s=WINDOW_S)

    async def publish_part(track: str, index: int) -> None:
        position = format_position(index).replace("last=1", "last=0")
        response = await cluster.send_ingest(f"final/tracks/{track}/parts/{position}", body=create_body(index, 1000))
        assert response.is_success or response.status == 409, f"part upload: {response.describe()}"

    await publish_part("v1", FIRST_PART_COUNT)
    await asyncio.sleep(3 if is_control else WINDOW_S + 10 + 3)
    for index in range(FIRST_PART_COUNT, FIRST_PART_COUNT + 20):
        for track in ("v1", "v0"):
            await publish_part(track, index)
        await asyncio.sleep(1 / 12)
    first, second = [
        parse_playlist((await cluster.fetch_from_edge("edge-1", f"{epoch_path}{track}/live.m3u8")).get_text())
        for track in ("v0", "v1")
    ]
    return [
        f"the date of segment {segment.msn} in v1 differs by {(other.date_us - segment.date_us) / 1000:.0f} ms from that in v0"
        for segment in first.segments
        if (other := second.find_segment(segment.msn)) and abs(other.date_us - segment.date_us) > 1000
    ]


if __name__ == "__main__":
    run_case(run_scenario, shield_count=2, edge_count=1)
