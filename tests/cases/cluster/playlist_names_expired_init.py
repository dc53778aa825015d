"""A playlist names an initialization section that every edge answers with 404.

Promise: P3a (a URI that a playlist names is fetchable; initialization sections count, see P1a).
Trigger: no fault. A stream is idle until all its segments have expired. The encoder then restarts with new
initialization sections, and its audio starts one segment late, so the audio track begins with a gap.
Expected: each EXT-X-MAP of the audio playlist gets 200. With --control, the stream is idle for only 1 s.
"""

from history_support import *

WINDOW_S = 6
TRACKS = {"v0": ("video", "avc1.64001e"), "a0": ("audio", "mp4a.40.2")}


async def run_scenario(cluster, is_control: bool) -> list[str]:
    async def send_checked(suffix: str, method="PUT", body=b"") -> dict:
        response = await cluster.send_ingest(f"final{suffix}", method, body)
        assert response.is_success, f"{method} {suffix}: {response.describe()}"
        return json.loads(response.body)

    async def put_segment(track: str, msn: int) -> None:
        query = "duration_us=1000000&independent=true&last=true"
        await send_checked(f"/tracks/{track}/parts/{msn}/0?{query}", body=random.randbytes(500))

    tracks = [
        {"name": name, "kind": kind, "bandwidth": 4000, "codecs": codecs} for name, (kind, codecs) in TRACKS.items()
    ]
    definition = {"target_duration_s": 1, "part_target_s": 1, "window_s": WINDOW_S, "tracks": tracks}
    await send_checked("", body=json.dumps(definition).encode())
    epoch = (await send_checked("", "GET"))["epoch"]
    for track in TRACKS:
        await send_checked(f"/tracks/{track}/init", body=b"first run " + track.encode())
        await put_segment(track, 0)
    await asyncio.sleep(1 if is_control else 2 * WINDOW_S + 9)

    msn = (await send_checked("/discontinuity", "POST"))["next_msn"]
    for track in TRACKS:
        await send_checked(f"/tracks/{track}/init", body=b"second run " + track.encode())
    await put_segment("v0", msn)
    await send_checked(f"/tracks/a0/gaps?next_msn={msn + 1}", "POST")
    for track in TRACKS:
        await put_segment(track, msn + 1)

    violations, directory = [], f"/live/final/{epoch}/a0/"
    for edge in cluster.edges:
        response = await cluster.fetch_from_edge(edge, directory + "live.m3u8")
        assert response.is_success, f"{edge}: {response.describe()}"
        for uri in re.findall(r'#EXT-X-MAP:URI="([^"]+)"', response.get_text()):
            init = await cluster.fetch_from_edge(edge, directory + uri)
            if not init.is_success:
                violations.append(f"{edge} names {uri}, which gets {init.describe()}")
    print(response.get_text())
    return violations


if __name__ == "__main__":
    run_case(run_scenario)
