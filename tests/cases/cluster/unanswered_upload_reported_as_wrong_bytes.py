"""A part that committed while its reply was lost must not be reported as wrong bytes.

Promise: FL-4 and FL-8. docs/promises.md: the record holds "every upload", and "an upload that was sent in full but never
answered is uncertain, and may be served too".
Trigger: while players watch a healthy cluster, the origin's replies are dropped for 1 s, the publisher gets SIGTERM
(or SIGKILL with `--kill`), and a second publisher continues the stream. The control drops no reply and uses SIGTERM.
Expected: `livetier audit` and `livetier check` report no violation of P1a, P1b, P1c or P2b.
"""

import subprocess
import sys
import threading
import time

from checker_support import (
    BINARY,
    HOST,
    IS_CONTROL,
    MASTER_PATH,
    STREAM,
    SetupError,
    run_case,
    run_command,
    stop_process,
)


def wait_for_part(cluster, part_index):
    """Returns just after part `part_index` of a segment is listed, so that the next upload is in mid-segment."""
    variant = next(line for line in cluster.fetch(MASTER_PATH).body.decode().splitlines() if not line.startswith("#"))
    text = cluster.fetch(f"/live/{STREAM}/{variant}").body.decode()
    msn = int(text.split("#EXT-X-MEDIA-SEQUENCE:")[1].split()[0]) + text.count("#EXTINF") + 1
    cluster.fetch(f"/live/{STREAM}/{variant}?_HLS_msn={msn}&_HLS_part=0")
    cluster.fetch(f"/live/{STREAM}/{variant}?_HLS_msn={msn}&_HLS_part={part_index}")
    time.sleep(0.1)


def find_bug(cluster):
    is_dropping_replies = threading.Event()
    publisher = cluster.start_publisher("--origin", cluster.start_ingest_proxy(is_dropping_replies))
    fleet = cluster.start_process(
        "fleet",
        f"http://{HOST}:{cluster.edge_port}{MASTER_PATH}",
        "--viewers",
        4,
        "--duration",
        60,
        "--output-dir",
        cluster.run_directory,
    )
    time.sleep(2)
    wait_for_part(cluster, 1)
    if not IS_CONTROL:
        is_dropping_replies.set()
    time.sleep(1)
    if "--kill" in sys.argv and not IS_CONTROL:
        publisher.kill()
    stop_process(publisher)
    publisher = cluster.start_publisher(prefill_s=0)
    time.sleep(5)
    stop_process(fleet)
    stop_process(publisher)
    command = [BINARY, "audit", cluster.run_directory, "--state-dir", cluster.state_directory]
    audit = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    print(f"livetier audit: exit status {audit.returncode}\n{audit.stdout}{audit.stderr}", end="")
    result = run_command("check", cluster.run_directory, "--promises-only")
    if not result.report:
        raise SetupError(result.stderr)
    if violation_count := result.count_violations("P1a", "P1b", "P1c", "P2b"):
        return f"{violation_count} violations of P1 or P2b are reported for a cluster that served the published bytes"


run_case(find_bug)
