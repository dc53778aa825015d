"""An edge's `certificate` file that arrives after the configuration that names it.

Promise: CF-2. A node checks its configuration and its certificates once a second.
Trigger: the operator adds `certificate=` and `private_key=` to an edge's line, protects a stream, and
applies. The two PEM files reach the host 2.5 s later. `--control` copies them first.
Expected: within 5 s of their arrival the edge serves the new certificate, applies the rest of the
configuration, and no longer reports a failed reload.
"""

import ssl
import time

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher, edge = Publisher(deployment), deployment.nodes["edge-1"]
    certificate_path, key_path = (
        deployment.get_machine_directory(edge) / name for name in ("public.crt", "public.key")
    )

    def create_certificate() -> None:
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-days",
                "90",
                "-subj",
                "/CN=edge",
                "-addext",
                f"subjectAltName=IP:{edge.host}",
                "-keyout",
                key_path,
                "-out",
                certificate_path,
            ],
            check=True,
            capture_output=True,
        )

    if IS_CONTROL:
        create_certificate()
    edge.options += f" certificate={certificate_path} private_key={key_path}"
    deployment.run_command("playback-token", "add-key", *CONFIG_ARGUMENTS)
    deployment.config_path.write_text(
        deployment.config_path.read_text().replace("[edge]\n", '[edge]\nprotected_streams = ["final"]\n')
    )
    deployment.apply_changes()
    if not IS_CONTROL:
        create_certificate()
    time.sleep(5)
    violations = []
    if ssl.get_server_certificate((edge.host, edge.base_port)).split() != certificate_path.read_text().split():
        violations.append("the edge serves its previous certificate")
    if deployment.get_metrics(edge)["config_reload_failed"]:
        violations.append(f"the files are valid, but the edge reports {deployment.get_status(edge)['warnings']}")
    if (status := deployment.send_cleartext("edge-1", "/live/final/master.m3u8").status) != 403:
        violations.append(f"the protected stream answers {status} without a playback token")
    publisher.stop()
    return violations


run_case(find_violations)
