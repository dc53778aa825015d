"""Runs JavaScript statements against one page of headless Chromium. LIVETIER_WEB and CHROMIUM are as in players_support.py."""

import json
import os
import shutil
import subprocess

WEB_DIRECTORY = os.path.abspath(os.environ.get("LIVETIER_WEB", "web"))
DRIVER = """
const input = JSON.parse(process.argv[1]);
const { chromium } = require(`${input.web_directory}/node_modules/playwright-core`);
(async () => {
  const args = ["--host-resolver-rules=MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"];
  const browser = await chromium.launch({ executablePath: input.chromium, args });
  try {
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    console.log(JSON.stringify(await (async () => { STATEMENTS })()));
  } finally {
    await browser.close();
  }
})();
"""


def run_page_script(statements: str, **values):
    """Returns the result of `statements`, which see Playwright's `page`, and `values` as `input`. Only loopback resolves."""
    values |= {"web_directory": WEB_DIRECTORY, "chromium": os.environ.get("CHROMIUM") or shutil.which("chromium")}
    command = ["node", "-e", DRIVER.replace("STATEMENTS", statements), json.dumps(values)]
    result = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=80).stdout)
    print(f"page: {result}", flush=True)
    return result
