"""An edge that has a path, and refuses every playlist for the whole run, must break a promise.

Promise: FL-4 and FL-8, for P3b ("While any path to the origin exists, playlists trail the live edge by at most 3 parts";
"Holding or refusing a reload does not make it fresh"; a refusal is excused only in a scheduled overload).
Trigger: of two endpoints, the second answers every request for a media playlist with 503 and Retry-After. The run file
lists both edges and no fault. Its viewers move to the first endpoint. In the control both endpoints work.
Expected: `livetier check` reports a violation of P2d or P3b at the second edge, or a failure.
"""

from checker_support import (
    HOST,
    IS_CONTROL,
    MASTER_PATH,
    PROXY_PORT,
    Response,
    find_false_violation,
    is_media_playlist,
    require_trigger,
    run_case,
    stop_process,
)


def find_bug(cluster):
    publisher, refused_targets = cluster.start_publisher(), []

    def handle_request(target):
        if IS_CONTROL or not is_media_playlist(target):
            return cluster.fetch(target)
        refused_targets.append(target)
        return Response(503, headers={"Retry-After": 1})

    urls = [f"http://{HOST}:{cluster.edge_port}{MASTER_PATH}", cluster.start_proxy(handle_request) + MASTER_PATH]
    cluster.run_fleet(*urls, "--set", "churn_per_s=0.3", viewer_count=8, duration_s=15)
    stop_process(publisher)
    require_trigger(len(refused_targets), "refused reloads")
    second_edge = f'[[node]]\nname = "edge-2"\nrole = "edge"\naddresses = ["{HOST}:{PROXY_PORT}"]\n'
    result = cluster.run_check(edge_port=cluster.edge_port, extra_text=second_edge)
    if IS_CONTROL:
        return find_false_violation(result)
    proofs = result.get_promise("P3b")["proofs"] if result.report else []
    if not result.is_rejected("P2d") and not any(
        str(PROXY_PORT) in proof["text"] or "edge-2" in proof["text"] for proof in proofs
    ):
        return f"edge-2 served no playlist, with a path and no overload, and the verdict is {result.report['verdict']}"


run_case(find_bug)
