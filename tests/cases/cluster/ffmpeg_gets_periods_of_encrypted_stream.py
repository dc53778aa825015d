"""ffmpeg gets a live DASH manifest with several periods, of which it silently reads one.

Trigger: an encrypted stream has a discontinuity, and a client with ffmpeg's `User-Agent` requests `manifest.mpd`.
Expected: a redirect, a refusal or one period.
--control: the stream is not encrypted.
"""

from support.cluster import Cluster
from support.encryption import protect_init
from support.environment import IS_CONTROL, require_condition
from support.ffmpeg import H264_60K_OPTIONS, VIDEO_SOURCE, encode_track
from support.runner import run_case
from support.writers import SegmentWriter


async def run_scenario(cluster) -> None:
    init, _ = encode_track(f"{VIDEO_SOURCE} {H264_60K_OPTIONS}", 1)
    writer = await SegmentWriter(cluster, "final", ["v0"]).create_stream()
    await writer.send_checked("PUT", "/tracks/v0/init", init if IS_CONTROL else protect_init(init))
    await writer.put_segments("v0", range(3))
    await writer.send_checked("POST", "/discontinuity")
    await writer.put_segments("v0", range(3, 6))
    response = await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd", headers={"User-Agent": "Lavf/59.27"})
    require_condition(response.status < 500, f"the manifest has the status {response.status}")
    if (period_count := response.body.count(b"<Period")) > 1:
        cluster.add_violation("periods", f"ffmpeg gets {period_count} periods")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
