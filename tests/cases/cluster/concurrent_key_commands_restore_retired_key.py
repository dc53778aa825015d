"""`playback-token retire-key` overlaps `playback-token add-key`.

Promise: SE-14 and SE-7. `retire-key` invalidates the oldest key's tokens, and `add-key` adds a key.
Trigger: both commands start together, 30 times. `--control` runs them one after the other.
Expected: when both exit with 0, the oldest key is gone and the new key is present.
"""

import subprocess

from operator_support import BINARY, CONFIG_ARGUMENTS, IS_CONTROL, Deployment, run_case

TRIAL_COUNT = 30


def find_violations(deployment: Deployment) -> list[str]:
    deployment.run_init()
    for _ in range(2):
        deployment.run_command("playback-token", "add-key", *CONFIG_ARGUMENTS)
    path = deployment.directory / "cluster/secrets/playback.keys"
    initial_text = path.read_text()
    restored_count = lost_count = 0
    for _ in range(TRIAL_COUNT):
        path.write_text(initial_text)
        processes = []
        for action in ("retire-key", "add-key"):
            processes.append(
                subprocess.Popen(
                    [BINARY, "playback-token", action, *CONFIG_ARGUMENTS],
                    cwd=deployment.directory,
                    stdout=subprocess.DEVNULL,
                )
            )
            if IS_CONTROL:
                processes[-1].wait()
        if [process.wait() for process in processes] == [0, 0]:
            keys = path.read_text().split()
            restored_count += initial_text.split()[0] in keys
            lost_count += set(keys) <= set(initial_text.split())
    message = f"in {TRIAL_COUNT} trials, the retired key stayed {restored_count} times and the added key was lost {lost_count} times"
    return [message] * (restored_count + lost_count > 0)


run_case(find_violations)
