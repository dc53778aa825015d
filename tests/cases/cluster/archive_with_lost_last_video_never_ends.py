"""HLS players stop just before the end of an archive whose last video segment is lost, and report no end.

Promise: docs/archive.md (an archive plays, and has a gap in place of a lost segment).
Trigger: ffmpeg sends for 10 s. The last video segment is corrupt on all three origins, and the ended stream is archived.
`--control` corrupts nothing. LIVETIER_WEB names web/ after `npm ci`, and CHROMIUM the browser.
Expected: each player plays the first 8 s, and ends.
"""

import asyncio
import json
import subprocess
from pathlib import Path

from archive_with_added_track_does_not_play import run_encoder
from support.archives import read_archive_tracks
from support.browser import WEB_DIRECTORY
from support.cluster import run_command
from support.environment import BASE_PORT, IS_CONTROL, get_option, log_event, require_condition
from support.gateway import GatewayCluster
from support.runner import run_case


async def run_scenario(cluster) -> None:
    await run_encoder(cluster, "a", [144], "eng")
    await run_command(cluster, "stream", "end", "final")
    await run_command(cluster, "archive", "final", "--output", intact := cluster.directory / "intact")
    last_bytes = (intact / read_archive_tracks(intact)["144p"][4].path).read_bytes()[-200:]
    for name in [] if IS_CONTROL else cluster.origins:
        cluster.kill_node(name, is_quiet=True)
        for path in (cluster.get_data_directory(name) / "parts").glob("*.parts"):
            path.write_bytes(path.read_bytes().replace(last_bytes, bytes(len(last_bytes))))
        cluster.start_node(name)
    await cluster.wait_until_ready(cluster.origins, 10)
    status, output = await run_command(cluster, "archive", "final", "--output", root := cluster.directory / "archive")
    require_condition(status == int(not IS_CONTROL), output)
    driver = Path(__file__).parent / "support/archive_player.cjs"
    players = get_option("players", "hls.js,shaka-hls,shaka-dash,dash.js").split(",")
    command = ["node", driver, WEB_DIRECTORY, root, str(BASE_PORT + 190), "30", *players]
    output = (await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, check=True)).stdout
    log_event(output)
    for result in map(json.loads, output.splitlines()):
        if result["played_s"] < 7.5 or not result["ended"]:
            cluster.add_violation("playback", f"{result['player']} has stopped at {result['time']:.1f} s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
