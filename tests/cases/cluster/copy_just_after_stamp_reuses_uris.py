"""Backups that are copied just after a stamp write, and restored by a rename, are not detected as copies.

Promise: P1c; docs/origin.md, "Restore from backups": "Two origins have no position, and each `data_dir` is a copy:
the origins continue under new epochs".
Trigger: each origin is stopped and copied with `cp -a` within 200 ms of a write of `log/stamp.v2`, which happens every
second. After more parts, all machines reboot, and `mv` puts the copies back. `--control` copies 400 ms later.
Expected: no URI is acknowledged for two bodies.
"""

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(2)
    publisher.stop()
    publisher.is_stopping = False

    def publish_parts() -> dict[str, bytes]:
        (first_msn, first_part), bodies = deployment.get_live_position("final"), {}
        for index in range(12):
            (msn, part), body = divmod(6 * first_msn + first_part + index, 6), random.randbytes(1000)
            query = f"duration_us=333333&independent={int(part == 0)}&last={int(part == 5)}"
            bodies[publisher.send_ingest(f"/tracks/v0/parts/{msn}/{part}?{query}", body).headers["location"]] = body
        return bodies

    for name in ORIGINS:
        directory = get_data_directory(deployment, name)
        stamp_path = directory / "log/stamp.v2"
        written_at = stamp_path.stat().st_ctime
        require_condition(wait_until(lambda: stamp_path.stat().st_ctime > written_at, 5), "the stamp is not written")
        stop_nodes(deployment, [name])
        time.sleep(0.4 * IS_CONTROL)
        subprocess.run(["cp", "-a", directory, f"{directory}.backup"], check=True)
        start_nodes(deployment, [name])
        deployment.require_ready()
    lost_bodies = publish_parts()
    position_paths = [find_position_file(deployment, name) for name in ORIGINS]
    stop_nodes(deployment, list(deployment.nodes), signal.SIGKILL)
    for name, position_path in zip(ORIGINS, position_paths):
        os.remove(position_path)  # A reboot removes the position file.
        directory = get_data_directory(deployment, name)
        shutil.rmtree(directory)
        os.rename(f"{directory}.backup", directory)
    start_nodes(deployment, list(deployment.nodes))
    deployment.require_ready()
    count = len(publish_parts().keys() & lost_bodies.keys())
    return [f"{count} of 12 new parts have the URI of other bytes"] * bool(count)


run_case(find_violations)
