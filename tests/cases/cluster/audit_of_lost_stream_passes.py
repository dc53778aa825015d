"""An audit that finds the whole stream lost must record a violation of P4a.

Promise: FL-4, FL-8 and OP-1 (exit status 1 for a missed check, 2 for a usage or set-up error).
Trigger: the steps of docs/scenarios.md, "Across machines": publish, fleet, audit, check. Before the audit the cluster is
restarted with every data directory emptied, so every acknowledged part is lost. The control keeps the directories.
Expected: `livetier audit` exits with 1, and `livetier check` does not pass.
"""

import shutil
import subprocess
import time

from checker_support import BINARY, HOST, IS_CONTROL, MASTER_PATH, find_false_violation, run_case, stop_process


def find_bug(cluster):
    publisher = cluster.start_publisher()
    cluster.run_fleet(f"http://{HOST}:{cluster.edge_port}{MASTER_PATH}", duration_s=6)
    stop_process(publisher)
    stop_process(cluster.process)
    if not IS_CONTROL:
        shutil.rmtree(cluster.state_directory / "data")
    cluster.start_nodes()
    time.sleep(1)
    command = [BINARY, "audit", cluster.run_directory, "--state-dir", cluster.state_directory]
    audit = subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)
    print(f"livetier audit: exit status {audit.returncode}\n{audit.stdout[-400:]}{audit.stderr}", end="")
    result = cluster.run_check("--promises-only", edge_port=cluster.edge_port)
    if IS_CONTROL:
        return find_false_violation(result) if audit.returncode == 0 else "the audit of the control failed"
    if not result.is_rejected("P4a"):
        return f"every part is lost, but audit exits with {audit.returncode}, and check gives the verdict {result.report['verdict']}"


run_case(find_bug)
