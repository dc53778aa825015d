"""`init` writes a cluster's first pool after the origins, so a truncated copy is valid and lacks the pool.

Trigger: a pool is added to an existing cluster, and the copy of the file is cut before `[[pools]]`.
Expected: every truncated copy is invalid or has the pool. The control runs `init` a second time.
"""

import re

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import IS_CONTROL
from support.runner import run_case


def run_scenario(deployment: Deployment):
    deployment.run_init()
    with open(deployment.directory / "hosts.txt", "a") as host_list:
        host_list.write("b-eu-* edge *.localhost provider=b\n")
    for _ in range(1 + IS_CONTROL):
        deployment.run_command("init", "hosts.txt", "--output-dir", "cluster")
    text, violations = deployment.config_path.read_text(), []
    for prefix in (text[: match.start()] for match in re.finditer(r"^\[", text, re.MULTILINE)):
        deployment.config_path.write_text(prefix)
        is_valid = deployment.run_command("token", "list", *CONFIG_ARGUMENTS, is_checked=False).returncode == 0
        if is_valid and "[[pools]]" not in prefix:
            violations.append(
                f"the first {len(prefix)} of {len(text)} bytes are a valid configuration without the pool"
            )
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Deployment())
