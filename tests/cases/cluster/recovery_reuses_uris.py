"""After `livetier recover`, a URI that was served as `immutable` names other bytes.

Usage: recovery_reuses_uris.py [--control]
Promises: P1c (all deliveries of one key agree, on all nodes and for all time) and PB-3 (a media path never refers to other bytes).
Trigger: origin-3 is cut off while the other two acknowledge 12 parts, which viewers fetch. Both lose their disks. The operator
runs `recover --accept-data-loss`, and the encoder continues at the position that the origins report.
Expected: the lost parts may be gone, but each URI returns the bytes that it returned before, or an error.
--control does not cut off origin-3, so the recovery loses nothing.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    old = Publisher(cluster, track_count=1)
    await old.create_stream()
    await old.prefill_history(3)
    await asyncio.sleep(1)
    if not IS_CONTROL:
        cluster.set_links(cluster.origins[:2], ["origin-3"], LINK_RESET)
    await old.prefill_history(2)
    await asyncio.sleep(1)
    served = {}
    for uri in [upload.location for upload in old.uploads["v0"].values()] + [
        f"{old.get_track_path('v0')}s{msn}.m4s" for msn in range(5)
    ]:
        served[uri] = await cluster.fetch_from_edge("edge-1", uri)
        assert served[uri].is_success, f"{uri}: {served[uri].describe()}"
    cluster.restart_nodes(cluster.origins[:2], wipe=True)
    cluster.set_links(cluster.origins, cluster.origins)
    await asyncio.sleep(3)
    status, output = await run_command(cluster, "recover", "--accept-data-loss")
    assert status == 0 and await cluster.wait_until_ready(cluster.origins), f"recover exited with {status}: {output}"
    if state := await fetch_stream_state(cluster):
        next_msn = json.loads((await old.send_ingest("/discontinuity", "POST")).body)["next_msn"]
        log_event(f"after the recovery next_msn={next_msn}, and the epoch is unchanged: {state['epoch'] == old.epoch}")
        new = Publisher(cluster, track_count=1, first_msn=next_msn)
        new.inits = old.inits
        await new.prefill_history(3)
    await asyncio.sleep(3)
    for edge in cluster.edges:
        for uri, before in served.items():
            after = await cluster.fetch_from_edge(edge, uri)
            cluster.counts["URIs"] += 1
            if after.is_success and after.body != before.body:
                cluster.add_violation(
                    "bytes",
                    f"{edge} {uri} has other bytes than before; Cache-Control: {before.headers['cache-control']}",
                )


if __name__ == "__main__":
    run_audit(run_scenario)
