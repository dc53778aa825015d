"""`recover` while an intact origin answers the operator, but is cut off from its peers.

Usage: recover_discards_answering_origin.py [deferred] [--control]
Promise: OP-14, P4a and P1c. `recover` says that "the cluster continues from the origins that answer now", and loses
parts that "only the lost disks held".
Trigger: origin-2 is down for 4 s, origin-3 loses its disk, and both start while the replication links of origin-1 are
cut. All three answer `status`, none has a leader, and the operator runs `recover --accept-data-loss`. Then the links
return. With `deferred`, all links are cut, so `recover` exits with 1; that between origin-2 and origin-3 returns
first. `--control` omits `recover`.
Expected: `recover` refuses, or every origin has all acknowledged parts, which the disk of origin-1 holds.
"""

import contextlib
import json
import shutil
import socket
import sys
import threading
import time

from operator_support import (
    BASE_PORT,
    CONFIG_ARGUMENTS,
    IS_CONTROL,
    ORIGINS,
    Deployment,
    Publisher,
    log_event,
    run_case,
    wait_until,
)

IS_DEFERRED = "deferred" in sys.argv
PARTS_PER_SEGMENT = 6


class LinkProxy:
    """Forwards TCP from a loopback `port` to `target`, and closes every connection while `is_cut`."""

    def __init__(self, port: int, target: tuple[str, int]) -> None:
        self.listener, self.target, self.is_cut = socket.create_server(("127.0.0.1", port)), target, False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(self.target)
            except OSError:
                client.close()
                continue
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(65536)) and not self.is_cut:
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def start_proxied_cluster(deployment: Deployment) -> dict[tuple[str, str], LinkProxy]:
    deployment.apply_changes(delay_s=0)
    links = {}
    for name, peer_name in ((name, peer_name) for name in ORIGINS for peer_name in ORIGINS if name != peer_name):
        peer, port = deployment.nodes[peer_name], BASE_PORT + 150 + len(links)
        links[name, peer_name] = LinkProxy(port, (peer.host, peer.base_port + 3))
        path = deployment.get_machine_directory(deployment.nodes[name]) / "livetier.toml"
        bind = f'bind = "{peer.host}:{peer.base_port + 3}"'
        path.write_text(path.read_text().replace(bind, f'{bind}, advertise = "127.0.0.1:{port}"'))
    for node in deployment.nodes.values():
        deployment.start_node(node)
    deployment.require_ready()
    return links


def count_committed_parts(deployment: Deployment, name: str) -> int | None:
    response = deployment.send_cleartext(name, "/v1/streams/final", token=deployment.read_token("admin"))
    if response.status != 200:
        return None
    track = json.loads(response.body)["tracks"][0]
    return track["next_msn"] * PARTS_PER_SEGMENT + track["next_part"]


def find_violations(deployment: Deployment) -> list[str]:
    links = start_proxied_cluster(deployment)
    publisher, origins = Publisher(deployment), [deployment.nodes[name] for name in ORIGINS]
    time.sleep(2)
    deployment.stop_node(origins[1])
    time.sleep(4)
    publisher.stop()
    for ends, link in links.items():
        link.is_cut = IS_DEFERRED or "origin-1" in ends
    deployment.stop_node(origins[2])
    shutil.rmtree(deployment.get_machine_directory(origins[2]) / "data/origin-3")
    for origin in origins[1:]:
        deployment.start_node(origin)
    time.sleep(2)
    log_event(f"states: {[deployment.get_status(origin)['replication']['state'] for origin in origins]}")
    if not IS_CONTROL:
        result = deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS, is_checked=False)
        log_event(f"recover exits with {result.returncode}: {result.stdout.strip()} {result.stderr.strip()}")
    for ends, link in links.items():
        link.is_cut = "origin-1" in ends
    time.sleep(2)
    for link in links.values():
        link.is_cut = False
    time.sleep(3)

    def count_all_parts() -> list[int | None]:
        return [count_committed_parts(deployment, name) for name in ORIGINS]

    is_intact = wait_until(lambda: all((count or 0) >= len(publisher.parts) for count in count_all_parts()), 12)
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(f"exit status of origin-1: {deployment.get_process(origins[0]).poll()}")
    summary = (
        f"{len(publisher.parts)} parts were acknowledged, the origins have {count_all_parts()}, and "
        f"{publisher.count_unfetchable_parts()} are not fetchable; status --check exits with {status.returncode}"
    )
    log_event(summary)
    return [summary] * (not is_intact)


run_case(find_violations)
