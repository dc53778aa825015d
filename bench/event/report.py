"""Builds the run file from the faults that the hosts and the operator recorded."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from .prepare import read_nodes

# Records of one kind that start within this time are one fault with several targets.
MERGE_WINDOW_S = 2


def write_run_file(
    directory: Path,
    results: Path,
    round_trips_ms: dict[str, float],
    clock_error_ms: float,
) -> Path:
    text = f'name = "cup final"\nclock_error_ms = {clock_error_ms}\n'
    for node in read_nodes(directory).values():
        entry: dict[str, object] = {
            key: node[key]
            for key in ("name", "role", "region", "provider")
            if key in node
        }
        entry["origin_delay_ms"] = round_trips_ms.get(node["region"], 0) / 2
        entry["addresses"] = [node["https"]["advertise"]] if "https" in node else []
        text += format_table("node", entry)
    text += "".join(format_table("fault", fault) for fault in read_faults(results))
    path = results / "run.toml"
    path.write_text(text)
    return path


def read_faults(results: Path) -> list[dict[str, Any]]:
    lines = [
        line
        for path in results.rglob("faults.jsonl")
        for line in path.read_text("utf-8-sig").splitlines()
        if line.strip()
    ]
    faults: list[dict[str, Any]] = []
    for record in sorted(map(json.loads, lines), key=lambda record: record["start"]):
        previous = faults[-1] if faults else None
        if (
            previous
            and previous["kind"] == record["kind"]
            and "peers" not in record
            and record["start"] - previous["start"] < MERGE_WINDOW_S
        ):
            previous["target"] += f", {record['target']}"
            previous["end"] = max(previous["end"], record["end"])
        else:
            faults.append(record)
    return faults


def format_table(name: str, values: Mapping[str, object]) -> str:
    return f"\n[[{name}]]\n" + "".join(
        f"{key} = {json.dumps(value)}\n" for key, value in values.items()
    )
