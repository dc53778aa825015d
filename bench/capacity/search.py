"""Finds the largest audience for which every gate holds."""

import math

from .settings import MAX_CONNECTIONS, Settings
from .trial import PART_INTERVAL_US, Trial, run_trial

INITIAL_VIEWERS_PER_CORE = 400
RESOLUTION = 1.05


def estimate_capacity(settings: Settings, server: str, workload: str) -> int:
    """Brackets the capacity with short trials, and returns the largest audience that passed."""
    core_count = len(settings.server_cpus)
    passed, failed = 1, math.inf
    viewers = INITIAL_VIEWERS_PER_CORE * core_count
    while failed > passed * RESOLUTION + 1 and passed < MAX_CONNECTIONS:
        trial = run_trial(settings, server, workload, viewers, settings.search_duration)
        if trial.failures:
            failed = viewers
        else:
            passed = viewers
        if failed == math.inf:
            saturation = core_count * PART_INTERVAL_US / trial.cpu_us
            viewers = min(round(max(0.9 * saturation, 1.15 * passed)), MAX_CONNECTIONS)
        else:
            viewers = round(max((passed + failed) / 2, 0.8 * failed))
    return passed


def confirm_capacity(
    settings: Settings, server: str, workload: str, viewers: int
) -> Trial:
    """Lowers the audience from `viewers` until the gates hold for the full duration."""
    while True:
        trial = run_trial(settings, server, workload, viewers, settings.duration)
        viewers = int(viewers / RESOLUTION)
        if not trial.failures or viewers == 0:
            return trial
