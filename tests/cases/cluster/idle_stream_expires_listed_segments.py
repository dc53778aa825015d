"""The segments of an idle stream go from listed to 404 in one step.

Promise: P3a (what a playlist names is fetchable at that edge, and never gets 404 at another).
Trigger: a stream with `window_s` = 30 gets 5 segments in one batch, and is then idle. A viewer reloads the playlist every 0.2 s,
and fetches each segment that has left the playlist since the previous reload.
Expected: no 404 for a segment that a playlist named less than 1 s before.
--control keeps publishing.
"""

import asyncio

from audit_support import Publisher, get_time, log_event, parse_playlist, run_audit
from origin_support import IS_CONTROL


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1, window_s=30)
    await publisher.create_stream()
    await publisher.prefill_history(5)
    if IS_CONTROL:
        publisher.start()
    directory, deadline, named_uris = publisher.get_track_path("v0"), get_time() + 50, []
    named_at = 0.0
    while get_time() < deadline:
        reload = await cluster.fetch_from_edge("edge-1", directory + "live.m3u8")
        uris = list(parse_playlist(reload.body.decode()).segments.values()) if reload.is_success else []
        for uri in set(named_uris) - set(uris):
            response = await cluster.fetch_from_edge("edge-1", directory + uri)
            cluster.counts["removed segments"] += 1
            if response.status == 404 and response.sent_at - named_at < 1:
                cluster.add_violation(
                    "status", f"{uri} gets 404 {response.sent_at - named_at:.2f} s after a playlist named it"
                )
        if not uris:
            return log_event(f"the playlist names no segment: {reload.describe()}")
        named_uris, named_at = uris, reload.finished_at
        await asyncio.sleep(0.2)


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
