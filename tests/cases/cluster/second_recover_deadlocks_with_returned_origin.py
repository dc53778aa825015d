"""`recover` never reaches a quorum if its second origin has entries that an earlier recovery discarded.

Promise: docs/origin.md: "An origin that was left out may return with its disk"; "Start at least one more origin
beside the survivor".
Trigger: a first recovery leaves origin-3 out. Later origin-2 is lost, origin-1 reboots, origin-3 returns with its
disk, and the operator runs `livetier recover`. `--control` empties that disk.
Expected: the command exits with 0, and the two origins answer.
"""

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(2)
    stop_nodes(deployment, ["origin-1"], signal.SIGKILL)
    time.sleep(8)
    publisher.stop()
    time.sleep(1)
    position_path = find_position_file(deployment, "origin-3")
    stop_nodes(deployment, ["origin-2", "origin-3"], signal.SIGKILL)
    os.remove(position_path)  # A reboot removes the position file.
    shutil.rmtree(get_data_directory(deployment, "origin-2"))
    start_nodes(deployment, ["origin-1", "origin-2"])
    time.sleep(2)
    deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    time.sleep(2)
    position_path = find_position_file(deployment, "origin-1")
    stop_nodes(deployment, ["origin-1", "origin-2"], signal.SIGKILL)
    os.remove(position_path)
    if IS_CONTROL:
        shutil.rmtree(get_data_directory(deployment, "origin-3"))
    start_nodes(deployment, ["origin-1", "origin-3"])
    time.sleep(2)
    exit_status = log_command(deployment, "recover", "--accept-data-loss").returncode
    if exit_status == 0:
        return []
    shutil.rmtree(get_data_directory(deployment, "origin-2"))
    start_nodes(deployment, ["origin-2"])
    has_quorum = wait_until(lambda: deployment.get_live_position("final"), 10)
    log_event(f"with an empty third origin, has_quorum={has_quorum}")
    return [f"recover exited with {exit_status} beside two running origins"]


run_case(find_violations)
