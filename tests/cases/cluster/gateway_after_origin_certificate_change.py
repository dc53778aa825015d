"""The origins get certificates from a public authority while a gateway runs.

Promise: CF-2 (certificates apply without a restart) and OP-11 (a rolling restart interrupts nothing).
Trigger: `certificate=` is added to the origins' lines and applied. SSL_CERT_FILE makes a temporary authority
a system one for every process. The origins are then restarted one at a time. `--control` restarts the
gateway after the change, which no document requires.
Expected: the stream advances.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def create_certificate(name: str, *arguments) -> None:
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
                f"/CN={name}",
                "-keyout",
                f"{name}.key",
                "-out",
                f"{name}.crt",
                *arguments,
            ],
            cwd=deployment.directory,
            check=True,
            capture_output=True,
        )

    create_certificate("public")
    deployment.environment["SSL_CERT_FILE"] = str(deployment.directory / "public.crt")
    deployment.start_cluster()
    deployment.start_encoder("final", deployment.read_token("ingest"))
    require_condition(
        wait_until(lambda: (deployment.get_live_position("final") or (0, 0)) > (1, 0), 20), "the stream did not start"
    )
    for node in (deployment.nodes[name] for name in ORIGINS):
        create_certificate(
            node.name,
            "-CA",
            "public.crt",
            "-CAkey",
            "public.key",
            "-addext",
            f"subjectAltName=IP:{node.host}",
            "-addext",
            "basicConstraints=CA:FALSE",
        )
        node.options = (
            f"certificate={deployment.directory / node.name}.crt private_key={deployment.directory / node.name}.key"
        )
    deployment.apply_changes()
    deployment.run_command("steer", "--weights", "a=100", *CONFIG_ARGUMENTS)
    if IS_CONTROL:
        deployment.restart_node(deployment.nodes["gateway-1"])
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS)
    log_event(
        f"status --check exited with 0; problems: {[line for line in status.stdout.splitlines() if 'Problem' in line]}"
    )
    for name in ORIGINS:
        deployment.restart_node(deployment.nodes[name])
    time.sleep(2)
    first_position = deployment.get_live_position("final")
    time.sleep(15)
    last_position = deployment.get_live_position("final")
    log_event(
        f"position {first_position} -> {last_position} in 15 s; gateway: {deployment.get_status(deployment.nodes['gateway-1'])['encoders']}"
    )
    return [f"the stream stayed at {last_position} for 15 s while all origins are ready"] * (
        first_position == last_position
    )


run_case(find_violations, has_gateway=True)
