"""The documented renewal of node certificates: "Apply once a year".

Promise: SE-7. Applying once a year renews the certificates, which are valid for 2 years.
Trigger: `init` creates a cluster, and runs again on its first anniversary, one hour earlier in the day.
The second anniversary is now, which is 731 days after the creation if a leap day lies between.
`--control` runs the second `init` one hour later in the day. Only `init` runs under `faketime`.
Expected: a node starts with the files of the first anniversary.
"""

import shutil

from operator_support import *

DAY_S, HOUR_S = 86400, 3600


def find_violations(deployment: Deployment) -> list[str]:
    require_condition(shutil.which("faketime"), "faketime is not installed")
    (deployment.directory / "hosts.txt").write_text("".join(node.format_line() for node in deployment.nodes.values()))
    for age_s in (731 * DAY_S, 366 * DAY_S + (-HOUR_S if IS_CONTROL else HOUR_S)):
        deployment.run_command(
            "-f", f"-{age_s}", BINARY, "init", "hosts.txt", "--output-dir", "cluster", binary="faketime"
        )
    deployment.distribute_files()
    node = deployment.nodes["origin-1"]
    deployment.start_node(node)
    if wait_until(lambda: deployment.get_status(node), 5):
        return []
    return [f"origin-1 does not start: {(deployment.directory / f'origin-1@{node.host}.log').read_text().strip()}"]


run_case(find_violations)
