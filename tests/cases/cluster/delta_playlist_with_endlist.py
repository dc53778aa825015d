"""PB-5: a stream that has ended ignores `_HLS_skip` (docs/playback-api.md; HLS draft, section 6.2.5.1).

Trigger: a blocking reload with `_HLS_skip=YES` is being held, as at every live player, when the stream ends.
Expected: a playlist with EXT-X-ENDLIST has no EXT-X-SKIP. With --control, the reload is sent after the end.
"""

from history_support import *


async def run_scenario(cluster, is_control: bool) -> list[str]:
    definition = {
        "target_duration_s": 2,
        "part_target_s": 1.0,
        "tracks": [{"name": "v0", "kind": "video", "bandwidth": 400000, "codecs": "avc1.64001e"}],
    }
    assert (await cluster.send_ingest("final", body=json.dumps(definition).encode())).is_success
    assert (await cluster.send_ingest("final/tracks/v0/init", body=b"init")).is_success
    for index in range(24):
        response = await cluster.send_ingest(
            f"final/tracks/v0/parts/{index // 2}/{index % 2}?duration_us=1000000&independent=1&last={index % 2}",
            body=create_body(index, 999),
        )
        assert response.is_success, response.describe()
    path = response.headers["location"].rpartition("/")[0] + "/live.m3u8"
    assert (await cluster.fetch_from_edge("edge-1", path)).is_success
    if is_control:
        assert (await cluster.send_ingest("final/end", "POST")).is_success
        await asyncio.sleep(0.5)
    reload_task = asyncio.create_task(
        cluster.fetch_from_edge("edge-1", f"{path}?_HLS_msn=12&_HLS_part=0&_HLS_skip=YES")
    )
    await asyncio.sleep(0.3)
    assert (await cluster.send_ingest("final/end", "POST")).is_success
    playlist = parse_playlist((await reload_task).get_text())
    assert playlist.has_ended, "expected a playlist with EXT-X-ENDLIST"
    return (
        [f"the playlist with EXT-X-ENDLIST has EXT-X-SKIP:SKIPPED-SEGMENTS={playlist.skipped_count}"]
        if playlist.skipped_count
        else []
    )


if __name__ == "__main__":
    run_case(run_scenario, shield_count=2, edge_count=1)
