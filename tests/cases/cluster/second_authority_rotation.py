"""The second rotation of the authority.

Promise: SE-7. The rotation steps work, and "after the compromise of an origin, rotate the authority".
Trigger: the operator runs the commands in docs/security.md (Rotation) once. Later a copy of origin-1's
identity file leaks, and the operator runs the same commands in the same working directory, followed by
the rolling restart. `--control` deletes `next` between the rotations, which the document does not say.
Expected: origin-2's replication listener refuses the leaked certificate, or a command fails.
The commands are read from docs/security.md below the current directory, if that file exists.
"""

import shutil
import socket
import ssl

from operator_support import *

DOCUMENTED_COMMANDS = """\
livetier init hosts.txt --output-dir next && cp cluster/ca.pem old-ca.pem
cat old-ca.pem next/ca.pem > cluster/ca.pem       # Apply: nodes trust both.
cat next/ca.pem old-ca.pem > cluster/ca.pem
cp next/secrets/ca.key cluster/secrets/           # Apply: nodes present the new one.
cp next/ca.pem cluster/ca.pem                     # Apply: nodes trust only the new one.
"""


def read_commands() -> list[str]:
    path = Path("docs/security.md")
    blocks = re.findall(r"```sh\n(.*?)```", path.read_text().partition("## Rotation")[2], re.S) if path.exists() else []
    return next((block for block in blocks if "Apply" in block), DOCUMENTED_COMMANDS).splitlines()


def rotate_authority(deployment: Deployment) -> bool:
    """Returns whether every command succeeded."""
    for command in read_commands():
        script = f'livetier() {{ "$LIVETIER" "$@"; }}\n{command}'
        if subprocess.run(
            ["sh", "-c", script], cwd=deployment.directory, env={**os.environ, "LIVETIER": BINARY}, capture_output=True
        ).returncode:
            return False
        if "Apply" in command:
            deployment.apply_changes()
    for node in deployment.nodes.values():
        deployment.restart_node(node)
    return True


def is_identity_accepted(node: Node, identity_path: Path) -> bool:
    """An accepted client receives the server's HTTP/2 SETTINGS frame."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(identity_path)
    try:
        with context.wrap_socket(socket.create_connection((node.host, node.base_port + 3), 3)) as connection:
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0")
            return connection.recv(9)[3:4] == b"\4"
    except OSError:
        return False


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    leaked_path = deployment.directory / "leaked.pem"
    for rotation_number in (1, 2):
        shutil.copy(deployment.directory / "cluster/secrets/origin-1.identity.pem", leaked_path)
        require_condition(
            is_identity_accepted(deployment.nodes["origin-2"], leaked_path), "the current identity is refused"
        )
        if not rotate_authority(deployment):
            require_condition(rotation_number == 2, "a command of the first rotation failed")
            return []
        is_accepted = is_identity_accepted(deployment.nodes["origin-2"], leaked_path)
        log_event(
            f"rotation {rotation_number}: every command succeeded; the previous identity is accepted: {is_accepted}"
        )
        if is_accepted:
            return [
                f"after rotation {rotation_number}, the replication listener accepts the leaked identity of origin-1"
            ]
        if IS_CONTROL:
            shutil.rmtree(deployment.directory / "next", ignore_errors=True)
    return []


run_case(find_violations)
