"""A gateway's spool across a stop of its process."""

import asyncio
import signal
from dataclasses import dataclass

from ..fixture import Case
from .commands import expect_exit, load_first_variant


async def check_restart_after_long_stop(case: Case) -> None:
    """Live media that arrives behind the old spool must not wait for the time of the stop."""
    await restart_after_stop(case, first_expected=0, drains_first=False)


async def check_restart_after_stop_beyond_window(case: Case) -> None:
    """What was published before the stop may have expired, but not what waited in the spool."""
    case.cluster.add_settings("[gateway]\nwindow_s = 40")
    await asyncio.sleep(2)
    await restart_after_stop(case, first_expected=3, drains_first=True)


async def restart_after_stop(case: Case, first_expected: int, drains_first: bool) -> None:
    """After 75 s, the spool is published, and the encoder continues without a new initialization section."""
    cluster, gateways = case.cluster, case.cluster.select_nodes("gateway")
    encoder = await fill_spool(case)
    await cluster.kill_nodes(*gateways, *cluster.origins)
    cluster.start_nodes(*cluster.origins)
    await asyncio.sleep(75)
    for origin in [] if drains_first else cluster.origins:
        origin.send_signal(signal.SIGSTOP)
    cluster.start_nodes(*gateways)
    await asyncio.sleep(1)
    if drains_first:
        await asyncio.sleep(4)
        await encoder.expect_published([*range(first_expected, 6)])
    await encoder.send_segments(range(46, 47))
    for origin in cluster.origins:
        origin.send_signal(signal.SIGCONT)
    await encoder.send_segments(range(47, 49))
    await encoder.expect_published([*range(first_expected, 6), *range(46, 49)], discontinuity_count=1)


@dataclass
class Encoder:
    """Sends segments of the demo clip to the stream `encoded`, in real time."""

    case: Case
    segments: list[bytes]

    async def send_file(self, name: str, body: bytes) -> None:
        cluster = self.case.cluster
        client = cluster.connect(cluster.select_nodes("gateway")[0], self.case.protocol)
        headers = {"authorization": f"Bearer {cluster.ingest_token}"}
        self.case.expect_status(await client.send_request("PUT", f"/v1/cmaf/encoded/{name}", headers, body), 200)

    async def send_segments(self, indexes: range) -> None:
        for index in indexes:
            await self.send_file(f"chunk-stream0-{index + 1:05}.m4s", self.segments[index])
            await asyncio.sleep(2)

    async def expect_published(self, indexes: list[int], discontinuity_count: int | None = None) -> None:
        """Expects the rewind playlist to end with exactly the segments `indexes`."""
        case, edge = self.case, self.case.cluster.connect(self.case.cluster.edges[0])
        segments = (await load_first_variant(case, "encoded")).segments
        published = []
        for segment in segments[-len(indexes) :]:
            paths = [segment.path] if segment.path else [part.path for part in segment.parts]
            body = b"".join([(await edge.get(path)).body for path in paths])
            published.append(self.segments.index(body) if body in self.segments else None)
        case.expect_equal(published, indexes)
        if discontinuity_count is not None:
            case.expect_equal(segments[-1].discontinuity_count, discontinuity_count)


async def fill_spool(case: Case) -> Encoder:
    """Publishes segments 0 to 2, pauses the origins, and leaves segments 3 to 5 in the spool."""
    await expect_exit(case, 0, "publish --stream source --state-dir . --demo --prefill 100 --duration 1")
    edge, segments = case.cluster.connect(case.cluster.edges[0]), (await load_first_variant(case, "source")).segments
    encoder = Encoder(case, [bytes((await edge.get(segment.path)).body) for segment in segments[:49]])
    await encoder.send_file("init-stream0.m4s", bytes((await edge.get(segments[0].init_path)).body))
    await encoder.send_segments(range(3))
    for origin in case.cluster.origins:
        origin.send_signal(signal.SIGSTOP)
    await encoder.send_segments(range(3, 6))
    return encoder
