"""Builds the run file from the faults that the hosts and the operator recorded."""

import gzip
import json
import shutil
import zlib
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
    text += "\n[gates.limits]\nseek_p99_ms = 2000\norigin_fetches_per_part = 1\n"
    for node in read_nodes(directory).values():
        entry: dict[str, object] = {
            key: node[key]
            for key in ("name", "role", "region", "provider")
            if key in node
        }
        entry["origin_delay_ms"] = round_trips_ms.get(node["region"], 0) / 2
        entry["addresses"] = [node["https"]["advertise"]] if "https" in node else []
        text += format_table("node", entry)
    faults = read_faults(results)
    text += "".join(format_table("fault", fault) for fault in faults)
    for fault in faults:
        if fault.get("reboot"):
            finish_tap_files(results, fault["target"], fault["start"])
    path = results / "run.toml"
    path.write_text(text)
    return path


def finish_tap_files(results: Path, node_name: str, power_cut_at: float) -> None:
    """Adds the gzip trailer that the node's tap could not write, since it lost power too.

    The transfers that it had not flushed are missing. The original file is kept.
    """
    for path in results.rglob(f"tap-{node_name}-*.observations.gz"):
        created_us = int(path.name.split("-")[-2])
        is_finished = path.with_suffix(".truncated").exists()
        if created_us / 1e6 < power_cut_at and not is_finished:
            text = zlib.decompressobj(wbits=31).decompress(path.read_bytes())
            shutil.copy(path, path.with_suffix(".truncated"))
            path.write_bytes(gzip.compress(text[: text.rfind(b"\n") + 1]))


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
