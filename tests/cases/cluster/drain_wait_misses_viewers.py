"""`drain --wait` while players use one connection for each request.

Promise: OP-10. `drain --wait N` exits with 1 if viewers remain after N seconds.
Trigger: 10 unsteered whole-segment players reload their playlist every 2 s and fetch the newest segment,
each request on a new connection, as through stock nginx. `--control` keeps their connections open.
Expected: `drain edge-1 --wait 10` exits with 1, because all 10 players still play from edge-1.
"""

import time

from operator_support import *

PLAYER_COUNT = 10


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(5)
    track_path = next(iter(publisher.parts)).rpartition("/")[0]
    segment_times, stop_event = [], threading.Event()

    def play_stream() -> None:
        connection = http.client.HTTPConnection("127.0.0.1", deployment.nodes["edge-1"].base_port + 1, timeout=5)

        def fetch_file(name: str) -> bytes:
            connection.request("GET", f"{track_path}/{name}", headers={} if IS_CONTROL else {"Connection": "close"})
            return connection.getresponse().read()

        for _ in range(30):
            fetch_file(re.findall(r"^s\d+\.m4s$", fetch_file("live.m3u8").decode(), re.M)[-1])
            segment_times.append(get_time())
            if stop_event.wait(2):
                return

    for _ in range(PLAYER_COUNT):
        threading.Thread(target=play_stream, daemon=True).start()
        time.sleep(2 / PLAYER_COUNT)
    time.sleep(3)
    result = deployment.run_command("drain", "edge-1", "--wait", "10", *CONFIG_ARGUMENTS, is_checked=False)
    exit_time = get_time()
    time.sleep(4)
    stop_event.set()
    publisher.stop()
    segment_count = sum(at_time > exit_time for at_time in segment_times)
    require_condition(segment_count >= PLAYER_COUNT, "the players have stopped")
    log_event(
        f"drain exited with {result.returncode}: {result.stdout.strip()!r}; edge-1 served {segment_count} segments in the next 4 s"
    )
    return [f"drain --wait exited with 0 while {PLAYER_COUNT} players remain"] * (result.returncode == 0)


run_case(find_violations, edge_count=2)
