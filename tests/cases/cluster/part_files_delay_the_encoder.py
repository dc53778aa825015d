"""An LL-HLS packager uploads each part as NAME.m4s.N besides the segment NAME.m4s, and waits for each reply.

The gateway holds each part file for 2 s before it answers 412, so the packager falls behind real time.
Expected: a reply within one part duration. --control sends no part files.
"""

from audit_support import log_event
from cmaf_support import H264_OPTIONS, RUN_PATH, VIDEO_SOURCE, encode_track
from gateway_support import IS_CONTROL, GatewayCluster, run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    init, fragments = encode_track(f"{VIDEO_SOURCE} {H264_OPTIONS}", 4)
    await cluster.upload_file(RUN_PATH, "video_init.mp4", init)
    replies = []
    for number, start in enumerate(range(0, 12, 6), 1):
        for index, fragment in enumerate([] if IS_CONTROL else fragments[start : start + 3]):
            replies.append(await cluster.upload_file(RUN_PATH, f"video_{number}.m4s.{index}", fragment))
        replies.append(
            await cluster.upload_file(RUN_PATH, f"video_{number}.m4s", b"".join(fragments[start : start + 6]))
        )
    log_event(f"replies: {[(reply.status, round(reply.finished_at - reply.sent_at, 2)) for reply in replies]}")
    if slow_replies := [reply for reply in replies if reply.finished_at - reply.sent_at > 1]:
        cluster.add_violation(
            "delay", f"{len(slow_replies)} replies took over 1 s, for example {slow_replies[0].describe()}"
        )


if __name__ == "__main__":
    run_case(run_scenario)
