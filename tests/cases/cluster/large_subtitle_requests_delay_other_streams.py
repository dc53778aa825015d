"""Concurrent subtitle requests of several MB fill the origins' log, and delay the uploads of other streams.

Promise: no upload waits 3 s while two origins are reachable, and a token for one stream affects only that stream.
Trigger: three rounds of nine concurrent requests with `cues=` (190) cues of 30 kB, to all origins. 190 exceed the limit for
cues and 130 do not. The control sends one cue.
Expected: no upload of another stream waits for 0.67 s, which is a viewer's hold-back less the part that it plays.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.large_streams import BlockingClient, LiveStream, create_stopped_cluster, start_until_ready
from support.runner import run_case

MAX_UPLOAD_S = 0.67


def find_bug(cluster) -> str | None:
    start_until_ready(cluster, cluster.origins)
    cue_count = 1 if IS_CONTROL else get_option("cues", 190)
    upload = {
        "sender": {"Run": "first"},
        "track": {"name": "english", "kind": "text", "bandwidth": 1000, "codecs": "wvtt"},
        "cues": [{"s": index * 10**6, "e": (index + 1) * 10**6, "t": "x" * 30_000} for index in range(cue_count)],
    }
    body = json.dumps(upload).encode()

    def send_cues(index: int) -> int:
        client = BlockingClient(cluster, cluster.origins[index % 3], timeout_s=20)
        return client.send_request("/v1/streams/other/sources/text", "POST", body).status

    live = LiveStream(cluster)
    start = get_time()
    with ThreadPoolExecutor(9) as executor:
        statuses = list(executor.map(send_cues, range(27)))
    summary = live.summarize(start)
    log_event(f"{statuses=} {summary}")
    return f"an upload has waited for {summary['max_upload_s']} s" if summary["max_upload_s"] >= MAX_UPLOAD_S else None


if __name__ == "__main__":
    run_case(find_bug, create_stopped_cluster())
