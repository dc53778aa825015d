"""An operator who follows the offline player's message must get a working player.

Promise: the message itself ("Set edge.hls_js_path to a copy of hls.min.js").
Trigger: the player page is opened without access to the public hls.js, and `edge.hls_js_path` is then set.
Expected: the edge serves the file within 5 s, or the message says that the edge needs a restart.
"""

from page_support import WEB_DIRECTORY, run_page_script
from protocol_support import HOST, run_case, wait_until

STATEMENTS = """
await page.goto(input.url);
return page.locator("#message", { hasText: "hls" }).textContent();
"""


def find_violations(cluster):
    message = run_page_script(STATEMENTS, url=f"http://{HOST}:{cluster.get_port('edge-1', 'http')}/")
    setting = f'hls_js_path = "{WEB_DIRECTORY}/node_modules/hls.js/dist/hls.min.js"\n'
    cluster.config_path.write_text(cluster.config_path.read_text().replace("\n[edge]\n", f"\n[edge]\n{setting}"))
    if "restart" in message.lower() or wait_until(lambda: cluster.fetch_from_edge("/player/hls.js")[0] == 200, 5):
        return []
    return [f"edge.hls_js_path has no effect after 5 s, and the message names no restart: {message}"]


run_case(find_violations)
