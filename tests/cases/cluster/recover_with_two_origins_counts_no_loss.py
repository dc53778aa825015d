"""`recover` with the survivor and one empty origin, when the survivor has records without their bytes.

Promise: OP-14 and OP-16. docs/origin.md: "Start at least one more origin", and "`livetier_origin_lost_parts`
counts the records without bytes".
Trigger: origin-1 keeps its log but has no part files, as early in a refill, and both peers lose their disks. origin-2
starts empty, and the operator runs `recover --accept-data-loss`. `--control` starts an empty origin-3 as well.
Expected: within 15 s, `livetier_origin_lost_parts` is above 0 and the running origins are ready.
"""

import shutil
import time

from operator_support import (
    CONFIG_ARGUMENTS,
    IS_CONTROL,
    ORIGINS,
    Deployment,
    Publisher,
    log_event,
    run_case,
    wait_until,
)


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher, origins = Publisher(deployment), [deployment.nodes[name] for name in ORIGINS]
    time.sleep(3)
    publisher.stop()
    for origin in origins:
        deployment.stop_node(origin)
        data_directory = deployment.get_machine_directory(origin) / "data" / origin.name
        shutil.rmtree(data_directory / "parts" if origin.name == "origin-1" else data_directory)
    running = origins if IS_CONTROL else origins[:2]
    for origin in running:
        deployment.start_node(origin)
    time.sleep(1)
    log_event(deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS).stdout.strip())

    def is_reported() -> bool:
        return all(
            deployment.is_ready(origin) and deployment.get_metrics(origin)["origin_lost_parts"] > 0
            for origin in running
        )

    is_correct = wait_until(is_reported, 15)
    metrics = deployment.get_metrics(origins[0])
    summary = {key: metrics[key] for key in ("origin_lost_parts", "origin_missing_parts", "ready")}
    log_event(f"{len(publisher.parts)} parts have no copy; origin-1 reports {summary}")
    return [f"15 s after `recover`, {len(publisher.parts)} parts have no copy, and origin-1 reports {summary}"] * (
        not is_correct
    )


run_case(find_violations)
