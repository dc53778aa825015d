"""One measurement: one server under one load."""

import json
import subprocess
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from .cluster import STREAM, Cluster, start_cluster
from .processes import read_usage, start_process
from .servers import PEERS, start_edge
from .settings import (
    LIVETIER,
    MAX_CONNECTIONS,
    ROOFLINE,
    SIZE_SCALES,
    Settings,
    format_cpus,
)

PART_INTERVAL_US = 333_333
ARRIVALS_PER_CORE_SECOND = 300
MIN_RAMP_S = 4
ROOFLINE_VIEWERS_PER_CORE = 3000


@dataclass(frozen=True)
class Trial:
    server: str
    workload: str
    viewers_per_core: float
    cpu_us: float
    """CPU time per viewer and part interval, kernel included."""
    failures: tuple[str, ...] = ()
    """The gates that were missed and the promises that were broken."""
    memory_kib: float | None = None
    """Growth of user-space memory per viewer."""
    measurements: dict[str, float] | None = None
    """The fleet's figures."""

    def __str__(self) -> str:
        text = f"{self.workload:6} {self.server:9} {self.viewers_per_core:6.0f} viewers/core {self.cpu_us:6.1f} µs"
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
    settings: Settings, server: str, workload: str, viewers: int, duration_s: float
) -> Trial:
    name, _, other_program = server.partition("=")
    program = Path(other_program).resolve() if other_program else LIVETIER
    start_server = start_edge if other_program or name == "livetier" else PEERS[name]
    with (
        start_cluster(settings, program, workload) as cluster,
        start_server(cluster, settings.server_cpus) as pid,
    ):
        cpu_cores, memory_kib = run_fleet(settings, cluster, pid, viewers, duration_s)
        report = json.loads((cluster.directory / "fleet.out").read_text())
    trial = Trial(
        server=name,
        workload=workload,
        viewers_per_core=viewers / len(settings.server_cpus),
        cpu_us=cpu_cores * PART_INTERVAL_US / viewers,
        failures=tuple(report["failures"]),
        memory_kib=memory_kib / viewers,
        measurements=report["measurements"],
    )
    return record_trial(settings, trial)


def run_roofline(settings: Settings, workload: str) -> Trial:
    viewers = min(
        ROOFLINE_VIEWERS_PER_CORE * len(settings.server_cpus), MAX_CONNECTIONS // 2
    )
    options = [
        f"--server-cpus={format_cpus(settings.server_cpus)}",
        f"--client-cpus={format_cpus(settings.fleet_cpus)}",
        f"--size-scale={SIZE_SCALES[workload]}",
        f"--viewers={viewers}",
    ]
    result = json.loads(subprocess.check_output([str(ROOFLINE), *options]))
    return record_trial(
        settings,
        Trial(
            "roofline",
            workload,
            result["viewers_per_core"],
            result["cpu_us_per_viewer_interval"],
        ),
    )


def run_fleet(
    settings: Settings,
    cluster: Cluster,
    server_pid: int,
    viewers: int,
    duration_s: float,
) -> tuple[float, int]:
    """Plays the stream. Returns the server's busy cores after the ramp and its memory growth."""
    ramp_s = max(
        MIN_RAMP_S,
        round(viewers / len(settings.server_cpus) / ARRIVALS_PER_CORE_SECOND),
    )
    options = [
        f"{cluster.https_url}/live/{STREAM}/master.m3u8",
        f"--ca-certificate={cluster.ca_certificate}",
        f"--viewers={viewers}",
        f"--ramp={ramp_s}",
        f"--duration={ramp_s + duration_s}",
        f"--threads={len(settings.fleet_cpus)}",
        "--json",
        *settings.fleet_arguments,
    ]
    log_path = cluster.directory / "fleet.log"
    idle = read_usage(server_pid)
    # A whole number of segments, which ends before the viewers leave.
    sample_s = (duration_s - 2) // 2 * 2
    with start_process(
        [LIVETIER, "fleet", *options], settings.fleet_cpus, log_path
    ) as fleet:
        time.sleep(ramp_s + 1)
        first = read_usage(server_pid)
        time.sleep(sample_s)
        last = read_usage(server_pid)
        if fleet.wait() not in (0, 1):
            raise RuntimeError(f"the fleet failed:\n{log_path.read_text()}")
    return (
        last.cpu_seconds - first.cpu_seconds
    ) / sample_s, last.memory_kib - idle.memory_kib


def record_trial(settings: Settings, trial: Trial) -> Trial:
    print(f"  {trial}", flush=True)
    if settings.output:
        with settings.output.open("a") as output:
            print(json.dumps(asdict(trial)), file=output)
    return trial
