"""`token revoke` and `token create` while `init` runs in the same directory.

Promise: SE-6 and OP-4. A revoked token is refused after the next distribution, and `init` keeps the tokens.
Trigger: with 132 nodes in the host list, `token revoke` starts 5 ms after `init`, as when
a scheduled distribution overlaps an operator's command. `--control` waits for `init` to exit first.
Expected: after both commands have exited with 0, `token list` no longer has the revoked token.
No node runs, and no address of the host list is contacted.
"""

import time

from operator_support import *

TRIAL_COUNT = 20


def find_violations(deployment: Deployment) -> list[str]:
    names = [f"shield-{index}" for index in range(2, 10)] + [f"edge-{index}" for index in range(2, 121)]
    for index, name in enumerate(names):
        deployment.nodes[name] = Node(name, f"127.0.2.{index + 1}", BASE_PORT, "provider=a" * name.startswith("edge"))
    deployment.run_init()
    restored_count = 0
    for _ in range(TRIAL_COUNT):
        token_id = json.loads(
            deployment.run_command("token", "create", "--stream", "final", "--json", *CONFIG_ARGUMENTS).stdout
        )["id"]
        init = subprocess.Popen(
            [BINARY, "init", "hosts.txt", "--output-dir", "cluster"],
            cwd=deployment.directory,
            stdout=subprocess.DEVNULL,
        )
        init.wait() if IS_CONTROL else time.sleep(0.005)
        revocation = deployment.run_command("token", "revoke", token_id, *CONFIG_ARGUMENTS, is_checked=False)
        init.wait()
        restored_count += (
            revocation.returncode == 0 and token_id in deployment.run_command("token", "list", *CONFIG_ARGUMENTS).stdout
        )
    return [f"{restored_count} of {TRIAL_COUNT} tokens are still accepted after `token revoke` exited with 0"] * (
        restored_count > 0
    )


run_case(find_violations)
