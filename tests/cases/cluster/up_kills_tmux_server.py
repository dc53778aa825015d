"""Stopping `up` kills a process that is not a node, because its arguments contain a node's command.

Promise: OP-2 (`up` stops every node); it must signal no other process.
Trigger: edge-1 is restarted with `tmux new-session -d livetier node --config ... --name edge-1`. The tmux server
keeps that command line. A second session runs an unrelated program. Then `up` gets SIGTERM.
Expected: the unrelated session survives. --control starts the unrelated session first. Needs `tmux`.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def run_tmux(*arguments) -> int:
        command = ["tmux", "-f", "/dev/null", "-S", "tmux.socket", *arguments]
        return subprocess.run(command, cwd=deployment.directory, capture_output=True, check=False).returncode

    def is_healthy() -> bool:
        return deployment.run_command("status", "--check", is_checked=False).returncode == 0

    descriptor_path = deployment.directory / ".livetier/cluster.json"
    deployment.start_process(
        "up", [BINARY, "up", "--base-port", str(BASE_PORT), "--shields", "1", "--edges", "1", "--no-demo"]
    )
    require_condition(wait_until(descriptor_path.exists, 30), "up is not ready after 30 s")
    edge = next(node for node in json.loads(descriptor_path.read_text())["nodes"] if node["name"] == "edge-1")
    os.kill(edge["pid"], signal.SIGKILL)
    time.sleep(0.5)
    sessions = [["edge", *edge["command"]], ["unrelated", "sleep", "60"]]
    try:
        for session in reversed(sessions) if IS_CONTROL else sessions:
            require_condition(run_tmux("new-session", "-d", "-s", *session) == 0, "tmux did not start")
        require_condition(wait_until(is_healthy, 10), "edge-1 is not ready")
        deployment.processes["up"].terminate()
        deployment.processes["up"].wait(10)
        time.sleep(1)
        return ["up killed the tmux server and its unrelated session"] * (
            run_tmux("has-session", "-t", "unrelated") != 0
        )
    finally:
        run_tmux("kill-server")


run_case(find_violations)
