"""Commands, flags, exit statuses, cluster.json, the admin listener and the gateway."""

import asyncio
import base64
import contextlib
import json
import os
import resource
import signal
import subprocess
from functools import partial
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit
from xml.etree import ElementTree

from ..client import iterate_chunks
from ..cluster import PROTOCOLS, Cluster, retry_request, wait_until
from ..fixture import Case
from ..playlist import MediaPlaylist, decode_text, parse_attributes, parse_media_playlist, parse_multivariant
from .playback import fetch_url, find_steering_url


async def check_cluster_description(case: Case) -> None:
    cluster = case.cluster
    for flags, shield_count, providers in [
        ("", 2, "abab"),
        ("--shields 1 --edges 1 --no-demo", 1, "a"),
        ("--shields 3 --edges 5 --edge-threads 1", 3, "ababa"),
    ]:
        await cluster.stop()
        await cluster.start(flags)
        case.expect_status(await cluster.connect(cluster.edges[-1]).get("/live/demo/master.m3u8"), 200)
        case.expect_equal(cluster.description_path.stat().st_mode & 0o777, 0o600)
        case.expect_equal(
            [len(cluster.select_nodes(role)) for role in ("origin", "gateway", "shield")], [3, 1, shield_count]
        )
        case.expect_equal([edge.provider for edge in cluster.edges], list(providers))
        for node in cluster.nodes:
            admin = cluster.connect(node, "admin")
            for path in ("/healthz", "/readyz", "/metrics"):
                case.expect_status(await admin.get(path), 200)
            case.expect_status(
                await admin.send_request(
                    "POST", "/v1/cache/evict", {"authorization": f"Bearer {cluster.ingest_token}"}
                ),
                401,
            )
            case.expect_equal(
                [name for name in await cluster.read_metrics(node) if not name.startswith("livetier_")], []
            )
            paths = [Path(path) for path in (node.data_dir, node.command[0], node.command[3], cluster.ca_certificate)]
            case.expect(all(path.is_absolute() and path.exists() for path in paths), f"missing or relative: {paths}")
            case.expect_equal(Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[:-1], node.command)
            case.expect_equal([bool(node.url), bool(node.http_url)], [node.role != "shield"] * 2)
            for protocol in PROTOCOLS if node.url else ():
                case.expect_status(await cluster.connect(node, protocol).get("/missing"), 401, 404)


async def check_second_up(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream()
    await expect_exit(case, 2, f"up --state-dir . --base-port {cluster.base_port}")
    await expect_exit(case, 2, f"up --state-dir other --base-port {cluster.base_port}")
    case.expect(cluster.description_path.exists(), "a refused up removed cluster.json")
    for msn, stop_signal in enumerate((signal.SIGINT, signal.SIGTERM, signal.SIGKILL)):
        await stream.publish_segments(range(msn, msn + 1))
        playlist = await stream.get_playlist(entry="dvr")
        await cluster.kill_nodes(cluster.origins[msn], cluster.edges[0])
        cluster.origins[msn].wipe_data()
        await asyncio.sleep(1.5)
        case.expect_equal((await cluster.connect(cluster.edges[0], "admin").get("/healthz")).status, 0)
        if stop_signal == signal.SIGKILL:
            await cluster.kill_nodes(*cluster.nodes)
            await cluster.stop(stop_signal)
        else:
            cluster.start_nodes(cluster.edges[0])
            await cluster.wait_until_ready(cluster.edges[0])
            cluster.shields[0].send_signal(signal.SIGSTOP)
            case.expect_equal(await cluster.stop(stop_signal), 0)
        await wait_until(lambda: not any(node.is_running() for node in cluster.nodes), "the exit of all nodes", 1)
        await cluster.start()
        case.expect_equal((await stream.get_playlist(entry="dvr")).text, playlist.text)
        await stream.verify_window()


async def check_up_with_other_ports_and_path(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(2))
    await cluster.stop()
    original = cluster.state_directory
    moved = Cluster(cluster.program, original / "moved 'état' 1", cluster.base_port + 7)
    # A copy would count as a restore from a backup.
    paths = list(original.iterdir())
    moved.state_directory.mkdir()
    for path in paths:
        path.rename(moved.state_directory / path.name)
    try:
        await moved.start("--no-demo --edges 2 --shields 3")
        stream.origins = [moved.connect(node, case.protocol) for node in moved.origins]
        stream.edges = [moved.connect(node, case.protocol) for node in moved.edges]
        await stream.publish_segments(range(2, 3))
        await stream.verify_window()
    finally:
        await moved.close()


async def check_restrictive_environment(case: Case) -> None:
    """A proxy variable must not divert cluster traffic, and a low soft file limit must not cap viewers."""
    proxy = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0)
    url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with mock.patch.dict(os.environ, dict.fromkeys(("http_proxy", "HTTPS_PROXY", "ALL_PROXY"), url), clear=True):
        await case.cluster.stop()
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, limits[1]))
        await case.cluster.start("")
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        for command in ("status --check", "steer --weights a=1,b=1", "publish --stream x --duration 1"):
            await expect_exit(case, 0, f"{command} --state-dir .")
    edge = case.cluster.connect(case.cluster.edges[0])
    for response in await asyncio.gather(*(edge.get("/live/demo/master.m3u8") for _ in range(600))):
        case.expect_status(response, 200)


async def check_usage_errors(case: Case) -> None:
    directory = case.cluster.state_directory
    (directory / "invalid.toml").write_text("unknown_key = [\n")
    (directory / "empty").mkdir()
    for arguments in [
        "",
        "unknown",
        "up --edges x",
        "up --edges 0",
        "up --shields 0",
        "up --edge-threads 0",
        "up --base-port 65535",
        "init",
        "node --config missing.toml --name edge-1",
        "node --config invalid.toml --name edge-1",
        "node --config livetier.toml --name unknown",
        "node --config livetier.toml --name origin-1",
        "node --config livetier.toml --name edge-1",
        "node --config livetier.toml --name shield-1",
        "publish --state-dir .",
        "publish --state-dir empty --stream x",
        "publish --state-dir . --stream a/b",
        "fleet",
        "fleet not-a-url",
        "check missing",
        "check empty",
        "scenario missing.toml --output-dir run",
        "scenario invalid.toml --output-dir run",
        "status --state-dir empty",
        "drain unknown --state-dir .",
        "drain origin-1 --state-dir .",
        "steer --state-dir . --weights a=0,b=0",
        "steer --state-dir . --weights c=1",
        "steer --state-dir . --weights a",
    ]:
        result = await expect_exit(case, 2, arguments)
        case.expect(result.stderr, f"{arguments}: no message")
    await case.cluster.wait_until_ready(*case.cluster.nodes)


async def check_publish_fleet_and_check(case: Case) -> None:
    cluster = case.cluster
    publisher = asyncio.create_task(
        expect_exit(case, 0, "publish --stream final --state-dir . --prefill 60 --duration 20 --json")
    )
    await asyncio.sleep(5)
    playlist = await load_first_variant(case, "final")
    while len(playlist.segments) < 30 and not publisher.done():
        await asyncio.sleep(0.1)
        playlist = await load_first_variant(case, "final")
    urls = " ".join(f"{edge.http_url}/live/final/master.m3u8" for edge in cluster.edges)
    await expect_exit(case, 0, f"fleet {urls} --viewers 20 --duration 6 --json --output-dir history")
    await expect_exit(case, 0, "check history --json")
    await expect_exit(case, 0, f"fleet {urls} --viewers 2 --duration 3")
    await publisher
    segment_count = len((await load_first_variant(case, "final")).segments)
    case.expect(segment_count >= 40, f"--prefill 60 --duration 20 wrote {segment_count} segments of 2 s")
    await expect_exit(case, 0, "publish --stream final --config livetier.toml --duration 1")
    continued = await load_first_variant(case, "final")
    case.expect_equal((continued.segments[0], continued.segments[-1].discontinuity_count), (playlist.segments[0], 1))
    result = await cluster.run_command(
        "fleet", f"{cluster.edges[0].http_url}/live/unknown/master.m3u8", "--viewers", "2", "--duration", "2"
    )
    case.expect(result.returncode in (1, 2), f"fleet succeeded without a stream: {result}")


async def check_publish_and_fleet_through_faults(case: Case) -> None:
    """Both commands succeed while an origin, a shield and one provider fail."""
    cluster = case.cluster
    publisher = asyncio.create_task(expect_exit(case, 0, "publish --stream final --state-dir . --duration 18"))
    await asyncio.sleep(3)
    urls = " ".join(f"{edge.http_url}/live/final/master.m3u8" for edge in cluster.edges)
    fleets = asyncio.gather(
        expect_exit(case, 0, f"fleet {urls} --viewers 20 --duration 12 --output-dir history"),
        expect_exit(case, 0, f"fleet {urls.split()[0]}?steering=true --viewers 20 --duration 12"),
    )
    await asyncio.sleep(4)
    (await cluster.sort_origins())[0].send_signal(signal.SIGSTOP)
    cluster.shields[0].send_signal(signal.SIGSTOP)
    await asyncio.sleep(2)
    await cluster.kill_nodes(*cluster.edges[::2])
    await asyncio.gather(fleets, publisher)
    await expect_exit(case, 0, "check history")


async def check_status_steer_and_drain(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(1))
    entry_path = f"/live/{stream.name}/master.m3u8?steering=true"
    urls = [find_steering_url(decode_text(await stream.select_edge().get(entry_path))) for _ in range(20)]
    for origin, (weights, pathway) in zip(
        cluster.origins, [("a=0,b=100", "b"), ("a=100,b=0", "a"), ("a=0,b=1", "b")], strict=True
    ):
        origin.send_signal(signal.SIGSTOP)
        await expect_exit(case, 0, f"steer --state-dir . --weights {weights} --json")
        status = await expect_exit(case, 0, "status --config livetier.toml --json")
        case.expect(all(node.name in status.stdout for node in cluster.nodes), status.stdout)
        await expect_exit(case, 1, "status --state-dir . --check")
        origin.send_signal(signal.SIGCONT)
        for url in urls:
            case.expect_equal(json.loads((await fetch_url(case, url)).body)["PATHWAY-PRIORITY"][0], pathway)
    await expect_exit(case, 0, "drain edge-2 --state-dir . --json")
    await asyncio.sleep(1)
    for _ in range(20):
        text = decode_text(await stream.select_edge().get(entry_path))
        hosts = {
            variant["PATHWAY-ID"]: urlsplit(variant["URI"]).hostname for variant in parse_multivariant("", text)[0]
        }
        steering = parse_attributes(text.partition("#EXT-X-CONTENT-STEERING:")[2].partition("\n")[0])
        priorities = json.loads((await fetch_url(case, steering["SERVER-URI"])).body)["PATHWAY-PRIORITY"]
        # The edge may remain a spare pathway, as long as each of the three others precedes it.
        used_hosts = [hosts[pathway] for pathway in [steering["PATHWAY-ID"], *priorities[:3]]]
        used_hosts.append(urlsplit(steering["SERVER-URI"]).hostname)
        case.expect("edge-2.localhost" not in used_hosts, f"a drained edge gets new viewers: {used_hosts}")
    await stream.verify_window()


async def check_steering_away_from_failed_provider(case: Case) -> None:
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(1))

    async def expect_pathway(pathway: str) -> None:
        await asyncio.sleep(2)
        for _ in range(10):
            text = decode_text(await stream.edges[1].get(f"/live/{stream.name}/master.m3u8?steering=true"))
            url = find_steering_url(text)
            case.expect(f'{url}",PATHWAY-ID="{pathway}"' in text, text[:300])
            case.expect_equal(json.loads((await fetch_url(case, url)).body)["PATHWAY-PRIORITY"][0], pathway)

    await expect_exit(case, 0, "steer --state-dir . --weights a=100,b=0")
    await expect_pathway("a")
    for flag, pathway in (("", "b"), ("--undo", "a")):
        for edge in cluster.edges[::2]:
            await expect_exit(case, 0, f"drain {edge.name} --state-dir . {flag}")
        await expect_pathway(pathway)
    for fault_signal, pathway in ((signal.SIGSTOP, "b"), (signal.SIGCONT, "a"), (signal.SIGKILL, "b")):
        for edge in cluster.edges[::2]:
            edge.send_signal(fault_signal)
        await expect_pathway(pathway)


async def check_blocked_log_output(case: Case) -> None:
    """Nodes keep serving when nobody reads their standard error."""
    cluster = case.cluster
    nodes = [cluster.origins[0], *cluster.shields, *cluster.edges]
    await cluster.kill_nodes(*nodes)
    pipe_path = cluster.state_directory / "pipe"
    os.mkfifo(pipe_path)
    pipe = os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK)
    log_paths = [cluster.state_directory / f"{node.name}.log" for node in nodes]
    for path in log_paths:
        path.symlink_to(pipe_path)
    cluster.start_nodes(*nodes)
    for path in log_paths:
        path.unlink()
    await cluster.wait_until_ready(*nodes)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, b"x")
    stream = await case.create_stream()
    for msn in range(3):
        await stream.publish_segments(range(msn, msn + 1))
        await stream.verify_window()
        await asyncio.sleep(1)
    os.close(pipe)
    await stream.verify_window()


async def check_gateway_and_dash(case: Case) -> None:
    """Sends the demo's CMAF segments through the gateway, as a stock encoder names them."""
    cluster = case.cluster
    await expect_exit(case, 0, "publish --stream source --state-dir . --demo --prefill 8 --duration 1")
    edge, segments = cluster.connect(cluster.edges[0]), (await load_first_variant(case, "source")).segments
    init, *bodies = [
        bytes((await edge.get(path)).body) for path in (segments[0].init_path, *(entry.path for entry in segments[:4]))
    ]
    basic = "Basic " + base64.b64encode(f"user:{cluster.ingest_token}".encode()).decode()
    for protocol, method, credentials in zip(
        PROTOCOLS, ("PUT", "POST", "PUT"), (basic, basic, f"Bearer {cluster.ingest_token}"), strict=True
    ):
        send = partial(cluster.connect(cluster.select_nodes("gateway")[0], protocol).send_request, method)
        prefix, headers = f"/v1/cmaf/{protocol}", {"authorization": credentials}
        refusal = await send(f"{prefix}/init-stream0.m4s", {}, init)
        case.expect(refusal.status == 401 and "Basic" in refusal.headers.get("www-authenticate", ""), refusal)
        case.expect_status(
            await send("/v1/cmaf/invalid/init-stream0.m4s", headers, case.generator.randbytes(1000)), 400, 413, 415
        )
        case.expect_status(await send(f"{prefix}/init-stream0.m4s", headers, init), 200, 201, 204)
        for number, body in enumerate(bodies, 1):
            case.expect_status(
                await send(f"{prefix}/chunk-stream0-{number:05}.m4s", headers, iterate_chunks([body[:99], body[99:]])),
                200,
                201,
                204,
            )
            case.expect_status(await send(f"{prefix}/manifest.mpd", headers, b"<MPD/>"), 200, 201, 204)
        await asyncio.sleep(3)
        published = [entry for entry in (await load_first_variant(case, protocol)).segments if entry.path]
        case.expect(len(published) >= 3, f"{len(published)} of 4 segments were published")
        for segment, body in zip(published, bodies, strict=False):
            case.expect_body(await edge.get(segment.path), body)
        manifest = await edge.get(f"/live/{protocol}/manifest.mpd")
        case.expect_equal(
            (manifest.headers["content-type"], ElementTree.fromstring(manifest.body).get("type")),
            ("application/dash+xml", "dynamic"),
        )


async def expect_exit(case: Case, status: int, arguments: str) -> subprocess.CompletedProcess[str]:
    result = await case.cluster.run_command(*arguments.split())
    findings = [line for line in result.stdout.splitlines() if not line.startswith(("passed", "not checked"))]
    description = (
        f"livetier {arguments}: exit status {result.returncode}, expected {status}: {result.stderr[-200:]!r} {findings}"
    )
    if case.expect(result.returncode == status, description) and "--json" in arguments:
        json.loads(result.stdout)
    return result


async def load_first_variant(case: Case, name: str) -> MediaPlaylist:
    edge, path = case.cluster.connect(case.cluster.edges[0]), f"/live/{name}/dvr.m3u8"
    path = parse_multivariant(path, decode_text(await retry_request(partial(edge.get, path), 3)))[0][0]["URI"]
    return parse_media_playlist(path, decode_text(await edge.get(path)))
