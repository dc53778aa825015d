"""Finds the largest audience for which every gate holds."""

import math

from .settings import MAX_CONNECTIONS, Settings
from .trial import PART_INTERVAL_US, Trial, run_trial
from .workloads import WORKLOADS

INITIAL_VIEWERS_PER_CORE = 400
RESOLUTION = 1.05
# A server that fails with this few viewers is not limited by its capacity.
MIN_VIEWERS = 100
MAX_CONFIRMATIONS = 6


def estimate_capacity(settings: Settings, server: str, workload: str) -> int:
    """Brackets the capacity with short trials, and returns the largest audience that passed."""
    core_count = len(settings.server_cpus)
    passed, failed = MIN_VIEWERS, math.inf
    max_viewers = int(MAX_CONNECTIONS / WORKLOADS[workload].connections_per_viewer)
    initial_viewers = dict(
        zip(settings.servers, settings.initial_viewers, strict=False)
    )
    viewers = initial_viewers.get(server, INITIAL_VIEWERS_PER_CORE * core_count)
    while failed > passed * RESOLUTION + 1 and passed < max_viewers:
        trial = run_trial(settings, server, workload, viewers, settings.search_duration)
        if trial.failures:
            failed = viewers
        else:
            passed = viewers
        if failed == math.inf:
            saturation = core_count * PART_INTERVAL_US / trial.cpu_us
            viewers = min(round(max(0.9 * saturation, 1.1 * passed)), max_viewers)
        else:
            viewers = round(max((passed + failed) / 2, 0.8 * failed))
    return passed


def confirm_capacity(
    settings: Settings, server: str, workload: str, viewers: int
) -> Trial:
    """Lowers the audience from `viewers` until the gates hold for the full duration."""
    for attempt in range(1, MAX_CONFIRMATIONS + 1):
        trial = run_trial(settings, server, workload, viewers, settings.duration)
        if not trial.failures:
            break
        viewers = int(viewers / RESOLUTION**attempt)
    return trial
