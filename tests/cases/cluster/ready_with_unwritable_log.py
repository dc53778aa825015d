"""OR-10, OP-8: an origin is ready only in a quorum, so that with three ready origins any one may be stopped.

Trigger: fsyncs of one follower's replicated log fail with EIO (--fault error) or hang (--fault hang). Its part files still work.
The operator follows docs/origin.md: "Wait until all three are ready before you stop one."
Expected: that follower is not ready, or ingest continues after another origin stops. --control leaves the disk fault out.
"""

import argparse
import asyncio
import subprocess

from audit_support import BINARY, Cluster, log_event, run_audit
from disk_stall_support import install_fault_library, start_disk_fault
from origin_support import Stream, require_success

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--fault", choices=["error", "hang"], default="error")
parser.add_argument(
    "--idle", action="store_true", help="the fault affects the whole disk, while no stream is being published"
)
ARGUMENTS = parser.parse_args()


async def run_scenario(cluster: Cluster) -> None:
    install_fault_library(cluster, cluster.origins)
    await cluster.start()
    stream = await Stream(cluster, "final").create()
    leader = await cluster.find_leader()
    faulty_origin, stopped_origin = (origin for origin in cluster.origins if origin != leader)
    if not ARGUMENTS.control:
        start_disk_fault(
            cluster,
            faulty_origin,
            "s",
            -1 if ARGUMENTS.fault == "error" else 600_000,
            "/data/" if ARGUMENTS.idle else "/log/",
        )
    for _ in range(24):
        if not ARGUMENTS.idle:
            require_success(await stream.put_part(1000), "upload with three origins")
        await asyncio.sleep(1 / 3)
    readiness = {origin: await cluster.is_ready(origin) for origin in cluster.origins}
    check = subprocess.run(
        [BINARY, "status", "--check", "--config", "livetier.toml"],
        cwd=cluster.directory,
        capture_output=True,
        check=False,
    )
    log_event(
        f"8 s after the fault: ready={readiness}, status --check exits with {check.returncode}, warns={b'cannot be written' in check.stdout}"
    )
    if all(readiness.values()):
        cluster.kill_node(stopped_origin)
        stream.origins = [leader, faulty_origin]
        if not (response := await stream.put_part(1000, timeout_s=8)).is_success:
            cluster.add_violation(
                "ingest",
                f"all three were ready, but no part commits for 8 s after {stopped_origin} stopped: {response.describe()}",
            )


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, edge_count=1)
