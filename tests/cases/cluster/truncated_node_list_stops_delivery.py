"""A shield applies a livetier.toml that ends between two nodes, and disconnects its edges.

Promise: CF-3 (with invalid files a node keeps the previous ones, and reports it), P3b.
Trigger: the unchanged file is copied over itself without a rename, and the copy stalls for 8 s before the last entry.
Expected: the edge keeps serving its playlist. With --control, the copy goes to a temporary file.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher, shield = Publisher(deployment), deployment.nodes["shield-1"]
    require_condition(wait_until(lambda: len(publisher.parts) > 6, 10), "too few parts were published")
    playlist_path = next(iter(publisher.parts)).rpartition("/")[0] + "/live.m3u8"
    config_path = deployment.get_machine_directory(shield) / "livetier.toml"
    content = config_path.read_bytes()
    target_path = config_path.with_suffix(".new") if IS_CONTROL else config_path
    target_path.write_bytes(content[: content.rindex(b"[[nodes]]")])
    time.sleep(8)
    status = deployment.send_cleartext("edge-1", playlist_path, timeout_s=8).status
    reload_failed = deployment.get_metrics(shield)["config_reload_failed"]
    publisher.stop()
    return [f"the playlist got {status}; the shield has config_reload_failed={reload_failed}"] * (status != 200)


run_case(find_violations)
