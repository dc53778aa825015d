"""An edge applies a truncated livetier.toml, and serves a protected stream without a playback token.

Promise: SE-12 (403 without a token), CF-3 (with invalid files a node keeps the previous ones, and reports it).
Trigger: the unchanged file is copied over itself without a rename, and the copy stalls for 2.5 s at the end of
the last node's entry. `init` writes the `[edge]` table after all nodes.
Expected: 403 throughout.
--control: the same slow copy goes to a temporary file, which is then renamed.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster('protected_streams = ["final"]')
    publisher, edge = Publisher(deployment), deployment.nodes["edge-1"]
    require_condition(wait_until(lambda: publisher.parts, 5), "no part was published")
    part_path = next(iter(publisher.parts))
    require_condition(deployment.send_cleartext("edge-1", part_path).status == 403, "the stream is not protected")
    config_path = deployment.get_machine_directory(edge) / "livetier.toml"
    content, violations = config_path.read_bytes(), []
    target_path = config_path.with_suffix(".new") if IS_CONTROL else config_path
    with open(target_path, "wb", buffering=0) as file:
        file.write(content[: content.index(b"[edge]") - 1])
        time.sleep(2.5)
        response = deployment.send_cleartext("edge-1", part_path)
        log_event(
            f"status={response.status} config_reload_failed={deployment.get_metrics(edge)['config_reload_failed']} "
            f"cache-control={response.headers.get('cache-control')}"
        )
        if response.status != 403:
            violations.append(
                f"{part_path} got {response.status} without a token; published bytes: {response.body == publisher.parts[part_path]}"
            )
        file.write(content[file.tell() :])
    os.replace(target_path, config_path)
    time.sleep(2)
    log_event(f"after the copy: status={deployment.send_cleartext('edge-1', part_path).status}")
    publisher.stop()
    return violations


run_case(find_violations)
