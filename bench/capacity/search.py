"""Finds the largest load for which every gate holds."""

import math

from .settings import MAX_CONNECTIONS, Settings
from .trial import Trial, run_trial
from .workloads import WORKLOADS

INITIAL_LOAD_PER_CORE = 400
RESOLUTION = 1.05
MAX_STEP = 1.4
# A server that fails with this load is not limited by its capacity.
MIN_LOAD = 50
MAX_CONFIRMATIONS = 6
# Without an initial load, the second trial aims at this CPU utilization.
TARGET_UTILIZATION = 0.9


def search_capacity(settings: Settings, server: str, workload: str) -> Trial:
    """Brackets the capacity with growing steps, and then bisects. Returns the trial with the
    largest load that passed, or the last trial if none did."""
    max_load = int(MAX_CONNECTIONS / WORKLOADS[workload].connections_per_viewer)
    if WORKLOADS[workload].is_load_join_rate:
        max_load = settings.get_base_viewers(server)
    initial_loads = settings.get_initial_loads()
    load = initial_loads.get(server, INITIAL_LOAD_PER_CORE * len(settings.server_cpus))
    passed, failed_load, step = None, math.inf, RESOLUTION
    while True:
        load = min(load, max_load)
        trial = run_valid_trial(
            settings, server, workload, load, settings.search_duration
        )
        if trial.failures:
            failed_load = load
        else:
            passed = trial
        if passed is None:
            load = math.ceil(load / step)
            if load < MIN_LOAD:
                return trial
        elif passed.load == max_load or failed_load <= passed.load * RESOLUTION + 1:
            return passed
        elif failed_load < math.inf:
            load = round(math.sqrt(passed.load * failed_load))
        elif server in initial_loads:
            load = int(load * step)
        else:
            load = int(load * max(step, TARGET_UTILIZATION / trial.utilization))
        step = min(step * step, MAX_STEP)


def confirm_capacity(
    settings: Settings, server: str, workload: str, load: int
) -> Trial:
    """Lowers `load` until the gates hold for the full duration."""
    for attempt in range(1, MAX_CONFIRMATIONS + 1):
        trial = run_valid_trial(settings, server, workload, load, settings.duration)
        load = int(load / RESOLUTION**attempt)
        if not trial.failures or load < MIN_LOAD:
            break
    return trial


def run_valid_trial(
    settings: Settings, server: str, workload: str, load: int, duration_s: float
) -> Trial:
    """Repeats a void trial once, because the fleet's own lag says nothing about the server's gates.
    A broken promise counts in any trial."""
    trial = run_trial(settings, server, workload, load, duration_s)
    has_violation = any(text.startswith("P") for text in trial.failures)
    if "void" in trial.failures and not has_violation:
        return run_trial(settings, server, workload, load, duration_s)
    return trial
