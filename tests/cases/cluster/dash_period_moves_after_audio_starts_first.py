"""The start or the presentationTimeOffset of a listed DASH period changes between two manifests.

Trigger: audio begins 0.5 s into a period, and is uploaded two segments before the video. The period is the
stream's first one, follows a discontinuity, or is that of rejoined audio beside a rendition with a declared gap.
Expected: a period keeps its start and presentationTimeOffset in every manifest (ISO 23009-1, 5.4).
With --control, the video is uploaded first.
"""

from history_support import *

TRACKS = {
    "v0": ("video", "avc1.64001e"),
    "v1": ("video", "avc1.64001e"),
    "a0": ("audio", "mp4a.40.2"),
    "a1": ("audio", "mp4a.40.2"),
}


async def check_stream(cluster, stream: str, is_control: bool) -> list[str]:
    first_values, violations = {}, []

    async def send_checked(suffix: str, method="PUT", body=b"") -> None:
        response = await cluster.send_ingest(f"{stream}{suffix}", method, body)
        assert response.is_success, f"{method} {stream}{suffix}: {response.describe()}"

    async def put_segment(track: str, msn: int, decode_time_us: int) -> None:
        duration_us = 1_000_000 - decode_time_us % 1_000_000
        query = f"duration_us={duration_us}&independent=true&last=true&decode_time_us={decode_time_us}"
        await send_checked(f"/tracks/{track}/parts/{msn}/0?{query}", body=random.randbytes(500))

    async def check_manifest() -> None:
        await asyncio.sleep(1)
        response = await cluster.fetch_from_edge("edge-1", f"/live/{stream}/manifest.mpd")
        # A manifest may wait for the first part of every track.
        assert response.is_success or (response.status == 503 and not first_values), response.describe()
        pattern = r'<Period id="([^"]+)" start="([^"]+)".*?presentationTimeOffset="(\d+)"'
        for period_id, *values in re.findall(pattern, response.get_text(), re.S):
            if first_values.setdefault(period_id, values) != values:
                violations.append(f"{stream}: period {period_id} was {first_values[period_id]}, and is {values}")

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
    first_msn, is_gap = 0 if stream == "start" else 5, stream == "gap"
    for track in TRACKS:
        await send_checked(f"/tracks/{track}/init", body=track.encode())
        for msn in range(3 if is_gap and track == "a1" else first_msn):
            await put_segment(track, msn, msn * 1_000_000)
    if stream == "discontinuity":
        await send_checked("/discontinuity", "POST")
    if is_gap:
        await send_checked("/tracks/a1/gaps?next_msn=5", "POST")
    groups = [["a0", "a1"], ["v0"] if is_gap else ["v0", "v1"]]
    for index, group in enumerate(groups[::-1] if is_control else groups):
        for msn in (first_msn, first_msn + 1):
            for track in group:
                is_delayed = msn == first_msn and track in (["a1"] if is_gap else ["a0", "a1"])
                elapsed_us = (msn if is_gap else msn - first_msn) * 1_000_000
                await put_segment(track, msn, elapsed_us + 500_000 * is_delayed)
        if is_gap and index == 0:
            await send_checked("/tracks/v1/gaps?next_msn=7", "POST")
        await check_manifest()
    assert first_values, f"{stream}: no manifest listed a period"
    return violations


async def run_scenario(cluster, is_control: bool) -> list[str]:
    streams = ("start", "discontinuity", "gap")
    results = await asyncio.gather(*(check_stream(cluster, stream, is_control) for stream in streams))
    return [violation for violations in results for violation in violations]


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, edge_count=1)
