"""The path between the server and the fleet, in network namespaces of one trial.

The fleet has no loopback interface and reaches the server at 127.0.0.1, so the cluster's URLs and
certificates work unchanged. Every path other than loopback needs root and iproute2.
"""

import ctypes
import os
import subprocess
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from .processes import pin_command
from .settings import REPOSITORY, Settings
from .workloads import ROUND_TRIP_MS, NetworkPath

SYSCTL_FILES = ("60-livetier.conf", "61-livetier-edge.conf")
BURST_SYSCTL = "net.ipv4.tcp_tso_rtt_log"
DEFAULT_BURST_LOG = 9
MAX_BURST_BYTES = 65_536
FRAME_BYTES = 1514
# Each port of the fleet has a bottleneck of its own.
BOTTLENECK_PORTS = range(20_480, 20_480 + 512)
CLONE_NEWNET = 0x4000_0000


@dataclass(frozen=True)
class Network:
    fleet_namespace: str | None = None
    server_environment: dict[str, str] = field(default_factory=dict)

    @property
    def fleet_prefix(self) -> list[str]:
        if self.fleet_namespace is None:
            return []
        return ["ip", "netns", "exec", self.fleet_namespace]

    def measure_packets(self) -> dict[str, float]:
        """Returns the server's retransmissions and mean burst since the path was created."""
        if self.fleet_namespace is None:
            return {}
        device_counters = Path("/proc/net/dev").read_text().partition("veth0:")[2]
        byte_count, burst_count = map(int, device_counters.split()[8:10])
        lines = Path("/proc/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        retransmitted_bytes = FRAME_BYTES * int(values[names.index("RetransSegs")])
        return {
            "retransmission_percent": 100 * retransmitted_bytes / byte_count,
            "burst_kb": byte_count / burst_count / 1000,
        }


@contextmanager
def enter_network(
    settings: Settings, path: NetworkPath | None, sysctl_overrides: Mapping[str, str]
) -> Iterator[Network]:
    """Moves this process into the server's namespace, which has the sysctls that livetier ships."""
    if path is None:
        if sysctl_overrides:
            raise ValueError("a workload on loopback cannot change sysctls")
        yield Network()
        return
    with ExitStack() as stack:
        server = stack.enter_context(create_namespace("server"))
        fleet = stack.enter_context(create_namespace("fleet"))
        sysctls = {**read_shipped_sysctls(), **sysctl_overrides}
        run_script(server, "ip link set lo up")
        if path.bottleneck_mbit:
            stack.enter_context(connect_bottlenecks(settings, path, server, fleet))
        else:
            connect_directly(path, server, fleet)
        environment = {}
        if path.pacing_mbit:
            sysctls[BURST_SYSCTL] = convert_burst_log(sysctls)
            # Otherwise each side would run the receive path of the other.
            set_receive_cpus(server, settings.server_cpus)
            set_receive_cpus(fleet, settings.fleet_cpus)
            environment = {
                "LD_PRELOAD": str(stack.enter_context(build_pacing_library())),
                "PACING_MBIT": " ".join(map(str, path.pacing_mbit)),
            }
        for name, value in sysctls.items():
            run_script(server, f"sysctl -q '{name}={value}'")
        stack.enter_context(enter_namespace(server))
        yield Network(fleet, environment)


def read_shipped_sysctls() -> dict[str, str]:
    """Omits the limits of explicit buffer sizes, which all namespaces share."""
    paths = (REPOSITORY / "deploy" / "systemd" / name for name in SYSCTL_FILES)
    lines = (line for path in paths for line in path.read_text().splitlines())
    sysctls = dict(line.split(" = ") for line in lines if line.startswith("net."))
    return {name: value for name, value in sysctls.items() if "mem_max" not in name}


def convert_burst_log(sysctls: Mapping[str, str]) -> str:
    """Returns the value that gives the bursts of ROUND_TRIP_MS on a path without delay.

    A burst is 1 ms at the pacing rate, plus 64 KiB halved for each 2^value µs of the round trip."""
    burst_log = int(sysctls.get(BURST_SYSCTL, DEFAULT_BURST_LOG))
    extra_bytes = MAX_BURST_BYTES >> (1000 * ROUND_TRIP_MS >> burst_log)
    if extra_bytes not in (0, MAX_BURST_BYTES):
        raise ValueError(
            f"a path without delay cannot emulate {BURST_SYSCTL}={burst_log}"
        )
    return str(burst_log if extra_bytes else 0)


def connect_directly(path: NetworkPath, server: str, fleet: str) -> None:
    create_link(server, "veth0", fleet)
    device = "veth2" if path.splits_bursts else "veth0"
    if path.splits_bursts:
        run_script(
            fleet,
            """ip link add bridge0 up type bridge
            ip link add veth1 up master bridge0 gso_max_segs 1 type veth peer veth2
            ip link set veth0 master bridge0
            ip link set veth2 up""",
        )
    run_script(server, "ip address add 192.0.2.1/24 dev veth0")
    run_script(
        fleet,
        f"ip address add 192.0.2.2/24 dev {device}; ip route add 127.0.0.1 via 192.0.2.1",
    )


@contextmanager
def connect_bottlenecks(
    settings: Settings, path: NetworkPath, server: str, fleet: str
) -> Iterator[None]:
    """Responses cross a router with a drop-tail queue for each connection. The return path has the
    whole delay, so that the timers of wirefilter do not reshape the bursts."""
    with create_namespace("router") as router:
        create_link(server, "veth0", router)
        create_link(router, "veth1", fleet)
        run_script(server, "ip address add 198.51.100.1/24 dev veth0")
        run_script(server, "ip route add 192.0.2.0/24 via 198.51.100.2")
        run_script(
            router,
            """sysctl -q net.ipv4.ip_forward=1
            ip address add 198.51.100.2/24 dev veth0
            ip address add 192.0.2.1/24 dev veth1""",
        )
        create_queues(router, path)
        for namespace in (server, fleet):
            run_script(
                namespace,
                """ip tuntap add tap0 mode tap
                ip link set tap0 address 02:00:00:00:00:01 arp off txqueuelen 20000 up""",
            )
        run_script(
            fleet,
            f"""sysctl -q 'net.ipv4.ip_local_port_range={BOTTLENECK_PORTS[0]} {BOTTLENECK_PORTS[-1]}'
            ip address add 192.0.2.2/24 dev veth0
            ip route add 127.0.0.1 dev tap0 src 192.0.2.2""",
        )
        pipeline = (
            f"ip netns exec {fleet} vde_plug tap://tap0 | wirefilter -d {ROUND_TRIP_MS}"
            f" | ip netns exec {server} vde_plug tap://tap0"
        )
        # The pipeline ends when its standard input is closed.
        with subprocess.Popen(
            pin_command(["sh", "-c", pipeline], settings.fleet_cpus),
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ):
            yield


def create_queues(router: str, path: NetworkPath) -> None:
    """htb only selects the queue. tbf splits each burst into packets, and drops those that do not fit."""
    queue_bytes = 125 * path.bottleneck_mbit * path.queue_ms
    commands = ["qdisc add dev veth1 root handle 1: htb"]
    for port in BOTTLENECK_PORTS:
        commands += [
            f"class add dev veth1 parent 1: classid 1:{port:x} htb rate 10gbit burst 1mb cburst 1mb quantum 65536",
            f"qdisc add dev veth1 parent 1:{port:x} tbf rate {path.bottleneck_mbit}mbit burst {2 * FRAME_BYTES} limit {queue_bytes}",
        ]
    run_script(router, "tc -batch -", "\n".join(commands) + "\n")
    classes = ", ".join(f"{port} : 1:{port:x}" for port in BOTTLENECK_PORTS)
    chain = f"type filter hook forward priority 0; meta priority set tcp dport map {{ {classes} }};"
    run_script(router, f"nft 'table ip queues {{ chain classify {{ {chain} }}; }}'")


def create_link(namespace: str, device: str, peer_namespace: str) -> None:
    run_script(
        namespace,
        f"ip link add {device} up mtu 1500 type veth peer veth0 mtu 1500 netns {peer_namespace}",
    )
    run_script(peer_namespace, "ip link set veth0 up")


def set_receive_cpus(namespace: str, cpus: list[int]) -> None:
    mask = sum(1 << cpu for cpu in cpus)
    shifts = reversed(range(0, mask.bit_length(), 32))
    words = ",".join(f"{mask >> shift & 0xFFFF_FFFF:x}" for shift in shifts)
    run_script(namespace, f"echo {words} > /sys/class/net/veth0/queues/rx-0/rps_cpus")


@contextmanager
def build_pacing_library() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="livetier-pace-") as directory:
        library, source = Path(directory, "pace.so"), Path(__file__).with_name("pace.c")
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True
        )
        yield library


@contextmanager
def create_namespace(role: str) -> Iterator[str]:
    name = f"livetier-{role}-{os.getpid()}"
    subprocess.run(["ip", "netns", "add", name], check=True)
    try:
        for scope in ("all", "default"):
            prefix = f"net.ipv4.conf.{scope}"
            run_script(
                name, f"sysctl -q {prefix}.route_localnet=1 {prefix}.rp_filter=0"
            )
        yield name
    finally:
        subprocess.run(["ip", "netns", "delete", name], check=True)


@contextmanager
def enter_namespace(name: str) -> Iterator[None]:
    def set_namespace(descriptor: int) -> None:
        if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"setns failed for {name}")

    with open("/proc/self/ns/net") as previous, open(f"/run/netns/{name}") as target:
        set_namespace(target.fileno())
        try:
            yield
        finally:
            set_namespace(previous.fileno())


def run_script(namespace: str, script: str, standard_input: str = "") -> None:
    command = ["ip", "netns", "exec", namespace, "sh", "-ec", script]
    subprocess.run(command, input=standard_input, text=True, check=True)
