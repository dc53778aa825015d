"""The figure that `status` and the dashboard label "Viewers" must count a player once.

Promise: the label. docs/operations.md defines it as connections, which is the cause.
Trigger: 10 players use HTTP/1.1, each with its own CMCD session. In the control they use HTTP/2.
Expected: the edge reports at most 12 viewers.
"""

import json
import time

from checker_support import IS_CONTROL, MASTER_PATH, SetupError, run_case
from protocol_support import send_request

PLAYER_COUNT = 10


def find_bug(cluster):
    cluster.start_publisher()
    edge = cluster.nodes["edge-1"]
    options = f'--viewers {PLAYER_COUNT} --duration 20 --threads 1 --set cmcd=true --set http="http{1 + IS_CONTROL}"'
    url = edge["http_url"] + MASTER_PATH
    fleet = cluster.start_process("fleet", url, *options.split(), "--output-dir", cluster.run_directory)
    time.sleep(9)
    viewer_count = json.loads(send_request(int(edge["admin_url"].rsplit(":", 1)[1]), "/v1/status")[2])["viewers"]
    if viewer_count < PLAYER_COUNT:
        raise SetupError(f"viewers={viewer_count}: {fleet.log_path.read_text()}")
    if viewer_count > 1.2 * PLAYER_COUNT:
        return f"{PLAYER_COUNT} players are reported as viewers={viewer_count}"


run_case(find_bug)
