"""The start of a listed DASH period changes between two manifests.

Trigger: the second audio track rejoins 0.5 s into a segment, and the video's upload trails by two segments.
Expected: a period keeps its start and presentationTimeOffset in every manifest of every edge (ISO 23009-1, 5.4).
With --control, the video is uploaded first.
"""

from history_support import *

TRACKS = {"v0": ("video", "avc1.64001e"), "a0": ("audio", "mp4a.40.2"), "a1": ("audio", "mp4a.40.2")}


async def run_scenario(cluster, is_control: bool) -> list[str]:
    first_values, violations = {}, []

    async def send_checked(suffix: str, method="PUT", body=b"") -> dict:
        response = await cluster.send_ingest(f"final{suffix}", method, body)
        assert response.is_success, f"{method} {suffix}: {response.describe()}"
        return json.loads(response.body)

    async def put_segment(track: str, msn: int, delay_us=0) -> None:
        query = (
            f"duration_us={1_000_000 - delay_us}&independent=true&last=true&decode_time_us={msn * 1_000_000 + delay_us}"
        )
        await send_checked(f"/tracks/{track}/parts/{msn}/0?{query}", body=random.randbytes(500))

    async def check_manifests(stage: str) -> None:
        await asyncio.sleep(1)
        for edge in cluster.edges:
            response = await cluster.fetch_from_edge(edge, "/live/final/manifest.mpd")
            assert response.is_success, f"{stage}, {edge}: {response.describe()}"
            periods = re.findall(
                r'<Period id="([^"]+)" start="([^"]+)".*?presentationTimeOffset="(\d+)"', response.get_text(), re.S
            )
            log_event(f"{stage}, {edge}: {periods}")
            for period_id, *values in periods:
                if first_values.setdefault(period_id, values) != values:
                    violations.append(
                        f"{stage}, {edge}: period {period_id} was {first_values[period_id]}, and is {values}"
                    )

    tracks = [
        {"name": name, "kind": kind, "bandwidth": 4000, "codecs": codecs} for name, (kind, codecs) in TRACKS.items()
    ]
    definition = {
        "target_duration_s": 1,
        "part_target_s": 1,
        "window_s": 600,
        "segment_duration_us": 1_000_000,
        "tracks": tracks,
    }
    await send_checked("", body=json.dumps(definition).encode())
    for track in TRACKS:
        await send_checked(f"/tracks/{track}/init", body=track.encode())
        for msn in range(3 if track == "a1" else 5):
            await put_segment(track, msn)
    await send_checked("/tracks/a1/gaps?next_msn=5", "POST")
    for group in (["v0"], ["a0", "a1"]) if is_control else (["a0", "a1"], ["v0"]):
        for msn in (5, 6):
            for track in group:
                await put_segment(track, msn, 500_000 * ((track, msn) == ("a1", 5)))
        await check_manifests(f"after {group}")
    for track in TRACKS:
        await put_segment(track, 7)
    await check_manifests("after segment 7")
    for name in cluster.edges[:1]:
        cluster.kill_node(name)
        cluster.start_node(name)
        assert await cluster.wait_until_ready(cluster.names, 30)
        await asyncio.sleep(2)
        await check_manifests(f"after the restart of {name}")
    return violations


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, edge_count=2)
