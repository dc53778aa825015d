"""A 17th writer name evicts the initialization section of the writer that is publishing, even if it owns the stream.

Usage: active_writer_init_is_evicted.py [--no-anonymous-init] [--control]
Promises: IN-3 and IN-12 (a segment has the initialization section of its writer), and P1a. No limit on writers is documented.
Trigger: writer `main` owns the stream and publishes. Another encoder uploads an initialization section without a writer name,
and a standby that restarts 15 times uploads one under a new name each time. All of them get 2xx.
Expected: the next segment of `main` is acknowledged and is listed with the section of `main`. A refusal of a standby is fine.
--no-anonymous-init uses 16 named standbys. --control uploads one section fewer.
"""

import sys

from audit_support import log_event, run_audit
from delivery_support import IS_CONTROL, StreamWriter, fetch_media_playlist

MAIN_INIT = b"initialization section of writer main"


async def run_scenario(cluster) -> None:
    writer = StreamWriter(cluster, "final", ["v0"])
    await writer.create_stream()
    await writer.send_checked("/tracks/v0/init?writer=main", body=MAIN_INIT)
    await writer.send_checked("/discontinuity?writer=main", "POST")
    queries = [f"?writer=standby-{index}" for index in range(16)]
    if "--no-anonymous-init" not in sys.argv:
        queries[0] = ""
    for msn, query in enumerate(queries[: 15 if IS_CONTROL else 16] + [None]):
        for part in range(4):
            response = await writer.send_ingest(
                f"/tracks/v0/parts/{writer.format_part_query(msn, part, 4, '&writer=main')}",
                body=b"%d/%d" % (msn, part),
            )
            if not response.is_success:
                return cluster.add_violation(
                    "ingest", f"segment {msn} of writer main: {response.status} {response.body.decode()}"
                )
        if query is not None:
            await writer.send_ingest(
                f"/tracks/v0/init{query}", body=f"initialization section of another encoder{query}".encode()
            )
    playlist = await fetch_media_playlist(writer, "edge-1", "v0")
    for msn, segment in playlist.segments.items():
        body = (await cluster.fetch_from_edge("edge-1", writer.get_track_path("v0") + segment.init)).body
        cluster.counts["segments"] += 1
        if body != MAIN_INIT:
            cluster.add_violation("init", f"segment {msn} of writer main is listed with {body!r}")
    log_event(f"listed segments: {list(playlist.segments)}")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
