"""`livetier check` must not pass players' evidence that it never compared with the publisher's record.

Promise: FL-4 and FL-8, for P1a ("Every complete 2xx media response is the published body").
Trigger: a proxy serves another stream's playlists and media under the name of the recorded stream. The fleet opens a
media playlist, which `livetier fleet --help` allows. The control opens /live/final/master.m3u8.
Expected: a violation of P1a, as in the control, or P1a "not checked", or an error that the stream is not in the record.
"""

import re

from checker_support import IS_CONTROL, MASTER_PATH, run_case, stop_process


def find_variant_directory(cluster, stream):
    text = cluster.fetch(f"/live/{stream}/master.m3u8").body.decode()
    return f"/live/{stream}/" + re.search(r"^(\w+/v0)/", text, re.MULTILINE)[1]


def find_bug(cluster):
    cluster.start_publisher(stream="other", is_recorded=False)
    publisher = cluster.start_publisher()
    directory, other_directory = (find_variant_directory(cluster, stream) for stream in ("final", "other"))
    base_url = cluster.start_proxy(
        lambda target: cluster.fetch(target.replace(directory, other_directory).replace("/live/final/", "/live/other/"))
    )
    cluster.run_fleet(base_url + (MASTER_PATH if IS_CONTROL else f"{directory}/live.m3u8"), duration_s=8)
    stop_process(publisher)
    result = cluster.run_check()
    if not result.is_rejected("P1a") and result.get_promise("P1a")["status"] == "passed":
        return f"every body is another stream's, P1a passed {result.get_promise('P1a')['check_count']} checks, notes {result.report['notes']}"


run_case(find_bug)
