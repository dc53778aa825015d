"""A gateway's subtitle upload lifts two replaced origins above its generation fence, so they take its media.

Trigger: that of gateway_publishes_to_replaced_origins.py, with a WebVTT track beside the media. `--control` has none.
Expected: each segment that got 200 after the recovery is published.
"""

import itertools
import signal
import threading
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL
from support.procedures import TaggedEncoder, check_encoders, start_nodes
from support.runner import run_case


def send_cues(deployment: Deployment, encoder: TaggedEncoder) -> None:
    path = f"/v1/cmaf/{encoder.run_path}/subtitles.vtt?language=en"
    for second in itertools.takewhile(lambda _: not encoder.is_stopping, itertools.count(1)):
        start, end = (f"{value // 60:02}:{value % 60:02}.000" for value in (second, second + 1))
        body = f"WEBVTT\n\n{start} --> {end}\ncue {second}\n"
        deployment.send_cleartext("gateway-1", path, method="PUT", body=body, token=encoder.token)
        time.sleep(1)


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    if not IS_CONTROL:
        threading.Thread(target=send_cues, args=(deployment, encoder), daemon=True).start()
    time.sleep(5)
    previous_processes = [deployment.processes[name] for name in ORIGINS[:2]]
    for process in previous_processes:
        process.send_signal(signal.SIGSTOP)
    for name in ORIGINS[:2]:
        node = deployment.nodes[name] = deployment.allocate_node(name)
        options = (f"base_port={node.base_port}", "--force", *CONFIG_ARGUMENTS)
        deployment.run_command("replace-origin", name, node.host, *options)
    deployment.distribute_files("gateway-1")
    start_nodes(deployment, ORIGINS[:2])
    time.sleep(2)
    deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    time.sleep(6)
    encoder.statuses.clear()
    for process in previous_processes:
        process.send_signal(signal.SIGCONT)
    time.sleep(4)
    deployment.stop_node("origin-3", signal.SIGTERM)
    time.sleep(2)
    deployment.start_node("origin-3")
    time.sleep(10)
    deployment.distribute_files()
    time.sleep(10)
    encoder.stop()
    time.sleep(3)
    return check_encoders(deployment, [encoder])


if __name__ == "__main__":
    run_case(find_violations, Deployment(gateway_count=1))
