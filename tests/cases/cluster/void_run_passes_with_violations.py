"""K1: with --promises-only, which --light implies, a void run with violations must not be "passed".

Promise: FL-4 ("One counter-example fails"; a run whose fleet lagged is void).
Trigger: a proxy refuses named parts with 503, without a fault or an overload, and the fleet is paused for 50 ms in every
500 ms. The control refuses nothing, and does not pause the fleet.
Expected: `livetier check --promises-only` gives the verdict "failed" or "void", and an exit status other than 0.
"""

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    create_refusing_handler,
    find_false_violation,
    require_trigger,
    run_case,
    stop_process,
)


def find_bug(cluster):
    publisher, refused_targets = cluster.start_publisher(), []
    url = (
        cluster.start_proxy(cluster.fetch if IS_CONTROL else create_refusing_handler(cluster, refused_targets))
        + MASTER_PATH
    )
    (cluster.run_fleet if IS_CONTROL else cluster.run_void_fleet)(url, "--set", "no_hints_share=1")
    stop_process(publisher)
    require_trigger(len(refused_targets), "refused parts")
    result = cluster.run_check("--promises-only")
    if IS_CONTROL:
        return find_false_violation(result)
    if result.exit_status == 0 or result.report["verdict"] == "passed":
        lag_ms = result.report["measurements"]["fleet_lag_p99_ms"]
        return (
            f"verdict {result.report['verdict']} and exit status {result.exit_status}, with a fleet lag of {lag_ms} ms "
            f"and {result.count_violations('P3a')} violations of P3a"
        )


run_case(find_bug)
