"""A change of `edge.provider_urls` never reaches the viewers who are already playing.

Promise: CF-2 and CF-6 (the setting is live, and "steering sends that provider's viewers there").
Trigger: a steered viewer joins. The URL of provider a then changes, and the viewer polls its steering URL.
Expected: the steering manifest gives the viewer the new URL, through a clone.
--control: the viewer joins after the change. Neither URL is ever requested.
"""

import asyncio
import json
import re
import sys

from audit_support import BASE_PORT, HOST, Cluster, Publisher, log_event, run_audit

OLD_URL, NEW_URL = f"http://{HOST}:{BASE_PORT + 48}", f"http://{HOST}:{BASE_PORT + 49}"


async def run_scenario(cluster: Cluster) -> None:
    async def fetch_text(path: str) -> str:
        return (await cluster.fetch_from_edge("edge-2", path)).body.decode()

    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    publisher.start()
    await asyncio.sleep(2)
    old_playlist = await fetch_text("/live/final/master.m3u8?steering=true")
    for name in cluster.names:
        path = cluster.directory / f"{name}.toml"
        path.write_text(path.read_text().replace(OLD_URL, NEW_URL))
    await asyncio.sleep(3)
    new_playlist = await fetch_text("/live/final/master.m3u8?steering=true")
    assert OLD_URL in old_playlist and NEW_URL in new_playlist, (
        f"old_playlist={old_playlist!r}, new_playlist={new_playlist!r}"
    )
    documents = [new_playlist if "--control" in sys.argv else old_playlist]
    for _ in range(5):
        documents.append(
            await fetch_text(re.search(r'/live/final/steering\.json[^"]*', documents[-1])[0] + "&_HLS_pathway=a")
        )
        await asyncio.sleep(1)
    log_event(json.dumps(json.loads(documents[-1])))
    if not any(f"{NEW_URL}{publisher.get_track_path('v0')}" in document for document in documents):
        cluster.add_violation("steering", "after 5 polls, the viewer's pathway a still has the old URL")


if __name__ == "__main__":
    run_audit(
        run_scenario,
        shield_count=1,
        edge_count=2,
        settings=f'[edge]\nthreads = 1\nprovider_urls = {{ a = "{OLD_URL}" }}\n',
    )
