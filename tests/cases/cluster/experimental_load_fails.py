"""A load that the scenario tests reduce or omit must pass too. Usage: experimental_load_fails.py NAME [OPTION]...

Promise: every promise and gate of NAME.toml in scenarios/, bench/ or a directory of experiments/.
Trigger: that scenario, at its full load. Each OPTION is passed to `livetier scenario`.
Expected: the verdict "passed". A void run exits with 3.
"""

import sys
from pathlib import Path

from support.environment import SetupError, VoidRun
from support.runner import run_case
from support.scenario import create_directory, run_scenario

DIRECTORIES = ["scenarios", "bench", "experiments/*"]


def find_bug(directory):
    (path,) = (path for pattern in DIRECTORIES for path in Path().glob(f"{pattern}/{sys.argv[1]}.toml"))
    result = run_scenario(directory, path.read_text(), *sys.argv[2:], timeout_s=800)
    if not result.report:
        raise SetupError(result.describe())
    if result.report["verdict"] == "void":
        raise VoidRun(result.report["void_findings"] + result.report["notes"])
    return " ".join(result.report["reasons"])


run_case(find_bug, create_directory())
