"""One segment number has different dates in two video renditions, if a gap is declared while the video trails.

Promise: P2b (one number means the same media time in all video renditions), and "A segment number has one date in
all video tracks" in docs/ingest-api.md.
Trigger: no fault. The audio starts 0.8 s after the video, and its uploads lead by one segment. Rendition v1 has a
dropout, for which the writer calls POST .../gaps before v0 has begun that segment.
Expected: v0 and v1 list the same date and duration for each number. With --control, v0 is uploaded before the gap.
"""

from history_support import *

TRACKS = {"v0": ("video", "avc1.64001e"), "v1": ("video", "avc1.64001e"), "a0": ("audio", "mp4a.40.2")}
AUDIO_OFFSET_US = 800_000


async def run_scenario(cluster, is_control: bool) -> list[str]:
    async def send_checked(suffix: str, method="PUT", body=b"") -> dict:
        response = await cluster.send_ingest(f"final{suffix}", method, body)
        assert response.is_success, f"{method} {suffix}: {response.describe()}"
        return json.loads(response.body)

    async def put_segment(track: str, msn: int) -> None:
        decode_time_us = msn * 2_000_000 + AUDIO_OFFSET_US * (track == "a0")
        query = f"duration_us=2000000&independent=true&last=true&decode_time_us={decode_time_us}"
        await send_checked(f"/tracks/{track}/parts/{msn}/0?{query}", body=random.randbytes(500))

    tracks = [
        {"name": name, "kind": kind, "bandwidth": 4000, "codecs": codecs} for name, (kind, codecs) in TRACKS.items()
    ]
    await send_checked("", body=json.dumps({"target_duration_s": 2, "part_target_s": 2, "tracks": tracks}).encode())
    epoch = (await send_checked("", "GET"))["epoch"]
    for track in TRACKS:
        await send_checked(f"/tracks/{track}/init", body=track.encode())
        await put_segment(track, 0)
    await put_segment("a0", 1)
    if is_control:
        await put_segment("v0", 1)
    await send_checked("/tracks/v1/gaps?next_msn=2", "POST")
    if not is_control:
        await put_segment("v0", 1)
    for track in TRACKS:
        await put_segment(track, 2)

    times_us = {}
    for track in ("v0", "v1"):
        response = await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/{track}/live.m3u8")
        assert response.is_success, f"{track}: {response.describe()}"
        segments = parse_playlist(response.get_text()).segments
        times_us[track] = [(segment.date_us - segments[0].date_us, segment.duration_us) for segment in segments]
    pairs = enumerate(zip(times_us["v0"], times_us["v1"]))
    return [
        f"segment {msn} has (start_us, duration_us) {v0} in v0, but {v1} in v1" for msn, (v0, v1) in pairs if v0 != v1
    ]


if __name__ == "__main__":
    run_case(run_scenario, edge_count=1)
