"""Command-line options, stream tokens and a gateway link proxy for the gateway and reload cases."""

import asyncio
import json
import subprocess
import sys

from audit_support import BASE_PORT, BINARY, HOST, log_event, wait_until


def get_option(name: str, default):
    """Returns VALUE of the argument `name`=VALUE, converted to the type of `default`."""
    values = [argument.partition("=")[2] for argument in sys.argv[1:] if argument.startswith(f"{name}=")]
    return type(default)(values[-1]) if values else default


def run_token_command(cluster, node: str, *arguments):
    command = [BINARY, "token", *arguments, "--config", str(cluster.directory / f"{node}.toml"), "--json"]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


async def create_stream_token(cluster, stream: str) -> dict:
    """Creates a token for `stream`, and waits until gateway-1 accepts it."""
    created = run_token_command(cluster, "gateway-1", "create", "--stream", stream)

    async def is_accepted() -> bool:
        return (await cluster.upload_file(stream, "manifest.mpd", b"x", token=created["token"])).status == 200

    assert await wait_until(is_accepted, 5), f"the token of stream={stream} was not accepted"
    return created


async def restart_gateway(cluster, gateway="gateway-1") -> None:
    cluster.kill_node(gateway, is_quiet=True)
    cluster.start_node(gateway)
    assert await cluster.wait_until_ready([gateway]), f"{gateway} is not ready"


async def log_gateway_counters(cluster, gateway="gateway-1") -> None:
    log_event(f"{gateway} counters: {await cluster.get_gateway_counters(gateway)}")


async def insert_gateway_proxy(cluster, gateway="gateway-1") -> asyncio.Event:
    """Restarts `gateway` behind TCP proxies to the origins. They hold all bytes while the returned event is clear."""
    is_open = asyncio.Event()
    is_open.set()

    async def forward_bytes(reader, writer) -> None:
        try:
            while data := await reader.read(65536):
                await is_open.wait()
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        finally:
            writer.close()

    async def handle_connection(reader, writer, port: int) -> None:
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection(HOST, port)
            await asyncio.gather(forward_bytes(reader, upstream_writer), forward_bytes(upstream_reader, writer))
        except (OSError, asyncio.CancelledError):
            writer.close()

    config_path = cluster.directory / f"{gateway}.toml"
    text = config_path.read_text()
    for index, origin in enumerate(cluster.origins):
        port, proxy_port = cluster.ports[origin], BASE_PORT + 90 + index
        await asyncio.start_server(
            lambda reader, writer, port=port: handle_connection(reader, writer, port), HOST, proxy_port
        )
        text = text.replace(f'bind = "{HOST}:{port}"', f'bind = "{HOST}:{port}", advertise = "{HOST}:{proxy_port}"')
    config_path.write_text(text)
    await restart_gateway(cluster, gateway)
    return is_open
