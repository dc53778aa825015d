"""An origin that `recover` left out returns, and its older state replaces everything acknowledged since.

Promise: P4a (O50).
Trigger: in a first recovery, the empty replacement has a clock that is 1 hour ahead (libfaketime). A second recovery,
on machines with correct clocks, leaves out the survivor of the first. That survivor returns with its disk.
`--control` gives the first replacement a correct clock.
Expected: a stream that was published after the second recovery stays fetchable.
"""

from operator_procedure_support import *


def recover_with_empty_origin(deployment: Deployment, environment: dict) -> None:
    shutil.rmtree(get_data_directory(deployment, "origin-2"))
    deployment.environment = environment
    start_nodes(deployment, ["origin-2"])
    deployment.environment = {}
    time.sleep(2)
    require_condition(log_command(deployment, "recover", "--accept-data-loss").returncode == 0, "recover failed")


def find_violations(deployment: Deployment) -> list[str]:
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    fast_clock = {"LD_PRELOAD": library, "FAKETIME": "+3600", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    deployment.start_cluster()
    publisher = Publisher(deployment, "rehearsal")
    time.sleep(2)
    publisher.stop()
    stop_nodes(deployment, ["origin-2", "origin-3"], signal.SIGKILL)
    recover_with_empty_origin(deployment, {} if IS_CONTROL else fast_clock)
    time.sleep(3)
    stop_nodes(deployment, ["origin-1", "origin-2"], signal.SIGKILL)
    start_nodes(deployment, ["origin-3"])
    recover_with_empty_origin(deployment, {})
    publisher = Publisher(deployment, "final")
    time.sleep(8)
    publisher.stop()
    require_condition(publisher.count_unfetchable_parts() == 0, "parts are unfetchable before origin-1 returns")
    start_nodes(deployment, ["origin-1"])
    time.sleep(8)
    log_event(f"the state of stream final: {str(get_stream(deployment, 'final'))[:100]}")
    lost_count = publisher.count_unfetchable_parts()
    if lost_count:
        return [f"{lost_count} of {len(publisher.parts)} acknowledged parts are lost"]
    stop_nodes(deployment, ["origin-1"])
    shutil.rmtree(get_data_directory(deployment, "origin-1"))
    start_nodes(deployment, ["origin-1"])
    deployment.require_ready()
    return ["parts are lost after origin-1 has rejoined"] * bool(publisher.count_unfetchable_parts())


run_case(find_violations)
