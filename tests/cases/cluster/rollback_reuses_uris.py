"""Going back to 0.1.0 must not give immutable URIs other bytes.

Promise: P1c; CHANGELOG.md, "Going back to 0.1.0".
LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: upgrade, publish, go back by the documented steps, and publish. `--control` publishes nothing in between.
`--restore-logs` puts copies of `log/` back instead, which the document forbids, and fails.
Expected: no URI is acknowledged for two bodies, and the edge serves the new parts.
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
        data_directory = get_data_directory(deployment, name)
        if "--restore-logs" in sys.argv:
            shutil.rmtree(data_directory / "log")
            shutil.copytree(deployment.directory / f"log-{name}", data_directory / "log")
        else:
            data_directory.rename(data_directory.with_suffix(".upgraded"))
    start_release()
    if "--restore-logs" not in sys.argv:
        Publisher(deployment).stop()
    new_bodies = publish_parts(18)
    if count := len(new_bodies.keys() & upgraded_bodies.keys()):
        return [f"{count} of 18 new parts have the URI of other bytes"]
    if count := sum(fetch_from_edge(deployment, path).body != body for path, body in new_bodies.items()):
        return [f"the edge does not serve {count} of 18 new parts"]
    responses = {path: fetch_from_edge(deployment, path) for path in upgraded_bodies}
    count = sum(reply.status == 200 and reply.body != upgraded_bodies[path] for path, reply in responses.items())
    return [f"{count} of 18 acknowledged URIs return other bytes with status 200"] * bool(count)


run_case(find_violations)
