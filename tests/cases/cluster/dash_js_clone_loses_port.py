"""A player without PER-VARIANT-URIS follows a clone if both edges use the same port.

Trigger: provider a's two edges use the same HTTPS port, other than 443, as after `livetier init`. They are
drained in turn while dash.js plays with steering. `--control` drains nothing.
Expected: dash.js moves between them, and every request goes to the edges' port, except polls of provider b's edge.
The bug: dash.js applies the clone's `HOST` without the port, so it requests media from port 443,
raises errors and stalls. (The test browser maps port 443 to a closed port.)
Corrected: edge-3 gets a certificate for its new name, without which it is not ready since C15 was fixed.
edge-3 is down while the player joins, so that it becomes a clone and not a spare pathway.
"""

import asyncio
import subprocess

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.cluster import run_command
from support.environment import HOST, IS_CONTROL, get_time, log_event


async def run_scenario(cluster, browser) -> None:
    port = cluster.ports["edge-1"]
    for edge in cluster.edges:
        path = cluster.get_config_path(edge)
        listener = f'bind = "127.0.0.2:{port}", advertise = "second-host.localhost:{port}"'
        path.write_text(path.read_text().replace(f'bind = "{HOST}:{cluster.ports["edge-3"]}"', listener))
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - -subj /CN=edge-3"
        " -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:second-host.localhost"
    )
    (cluster.get_machine_directory("edge-3") / "secrets/edge-3.https.pem").write_bytes(
        subprocess.run(command.split(), check=True, capture_output=True).stdout
    )
    cluster.restart_nodes(cluster.edges)
    await cluster.wait_until_ready(cluster.edges)
    cluster.kill_node("edge-3")
    start_encoder(cluster, heights=(90,))
    await run_command(cluster, "steer", "--weights", "a=100,b=0")
    await wait_for_segment(cluster, 3)
    player = await browser.open_player(
        "dash.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd?steering=true"
    )
    await player.require_playback()
    cluster.start_node("edge-3")
    await cluster.wait_until_ready(["edge-3"])
    await asyncio.sleep(2)
    start = get_time()
    for edge in ("edge-1", "edge-3") * 2:
        if not IS_CONTROL:
            await run_command(cluster, "drain", edge)
        await asyncio.sleep(8)
        await run_command(cluster, "drain", edge, "--undo")
        await asyncio.sleep(2)
    standby_url = f"https://edge-2.localhost:{cluster.ports['edge-2']}/live/final/steering.json?"
    urls = [
        url
        for _, url, _ in (await player.get_observation(start))["requests"]
        if url.startswith("https:") and f":{port}/" not in url and not url.startswith(standby_url)
    ]
    log_event(await player.describe(start))
    requests = (await player.get_observation(start))["requests"]
    if not IS_CONTROL and not any(
        "second-host.localhost" in url and ".m4s" in url and status == 200 for _, url, status in requests
    ):
        cluster.add_violation("pathway", "no segment came from second-host.localhost")
    if urls:
        cluster.add_violation("pathway", f"{len(urls)} requests did not go to port {port}, such as {urls[0]}")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=3)
