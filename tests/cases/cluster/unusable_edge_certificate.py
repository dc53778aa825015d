"""An edge whose HTTPS certificate no client accepts is reported as ready.

Usage: unusable_edge_certificate.py [{expired,wrong-name}] [--control]
Promises: `/readyz` is 200 when the node can serve (docs/operations.md), OP-8 (`status --check`), and CF-3 (with invalid files a node
keeps the previous ones and reports it).
Trigger: the edge's certificate file is replaced by one from the cluster's authority that has expired, or that names another host.
The running edge reloads it. Needs the `openssl` program.
Expected: clients still connect, or `status --check` exits with 1, or `status` warns about the certificate.
--control installs a valid certificate in the same way.
"""

from suspects_support import *

DEFECT = None if IS_CONTROL else (ARGUMENTS + ["expired"])[0]


def replace_certificate(cluster) -> None:
    names = "DNS:other.example" if DEFECT == "wrong-name" else f"IP:{HOST},DNS:edge-1.localhost,DNS:localhost"
    (cluster.directory / "extensions.cnf").write_text(f"subjectAltName={names}\nextendedKeyUsage=serverAuth\n")
    for command in (
        "req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge -keyout new.key -out new.csr",
        f"x509 -req -in new.csr -CA ca.pem -CAkey secrets/ca.key -set_serial 7 -days {0 if DEFECT == 'expired' else 365} -extfile extensions.cnf -out new.crt",
    ):
        subprocess.run(["openssl", *command.split()], cwd=cluster.directory, check=True, capture_output=True)
    time.sleep(2)
    path = cluster.directory / "new.pem"
    path.touch(0o600)
    path.write_text((cluster.directory / "new.crt").read_text() + (cluster.directory / "new.key").read_text())
    path.replace(cluster.directory / "secrets/edge-1.https.pem")


async def get_handshake_error(cluster) -> str | None:
    try:
        _, writer = await asyncio.open_connection(
            HOST, cluster.ports["edge-1"], ssl=cluster.tls_context, server_hostname="edge-1.localhost"
        )
    except ssl.SSLCertVerificationError as error:
        return error.verify_message
    writer.close()


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(2)
    publisher.start()
    assert not await get_handshake_error(cluster), "the generated certificate is not accepted"
    replace_certificate(cluster)
    await asyncio.sleep(6)
    error = await get_handshake_error(cluster)
    status, output = await run_command(cluster, "status", "--check")
    master = await cluster.fetch_from_edge("edge-2", "/live/final/master.m3u8?steering=true")
    summary = (
        f"handshake error: {error}; is_ready={await cluster.is_ready('edge-1')}; status --check exits with {status}; "
        f"status mentions a certificate: {'certificate' in output.lower()}; a steered playlist names the edge: {b'edge-1.localhost' in master.body}"
    )
    log_event(summary)
    if error and status == 0 and (DEFECT == "expired" or "certificate" not in output.lower()):
        cluster.add_violation("health", summary)


if __name__ == "__main__":
    run_audit(run_scenario)
