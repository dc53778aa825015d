"""With correct clocks, a returning origin and an empty one reject the only current log.

Promise: P4a; docs/origin.md: an origin with an empty disk catches up, and "An origin that was left out may return with
its disk".
Trigger: two lossless recoveries, each for a reboot of origin-2 while another origin is down: first origin-3, then
origin-1. Parts are acknowledged by origin-2 and origin-3. Then origin-2 loses its disk, and origin-1 returns.
`--control` lets origin-3 rejoin before origin-1 stops.
Expected: the origins continue from the log of origin-3, and no part is lost.
"""

from operator_procedure_support import *


def reboot_and_recover(deployment: Deployment, other_names: list[str]) -> None:
    position_path = find_position_file(deployment, "origin-2")
    stop_nodes(deployment, ["origin-2"], signal.SIGKILL)
    os.unlink(position_path)
    start_nodes(deployment, ["origin-2", *other_names])
    time.sleep(3)
    require_condition(log_command(deployment, "recover", "--accept-data-loss").returncode == 0, "recover failed")
    time.sleep(3)


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment, "rehearsal")
    time.sleep(2)
    publisher.stop()
    stop_nodes(deployment, ["origin-3"], signal.SIGKILL)
    reboot_and_recover(deployment, [])
    if IS_CONTROL:
        start_nodes(deployment, ["origin-3"])
        deployment.require_ready()
        time.sleep(2)
    stop_nodes(deployment, ["origin-1"], signal.SIGKILL)
    reboot_and_recover(deployment, [] if IS_CONTROL else ["origin-3"])
    publisher = Publisher(deployment, "final")
    time.sleep(6)
    publisher.stop()
    require_condition(publisher.parts and publisher.count_unfetchable_parts() == 0, "parts are unfetchable")
    stop_nodes(deployment, ["origin-2"], signal.SIGKILL)
    shutil.rmtree(get_data_directory(deployment, "origin-2"))
    start_nodes(deployment, ["origin-1", "origin-2"])
    violations = []
    if not wait_until(lambda: all(deployment.is_ready(deployment.nodes[name]) for name in ORIGINS), 20):
        violations.append("all three origins run, and are not ready after 20 s")
    restart_nodes(deployment, ["shield-1", "edge-1"])
    time.sleep(4)
    log_event(f"the state of stream final: {str(get_stream(deployment, 'final'))[:100]}")
    if lost_count := publisher.count_unfetchable_parts():
        violations.append(f"{lost_count} of {len(publisher.parts)} acknowledged parts are unfetchable")
    return violations


run_case(find_violations)
