"""`drain` of a region's edge while an edge of the standby provider in another region is dead.

Promise: ED-6 and ED-8. Failed edges come last, after draining ones, and a clone replaces a failed edge.
Trigger: provider b has edge-2 and edge-3, both in another region. edge-2 is killed, and 6 s later edge-1 of
provider a is drained. `--control` puts all edges in one region.
Expected: no viewer is sent to edge-2, since edge-3 accepts viewers and edge-1 still serves.
"""

import re
import time

from operator_support import CONFIG_ARGUMENTS, IS_CONTROL, Deployment, Publisher, log_event, run_case
from steering_support import VIEWER_COUNT, load_multivariant, parse_first_pathway


def parse_first_edge(playlist: str) -> str:
    pattern = rf'#EXT-X-STREAM-INF:.*PATHWAY-ID="{parse_first_pathway(playlist)}".*\nhttp://(edge-\d)'
    return re.search(pattern, playlist)[1]


def find_violations(deployment: Deployment) -> list[str]:
    region = "default" if IS_CONTROL else "asia"
    deployment.nodes["shield-2"].options = f"region={region}"
    for name in ("edge-2", "edge-3"):
        deployment.nodes[name].options = f"provider=b region={region}"
    deployment.start_cluster()
    publisher = Publisher(deployment)
    deployment.stop_node(deployment.nodes["edge-2"])
    time.sleep(6)
    deployment.run_command("drain", "edge-1", *CONFIG_ARGUMENTS)
    time.sleep(2)
    edges = [parse_first_edge(load_multivariant(deployment, "edge-1")) for _ in range(VIEWER_COUNT)]
    publisher.stop()
    log_event(f"first pathways: { {name: edges.count(name) for name in sorted(set(edges))} }")
    count = edges.count("edge-2")
    return [f"{count} of {VIEWER_COUNT} viewers are sent to edge-2, which has been dead for 8 s"] * (count > 0)


run_case(find_violations, shield_count=2, edge_count=3)
