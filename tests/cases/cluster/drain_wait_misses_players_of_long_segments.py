"""`drain --wait` reports no viewers while players of a stream with 10 s segments keep playing.

Promise: docs/operations.md: `livetier drain edge-7 --wait 60` "exits with 1 if viewers remain after 60 s".
Trigger: 10 unsteered players reload the playlist with `_HLS_msn`, and load each whole segment of 10 s.
`--control` has segments of 2 s.
Expected: exit status 1, because all 10 players remain.
"""

from operator_procedure_support import *

SEGMENT_DURATION_S = 2 if IS_CONTROL else 10


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    options = f"--stream final --video-kbps 100 --segment-duration {SEGMENT_DURATION_S} --parts-per-segment 10"
    deployment.start_process("publish", [BINARY, "publish", *CONFIG_ARGUMENTS, *options.split()])
    require_condition(wait_until(lambda: (deployment.get_live_position("final") or (0, 0)) > (0, 1), 20), "no stream")
    directory, segment_times = f"/live/final/{get_stream(deployment, 'final')['epoch']}/v0/", []
    master = fetch_from_edge(deployment, "/live/final/master.m3u8").body.decode()
    playlist_name = re.search(r"/v0/(\S+)", master)[1]

    def play_stream(first_msn: int) -> None:
        connection = http.client.HTTPConnection("127.0.0.1", deployment.nodes["edge-1"].base_port + 1, timeout=40)
        for msn in itertools.count(first_msn):
            for name in (f"{playlist_name}?_HLS_msn={msn}", f"s{msn}.m4s"):
                connection.request("GET", directory + name)
                response = connection.getresponse()
                response.read()
            segment_times.extend([get_time()] * (response.status == 200))

    threading.excepthook = lambda _: None  # The players lose their connections when the cluster stops.
    for _ in range(10):
        threading.Thread(target=play_stream, args=(deployment.get_live_position("final")[0],), daemon=True).start()
    require_condition(wait_until(lambda: len(segment_times) >= 10, 30), "the players got no segment")
    result = log_command(deployment, "drain", "edge-1", "--wait", "20")
    finished_at = get_time()
    time.sleep(SEGMENT_DURATION_S + 1)
    count = sum(at_time > finished_at for at_time in segment_times)
    require_condition(count >= 10, "the players have stopped")
    return [f"drain --wait exited with 0, and the edge then served {count} segments"] * (result.returncode == 0)


run_case(find_violations)
