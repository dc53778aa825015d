"""Each segment that starts with its own initialization section becomes a new track, until the stream has 64.

Promise: `hd/init.mp4` and `hd/17.m4s` give the track `hd`, and a run changes its resolution by sending the new section
at the start of every request that needs it (docs/encoders.md).
Trigger: no fault. From its fifth segment on, a named run changes its resolution as documented: each request to
`hd/NUMBER.m4s` starts with the new section.
Expected: the stream has only the tracks `hd` and `audio`, and `hd` has all video that got 200.
--control: the resolution stays, and no segment has a section.
"""

from dataclasses import dataclass

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, TrackFormat, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case


@dataclass(eq=False)
class ResizingRun(FormattedRun):
    async def send_file(self, gateway: str, path: str, chunks: list, samples: list) -> int:
        track, name = path.split("/")
        if track == "hd" and name != "init.mp4" and int(name.removesuffix(".m4s")) >= 5 and not IS_CONTROL:
            chunks[0] = TrackFormat(width=640).build_init() + chunks[0]
        return await super().send_file(gateway, path, chunks, samples)


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = ResizingRun(stream, "a", formats={"hd": TrackFormat(), "audio": TrackFormat("Opus")})
    await run.send_media(24)
    published = await read_stream(stream)
    if set(published) != {"hd", "audio"}:
        cluster.add_violation("tracks", f"the stream has the tracks {list(published)}")
    check_published(run, {"hd": published["hd"]}, tracks=["hd"])


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
