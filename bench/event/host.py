"""Runs one host's share of the event on a fixed schedule. Hosts do not talk to each other."""

import asyncio
import json
import shutil
import signal
import time
import urllib.request
from asyncio.subprocess import Process
from dataclasses import dataclass, field
from pathlib import Path

from . import plan, sampler
from .plan import Fault, Member
from .prepare import read_nodes

AUDITED_PART_COUNT = 10_000
# The time within which the operator stops all hosts.
SHUTDOWN_S = 600


@dataclass
class Host:
    program: Path
    directory: Path
    output_directory: Path
    start_at: float
    members: list[Member]
    processes: list[Process] = field(default_factory=list)
    labels: dict[int, str] = field(default_factory=dict)

    async def run_members(self, host: str) -> None:
        """Runs until the players have left; nodes stay up for the audit, until SIGTERM."""
        members = [member for member in self.members if member.host == host]
        if not members:
            raise SystemExit(f"host {host!r} is not in the host list")
        usage_path = self.output_directory / f"{host}{sampler.FILE_SUFFIX}"
        sampling = asyncio.create_task(
            sampler.Sampler(self.labels).record_usage(usage_path)
        )
        tasks = asyncio.gather(*map(self.run_member, members))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, tasks.cancel)
        try:
            await tasks
        except asyncio.CancelledError:
            # Hosts stop at different moments, and the others lose their paths meanwhile.
            stop_time = time.time()
            for node in (member for member in members if member.is_node):
                self.record_fault("kill", node, stop_time, stop_time + SHUTDOWN_S)
        finally:
            sampling.cancel()
            for process in self.processes:
                if process.returncode is None:
                    process.terminate()
            await asyncio.gather(*(process.wait() for process in self.processes))

    async def run_member(self, member: Member) -> None:
        match member.role:
            case "fleet":
                await self.run_fleet(member)
            case "publisher":
                await self.run_publisher()
            case _:
                await self.run_node(member)

    async def run_fleet(self, shard: Member) -> None:
        shards = plan.select_role(self.members, "fleet")
        process = await self.start_process(
            shard.name,
            "fleet",
            f"--audience={self.directory}/audience-{shard.region}.json",
            f"--ca-certificate={self.directory}/ca.pem",
            f"--shard={shards.index(shard)}/{len(shards)}",
            f"--start-at={self.start_at}",
            f"--output-dir={self.output_directory}",
            f"--threads={shard.options.get('threads', 0)}",
        )
        await process.wait()

    async def run_publisher(self) -> None:
        streams = json.loads((self.directory / "streams.json").read_text())
        processes = [
            await self.start_process(
                stream,
                "publish",
                self.config_option,
                f"--stream={stream}",
                f"--output-dir={self.output_directory}",
                *options,
            )
            for stream, options in streams.items()
        ]
        await self.sleep_until(plan.PUBLISHER_STOP_S)
        for process in processes:
            process.terminate()
            await process.wait()
        await self.sleep_until(plan.AUDIT_S)
        audit = await self.start_process(
            "audit",
            "audit",
            str(self.output_directory),
            self.config_option,
            f"--max-parts={AUDITED_PART_COUNT}",
        )
        await audit.wait()

    async def run_node(self, node: Member) -> None:
        if listener := read_nodes(self.directory)[node.name].get("internal"):
            address = f"{listener['bind'].rpartition(':')[0]}:{listener['advertise'].rpartition(':')[2]}"
            options = [
                f"--name={node.name}",
                f"--listen={address}",
                f"--output-dir={self.output_directory}",
            ]
            await self.start_process(
                f"tap-{node.name}", "tap", self.config_option, *options
            )
        process = await self.start_node(node)
        for fault in plan.list_faults(node, self.members):
            process = await self.apply_fault(fault, node, process)
        raise SystemExit(f"{node.name} exited with status {await process.wait()}")

    async def apply_fault(
        self, fault: Fault, node: Member, process: Process
    ) -> Process:
        """Applies, undoes and records `fault`. Returns the node's process afterwards."""
        await self.sleep_until(fault.start_s)
        if process.returncode is not None:
            raise SystemExit(f"{node.name} exited with status {process.returncode}")
        start = time.time()
        match fault.kind:
            case "evict":
                await asyncio.to_thread(self.evict_cache, node)
            case "pause":
                process.send_signal(signal.SIGSTOP)
                await self.sleep_until(fault.end_s)
                process.send_signal(signal.SIGCONT)
            case "overload":
                await self.sleep_until(fault.end_s)
            case "kill" | "empty-disk":
                process.kill()
                await process.wait()
                if fault.kind == "empty-disk" and node.role == "shield":
                    data_directory = read_nodes(self.directory)[node.name]["data_dir"]
                    shutil.rmtree(self.directory / data_directory)
                await self.sleep_until(fault.end_s)
                process = await self.start_node(node)
        self.record_fault(fault.kind, node, start, time.time())
        return process

    def record_fault(self, kind: str, node: Member, start: float, end: float) -> None:
        record = {"kind": kind, "target": node.name, "start": start, "end": end}
        with (self.output_directory / "faults.jsonl").open("a") as output:
            print(json.dumps(record), file=output)

    def evict_cache(self, node: Member) -> None:
        address = read_nodes(self.directory)[node.name]["admin"]["advertise"]
        token = (self.directory / "secrets" / "admin.token").read_text().strip()
        request = urllib.request.Request(
            f"http://{address}/v1/cache/evict",
            method="POST",
            headers={"Authorization": f"Bearer {token}"},
        )
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=10
        ).close()

    async def start_node(self, node: Member) -> Process:
        return await self.start_process(
            node.name, "node", self.config_option, f"--name={node.name}"
        )

    async def start_process(self, name: str, *arguments: str) -> Process:
        with (self.output_directory / f"{name}.log").open("ab") as log:
            process = await asyncio.create_subprocess_exec(
                self.program, *arguments, stdout=log, stderr=log
            )
        self.processes.append(process)
        self.labels[process.pid] = "tap" if arguments[0] == "tap" else "program"
        return process

    async def sleep_until(self, offset_s: float) -> None:
        await asyncio.sleep(self.start_at + offset_s - time.time())

    @property
    def config_option(self) -> str:
        return f"--config={self.directory}/livetier.toml"
