"""One request with an ingest token stops the ingest of every stream for good, while all origins report ready.

Promise: no upload waits 3 s while two origins are reachable, and a token for one stream affects only that stream.
Trigger: `POST /v1/streams/other/sources/text` with 9 MB of valid cues, to the leader. The route accepts 16 MiB, the limit of
4 MiB for cues is checked only after the commit, and a follower drops any log message over 8 MiB. `--control` sends 3 MB.
Expected: the request gets any reply, and the parts of the stream `final` are acknowledged within 3 s afterwards.
"""

import asyncio
import json

from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.runner import run_case
from support.writers import PartWriter

CUE_COUNT = 100 if IS_CONTROL else 300
OBSERVATION_S = 20


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    require_success(await stream.post_batch(6, 1000), "the first batch")
    upload = {
        "sender": {"Run": "first"},
        "track": {"name": "english", "kind": "text", "bandwidth": 1000, "codecs": "wvtt"},
        "cues": [{"s": index * 10**6, "e": (index + 1) * 10**6, "t": "x" * 30_000} for index in range(CUE_COUNT)],
    }
    body = json.dumps(upload).encode()
    response = await cluster.send_to_origin(
        "/v1/streams/other/sources/text", "POST", origin=await cluster.find_leader(), body=body, timeout_s=20
    )
    log_event(f"{len(body)} bytes of cues: {response.describe()}")
    await asyncio.sleep(2)
    started_at = get_time()
    response = await stream.put_part(1000, timeout_s=OBSERVATION_S)
    elapsed_s = get_time() - started_at
    readiness = [cluster.is_ready(name) for name in cluster.origins]
    log_event(f"a part of another stream after {elapsed_s:.1f} s: {response.describe()}; ready: {readiness}")
    if not response.is_success or elapsed_s > 3:
        cluster.add_violation("hang", f"no origin acknowledged a part for {elapsed_s:.1f} s")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
