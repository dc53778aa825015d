"""The servers that can take the measured position. Each context yields a process identifier."""

import shutil
import socket
import string
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from .cluster import Cluster
from .processes import start_process, wait_until
from .settings import BUILD_DIRECTORY, REPOSITORY

# Huge pages, and no return of freed memory to the kernel: both save the peers CPU time.
MALLOC_SETTINGS = {
    "hugetlb": 1,
    "trim_threshold": 1 << 30,
    "mmap_threshold": 4 << 20,
    "top_pad": 16 << 20,
}
PEER_ENVIRONMENT = {
    "GLIBC_TUNABLES": ":".join(
        f"glibc.malloc.{name}={value}" for name, value in MALLOC_SETTINGS.items()
    )
}


class ConfigurationTemplate(string.Template):
    delimiter = "@"


@contextmanager
def start_nginx(
    cluster: Cluster, cpus: list[int], environment: Mapping[str, str]
) -> Iterator[int]:
    program = install_nginx() / "sbin" / "nginx"
    with write_configuration("nginx", cluster, cpus) as directory:
        command = [
            program,
            "-e",
            "stderr",
            "-p",
            directory,
            "-c",
            directory / "nginx.conf",
        ]
        with start_server(
            command, cluster, cpus, {**PEER_ENVIRONMENT, **environment}
        ) as pid:
            yield pid


@contextmanager
def start_traffic_server(
    cluster: Cluster, cpus: list[int], environment: Mapping[str, str]
) -> Iterator[int]:
    """Runs Debian's `trafficserver` package with the OpenSSL that nginx uses."""
    libraries = [
        install_nginx() / "lib" / name for name in ("libcrypto.so.3", "libssl.so.3")
    ]
    with write_configuration("trafficserver", cluster, cpus) as directory:
        shutil.chown(directory, "nobody")
        environment = {
            **PEER_ENVIRONMENT,
            **environment,
            "LD_PRELOAD": " ".join(
                [*map(str, libraries), environment.get("LD_PRELOAD", "")]
            ),
            "PROXY_CONFIG_CONFIG_DIR": str(directory),
        }
        with start_server(["traffic_server"], cluster, cpus, environment) as pid:
            yield pid


PEERS = {"nginx": start_nginx, "trafficserver": start_traffic_server}


def install_nginx() -> Path:
    """Installs nginx with OpenSSL 3.6, whose AES-GCM is several times as fast as that of 3.0."""
    prefix = BUILD_DIRECTORY / "peers" / "nginx"
    if not prefix.exists():
        options = ["--quiet", "--yes", f"--prefix={prefix}", "--channel=conda-forge"]
        subprocess.run(
            ["micromamba", "create", *options, "nginx", "openssl=3.6"], check=True
        )
    return prefix


@contextmanager
def write_configuration(peer: str, cluster: Cluster, cpus: list[int]) -> Iterator[Path]:
    """Writes a peer's configuration into a new directory on tmpfs, which also holds its cache."""
    with tempfile.TemporaryDirectory(prefix="livetier-peer-", dir="/dev/shm") as name:
        directory = Path(name)
        directory.chmod(0o755)
        certificate = cluster.directory / "secrets" / "edge-1.https.pem"
        values = {
            "directory": directory,
            "core_count": len(cpus),
            "core_mask": f"{sum(1 << cpu for cpu in cpus):b}",
            "upstream": urlsplit(cluster.upstream_url).netloc,
            "https_port": urlsplit(cluster.https_url).port,
            "http_port": urlsplit(cluster.http_url).port,
            "certificate": shutil.copyfile(certificate, directory / certificate.name),
        }
        for path in (REPOSITORY / "bench" / "peers" / peer).iterdir():
            text = ConfigurationTemplate(path.read_text()).safe_substitute(values)
            (directory / path.name).write_text(text)
        yield directory


@contextmanager
def start_server(
    command: Sequence[object],
    cluster: Cluster,
    cpus: list[int],
    environment: Mapping[str, str],
) -> Iterator[int]:
    log_path = cluster.directory / "server.log"
    with start_process(command, cpus, log_path, environment) as process:
        wait_until(lambda: is_listening(cluster.https_url), process, log_path)
        yield process.pid


def is_listening(url: str) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((urlsplit(url).hostname, urlsplit(url).port)) == 0
