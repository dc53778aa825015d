"""A plain delta update skips a segment that the viewer's last playlist did not list as complete.

Trigger: the edge is cut off, and refuses a reload that arrives before it has noticed that. The encoder then
writes a backlog, and the viewer retries with _HLS_skip=YES, under 6 s after its last playlist.
Expected: the delta can be merged with the last playlist that the viewer received (P2b).
With --control, the viewer sends no reload during the outage.
"""

from history_support import *


async def run_scenario(cluster, is_control: bool) -> list[str]:
    url = await publish_history(cluster, "final", 20, 500) + "v0/live.m3u8"
    client, link = Http1Client(cluster.ports["edge-1"] + 1), ("edge-1", "shield-1")

    async def publish_parts(indices: range) -> None:
        body = b"".join(f"{format_position(index)} 500\n".encode() + create_body(index, 500) for index in indices)
        response = await cluster.send_ingest("final/tracks/v0/parts", "POST", body)
        assert response.is_success, f"batch upload: {response.describe()}"

    await publish_parts(range(120, 124))
    # The edge's start counts as an outage for 10 s.
    await asyncio.sleep(12)
    base_response = await client.send_request(url)
    assert base_response.is_success, f"first reload: {base_response.describe()}"
    await publish_parts(range(124, 127))
    await asyncio.sleep(0.7)
    cluster.set_link(link, "is_silent", [True, True])
    if is_control:
        await asyncio.sleep(1.5)
    else:
        response = await client.send_request(url)
        assert response.status == 503, f"reload without a path: {response.describe()}"
    await publish_parts(range(127, 181))
    cluster.set_link(link, "is_silent", [False, False])
    await asyncio.sleep(1)
    response = await client.send_request(url + "?_HLS_skip=YES")
    assert response.is_success, f"delta: {response.describe()}"
    base, delta = parse_playlist(base_response.get_text()), parse_playlist(response.get_text())
    first_written_msn = delta.first_msn + delta.skipped_count
    message = (
        f"the base is complete before segment {base.complete_msn_end}, and a delta"
        f" {response.sent_at - base_response.finished_at:.1f} s later skips all before {first_written_msn}"
    )
    log_event(message)
    return [f"P2b: {message}"] * (first_written_msn > base.complete_msn_end)


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, edge_count=1)
