"""One measurement: one server under one load."""

import json
import math
import subprocess
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from .audience import run_fleet, run_scenario
from .cluster import start_cluster
from .servers import PEERS, start_server
from .settings import LIVETIER, MAX_CONNECTIONS, ROOFLINE, Settings, format_cpus
from .workloads import WORKLOADS

PART_INTERVAL_US = 333_333
SEGMENT_S = 2
ROOFLINE_VIEWERS_PER_CORE = 3000
MAX_ROOFLINE_S = 16


@dataclass(frozen=True)
class Trial:
    server: str
    workload: str
    core_count: int
    viewers_per_core: float
    cpu_us: float
    """CPU time per viewer and part interval, kernel included."""
    joins_per_core: float = 0
    """Joins per second, in a workload whose load is the join rate."""
    failures: tuple[str, ...] = ()
    """The gates that were missed and the promises that were broken."""
    memory_kib: float = 0
    """Growth of user-space memory per viewer."""
    measurements: dict[str, float] = field(default_factory=dict)
    """The fleet's figures."""

    @property
    def load_per_core(self) -> float:
        return self.joins_per_core or self.viewers_per_core

    @property
    def load(self) -> int:
        return round(self.load_per_core * self.core_count)

    @property
    def unit(self) -> str:
        return "joins/s/core" if self.joins_per_core else "viewers/core"

    @property
    def utilization(self) -> float:
        return self.viewers_per_core * self.cpu_us / PART_INTERVAL_US

    def __str__(self) -> str:
        text = f"{self.workload:6} {self.server:9} {self.load_per_core:6.0f} {self.unit} {self.cpu_us:6.1f} µs"
        if self.measurements:
            values = {
                name: self.measurements.get(name, 0.0)
                for name in (
                    "edge_gbit_per_s",
                    "edge_requests_per_s",
                    "lag_p50_ms",
                    "lag_p99_ms",
                )
            }
            text += " {:5.1f} Gbit/s {:6.0f} requests/s, lag {:.0f}/{:.0f} ms".format(
                *values.values()
            )
            text += f", {self.memory_kib:.1f} KiB/viewer"
        return f"{text}; FAILED: {'; '.join(self.failures)}" if self.failures else text


def run_trial(
    settings: Settings, specification: str, workload: str, load: int, duration_s: float
) -> Trial:
    """`specification` is a peer, `livetier` or NAME=PATH, followed by any number of `,VARIABLE=VALUE`."""
    server, *assignments = specification.split(",")
    environment = dict(assignment.split("=", 1) for assignment in assignments)
    name, _, other_program = server.partition("=")
    program = Path(other_program).resolve() if other_program else LIVETIER
    definition, viewers = WORKLOADS[workload], load
    if definition.is_load_join_rate:
        viewers = settings.get_base_viewers(specification)
        audience = {**definition.audience, "churn_per_s": load / viewers}
        definition = replace(definition, audience=audience)
    if definition.scenario:
        if name in PEERS:
            raise ValueError(f"{name} cannot run the {workload} workload")
        outcome = run_scenario(
            settings, definition.scenario, program, environment, viewers
        )
    else:
        with start_cluster(settings, program, definition) as cluster:
            if other_program or name == "livetier":
                running = start_server(
                    cluster.edge_command, cluster, settings.server_cpus, environment
                )
            else:
                running = PEERS[name](cluster, settings.server_cpus)
            with running as pid:
                outcome = run_fleet(
                    settings, cluster, definition, pid, viewers, duration_s
                )
    failures, core_count = outcome.failures, len(settings.server_cpus)
    if name in PEERS and settings.peer_gates:
        prefixes = ("void", *settings.peer_gates)
        failures = tuple(text for text in failures if text.startswith(prefixes))
    trial = Trial(
        server=name,
        workload=workload,
        core_count=core_count,
        viewers_per_core=viewers / core_count,
        joins_per_core=load / core_count if definition.is_load_join_rate else 0,
        cpu_us=outcome.cpu_cores * PART_INTERVAL_US / viewers,
        failures=failures,
        memory_kib=outcome.memory_kib / viewers,
        measurements=outcome.measurements,
    )
    return record_trial(settings, trial)


def run_roofline(settings: Settings, workload: str) -> Trial:
    viewers = min(
        ROOFLINE_VIEWERS_PER_CORE * len(settings.server_cpus), MAX_CONNECTIONS // 2
    )
    options = [
        f"--server-cpus={format_cpus(settings.server_cpus)}",
        f"--client-cpus={format_cpus(settings.fleet_cpus)}",
        f"--size-scale={WORKLOADS[workload].size_scale}",
        f"--viewers={viewers}",
        f"--segments={math.ceil(min(settings.duration, MAX_ROOFLINE_S) / SEGMENT_S)}",
    ]
    result = json.loads(subprocess.check_output([str(ROOFLINE), *options]))
    return record_trial(
        settings,
        Trial(
            "roofline",
            workload,
            len(settings.server_cpus),
            result["viewers_per_core"],
            result["cpu_us_per_viewer_interval"],
        ),
    )


def record_trial(settings: Settings, trial: Trial) -> Trial:
    print(f"  {trial}", flush=True)
    if settings.output:
        with settings.output.open("a") as output:
            print(json.dumps(asdict(trial)), file=output)
    return trial
