"""Formats all runs of one server as one line."""

import statistics
from collections.abc import Iterable

from .trial import Trial

LEGEND = (
    "each run; µs: CPU time per viewer and part interval; lag: p99 in ms; join: p50 in ms;"
    " KiB per viewer; x: the first server's median load over this one's"
)


def format_summary(trials: list[Trial], reference_trials: list[Trial]) -> str:
    first = trials[0]
    fields = [
        f"{first.workload} {first.server}",
        format_values(first.unit, (trial.load_per_core for trial in trials)),
        format_values("µs", (trial.cpu_us for trial in trials)),
    ]
    if first.measurements:
        for label, name in (("lag", "lag_p99_ms"), ("join", "join_p50_ms")):
            values = (trial.measurements.get(name, 0.0) for trial in trials)
            fields.append(format_values(label, values))
        fields.append(format_values("KiB", (trial.memory_kib for trial in trials)))
    ratio = compute_median_load(reference_trials) / compute_median_load(trials)
    if ratio != 1:
        fields.append(f"x{ratio:.2f}")
    if failed_trials := [trial for trial in trials if trial.failures]:
        names = {text.split()[0] for trial in failed_trials for text in trial.failures}
        fields.append(f"{len(failed_trials)} FAILED: {' '.join(sorted(names))}")
    return "; ".join(fields)


def format_values(label: str, values: Iterable[float]) -> str:
    texts = (f"{value:.1f}" if value < 100 else f"{value:.0f}" for value in values)
    return f"{label} {' '.join(texts)}"


def compute_median_load(trials: list[Trial]) -> float:
    return statistics.median(trial.load_per_core for trial in trials)
