"""Measures clusters with many edges or many streams, as processes on this machine."""

import argparse
import tempfile
from pathlib import Path

from . import edges, pool, streams
from .cluster import Cluster


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/scaling/run", description=__doc__)
    parser.add_argument(
        "--program",
        type=lambda text: Path(text).resolve(),
        default="target/release/livetier",
        help="the livetier binary (default: %(default)s)",
    )
    parser.add_argument(
        "--data-dir",
        default="/dev/shm",
        help="the parent of the cluster's directory (default: %(default)s)",
    )
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("edges", help=edges.__doc__)
    command.set_defaults(benchmark=edges)
    command.add_argument("count", type=int, help="the number of configured edges")
    command.add_argument("--running", type=int, help="start only this many of them")
    command.add_argument("--viewers-per-edge", type=int, default=2)

    command = commands.add_parser("pool", help=pool.__doc__)
    command.set_defaults(benchmark=pool)
    command.add_argument("count", type=int, help="the number of members")
    command.add_argument("--shields", type=int, default=8)

    command = commands.add_parser("streams", help=streams.__doc__)
    command.set_defaults(benchmark=streams)
    command.add_argument("count", type=int, help="the number of streams, from 3")
    command.add_argument("--prefill", type=int, default=120, help="seconds of history")
    command.add_argument("--viewers", type=int, default=1, help="of the first stream")
    command.add_argument("--workload", choices=("steady", "match"), default="steady")
    command.add_argument("--origin-round-trip-ms", type=int, default=0)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(
        prefix="livetier-scaling-", dir=arguments.data_dir
    ) as directory:
        nodes = arguments.benchmark.list_nodes(arguments)
        cluster = Cluster(arguments.program, Path(directory), nodes)
        try:
            arguments.benchmark.run_benchmark(arguments, cluster)
        finally:
            cluster.kill_processes(cluster.processes)


if __name__ == "__main__":
    main()
