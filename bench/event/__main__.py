"""The command line: prepare the event, run one host's share, and check the merged results."""

import argparse
import asyncio
import subprocess
from pathlib import Path

from .host import Host
from .plan import read_members
from .prepare import create_cluster, write_audiences, write_streams
from .report import write_run_file
from .usage import format_usage


def parse_round_trip(text: str) -> tuple[str, float]:
    region, _, milliseconds = text.partition("=")
    return region, float(milliseconds)


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="bench/event/run")
    parser.add_argument(
        "--program", type=Path, default="livetier", help="the livetier program"
    )
    parser.add_argument(
        "directory", type=Path, help="the event's directory, which every host needs"
    )
    commands = parser.add_subparsers(dest="command", required=True)

    add = commands.add_parser(
        "prepare", help="write the event's directory"
    ).add_argument
    add(
        "hosts",
        type=Path,
        help="the list of `livetier init`, with the further roles fleet and publisher",
    )
    add("--data-dir", default="data", help="the nodes' data directory on each host")
    add("--players", type=int, default=3_000_000)
    add("--players-per-connection", type=int, default=100)
    add("--dvr-share", type=float, default=0.3, help="players of the 2-hour playlist")
    add("--rewind-share", type=float, default=0.2, help="players in the rewind surge")
    add(
        "--muxed-audio",
        action="store_true",
        help="give the thin stream no audio track, which halves its requests",
    )
    add(
        "--full-size-scale",
        type=float,
        default=1,
        help="multiplies the part sizes of the second stream",
    )

    add = commands.add_parser("start", help="run this host's share").add_argument
    add("--host", required=True, help="this host, as the list names it")
    add(
        "--start-at",
        type=float,
        required=True,
        help="the Unix time at which the players start",
    )
    add("--output-dir", type=Path, required=True)

    add = commands.add_parser(
        "check", help="judge the results and write the report"
    ).add_argument
    add("results", type=Path, help="holds every host's output directory")
    add(
        "--round-trip",
        type=parse_round_trip,
        nargs="*",
        default=[],
        metavar="REGION=MS",
    )
    add("--clock-error-ms", type=float, required=True)

    add = commands.add_parser(
        "usage", help="print where each tier's time went"
    ).add_argument
    add("results", type=Path, help="holds every host's output directory")
    add("--start-at", type=float, required=True, help="as for `start`")
    return parser


def main() -> int:
    arguments = build_parser().parse_args()
    program, directory = arguments.program, arguments.directory
    match arguments.command:
        case "prepare":
            create_cluster(program, arguments.hosts, directory, arguments.data_dir)
            thin_settings = {
                key: getattr(arguments, key)
                for key in ("players_per_connection", "dvr_share", "rewind_share")
            }
            write_audiences(directory, arguments.players, thin_settings)
            write_streams(directory, arguments.muxed_audio, arguments.full_size_scale)
        case "start":
            arguments.output_dir.mkdir(parents=True, exist_ok=True)
            members = read_members(directory / "members.txt")
            host = Host(
                program, directory, arguments.output_dir, arguments.start_at, members
            )
            asyncio.run(host.run_members(arguments.host))
        case "usage":
            print(format_usage(directory, arguments.results, arguments.start_at))
        case _:
            path = write_run_file(
                directory,
                arguments.results,
                dict(arguments.round_trip),
                arguments.clock_error_ms,
            )
            return subprocess.call([program, "check", arguments.results, "--run", path])
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
