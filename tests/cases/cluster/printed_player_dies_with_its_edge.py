"""The player whose URL `up` prints must survive the loss of one edge.

Promise: README ("Across edges, providers and failovers, a player sees no gap").
Trigger: the URL is opened in Chromium, and edge-1 is killed while edge-2 is healthy. The control kills no edge.
Expected: the video advances 15 s later.
"""

import contextlib
import re
import subprocess

from checker_support import BASE_PORT, BINARY, IS_CONTROL, list_children, run_case, stop_process, wait_until
from page_support import run_page_script

STATEMENTS = """
const path = `${input.web_directory}/node_modules/hls.js/dist/hls.min.js`;
await page.route("**/hls.min.js", (route) => route.fulfill({ path, headers: { "access-control-allow-origin": "*" } }));
await page.goto(input.url);
await page.waitForFunction(() => document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames > 120);
if (input.pid) process.kill(input.pid, "SIGKILL");
await page.waitForTimeout(15000);
const getPosition = () => page.evaluate(() => document.querySelector("video").currentTime);
const start = await getPosition();
await page.waitForTimeout(3000);
return { played_s: (await getPosition()) - start, stalls: await page.textContent("#stalls") };
"""


def find_bug(directory):
    log_path = directory / "up.log"
    options = f"--shields 1 --edges 2 --edge-threads 1 --base-port {BASE_PORT}".split()
    with contextlib.ExitStack() as stack, open(log_path, "w") as log_file:
        process = subprocess.Popen([BINARY, "up", "--state-dir", directory / "state", *options], stdout=log_file)
        stack.callback(stop_process, process)
        wait_until(lambda: "Dashboard" in log_path.read_text(), 40, "`up` printed no URL")
        pid = next(pid for pid, words in list_children(process.pid).items() if "edge-1" in words)
        url = re.search(r"Player +(\S+)", log_path.read_text())[1]
        result = run_page_script(STATEMENTS, url=url, pid=None if IS_CONTROL else pid)
    if result["played_s"] < 1:
        return f"{url} played {result['played_s']:.1f} s in 3 s, and shows stalls={result['stalls']}"


run_case(find_bug, has_cluster=False)
