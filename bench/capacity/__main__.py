"""Measures the servers alternately and prints their capacities and ratios."""

import statistics

from .search import confirm_capacity, estimate_capacity
from .servers import PEERS, install_nginx
from .settings import Settings, parse_settings
from .trial import Trial, run_roofline, run_trial


def measure_workload(settings: Settings, workload: str) -> list[list[Trial]]:
    """Returns each server's results. Servers alternate, so that machine noise affects all."""
    estimates: dict[str, int] = {}

    def measure_server(server: str) -> Trial:
        if server == "roofline":
            return run_roofline(settings, workload)
        if settings.viewers:
            return run_trial(
                settings, server, workload, settings.viewers, settings.duration
            )
        if server not in estimates:
            estimates[server] = estimate_capacity(settings, server, workload)
        return confirm_capacity(settings, server, workload, estimates[server])

    rounds = [
        [measure_server(server) for server in settings.servers]
        for _ in range(settings.repeats)
    ]
    return [list(trials) for trials in zip(*rounds, strict=True)]


def print_summary(results: list[list[Trial]]) -> None:
    medians = [
        statistics.median(trial.viewers_per_core for trial in trials)
        for trials in results
    ]
    for trials, median in zip(results, medians, strict=True):
        print(*trials, sep="\n")
        if median != medians[0]:
            print(
                f"  {results[0][0].server} / {trials[0].server}: {medians[0] / median:.2f}"
            )


def main() -> None:
    settings = parse_settings()
    if PEERS.keys() & settings.servers:
        install_nginx()
    if settings.install_only:
        return
    results = [measure_workload(settings, workload) for workload in settings.workloads]
    print("\nResults (µs: CPU time per viewer and part interval; lag: p50/p99)")
    for workload_results in results:
        print_summary(workload_results)


if __name__ == "__main__":
    main()
