"""A stream that is deleted and created again must not be reported as two values of one part.

Promise: FL-4 and FL-8. PB-3: a re-created stream has a new epoch, so its parts are other parts.
Trigger: publish with --output-dir, delete the stream, publish again into the same directory, and play only the second
stream from a healthy cluster. The control does not delete the stream.
Expected: `livetier check` reports no violation of P1 or P2b, or refuses the directory with exit status 2.
"""

import urllib.request

from checker_support import HOST, IS_CONTROL, MASTER_PATH, STREAM, run_case, run_command, stop_process


def find_bug(cluster):
    stop_process(cluster.start_publisher())
    if not IS_CONTROL:
        headers = {"Authorization": f"Bearer {cluster.description['admin_token']}"}
        url = f"{cluster.nodes['origin-1']['http_url']}/v1/streams/{STREAM}"
        urllib.request.urlopen(urllib.request.Request(url, method="DELETE", headers=headers), timeout=10).close()
    publisher = cluster.start_publisher(prefill_s=0)
    cluster.run_fleet(f"http://{HOST}:{cluster.edge_port}{MASTER_PATH}", "--promises-only", duration_s=10)
    stop_process(publisher)
    result = run_command("check", cluster.run_directory, "--promises-only")
    if violation_count := result.count_violations("P1a", "P1b", "P1c", "P2b"):
        return f"{violation_count} violations of P1 or P2b are reported for a healthy cluster"


run_case(find_bug)
