"""The loads that are kept outside scenarios/ must pass too. Usage: experimental_load_fails.py NAME

Promise: every promise and gate of the scenario experiments/*/NAME.toml.
Trigger: that scenario, at its full load.
Expected: the verdict "passed". A void run proves nothing.
"""

import sys
from pathlib import Path

from checker_support import SetupError, run_case, run_scenario


def find_bug(directory):
    (path,) = Path("experiments").glob(f"*/{sys.argv[1]}.toml")
    result = run_scenario(directory, path.read_text())
    if not result.report or result.report["verdict"] == "void":
        raise SetupError(result.describe())
    return " ".join(result.report["reasons"])


run_case(find_bug, has_cluster=False)
