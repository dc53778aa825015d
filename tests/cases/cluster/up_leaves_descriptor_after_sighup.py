"""`up` gets SIGHUP, as when its terminal closes.

Promise: OP-2. `cluster.json` "exists from when all nodes are ready until `up` ends".
Trigger: SIGHUP. The control sends SIGTERM.
Expected: `up` keeps running, or removes `cluster.json`.
"""

import signal
import time

from checker_support import IS_CONTROL, Cluster, run_case


def find_bug(cluster: Cluster) -> str | None:
    cluster.process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
    time.sleep(4)
    if cluster.process.poll() is not None and (cluster.state_directory / "cluster.json").exists():
        return f"`up` ended with {cluster.process.returncode}, and cluster.json still lists its nodes' pids"
    return None


run_case(find_bug)
