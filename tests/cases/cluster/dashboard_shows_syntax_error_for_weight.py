"""The dashboard must refuse an out-of-range weight with its true cause.

Promise: an error names its cause.
Trigger: the weight 99,999,999,999 is submitted with a valid admin token.
Expected: the form or the origin refuses it, and the page shows no JSON syntax error.
"""

from page_support import run_page_script
from protocol_support import HOST, run_case

STATEMENTS = """
await page.goto(input.url);
await page.fill("#weight-a", "99999999999");
await page.fill("#token", input.token);
await page.click("#steering button[type=submit]");
await page.waitForFunction(() => document.getElementById("control-result").textContent !== "Sending");
return page.textContent("#control-result");
"""


def find_violations(cluster):
    token = (cluster.directory / "secrets/admin.token").read_text().strip()
    message = run_page_script(STATEMENTS, url=f"http://{HOST}:{cluster.get_port('origin-1', 'admin')}/", token=token)
    return [f"the dashboard shows: {message}"] if "SyntaxError" in message else []


run_case(find_violations)
