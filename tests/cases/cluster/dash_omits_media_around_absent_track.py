"""The DASH manifest omits media that the HLS playlists list, when one track starts late or rejoins.

Usage: dash_omits_media_around_absent_track.py [--control]
Promises: PB-20 (the manifest spans the window) and P2a (no undeclared gap).
Trigger: in each stream, one track is absent for a while, and then starts in the middle of a segment.
Expected: the periods of the live and of the static manifest contain each segment, with its key frame.
--control: no track is absent.
"""

import asyncio
from dataclasses import dataclass
from xml.etree import ElementTree

from gateway_support import IS_CONTROL, SEGMENT_DURATION_S, ScriptedEncoder, get_time, log_event, read_track, run_case

NAMESPACE = "{urn:mpeg:dash:schema:mpd:2011}"
SEGMENT_COUNT = 13
TOLERANCE_S = 0.05
# stream -> (tracks, of which the last is the absent one; the indices of its missing fragments, 6 in each segment)
STREAMS = {
    "second-audio-rejoins": (("video", "audio", "audio2"), range(18, 52)),
    "second-audio-is-late": (("video", "audio", "audio2"), range(22)),
    "second-audio-is-briefly-absent": (("video", "audio", "audio2"), range(18, 28)),
    "second-video-rejoins": (("video", "audio", "video2"), range(18, 52)),
    "second-video-is-late": (("video", "audio", "video2"), range(22)),
    "audio-is-late": (("video", "audio"), range(22)),
}


@dataclass
class InterruptedEncoder(ScriptedEncoder):
    missing_indices: range = range(0)

    def build_fragments(self, track: str, segment: int) -> list[bytes]:
        fragments = enumerate(super().build_fragments(track, segment), segment * self.fragment_count)
        return [data for index, data in fragments if track != self.tracks[-1] or index not in self.missing_indices]

    async def send_segment(self, track: str, segment: int, is_paced=True) -> int:
        missing_count = self.fragment_count - len(self.build_fragments(track, segment))
        if missing_count == self.fragment_count:
            return 0
        start_time = get_time() + missing_count * SEGMENT_DURATION_S / self.fragment_count
        await asyncio.sleep(start_time - get_time())
        return await super().send_segment(track, segment, is_paced, start_time=start_time)


def list_playable_numbers(manifest: bytes, track: str) -> set[int]:
    """Returns the segments of `track` that lie within their period."""
    numbers = set()
    for period in ElementTree.fromstring(manifest).iter(NAMESPACE + "Period"):
        duration_s = float(period.get("duration", "inf").strip("PTS"))
        for template in period.findall(f".//{NAMESPACE}Representation[@id='{track}']/{NAMESPACE}SegmentTemplate"):
            number, time_us = int(template.get("startNumber")), 0
            for entry in template.iter(NAMESPACE + "S"):
                time_us = int(entry.get("t", time_us))
                for _ in range(int(entry.get("r", 0)) + 1):
                    start_s = (time_us - int(template.get("presentationTimeOffset"))) / 1e6
                    if -TOLERANCE_S <= start_s <= duration_s + TOLERANCE_S - int(entry.get("d")) / 1e6:
                        numbers.add(number)
                    number, time_us = number + 1, time_us + int(entry.get("d"))
    return numbers


async def check_stream(cluster, stream: str, tracks: tuple, missing_indices: range) -> None:
    encoder = InterruptedEncoder(
        cluster, stream=stream, tracks=tracks, missing_indices=range(0) if IS_CONTROL else missing_indices
    )
    await encoder.send_inits()
    await encoder.send_segments(range(SEGMENT_COUNT))
    await asyncio.sleep(2)
    manifests = {"live": await cluster.fetch_from_edge("edge-1", f"/live/{stream}/manifest.mpd")}
    assert (await cluster.send_to_origin(f"/v1/streams/{stream}/end", "POST")).is_success
    manifests["static"] = await cluster.fetch_from_edge("edge-1", f"/live/{stream}/manifest.mpd")
    for kind, manifest in manifests.items():
        assert manifest.is_success, manifest.describe()
        for track in tracks:
            expected = {segment.msn for segment in await read_track(cluster, track, stream) if not segment.is_gap}
            if omitted := sorted(expected - list_playable_numbers(manifest.body, track)):
                cluster.add_violation("gap", f"{stream}: the {kind} manifest omits segments {omitted} of {track}")
    log_event(f"checked {stream}")


async def run_scenario(cluster) -> None:
    await asyncio.gather(*(check_stream(cluster, stream, *options) for stream, options in STREAMS.items()))


if __name__ == "__main__":
    run_case(run_scenario)
