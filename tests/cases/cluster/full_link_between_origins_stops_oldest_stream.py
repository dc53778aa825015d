"""New streams that fill the links between the origins stop the stream that has run the longest.

Trigger: the traffic between the origins shares `mbit_per_s=` (40). One thin stream is watched, and `groups=` (8) times 10
thin streams follow it. The control has one group.
Expected: no upload of the watched stream waits 3 s.
"""

import itertools
import time

from support.cluster import Cluster
from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, get_option, get_time, log_event
from support.large_streams import LiveStream, format_cpu_usage, read_cpu_ticks
from support.link_proxy import LinkProxy
from support.runner import run_case


class SharedLink(LinkProxy):
    """Limits both directions."""

    async def forward_bytes(self, reader, writer, dropped, is_response: bool) -> None:
        await super().forward_bytes(reader, writer, dropped, True)


def find_bug(cluster) -> str | None:
    live = LiveStream(cluster, cluster.edges)
    for index in range(1 if IS_CONTROL else get_option("groups", 8)):
        arguments = ["--stream", f"new-{index}", "--stream-count", "10", "--size-scale", "0.02", "--window", "60"]
        cluster.start_process(f"publish-{index}", [BINARY, "publish", *arguments, *CONFIG_ARGUMENTS])
        time.sleep(0.3)
    for _ in range(3):
        start, ticks = get_time(), read_cpu_ticks()
        time.sleep(7)
        summary = live.summarize(start) | {
            "behind_s": round(get_time() - live.uploads[0][0] - len(live.uploads) / 3, 1)
        }
        metrics = [cluster.get_metrics(name) for name in cluster.origins]
        summary["acknowledged_count"] = sum(entry["origin_acknowledgement_seconds_count"] for entry in metrics)
        summary["leader_change_count"] = max(entry["origin_leader_changes_total"] for entry in metrics)
        log_event(f"{summary} {format_cpu_usage(ticks)}")
    is_harmed = summary["max_upload_s"] >= 3
    return f"the oldest stream is harmed: {summary}" if is_harmed else None


if __name__ == "__main__":
    fixture, link = Cluster(1, 1), SharedLink(get_option("mbit_per_s", 40) * 125_000)
    fixture.link_proxies = dict.fromkeys(itertools.permutations(fixture.origins, 2), link)
    run_case(find_bug, fixture)
