"""The operator's commands for a `Cluster`, and changes of its running nodes' configuration."""

import asyncio
import json
import os
import re
import shutil
import subprocess

from .cluster import Cluster
from .deployment import CONFIG_ARGUMENTS
from .environment import BINARY
from .writers import RecordingWriter


def start_command(cluster: Cluster, *arguments, environment=None) -> subprocess.Popen:
    """Starts a `livetier` subcommand, which inherits no AWS variable. The cluster kills it when it closes."""
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    process = subprocess.Popen(
        [BINARY, *map(str, arguments), *CONFIG_ARGUMENTS],
        cwd=cluster.directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=inherited | (environment or {}),
    )
    cluster.helper_processes.append(process)
    return process


async def wait_for_command(process: subprocess.Popen, timeout_s=60.0) -> tuple[int, str]:
    output, _ = await asyncio.to_thread(process.communicate, timeout=timeout_s)
    return process.returncode, output.strip()


def edit_node_configurations(cluster: Cluster, edit_text) -> None:
    """Atomically replaces each node's configuration by `edit_text(text)`."""
    for path in map(cluster.get_config_path, cluster.names):
        path.with_suffix(".new").write_text(edit_text(path.read_text()))
        path.with_suffix(".new").rename(path)


def set_edge_settings(cluster: Cluster, **settings) -> None:
    """Sets keys of `[edge]` in the configuration of every node and of the commands."""

    def edit_text(text: str) -> str:
        text += "" if "[edge]\n" in text else "\n[edge]\n"
        for key, value in settings.items():
            text = re.sub(rf"(?m)^{key} = .*\n", "", text).replace("[edge]\n", f"[edge]\n{key} = {json.dumps(value)}\n")
        return text

    cluster.config_path.write_text(edit_text(cluster.config_path.read_text()))
    edit_node_configurations(cluster, edit_text)


def create_token(cluster: Cluster, *arguments: str) -> str:
    """Runs `livetier token create`, and adds the new entry to the configuration of every node."""

    def list_entries() -> set[str]:
        return set(re.findall(r"\[\[tokens\]\]\n(?:\w.*\n)+", cluster.config_path.read_text()))

    earlier_entries = list_entries()
    result = cluster.run_command("token", "create", *arguments, "--json", *CONFIG_ARGUMENTS)
    (entry,) = list_entries() - earlier_entries
    edit_node_configurations(cluster, lambda text: f"{text}\n{entry}")
    return json.loads(result.stdout)["token"]


def protect_stream(cluster: Cluster, **settings) -> None:
    """Makes the stream `final` need a playback token. `settings` are further keys of `[edge]`."""
    cluster.run_command("playback-token", "add-key", *CONFIG_ARGUMENTS)
    for edge in cluster.edges:
        shutil.copy2(
            cluster.directory / "cluster/secrets/playback.keys", cluster.get_machine_directory(edge) / "secrets"
        )
    set_edge_settings(cluster, protected_streams=["final"], **settings)


def create_playback_token(cluster: Cluster, *arguments) -> str:
    return cluster.run_command("playback-token", "create", *map(str, arguments), *CONFIG_ARGUMENTS).stdout.split()[0]


async def create_protected_stream(cluster: Cluster) -> RecordingWriter:
    """Publishes three segments of the stream `final`, which needs a playback token."""
    protect_stream(cluster)
    writer = await RecordingWriter(cluster).create_stream()
    await writer.send_segments("v0", range(3))
    return writer
