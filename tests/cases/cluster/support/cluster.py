"""A running cluster with a TCP proxy on every link, for cases that are coroutines."""

import asyncio
import collections
import itertools
import json
import os
import ssl
import threading
from typing import Self
from urllib.parse import urljoin

from blackbox.links import Network

from .client import Client, Response, add_precondition, parse_metrics
from .deployment import Deployment
from .environment import HOST, log_event, wait_until

LINK_OPEN, LINK_SILENT, LINK_RESET = range(3)
# The offset of each listener from a node's base port.
HTTPS_OFFSET, HTTP_OFFSET, INTERNAL_OFFSET, REPLICATION_OFFSET = range(4)


class Cluster(Deployment):
    """All nodes are on HOST. Entering the context starts them, except for `stopped_names`.

    `settings` is TOML for every node. The proxies run on a thread of their own, so a case may block.
    Without `has_proxies` the nodes connect directly, which is faster and lets them use QUIC.
    """

    def __init__(
        self,
        shield_count=2,
        edge_count=2,
        gateway_count=0,
        settings="",
        has_gateway_proxies=False,
        stopped_names=(),
        has_proxies=True,
    ) -> None:
        super().__init__(shield_count, edge_count, gateway_count)
        self.names = list(self.nodes)
        self.ports = {name: node.base_port for name, node in self.nodes.items()}
        self.settings, self.has_gateway_proxies, self.stopped_names = settings, has_gateway_proxies, stopped_names
        self.network, self.proxy_loop = Network(), asyncio.new_event_loop()
        self.has_proxies = has_proxies
        self.link_proxies: dict = {}  # Replacements for `network`, by (source, target)
        self.proxy_ports: dict[tuple[str, str], int] = {}
        self.counts: collections.Counter = collections.Counter()

    def __enter__(self) -> Self:
        threading.Thread(target=self.proxy_loop.run_forever, daemon=True).start()
        try:
            self.write_node_configurations()
            names = [name for name in self.names if name not in self.stopped_names]
            for name in names:
                self.start_node(name)
            if names:
                self.require_ready(names)
        except BaseException:
            self.close()
            raise
        return self

    def close(self) -> None:
        for name in list(self.processes):
            self.kill_node(name, is_quiet=True)
        super().close()

    def format_host(self, index: int) -> str:
        return HOST

    def write_node_configurations(self) -> None:
        self.run_init()
        self.distribute_files()
        text = f"{self.config_path.read_text()}\n{self.settings}\n"
        text += "" if "[edge]" in self.settings else "[edge]\nthreads = 1\n"
        upstreams = {
            "origin": (self.origins, REPLICATION_OFFSET),
            "shield": (self.origins + self.shields, INTERNAL_OFFSET),
            "edge": (self.shields, INTERNAL_OFFSET),
            "gateway": (self.origins * self.has_gateway_proxies, HTTPS_OFFSET),
        }
        for name in self.names:
            targets, port_offset = upstreams[name.split("-")[0]]
            self.get_config_path(name).write_text(
                self.insert_proxies(text, name, targets * self.has_proxies, port_offset)
            )
        for origin in self.origins:
            self.start_proxy("publisher", origin, HTTP_OFFSET)
        self.tls_context = ssl.create_default_context(cafile=self.directory / "cluster/ca.pem")
        self.tls_context.set_alpn_protocols(["h2"])
        self.tokens = {scope: self.read_token(scope) for scope in ("ingest", "admin")}

    def start_proxy(self, source: str, target: str, port_offset: int) -> int:
        network = self.link_proxies.get((source, target), self.network)
        starting = network.start_proxy((source, target), self.ports[target] + port_offset)
        self.proxy_ports[source, target] = asyncio.run_coroutine_threadsafe(starting, self.proxy_loop).result()
        return self.proxy_ports[source, target]

    def insert_proxies(self, text: str, source: str, targets: list[str], port_offset: int) -> str:
        """Returns the configuration `text`, changed so that `source` reaches that listener of `targets` through proxies."""
        for target in (target for target in targets if target != source):
            binding = f'bind = "{HOST}:{self.ports[target] + port_offset}"'
            text = text.replace(
                binding, f'{binding}, advertise = "{HOST}:{self.start_proxy(source, target, port_offset)}"'
            )
        return text

    def set_links(self, sources, targets, mode=LINK_OPEN, delay_s=0.0, bytes_per_s=0.0, is_one_way=False) -> None:
        """Sets every connection between the two groups. `is_one_way` changes only the bytes from `sources`.

        LINK_SILENT holds bytes until it ends, as TCP's retransmissions do.
        """
        for source, target in itertools.product(sources, targets):
            for direction in [(source, target)] + [(target, source)] * (not is_one_way):
                conditions = self.network.conditions[direction]
                conditions.silent, conditions.reset = mode == LINK_SILENT, mode == LINK_RESET
                conditions.delay_s, conditions.bytes_per_s = delay_s, bytes_per_s

    def get_ingest_port(self, origin: str) -> int:
        return self.proxy_ports["publisher", origin] if self.has_proxies else self.ports[origin] + HTTP_OFFSET

    def kill_node(self, name: str, is_quiet=False) -> None:
        """Does nothing for a stopped node, and adds a violation for one that has exited by itself."""
        if process := self.processes.get(name):
            if process.poll() is not None:
                self.add_violation("crash", f"{name} had exited with status {process.returncode}")
            self.stop_node(name)
            if not is_quiet:
                log_event(f"killed {name}")

    def restart_nodes(self, names, wipe=False) -> None:
        for name in names:
            self.kill_node(name)
            if wipe:
                self.wipe_disk(name)
        for name in names:
            self.start_node(name)

    def record_request(self, port, method, path, headers, response: Response) -> None:
        if "AUDIT_OUTPUT" not in os.environ:
            return
        with open(self.directory / "requests.jsonl", "a") as log_file:
            entry = [
                round(response.sent_at, 3),
                round(response.finished_at, 3),
                port,
                method,
                path,
                (headers or {}).get("Range"),
                response.status,
                response.is_complete,
                len(response.body),
                response.body[:60].decode() if response.status >= 400 else "",
            ]
            log_file.write(json.dumps(entry) + "\n")

    async def send_once(self, port: int, path: str, **options) -> Response:
        client = Client(self, port)
        try:
            response = await client.send_request(path, **options)
            if headers := add_precondition(options.get("headers"), response.status, response.headers):
                return await client.send_request(path, **options | {"headers": headers})
            return response
        finally:
            client.close()

    async def fetch_from_edge(self, edge: str, path: str, **options) -> Response:
        """Follows the redirect of a media playlist whose limits have risen."""
        response = await self.send_once(self.ports[edge] + 1, path, **options)
        if response.status == 307 and ".m3u8" in path:
            return await self.fetch_from_edge(edge, urljoin(path, response.headers["location"]), **options)
        return response

    async def send_to_origin(
        self, path: str, method="GET", scope="ingest", origin="origin-1", body=b"", timeout_s=8.0
    ) -> Response:
        """Sends one request, without a proxy."""
        headers = {"Authorization": f"Bearer {self.tokens[scope]}"}
        return await self.send_once(
            self.ports[origin] + 1, path, method=method, headers=headers, body=body, timeout_s=timeout_s
        )

    async def wait_until_ready(self, names, timeout_s=15.0) -> bool:
        return await wait_until(lambda: asyncio.to_thread(lambda: all(map(self.is_ready, names))), timeout_s)

    async def fetch_metrics(self, name: str) -> dict[str, float]:
        return parse_metrics(await self.send_once(self.ports[name] + 4, "/metrics", timeout_s=2))

    async def find_leader(self) -> str:
        for name in self.origins:
            if name in self.processes and (await self.fetch_metrics(name)).get("origin_is_leader"):
                return name
        return self.origins[0]


async def run_command(cluster: Cluster, *arguments, config="cluster/livetier.toml") -> tuple[int, str]:
    """Runs a `livetier` subcommand. Returns its exit status and its output."""
    result = await asyncio.to_thread(cluster.run_command, *arguments, "--config", config, is_checked=False)
    log_event(f"livetier {' '.join(map(str, arguments))}: exit status {result.returncode}")
    return result.returncode, (result.stdout + result.stderr).strip()


async def empty_caches(cluster: Cluster) -> None:
    cluster.restart_nodes(cluster.shields + cluster.edges, wipe=True)
    await cluster.wait_until_ready(cluster.shields + cluster.edges, 5)
