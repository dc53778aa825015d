"""`livetier fleet` must break P1a when synthetic media has bytes of another track or stream.

Promise: FL-2 (docs/fleet.md: "Synthetic bytes are those of the named track, segment and part", on every response).
Trigger, one run for each, or only `--mode=NAME`:
  splice  each segment of rendition v0 has its first 5 parts from rendition v1, and only its last part from v0
  init    each initialization section is an HTML page with status 200
  stream  each part of one segment is the same position of another stream, in the middle of the right stream
Expected: a violation of P1a, P1b or P1c in each run.
"""

import re
import sys

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    PROXY_PORT,
    Response,
    find_false_violation,
    is_part,
    is_segment,
    require_trigger,
    run_case,
)

MODES = [argument[7:] for argument in sys.argv if argument.startswith("--mode=")] or ["splice", "init", "stream"]


def split_payloads(body):
    payloads = []
    while body:
        length = int.from_bytes(body[8:12], "big")
        payloads.append(body[:length])
        body = body[length:]
    return payloads


def find_bug(cluster):
    cluster.start_publisher(stream="other", is_recorded=False)
    cluster.start_publisher()
    other_prefix = (
        "/live/other/"
        + re.search(r"^(\w+)/v0/", cluster.fetch("/live/other/master.m3u8").body.decode(), re.MULTILINE)[1]
    )
    passed_modes = []
    for index, mode in enumerate(MODES):
        wrong_targets, part_indexes = [], []

        def handle_request(target, mode=mode, wrong_targets=wrong_targets, part_indexes=part_indexes):
            response = cluster.fetch(target)
            if IS_CONTROL or response.status != 200:
                return response
            if mode == "splice" and is_segment(target) and "/v0/" in target:
                other_payloads = split_payloads(cluster.fetch(target.replace("/v0/", "/v1/")).body)
                response = Response(200, b"".join(other_payloads[:-1] + split_payloads(response.body)[-1:]))
            elif mode == "init" and ".mp4" in target:
                response = Response(200, b"<html>Bad gateway</html>")
            elif mode == "stream" and is_part(target):
                part_indexes.append(int(re.search(r"/p(\d+)", target)[1]))
                if part_indexes[-1] // 6 != part_indexes[0] // 6 + 2:
                    return response
                response = cluster.fetch(re.sub(r"^/live/\w+/\w+", other_prefix, target))
            else:
                return response
            wrong_targets.append(target)
            return response

        share = "whole_segment_share=0.5" if mode == "splice" else "whole_segment_share=0"
        url = cluster.start_proxy(handle_request, PROXY_PORT + index) + MASTER_PATH
        result = cluster.run_fleet(
            url, "--set", share, "--set", "rendition_weights=[1,0]", duration_s=10, viewer_count=6
        )
        require_trigger(len(wrong_targets), f"mode {mode}: responses with wrong bytes")
        if IS_CONTROL:
            return find_false_violation(result)
        if not result.is_rejected("P1a", "P1b", "P1c"):
            passed_modes.append(mode)
    if passed_modes:
        return f"P1a passed with wrong bytes in the modes {passed_modes}"


run_case(find_bug)
