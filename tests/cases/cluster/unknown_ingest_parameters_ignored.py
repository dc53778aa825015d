"""Four ingest requests ignore their query, so a misplaced or unknown parameter is committed for good.

Promise: IN-8, "an unknown parameter or field is an error, since a misspelt flag would be committed for good".
Trigger: `POST .../parts?writer=backup` (a batch), `PUT /v1/streams/S?window_s=60`, `POST .../end?writer=backup` and
`DELETE /v1/streams/S?dry_run=true`. `writer` is valid in the query of a part, an init section and a discontinuity.
Expected: 400 for each, or that the parameter takes effect. The batch must not be listed with another writer's
initialization section.
--control sends the writer on the batch's line, and omits the other three requests.
"""

import json
import re

from audit_support import log_event, run_audit
from origin_support import IS_CONTROL, Stream, require_success


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.send_request("PUT", "/tracks/v0/init?writer=backup", b"init of backup"), "init upload")
    query, line_query = ("", "&writer=backup") if IS_CONTROL else ("?writer=backup", "")
    response = await stream.send_request(
        "POST", f"/tracks/v0/parts{query}", f"0/0?duration_us=333333&last=1{line_query} 1\nx".encode()
    )
    log_event(f"batch: {response.describe()}")
    if response.is_success:
        playlist = require_success(
            await cluster.fetch_from_edge("edge-1", stream.get_track_path() + "live.m3u8"), "playlist"
        )
        uri = re.search(r'#EXT-X-MAP:URI="([^"]+)"', playlist.body.decode())[1]
        if (await cluster.fetch_from_edge("edge-1", stream.get_track_path() + uri)).body != b"init of backup":
            cluster.add_violation(
                "parameter", "the batch of writer=backup is listed with the anonymous writer's initialization section"
            )
    if IS_CONTROL:
        return
    tracks = [{"name": "v0", "kind": "video", "bandwidth": 400_000, "codecs": "avc1.64001e"}]
    definition = json.dumps({"target_duration_s": 2, "part_target_s": 0.334, "tracks": tracks}).encode()
    require_success(await stream.send_request("POST", "/discontinuity?writer=primary"), "discontinuity")
    for method, suffix, body in (
        ("PUT", "-2?window_s=60", definition),
        ("POST", "/end?writer=backup", b""),
        ("DELETE", "?dry_run=true", b""),
    ):
        if (response := await stream.send_request(method, suffix, body)).is_success:
            cluster.add_violation(
                "parameter", f"{method} /v1/streams/final{suffix} gets {response.status}, expected 400"
            )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
