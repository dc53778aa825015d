"""Real players must not stall. Usage: browser_players_stall.py PATTERN

Promise: D4, in real browsers.
Trigger: the tests of web/tests/playback.measure.ts whose titles match PATTERN, with 2 rounds of each fault.
Expected: they pass. They need idle cores.
"""

import os
import subprocess
import sys

from support.environment import BINARY, SetupError
from support.runner import run_case
from support.scenario import create_directory


def find_bug(directory):
    command = ["npm", "--prefix", "web", "run", "measure", "--", "--grep", sys.argv[1], "--output", directory]
    environment = os.environ | {"LIVETIER_BINARY": BINARY, "ROUND_COUNT": "2"}
    process = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False)
    print(process.stdout)
    if process.returncode != 0 and "isSmooth" not in process.stdout:
        raise SetupError(f"exit status {process.returncode} before any measurement")
    return "a player stalled, skipped or exceeded the latency limit" if process.returncode != 0 else None


run_case(find_bug, create_directory())
