"""Summarizes the hosts' samples: where each tier's time goes in each period of the event."""

import json
import statistics
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from . import plan, sampler

Totals = defaultdict[str, float]

PERIODS_S = {
    "steady": (plan.SHIELD_SILENCE_S[1] + 2, plan.SHIELD_SILENCE_S[1] + 12),
    "provider's loss": (plan.PROVIDER_LOSS_S[0], plan.PROVIDER_LOSS_S[0] + 4),
    "one provider": (plan.PROVIDER_LOSS_S[0] + 10, plan.PROVIDER_LOSS_S[1]),
    "rewind surge": (plan.REWIND_SURGE_S, plan.REWIND_SURGE_S + 10),
}


def compute_cpu_percent(totals: Totals, *names: str) -> float:
    available_s = sum(totals[f"{state}_s"] for state in sampler.CPU_STATES)
    return 100 * sum(totals[name] for name in names) / available_s


def compute_rate(totals: Totals, name: str, scale: float = 100) -> float:
    return scale * totals[name] / totals["sample_count"]


COLUMNS: dict[str, Callable[[Totals], float]] = {
    "Program, % of CPUs": lambda t: compute_cpu_percent(t, "program_cpu_s"),
    "Tap": lambda t: compute_cpu_percent(t, "tap_cpu_s"),
    "Other processes": lambda t: compute_cpu_percent(t, "other_cpu_s"),
    "Steal": lambda t: compute_cpu_percent(t, "steal_s"),
    "Idle": lambda t: compute_cpu_percent(t, "idle_s", "iowait_s"),
    "Run queue": lambda t: compute_cpu_percent(t, "program_run_queue_s"),
    "Program's busiest thread, %": lambda t: compute_rate(t, "max_program_thread_s"),
    "Busiest other thread": lambda t: compute_rate(t, "max_other_thread_s"),
    "Disk busy, %": lambda t: compute_rate(t, "max_disk_s"),
    "A connection sends, %": lambda t: 100 * t["sending_s"] / max(t["connections"], 1),
    "Sent, Mbit/s": lambda t: compute_rate(t, "max_sent_bytes", 8e-6),
    "Received": lambda t: compute_rate(t, "max_received_bytes", 8e-6),
    "Retransmitted, %": lambda t: 100 * t["retransmissions"] / max(t["segments"], 1),
}


def format_usage(directory: Path, results: Path, start_at: float) -> str:
    """Returns a Markdown table with the median and the highest host of each tier."""
    samples = read_samples(results)
    members = plan.read_members(directory / "members.txt")
    rows = [["Period", "Tier", *COLUMNS], ["---"] * (len(COLUMNS) + 2)]
    for period, (start_s, end_s) in PERIODS_S.items():
        for role in ("origin", "shield", "edge", "fleet"):
            hosts = [
                sum_samples(samples[member.host], start_at + start_s, start_at + end_s)
                for member in plan.select_role(members, role)
                if not is_stopped(member, members, start_s)
            ]
            hosts = [totals for totals in hosts if totals]
            if hosts:
                cells = [format_cell(list(map(c, hosts))) for c in COLUMNS.values()]
                rows.append([period, f"{role} ({len(hosts)})", *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def is_stopped(member: plan.Member, members: list[plan.Member], time_s: float) -> bool:
    return any(
        fault.kind == "kill" and fault.start_s <= time_s < fault.end_s
        for fault in plan.list_faults(member, members)
    )


def read_samples(results: Path) -> defaultdict[str, list[dict[str, float]]]:
    samples = defaultdict(list)
    for path in results.rglob(f"*{sampler.FILE_SUFFIX}"):
        host = path.name.removesuffix(sampler.FILE_SUFFIX)
        samples[host] = list(map(json.loads, path.read_text().splitlines()))
    return samples


def sum_samples(samples: list[dict[str, float]], start: float, end: float) -> Totals:
    totals: Totals = defaultdict(float)
    for sample in samples:
        if start < int(sample["time"]) <= end:
            totals["sample_count"] += 1
            for name, value in sample.items():
                totals[name] += value
    return totals


def format_cell(values: list[float]) -> str:
    digits = 1 if max(values) < 10 else 0
    return f"{statistics.median(values):.{digits}f} ({max(values):.{digits}f})"
