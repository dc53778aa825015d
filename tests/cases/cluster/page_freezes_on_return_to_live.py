"""On the player page, "Live" after "Back 30 s" freezes for 5 s, and stays over 6 s behind.

Trigger: the encoder has restarted after a segment's first part, so the segments' times are no whole microseconds. The viewer presses
"Live" just after hls.js has loaded a whole segment. --control has no restart.
Expected: from 1.5 s after the click, the page plays at least 1.5 s of the next 2 s.
"""

import asyncio

from support.browser import get_edge_url, run_player_case, wait_for_segment
from support.demo_stream import STREAM, fetch_segment_dates
from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, log_event, require_condition

ROUND_COUNT = 4
RETURN_TO_LIVE = """(async () => {
  const video = document.querySelector("video");
  const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
  const isVideoSegment = ({ name }) => /s[0-9]+.m4s/.test(name) && !name.includes("audio");
  document.getElementById("back").click();
  await sleep(3000);
  await new Promise((resolve) =>
    new PerformanceObserver((list) => list.getEntries().some(isVideoSegment) && resolve())
      .observe({ type: "resource" }));
  await sleep(100);
  document.getElementById("live").click();
  await sleep(1500);
  const start = video.currentTime;
  await sleep(2000);
  return [video.currentTime - start, document.getElementById("latency").textContent];
})()"""


async def run_scenario(cluster, browser) -> None:
    command = [BINARY, "publish", *CONFIG_ARGUMENTS, "--stream", STREAM, "--demo"]
    publisher = cluster.start_process("publish", command)
    await wait_for_segment(cluster, 3)
    if not IS_CONTROL:
        await asyncio.sleep(0.35)
        publisher.kill()
        cluster.start_process("publish-again", command)
    await wait_for_segment(cluster, 20)
    durations_s = [round(end - start, 2) for start, end in (await fetch_segment_dates(cluster))["video"].values()]
    require_condition(IS_CONTROL or 0.33 in durations_s, f"no segment has one part: {durations_s}")
    player = await browser.open_player("page", f"{get_edge_url(cluster, 'edge-1')}/player?stream=final")
    await asyncio.sleep(4)
    for _ in range(ROUND_COUNT):
        played_s, latency = await player.evaluate(RETURN_TO_LIVE)
        log_event(f"played {played_s:.1f} s of 2 s, at a latency of {latency}")
        if played_s < 1.5:
            cluster.add_violation("freeze", f"the page has played {played_s:.1f} s of 2 s")
        await asyncio.sleep(3)


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
