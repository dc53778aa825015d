"""Going back to 0.1.0 with the copies of `log/` gives immutable URIs other bytes.

Promise: P1c; CHANGELOG.md, step 2: "To be able to go back, copy `log/` of each stopped origin's `data_dir` first."
LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: upgrade, publish, put the copies back, start 0.1.0, and publish. `--control` publishes nothing in between.
Expected: no URI is acknowledged for two bodies.
"""

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    use_previous_release(deployment)
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(2)
    publisher.stop()
    publisher.is_stopping = False

    def publish_parts(part_count: int) -> dict[str, bytes]:
        (first_msn, first_part), bodies = deployment.get_live_position("final"), {}
        for index in range(part_count):
            (msn, part), body = divmod(6 * first_msn + first_part + index, 6), random.randbytes(1000)
            query = f"duration_us=333333&independent={int(part == 0)}&last={int(part == 5)}"
            bodies[publisher.send_ingest(f"/tracks/v0/parts/{msn}/{part}?{query}", body).headers["location"]] = body
        return bodies

    def start_release() -> None:
        start_nodes(deployment, ORIGINS)
        restart_nodes(deployment, ["shield-1", "edge-1"])
        deployment.require_ready()

    deployment.binaries = {}
    deployment.apply_changes()
    stop_nodes(deployment, ORIGINS)
    for name in ORIGINS:
        shutil.copytree(get_data_directory(deployment, name) / "log", deployment.directory / f"log-{name}")
    start_release()
    upgraded_bodies = publish_parts(0 if IS_CONTROL else 18)
    use_previous_release(deployment)
    stop_nodes(deployment, ORIGINS)
    for name in ORIGINS:
        shutil.rmtree(get_data_directory(deployment, name) / "log")
        shutil.copytree(deployment.directory / f"log-{name}", get_data_directory(deployment, name) / "log")
    start_release()
    publish_parts(18)
    responses = {path: fetch_from_edge(deployment, path) for path in upgraded_bodies}
    count = sum(reply.status == 200 and reply.body != upgraded_bodies[path] for path, reply in responses.items())
    return [f"{count} of 18 acknowledged URIs return other bytes with status 200"] * bool(count)


run_case(find_violations)
