"""With correct clocks, two restored origins reject the current third one.

Promise: docs/origin.md, "Restore from backups": two old disks beside a current one recover.
Trigger: a lossless recovery leaves out origin-3. Backups of the others are taken before it returns, and it rejoins.
Later all three data directories are moved by a copy, across a reboot, which begins a generation without `recover`.
Then origin-1 and origin-2 are restored from the backups, while origin-3 keeps running.
`--control` takes the backups after origin-3 has rejoined.
Expected: the origins continue from the log of origin-3, and no part is lost.
"""

from operator_procedure_support import *


def power_off(deployment: Deployment, names: list[str]) -> None:
    paths = [find_position_file(deployment, name) for name in names]
    stop_nodes(deployment, names, signal.SIGKILL)
    for path in paths:
        os.unlink(path)


def copy_directories(deployment: Deployment, names: list[str], suffix: str) -> None:
    for name in names:
        directory = get_data_directory(deployment, name)
        subprocess.run(["cp", "-a", directory, f"{directory}.{suffix}"], check=True)


def restore_directories(deployment: Deployment, names: list[str], suffix: str) -> None:
    for name in names:
        shutil.rmtree(directory := get_data_directory(deployment, name))
        os.rename(f"{directory}.{suffix}", directory)
    start_nodes(deployment, names)


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment, "rehearsal")
    time.sleep(2)
    stop_nodes(deployment, ["origin-3"], signal.SIGKILL)
    power_off(deployment, ["origin-2"])
    start_nodes(deployment, ["origin-2"])
    time.sleep(2)
    require_condition(log_command(deployment, "recover", "--accept-data-loss").returncode == 0, "recover failed")
    time.sleep(3)
    publisher.stop()
    copy_directories(deployment, [] if IS_CONTROL else ORIGINS[:2], "backup")
    start_nodes(deployment, ["origin-3"])
    deployment.require_ready()
    time.sleep(3)
    copy_directories(deployment, ORIGINS[:2] if IS_CONTROL else [], "backup")
    power_off(deployment, ORIGINS)
    copy_directories(deployment, ORIGINS, "moved")
    restore_directories(deployment, ORIGINS, "moved")
    deployment.require_ready()
    publisher = Publisher(deployment, "final")
    time.sleep(7)
    publisher.stop()
    require_condition(publisher.parts and publisher.count_unfetchable_parts() == 0, "parts are unfetchable")
    power_off(deployment, ORIGINS[:2])
    restore_directories(deployment, ORIGINS[:2], "backup")
    violations = []
    if not wait_until(lambda: all(deployment.is_ready(deployment.nodes[name]) for name in ORIGINS), 15):
        violations.append("all three origins run, and are not ready after 15 s")
    restart_nodes(deployment, ["shield-1", "edge-1"])
    time.sleep(4)
    log_event(f"the state of stream final: {str(get_stream(deployment, 'final'))[:100]}")
    if lost_count := publisher.count_unfetchable_parts():
        violations.append(f"{lost_count} of {len(publisher.parts)} acknowledged parts are unfetchable")
    return violations


run_case(find_violations)
