"""ffmpeg with +frag_discont writes the AAC encoder delay as a negative value into the unsigned tfdt field.

ExoPlayer's FragmentedMp4Extractor throws on it. Expected: no published tfdt has its top bit set, or the gateway
reports an error. --control adds -avoid_negative_ts, as docs/encoders.md does.
"""

import asyncio
import struct

from cmaf_support import list_boxes, list_gateway_errors
from gateway_support import IS_CONTROL, GatewayCluster, read_track, run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    options = "-t 7 -format_options movflags=+cmaf+frag_discont" + " -avoid_negative_ts make_non_negative" * IS_CONTROL
    await asyncio.to_thread(cluster.start_ffmpeg(size="160x90", options=options).wait)
    await cluster.wait_until_drained()
    first_segment = (await read_track(cluster, "stream1"))[0]
    version, decode_time = struct.unpack(">B3xQ", list_boxes(first_segment.body, b"tfdt")[0])
    if version == 1 and decode_time >> 63 and not list_gateway_errors(cluster):
        cluster.add_violation(
            "decode time", f"the first audio segment has tfdt={decode_time:#x}, and the gateway reports nothing"
        )


if __name__ == "__main__":
    run_case(run_scenario)
