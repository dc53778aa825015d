"""One lost part at the end of an idle stream keeps each shield and edge that starts unready.

Promise: docs/runbook.md, `LivetierLostParts`: "Those parts are unavailable, and the rest plays".
Trigger: the backup of a running origin copies `parts/` before `log/`, so it lacks the bytes of the newest parts of a
stream whose encoder then stops. It is restored as docs/origin.md says. A shield and the edges then start with empty
caches, while a viewer reloads that stream. `--control` copies `parts/` last.
Expected: they become ready, and a steered playlist of another, intact stream names both providers.
"""

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment, "earlier")
    source, backup = get_data_directory(deployment, "origin-1"), deployment.directory / "backup"
    time.sleep(4)
    shutil.copytree(source / "parts", backup / "parts")
    time.sleep(0.7)
    publisher.stop()
    time.sleep(1)
    shutil.copytree(source / "log", backup / "log")
    if IS_CONTROL:
        shutil.copytree(source / "parts", backup / "parts", dirs_exist_ok=True)
    stop_nodes(deployment, list(deployment.nodes), signal.SIGKILL)
    for name in [*ORIGINS, "shield-1"]:
        shutil.rmtree(get_data_directory(deployment, name))
    shutil.copytree(backup, source)
    start_nodes(deployment, ORIGINS)
    time.sleep(2)
    deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    publisher = Publisher(deployment, "final")
    playlist_path = f"/live/earlier/{get_stream(deployment, 'earlier')['epoch']}/v0/live.m3u8"
    caches = ["shield-1", "edge-1", "edge-2"]
    start_nodes(deployment, caches)

    def poll_caches() -> bool:
        for edge in caches[1:]:
            deployment.send_cleartext(edge, playlist_path)
        return all(map(deployment.is_ready, deployment.nodes.values()))

    wait_until(poll_caches, 40)
    time.sleep(3)
    log_command(deployment, "status", "--check")
    response = fetch_from_edge(deployment, "/live/final/master.m3u8?steering=true")
    pathways = sorted(set(re.findall(r'PATHWAY-ID="([^"]+)"', response.body.decode())))
    log_event(f"the steered playlist has status {response.status} and the pathways {pathways}")
    violations = [
        f"{name} is not ready after 40 s" for name in caches if not deployment.is_ready(deployment.nodes[name])
    ]
    return violations + [f"the steered playlist has the pathways {pathways}"] * (pathways != ["a", "b"])


run_case(find_violations, edge_count=2)
