"""A running `livetier publish --config` keeps the addresses of replaced origins.

Promise: OP-13, and P4a (ingest goes on with one origin lost). docs/origin.md asks for no restart of a publisher.
Trigger: two origins are replaced in turn, and then the third stops. `--control` replaces none.
Expected: the stream advances.
"""

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    command = [BINARY, "publish", "--stream", "final", "--size-scale", "0.01", *CONFIG_ARGUMENTS]
    deployment.start_process("publish", command)
    require_condition(wait_until(lambda: get_stream(deployment, "final").get("started"), 15), "no stream after 15 s")
    for name in [] if IS_CONTROL else ORIGINS[:2]:
        deployment.stop_node(deployment.nodes[name], signal.SIGTERM)
        deployment.replace_origin(name)
    deployment.require_ready()
    stop_nodes(deployment, ["origin-3"])
    time.sleep(2)
    position = deployment.get_live_position("final")
    require_condition(position, "the origins have no quorum")
    has_advanced = wait_until(lambda: deployment.get_live_position("final") > position, 10)
    return [f"the stream stays at {position} for 10 s, although two origins are ready"] * (not has_advanced)


run_case(find_violations)
