"""A takeover by a healthy standby encoder must not stall the players.

Promise: the default gate `stall_free_percent` (docs/promises.md), which scenarios/encoder-redundancy.toml waives.
Trigger: that scenario under `--light`: the active encoder is killed, and later the next active gateway is paused.
The control has neither fault.
Expected: at least 99.5% of the viewers never stall.
"""

from pathlib import Path

from support.environment import IS_CONTROL, SetupError
from support.runner import run_case
from support.scenario import create_directory, run_scenario


def find_bug(directory):
    text = Path("scenarios/encoder-redundancy.toml").read_text()
    result = run_scenario(directory, text.split("[[ingest.fault]]")[0] if IS_CONTROL else text, "--light")
    if not result.report or result.report["verdict"] == "void" or result.report["failures"]:
        raise SetupError(result.describe())
    if (percent := result.report["measurements"]["stall_free_percent"]) < 99.5:
        return f"stall_free_percent={percent:.1f}"


run_case(find_bug, create_directory())
