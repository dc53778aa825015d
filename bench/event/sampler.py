"""Records each second what one host does, from the kernel's counters."""

import asyncio
import json
import os
import re
import time
from dataclasses import dataclass, field
from pathlib import Path

FILE_SUFFIX = ".usage.jsonl"
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


@dataclass
class Sampler:
    """Each line has the growth of every counter since the preceding line."""

    # The label of each process that the host has started, by process ID.
    labels: dict[int, str]
    previous: dict[tuple[str, str], float] = field(default_factory=dict)

    async def record_usage(self, path: Path) -> None:
        with path.open("a", buffering=1) as output:
            self.previous = await self.read_counters()
            while True:
                await asyncio.sleep(1 - time.time() % 1)
                print(json.dumps(await self.take_sample()), file=output)

    async def take_sample(self) -> dict[str, float]:
        counters = await self.read_counters()
        sample: dict[str, float] = {"time": time.time()}
        for key, value in counters.items():
            name, growth = key[0], max(0, value - self.previous.get(key, 0))
            if name.startswith("max_"):
                sample[name] = max(sample.get(name, 0), growth)
            else:
                sample[name] = sample.get(name, 0) + growth
        self.previous = counters
        sample["connections"] = sum(name == "sending_s" for name, _ in counters)
        return {name: round(value, 3) for name, value in sample.items()}

    async def read_counters(self) -> dict[tuple[str, str], float]:
        """Returns the counters by name and source. A `max_` name is not summed."""
        return (
            read_cpu_counters()
            | read_device_counters()
            | read_process_counters(self.labels)
            | await read_socket_counters()
        )


def read_cpu_counters() -> dict[tuple[str, str], float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {
        (f"{state}_s", ""): int(count) / TICKS_PER_S
        for state, count in zip(CPU_STATES, ticks)
    }


def read_device_counters() -> dict[tuple[str, str], float]:
    counters: dict[tuple[str, str], float] = {}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *values = line.replace(":", " ").split()
        if interface != "lo":
            counters["max_received_bytes", interface] = int(values[0])
            counters["max_sent_bytes", interface] = int(values[8])
    for line in Path("/proc/diskstats").read_text().splitlines():
        values = line.split()
        counters["max_disk_s", values[2]] = int(values[12]) / 1000
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:"))))
    counters["segments", ""] = int(tcp["OutSegs"])
    counters["retransmissions", ""] = int(tcp["RetransSegs"])
    return counters


def read_process_counters(labels: dict[int, str]) -> dict[tuple[str, str], float]:
    """Returns the time that each thread ran, and that it waited for a CPU."""
    counters: dict[tuple[str, str], float] = {}
    for process in Path("/proc").glob("[0-9]*"):
        label = labels.get(int(process.name), "other")
        try:
            for path in process.glob("task/*/schedstat"):
                run_ns, wait_ns, _ = map(int, path.read_text().split())
                counters[f"{label}_cpu_s", path.parent.name] = run_ns / 1e9
                counters[f"max_{label}_thread_s", path.parent.name] = run_ns / 1e9
                counters[f"{label}_run_queue_s", path.parent.name] = wait_ns / 1e9
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process has exited.
    return counters


async def read_socket_counters() -> dict[tuple[str, str], float]:
    """Returns the time for which each TCP connection had unacknowledged data."""
    process = await asyncio.create_subprocess_exec(
        "ss", "-tinHO", "state", "established", stdout=asyncio.subprocess.PIPE
    )
    output, _ = await process.communicate()
    counters: dict[tuple[str, str], float] = {}
    for line in output.decode().splitlines():
        if busy := re.search(r" busy:(\d+)ms", line):
            counters["sending_s", " ".join(line.split()[2:4])] = int(busy[1]) / 1000
    return counters
