"""The gateway answers 200 for the late segments of a trailing track, and discards them.

Usage: gateway_trailing_track.py [--control]
Promise: a 200 from the gateway means that the media is retrievable, and published unless the stream has passed it.
Trigger: no node fails. The uploads of one of two tracks are delayed for 10 s, and then all arrive, in order.
Expected: each request gets an error status, or its fragments are in the rewind playlist. Those of a track that
is over 6 s late may be only in its recording.
--control delays the track for 4 s, which is below the 6 s after which the origins declare gaps.
"""

from recordings import fetch_cluster_recordings
from suspects_support import *

DELAY_START_S = 6.1


async def run_scenario(cluster) -> None:
    delay_s = 4 if IS_CONTROL else 10
    punctual, trailing = (
        CmafEncoder(cluster, encode_track(24), "low"),
        CmafEncoder(cluster, encode_track(24, width=336), "high"),
    )
    await asyncio.gather(
        punctual.upload_track(),
        trailing.upload_track(
            lambda media_time_s: max(0, DELAY_START_S + delay_s - media_time_s) if media_time_s > DELAY_START_S else 0
        ),
    )
    await wait_for_empty_spool(cluster)
    metrics = await cluster.get_metrics("gateway-1")
    log_event(
        str(
            {
                name: value
                for name, value in metrics.items()
                if name.startswith(("gateway_failures", "gateway_discarded")) and value
            }
        )
    )
    for encoder in (punctual, trailing):
        published, playlist = await fetch_published_media(cluster, encoder.track_name)
        log_event(
            f"track {encoder.track_name}: statuses={dict(collections.Counter(encoder.statuses.values()))} gaps={sorted(playlist.gaps)}"
        )
        if encoder is trailing and not IS_CONTROL:
            published += fetch_cluster_recordings(cluster, encoder.track_name)
        if lost := encoder.list_lost_fragments(published):
            cluster.add_violation(
                "data loss",
                f"track {encoder.track_name}: {len(lost)} fragments that got 200 are missing, "
                f"from {lost[0]} to {lost[-1]}",
            )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1, has_gateway=True)
