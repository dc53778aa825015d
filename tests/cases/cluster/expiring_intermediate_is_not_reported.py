"""An edge's certificate chain has an intermediate certificate that expires before the leaf.

Trigger: the served chain has a leaf for 90 days and an intermediate for 2 days. `--control` exchanges the lifetimes.
Expected: the metric is at most 21 days ahead.
"""

import subprocess
import time
from pathlib import Path

from support.deployment import Deployment
from support.environment import IS_CONTROL, log_event
from support.runner import run_case


def create_certificate(directory: Path, name: str, lifetime_days: int, issuer: str | None) -> None:
    command = (
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -days {lifetime_days} "
        f"-keyout {name}.key -out {name}.pem"
    )
    if issuer:
        command += f" -CA {issuer}.pem -CAkey {issuer}.key"
    if name == "leaf":
        command += " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.1.5"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def find_violations(deployment: Deployment) -> list[str]:
    directory, edge = deployment.directory, deployment.nodes["edge-1"]
    create_certificate(directory, "root", 3650, None)
    create_certificate(directory, "intermediate", 90 if IS_CONTROL else 2, "root")
    create_certificate(directory, "leaf", 2 if IS_CONTROL else 90, "intermediate")
    (directory / "chain.pem").write_text(
        (directory / "leaf.pem").read_text() + (directory / "intermediate.pem").read_text()
    )
    edge.options += f" certificate={directory}/chain.pem private_key={directory}/leaf.key"
    deployment.start_cluster()
    remaining_days = (deployment.get_metrics(edge.name)["certificate_expiry_timestamp_seconds"] - time.time()) / 86400
    log_event(f"the metric is {remaining_days:.1f} days ahead")
    return [f"the chain expires in 2 days, and the metric says {remaining_days:.0f}"] * (remaining_days > 21)


run_case(find_violations, Deployment())
