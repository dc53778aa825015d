"""The paths Streams(news.cmfv) and Streams(news.cmfa) give one track name.

Expected: two tracks, or an error for every request whose media is not published with its own initialization section.
--control uses the names video and audio.
"""

import asyncio
import json

from audit_support import log_event
from cmaf_support import RUN_PATH
from gateway_support import IS_CONTROL, GatewayCluster, ScriptedEncoder, build_init, read_track, run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster)
    paths = {track: f"Streams({track if IS_CONTROL else 'news'}.cmf{track[0]})" for track in encoder.tracks}
    statuses = {
        track: [(await cluster.upload_file(RUN_PATH, path, build_init(track))).status] for track, path in paths.items()
    }
    for segment in range(4):
        for track, path in paths.items():
            statuses[track].append(
                (await cluster.upload_file(RUN_PATH, path, b"".join(encoder.build_fragments(track, segment)))).status
            )
        await asyncio.sleep(2)
    await cluster.wait_until_drained()
    status = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)
    log_event(
        f"statuses: {statuses}; tracks: {[(track['name'], track['codecs']) for track in status.get('tracks', [])]}"
    )
    for track in status.get("tracks", []):
        for segment in await read_track(cluster, track["name"]):
            if (b"<a:video:" in segment.body) != (b"avc1" in segment.init) and not segment.is_gap:
                cluster.add_violation(
                    "section",
                    f"segment {segment.msn} of track={track['name']} has the other kind's initialization section",
                )


if __name__ == "__main__":
    run_case(run_scenario)
