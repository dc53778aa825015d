"""Runs the scenarios of an edge's overload, sized for 80% of a core, and prints one line for each.

A NAME is a file of scenarios/ without `edge-`, `long-queue`, `short-queue`, or `match:PERCENT`, which
runs the match workload with that share of the viewers whose CPU time would fill one thread.
The two queues need root. The exit status is 0 only if every run is valid and passes.
"""

import argparse
import sys
from dataclasses import replace
from pathlib import Path

from scenario_suite import (
    SCENARIO_DIRECTORY,
    Run,
    execute_runs,
    format_table,
    measure_capacity,
)

CALIBRATION_PATH = Path(__file__).resolve().parent / "overload-calibration.toml"
LINK_MBIT_PER_S = 2000
QUEUE_MS = {"long-queue": 100, "short-queue": 12}


def create_run(name: str, options: argparse.Namespace) -> Run:
    if name in QUEUE_MS:
        run = Run(SCENARIO_DIRECTORY / "edge-link-unknown.toml", options)
        run.packet_link = (LINK_MBIT_PER_S, 125 * LINK_MBIT_PER_S * QUEUE_MS[name])
    elif name.startswith("match:"):
        run = Run(SCENARIO_DIRECTORY / "match.toml", options)
        percent = int(name.removeprefix("match:"))
        run.scaled_viewer_count = options.capacity * percent // 100
        run.edge_thread_count = run.busy_cpu_count = 1
        run.cpu_count -= 1
        run.placement = replace(run.placement, figures="join99 gbit")
    else:
        run = Run(SCENARIO_DIRECTORY / f"edge-{name}.toml", options)
    run.name, run.output_directory = name, options.output_dir / name
    return run


def measure_match_capacity(options: argparse.Namespace) -> int:
    """A viewer costs less on a busier thread, so each measurement sizes the next."""
    options.capacity = measure_capacity(options)
    for _ in range(2):
        options.capacity = measure_capacity(options, CALIBRATION_PATH)
    capacity: int = options.capacity
    return capacity


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/overload", description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of livetier")
    parser.add_argument("seed", type=int)
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: all")
    parser.add_argument("--output-dir", type=Path, help="default: runs/overload-SEED")
    parser.add_argument(
        "--state-dir",
        default="/dev/shm",
        help="for the nodes' data; default: %(default)s",
    )
    parser.add_argument(
        "--capacity",
        type=int,
        help="viewers of match whose CPU time fills an edge thread; default: measured",
    )
    options = parser.parse_intermixed_args()
    options.output_dir = options.output_dir or Path(f"runs/overload-{options.seed}")
    paths = sorted(SCENARIO_DIRECTORY.glob("edge-*.toml"))
    all_names = [path.stem.removeprefix("edge-") for path in paths] + list(QUEUE_MS)
    # The limits of edge-overload are for the size that bench/scenarios gives it.
    all_names = [name for name in all_names if name not in ("link-unknown", "overload")]
    options.capacity = options.capacity or measure_match_capacity(options)
    runs = [create_run(name, options) for name in options.names or all_names]
    execute_runs(runs)
    results = [run.summarize_result() for run in runs]
    heading = (
        f"seed {options.seed}, capacity {options.capacity} (peak edge CPU/steal; ms)"
    )
    print(format_table(heading, results))
    return int(any(reasons for _, reasons in results))


if __name__ == "__main__":
    sys.exit(main())
