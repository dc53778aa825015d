"""The loads that the benchmark can apply."""

import dataclasses
from dataclasses import dataclass, field

THIN_SIZE_SCALE = 0.02
ROUND_TRIP_MS = 40


@dataclass(frozen=True)
class NetworkPath:
    """A veth pair with MTU 1500 between the server and the fleet."""

    pacing_mbit: tuple[int, ...] = ()
    """The connections get these pacing rates in rotation, and the bursts of ROUND_TRIP_MS."""
    splits_bursts: bool = False
    """The clients receive and acknowledge packets instead of whole bursts."""
    bottleneck_mbit: int = 0
    """Each connection crosses a link of this rate, with a real delay of ROUND_TRIP_MS."""
    queue_ms: int = 20


@dataclass(frozen=True)
class Workload:
    size_scale: float = 1.0
    audience: dict[str, object] = field(default_factory=dict)
    """Keys of the fleet's audience group."""
    publish_arguments: tuple[str, ...] = ("--prefill=40", "--window=60")
    stream_count: int = 1
    """Stream k of several gets a share of the viewers in proportion to 1/k."""
    is_cleartext: bool = False
    path: NetworkPath | None = None
    """None is loopback."""
    connections_per_viewer: float = 1
    is_load_join_rate: bool = False
    """The load is the number of viewers that are replaced each second, in a constant audience."""
    scenario: str | None = None
    """A file in scenarios/ that replaces all of the above. Peers cannot run it."""
    edge_count: int = 1
    """The scenario's edges divide the server's CPUs, and only the last one that runs is counted."""


HTTP1 = Workload(audience={"http": "http1"}, connections_per_viewer=4)
INTERNET_MBIT = (25, 50, 200, 50, 25, 200, 50, 25, 200, 50)

WORKLOADS = {
    "steady": Workload(),
    "thin": Workload(THIN_SIZE_SCALE),
    "match": Workload(scenario="match.toml", connections_per_viewer=1.3),
    # Give it 4 --server-cpus.
    "failover": Workload(
        scenario="match-failover.toml", connections_per_viewer=1.3, edge_count=2
    ),
    "veth": Workload(path=NetworkPath()),
    "internet": Workload(path=NetworkPath(INTERNET_MBIT)),
    "internet-packets": Workload(path=NetworkPath(INTERNET_MBIT, splits_bursts=True)),
    # What large bursts cost. Run them with --viewers, up to about 40: the delay line limits them.
    "short-queue-50": Workload(path=NetworkPath(bottleneck_mbit=50)),
    "short-queue-25": Workload(path=NetworkPath(bottleneck_mbit=25)),
    "short-queue-10": Workload(path=NetworkPath(bottleneck_mbit=10)),
    "tiny-queue-25": Workload(path=NetworkPath(bottleneck_mbit=25, queue_ms=5)),
    "deep-queue-25": Workload(path=NetworkPath(bottleneck_mbit=25, queue_ms=100)),
    "multiplexed": Workload(
        THIN_SIZE_SCALE, {"players_per_connection": 25}, connections_per_viewer=1 / 25
    ),
    # `steady` for more viewers than the open-file limit allows.
    "paired": Workload(
        audience={"players_per_connection": 2}, connections_per_viewer=1 / 2
    ),
    "http1": HTTP1,
    "cleartext": dataclasses.replace(HTTP1, is_cleartext=True),
    "segments": Workload(audience={"whole_segment_share": 1}, connections_per_viewer=4),
    "rewind": Workload(
        audience={"dvr_share": 1, "rewind_share": 1},
        publish_arguments=("--prefill=90", "--window=120"),
    ),
    "window": Workload(
        audience={"dvr_share": 0.3},
        publish_arguments=(
            "--prefill=7200",
            "--prefill-size-scale=0.001",
            "--window=7200",
        ),
    ),
    "streams": Workload(
        THIN_SIZE_SCALE,
        publish_arguments=("--prefill=14", "--window=60"),
        stream_count=50,
    ),
    "churn": Workload(audience={"churn_per_s": 0.4}),
    "joins": Workload(is_load_join_rate=True),
    "thin-joins": Workload(THIN_SIZE_SCALE, is_load_join_rate=True),
    "slow": Workload(
        audience={"limited_share": 1, "limited_rate_factor": 3, "link_delay_ms": 20}
    ),
    "small-window": Workload(audience={"window_bytes": 65_535}),
}
