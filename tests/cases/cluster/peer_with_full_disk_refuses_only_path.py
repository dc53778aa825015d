"""A region that reaches the origins only through a peer gets no rewinds that this peer has evicted.

Promise: P4a and P3a. A path through two shields counts, and so does the edge's own link to the remote shield.
Trigger: both shields have `disk_mib` below the window, and the far shield's links to the origins are cut.
`--control` leaves the links intact. The argument `disk` keeps the cut, but does not limit the disks.
Expected: each old segment gets 200 at the far edge within 3 s of retries.
"""

from added_track_support import *


async def run_scenario(cluster, is_control):
    directory = await create_stream(cluster, "match", ["v0"]) + "v0/"
    await publish_parts(cluster, "match", ["v0"], range(300), 0.06, 250_000)
    for origin in cluster.origins * (not is_control):
        cluster.set_link(("shield-2", origin), "is_silent", [True, True])
    await publish_parts(cluster, "match", ["v0"], range(300, 315), 0.33)
    playlist = await cluster.fetch_from_edge("edge-2", directory + "dvr.m3u8")
    assert playlist.is_success and await cluster.is_ready("edge-2"), f"edge-2 has no path: {playlist.describe()}"
    violations = []
    for msn in range(16, 20):
        for _ in range(5):
            response = await cluster.fetch_from_edge("edge-2", f"{directory}s{msn}.m4s")
            if response.is_success:
                break
            await asyncio.sleep(1)
        else:
            violations.append(f"s{msn}.m4s, fifth attempt: {response.describe()}")
    return violations


if __name__ == "__main__":
    settings = "[shield]\ncache_mib = 16\n" + "disk_mib = 16\n" * ("disk" not in sys.argv)
    run_case(
        run_scenario, region_count=2, far_delay_s=0.01, settings=settings + "[edge]\nthreads = 1\ncache_mib = 16\n"
    )
