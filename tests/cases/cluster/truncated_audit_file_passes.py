"""`livetier check` must not pass a run whose audit file is truncated.

Promise: FL-4 and FL-8 (`check` judges saved or merged runs). A truncated history is refused with exit status 2.
Trigger: the stream is deleted and created again without a record, so the audit finds the recorded parts lost. The copy
of the audit's file then loses its last 30 bytes, as after a full disk or an interrupted copy. The control keeps it whole.
Expected: `check` reports the violations of P4a, as in the control, or refuses the file.
"""

import subprocess
import urllib.request

from checker_support import BINARY, HOST, IS_CONTROL, MASTER_PATH, STREAM, SetupError, run_case, stop_process


def find_bug(cluster):
    publisher = cluster.start_publisher(prefill_s=4)
    cluster.run_fleet(f"http://{HOST}:{cluster.edge_port}{MASTER_PATH}", duration_s=4)
    stop_process(publisher)
    headers = {"Authorization": f"Bearer {cluster.description['admin_token']}"}
    url = f"{cluster.nodes['origin-1']['http_url']}/v1/streams/{STREAM}"
    urllib.request.urlopen(urllib.request.Request(url, method="DELETE", headers=headers), timeout=10).close()
    cluster.start_publisher(is_recorded=False)
    command = [BINARY, "audit", cluster.run_directory, "--state-dir", cluster.state_directory]
    audit = subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)
    if audit.returncode != 1:
        raise SetupError(f"audit exited with {audit.returncode}: {audit.stderr}")
    print(f"livetier audit: {audit.stdout.splitlines()[-1]}")
    if not IS_CONTROL:
        path = next(cluster.run_directory.glob("audit-*"))
        path.write_bytes(path.read_bytes()[:-30])
    result = cluster.run_check("--promises-only", edge_port=cluster.edge_port)
    if not result.is_rejected("P4a"):
        return f"the audit's failures are dropped, with the verdict {result.report['verdict']} and the notes {result.report['notes']}"


run_case(find_bug)
