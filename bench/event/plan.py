"""The hosts of the event, and the time of each fault in seconds after the players start."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

THIN_STREAM = "final"
FULL_STREAM = "full"
# In the host list, `survives=true` exempts an edge from its provider's loss.
SURVIVOR_OPTION = "survives"

BASE_RAMP_S = 60
COLD_START_S = 65
JOIN_WAVE_S = 60
EVICTION_S = 135
SHIELD_SILENCE_S = (150, 165)
# The operator cuts the leading origin's power at 180 s, and partitions two regions from 210 to 225 s.
PROVIDER_LOSS_S = (245, 275)
REWIND_SURGE_S = 335
DURATION_S = 365
# After the players have left, every cache is emptied, and the window is read back through one edge.
PUBLISHER_STOP_S = DURATION_S + 3
CACHE_RESET_S = (DURATION_S + 5, DURATION_S + 6)
AUDIT_S = DURATION_S + 10


@dataclass(frozen=True)
class Member:
    """One line of the host list: a node, a fleet shard or the publisher."""

    name: str
    role: str
    host: str
    options: dict[str, str]

    @property
    def region(self) -> str:
        return self.options.get("region", "default")

    @property
    def provider(self) -> str:
        return self.options.get("provider", "")

    @property
    def is_node(self) -> bool:
        return self.role not in ("fleet", "publisher")


@dataclass(frozen=True)
class Fault:
    kind: Literal["kill", "empty-disk", "pause", "evict", "overload"]
    start_s: float
    end_s: float


def read_members(path: Path) -> list[Member]:
    members = []
    for number, line in enumerate(path.read_text("utf-8-sig").splitlines(), 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case [name, role, host, *options] if all(
                "=" in option for option in options
            ):
                members.append(
                    Member(
                        name,
                        role.lower(),
                        host,
                        dict(option.split("=", 1) for option in options),
                    )
                )
            case _:
                raise SystemExit(
                    f"{path}:{number}: expected NAME ROLE HOST [KEY=VALUE]..."
                )
    return members


def select_role(members: list[Member], role: str) -> list[Member]:
    return [member for member in members if member.role == role]


def select_cold_edges(members: list[Member]) -> list[Member]:
    """Returns every sixth pair of edges: 20 of 120."""
    return [
        edge
        for index, edge in enumerate(select_role(members, "edge"))
        if index // 2 % 6 == 1
    ]


def list_faults(node: Member, members: list[Member]) -> list[Fault]:
    """Returns the faults that the host of `node` applies to it, in order."""
    faults = []
    if node in select_cold_edges(members):
        faults.append(Fault("kill", -5, COLD_START_S))
    if node.role in ("edge", "shield"):
        faults.append(Fault("evict", EVICTION_S, EVICTION_S))
    if node == select_role(members, "shield")[0]:
        faults.append(Fault("pause", *SHIELD_SILENCE_S))
    if node.role == "edge":
        is_lost = (
            node.provider == select_role(members, "edge")[0].provider
            and node.options.get(SURVIVOR_OPTION) != "true"
        )
        faults.append(Fault("kill" if is_lost else "overload", *PROVIDER_LOSS_S))
    if node.role == "shield":
        faults.append(Fault("overload", REWIND_SURGE_S, DURATION_S))
    if node.role in ("edge", "shield"):
        faults.append(Fault("empty-disk", *CACHE_RESET_S))
    return faults
