"""Writes the directory that every host of the event needs."""

import json
import re
import shutil
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from . import plan
from .plan import Member

# A tap listens this far above the `internal` port of its node.
TAP_PORT_OFFSET = 5
FULL_BITRATE_PLAYERS_PER_EDGE = 3
THIN_SIZE_SCALE = 0.0005
WINDOW_S = 7200


def create_cluster(
    program: Path, hosts: Path, directory: Path, data_directory: str
) -> None:
    members = plan.read_members(hosts)
    directory.mkdir(parents=True)
    shutil.copy(hosts, directory / "members.txt")
    nodes = [member for member in members if member.is_node]
    (directory / "nodes.txt").write_text("".join(map(format_node, nodes)))
    subprocess.run(
        [
            program,
            "init",
            directory / "nodes.txt",
            "--output-dir",
            directory,
            "--data-dir",
            data_directory,
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    # Taps need the keys of the tier below, so every host gets the whole directory.
    shutil.rmtree(directory / "hosts")
    advertise_taps(directory / "livetier.toml")


def write_audiences(
    directory: Path, player_count: int, thin_settings: dict[str, float]
) -> None:
    members = plan.read_members(directory / "members.txt")
    for region in {shard.region for shard in plan.select_role(members, "fleet")}:
        audience = {
            "duration_s": plan.DURATION_S,
            "warm_up_s": plan.BASE_RAMP_S,
            "setup_timeout_s": 0,
            "endpoints": build_endpoints(directory, region),
            "groups": build_groups(members, region, player_count, thin_settings),
        }
        (directory / f"audience-{region}.json").write_text(
            json.dumps(audience, indent=2)
        )


def write_streams(
    directory: Path, is_audio_muxed: bool, full_size_scale: float
) -> None:
    """Writes the options of `livetier publish` for each stream."""
    thin_options = [f"--size-scale={THIN_SIZE_SCALE}", f"--prefill={WINDOW_S}"]
    streams = {
        plan.THIN_STREAM: thin_options + (["--audio-kbps=0"] if is_audio_muxed else []),
        plan.FULL_STREAM: [f"--size-scale={full_size_scale}"],
    }
    (directory / "streams.json").write_text(json.dumps(streams, indent=2))


def read_nodes(directory: Path) -> dict[str, dict[str, Any]]:
    config = tomllib.loads((directory / "livetier.toml").read_text())
    return {node["name"]: node for node in config["nodes"]}


def format_node(node: Member) -> str:
    options = [
        f"{key}={value}"
        for key, value in node.options.items()
        if key != plan.SURVIVOR_OPTION
    ]
    return " ".join([node.name, node.role, node.host, *options]) + "\n"


def advertise_taps(config_path: Path) -> None:
    """Gives every listener an advertised address, and points the internal ones at the taps."""
    text = re.sub(
        r'{ bind = ("[^"]+") }',
        r"{ bind = \1, advertise = \1 }",
        config_path.read_text(),
    )
    pattern = re.compile(r'^(internal = .*advertise = ".*:)(\d+)', re.MULTILINE)
    config_path.write_text(
        pattern.sub(lambda match: f"{match[1]}{int(match[2]) + TAP_PORT_OFFSET}", text)
    )


def build_endpoints(directory: Path, region: str) -> list[dict[str, str]]:
    return [
        {
            "url": f"https://{node['https']['advertise']}/live/{plan.THIN_STREAM}/master.m3u8"
        }
        | {key: node[key] for key in ("name", "provider", "region")}
        for node in read_nodes(directory).values()
        if node["role"] == "edge" and node["region"] == region
    ]


def build_groups(
    members: list[Member],
    region: str,
    player_count: int,
    thin_settings: dict[str, float],
) -> list[dict[str, object]]:
    """Gives each edge of `region` an equal share of `player_count`."""
    edges, shards = (
        plan.select_role(members, "edge"),
        plan.select_role(members, "fleet"),
    )
    cold_edges = [
        edge.name for edge in plan.select_cold_edges(members) if edge.region == region
    ]
    warm_edges = [
        edge.name
        for edge in edges
        if edge.region == region and edge.name not in cold_edges
    ]
    # A group is divided between all shards, but only those of this region play it.
    shard_factor = len(shards) / sum(shard.region == region for shard in shards)

    def build_group(
        name: str, names: list[str], players_per_edge: float, **settings: object
    ) -> dict[str, object]:
        viewers = round(players_per_edge * len(names) * shard_factor)
        return {
            "name": name,
            "viewers": viewers,
            "edges": names,
            "steering": True,
            "no_hints_share": 0.4,
            "ramp_s": plan.BASE_RAMP_S,
        } | settings

    thin = dict(thin_settings)
    rewind_share, players_per_edge = thin.pop("rewind_share"), player_count / len(edges)
    rewinders_per_edge = (
        rewind_share * players_per_edge * (1 + len(cold_edges) / len(warm_edges))
    )
    groups = [
        build_group("early", warm_edges, players_per_edge - rewinders_per_edge, **thin),
        build_group(
            "rewind",
            warm_edges,
            rewinders_per_edge,
            **thin,
            rewind_share=1,
            rewind_at_s=plan.REWIND_SURGE_S,
        ),
        build_group(
            "join-wave",
            cold_edges,
            players_per_edge,
            **thin,
            start_s=plan.COLD_START_S + 0.5,
            ramp_s=plan.JOIN_WAVE_S,
        ),
        build_group(
            "full-bitrate",
            warm_edges,
            FULL_BITRATE_PLAYERS_PER_EDGE,
            stream=plan.FULL_STREAM,
        ),
    ]
    return [group for group in groups if group["viewers"]]
