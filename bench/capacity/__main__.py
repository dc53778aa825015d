"""Measures the servers alternately and prints their capacities and ratios."""

from .search import confirm_capacity, run_valid_trial, search_capacity
from .servers import PEERS, install_nginx
from .settings import Settings, parse_settings
from .summary import LEGEND, format_summary
from .trial import Trial, run_roofline


def measure_workload(settings: Settings, workload: str) -> list[list[Trial]]:
    """Returns each server's results. Servers alternate, so that machine noise affects all."""
    estimates: dict[str, Trial] = {}

    def measure_server(server: str) -> Trial:
        if server == "roofline":
            return run_roofline(settings, workload)
        if settings.viewers:
            return run_valid_trial(
                settings, server, workload, settings.viewers, settings.duration
            )
        if not settings.search_duration:
            load = settings.get_initial_loads()[server]
            return confirm_capacity(settings, server, workload, load)
        if server not in estimates:
            estimates[server] = search_capacity(settings, server, workload)
            if settings.search_duration >= settings.duration:
                return estimates[server]
        return confirm_capacity(settings, server, workload, estimates[server].load)

    rounds = [
        [measure_server(server) for server in settings.servers]
        for _ in range(settings.repeats)
    ]
    return [list(trials) for trials in zip(*rounds, strict=True)]


def main() -> None:
    settings = parse_settings()
    if PEERS.keys() & settings.servers:
        install_nginx()
    if settings.install_only:
        return
    results = [measure_workload(settings, workload) for workload in settings.workloads]
    print(f"\nResults ({LEGEND})")
    for workload_results in results:
        for trials in workload_results:
            print(format_summary(trials, workload_results[0]))


if __name__ == "__main__":
    main()
