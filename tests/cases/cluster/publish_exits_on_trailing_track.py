"""`livetier publish` exits when a slow uplink delays one track by over 6 s, which takes all tracks off the air.

Usage: publish_exits_on_trailing_track.py [--control]
Promises: IN-13 (an upload into declared gaps gets `position_passed`, so that the track can rejoin) and EN-14 (`publish` survives faults).
Trigger: no node fails. For 12 s, each connection of the publisher carries at most 30 kB/s, so the 8 Mbit/s track
trails while the audio track advances.
Expected: `publish` runs until its --duration and exits with 0.
--control leaves the uplink unlimited.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    proxies = [
        await TcpProxy(BASE_PORT + 100 + index, cluster.ports[name] + 1).start()
        for index, name in enumerate(cluster.origins)
    ]
    origin_options = [word for proxy in proxies for word in ("--origin", f"http://{HOST}:{proxy.listen_port}")]
    started_at = get_time()
    publish = asyncio.create_task(
        run_command(
            cluster,
            "publish",
            "--stream",
            "final",
            "--duration",
            "24",
            "--video-kbps",
            "8000",
            *origin_options,
            timeout_s=100,
        )
    )
    await asyncio.sleep(4)
    assert not publish.done(), f"publish exited before the fault: {publish.result()}"
    for proxy in proxies:
        proxy.upload_bytes_per_s = None if IS_CONTROL else 30_000
    await asyncio.wait([publish], timeout=12)
    for proxy in proxies:
        proxy.upload_bytes_per_s = None
    status, output = await publish
    log_event(f"publish exited with {status} after {get_time() - started_at:.1f} s")
    if status != 0:
        cluster.add_violation("publisher exit", output[-400:])


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
