"""The first `steer --duration` of a cluster, when it does not name every provider.

Promise: OP-9. `steer --help`: "A provider that is not named gets 0", and `--duration` moves the viewers
"gradually over this time".
Trigger: on a cluster that was never steered, `steer --weights b=100 --duration 300`. `--control` uses
the equivalent `--weights a=0,b=100`.
Expected: 2 s later, provider a is still the first pathway of about half of the viewers.
"""

import time

from operator_support import *

VIEWER_COUNT = 200


def count_viewers_of_provider_a(deployment: Deployment) -> int:
    """Counts the new viewers whose multivariant playlist starts on provider a."""
    playlists = [
        deployment.send_cleartext("edge-1", "/live/final/master.m3u8?steering=true").body.decode()
        for _ in range(VIEWER_COUNT)
    ]
    return sum(re.search(r'#EXT-X-CONTENT-STEERING:.*PATHWAY-ID="(\w+)"', playlist)[1] == "a" for playlist in playlists)


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(3)
    count_before = count_viewers_of_provider_a(deployment)
    require_condition(count_before > VIEWER_COUNT / 4, f"provider a has only {count_before} viewers before the change")
    result = deployment.run_command(
        "steer", "--weights", "a=0,b=100" if IS_CONTROL else "b=100", "--duration", "300", *CONFIG_ARGUMENTS
    )
    time.sleep(2)
    count_after = count_viewers_of_provider_a(deployment)
    shares = [
        line
        for line in deployment.run_command("status", *CONFIG_ARGUMENTS).stdout.splitlines()
        if line.startswith("Provider")
    ]
    log_event(f"{result.stdout.strip()!r}; viewers of a: {count_before} -> {count_after} of {VIEWER_COUNT}; {shares}")
    publisher.stop()
    return [f"2 s into a move of 300 s, provider a has {count_after} of {VIEWER_COUNT} viewers"] * (
        count_after < VIEWER_COUNT / 4
    )


run_case(find_violations, edge_count=2)
