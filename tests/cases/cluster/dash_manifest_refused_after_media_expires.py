"""Every request for the DASH manifest of an idle live stream is held for 6 s, and gets 503 from a healthy edge.

Trigger: the encoder stops for longer than window_s, so that no segment is listed.
Expected: 200, as for the HLS playlists. A path exists, and an idle encoder does not make an edge stale.
With --control, window_s is 7200.
"""

from history_support import *


async def run_scenario(cluster, is_control: bool) -> list[str]:
    epoch_path = await publish_history(cluster, "final", 10, 500, window_s=7200 if is_control else 24)
    await asyncio.sleep(1)
    response = await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")
    assert response.is_success, f"first manifest: {response.describe()}"
    reload_path = "/live/final/" + re.search(r"<Location>([^<]*)", response.get_text())[1].replace("&amp;", "&")
    await asyncio.sleep(45)
    response = await cluster.fetch_from_edge("edge-1", f"{epoch_path}v0/live.m3u8")
    assert response.is_success, f"HLS playlist: {response.describe()}"
    assert is_control or "#EXTINF" not in response.get_text(), "segments are still listed after 45 s"
    paths = ["/live/final/manifest.mpd", reload_path]
    responses = await asyncio.gather(*(cluster.fetch_from_edge("edge-1", path) for path in paths))
    return [f"{path}: {response.describe()}" for path, response in zip(paths, responses) if not response.is_success]


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, edge_count=1)
