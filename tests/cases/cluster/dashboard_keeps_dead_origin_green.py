"""The dashboard must not show a dead node as ready.

Promise: the dashboard's legend, in which green means ready.
Trigger: the origin that serves the open dashboard is killed.
Expected: 8 s later, its tile does not have the health `ready`.
"""

from page_support import run_page_script
from protocol_support import HOST, run_case

STATEMENTS = """
await page.goto(input.url);
await page.waitForSelector('#tile-origin-1[data-health="ready"]');
process.kill(input.pid, "SIGKILL");
await page.waitForTimeout(8000);
return page.evaluate(() => document.getElementById("tile-origin-1")?.dataset.health ?? null);
"""


def find_violations(cluster):
    url = f"http://{HOST}:{cluster.get_port('origin-1', 'admin')}/"
    health = run_page_script(STATEMENTS, url=url, pid=cluster.processes["origin-1"].pid)
    return ["the tile of origin-1 has health=ready 8 s after SIGKILL"] if health == "ready" else []


run_case(find_violations)
