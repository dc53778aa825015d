"""The edges' ports change in the host list, and the edges have not been restarted yet.

Promise: CF-2 and OP-11. docs/configuration.md: "a node's own entry" applies "at its next start".
Trigger: both edges get another `base_port`, and the change is applied. `--control` applies no change.
Expected: until its restart, steering names each running edge at the port on which it listens, or `init` refuses.
"""

import re
import time

from operator_support import CONFIG_ARGUMENTS, IS_CONTROL, Deployment, Publisher, log_event, run_case, send_request
from steering_support import load_multivariant, parse_server_uri, poll_steering


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(4)
    present_viewer_uri = parse_server_uri(load_multivariant(deployment, "edge-1"))
    edges, port_offset = [deployment.nodes["edge-1"], deployment.nodes["edge-2"]], 0 if IS_CONTROL else 50
    for edge in edges:
        edge.base_port += port_offset
    if deployment.run_init(is_checked=False).returncode != 0:
        return []
    for edge in edges:
        edge.base_port -= port_offset
    deployment.distribute_files()
    time.sleep(3)
    playlist = load_multivariant(deployment, "edge-1")
    urls = re.findall(r'http://[^"\n]+', playlist) + [
        poll_steering(deployment, "edge-1", present_viewer_uri)["RELOAD-URI"]
    ]
    violations = []
    for url in urls:
        port, path = re.match(r"http://[^:/]+:(\d+)(.*)", url).groups()
        if (response := send_request("127.0.0.1", int(port), path)).status != 200:
            violations.append(f"steering names {url.split('?')[0]}, which gets {response.body.decode()}")
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(f"{len(violations)} of {len(urls)} URLs fail; status --check exits with {status.returncode}")
    publisher.stop()
    return violations


run_case(find_violations, edge_count=2)
