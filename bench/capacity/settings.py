"""The benchmark's command line."""

import argparse
import os
import resource
import shlex
from dataclasses import dataclass
from pathlib import Path

from .workloads import WORKLOADS

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")
LIVETIER = BUILD_DIRECTORY / "release" / "livetier"
ROOFLINE = BUILD_DIRECTORY / "release" / "livetier-roofline"
MAX_CONNECTIONS = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 1000


@dataclass(frozen=True)
class Settings:
    servers: list[str]
    workloads: list[str]
    server_cpus: list[int]
    cluster_cpus: list[int]
    fleet_cpus: list[int]
    repeats: int
    duration: float
    search_duration: float
    viewers: int | None
    initial_viewers: list[int]
    base_viewers: list[int]
    peer_gates: list[str]
    fleet_arguments: list[str]
    publish_arguments: list[str]
    install_only: bool
    base_port: int
    output: Path | None

    def get_initial_loads(self) -> dict[str, int]:
        return dict(zip(self.servers, self.initial_viewers, strict=False))

    def get_base_viewers(self, server: str) -> int:
        """The last value of `base_viewers` also applies to the remaining servers."""
        return self.base_viewers[: self.servers.index(server) + 1][-1]


def parse_cpus(text: str) -> list[int]:
    """Parses a CPU list such as `0-3,8`."""
    ranges = [item.split("-") for item in text.split(",")]
    return [cpu for ends in ranges for cpu in range(int(ends[0]), int(ends[-1]) + 1)]


def format_cpus(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


def parse_settings() -> Settings:
    cpus = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(
        prog="bench/run", formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add(
        "--servers",
        nargs="+",
        default=["livetier", "nginx", "roofline"],
        help="servers to measure in turn; NAME=PATH adds another build of livetier, and a suffix ,KEY=VALUE sets an environment variable or a net.* sysctl",
    )
    add("--workloads", nargs="+", choices=WORKLOADS, default=["steady", "thin"])
    add("--server-cpus", type=parse_cpus, default=cpus[2:4], help="the measured cores")
    add(
        "--cluster-cpus",
        type=parse_cpus,
        default=cpus[:2],
        help="cores of the origins, shields and publisher",
    )
    add("--fleet-cpus", type=parse_cpus, default=cpus[4:], help="cores of the players")
    add("--repeats", type=int, default=3, help="measurements of each server")
    add(
        "--duration",
        type=float,
        default=60,
        help="seconds for which the gates must hold",
    )
    add(
        "--search-duration",
        type=float,
        default=10,
        help="seconds of each trial that brackets the capacity; with 0, the load only falls from --initial-viewers",
    )
    add("--viewers", type=int, help="measure this load instead of searching")
    add(
        "--initial-viewers",
        nargs="+",
        type=int,
        default=[],
        help="the load at which the search starts, for each server in turn",
    )
    add(
        "--base-viewers",
        nargs="+",
        type=int,
        default=[4000],
        help="the constant audience of the workloads whose load is joins per second, for each server in turn",
    )
    add(
        "--peer-gates",
        nargs="+",
        default=[],
        help="judge the peers by these gates and promises only, such as on_time_percent P1",
    )
    add(
        "--fleet-arguments",
        type=shlex.split,
        default=[],
        help="appended to `livetier fleet`",
    )
    add(
        "--publish-arguments",
        type=shlex.split,
        default=[],
        help="appended to `livetier publish`",
    )
    add("--install-only", action="store_true", help="install the peers and exit")
    add("--base-port", type=int, default=9400, help="the first loopback port")
    add("--output", type=Path, help="a file to which each trial is appended as JSON")
    settings = Settings(**vars(parser.parse_args()))
    others = settings.cluster_cpus + settings.fleet_cpus
    if not settings.fleet_cpus or set(settings.server_cpus) & set(others):
        parser.error(
            "the server needs cores of its own, and the fleet at least one more"
        )
    unseeded = set(settings.servers) - {"roofline", *settings.get_initial_loads()}
    if unseeded and not settings.search_duration:
        parser.error("--search-duration 0 needs --initial-viewers for every server")
    return settings
