"""One measurement: one server under one load."""

import json
import math
import os
import subprocess
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from .audience import run_fleet, run_scenario
from .cluster import start_cluster
from .network import enter_network
from .processes import read_busy_seconds
from .servers import PEERS, start_server
from .settings import LIVETIER, MAX_CONNECTIONS, ROOFLINE, Settings, format_cpus
from .workloads import WORKLOADS

PART_INTERVAL_US = 333_333
SEGMENT_S = 2
ROOFLINE_VIEWERS_PER_CORE = 3000
ROOFLINE_PACED_VIEWERS_PER_CORE = 1500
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
        if "burst_kb" in self.measurements:
            text += (
                ", {burst_kb:.1f} kB/burst, {retransmission_percent:.2f}% retransmitted,"
                " {stall_free_percent:.1f}% stall-free"
            ).format_map({"stall_free_percent": 0, **self.measurements})
        return f"{text}; FAILED: {'; '.join(self.failures)}" if self.failures else text


def run_trial(
    settings: Settings, specification: str, workload: str, load: int, duration_s: float
) -> Trial:
    """`specification` is a peer, `livetier` or NAME=PATH, followed by any number of `,KEY=VALUE`.
    A key that starts with `net.` is a sysctl, and any other is an environment variable."""
    server, *assignments = specification.split(",")
    values = dict(assignment.split("=", 1) for assignment in assignments)
    sysctls = {key: value for key, value in values.items() if key.startswith("net.")}
    environment = {key: values[key] for key in values.keys() - sysctls.keys()}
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
        with (
            enter_network(settings, definition.path, sysctls) as network,
            start_cluster(settings, program, definition) as cluster,
        ):
            environment |= network.server_environment
            if other_program or name == "livetier":
                running = start_server(
                    cluster.edge_command, cluster, settings.server_cpus, environment
                )
            else:
                running = PEERS[name](cluster, settings.server_cpus, environment)
            with running as pid:
                outcome = run_fleet(
                    settings, cluster, network, definition, pid, viewers, duration_s
                )
    failures = outcome.failures
    core_count = len(settings.server_cpus) // definition.edge_count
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
    path = WORKLOADS[workload].path
    viewers_per_core = (
        ROOFLINE_PACED_VIEWERS_PER_CORE
        if path and path.pacing_mbit
        else ROOFLINE_VIEWERS_PER_CORE
    )
    viewers = min(viewers_per_core * len(settings.server_cpus), MAX_CONNECTIONS // 2)
    options = [
        f"--server-cpus={format_cpus(settings.server_cpus)}",
        f"--client-cpus={format_cpus(settings.fleet_cpus)}",
        f"--size-scale={WORKLOADS[workload].size_scale}",
        f"--viewers={viewers}",
        f"--segments={math.ceil(min(settings.duration, MAX_ROOFLINE_S) / SEGMENT_S)}",
    ]
    with enter_network(settings, path, {}) as network:
        if network.fleet_namespace:
            options.append(f"--client-namespace=/run/netns/{network.fleet_namespace}")
        with subprocess.Popen(
            [ROOFLINE, *options],
            stdout=subprocess.PIPE,
            env={**os.environ, **network.server_environment},
        ) as process:
            # The loop prints one line at the start of its measurement, and one at the end.
            (_, start_s), (line, end_s) = (
                (line, read_busy_seconds(settings.server_cpus))
                for line in process.stdout or ()
            )
    result = json.loads(line)
    cpu_s = end_s - start_s if path else result["cpu_s"]
    cpu_us = 1e6 * cpu_s / result["response_count"]
    return record_trial(
        settings,
        Trial(
            "roofline",
            workload,
            len(settings.server_cpus),
            PART_INTERVAL_US / cpu_us,
            cpu_us,
        ),
    )


def record_trial(settings: Settings, trial: Trial) -> Trial:
    print(f"  {trial}", flush=True)
    if settings.output:
        with settings.output.open("a") as output:
            print(json.dumps(asdict(trial)), file=output)
    return trial
