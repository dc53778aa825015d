"""A second `fleet` with the same `--output-dir` must not erase the violations of the first.

Promise: FL-3, FL-4 and FL-8. `publish`, `tap` and `audit` add files to that directory, and never replace one.
Trigger: one fleet gets corrupt parts, and a second one then plays a correct edge. The control omits the second.
Expected: `check` reports the violations of P1a, or the second fleet refuses the directory.
"""

from checker_support import (
    HOST,
    IS_CONTROL,
    MASTER_PATH,
    Cluster,
    Response,
    SetupError,
    is_part,
    run_case,
    stop_process,
)


def find_bug(cluster: Cluster) -> str | None:
    publisher = cluster.start_publisher()

    def handle_request(target: str) -> Response:
        response = cluster.fetch(target)
        if is_part(target) and target.endswith("0.m4s") and response.status == 200:
            response.body = response.body[:-1] + bytes([response.body[-1] ^ 1])
        return response

    if not cluster.run_fleet(cluster.start_proxy(handle_request) + MASTER_PATH, duration_s=6).is_rejected("P1a"):
        raise SetupError("the first fleet found no violation of P1a")
    if not IS_CONTROL:
        cluster.run_fleet(f"http://{HOST}:{cluster.edge_port}{MASTER_PATH}", duration_s=4)
    stop_process(publisher)
    result = cluster.run_check("--promises-only", edge_port=cluster.edge_port)
    return (
        None
        if result.is_rejected("P1a")
        else f"the first fleet's violations are gone, and the verdict is {result.report['verdict']}"
    )


run_case(find_bug)
